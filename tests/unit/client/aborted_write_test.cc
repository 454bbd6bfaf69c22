// A failed write that the next owner has not seen leaves its holders with the previous contents.

#include <gtest/gtest-spi.h>

#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class AbortedWrite : public ShardFixture {
 protected:
  static constexpr uint64_t kProbeBlock = 0;
  static constexpr uint64_t kBlock = 1;

  // Writes `value` from kBlock on, and moves the watermark past it.
  void commit_value(Gateway& gateway, uint8_t value, uint64_t block_count = 1) {
    ASSERT_OK(write_blocks(gateway, kBlock, value, block_count));
    ASSERT_OK(write_blocks(gateway, kProbeBlock, value));
  }

  void write_only_to_first_server(Gateway& gateway, uint8_t value) {
    cut_links(gateway, {1, 2, 3, 4});
    start_write(gateway, kBlock, value);
    simulation.advance_time(5ms);
    gateway.process.pause();
  }

  // Server 0 misses the seal.
  void abort_write(uint8_t expected_value) {
    Gateway& owner = add_gateway();
    cut_links(owner, {0, 4});
    ASSERT_EQ(read_block(owner, kBlock), expected_value);
    owner.process.pause();
  }

  // Leaves the aborted value 9 above the acknowledged value 1 on server 0.
  void store_aborted_write(size_t copies) {
    create_shard(copies, 1);
    Gateway& writer = add_gateway();
    commit_value(writer, 1);
    write_only_to_first_server(writer, 9);
    abort_write(1);
  }

  void remove_server(size_t index) {
    stop_server(index);
    commit_config(replication::record_disk_state(config, servers[index].grant_id, proto::ShardMember::REMOVED));
  }

  void fill_seal_space(size_t index) {
    store::Store& store = *servers[index].instance->store;
    const std::string filler(store.get_metadata_free_bytes(store::MetadataUse::kOverflow), 'x');
    ASSERT_OK(simulation.run_task(store.commit_metadata({{"filler", filler}})));
  }

  // The member resumes under the same config. `image` lacks the writes that the crash has prevented.
  void restart_process(size_t index, const simulation::DiskImage& image) {
    Server& server = servers[index];
    const Incarnation incarnation = server.instance->incarnation;
    stop_server(index);
    server.device.restore_image(image);
    start_server(index, incarnation);
    commit_config(config);
  }

  [[nodiscard]] size_t count_reversible_writes(size_t index) const {
    return servers[index].instance->store->list_reversible_writes({servers[index].grant_id, volume_id}).size();
  }
};

TEST_F(AbortedWrite, DoesNotHideItsBlockFromAMajority) {
  store_aborted_write(3);
  stop_server(2);
  stop_server(3);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, DoesNotHideItsBlockFromTheOwnerThatMissedItsHolder) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  write_only_to_first_server(writer, 9);
  Gateway& owner = add_gateway();
  const simulation::PartitionId partition = cut_links(owner, {0});
  ASSERT_EQ(read_block(owner, kBlock), 1);
  simulation.advance_time(60s);
  stop_server(2);
  stop_server(3);
  simulation.advance_time(5s);
  simulation.get_network().heal(partition);
  EXPECT_EQ(read_block(owner, kBlock), 1);
}

