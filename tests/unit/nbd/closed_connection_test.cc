#include "base/task_scope.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/nbd/server_fixture.h"

namespace fedpool::nbd {
namespace {

struct ClosedConnectionTest : ServerFixture {
  static constexpr const char* kIdentity = "a+host";
  static constexpr const char* kKey = "0123456789abcdef0123456789abcdef";

  ClosedConnectionTest() {
    catalog.keys[{"a", kIdentity}] = kKey;
    volume.checks_origin = true;
  }

  // The client runs on remote_host.
  TestClient& attach_tls_client(bool has_structured_replies = false) {
    TestClient& client = connect_client(kTcpAddress, encode_client_flags(), &remote_host);
    EXPECT_OK(client.start_tls(kIdentity, kKey));
    if (has_structured_replies) EXPECT_EQ(client.run_option(encode_option(kOptionStructuredReply)).type, kReplyAck);
    EXPECT_EQ(client.run_option(encode_go("a/disk")).type, kReplyAck);
    return client;
  }

  // Returns with a write of offset=0 that starts later, and whose client has closed its socket behind a partition.
  void abandon_write_in_partition(bool sends_disconnect, Duration write_delay = 5s) {
    TestClient& client = attach_tls_client();
    ASSERT_EQ(client.run_request(kCommandWrite, 1, 1), kSuccess);
    volume.write_latency = write_delay;
    client.send_request(kCommandWrite, 0, 1);
    if (sends_disconnect) client.send_request(kCommandDisconnect, 0, 0);
    simulation.advance_time(10ms);
    simulation.get_network().isolate({&remote_host});
    client.stream.reset();
  }

  void heal_after(Duration delay) {
    simulation.advance_time(delay);
    simulation.get_network().heal_all();
    simulation.advance_time(1min);
  }

  void send_write_and_close(TestClient& client, uint64_t offset) {
    client.send_request(kCommandWrite, offset, 1);
    client.send_request(kCommandDisconnect, 0, 0);
    simulation.advance_time(5ms);
    client.stream.reset();
  }

