#include "unit/nbd/server_fixture.h"

namespace fedpool::nbd {
namespace {

struct TransmissionTest : ServerFixture {
  TestClient& attach_structured_client(const std::string& context_export = "a/disk") {
    TestClient& client = connect_client();
    for (const auto& option :
         {encode_option(kOptionStructuredReply), encode_set_meta_context(context_export), encode_go("a/disk")}) {
      EXPECT_EQ(client.run_option(option).type, kReplyAck);
    }
    return client;
  }

  static void expect_chunk(TestClient& client, ChunkType type, const std::string& payload) {
    const auto header = client.receive_value<ChunkHeader>();
    EXPECT_EQ(encode_value(header),
              encode_value(ChunkHeader{.type = type, .cookie = client.last_cookie, .length = header.length}));
    EXPECT_EQ(client.receive_bytes(header.length), payload);
  }
};

TEST_F(TransmissionTest, UnalignedRequestsSurviveFragmentation) {
  simulation.get_network().get_conditions().fragmentation_probability = 0.9;
  TestClient& client = attach_client();
  EXPECT_EQ(client.run_request(kCommandWrite, 1, 3 * kMiB, kFlagFua), kSuccess);
  EXPECT_EQ(client.run_request(kCommandWriteZeroes, 2, 1, kFlagNoHole | kFlagFastZero), kSuccess);
  EXPECT_EQ(client.run_request(kCommandTrim, 4, 1), kSuccess);
  EXPECT_EQ(client.run_request(kCommandRead, 0, 6), kSuccess);
  EXPECT_EQ(client.receive_bytes(6), std::string("\0x\0x\0x", 6));
  EXPECT_EQ(std::ranges::count(volume.content, 'x'), 3 * kMiB - 2);
}

TEST_F(TransmissionTest, InvalidRequestsFailWithoutReachingTheVolume) {
  TestClient& client = attach_client();
  EXPECT_EQ(client.run_request(kCommandRead, UINT64_MAX, 2), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandTrim, 0, UINT32_MAX), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandWrite, kVolumeBytes - 1, 2), kErrorNoSpace);
  EXPECT_EQ(client.run_request(kCommandWriteZeroes, kVolumeBytes, 1), kErrorNoSpace);
  EXPECT_EQ(client.run_request(kCommandWrite, 0, kMaxPayloadBytes + 1), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandWrite, 0, 512, kFlagNoHole), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandRead, 0, 512, kFlagDontFragment), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandBlockStatus, 0, 512), kErrorInvalid);
  EXPECT_EQ(client.run_request(Command{99}, 0, 512), kErrorInvalid);
  EXPECT_EQ(client.run_request(kCommandWrite, 0, 0), kSuccess);
  EXPECT_EQ(volume.request_count, 0);
}

TEST_F(TransmissionTest, StructuredReadsUseChunksForEveryOutcome) {
  TestClient& client = attach_structured_client();
  volume.content.replace(7, 4, "data");
  client.send_request(kCommandRead, 7, 4, kFlagDontFragment);
  expect_chunk(client, kChunkData, encode_value(Big64(7)) + "data");
  client.send_request(kCommandRead, 0, 0);
  expect_chunk(client, kChunkNone, "");
  client.send_request(kCommandRead, 0, kMaxPayloadBytes + 1);
  expect_chunk(client, kChunkError, encode_value(ErrorChunk{.error = kErrorOverflow}));
  volume.error = absl::UnavailableError("no quorum");
  client.send_request(kCommandRead, 0, 1);
  expect_chunk(client, kChunkError, encode_value(ErrorChunk{.error = kErrorIo}));
}

TEST_F(TransmissionTest, LargeStructuredReadIsSentInChunksAndCanFailMidway) {
  options.memory_limit_bytes = kMiB;
  volume.max_requested_bytes = 6 * kMiB;
  volume.content.replace(3 * kMiB, 4, "data");
  TestClient& client = attach_structured_client();
  for (const ChunkType final_type : {kChunkNone, kChunkError}) {
    client.send_request(kCommandRead, 1, 4 * kMiB);
    uint64_t received_bytes = 0;
    ChunkHeader header;
    while ((header = client.receive_value<ChunkHeader>()).flags != kChunkDone) {
      const uint64_t offset = client.receive_value<Big64>();
      const std::string data = client.receive_bytes(header.length - sizeof(Big64));
      EXPECT_TRUE(data == volume.content.substr(offset, data.size()));
      received_bytes += data.size();
    }
    EXPECT_EQ(header.type, final_type);
    EXPECT_EQ(received_bytes == 4 * kMiB, final_type == kChunkNone);
  }
}

