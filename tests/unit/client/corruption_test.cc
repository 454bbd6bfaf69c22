#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class Corruption : public ShardFixture {
 protected:
  static constexpr uint64_t kBlockCount = kVolumeBytes / kBlockBytes;
  static constexpr uint64_t kCorruptBlock = 5;

  // Writes the value 1 to every block, and then the value 2 to kCorruptBlock.
  Gateway& fill_shard(size_t copies) {
    create_shard(copies, copies > 1 ? 1 : 0);
    Gateway& gateway = add_gateway();
    EXPECT_OK(write_blocks(gateway, 0, 1, kBlockCount));
    EXPECT_OK(write_blocks(gateway, kCorruptBlock, 2));
    EXPECT_OK(write_blocks(gateway, 0, 1));  // Carries the watermark.
    simulation.advance_time(5s);
    return gateway;
  }

  // `crashed` writes kCorruptBlock only to servers[0], whose copy then becomes corrupt. Waits for its repair.
  void corrupt_and_repair_unacknowledged_write(Gateway& crashed) {
    cut_links(crashed, {1, 2, 3});
    start_write(crashed, kCorruptBlock, 3);
    simulation.advance_time(2ms);
    crashed.process.crash(simulation::CrashKind::kPowerLoss);
    simulation.advance_time(5s);
    corrupt_blocks(0, 3);
    ASSERT_TRUE(simulation.wait_until([&] { return servers[0].get_status().needs_sync; }, 10min));
    commit_config(replication::renew_config(config));
    converge_shard();
    ASSERT_TRUE(simulation.wait_until([&] { return servers[0].get_status().corrupt_block_count == 0; }, 10s));
  }

  void expect_one_lost_block(Gateway& gateway) {
    EXPECT_EQ(read_block(gateway, kCorruptBlock), kFailedRead);
    for (const uint64_t block : {kCorruptBlock - 1, kCorruptBlock + 1, kBlockCount - 1}) {
      EXPECT_EQ(read_block(gateway, block), 1);
    }
  }
};

TEST_F(Corruption, FailedWriteDoesNotDestroyTheOnlyIntactCopy) {
  Gateway& writer = fill_shard(2);
  cut_links(writer, {1, 2});
  start_write(writer, kCorruptBlock, 3);
  simulation.advance_time(5ms);
  writer.process.pause();
  Gateway& owner = add_gateway();
  cut_links(owner, {0});
  ASSERT_EQ(read_block(owner, kCorruptBlock), 2);
  owner.process.pause();
  corrupt_blocks(1, 2);
  EXPECT_EQ(read_block(add_gateway(), kCorruptBlock), 2);
}

TEST_F(Corruption, LowerCopyCountRepairsTheRemainingReplicaFirst) {
  Gateway& gateway = fill_shard(3);
  corrupt_blocks(0, 2);
  move_shard({0});
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 2);
}

TEST_F(Corruption, SourcesWithReadErrorsDoNotDelayAMove) {
  fill_shard(3);
  for (const size_t index : {0, 1}) servers[index].device.get_options().fails_reads = true;
  commit_config(replication::begin_move(config, make_members({1, 2, 4})));
  EXPECT_TRUE(simulation.wait_until([&] { return servers[4].get_status().synced_number == config.number(); }, 1s));
}

TEST_F(Corruption, LostBlockFailsReadsThroughMovesAndRestartsUntilItIsOverwritten) {
  Gateway& gateway = fill_shard(1);
  corrupt_blocks(0, 2);
  move_shard({1});
  expect_one_lost_block(gateway);
  move_shard({2});
  stop_server(2);
  rejoin_server(2);
  converge_shard();
  expect_one_lost_block(gateway);
  simulation.advance_time(5s);
  EXPECT_THAT(servers[2].get_status().corrupt_ranges,
              testing::ElementsAre(replication::CorruptRange{VolumeId{1}, {kCorruptBlock, kCorruptBlock + 1}, true}));

  ASSERT_OK(write_blocks(gateway, kCorruptBlock, 3));
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 3);
  simulation.advance_time(5s);
  EXPECT_EQ(servers[2].get_status().corrupt_block_count, 0);
  EXPECT_THAT(servers[2].get_status().corrupt_ranges, testing::IsEmpty());
}

TEST_F(Corruption, MoveEndsAlthoughEveryCopyOfABlockIsCorrupt) {
  Gateway& gateway = fill_shard(3);
  for (const size_t index : {0, 1, 2}) corrupt_blocks(index, 2);
  move_shard({0, 1, 4});
  expect_one_lost_block(gateway);
}