TEST_F(AbortedWrite, DoesNotTakeEffectAfterARemoval) {
  store_aborted_write(3);
  servers[0].process.pause();
  remove_server(2);
  remove_server(3);
  servers[0].process.resume();
  simulation.advance_time(5s);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

// Version 0.4.1 released the previous contents on a full disk.
TEST_F(AbortedWrite, BlockIsLostIfItsPreviousContentsExistNowhere) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {1});
  commit_value(writer, 2);
  write_only_to_first_server(writer, 9);
  make_writes_irreversible(0);
  abort_write(2);
  servers[0].process.pause();
  for (const size_t index : {2, 3}) remove_server(index);
  servers[0].process.resume();
  Gateway& gateway = add_gateway();
  EXPECT_TRUE(absl::IsDataLoss(simulation.run_task(gateway.volume.read(kBlock * kBlockBytes, 1)).status()));

  // The loss outlasts a repair and the fences that drop seals, until a write replaces the block.
  commit_config(replication::begin_move(config, make_members({0, 1, 4})));
  while (!config.next_replicas().empty()) ASSERT_NO_FATAL_FAILURE(converge_shard());
  commit_config(replication::set_standbys(config, make_members({5})));
  ASSERT_NO_FATAL_FAILURE(converge_shard());
  EXPECT_EQ(read_block(gateway, kProbeBlock), 2);
  simulation.advance_time(10s);
  EXPECT_EQ(read_block(add_gateway(), kBlock), kFailedRead);
  ASSERT_OK(write_blocks(gateway, kBlock, 3));
  EXPECT_EQ(read_block(add_gateway(), kBlock), 3);
}

TEST_F(AbortedWrite, DoesNotTakeEffectAfterARebootOfBothReplicas) {
  store_aborted_write(2);
  for (const size_t index : {0, 1}) stop_server(index);
  for (const size_t index : {0, 1}) rejoin_server(index);
  converge_shard();
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, HolderSuppliesAWriteThatTheOtherReplicaHasMissed) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {1});
  commit_value(writer, 2);
  write_only_to_first_server(writer, 9);
  abort_write(2);
  stop_server(2);
  stop_server(3);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 2);
}

TEST_F(AbortedWrite, HolderBecomesTheOnlyReplicaWithoutAGateway) {
  store_aborted_write(2);
  commit_config(replication::begin_move(config, make_members({0})));
  converge_shard();
  stop_server(0);
  rejoin_server(0);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, CopyOnANewReplicaIsSkippedToo) {
  store_aborted_write(2);
  // The new replica reaches only server 0, which has the failed write but not its seal.
  const simulation::PartitionId partition = simulation.get_network().partition(
      {&servers[0].process, &servers[3].process}, {&servers[1].process, &servers[2].process});
  commit_config(replication::begin_move(config, make_members({0, 3})));
  ASSERT_TRUE(simulation.wait_until([&] { return servers[3].get_status().copied_bytes == 2 * kBlockBytes; }, 10s));
  simulation.get_network().heal(partition);
  converge_shard();
  stop_server(0);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, SynchronizationCopiesAMissedWriteBelowAnUnsettledOne) {
  create_shard(2, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {0});
  commit_value(writer, 2);
  writer.process.pause();
  // Server 1 completes its synchronization without server 0, on which the writer's next write has arrived.
  servers[0].process.pause();
  commit_config(replication::renew_config(config));
  simulation.advance_time(1s);
  servers[0].process.resume();
  store::Store& store = *servers[0].instance->store;
  const store::ObjectId object_id{servers[0].grant_id, volume_id};
  store::BlockWrite trim{object_id, {kBlock, kBlock + 1}, {store.get_watermark(object_id).epoch, 100}};
  trim.is_reversible = true;
  const simulation::PartitionId partition =
      simulation.get_network().partition({&servers[0].process}, {&servers[1].process, &servers[2].process});
  ASSERT_OK(simulation.run_task(store.write_blocks(trim)));
  simulation.get_network().heal(partition);
  commit_config(config);
  converge_shard();

  abort_write(2);
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 2);
}

TEST_F(AbortedWrite, LongTrimLeavesEveryBlock) {
  constexpr uint64_t kBlockCount = kVolumeBytes / kBlockBytes - kBlock;
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1, kBlockCount);
  cut_links(writer, {1});
  commit_value(writer, 2, kBlockCount);
  cut_links(writer, {2, 3});
  writer.tasks.spawn([&]() -> Task<> {
    (co_await writer.volume.write_zeroes(kBlock * kBlockBytes, kBlockCount * kBlockBytes, writer)).IgnoreError();
  });
  simulation.advance_time(100ms);
  writer.process.pause();
  ASSERT_EQ(servers[0].instance->store->get_used_bytes(), kBlockBytes);
  abort_write(2);
  stop_server(2);
  stop_server(3);
  commit_config(replication::renew_config(config));
  ASSERT_TRUE(simulation.wait_until([&] { return servers[1].get_status().synced_number == config.number(); }, 20s));
  Gateway& reader = add_gateway();
  for (uint64_t block = kBlock; block <= kBlockCount; block += 93) ASSERT_EQ(read_block(reader, block), 2);
}

