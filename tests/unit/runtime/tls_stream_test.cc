#include "runtime/tls_stream.h"

#include "runtime/memory_stream.h"
#include "runtime/tls_handshake.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool {
namespace {

using absl::StatusCode;
using simulation::has_error;
using namespace std::string_view_literals;

// Copies what it receives to `destination` in small pieces, and keeps a transcript.
struct Relay : StreamRecorder {
  void forward_bytes(Stream& destination) {
    const size_t byte_count = std::min<size_t>(input.size() - forwarded_bytes, 777);
    destination.write_copy(to_bytes(input).subspan(forwarded_bytes, byte_count));
    forwarded_bytes += byte_count;
  }

  size_t forwarded_bytes = 0;
};

struct TlsStreamTest : testing::Test {
  void run_handshake(const std::string& identity, const std::string& key) {
    auto [client_end, client_relay_end] = create_stream_pair(simulation);
    auto [server_end, server_relay_end] = create_stream_pair(simulation);
    client_relay.attach_stream(std::move(client_relay_end));
    server_relay.attach_stream(std::move(server_relay_end));
    tasks.spawn(run_relays());
    tasks.spawn(run_server(std::move(server_end)));
    auto stream =
        simulation.run_task(connect_tls(simulation, std::move(client_end), {identity, key, 10s, records_per_key}));
    client_status = stream.status();
    if (stream.ok()) client.attach_stream(*std::move(stream));
    simulation.advance_time(1s);
  }

  Task<> run_relays() {
    while (true) {
      co_await sleep_for(simulation, 1ms);
      client_relay.forward_bytes(*server_relay.stream);
      server_relay.forward_bytes(*client_relay.stream);
    }
  }

  Task<> run_server(std::unique_ptr<Stream> transport) {
    auto accepted =
        co_await accept_tls(simulation, std::move(transport),
                            {.find_key = [this](std::string identity) { return find_key(std::move(identity)); }});
    server_status = accepted.status();
    if (!accepted.ok()) co_return;
    EXPECT_EQ(accepted->identity, "tenant");
    server.attach_stream(std::move(accepted->stream));
  }

  Task<Result<std::string>> find_key(std::string identity) {
    co_await sleep_for(simulation, lookup_delay);
    if (identity != "tenant") co_return absl::NotFoundError("no such credential");
    co_return "the correct key";
  }

