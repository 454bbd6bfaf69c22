// The record of a shard's last writer, and the writes that it allows or refuses to repeat.

#include <gtest/gtest-spi.h>

#include "client/writer/persistent_writer.h"
#include "replication/config_transitions.h"
#include "replication/epoch.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

using Kind = WriteRequest::Kind;
using absl::StatusCode;

Buffer make_bytes(uint8_t value, uint64_t length = kBlockBytes) {
  return Buffer::copy_from(std::vector<uint8_t>(length, value));
}

class LastWriterTest : public ShardFixture {
 protected:
  using State = std::vector<uint64_t>;

  // One connection of a guest. A request that it does not complete stays in `state`, as after a crash.
  struct Device {
    Device(Gateway& gateway, State& state, uint64_t id) : gateway(gateway), writer(gateway.process, state, id) {}

    Gateway& gateway;
    PersistentWriter writer;
  };

  static State make_state() { return State(PersistentWriter::kStateWordCount); }

  void SetUp() override { create_shard(3, 1); }

  Device& start_device(State& state) { return devices.emplace_back(add_gateway(), state, devices.size() + 100); }

  static Device& set_ring(Device& device, uint32_t digest = 7) {
    device.writer.set_ring_digest(digest);
    return device;
  }

  Status run_part(Device& device, WriteRequest& request, uint64_t offset, const Buffer& data) {
    const uint64_t length = data.empty() ? kBlockBytes : data.size();
    return simulation.run_task(device.gateway.volume.write_part(request, offset, length, data, device.gateway));
  }

  // Empty `data` zeroes one block.
  Status write_once(Device& device, Kind kind, uint64_t offset, const Buffer& data, bool is_completed = true) {
    WriteRequest request(device.writer, offset, data.empty() ? kBlockBytes : data.size(), kind);
    device.writer.finish_recovery();
    Status status = run_part(device, request, offset, data);
    if (is_completed) request.mark_completed();
    return status;
  }

  // The guest's write of 2 to block 0 takes effect, and its device ends before the completion.
  void leave_started_write() {
    Device& device = start_device(state);
    ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
    ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(2), /*is_completed=*/false));
  }

  Status resend_write() { return write_once(start_device(state), Kind::kStarted, 0, make_bytes(2)); }

  Device& migrate_guest(State& destination_state, uint16_t predecessor_tag) {
    Device& device = start_device(destination_state);
    device.writer.mark_migrated(predecessor_tag);
    return device;
  }

  // A reader whose fence misses a member stores the tail again, and later drops its seal.
  void rewrite_tail(uint8_t expected_value) {
    servers[2].process.pause();
    ASSERT_EQ(read_block(add_gateway(), 0), expected_value);
    servers[2].process.resume();
    simulation.advance_time(10s);
  }

  State state = make_state();
  std::deque<Device> devices;
};

TEST_F(LastWriterTest, SettlementOfAReaderIsNoConflict) {
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 0, 1));
  const simulation::PartitionId partition = cut_links(writer, {0, 1, 2, 3});
  start_write(writer, 0, 2);
  rewrite_tail(1);
  simulation.get_network().heal(partition);
  ASSERT_TRUE(simulation.wait_until([&] { return writer.started_write_status.has_value(); }, 20s));
  EXPECT_OK(*writer.started_write_status);
  EXPECT_EQ(read_block(add_gateway(), 0), 2);
}

TEST_F(LastWriterTest, SoleGuestResendsAfterTheSettlementOfAReader) {
  Device& device = start_device(state);
  ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
  cut_links(device.gateway, {0, 1, 2, 3});
  {
    WriteRequest request(device.writer, 0, kBlockBytes, Kind::kNew);
    ASSERT_EQ(run_part(device, request, 0, make_bytes(2)).code(), StatusCode::kDeadlineExceeded);
  }
  rewrite_tail(1);
  EXPECT_OK(resend_write());
  EXPECT_EQ(read_block(add_gateway(), 0), 2);
}

TEST_F(LastWriterTest, ResentWriteDoesNotReplaceAnotherWriter) {
  leave_started_write();
  Gateway& other = add_gateway();
  ASSERT_OK(write_blocks(other, 0, 3));
  EXPECT_EQ(resend_write().code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(other, 0), 3);
}