TEST_F(Corruption, RepairCopiesTheOtherBlocksWhileAnUnsettledBlockWaitsForAReplica) {
  Gateway& gateway = fill_shard(2);
  ASSERT_OK(write_blocks(gateway, kCorruptBlock, 3));
  gateway.process.pause();  // Before it sends its watermark.
  simulation.advance_time(5s);
  servers[1].process.pause();
  corrupt_blocks(0, 3);
  commit_config(replication::begin_move(config, make_members({0, 3})));
  EXPECT_TRUE(
      simulation.wait_until([&] { return servers[3].get_status().used_bytes >= kVolumeBytes - kBlockBytes; }, 20s));
  servers[1].process.resume();
  converge_shard();
  stop_server(1);
  gateway.process.resume();
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 3);
}

TEST_F(Corruption, FailedWriteAboveACorruptBlockDoesNotReleaseTheAbsentStandby) {
  Gateway& writer = fill_shard(2);
  cut_links(writer, {1});
  ASSERT_OK(write_blocks(writer, kCorruptBlock, 3));
  ASSERT_OK(write_blocks(writer, 0, 1));
  simulation.get_network().reset_connections(writer.process);
  simulation.get_network().heal_all();
  const simulation::PartitionId partition =
      simulation.get_network().partition({&servers[1].process}, {&servers[0].process, &servers[2].process});
  commit_config(replication::renew_config(config));
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(writer, 0, 1));
  simulation.advance_time(1s);
  cut_links(writer, {0, 2});
  start_write(writer, kCorruptBlock, 4);
  simulation.advance_time(5ms);
  writer.process.pause();
  corrupt_blocks(0, 3);

  servers[2].process.pause();
  simulation.get_network().heal(partition);
  simulation.advance_time(10s);
  if (servers[1].get_status().synced_number == config.number()) converge_shard();
  servers[2].process.resume();
  commit_config(config);
  Gateway& reader = add_gateway();
  cut_links(reader, {1});
  EXPECT_EQ(read_block(reader, kCorruptBlock), 3);
}

TEST_F(Corruption, OverwrittenBlockDoesNotWaitForTheAbsentStandby) {
  Gateway& writer = fill_shard(2);
  for (const size_t index : {0, 1}) corrupt_blocks(index, 2);
  ASSERT_OK(write_blocks(writer, kCorruptBlock, 3));
  writer.process.pause();
  stop_server(2);
  move_shard({0, 3});
  EXPECT_EQ(read_block(add_gateway(), kCorruptBlock), 3);
}

TEST_F(Corruption, UnsettledBlockDoesNotWaitForARemovedReplica) {
  Gateway& crashed = fill_shard(2);
  ASSERT_OK(write_blocks(crashed, kCorruptBlock, 3));
  crashed.process.crash(simulation::CrashKind::kPowerLoss);
  simulation.advance_time(5s);
  stop_server(1);
  corrupt_blocks(0, 3);
  commit_config(
      replication::record_disk_state(config, GrantId{config.replicas(1).grant_id()}, proto::ShardMember::REMOVED));
  Gateway& gateway = add_gateway();
  expect_one_lost_block(gateway);
  move_shard({0, 3});
  expect_one_lost_block(gateway);
  expect_one_lost_block(add_gateway());
  ASSERT_OK(write_blocks(gateway, kCorruptBlock, 4));
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 4);
}

TEST_F(Corruption, SalvageSourceWithALowerVersionDoesNotRollBackALostWrite) {
  Gateway& crashed = fill_shard(2);
  cut_links(crashed, {1});
  ASSERT_OK(write_blocks(crashed, kCorruptBlock, 3));
  ASSERT_OK(write_blocks(crashed, 0, 1));
  crashed.process.pause();
  simulation.advance_time(5s);
  corrupt_blocks(0, 3);
  servers[1].process.pause();
  stop_server(2);
  commit_config(replication::set_standbys(
      replication::record_disk_state(config, servers[2].grant_id, proto::ShardMember::REMOVED), {}));
  servers[1].process.resume();
  move_shard({0, 3});
  *config.add_salvage_sources() = make_members({1})[0];
  commit_config(replication::renew_config(config));
  converge_shard();
  simulation.advance_time(10s);
  expect_one_lost_block(add_gateway());
}

