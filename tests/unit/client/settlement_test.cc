// A block that cannot be settled affects only itself, and keeps every version that may have been acknowledged or read.

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"
#include "replication/wire.h"
#include "runtime/parallel.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class SettlementTest : public ShardFixture {
 protected:
  static constexpr uint64_t kProbeBlock = 0;
  static constexpr uint64_t kDeferredBlock = 1;  // Not written before, because a full store admits overwrites.

  // Writes the value 1 to kProbeBlock, and moves the watermark past it.
  Gateway& fill_shard(size_t copies, size_t standby_count) {
    create_shard(copies, standby_count);
    Gateway& gateway = add_gateway();
    EXPECT_OK(write_blocks(gateway, kProbeBlock, 1));
    EXPECT_EQ(read_block(gateway, kProbeBlock), 1);
    simulation.advance_time(10ms);
    return gateway;
  }

  void fill_metadata(size_t server_index) {
    store::Store& store = *servers[server_index].instance->store;
    size_t key_index = 0;
    for (size_t value_bytes = 64 * kKiB; value_bytes > 0;) {
      const std::string key = "replication/seals/filler/" + std::to_string(key_index++);
      if (!simulation.run_task(store.commit_metadata({{key, std::string(value_bytes, 'x')}})).ok()) value_bytes /= 2;
    }
  }

  // Stores the value 2 on servers 0 and 1 alone, and lets a gateway that misses server 0 defer it, because the other
  // members are full. With two copies the write is acknowledged, and with three it is read.
  void defer_write_of_absent_majority(size_t copies) {
    Gateway& writer = fill_shard(copies, copies == 2 ? 1 : 0);
    cut_links(writer, {2});
    start_write(writer, kDeferredBlock, 2);
    // An acknowledged write must stay above the watermark.
    std::ignore = simulation.wait_until([&] { return writer.started_write_status.has_value(); }, 1s, 1ms);
    if (copies == 2) {
      ASSERT_EQ(writer.started_write_status, absl::OkStatus());
    } else {
      writer.is_client_closed = true;
      ASSERT_EQ(read_block(writer, kDeferredBlock), 2);
    }
    writer.process.pause();
    fill_store(2);
    servers[0].process.pause();
    Gateway& owner = add_gateway();
    ASSERT_EQ(read_block(owner, kProbeBlock), 1);
    EXPECT_EQ(read_block(owner, kDeferredBlock), kFailedRead);
    owner.process.pause();
    free_store(2);
  }

  void start_writes(Gateway& gateway, uint64_t write_count) {
    for (uint64_t index = 0; index < write_count; ++index) start_write(gateway, 2 + 2 * index, 2);
  }
};

class DeferredWrite : public SettlementTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(CopyCounts, DeferredWrite, testing::Values(2, 3));

TEST_P(DeferredWrite, IsNotLostWhenTheAbsentHolderReturnsInPlaceOfTheOther) {
  defer_write_of_absent_majority(GetParam());
  servers[0].process.resume();
  servers[1].process.pause();
  Gateway& reader = add_gateway();
  EXPECT_THAT(read_block(reader, kDeferredBlock), testing::AnyOf(2, kFailedRead));
  servers[1].process.resume();
  EXPECT_EQ(read_block(reader, kDeferredBlock), 2);
}