TEST_F(LastWriterTest, ResentWriteDoesNotReplaceAWriterOfTheSameGateway) {
  leave_started_write();
  Gateway& gateway = devices.front().gateway;
  ASSERT_OK(write_blocks(gateway, 0, 3));
  EXPECT_EQ(resend_write().code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(gateway, 0), 3);
}

TEST_F(LastWriterTest, ResentZeroingDoesNotReplaceAnotherWriter) {
  Device& device = start_device(state);
  ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
  ASSERT_OK(write_once(device, Kind::kNew, 0, {}, /*is_completed=*/false));
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  EXPECT_EQ(write_once(start_device(state), Kind::kStarted, 0, {}).code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(add_gateway(), 0), 3);
}

TEST_F(LastWriterTest, WriterOfOtherBytesCausesNoError) {
  ASSERT_OK(write_once(start_device(state), Kind::kNew, 512, make_bytes(2, 512), /*is_completed=*/false));
  Gateway& other = add_gateway();
  ASSERT_OK(simulation.run_task(other.volume.write(1024, make_bytes(3, 2 * kBlockBytes), other)));
  EXPECT_OK(write_once(start_device(state), Kind::kStarted, 512, make_bytes(2, 512)));
}

TEST_F(LastWriterTest, WriteThatWasNeverSentCausesNoError) {
  ASSERT_OK(write_once(start_device(state), Kind::kNew, 0, make_bytes(1)));
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  EXPECT_OK(resend_write());
}

TEST_F(LastWriterTest, ConflictSurvivesANewRegistrationAndASecondCrash) {
  leave_started_write();
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  Device& second = start_device(state);
  {
    const WriteRequest waiting(second.writer, 0, kBlockBytes, Kind::kStarted);
    ASSERT_OK(write_once(second, Kind::kNew, kBlockBytes, make_bytes(4)));
  }
  EXPECT_EQ(resend_write().code(), StatusCode::kUnknown);
}

TEST_F(LastWriterTest, RepeatedPartDoesNotReplaceAnotherWriter) {
  Device& device = start_device(state);
  ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
  const simulation::PartitionId partition = cut_links(device.gateway, {2, 3});
  WriteRequest request(device.writer, 0, kBlockBytes, Kind::kNew);
  ASSERT_EQ(run_part(device, request, 0, make_bytes(2)).code(), StatusCode::kDeadlineExceeded);
  Gateway& other = add_gateway();
  ASSERT_EQ(read_block(other, 0), 2);
  ASSERT_OK(write_blocks(other, 0, 3));
  simulation.get_network().heal(partition);
  EXPECT_EQ(run_part(device, request, 0, make_bytes(2)).code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(other, 0), 3);
}

TEST_F(LastWriterTest, RepeatedPartLeavesOutThePiecesThatSucceeded) {
  Device& device = start_device(state);
  WriteRequest request(device.writer, 0, kBlockBytes, Kind::kNew);
  ASSERT_OK(run_part(device, request, 0, make_bytes(2)));
  Gateway& other = add_gateway();
  ASSERT_OK(write_blocks(other, 0, 3));
  EXPECT_OK(run_part(device, request, 0, make_bytes(2)));
  EXPECT_EQ(read_block(other, 0), 3);
}

TEST_F(LastWriterTest, OverlappingRequestWaitsForTheCompletion) {
  PersistentWriter& writer = start_device(state).writer;
  WriteRequest first(writer, 0, 1024, Kind::kNew);
  const WriteRequest adjacent(writer, 1024, 512, Kind::kNew);
  WriteRequest second(writer, 512, 512, Kind::kNew);
  const WriteRequest third(writer, 512, 512, Kind::kNew);
  EXPECT_FALSE(adjacent.has_predecessor());
  EXPECT_TRUE(second.has_predecessor());
  first.mark_completed();
  EXPECT_FALSE(second.has_predecessor());
  EXPECT_TRUE(third.has_predecessor());
  second.mark_completed();
  EXPECT_FALSE(third.has_predecessor());
}

