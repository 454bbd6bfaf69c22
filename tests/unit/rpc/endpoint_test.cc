#include "rpc/call_errors.h"
#include "rpc/endpoint_factory.h"
#include "rpc/peer_link.h"
#include "runtime/linux_runtime.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/stream_recorder.h"
#include "unit/runtime/temporary_directory.h"

namespace fedpool::rpc {
namespace {

using absl::StatusCode;
using simulation::has_error;

constexpr const char* kServerAddress = "server:1";

// The part of the Protobuf message interface that Endpoint uses.
// NOLINTBEGIN(readability-identifier-naming)
struct Echo {
  using Response = Echo;

  static std::string GetTypeName() { return "Echo"; }
  [[nodiscard]] std::string SerializeAsString() const { return text; }
  bool ParseFromArray(const uint8_t* data, size_t size) {
    text = to_text({data, size});
    return true;
  }

  std::string text;
};
// NOLINTEND(readability-identifier-naming)

struct FrameRecorder : FrameHandler {
  void handle_frame(const LinkPtr& /*link*/, ByteSpan header, Buffer payload) override {
    frames.push_back(std::string(to_text(header)).append(to_text(payload)));
  }
  void handle_link_close(const LinkPtr& /*link*/) override { ++close_count; }

  std::vector<std::string> frames;
  int close_count = 0;
};

struct UnixLinkTest : testing::Test {
  [[nodiscard]] std::unique_ptr<Endpoint> start_unix_server(std::string_view secret) const {
    return create_endpoint(*runtime, {.secret = ClusterSecret(secret),
                                      .listen_address = "127.0.0.1:0",
                                      .advertised_address = address,
                                      .uses_unix_links = true})
        .value();
  }

  // Returns kUnimplemented if the call reached a server with the right secret.
  [[nodiscard]] StatusCode call_server(bool uses_unix_links) const {
    const auto client =
        create_endpoint(*runtime, {.secret = ClusterSecret("secret"), .uses_unix_links = uses_unix_links}).value();
    return runtime->run(client->call(address, Echo{}, 1min)).status().code();
  }

  TemporaryDirectory directory;
  Address address = "unix:" + directory.get_path("server.sock");
  std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
};

TEST_F(UnixLinkTest, IsUsedOnlyIfEnabled) {
  const auto server = start_unix_server("secret");
  EXPECT_EQ(call_server(true), StatusCode::kUnimplemented);
  EXPECT_EQ(call_server(false), StatusCode::kUnavailable);
}

TEST_F(UnixLinkTest, FallsBackIfTheNameIsAbsentOrBelongsToAnotherCluster) {
  const auto server = create_endpoint(*runtime, {ClusterSecret("secret"), address}).value();
  EXPECT_EQ(call_server(true), StatusCode::kUnimplemented);
  const auto other_server = start_unix_server("other secret");
  EXPECT_EQ(call_server(true), StatusCode::kUnimplemented);
}

// The parameter is whether links are local, and therefore unencrypted.
struct EndpointTest : testing::TestWithParam<bool> {
  EndpointTest() {
    network.get_conditions().is_local = GetParam();
    network.get_conditions().fragmentation_probability = 0.5;
    start_server("secret");
  }

  void start_server(std::string_view secret, SoftwareVersion version = get_program_version()) {
    stop_server();
    server = create_endpoint(server_process,
                             {.secret = ClusterSecret(secret), .listen_address = kServerAddress, .version = version})
                 .value();
    server->set_frame_handler(&server_recorder);
    registration = server->serve<Echo>([this](Echo request, LinkPtr link) -> Task<Result<Echo>> {
      ++request_count;
      caller_version = link->get_version();
      co_await sleep_for(server_process, handler_delay);
      if (request.text.empty()) co_return absl::NotFoundError("no text");
      co_return request;
    });
  }

  void stop_server() {
    registration.reset();
    server.reset();
  }

  Result<Echo> call_server(std::string text = "text", Duration timeout = 1min) {
    return simulation.run_task(client->call(kServerAddress, Echo{std::move(text)}, timeout));
  }