class SparseTrim : public AbortedWrite {
 protected:
  // Leaves an unacknowledged trim of 1 TiB on server 0, above the value 1, a hole and an earlier trim.
  void SetUp() override {
    constexpr uint64_t kBlockCount = 1024 * kGiB / kBlockBytes;
    create_shard(3, 1);
    Gateway& writer = add_gateway();
    commit_value(writer, 1);
    writer.process.pause();
    const uint64_t epoch = servers[0].instance->store->get_watermark({servers[0].grant_id, volume_id}).epoch;
    const auto store_trim = [&](size_t index, BlockRange blocks, Version version) {
      store::BlockWrite trim{{servers[index].grant_id, volume_id}, blocks, version};
      trim.is_reversible = version.epoch == epoch;
      ASSERT_OK(simulation.run_task(servers[index].instance->store->write_blocks(trim)));
    };
    for (const size_t index : {0, 1, 2}) store_trim(index, {kBlockCount / 2, kBlockCount}, {epoch - 1, 1});
    store_trim(0, {kBlock, kBlockCount}, {epoch, 100});
  }

  // Whether the new replica has what the trim has replaced in `block`.
  bool has_prior_version(uint64_t block) {
    const store::WriteFilter filter = [](Version version, uint64_t) {
      return version.sequence == 100 ? store::WriteVisibility::kAborted : store::WriteVisibility::kVisible;
    };
    const Result<Extent> prior = simulation.run_task(servers[4].instance->store->read_first_prior_extent(
        {servers[4].grant_id, volume_id}, {block, block + 1}, filter));
    return prior.value().version.sequence == 1;
  }

  void expect_prompt_synchronization() {
    commit_config(replication::begin_move(config, make_members({0, 1, 4})));
    for (const size_t index : {0, 1, 4}) {
      ASSERT_TRUE(
          simulation.wait_until([&] { return servers[index].get_status().synced_number == config.number(); }, 1s));
    }
  }
};

TEST_F(SparseTrim, DelaysNoRepairOnceItIsAborted) {
  abort_write(1);
  stop_server(2);
  ASSERT_NO_FATAL_FAILURE(expect_prompt_synchronization());
  converge_shard();
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(SparseTrim, DelaysNoRepairWhileItIsUnsettled) {
  stop_server(2);
  ASSERT_NO_FATAL_FAILURE(expect_prompt_synchronization());
  for (const uint64_t block : {kBlock, 1000 * kGiB / kBlockBytes}) EXPECT_TRUE(has_prior_version(block));
}

TEST_F(SparseTrim, DetectsSkippedPriorVersions) {
  const auto planted_bug = simulation::enable_planted_bug("skip_prior_versions");
  stop_server(2);
  ASSERT_NO_FATAL_FAILURE(expect_prompt_synchronization());
  EXPECT_FALSE(has_prior_version(kBlock));
}

TEST_F(AbortedWrite, HandoversUnderASealDoNotAccumulateRetainedVersions) {
  store_aborted_write(3);
  stop_server(0);
  const std::array writers{&add_gateway(), &add_gateway()};
  for (size_t index = 0; index < 40; ++index) ASSERT_OK(write_blocks(*writers.at(index % 2), kProbeBlock, 2));
  EXPECT_LE(count_reversible_writes(1), 3);
}

TEST_F(AbortedWrite, TakeoversUnderASealReleaseAllButTheAbortedWrite) {
  store_aborted_write(3);
  stop_server(3);
  for (size_t index = 0; index < 20; ++index) {
    Gateway& writer = add_gateway();
    ASSERT_OK(write_blocks(writer, kProbeBlock, 2));
    writer.process.crash(simulation::CrashKind::kKill);
  }
  EXPECT_LE(count_reversible_writes(0), 4);
  stop_server(2);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, SealOfAMinorityDoesNotAbortAValueThatIsReadLater) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, kBlock, 1));
  ASSERT_EQ(read_block(writer, kBlock), 1);
  write_only_to_first_server(writer, 2);
  // Only server 2 has space for the seal, and returns it in the second fence.
  for (const size_t index : {1, 3}) fill_seal_space(index);
  Gateway& sealer = add_gateway();
  cut_links(sealer, {0});
  start_write(sealer, kProbeBlock, 3);
  ASSERT_TRUE(simulation.wait_until([&] { return sealer.context.fence_count == 2; }, 10s));
  sealer.process.pause();
  stop_server(2);
  commit_config(replication::begin_move(config, make_members({0, 1, 4})));
  while (!config.next_replicas().empty()) ASSERT_NO_FATAL_FAILURE(converge_shard());

  simulation.get_network().reset_connections(writer.process);
  simulation.get_network().reset_connections(sealer.process);
  simulation.get_network().heal_all();
  simulation.advance_time(1s);
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kBlock), 2);
  sealer.process.resume();
  for (int round = 0; round < 8; ++round) EXPECT_EQ(read_block(sealer, kBlock), 2);
}