TEST_P(DeferredWrite, IsReadableWithoutTheAbsentHolderOnceItFits) {
  defer_write_of_absent_majority(GetParam());
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_P(DeferredWrite, IsNotReportedAsHidden) {
  defer_write_of_absent_majority(GetParam());
  simulation.advance_time(10s);
  EXPECT_FALSE(servers[1].get_status().hidden_range);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_P(DeferredWrite, IsNotLostInRestartsAndASynchronization) {
  defer_write_of_absent_majority(GetParam());
  servers[0].process.resume();
  for (const size_t index : {0, 1, 2}) {
    stop_server(index);
    rejoin_server(index);
    converge_shard();
  }
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_P(DeferredWrite, IsNotLostInAMoveOffItsHolders) {
  defer_write_of_absent_majority(GetParam());
  commit_config(replication::begin_move(config, GetParam() == 2 ? make_members({3, 4}) : make_members({2, 3, 4})));
  simulation.advance_time(5s);
  EXPECT_LT(servers[3].get_status().synced_number, config.number());
  servers[0].process.resume();
  converge_shard();
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_P(DeferredWrite, IsNotLostInTheRemovalOfTheAbsentHolder) {
  defer_write_of_absent_majority(GetParam());
  commit_config(replication::record_disk_state(config, servers[0].grant_id, proto::ShardMember::REMOVED));
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_F(SettlementTest, WriteThatAFullReplicaRefusedAffectsOnlyItsBlock) {
  Gateway& gateway = fill_shard(3, 1);
  stop_server(0);
  fill_store(2);
  start_write(gateway, kDeferredBlock, 2);
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(gateway, kProbeBlock, 3));
  ASSERT_TRUE(simulation.wait_until([&] { return gateway.started_write_status.has_value(); }, 30s));
  ASSERT_NE(gateway.started_write_status, absl::OkStatus());
  EXPECT_EQ(read_block(gateway, kProbeBlock), 3);
  EXPECT_EQ(read_block(add_gateway(), kProbeBlock), 3);

  free_store(2);
  ASSERT_OK(write_blocks(gateway, kDeferredBlock, 3));
  EXPECT_EQ(read_block(gateway, kDeferredBlock), 3);
}

TEST_F(SettlementTest, AcknowledgedWriteAboveARefusedOneStaysReadableOnAFullStandby) {
  Gateway& gateway = fill_shard(2, 1);
  stop_server(0);
  // The large write does not fit, and holds back the watermark.
  fill_store(2, 8);
  gateway.tasks.spawn([&]() -> Task<> {
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(64 * kBlockBytes, 2));
    gateway.started_write_status = co_await gateway.volume.write(64 * kBlockBytes, data, gateway);
  });
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(gateway, kProbeBlock, 3));
  limit_standby_space(2, 0);
  ASSERT_TRUE(simulation.wait_until([&] { return gateway.started_write_status.has_value(); }, 30s));
  EXPECT_EQ(read_block(gateway, kProbeBlock), 3);
}

TEST_F(SettlementTest, WriteThatAFullMajorityRefusedStaysVoid) {
  Gateway& gateway = fill_shard(3, 0);
  fill_store(1);
  fill_store(2);
  ASSERT_NE(write_blocks(gateway, kDeferredBlock, 2), absl::OkStatus());
  EXPECT_EQ(read_block(gateway, kProbeBlock), 1);
  EXPECT_EQ(read_block(gateway, kDeferredBlock), 0);
  free_store(1);
  free_store(2);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 0);
}

TEST_F(SettlementTest, WriteThatAFullMajorityRefusedHidesNoBlock) {
  Gateway& gateway = fill_shard(3, 1);
  for (const size_t index : {1, 2, 3}) fill_store(index);
  ASSERT_NE(write_blocks(gateway, kDeferredBlock, 2), absl::OkStatus());
  ASSERT_EQ(read_block(gateway, kDeferredBlock), 0);
  stop_server(2);
  stop_server(3);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 0);
}