TEST_F(LastWriterTest, SmallAndLargeRequestsWaitForEachOther) {
  PersistentWriter& writer = start_device(state).writer;
  WriteRequest first(writer, kMiB - 512, 1024, Kind::kNew);
  WriteRequest large(writer, kMiB, kMiB, Kind::kNew);
  const WriteRequest last(writer, 2 * kMiB - 512, 512, Kind::kNew);
  EXPECT_TRUE(large.has_predecessor());
  first.mark_completed();
  EXPECT_FALSE(large.has_predecessor());
  EXPECT_TRUE(last.has_predecessor());
  large.mark_completed();
  EXPECT_FALSE(last.has_predecessor());
}

TEST_F(LastWriterTest, RecordSurvivesAMoveAndRestartsOfAllMembers) {
  leave_started_write();
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  move_shard({4, 5, 6});
  for (const size_t index : {3, 4, 5, 6}) stop_server(index);
  for (const size_t index : {3, 4, 5, 6}) rejoin_server(index);
  converge_shard();
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, 0), 3);
  EXPECT_EQ(resend_write().code(), StatusCode::kUnknown);
}

TEST_F(LastWriterTest, SoleGuestIsRecognizedAfterAMoveAndRestartsOfAllMembers) {
  Device& device = start_device(state);
  ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
  cut_links(device.gateway, {0, 1, 2, 3, 4, 5, 6});
  {
    WriteRequest request(device.writer, 0, kBlockBytes, Kind::kNew);
    ASSERT_FALSE(run_part(device, request, 0, make_bytes(2)).ok());
  }
  rewrite_tail(1);
  move_shard({4, 5, 6});
  for (const size_t index : {3, 4, 5, 6}) stop_server(index);
  for (const size_t index : {3, 4, 5, 6}) rejoin_server(index);
  converge_shard();
  EXPECT_OK(resend_write());
}

TEST_F(LastWriterTest, GatewayThatDoesNotRegisterCountsAsAWriter) {
  leave_started_write();
  protocol_version = 0;
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  protocol_version = rpc::kGatedProtocolVersion;
  EXPECT_EQ(resend_write().code(), StatusCode::kUnknown);
}

TEST_F(LastWriterTest, SourceOfAMigrationReplacesNoWriteOfTheDestination) {
  ASSERT_OK(write_once(start_device(state), Kind::kNew, kBlockBytes, make_bytes(1)));
  State destination_state = make_state();
  Device& destination = migrate_guest(destination_state, 0);
  ASSERT_OK(write_once(destination, Kind::kQueued, 0, make_bytes(2)));
  ASSERT_OK(write_once(destination, Kind::kNew, 0, make_bytes(3)));
  EXPECT_EQ(write_once(start_device(state), Kind::kQueued, 0, make_bytes(2)).code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(destination.gateway, 0), 3);
}

TEST_F(LastWriterTest, SourceOfAMigrationDoesNotApplyAWriteThatTheDestinationHasFailed) {
  ASSERT_OK(write_once(start_device(state), Kind::kNew, 0, make_bytes(1)));
  State destination_state = make_state();
  Device& destination = migrate_guest(destination_state, 0);
  ASSERT_OK(write_once(destination, Kind::kNew, kBlockBytes, make_bytes(3)));
  EXPECT_EQ(write_once(start_device(state), Kind::kQueued, 0, make_bytes(2)).code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(destination.gateway, 0), 1);
}

TEST_F(LastWriterTest, DestinationOfAMigrationRepeatsOnlyWhatNoOtherWriterHasReplaced) {
  leave_started_write();
  State second_state = make_state();
  Device& second = migrate_guest(second_state, devices.front().writer.get_tag());
  EXPECT_OK(write_once(second, Kind::kStarted, 0, make_bytes(2)));
  ASSERT_OK(write_once(second, Kind::kNew, 0, make_bytes(4), /*is_completed=*/false));
  ASSERT_OK(write_blocks(add_gateway(), 0, 5));
  State third_state = make_state();
  Device& third = migrate_guest(third_state, second.writer.get_tag());
  EXPECT_EQ(write_once(third, Kind::kStarted, 0, make_bytes(4)).code(), StatusCode::kUnknown);
  EXPECT_EQ(read_block(third.gateway, 0), 5);
}