TEST_F(AbortedWrite, SealOfADroppedMemberDoesNotAbortAValueThatWasRead) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  write_only_to_first_server(writer, 2);
  for (const size_t index : {1, 2}) fill_seal_space(index);
  Gateway& sealer = add_gateway();
  cut_links(sealer, {0});
  start_write(sealer, kProbeBlock, 3);
  ASSERT_TRUE(simulation.wait_until([&] { return sealer.context.fence_count == 2; }, 10s));
  sealer.process.pause();
  stop_server(3);
  for (const size_t index : {1, 2})
    ASSERT_OK(simulation.run_task(servers[index].instance->store->commit_metadata({{"filler"}})));
  proto::ShardConfig without_standby = replication::renew_config(config);
  without_standby.clear_standbys();
  without_standby.set_has_dropped_member(true);
  commit_config(without_standby);
  simulation.get_network().reset_connections(writer.process);
  simulation.get_network().reset_connections(sealer.process);
  simulation.advance_time(1s);
  ASSERT_EQ(read_block(add_gateway(), kBlock), 2);

  start_server(3);
  commit_config(replication::set_standbys(config, make_members({3})));
  simulation.advance_time(1s);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 2);
}

TEST_F(AbortedWrite, SealThatNoMemberHasStoredDoesNotAbortAValueThatIsReadInTheSameConfig) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  const simulation::PartitionId partition =
      simulation.get_network().partition({&servers[0].process}, {&servers[1].process, &servers[2].process});
  simulation.get_network().partition({&servers[1].process}, {&servers[2].process});
  commit_config(replication::renew_config(config));
  ASSERT_EQ(read_block(writer, kBlock), 1);
  write_only_to_first_server(writer, 2);
  // Only server 2 accepts the seal. It returns it in the second fence, and crashes before it is durable.
  for (const size_t index : {1, 3}) fill_seal_space(index);
  simulation.advance_time(1s);
  const simulation::DiskImage image = servers[2].device.get_image();
  Gateway& sealer = add_gateway();
  cut_links(sealer, {0});
  start_write(sealer, kProbeBlock, 3);
  ASSERT_TRUE(simulation.wait_until([&] { return sealer.context.fence_count == 2; }, 10s));
  sealer.process.pause();
  restart_process(2, image);

  simulation.get_network().heal(partition);
  simulation.advance_time(10s);
  simulation.get_network().reset_connections(writer.process);
  simulation.get_network().reset_connections(sealer.process);
  simulation.get_network().heal_all();
  simulation.advance_time(1s);
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kBlock), 2);
  sealer.process.resume();
  for (int round = 0; round < 8; ++round) EXPECT_EQ(read_block(sealer, kBlock), 2);
}