TEST_F(SettlementTest, AbortedRewriteDoesNotExposeTheMinorityBlockOfAValidWrite) {
  Gateway& crashed = fill_shard(3, 0);
  for (const size_t index : {1, 2}) fill_store(index);
  crashed.tasks.spawn([&]() -> Task<> {
    const Buffer data = Buffer::copy_from(std::vector<uint8_t>(2 * kBlockBytes, 2));
    (co_await crashed.volume.write(0, data, crashed)).IgnoreError();
  });
  simulation.advance_time(20ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  // A synchronization has copied the block that fits, and a rewrite of the other one has failed.
  store::Store& store = *servers[0].instance->store;
  const store::BlockData first = *simulation.run_task(store.read_blocks({servers[0].grant_id, volume_id}, {0, 1}));
  const Version version = first.extents.front().version;
  for (const size_t index : {1, 2}) {
    ASSERT_OK(simulation.run_task(servers[index].instance->store->write_blocks(
        {{servers[index].grant_id, volume_id}, {0, 1}, version, first.data, first.checksums})));
  }
  store::BlockWrite rewrite{
      {servers[0].grant_id, volume_id}, {1, 2}, {version.epoch, version.sequence + 1}, first.data, first.checksums};
  rewrite.is_reversible = true;
  ASSERT_OK(simulation.run_task(store.write_blocks(rewrite)));

  Gateway& owner = add_gateway();
  ASSERT_EQ(read_block(owner, kProbeBlock), 2);
  stop_server(2);
  EXPECT_EQ(read_block(owner, kDeferredBlock), 0);
}

TEST_F(SettlementTest, DeferredWriteDoesNotTakeEffectAfterAReadHasBypassedIt) {
  Gateway& crashed = fill_shard(3, 0);
  cut_links(crashed, {1, 2});
  start_write(crashed, kDeferredBlock, 2);
  simulation.advance_time(5ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  fill_store(1);
  Gateway& owner = add_gateway();
  cut_links(owner, {2});
  ASSERT_EQ(read_block(owner, kProbeBlock), 1);
  owner.process.crash(simulation::CrashKind::kKill);
  Gateway& reader = add_gateway();
  cut_links(reader, {0});
  ASSERT_EQ(read_block(reader, kDeferredBlock), 0);
  reader.process.crash(simulation::CrashKind::kKill);
  free_store(1);
  stop_server(2);
  commit_config(replication::record_disk_state(config, servers[2].grant_id, proto::ShardMember::REMOVED));
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 0);
}

TEST_F(SettlementTest, DeferredOverwriteIsReadableFromAFullMajority) {
  constexpr uint64_t kBlock = 1000;
  Gateway& crashed = fill_shard(3, 0);
  ASSERT_OK(write_blocks(crashed, kBlock, 1));
  for (const size_t index : {1, 2}) fill_store(index);
  cut_links(crashed, {1, 2});
  // The rewrites of these new blocks fail before that of kBlock starts.
  start_writes(crashed, 100);
  start_write(crashed, kBlock, 2);
  simulation.advance_time(100ms);
  crashed.process.pause();
  servers[2].process.pause();
  Gateway& owner = add_gateway();
  const int value = read_block(owner, kBlock);
  ASSERT_NE(value, kFailedRead);
  servers[2].process.resume();
  servers[0].process.pause();
  EXPECT_EQ(read_block(add_gateway(), kBlock), value);
}

TEST_F(SettlementTest, FullStandbyAcceptsTheRewriteOfTheLastWrite) {
  Gateway& writer = fill_shard(2, 1);
  stop_server(0);
  ASSERT_OK(write_blocks(writer, kDeferredBlock, 2));
  writer.process.crash(simulation::CrashKind::kKill);
  limit_standby_space(2, 0);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), 2);
}