  simulation::SimulatedProcess& remote_host = simulation.add_process("remote");
};

TEST_F(ClosedConnectionTest, DelayedCloseStopsWriteAfterFence) {
  abandon_write_in_partition(false);
  ++volume.fence_count;
  heal_after(8s);
  EXPECT_EQ(volume.content[0], 0);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(ClosedConnectionTest, DelayedCloseAfterDisconnectRequestStartsNoGracePeriod) {
  abandon_write_in_partition(true);
  ++volume.fence_count;
  heal_after(30s);
  EXPECT_EQ(volume.content[0], 0);
}

TEST_F(ClosedConnectionTest, DetectsAnEndlessGracePeriod) {
  const auto planted_bug = simulation::enable_planted_bug("nbd.endless_grace_period");
  abandon_write_in_partition(true);
  ++volume.fence_count;
  heal_after(30s);
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, DelayedCloseAfterDisconnectRequestDoesNotProlongTheGracePeriod) {
  abandon_write_in_partition(true, /*write_delay=*/13s);
  ++volume.fence_count;
  heal_after(7s);
  EXPECT_EQ(volume.content[0], 0);
}

TEST_F(ClosedConnectionTest, DelayedCloseStopsWriteAfterLaterConnection) {
  for (const bool sends_disconnect : {false, true}) {
    volume.write_latency = 0s;
    abandon_write_in_partition(sends_disconnect);
    volume.write_latency = 0s;
    ASSERT_EQ(attach_client().run_request(kCommandWriteZeroes, 0, 1), kSuccess);
    heal_after(6s);
    EXPECT_EQ(volume.content[0], 0) << "sends_disconnect=" << sends_disconnect;
  }
}

TEST_F(ClosedConnectionTest, DelayedCloseStopsWriteAfterReadOfLaterConnection) {
  abandon_write_in_partition(true);
  ++volume.fence_count;
  ASSERT_EQ(attach_client().run_request(kCommandRead, 0, 1), kSuccess);
  heal_after(6s);
  EXPECT_EQ(volume.content[0], 0);
}

TEST_F(ClosedConnectionTest, FirstReadWaitsForWritesWhoseCloseArrivedAfterTheHandshake) {
  abandon_write_in_partition(true);
  TestClient& client = attach_client();
  simulation.get_network().heal_all();
  simulation.advance_time(1s);
  ASSERT_EQ(client.run_request(kCommandRead, 0, 1), kSuccess);
  EXPECT_EQ(client.receive_bytes(1), "x");
}

// A write that waits for the end of the input holds its epoch, which the earlier connection's write may need.
TEST_F(ClosedConnectionTest, CloseCancelsWritesWhileTheFirstReadWaits) {
  volume.write_latency = 5s;
  TestClient& earlier = attach_client();
  TestClient& later = attach_client();
  send_write_and_close(earlier, 0);
  later.send_request(kCommandWrite, 1, 1);
  later.send_request(kCommandRead, 0, 1);
  simulation.advance_time(5ms);
  later.stream.reset();
  simulation.advance_time(10ms);
  EXPECT_EQ(server->get_connection_count(), 1);
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content.substr(0, 2), std::string("x\0", 2));
}

TEST_F(ClosedConnectionTest, TlsWriteBeforeDisconnectRequestAndCloseIsApplied) {
  volume.write_latency = 1s;
  send_write_and_close(attach_tls_client(), 0);
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, OpenClientCompletesWriteAfterPartition) {
  TestClient& client = attach_tls_client(true);
  volume.write_latency = 1s;
  client.send_request(kCommandWrite, 0, 1);
  simulation.advance_time(10ms);
  simulation.get_network().isolate({&remote_host});
  heal_after(40s);
  EXPECT_EQ(client.input, encode_value(ChunkHeader{.type = kChunkNone, .cookie = client.last_cookie}));
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, OneWriteSurvivesAThousandFences) {
  options.memory_limit_bytes = 4 * kKiB;  // Each block is written separately.
  volume.writes_per_fence = 1;
  TestClient& client = attach_tls_client();
  for (int round = 0; round < 2; ++round) EXPECT_EQ(client.run_request(kCommandWrite, 0, 1000 * kBlockBytes), kSuccess);
  EXPECT_GT(volume.fence_count, 2000);
}

TEST_F(ClosedConnectionTest, ConnectionWaitsForOneThatIsItselfWaiting) {
  volume.write_latency = 1s;
  for (uint64_t round = 0; round < 10; ++round) {
    send_write_and_close(attach_client(), 100);
    send_write_and_close(attach_client(), round);
    simulation.advance_time(round * 100us);  // Varies the phases in which the two connections poll.
    TestClient& client = attach_client();
    ASSERT_EQ(client.run_request(kCommandRead, round, 1), kSuccess);
    EXPECT_EQ(client.receive_bytes(1), "x") << "round=" << round;
  }
}

TEST_F(ClosedConnectionTest, PauseOfWaitingConnectionCountsTowardItsGracePeriod) {
  volume.write_latency = 1s;
  send_write_and_close(attach_client(), 100);
  TestClient& client = attach_client();
  gateway.pause();
  send_write_and_close(client, 0);
  simulation.advance_time(30s);
  gateway.resume();
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content[0], 0);
}

TEST_F(ClosedConnectionTest, UnreachableClusterIsNotReportedAsMissingExport) {
  catalog.lookup_error = absl::UnavailableError("no server answers");
  const OptionResult result = connect_client().run_option(encode_go("a/disk"));
  EXPECT_EQ(result.type, kReplyPolicy);
  EXPECT_EQ(result.payloads.back(), "no server answers");
}

TEST_F(ClosedConnectionTest, ShutdownKeepsTheSocketUntilItsRepliesAreDelivered) {
  TestClient& client = attach_tls_client();
  volume.checks_origin = false;
  volume.write_latency = 1s;
  client.send_request(kCommandWrite, 0, 1);
  simulation.advance_time(10ms);
  simulation.get_network().isolate({&remote_host});
  TaskScope tasks;
  tasks.spawn(server->shut_down(10s));
  simulation.advance_time(3s);
  EXPECT_EQ(server->get_connection_count(), 1);
  simulation.get_network().heal_all();
  EXPECT_EQ(client.receive_value<SimpleReply>().error, kSuccess);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(ClosedConnectionTest, LaterConnectionWithoutAConflictCancelsNoWriteBeforeDisconnectRequest) {
  volume.write_latency = 1s;
  TestClient& client = attach_tls_client();
  ASSERT_EQ(attach_tls_client().run_request(kCommandWrite, kMiB, 1), kSuccess);
  send_write_and_close(client, 0);
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, AttachmentRequiresNoNewProof) {
  TestClient& client = attach_tls_client();
  ASSERT_EQ(client.run_request(kCommandWrite, 1, 1), kSuccess);
  volume.write_latency = 1s;
  client.send_request(kCommandWrite, 0, 1);
  simulation.advance_time(10ms);
  simulation.get_network().isolate({&remote_host});
  attach_client();
  simulation.advance_time(2s);
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, ReadsWaitWhileTheirRepliesDelayAProof) {
  simulation.get_network().get_conditions().window_bytes = 64 * kKiB;
  volume.takeover_delay = 1s;
  TestClient& client = attach_tls_client();
  client.stream->set_reading(false);
  client.send_request(kCommandRead, 0, kMiB);
  client.send_request(kCommandWrite, 0, 1);
  simulation.advance_time(5s);
  client.send_request(kCommandRead, 0, kMiB);
  simulation.advance_time(5s);
  EXPECT_EQ(volume.request_count, 2);
  client.stream->set_reading(true);
  client.receive_bytes(3 * sizeof(SimpleReply) + 2 * kMiB);
  EXPECT_EQ(volume.content[0], 'x');
}

TEST_F(ClosedConnectionTest, ProgressOfAnEarlierConnectionExtendsTheGracePeriod) {
  options.max_in_flight_requests = 1;
  volume.write_latency = 1s;
  TestClient& first = attach_client();
  for (int index = 0; index < 20; ++index) first.send_request(kCommandWrite, 100, 1);
  send_write_and_close(first, 100);
  send_write_and_close(attach_client(), 0);
  send_write_and_close(attach_tls_client(), 1);
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content.substr(0, 2), "xx");
}

TEST_F(ClosedConnectionTest, PartOfAWriteDoesNotExtendTheGracePeriod) {
  options.memory_limit_bytes = 4 * kKiB;  // Each block is written separately.
  volume.write_latency = 6s;
  TestClient& client = attach_client();
  client.send_request(kCommandWrite, 0, 2 * kBlockBytes);
  client.send_request(kCommandDisconnect, 0, 0);
  simulation.advance_time(5ms);
  client.stream.reset();
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content[0], 'x');
  EXPECT_EQ(volume.content[kBlockBytes], 0);
}

TEST_F(ClosedConnectionTest, LargeWriteNeedsOneProofForAllOfItsShards) {
  options.memory_limit_bytes = kMiB;  // The parts start one after another.
  volume.shard_bytes = 256 * kKiB;
  EXPECT_EQ(attach_tls_client().run_request(kCommandWrite, 0, 8 * kMiB), kSuccess);
  EXPECT_EQ(volume.confirmed_fence_counts.size(), 1);
}

}  // namespace
}  // namespace fedpool::nbd