// The source runs a queued write before the destination has started, and `overwrite` replaces it.
struct PausedDestination : LastWriterTest {
  Status run_write_again(const std::function<Status()>& overwrite) {
    EXPECT_OK(write_once(start_device(state), Kind::kNew, 0, make_bytes(1)));
    EXPECT_OK(write_once(set_ring(start_device(state)), Kind::kQueued, 0, make_bytes(2)));
    EXPECT_OK(overwrite());
    return write_once(set_ring(migrate_guest(destination_state, 0)), Kind::kQueued, 0, make_bytes(2));
  }

  State destination_state = make_state();
};

TEST_F(PausedDestination, OfTheOnlyWriterGetsNoError) { EXPECT_OK(run_write_again(absl::OkStatus)); }

TEST_F(PausedDestination, DoesNotReplaceAnNbdClient) {
  EXPECT_EQ(run_write_again([&] { return write_blocks(add_gateway(), 0, 3); }).code(), StatusCode::kUnknown);
}

TEST_F(PausedDestination, DoesNotReplaceAnotherGuest) {
  State other_state = make_state();
  const auto overwrite = [&] { return write_once(start_device(other_state), Kind::kNew, 0, make_bytes(3)); };
  EXPECT_EQ(run_write_again(overwrite).code(), StatusCode::kUnknown);
}

using KnownIssueOfPausedDestination = PausedDestination;

TEST_F(KnownIssueOfPausedDestination, TakesAnotherGuestThatHasReconnectedForItsSource) {
  State other_state = make_state();
  const Status status = run_write_again(
      [&] { return write_once(set_ring(start_device(other_state), 9), Kind::kQueued, 0, make_bytes(3)); });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status");
}

TEST_F(LastWriterTest, SourceThatNeverRegisteredDoesNotReplayItsWrite) {
  start_device(state);
  State destination_state = make_state();
  Device& destination = set_ring(migrate_guest(destination_state, 0));
  ASSERT_OK(write_once(destination, Kind::kQueued, 0, make_bytes(2)));
  ASSERT_OK(write_once(destination, Kind::kNew, 0, make_bytes(3)));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(write_once(set_ring(start_device(state)), Kind::kQueued, 0, make_bytes(2), /*is_completed=*/false).code(),
              StatusCode::kUnknown);
  EXPECT_EQ(read_block(destination.gateway, 0), 3);
  State later_state = make_state();
  EXPECT_OK(write_once(set_ring(start_device(later_state), 9), Kind::kQueued, 0, make_bytes(4)));
}

TEST_F(LastWriterTest, SoleGuestResendsAfterEachOfSeveralReconnections) {
  leave_started_write();
  for (const uint32_t digest : {7, 9, 11}) {
    rewrite_tail(digest == 7 ? 2 : 3);
    Device& device = set_ring(start_device(state), digest);
    ASSERT_OK(write_once(device, Kind::kStarted, 0, make_bytes(3), /*is_completed=*/false));
  }
  EXPECT_OK(resend_write());
}

// The guest's write of 2 has reached no member, and then a gateway of 0.5.0 fences the shard.
struct UnregisteredReader : LastWriterTest {
  void SetUp() override {
    LastWriterTest::SetUp();
    Device& device = start_device(state);
    ASSERT_OK(write_once(device, Kind::kNew, 0, make_bytes(1)));
    cut_links(device.gateway, {0, 1, 2, 3});
    ASSERT_FALSE(write_once(device, Kind::kNew, 0, make_bytes(2), /*is_completed=*/false).ok());
    // The fence of 0.5.0 lacks registers_writers, also before a read.
    for (const size_t index : {0, 1, 2, 3}) {
      proto::FenceRequest fence;
      *fence.mutable_config() = config;
      fence.set_grant_id(to_number(servers[index].grant_id));
      fence.set_volume_id(to_number(volume_id));
      fence.set_epoch(replication::get_base_epoch(config.number()) + 1000);
      fence.set_owner_id(1);
      fence.set_is_forced(true);
      const Address& address =
          (index < 3 ? config.replicas(static_cast<int>(index)) : config.standbys(0)).server().address();
      ASSERT_TRUE(simulation.run_task(add_gateway().endpoint->call(address, fence, 1s))->is_granted());
    }
  }