TEST_F(SettlementTest, SealsAFailedWriteWhoseHolderAnswersTheFenceButMissesTheRewrite) {
  Gateway& crashed = fill_shard(3, 0);
  cut_links(crashed, {1, 2});
  start_write(crashed, kProbeBlock, 2);
  simulation.advance_time(20ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  const simulation::DiskImage image_without_rewrite = servers[0].device.get_image();
  const simulation::DiskImage old_image = servers[2].device.get_image();
  servers[0].device.set_stalled(true);
  Gateway& owner = add_gateway();
  ASSERT_EQ(read_block(owner, kProbeBlock), 1);
  // Server 0 loses the queued rewrite, and learns the watermark from the next fence.
  stop_server(0);
  servers[0].device.set_stalled(false);
  servers[0].device.restore_image(image_without_rewrite);
  simulation.get_network().partition({&servers[0].process}, {&servers[1].process});
  stop_server(2);
  start_server(0);
  commit_config(replication::rejoin_server(config, make_members({0})[0].server(), servers[0].instance->incarnation,
                                           [](const auto&) { return true; }));
  ASSERT_EQ(read_block(owner, kProbeBlock), 1);
  owner.process.crash(simulation::CrashKind::kKill);

  // An old disk may let the failed write take effect late, but only for good.
  servers[1].process.pause();
  servers[2].device.restore_image(old_image);
  rejoin_server(2);
  Gateway& reader = add_gateway();
  const int value = read_block(reader, kProbeBlock);
  ASSERT_NE(value, kFailedRead);
  servers[1].process.resume();
  simulation.get_network().heal_all();
  commit_config(replication::renew_config(config));
  converge_shard();
  EXPECT_EQ(read_block(reader, kProbeBlock), value);
}

TEST_F(SettlementTest, NoRequestIsServedUntilTheSealFitsOrIsNotNeeded) {
  Gateway& crashed = fill_shard(3, 1);
  ASSERT_OK(write_blocks(crashed, kProbeBlock, 2));
  cut_links(crashed, {1, 2, 3});
  start_write(crashed, kDeferredBlock, 2);
  simulation.advance_time(2ms);
  crashed.process.pause();
  for (const size_t index : {1, 2, 3}) fill_metadata(index);
  servers[0].process.pause();
  Gateway& owner = add_gateway();
  const Status status = simulation.run_task(owner.volume.read(kDeferredBlock * kBlockBytes, kBlockBytes)).status();
  EXPECT_THAT(status.ToString(), testing::HasSubstr("no space for the seal"));
  EXPECT_FALSE(write_blocks(owner, kProbeBlock, 3).ok());

  servers[0].process.resume();
  EXPECT_EQ(read_block(owner, kProbeBlock), 2);
  const int value = read_block(owner, kDeferredBlock);
  ASSERT_NE(value, kFailedRead);
  servers[0].process.pause();
  EXPECT_EQ(read_block(owner, kDeferredBlock), value);
  EXPECT_OK(write_blocks(owner, kProbeBlock, 3));
}

TEST_F(SettlementTest, FailedWriteOnAStandbyAndOneReplicaDoesNotDisappearAfterARead) {
  Gateway& crashed = fill_shard(2, 1);
  cut_links(crashed, {0, 1});
  start_write(crashed, kDeferredBlock, 2);
  simulation.advance_time(200ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  ASSERT_EQ(servers[2].get_status().used_bytes, kBlockBytes);
  // Server 1 completes its synchronization from server 0, which then copies the write from the standby.
  simulation.get_network().partition({&servers[2].process}, {&servers[1].process});
  const simulation::PartitionId partition =
      simulation.get_network().partition({&servers[0].process}, {&servers[2].process});
  commit_config(replication::renew_config(config));
  ASSERT_TRUE(simulation.wait_until([&] { return servers[1].get_status().synced_number == config.number(); }, 10s));
  simulation.get_network().heal(partition);
  const store::BlockData failed =
      *simulation.run_task(servers[2].instance->store->read_blocks({servers[2].grant_id, volume_id}, {1, 2}));
  ASSERT_OK(simulation.run_task(servers[0].instance->store->write_blocks(
      {{servers[0].grant_id, volume_id}, {1, 2}, failed.extents.front().version, failed.data, failed.checksums})));

  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kDeferredBlock), 2);
  ASSERT_EQ(read_block(reader, kProbeBlock), 1);
  ASSERT_NO_FATAL_FAILURE(converge_shard());
  simulation.advance_time(5s);
  stop_server(0);
  EXPECT_EQ(read_block(reader, kDeferredBlock), 2);
}

enum class Shortage { kUndoBlocks, kIndex, kNone };

class FullTail : public SettlementTest, public testing::WithParamInterface<Shortage> {};
INSTANTIATE_TEST_SUITE_P(Shortages, FullTail,
                         testing::Values(Shortage::kUndoBlocks, Shortage::kIndex, Shortage::kNone));