  // Returns the server's reply, after the server has closed the connection.
  std::string send_raw_bytes(std::string_view bytes) {
    StreamRecorder peer;
    peer.attach_stream(simulation.run_task(client_process.get_network().connect(kServerAddress, 1s)).value());
    peer.stream->write_copy(to_bytes(bytes));
    EXPECT_TRUE(simulation.wait_until([&] { return peer.close_status.has_value(); }, kHandshakeTimeout + 1s));
    return peer.input;
  }

  uint64_t get_connection_count() { return network.get_sent_traffic(client_process).connection_count; }

  simulation::Simulation simulation;
  simulation::SimulatedNetwork& network = simulation.get_network();
  simulation::SimulatedProcess& client_process = simulation.add_process("client");
  simulation::SimulatedProcess& server_process = simulation.add_process("server");
  Duration handler_delay = 0s;
  int request_count = 0;
  LinkVersion caller_version;
  FrameRecorder server_recorder;
  std::unique_ptr<Endpoint> client = create_endpoint(client_process, {ClusterSecret("secret")}).value();
  std::unique_ptr<Endpoint> server;
  Registration registration;
};

TEST_P(EndpointTest, ReturnsResponsesAndErrorsOverOneConnection) {
  const std::string text(to_text(make_random_buffer(kMiB)));
  EXPECT_TRUE(call_server(text).value().text == text);
  EXPECT_THAT(call_server(""), has_error(StatusCode::kNotFound, "no text"));
  EXPECT_THAT(call_server(std::string(kMaxFramePayloadBytes + 1, 'x')), has_error(StatusCode::kResourceExhausted));
  registration.reset();
  EXPECT_THAT(call_server(), has_error(StatusCode::kUnimplemented));
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_P(EndpointTest, ReturnsThePayloadsOfAnError) {
  Status expected = absl::DataLossError("not UTF-8: \xff");
  expected.SetPayload("empty", absl::Cord());
  expected.SetPayload("binary", absl::Cord(absl::string_view("\0\xff", 2)));
  registration.reset();
  registration = server->serve<Echo>([&](Echo /*request*/) -> Task<Result<Echo>> { co_return expected; });
  const Status error = call_server().status();
  EXPECT_EQ(error, expected);
  EXPECT_EQ(make_no_answer_error({kServerAddress}, error).GetPayload("binary"), expected.GetPayload("binary"));
}

TEST_P(EndpointTest, CallsItselfWithoutTheNetwork) {
  EXPECT_OK(simulation.run_task(server->call(kServerAddress, Echo{"text"}, 1s)));
  EXPECT_EQ(network.get_sent_traffic(server_process).connection_count, 0);
}

TEST_P(EndpointTest, DeliversFramesInOrder) {
  const LinkPtr link = client->get_link(kServerAddress);
  std::vector<std::string> expected;
  for (size_t index = 0; index < 100; ++index) {
    const Buffer payload = make_random_buffer(index * 500);
    link->send_frame(to_bytes(std::to_string(index)), payload);
    expected.push_back(std::to_string(index).append(to_text(payload)));
    simulation.advance_time(10us);
  }
  simulation.advance_time(1min);
  EXPECT_TRUE(server_recorder.frames == expected);
  EXPECT_FALSE(link->is_closed());
}

TEST_P(EndpointTest, RefusesAnotherSecret) {
  start_server("another secret");
  client->get_link(kServerAddress)->send_frame(to_bytes("header"), {});
  EXPECT_THAT(call_server(),
              has_error(StatusCode::kUnauthenticated, "server:1: the peer has a different cluster secret"));
  simulation.advance_time(1s);
  EXPECT_EQ(request_count, 0);
  EXPECT_TRUE(server_recorder.frames.empty());
}

TEST_P(EndpointTest, IgnoresFramesAfterAWrongProof) {
  constexpr size_t kNonceBytes = 16;
  std::string bytes = "fedpool\x01" + std::string(1 + kNonceBytes, '\0');
  bytes += to_text(ClusterSecret("").compute_mac("channel"));
  bytes += to_text(ClusterSecret::Mac{});
  bytes += to_text(get_object_bytes(FramePrefix{FrameType::kData, 0, 0}));
  send_raw_bytes(bytes);
  EXPECT_TRUE(server_recorder.frames.empty());
}

TEST_P(EndpointTest, AnswersAnotherWireVersionWithItsOwn) {
  for (const std::string_view preamble : {"fedpool\x01", "fedpool\x09"})
    EXPECT_THAT(send_raw_bytes(preamble), testing::StartsWith("fedpool\x02"));
}

TEST_P(EndpointTest, NamesBothVersionsIfTheWireVersionsDiffer) {
  stop_server();
  StreamRecorder peer;
  std::string preamble = "fedpool\x01";
  const auto listener = server_process.get_network().listen(kServerAddress, [&](std::unique_ptr<Stream> stream) {
    peer.attach_stream(std::move(stream));
    peer.stream->write_copy(to_bytes(preamble));
  });
  client = create_endpoint(client_process, {.secret = ClusterSecret("secret"), .version = {{0, 5, 1}, 2, 3}}).value();
  EXPECT_THAT(call_server(), has_error(StatusCode::kFailedPrecondition,
                                       "fedpool 0.4.1 or earlier (wire version 1), which is incompatible with this "
                                       "program, fedpool 0.5.1 (protocol version 2-3); upgrade the peer"));
  preamble = "fedpool\x09";
  EXPECT_THAT(call_server(), has_error(StatusCode::kFailedPrecondition, "(wire version 9)"));
  EXPECT_THAT(call_server(), has_error(StatusCode::kFailedPrecondition, "upgrade this program"));
}

TEST_P(EndpointTest, UsesTheHighestCommonProtocolVersion) {
  constexpr SoftwareVersion kServerVersion{{0, 7, 0}, 3, 5};
  start_server("secret", kServerVersion);
  const std::vector<std::pair<SoftwareVersion, uint16_t>> cases = {
      {{{0, 6, 0}, 2, 3}, 3}, {{{0, 6, 1}, 4, 4}, 4}, {{{0, 8, 0}, 5, 6}, 5}, {{{1, 0, 0}, 2, 9}, 5}};
  for (const auto& [client_version, expected_protocol_version] : cases) {
    client = create_endpoint(client_process, {.secret = ClusterSecret("secret"), .version = client_version}).value();
    ASSERT_OK(call_server());
    const LinkVersion& client_side = client->get_link(kServerAddress)->get_version();
    EXPECT_EQ(client_side.peer, kServerVersion);
    EXPECT_EQ(client_side.protocol_version, expected_protocol_version);
    EXPECT_EQ(caller_version.peer, client_version);
    EXPECT_EQ(caller_version.protocol_version, expected_protocol_version);
  }
}

TEST_P(EndpointTest, NamesBothReleasesIfTheProtocolRangesAreDisjoint) {
  start_server("secret", {{0, 7, 0}, 3, 4});
  client = create_endpoint(client_process, {.secret = ClusterSecret("secret"), .version = {{0, 5, 0}, 2, 2}}).value();
  EXPECT_THAT(call_server(), has_error(StatusCode::kFailedPrecondition,
                                       "fedpool 0.7.0 (protocol version 3-4), which is incompatible with this program, "
                                       "fedpool 0.5.0 (protocol version 2); upgrade this program"));
  client = create_endpoint(client_process, {.secret = ClusterSecret("secret"), .version = {{0, 9, 0}, 5, 6}}).value();
  EXPECT_THAT(call_server(), has_error(StatusCode::kFailedPrecondition, "5-6); upgrade the peer"));
  EXPECT_EQ(request_count, 0);
}

TEST_P(EndpointTest, DaemonGetsUnavailableFromARefusedPeer) {
  const ClusterSecret secret("secret");
  start_server("secret", {{0, 9, 0}, 8, 9});
  client = create_endpoint(client_process, {.secret = secret, .identity = {.is_gateway = true}}).value();
  EXPECT_THAT(call_server(), has_error(StatusCode::kUnavailable, "upgrade this program"));
  client = create_endpoint(client_process, {.secret = secret, .listen_address = "client:1"}).value();
  EXPECT_THAT(call_server(), has_error(StatusCode::kUnavailable, "upgrade this program"));
  start_server("another secret");
  EXPECT_THAT(call_server(), has_error(StatusCode::kUnavailable, "different cluster secret"));
}

TEST_P(EndpointTest, ClosesAStalledHandshake) { EXPECT_EQ(send_raw_bytes("fed"), ""); }

TEST_P(EndpointTest, SlowHandlerDoesNotCloseTheLink) {
  handler_delay = 20s;
  EXPECT_THAT(call_server("first", 1s), has_error(StatusCode::kDeadlineExceeded));
  EXPECT_EQ(call_server("second").value().text, "second");
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_P(EndpointTest, CancelledHandlerFailsItsCall) {
  handler_delay = 1h;
  simulation.schedule_callback(1s, [&] { registration.reset(); });
  EXPECT_THAT(call_server(), has_error(StatusCode::kUnavailable, "stopped serving"));
}

TEST_P(EndpointTest, ReconnectsSoonAfterAPartitionOfAnyLength) {
  for (Duration outage = 300ms; outage < 1min; outage = outage * 5 / 4) {
    ASSERT_OK(call_server());
    network.isolate({&server_process});
    simulation.schedule_callback(outage, [&] { network.heal_all(); });
    const TimePoint deadline = simulation.get_time() + outage + 2s;
    while (!call_server("text", 100ms).ok()) ASSERT_LT(simulation.get_time(), deadline) << to_seconds(outage);
  }
}

TEST_P(EndpointTest, UsesSmallSegmentsOnAPathThatDropsLargePackets) {
  network.set_mtu(server_process, 1500);
  const std::string text(64 * kKiB, 'x');
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK(call_server().status());
    EXPECT_THAT(call_server(text), has_error(StatusCode::kUnavailable, "does not respond"));
    simulation.advance_time(45s);
  }
  EXPECT_OK(call_server(text).status());
  simulation.advance_time(3 * PeerLink::kIdleTimeout);
  EXPECT_OK(call_server(text).status());
}

TEST_P(EndpointTest, ClosesALinkWhosePingIsLostBeforeItsLastResponse) {
  network.get_conditions().fragmentation_probability = 0;
  network.set_mtu(server_process, 1500);
  ASSERT_OK(call_server());
  const LinkPtr link = client->get_link(kServerAddress);
  // The large frame blocks the ping that the slow call causes.
  handler_delay = 2s;
  simulation.schedule_callback(100ms,
                               [&] { link->send_frame({}, Buffer::copy_from(to_bytes(std::string(4096, 'x')))); });
  ASSERT_OK(call_server());
  handler_delay = 0s;
  simulation.advance_time(2 * PeerLink::kSilenceTimeout);
  EXPECT_OK(call_server());
}

TEST_P(EndpointTest, QueueingDelayExcludesTheLowestRoundTrip) {
  ASSERT_OK(call_server().status());
  const LinkPtr link = client->get_link(kServerAddress);
  const auto measure_delay = [&](Duration latency) {
    network.get_conditions().min_latency = network.get_conditions().max_latency = latency;
    return simulation.run_task(link->measure_queueing_delay(20ms));
  };
  EXPECT_EQ(measure_delay(30ms), 0ms);
  EXPECT_EQ(measure_delay(33ms), 6ms);
  EXPECT_EQ(measure_delay(90ms), 20ms);
}

TEST_P(EndpointTest, SilenceTimeoutGrowsDuringAnOverloadOnly) {
  const auto call_during_pause = [&](Duration duration) {
    server_process.pause();
    simulation.schedule_callback(duration, [&] { server_process.resume(); });
    return call_server();
  };
  const auto add_samples = [&](Duration round_trip) {
    for (int index = 0; index < 16; ++index) client->get_round_trip().add_sample(std::to_string(index), round_trip);
  };
  ASSERT_OK(call_during_pause(1500ms));
  client->get_round_trip().add_sample("second", 1s);
  EXPECT_GT(client->get_round_trip().get_median(), 0s);  // The handshake is the first late sample.
  add_samples(1s);
  EXPECT_OK(call_during_pause(4s));
  add_samples(1ms);
  EXPECT_THAT(call_during_pause(4s), has_error(StatusCode::kUnavailable, "does not respond"));
}

TEST_P(EndpointTest, LimitsTheRateOfConnectionAttempts) {
  stop_server();
  const TimePoint end_time = simulation.get_time() + 10s;
  while (simulation.get_time() < end_time) ASSERT_THAT(call_server(), has_error(StatusCode::kUnavailable, "server:1"));
  EXPECT_LT(get_connection_count(), 50);
  start_server("secret");
  EXPECT_OK(call_server());
}

TEST_P(EndpointTest, GatewayTriesALongDeadServerLessOften) {
  client =
      create_endpoint(client_process, {.secret = ClusterSecret("secret"), .identity = {.is_gateway = true}}).value();
  stop_server();
  const TimePoint end_time = simulation.get_time() + 20s;
  while (simulation.get_time() < end_time) ASSERT_THAT(call_server(), has_error(StatusCode::kUnavailable, "server:1"));
  EXPECT_LT(get_connection_count(), 40);
  start_server("secret");
  EXPECT_OK(call_server("text", 800ms));
}

TEST_P(EndpointTest, BoundsTheSendQueueToAPausedPeer) {
  ASSERT_OK(call_server());
  server_process.pause();
  const LinkPtr link = client->get_link(kServerAddress);
  const Buffer payload = Buffer::allocate_zeroed(kMiB);
  for (size_t index = 0; index <= kMaxPendingWriteBytes / kMiB; ++index) link->send_frame({}, payload);
  EXPECT_TRUE(link->is_closed());
  EXPECT_NE(client->get_link(kServerAddress), link);
}

TEST_P(EndpointTest, OnlyABlackHoleLeadsToSmallSegments) {
  for (int pause_count = 0; pause_count < 2; ++pause_count) {
    ASSERT_OK(call_server());
    server_process.pause();
    EXPECT_THAT(call_server(), has_error(StatusCode::kUnavailable, "does not respond"));
    EXPECT_THAT(call_server("text", 1s), has_error(StatusCode::kDeadlineExceeded));
    server_process.resume();
  }
  ASSERT_OK(call_server());
  network.set_mtu(server_process, 1500);
  const std::string large_text(kMiB, 'x');
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(call_server(large_text).ok());
  EXPECT_OK(call_server(large_text));
}

TEST_P(EndpointTest, ClosesAnIdleLinkOnlyWhenItIsUnreferenced) {
  LinkPtr link = client->get_link(kServerAddress);
  ASSERT_OK(call_server());
  simulation.advance_time(3 * PeerLink::kIdleTimeout);
  EXPECT_EQ(server_recorder.close_count, 0);
  link.reset();
  simulation.advance_time(2 * PeerLink::kIdleTimeout);
  EXPECT_EQ(server_recorder.close_count, 1);
}

TEST_P(EndpointTest, DeferredFrameWaitsForTheNextFrameOrTheEarliestDeadline) {
  const LinkPtr link = client->get_link(kServerAddress);
  link->defer_frame(to_bytes("a"), 10s);
  simulation.advance_time(9s);
  EXPECT_THAT(server_recorder.frames, testing::IsEmpty());
  link->send_frame(to_bytes("b"), {});
  ASSERT_OK(call_server());
  link->defer_frame(to_bytes("c"), 10s);
  link->defer_frame(to_bytes("d"), 2s);
  link->defer_frame(to_bytes("e"), 10s);
  simulation.advance_time(1500ms);
  EXPECT_THAT(server_recorder.frames, testing::ElementsAre("a", "b"));
  simulation.advance_time(1s);
  EXPECT_THAT(server_recorder.frames, testing::ElementsAre("a", "b", "c", "d", "e"));
}

TEST_P(EndpointTest, DeferredFrameAwaitsNoAnswer) {
  const LinkPtr link = client->get_link(kServerAddress);
  ASSERT_OK(call_server());
  server_process.pause();
  link->defer_frame(to_bytes("a"), 0s);
  simulation.advance_time(3 * PeerLink::kSilenceTimeout);
  EXPECT_FALSE(link->is_closed());
  server_process.resume();
  simulation.advance_time(1s);
  EXPECT_THAT(server_recorder.frames, testing::ElementsAre("a"));
}

TEST_P(EndpointTest, LinkOutlivesItsEndpoint) {
  const LinkPtr link = client->get_link(kServerAddress);
  client.reset();
  link->send_frame({}, {});
  simulation.advance_time(1s);
  EXPECT_TRUE(link->is_closed());
}

INSTANTIATE_TEST_SUITE_P(Locality, EndpointTest, testing::Bool());

}  // namespace
}  // namespace fedpool::rpc