  Status resend_after_migration() {
    return write_once(migrate_guest(destination_state, devices.front().writer.get_tag()), Kind::kStarted, 0,
                      make_bytes(2));
  }

  State destination_state = make_state();
};

TEST_F(UnregisteredReader, FailsNoResentWriteOfTheOnlyWriter) { EXPECT_OK(resend_after_migration()); }

TEST_F(UnregisteredReader, FailsNoResentWriteInALaterConfig) {
  commit_config(replication::renew_config(config));
  simulation.advance_time(1s);
  EXPECT_OK(resend_after_migration());
}

using KnownIssueOfUnregisteredReader = UnregisteredReader;

TEST_F(KnownIssueOfUnregisteredReader, CountsAsAWriterWhileAMemberIsAbsent) {
  stop_server(2);
  const Status status = resend_after_migration();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

using KnownIssueOfMigration = LastWriterTest;

TEST_F(KnownIssueOfMigration, AnotherGuestOfTheVolumeIsTakenForTheSource) {
  ASSERT_OK(write_once(start_device(state), Kind::kNew, 0, make_bytes(1)));
  State other_state = make_state();
  ASSERT_OK(write_once(migrate_guest(other_state, 0), Kind::kNew, kBlockBytes, make_bytes(3)));
  const Status status = write_once(start_device(state), Kind::kQueued, 0, make_bytes(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

struct AbandonedWrite : LastWriterTest {
  struct Origin : RequestOrigin {
    [[nodiscard]] bool is_disconnected() const override { return false; }
    [[nodiscard]] bool is_abandoned(uint64_t /*fence_number*/, TimePoint time) const override {
      return time >= close_time;
    }

    TimePoint close_time = TimePoint::max();
  };

  // The connection has written the blocks 0 and 1.
  Gateway& close_connection() {
    Gateway& gateway = add_gateway();
    EXPECT_OK(simulation.run_task(gateway.volume.write(0, make_bytes(1, 2 * kBlockBytes), origin)));
    simulation.advance_time(1s);
    origin.close_time = gateway.process.get_time();
    simulation.advance_time(1s);
    return gateway;
  }

  StatusCode write_late(Gateway& gateway, uint64_t block) {
    return simulation.run_task(gateway.volume.write(block * kBlockBytes, make_bytes(2), origin)).code();
  }

  Origin origin;
};

TEST_F(AbandonedWrite, DoesNotReplaceALaterWriteOfAnotherGateway) {
  Gateway& gateway = close_connection();
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  EXPECT_EQ(write_late(gateway, 0), StatusCode::kAborted);
  EXPECT_EQ(write_late(gateway, 1), StatusCode::kOk);
  EXPECT_EQ(read_block(gateway, 0), 3);
}

TEST_F(AbandonedWrite, DoesNotReplaceALaterWriteOfAnotherConnection) {
  Gateway& gateway = close_connection();
  ASSERT_OK(write_blocks(gateway, 0, 3));
  EXPECT_EQ(write_late(gateway, 0), StatusCode::kAborted);
  EXPECT_EQ(write_late(gateway, 1), StatusCode::kOk);
  EXPECT_EQ(read_block(gateway, 0), 3);
}

TEST_F(AbandonedWrite, ReplacesItsOwnWriteOfASharedRecordAfterANewConfig) {
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  ASSERT_OK(write_blocks(add_gateway(), 0, 3));
  ASSERT_OK(simulation.run_task(gateway.volume.write(0, make_bytes(4), origin)));
  origin.close_time = gateway.process.get_time();
  commit_config(replication::renew_config(config));
  simulation.advance_time(10ms);
  EXPECT_EQ(write_late(gateway, 0), StatusCode::kOk);
}

TEST_F(AbandonedWrite, DoesNotReplaceALaterZeroingOfUnwrittenBlocks) {
  Gateway& gateway = close_connection();
  Gateway& other = add_gateway();
  ASSERT_OK(simulation.run_task(other.volume.write_zeroes(kMiB, kMiB, other)));
  EXPECT_EQ(write_late(gateway, kMiB / kBlockBytes), StatusCode::kAborted);
}

}  // namespace
}  // namespace fedpool::client