TEST_F(Corruption, OnlyCopyOfAnUnacknowledgedWriteIsRepairedWithoutAGateway) {
  Gateway& crashed = fill_shard(3);
  ASSERT_NO_FATAL_FAILURE(corrupt_and_repair_unacknowledged_write(crashed));
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kCorruptBlock), 2);
}

TEST_F(Corruption, RepairOfAnUnacknowledgedWriteTurnsNoZerosIntoAHole) {
  Gateway& crashed = fill_shard(3);
  const auto get_kind = [&] {
    const store::ObjectId object_id{servers[0].grant_id, volume_id};
    const BlockRange blocks{kCorruptBlock, kCorruptBlock + 1};
    return replication::get_entry_kind(
        simulation.run_task(servers[0].instance->store->read_extents(object_id, blocks, {}, 1))->front());
  };
  // As in a clone, the trim gets the sequence of zeros, and the data that of a hole.
  while (get_kind() != replication::EntryKind::kZeros)
    ASSERT_OK(simulation.run_task(crashed.volume.write_zeroes(kCorruptBlock * kBlockBytes, kBlockBytes, crashed)));
  for (int count = 0; count < 2; ++count)
    ASSERT_OK(simulation.run_task(crashed.volume.write(0, Buffer::allocate_zeroed(kBlockBytes), crashed)));
  ASSERT_NO_FATAL_FAILURE(corrupt_and_repair_unacknowledged_write(crashed));
  EXPECT_NE(get_kind(), replication::EntryKind::kHole);
  stop_server(1);
  EXPECT_EQ(read_block(add_gateway(), kCorruptBlock), 0);
}

TEST_F(Corruption, UnreadableLastWriteAffectsOnlyItsBlock) {
  Gateway& crashed = fill_shard(2);
  std::vector<uint8_t> bytes(3 * kBlockBytes, 3);
  std::fill_n(bytes.begin() + kBlockBytes, kBlockBytes, 4);
  ASSERT_OK(
      simulation.run_task(crashed.volume.write((kCorruptBlock - 1) * kBlockBytes, Buffer::copy_from(bytes), crashed)));
  crashed.process.pause();
  simulation.advance_time(5s);
  servers[1].process.pause();
  corrupt_blocks(0, 4);
  Gateway& gateway = add_gateway();
  EXPECT_EQ(read_block(gateway, 0), 1);
  for (const uint64_t block : {kCorruptBlock - 1, kCorruptBlock + 1}) EXPECT_EQ(read_block(gateway, block), 3);
  EXPECT_OK(write_blocks(gateway, 0, 5));
  EXPECT_EQ(read_block(gateway, kCorruptBlock), kFailedRead);
  servers[1].process.resume();
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 4);
}

TEST_F(Corruption, ReadCombinesReplicasThatEachHaveAnotherCorruptBlock) {
  Gateway& gateway = fill_shard(3);
  std::vector<uint8_t> bytes;
  for (const uint8_t value : {3, 4, 5}) bytes.insert(bytes.end(), kBlockBytes, value);
  ASSERT_OK(simulation.run_task(gateway.volume.write(0, Buffer::copy_from(bytes), gateway)));
  simulation.advance_time(5s);
  for (const size_t index : {0, 1, 2}) corrupt_blocks(index, 3 + index);
  const Result<Buffer> data = simulation.run_task(gateway.volume.read(0, bytes.size()));
  ASSERT_OK(data);
  EXPECT_TRUE(std::ranges::equal(*data, bytes));
}

// A corrupt copy may become readable again, and a lost block marker cannot.
TEST_F(Corruption, PeerWithALostBlockMarkerIsNotRetainedAsASource) {
  fill_shard(1);
  corrupt_blocks(0, 2);
  move_shard({1});
  move_shard({1, 2});
  simulation.advance_time(1min);
  EXPECT_THAT(servers[2].get_status().searched_grant_ids, testing::Contains(servers[1].grant_id));
  EXPECT_THAT(servers[2].get_status().retained_grant_ids, testing::IsEmpty());
}

TEST_F(Corruption, UnalignedWriteReplacesALostBlock) {
  Gateway& gateway = fill_shard(1);
  corrupt_blocks(0, 2);
  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(2 * kBlockBytes, 3));
  ASSERT_OK(simulation.run_task(gateway.volume.write(kCorruptBlock * kBlockBytes - 512, data, gateway)));
  EXPECT_EQ(read_block(gateway, kCorruptBlock), 3);
}

}  // namespace
}  // namespace fedpool::client