TEST_F(AbortedWrite, SealOfAMinorityBlocksNoWriteOfAlternatingGateways) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  writer.process.crash(simulation::CrashKind::kKill);
  for (const size_t index : {0, 1, 3}) fill_seal_space(index);
  Gateway& sealer = add_gateway();
  Gateway& reader = add_gateway();
  servers[0].process.pause();
  reader.tasks.spawn([&]() -> Task<> {
    while (true) (co_await reader.volume.read(kBlock * kBlockBytes, kBlockBytes)).IgnoreError();
  });
  start_write(sealer, kBlock, 2);
  ASSERT_TRUE(simulation.wait_until([&] { return sealer.context.fence_count == 2; }, 10s, 100us));
  ASSERT_FALSE(sealer.started_write_status);
  servers[0].process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return sealer.started_write_status.has_value(); }, 3s));
  EXPECT_OK(*sealer.started_write_status);
}

TEST_F(AbortedWrite, FullHolderRetainsWhatTheAbortedWriteHasReplaced) {
  store_aborted_write(2);
  commit_config(replication::begin_move(config, make_members({0})));
  converge_shard();
  // Another grant fills the device, and retains one block in each of many volumes.
  store::Store& store = *servers[0].instance->store;
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 7));
  const auto write_filler = [&](uint32_t index, Version version) {
    store::BlockWrite write{
        {GrantId{}, VolumeId{index % 100}}, {index, index + 1}, version, data, compute_block_checksums(data)};
    write.is_reversible = version.sequence > 1;
    return simulation.run_task(store.write_blocks(write));
  };
  for (uint32_t index = 0; write_filler(index, {1, 1}).ok(); ++index) continue;
  ASSERT_EQ(store.get_used_bytes(), store.get_capacity_bytes());
  uint32_t index = 0;
  while (write_filler(index, {1, 2}).ok()) ASSERT_LE(++index, store::kUndoSpareBlocks);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

TEST_F(AbortedWrite, PendingWriteIsNotReadBeforeItSurvivesTheRemovalOfAMajority) {
  create_shard(3, 0);
  Gateway& writer = add_gateway();
  commit_value(writer, 1, 3);
  cut_links(writer, {0});
  for (const uint64_t block : {kBlock + 1, kBlock + 3}) start_write(writer, block, 2);
  simulation.advance_time(1s);
  std::vector<uint8_t> expected(5 * kBlockBytes);
  std::fill_n(expected.begin(), 4 * kBlockBytes, 1);
  EXPECT_TRUE(std::ranges::equal(*simulation.run_task(writer.volume.read(0, expected.size())), expected));
}

// A read may return a write that is still in progress. Only a confirmed recovery from the loss of both holders can take
// that value back, which is assumption A3 of docs/guarantees.md.
TEST_F(AbortedWrite, PendingWriteStaysVisibleOnceALaterEpochHasStoredItAgain) {
  create_shard(3, 0);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {0});
  servers[0].process.pause();
  start_write(writer, kBlock, 2);
  simulation.advance_time(1s);
  commit_config(replication::renew_config(config));
  simulation.advance_time(1s);
  EXPECT_EQ(read_block(writer, kBlock), 2);
  writer.process.pause();
  servers[0].process.resume();
  servers[2].process.pause();
  EXPECT_EQ(read_block(add_gateway(), kBlock), 2);
}

TEST_F(AbortedWrite, PendingWriteStaysVisibleOnceAnotherGatewayHasReadIt) {
  create_shard(3, 0);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  // Every replica stores the write, but one reply is lost.
  simulation.get_network().partition({&servers[0].process}, {&writer.process}, simulation::Direction::kOutgoing);
  start_write(writer, kBlock, 2);
  simulation.advance_time(10ms);
  writer.process.pause();
  Gateway& reader = add_gateway();
  ASSERT_EQ(read_block(reader, kBlock), 2);
  reader.process.pause();
  servers[0].process.pause();
  // The others forget the reader's watermark.
  for (const size_t index : {1, 2}) restart_process(index, servers[index].device.get_image());
  commit_config(replication::renew_config(config));
  writer.process.resume();
  EXPECT_EQ(read_block(writer, kBlock), 2);
}