TEST_P(FullTail, DelaysFurtherWritesWithoutADeadlock) {
  constexpr uint64_t kWriteCount = 3 * kMaxTailWriteCount;
  if (GetParam() == Shortage::kNone) device_bytes *= 4;
  Gateway& gateway = fill_shard(3, 0);
  ASSERT_OK(write_blocks(gateway, 0, 1, kVolumeBytes / kBlockBytes));
  simulation.advance_time(1s);
  for (const size_t index : {0, 1, 2}) {
    if (GetParam() == Shortage::kUndoBlocks) limit_standby_space(index, 0);
    servers[index].device.set_stalled(true);
  }
  uint64_t completed_count = 0;
  const uint64_t fence_count = gateway.context.fence_count;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    gateway.tasks.spawn([&, index]() -> Task<> {
      EXPECT_OK(co_await gateway.volume.write((2 + 2 * index) * kBlockBytes, Buffer::allocate_zeroed(2 * kBlockBytes),
                                              gateway));
      ++completed_count;
    });
  }
  servers[0].device.set_stalled(false);
  simulation.advance_time(400ms);
  const size_t tail_length =
      servers[0].instance->store->list_reversible_writes({servers[0].grant_id, volume_id}).size();
  // With less undo space, the members refuse all but the oldest writes.
  EXPECT_LE(tail_length, kMaxTailWriteCount);
  EXPECT_EQ(tail_length == kMaxTailWriteCount, GetParam() == Shortage::kNone);
  for (Server& server : servers) server.device.set_stalled(false);
  ASSERT_TRUE(simulation.wait_until([&] { return completed_count == kWriteCount; }, 20s)) << completed_count;
  EXPECT_EQ(gateway.context.fence_count, fence_count);
}

TEST_F(SettlementTest, ReplicaWithoutUndoSpaceSlowsTheWritesAndMissesNone) {
  constexpr uint64_t kWriteCount = 128;
  Gateway& gateway = fill_shard(3, 1);
  ASSERT_OK(write_blocks(gateway, 0, 1, kVolumeBytes / kBlockBytes));
  simulation.advance_time(1s);
  limit_standby_space(0, 0);
  const auto overwrite_blocks = [&](size_t index) {
    return gateway.volume.write(4 * index * kBlockBytes, Buffer::allocate_zeroed(4 * kBlockBytes), gateway);
  };
  ASSERT_OK(simulation.run_task(run_until_failure(gateway.process, kWriteCount, kWriteCount, overwrite_blocks)));
  simulation.advance_time(100ms);
  const store::ObjectId object_id{servers[0].grant_id, volume_id};
  for (uint64_t block = 0; block < 4 * kWriteCount; block += 4) {
    const auto stored = simulation.run_task(servers[0].instance->store->read_blocks(object_id, {block, block + 1}));
    ASSERT_OK(stored);
    ASSERT_EQ(*stored->data.data(), 0) << "block=" << block;
  }
}

// The parameter enables the planted bug that the test must detect.
class IncompleteBlock : public SettlementTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns the gateway that has stored a crashed gateway's `value` again on servers 0 and 1.
  Gateway& settle_on_bare_majority(uint8_t value) {
    // A writer that registers would send nothing without a write quorum.
    const uint32_t cluster_version = std::exchange(protocol_version, 0);
    Gateway& writer = add_gateway();
    protocol_version = cluster_version;
    cut_links(writer, {2});
    start_write(writer, kDeferredBlock, value);
    simulation.advance_time(2s);
    writer.process.pause();
    Gateway& owner = add_gateway();
    const simulation::PartitionId partition_id = cut_links(owner, {2});
    EXPECT_EQ(read_block(owner, kDeferredBlock), value);
    simulation.get_network().heal(partition_id);
    return owner;
  }
};
INSTANTIATE_TEST_SUITE_P(HasBug, IncompleteBlock, testing::Bool());

TEST_P(IncompleteBlock, LowerVersionIsNotReadUntilItIsStoredAgain) {
  const auto planted_bug = simulation::enable_planted_bug("trust_incomplete_blocks");
  test_hooks::get_planted_bugs().at("trust_incomplete_blocks") = GetParam();
  fill_shard(3, 0);
  fill_store(2);
  settle_on_bare_majority(2).process.pause();
  const simulation::DiskImage image = servers[1].device.get_image();
  Gateway& owner = settle_on_bare_majority(3);
  servers[0].process.pause();
  stop_server(1);
  servers[1].device.restore_image(image);
  rejoin_server(1);
  EXPECT_EQ(read_block(owner, kProbeBlock), 1);
  EXPECT_EQ(read_block(owner, kDeferredBlock), GetParam() ? 2 : kFailedRead);
  free_store(2);
  simulation.advance_time(30s);
  EXPECT_EQ(read_block(owner, kDeferredBlock), 2);
  cut_links(owner, {2});
  servers[0].process.resume();
  EXPECT_EQ(read_block(owner, kDeferredBlock), GetParam() ? 3 : 2);
}