TEST_F(TransmissionTest, BlockStatusNeedsContextOfTheSameExport) {
  volume.content.replace(512, 1024, 1024, 'x');
  const std::string first_extent = encode_value(Big32(kAllocationContextId)) + encode_value(ExtentDescriptor{512, 3});
  TestClient& client = attach_structured_client();
  client.send_request(kCommandBlockStatus, 0, 1536);
  expect_chunk(client, kChunkBlockStatus, first_extent + encode_value(ExtentDescriptor{1024, 0}));
  client.send_request(kCommandBlockStatus, 0, 1536, kFlagOneExtent);
  expect_chunk(client, kChunkBlockStatus, first_extent);

  TestClient& other_client = attach_structured_client("b/disk");
  other_client.send_request(kCommandBlockStatus, 0, 512);
  expect_chunk(other_client, kChunkError, encode_value(ErrorChunk{.error = kErrorInvalid}));
}

TEST_F(TransmissionTest, WriteWithUnknownOutcomeClosesWithoutReply) {
  TestClient& client = attach_client();
  volume.error = absl::ResourceExhaustedError("no space");
  EXPECT_EQ(client.run_request(kCommandWrite, 0, 1), kErrorNoSpace);
  volume.error = absl::AbortedError("another gateway took over");
  client.send_request(kCommandWrite, 0, 1);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_EQ(client.input, "");
}

TEST_F(TransmissionTest, ReadOvertakesWaitingWrites) {
  volume.write_latency = 25s;
  TestClient& client = attach_client();
  for (int index = 0; index < 4000; ++index) client.send_request(kCommandWrite, 0, 16 * kKiB);
  EXPECT_EQ(client.run_request(kCommandRead, 0, 512), kSuccess);
}

TEST_F(TransmissionTest, StopsReadingAtTheBoundAndResumes) {
  options.memory_limit_bytes = 16 * kMiB;  // One pool gets a quarter.
  volume.write_latency = 2s;
  TestClient& client = attach_client();
  for (int index = 0; index < 32; ++index) client.send_request(kCommandWrite, 0, kMiB);
  simulation.advance_time(1s);
  EXPECT_EQ(volume.request_count, 4);
  EXPECT_GT(client.stream->get_pending_write_bytes(), 0);
  for (int index = 0; index < 32; ++index) EXPECT_EQ(client.receive_value<SimpleReply>().error, kSuccess);
}

TEST_F(TransmissionTest, UnreadRepliesAreBoundedAndStopNoOtherConnection) {
  options.memory_limit_bytes = 32 * kMiB;
  simulation.get_network().get_conditions().window_bytes = 64 * kKiB;
  for (int client_index = 0; client_index < 30; ++client_index) {
    TestClient& client = attach_client(client_index % 2 == 0 ? "a/disk" : "b/disk");
    client.stream->set_reading(false);
    for (int index = 0; index < 100; ++index) client.send_request(kCommandRead, 0, (client_index + 1) * kMiB);
  }
  simulation.advance_time(10s);
  EXPECT_LE(volume.requested_bytes + catalog.volume_by_pool["b"]->requested_bytes, 32 * kMiB + 30 * 64 * kKiB);

  TestClient& client = attach_client();
  EXPECT_EQ(client.run_request(kCommandWrite, 1, 4 * kMiB), kSuccess);
  client.send_request(kCommandRead, 1, 4 * kMiB + 1);
  client.send_request(kCommandFlush, 0, 0);
  EXPECT_EQ(client.receive_value<SimpleReply>().error, kSuccess);
  EXPECT_TRUE(client.receive_bytes(4 * kMiB + 1) == std::string(4 * kMiB, 'x') + '\0');
  EXPECT_EQ(client.receive_value<SimpleReply>().cookie, client.last_cookie);
}

TEST_F(TransmissionTest, FailedPartNeverLooksLikeSuccess) {
  options.memory_limit_bytes = kMiB;
  TestClient& client = attach_client();
  volume.max_requested_bytes = kMiB;
  EXPECT_EQ(client.run_request(kCommandWrite, 0, 4 * kMiB), kErrorIo);
  EXPECT_EQ(client.run_request(kCommandRead, 0, 4 * kMiB), kErrorIo);
  volume.error = absl::OkStatus();
  volume.requested_bytes = 0;
  client.send_request(kCommandRead, 0, 4 * kMiB);
  EXPECT_TRUE(client.wait_for_close());
  EXPECT_LE(client.input.size(), sizeof(SimpleReply) + kMiB);
}