  simulation::Simulation simulation;
  Duration lookup_delay = 100ms;
  uint64_t records_per_key = kTlsRecordsPerKey;
  StreamRecorder client, server;
  Relay client_relay, server_relay;
  Status client_status, server_status;
  TaskScope tasks;
};

TEST_F(TlsStreamTest, TransfersEncryptedDataInBothDirections) {
  run_handshake("tenant", "the correct key");
  ASSERT_OK(client_status);
  ASSERT_OK(server_status);
  const Buffer data = make_random_buffer(300'000);
  client.stream->write(data);
  server.stream->write_copy(to_bytes("confidential reply"));
  simulation.advance_time(1s);
  EXPECT_TRUE(server.input == to_text(data));
  EXPECT_EQ(client.input, "confidential reply");
  EXPECT_EQ(server_relay.input.find("confidential"), std::string::npos);
  EXPECT_GT(client.drain_count, 0);
}

TEST_F(TlsStreamTest, EachOfThousandsOfProbesSendsAByte) {
  run_handshake("tenant", "the correct key");
  for (const int probe_count : {2, 30, 100, 12'000}) {
    for (int index = 0; index < probe_count; ++index) {
      const size_t received_bytes = server_relay.input.size();
      server.stream->send_probe(to_bytes("hello"sv));
      simulation.advance_time(1ms);
      ASSERT_GT(server_relay.input.size(), received_bytes) << "index=" << index;
    }
    const std::string reply = "hello" + std::string(40'000, 'x');
    server.stream->write_copy(to_bytes(reply));
    simulation.advance_time(1s);
    ASSERT_TRUE(std::exchange(client.input, "") == reply) << "probe_count=" << probe_count;
  }
}

TEST_F(TlsStreamTest, DeliversNothingWhileReadingIsPaused) {
  run_handshake("tenant", "the correct key");
  server.stream->set_reading(false);
  client.stream->write_copy(to_bytes("request"));
  simulation.advance_time(1s);
  EXPECT_EQ(server.input, "");
  server.stream->set_reading(true);
  simulation.advance_time(1s);
  EXPECT_EQ(server.input, "request");
}

TEST_F(TlsStreamTest, ClosesOnAModifiedRecord) {
  run_handshake("tenant", "the correct key");
  client.stream->write_copy(to_bytes("request"));
  ASSERT_TRUE(simulation.wait_until([&] { return client_relay.input.size() > client_relay.forwarded_bytes; }, 1s));
  client_relay.input.back() ^= 1;
  simulation.advance_time(1s);
  EXPECT_EQ(server.input, "");
  EXPECT_THAT(server.close_status.value(), has_error(StatusCode::kUnavailable, "cannot decrypt"));
}

TEST_F(TlsStreamTest, RefusesAWrongKey) {
  run_handshake("tenant", "another key");
  EXPECT_THAT(client_status, has_error(StatusCode::kUnauthenticated));
  EXPECT_THAT(server_status, has_error(StatusCode::kUnauthenticated));
}

TEST_F(TlsStreamTest, RefusesAnUnknownIdentity) {
  run_handshake("stranger", "the correct key");
  EXPECT_THAT(client_status, has_error(StatusCode::kUnauthenticated));
  EXPECT_THAT(server_status, has_error(StatusCode::kUnauthenticated, "no such credential"));
}

TEST_F(TlsStreamTest, AlertDoesNotRevealWhetherAnIdentityExists) {
  run_handshake("tenant", "another key");
  const std::string wrong_key_reply = server_relay.input;
  tasks.cancel_all();
  client_relay = {};
  server_relay = {};
  run_handshake("nobody", "another key");
  EXPECT_EQ(server_relay.input, wrong_key_reply);
}

TEST_F(TlsStreamTest, UpdatesItsKeyAfterTheRecordLimit) {
  records_per_key = 3;
  run_handshake("tenant", "the correct key");
  std::vector<size_t> sent_sizes;
  for (int index = 0; index < 7; ++index) {
    const size_t previous_size = client_relay.input.size();
    client.stream->write_copy(to_bytes("x"));
    simulation.advance_time(10ms);
    sent_sizes.push_back(client_relay.input.size() - previous_size);
  }
  EXPECT_EQ(server.input, "xxxxxxx");
  constexpr size_t kRecordBytes = 23;
  constexpr size_t kWithKeyUpdateBytes = kRecordBytes + 27;
  EXPECT_THAT(sent_sizes, testing::ElementsAre(kRecordBytes, kRecordBytes, kRecordBytes, kWithKeyUpdateBytes,
                                               kRecordBytes, kRecordBytes, kWithKeyUpdateBytes));
}

TEST_F(TlsStreamTest, TimeoutCoversTheKeyLookup) {
  lookup_delay = 1h;
  run_handshake("tenant", "the correct key");
  EXPECT_THAT(server_status, has_error(StatusCode::kDeadlineExceeded));
}

TEST(TlsRecordLayer, RefusesAFloodOfKeyUpdates) {
  TlsRecordLayer sender({}, /*records_per_key=*/1);
  TlsRecordLayer receiver({}, kTlsRecordsPerKey);
  ByteQueue ciphertext;
  for (const size_t record_count : {30, 30, 1000}) {
    ASSERT_FALSE(receiver.get_end_status());
    for (size_t index = 0; index < record_count; ++index) ciphertext.push(sender.encrypt_byte(1, 0));
    EXPECT_EQ(receiver.decrypt_records(ciphertext).size(), std::min<size_t>(record_count, 32));
  }
  EXPECT_THAT(receiver.get_end_status().value(), has_error(StatusCode::kUnavailable, "too many key updates"));
}

TEST(TlsIdentity, RefusesEveryTruncatedExtension) {
  const ByteSpan extension = to_bytes("\x00\x0a\x00\x04qemu"sv);
  EXPECT_EQ(parse_psk_identity(extension), "qemu");
  for (size_t size = 0; size < extension.size(); ++size) EXPECT_FALSE(parse_psk_identity(extension.first(size)));
}

}  // namespace
}  // namespace fedpool