TEST_P(IncompleteBlock, WatermarkOfAFenceIsNotStoredBeforeItsSeal) {
  const auto planted_bug = simulation::enable_planted_bug("store_watermark_without_seal");
  test_hooks::get_planted_bugs().at("store_watermark_without_seal") = GetParam();
  rpc::Endpoint& endpoint = *fill_shard(3, 0).endpoint;
  const Address& address = config.replicas(0).server().address();
  const uint64_t epoch = replication::get_base_epoch(config.number()) + 10;
  replication::CommitState state;
  state.add_seal({{epoch - 2, 0}, {epoch - 1, 0}});
  state.advance_watermark({epoch - 1, 0});
  proto::FenceRequest fence;
  fence.set_grant_id(to_number(servers[0].grant_id));
  fence.set_volume_id(to_number(volume_id));
  fence.set_epoch(epoch);
  fence.set_owner_id(1);
  fence.set_is_forced(true);
  fence.set_registers_writers(true);
  *fence.mutable_config() = config;
  *fence.mutable_commit_state() = state.to_message();
  ASSERT_TRUE(simulation.run_task(endpoint.call(address, fence, 1s))->is_granted());
  EXPECT_TRUE(simulation.run_task(endpoint.call(address, fence, 1s))->has_unstored_exceptions());

  const auto is_watermark_stored_by_write = [&](uint64_t sequence) {
    replication::RequestHeader header{.type = replication::FrameType::kWrite, .volume_id = volume_id};
    header.grant_id = servers[0].grant_id;
    header.owner_id = 1;
    header.version = {epoch, sequence};
    header.blocks = {kProbeBlock, kProbeBlock + 1};
    replication::send_request(*endpoint.get_link(address), header);
    simulation.advance_time(100ms);
    return servers[0].instance->store->get_watermark({servers[0].grant_id, volume_id}) == state.get_watermark();
  };
  EXPECT_EQ(is_watermark_stored_by_write(1), GetParam());
  proto::SealRequest seal;
  seal.set_grant_id(fence.grant_id());
  seal.set_volume_id(fence.volume_id());
  seal.set_epoch(epoch);
  ASSERT_OK(simulation.run_task(endpoint.call(address, seal, 1s)).status());
  EXPECT_TRUE(is_watermark_stored_by_write(2));
}

TEST_F(SettlementTest, AbortedWritesOfAdjacentSealsStayWithinTheSealSpace) {
  Gateway& gateway = fill_shard(3, 0);
  store::Store& store = *servers[0].instance->store;
  const uint64_t first_epoch = replication::get_base_epoch(config.number()) + 10;
  const auto seal_epochs = [&](uint64_t epoch_count) {
    replication::CommitState state;
    for (uint64_t epoch = first_epoch; epoch < first_epoch + epoch_count; ++epoch) {
      const VersionRange versions{{epoch, 0}, {epoch + 1, 0}};
      state.add_seal(versions);
      state.add_aborted_writes({versions, {{{0, 1}, {epoch, 1}}}});
    }
    proto::SealRequest request;
    request.set_grant_id(to_number(servers[0].grant_id));
    request.set_volume_id(to_number(volume_id));
    request.set_epoch(first_epoch + epoch_count);
    *request.mutable_commit_state() = state.to_message();
    return simulation.run_task(gateway.endpoint->call(config.replicas(0).server().address(), request, 1s)).status();
  };
  ASSERT_OK(seal_epochs(300));
  const std::string filler(store.get_metadata_free_bytes(store::MetadataUse::kOverflow), 'x');
  ASSERT_OK(simulation.run_task(store.commit_metadata({{"filler", filler}})));
  EXPECT_TRUE(absl::IsResourceExhausted(seal_epochs(301)));
}