TEST_F(TransmissionTest, CloseCancelsRequestsAlsoWhileReadingIsPaused) {
  options.max_in_flight_requests = 2;
  volume.write_latency = 5s;
  for (const int write_count : {1, 10}) {
    TestClient& client = attach_client();
    for (int index = 0; index < write_count; ++index) client.send_request(kCommandWrite, 0, 256 * kKiB);
    simulation.advance_time(1s);
    client.stream.reset();
    simulation.advance_time(1min);
  }
  EXPECT_EQ(volume.request_count, 3);
  EXPECT_EQ(volume.content[0], 0);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(TransmissionTest, ResumedGatewayStartsNoWriteOfAnAbandonedConnection) {
  for (const bool sends_disconnect : {false, true}) {
    TestClient& client = attach_client();
    gateway.pause();
    client.send_request(kCommandWrite, 0, 512);
    simulation.advance_time(30s);
    if (sends_disconnect) client.send_request(kCommandDisconnect, 0, 0);
    simulation.advance_time(1s);
    client.stream.reset();
    simulation.advance_time(1s);
    gateway.resume();
    simulation.advance_time(1s);
    EXPECT_EQ(volume.request_count, 0) << "sends_disconnect=" << sends_disconnect;
  }
}

TEST_F(TransmissionTest, DisconnectRequestFinishesEarlierRequests) {
  volume.write_latency = 20s;
  TestClient& client = attach_client();
  client.send_request(kCommandWrite, 0, 1);
  client.send_request(kCommandDisconnect, 0, 0);
  EXPECT_EQ(client.receive_value<SimpleReply>().error, kSuccess);
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(TransmissionTest, WriteBeforeDisconnectRequestAndCloseIsApplied) {
  volume.checks_origin = true;
  TestClient& client = attach_client();
  simulation.advance_time(1h);
  gateway.pause();
  client.send_request(kCommandWrite, 0, 1);
  client.send_request(kCommandDisconnect, 0, 0);
  simulation.advance_time(5ms);
  client.stream.reset();
  simulation.advance_time(5ms);
  gateway.resume();
  simulation.advance_time(1min);
  EXPECT_EQ(volume.content[0], 'x');
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(TransmissionTest, SlowWritesBeforeDisconnectRequestAndResetPrecedeTheNextConnection) {
  constexpr int kWriteCount = 30;
  options.max_in_flight_requests = 1;
  volume.checks_origin = true;
  volume.write_latency = 1s;
  TestClient& client = attach_client();
  client.stream->set_reading(false);  // The unread reply turns the close into a reset.
  for (int index = 0; index < kWriteCount; ++index) client.send_request(kCommandWrite, index, 1);
  client.send_request(kCommandDisconnect, 0, 0);
  simulation.advance_time(1500ms);
  client.stream.reset();
  TestClient& next_client = attach_client();
  ASSERT_EQ(next_client.run_request(kCommandRead, 0, kWriteCount), kSuccess);
  EXPECT_EQ(next_client.receive_bytes(kWriteCount), std::string(kWriteCount, 'x'));
}

TEST_F(TransmissionTest, ShutdownAnswersStartedRequestsUntilItsTimeout) {
  volume.write_latency = 2s;
  catalog.volume_by_pool["b"]->write_latency = 1min;
  TestClient& fast_client = attach_client();
  TestClient& slow_client = attach_client("b/disk");
  for (TestClient& client : clients) client.send_request(kCommandWrite, 0, 1);
  attach_client();
  connect_client();
  simulation.run_task(server->shut_down(5s), 6s);
  for (TestClient& client : clients) EXPECT_TRUE(client.wait_for_close());
  EXPECT_EQ(fast_client.receive_value<SimpleReply>().error, kSuccess);
  EXPECT_EQ(slow_client.input, "");
}

TEST_F(TransmissionTest, ShutdownReportsNoDetachment) {
  ASSERT_EQ(attach_client().run_request(kCommandWrite, 0, 1), kSuccess);
  simulation.run_task(server->shut_down(5s), 6s);
  EXPECT_EQ(volume.connection_count, 1);
}

TEST_F(TransmissionTest, ShutdownCompletesSplitRequest) {
  options.memory_limit_bytes = kMiB;
  volume.write_latency = 100ms;
  TestClient& client = attach_client();
  client.send_request(kCommandWrite, 0, 4 * kMiB);
  simulation.advance_time(50ms);
  simulation.run_task(server->shut_down(5s), 6s);
  ASSERT_TRUE(client.wait_for_close());
  EXPECT_EQ(client.input, encode_value(SimpleReply{.cookie = client.last_cookie}));
  EXPECT_EQ(std::ranges::count(volume.content, 'x'), 4 * kMiB);
}

TEST_F(TransmissionTest, BlockStatusIsChargedByItsLength) {
  options.memory_limit_bytes = 64 * kKiB;
  TestClient& client = attach_structured_client();
  client.send_request(kCommandBlockStatus, 0, kVolumeBytes);
  EXPECT_EQ(client.receive_value<ChunkHeader>().type, kChunkBlockStatus);
  EXPECT_LE(volume.requested_bytes / kBlockBytes * sizeof(client::AllocationExtent), options.memory_limit_bytes);
}

TEST_F(TransmissionTest, SmallPayloadKeepsNoReceiveBufferAlive) {
  const Buffer receive_buffer = Buffer::allocate_zeroed(256 * kKiB);
  Channel channel(gateway);
  channel.get_input().push(receive_buffer.get_slice(0, kBlockBytes));
  const std::optional<Buffer> payload = simulation.run_task(channel.read_bytes(kBlockBytes));
  ASSERT_TRUE(payload);
  EXPECT_FALSE(receive_buffer.is_shared());
}

TEST_F(TransmissionTest, EndOfGracePeriodCancelsOnlyWritesAndDelaysNoLaterConnection) {
  options.max_in_flight_requests = 1;
  volume.read_latency = 20s;
  TestClient& client = attach_client();
  for (const Command command : {kCommandRead, kCommandRead, kCommandWrite}) client.send_request(command, 0, 1);
  client.send_request(kCommandDisconnect, 0, 0);
  simulation.advance_time(5ms);
  client.stream.reset();
  EXPECT_EQ(attach_client().run_request(kCommandFlush, 0, 0), kSuccess);
  EXPECT_EQ(volume.request_count, 1);
  simulation.advance_time(1min);
  EXPECT_EQ(volume.request_count, 2);
  EXPECT_EQ(server->get_connection_count(), 1);
}

TEST_F(TransmissionTest, BlockedSplitWritesDelayTheReadsBetweenThemOnlyOnce) {
  constexpr int kReadCount = 12;
  volume.write_latency = 25s;
  TestClient& client = attach_client();
  const TimePoint start_time = simulation.get_time();
  for (int index = 0; index < kReadCount; ++index) {
    client.send_request(kCommandWrite, 0, 4 * kMiB);
    client.send_request(kCommandRead, 8 * kMiB, kBlockBytes);
  }
  client.receive_bytes(kReadCount * (sizeof(SimpleReply) + kBlockBytes));
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 3000);
}

TEST_F(TransmissionTest, UnreadRepliesDoNotSlowTheSplitWriteOfAnotherConnection) {
  volume.write_latency = 100ms;
  TestClient& writer = attach_client();
  const auto measure_write_ms = [&] {
    const TimePoint start_time = simulation.get_time();
    EXPECT_EQ(writer.run_request(kCommandWrite, 0, 8 * kMiB), kSuccess);
    return (simulation.get_time() - start_time) / 1ms;
  };
  const int64_t initial_ms = measure_write_ms();
  TestClient& reader = attach_client();
  reader.stream->set_reading(false);
  for (int index = 0; index < 30; ++index) reader.send_request(kCommandRead, 0, kMiB);
  simulation.advance_time(3s);
  EXPECT_LT(measure_write_ms(), 2 * initial_ms);
}

TEST_F(TransmissionTest, FailingSplitWritesDelayNoRead) {
  volume.write_latency = 25s;
  volume.error = absl::DeadlineExceededError("no quorum");
  TestClient& client = attach_client();
  for (int index = 0; index < 30; ++index) {
    client.send_request(kCommandWrite, 0, 4 * kMiB);
    simulation.advance_time(1s);
  }
  client.input.clear();
  client.send_request(kCommandRead, 0, kBlockBytes);
  const std::string cookie = encode_value(Big64(client.last_cookie));
  EXPECT_TRUE(simulation.wait_until([&] { return client.input.find(cookie) != std::string::npos; }, 3s));
}

}  // namespace
}  // namespace fedpool::nbd