TEST_F(AbortedWrite, PendingWriteStaysVisibleOnceItWasRead) {
  create_shard(4, 0);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {0});
  start_write(writer, kBlock, 2);
  simulation.advance_time(1s);
  ASSERT_EQ(read_block(writer, kBlock), 1);
  writer.is_client_closed = true;
  ASSERT_EQ(read_block(writer, kBlock), 2);
  writer.is_client_closed = false;
  EXPECT_EQ(read_block(writer, kBlock), 2);
}

TEST_F(AbortedWrite, SealWithoutItsListDoesNotRollBackADeferredWrite) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  cut_links(writer, {1});
  ASSERT_OK(write_blocks(writer, kBlock, 2));
  writer.process.pause();
  // A server of version 0.4.0 keeps this much of a seal that defers the write.
  const Version watermark = servers[0].instance->store->get_watermark({servers[0].grant_id, volume_id});
  replication::CommitState state;
  state.add_seal({watermark, {watermark.epoch + 1, 0}});
  state.mark_incomplete({watermark.epoch + 1, 1});
  proto::SealRequest request;
  request.set_grant_id(to_number(servers[1].grant_id));
  request.set_volume_id(to_number(volume_id));
  request.set_epoch(watermark.epoch + 1);
  *request.mutable_commit_state() = state.to_message();
  Gateway& reader = add_gateway();
  ASSERT_OK(simulation.run_task(reader.endpoint->call(config.replicas(1).server().address(), request, 1s)));
  for (const size_t index : {2, 3}) stop_server(index);
  EXPECT_THAT(read_block(reader, kBlock), testing::AnyOf(2, kFailedRead));
}

TEST_F(AbortedWrite, SealOfALongTailHidesNoAcknowledgedWriteFromTheDeposedOwner) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  const simulation::PartitionId write_partition = cut_links(writer, {1});
  commit_value(writer, 1);
  // A new block that fits only on server 0 holds back the watermark.
  const Buffer filler_data = Buffer::copy_from(std::vector<uint8_t>(kBlockBytes, 7));
  for (const size_t index : {1, 2, 3}) {
    store::BlockWrite filler{{GrantId{}, volume_id}, {0, 1}, {1, 1}, filler_data, compute_block_checksums(filler_data)};
    while (simulation.run_task(servers[index].instance->store->write_blocks(filler)).ok())
      filler.blocks = {filler.blocks.end, filler.blocks.end + 1};
  }
  start_write(writer, 3, 5);
  simulation.advance_time(5ms);
  ASSERT_OK(write_blocks(writer, kBlock, 2));
  simulation.get_network().reset_connections(writer.process);
  simulation.get_network().heal(write_partition);
  simulation.advance_time(1s);
  ASSERT_EQ(read_block(writer, kProbeBlock), 1);
  const uint64_t epoch = servers[0].instance->store->get_watermark({servers[0].grant_id, volume_id}).epoch;
  for (const size_t index : {1, 2}) {
    for (uint64_t block = 2; block < 600; block += 2) {
      ASSERT_OK(simulation.run_task(servers[index].instance->store->write_blocks(
          {{servers[index].grant_id, volume_id}, {block, block + 1}, {epoch, 100 + block}})));
    }
  }

  // Server 1 answers the writer's read before the takeover.
  cut_links(writer, {2, 3});
  const simulation::PartitionId read_partition = cut_links(writer, {0});
  std::optional<int> value;
  writer.tasks.spawn([&]() -> Task<> {
    const Result<Buffer> data = co_await writer.volume.read(kBlock * kBlockBytes, kBlockBytes);
    value = data.ok() ? *data->data() : kFailedRead;
  });
  simulation.advance_time(50ms);
  cut_links(writer, {1});
  simulation.get_network().reset_connections(servers[2].process);
  simulation.get_network().reset_connections(servers[3].process);
  writer.process.pause();
  Gateway& owner = add_gateway();
  cut_links(owner, {0});
  ASSERT_EQ(read_block(owner, kBlock), 2);

  // Server 0 receives the seal without a fence, as in a synchronization, and then answers the read.
  proto::SealRequest request;
  request.set_grant_id(to_number(servers[0].grant_id));
  request.set_volume_id(to_number(volume_id));
  request.set_epoch(epoch);
  ASSERT_TRUE(request.mutable_commit_state()->ParseFromString(
      servers[1].instance->store->list_metadata("replication/seals/").at(0).second));
  ASSERT_OK(simulation.run_task(add_gateway().endpoint->call(config.replicas(0).server().address(), request, 1s)));
  simulation.get_network().heal(read_partition);
  simulation.advance_time(3s);
  writer.process.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return value.has_value(); }, 60s));
  EXPECT_THAT(*value, testing::AnyOf(2, kFailedRead));
}