TEST_F(SettlementTest, AbandonedTrimIsOverwrittenInShortStepsAndKeepsTheHoles) {
  constexpr uint64_t kBlockCount = kVolumeBytes / kBlockBytes;
  constexpr uint64_t kStride = 64;
  Gateway& crashed = fill_shard(3, 1);
  for (uint64_t block = kStride; block < kBlockCount; block += kStride) ASSERT_OK(write_blocks(crashed, block, 1));
  ASSERT_OK(write_blocks(crashed, kProbeBlock, 1));
  cut_links(crashed, {1, 2, 3});
  crashed.tasks.spawn([&]() -> Task<> {
    (co_await crashed.volume.write_zeroes(kBlockBytes, kVolumeBytes - kBlockBytes, crashed)).IgnoreError();
  });
  simulation.advance_time(200ms);
  crashed.process.pause();
  servers[0].process.pause();
  Gateway& owner = add_gateway();
  ASSERT_EQ(read_block(owner, kStride), 1);
  for (Server& server : servers)
    server.device.get_options().min_latency = server.device.get_options().max_latency = 50ms;
  servers[0].process.resume();
  Duration longest_read{};
  for (int index = 0; index < 400; ++index) {
    const TimePoint start_time = simulation.get_time();
    ASSERT_EQ(read_block(owner, kProbeBlock), 1);
    longest_read = std::max(longest_read, simulation.get_time() - start_time);
    simulation.advance_time(100ms);
  }
  EXPECT_LT(longest_read / 1ms, 800);
  EXPECT_FALSE(has_seal_record(1));
  EXPECT_LT(servers[1].get_status().used_bytes, kVolumeBytes / 8);
  EXPECT_EQ(read_block(owner, kBlockCount - kStride), 1);
}

TEST_F(SettlementTest, LongTrimOnOneMemberIsSettledWithoutReadingItsBlocks) {
  Gateway& crashed = fill_shard(3, 1);
  ASSERT_OK(write_blocks(crashed, 0, 1, kVolumeBytes / kBlockBytes));
  ASSERT_OK(write_blocks(crashed, kProbeBlock, 1));
  simulation.advance_time(10s);
  cut_links(crashed, {0, 1, 2});
  crashed.tasks.spawn([&]() -> Task<> {
    (co_await crashed.volume.write_zeroes(kBlockBytes, kVolumeBytes - kBlockBytes, crashed)).IgnoreError();
  });
  simulation.advance_time(200ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  for (Server& server : servers)
    server.device.get_options().min_latency = server.device.get_options().max_latency = 200ms;
  const TimePoint start_time = simulation.get_time();
  Gateway& owner = add_gateway();
  EXPECT_EQ(read_block(owner, kProbeBlock), 1);
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 2000);
  const int value = read_block(owner, kDeferredBlock);
  stop_server(0);
  EXPECT_EQ(read_block(add_gateway(), kDeferredBlock), value);
}

TEST_F(SettlementTest, WaitsForAStalledDiskOnlyOnce) {
  Gateway& crashed = fill_shard(3, 0);
  servers[2].device.set_stalled(true);
  start_writes(crashed, 1000);
  simulation.advance_time(400ms);
  crashed.process.crash(simulation::CrashKind::kKill);
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(read_block(add_gateway(), kProbeBlock), 1);
  EXPECT_LT((simulation.get_time() - start_time) / 1ms, 2500);
}

TEST_F(SettlementTest, GatewaysDoNotDeposeEachOtherThroughoutALongSettlement) {
  Gateway& crashed = fill_shard(3, 0);
  cut_links(crashed, {2});
  start_writes(crashed, 1000);
  simulation.advance_time(400ms);
  crashed.process.pause();
  servers[2].process.pause();
  for (Server& server : servers)
    server.device.get_options().min_latency = server.device.get_options().max_latency = 120ms;
  std::vector<Status> results;
  for (Gateway* reader : {&add_gateway(), &add_gateway()}) {
    reader->tasks.spawn([&results, reader]() -> Task<> {
      const Result<Buffer> data = co_await reader->volume.read(kProbeBlock * kBlockBytes, kBlockBytes);
      results.push_back(data.status());
    });
  }
  ASSERT_TRUE(simulation.wait_until([&] { return results.size() == 2; }, 18s));
  EXPECT_THAT(results, testing::Each(absl::OkStatus()));
}

}  // namespace
}  // namespace fedpool::client