// A gateway of 0.4.1 may have left a tail of any length.
TEST_F(AbortedWrite, HidesNoBlockInATailAboveTheLimit) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  commit_value(writer, 1);
  write_only_to_first_server(writer, 9);
  // Later trims of every second block have overtaken that write on the other replicas.
  for (const size_t index : {1, 2}) {
    store::Store& store = *servers[index].instance->store;
    const store::ObjectId object_id{servers[index].grant_id, volume_id};
    for (uint64_t block = 0; block < 2000; block += 2) {
      ASSERT_OK(simulation.run_task(
          store.write_blocks({object_id, {block, block + 1}, {store.get_watermark(object_id).epoch, 100 + block}})));
    }
  }
  abort_write(1);
  for (const size_t index : {2, 3}) stop_server(index);
  EXPECT_EQ(read_block(add_gateway(), kBlock), 1);
}

class DeposedWriter : public ShardFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(OtherGatewayWrites, DeposedWriter, testing::Bool());

TEST_P(DeposedWriter, SendsItsWriteAgainUnlessTheOtherGatewayHasWrittenTheBlock) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 0, 1));
  servers[2].process.pause();
  const simulation::PartitionId partition = cut_links(writer, {0, 1, 2, 3});
  start_write(writer, 0, 2);
  Gateway& other = add_gateway();
  ASSERT_EQ(read_block(other, 0), 1);
  if (GetParam()) ASSERT_OK(write_blocks(other, 0, 3));
  simulation.get_network().heal(partition);
  ASSERT_TRUE(simulation.wait_until([&] { return writer.started_write_status.has_value(); }, 20s));
  EXPECT_EQ(writer.started_write_status->ok(), !GetParam());
  EXPECT_EQ(read_block(other, 0), GetParam() ? 3 : 2);
}

class PartlyStoredWrite : public ShardFixture, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Holder, PartlyStoredWrite, testing::Range<size_t>(0, 4));

TEST_P(PartlyStoredWrite, SucceedsAfterTheSettlementOfAReaderThatReachesEveryMember) {
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 0, 1));
  std::vector<size_t> other_indices{0, 1, 2, 3};
  std::erase(other_indices, GetParam());
  const simulation::PartitionId partition = cut_links(writer, other_indices);
  start_write(writer, 0, 2);
  simulation.advance_time(200ms);
  ASSERT_THAT(read_block(add_gateway(), 0), testing::AnyOf(1, 2));
  simulation.get_network().heal(partition);
  ASSERT_TRUE(simulation.wait_until([&] { return writer.started_write_status.has_value(); }, 20s));
  EXPECT_OK(*writer.started_write_status);
  EXPECT_EQ(read_block(writer, 0), 2);
}

TEST_F(AbortedWrite, MembersReleaseTheirVersionsOnceTheSealsAreDropped) {
  store_aborted_write(3);
  Gateway& gateway = add_gateway();
  ASSERT_EQ(read_block(gateway, kBlock), 1);
  simulation.advance_time(10s);
  ASSERT_OK(write_blocks(gateway, 2, 3, store::kMaxTransferBlocks));
  simulation.advance_time(1s);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(count_reversible_writes(index), 0);
  EXPECT_EQ(read_block(gateway, kBlock), 1);
}

}  // namespace
}  // namespace fedpool::client
