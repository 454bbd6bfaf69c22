#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class LowerCopyCount : public ShardFixture {
 protected:
  // Leaves a void version of `block` on server 0, one of two replicas, after a read has returned zeros.
  void store_void_version(uint64_t block) {
    create_shard(2, 1);
    Gateway& writer = add_gateway();
    ASSERT_OK(write_blocks(writer, 0, 1));
    cut_links(writer, {1, 2});
    start_write(writer, block, 2);
    simulation.advance_time(5ms);
    writer.process.pause();
    make_writes_irreversible(0);
    Gateway& reader = add_gateway();
    cut_links(reader, {0});
    ASSERT_EQ(read_block(reader, block), 0);
    reader.process.pause();
  }

  void expect_move_to_wait_for_gateway(uint64_t block) {
    commit_config(replication::begin_move(config, make_members({0})));
    simulation.advance_time(5s);
    ASSERT_LT(servers[0].get_status().synced_number, config.number());
    Gateway& gateway = add_gateway();
    EXPECT_EQ(read_block(gateway, 0), 1);
    converge_shard();
    EXPECT_EQ(read_block(gateway, block), 0);
  }
};

TEST_F(LowerCopyCount, WaitsForAVoidVersionBeyondTheLastBlockOfEverySource) {
  constexpr uint64_t kLastBlock = kVolumeBytes / kBlockBytes - 1;
  store_void_version(kLastBlock);
  expect_move_to_wait_for_gateway(kLastBlock);
}

TEST_F(LowerCopyCount, WaitsForAVoidVersionOnARestartedReplica) {
  store_void_version(1);
  stop_server(0);
  rejoin_server(0);
  expect_move_to_wait_for_gateway(1);
}

using FailedWrite = ShardFixture;

TEST_F(FailedWrite, MoveWaitsWhileEveryNextReplicaHasTheVoidVersion) {
  create_shard(2, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 1, 1));
  ASSERT_OK(write_blocks(writer, kVolumeBytes / kBlockBytes - 1, 1));
  cut_links(writer, {1, 2});
  start_write(writer, 1, 2);
  simulation.advance_time(5ms);
  writer.process.pause();
  make_writes_irreversible(0);
  Gateway& reader = add_gateway();
  cut_links(reader, {0});
  ASSERT_EQ(read_block(reader, 1), 1);
  reader.process.pause();

  // The new replica reaches only server 0, which has the failed write but not its seal.
  const simulation::PartitionId partition = simulation.get_network().partition(
      {&servers[0].process, &servers[3].process}, {&servers[1].process, &servers[2].process});
  commit_config(replication::begin_move(config, make_members({0, 3})));
  ASSERT_TRUE(simulation.wait_until([&] { return servers[3].get_status().copied_bytes == 2 * kBlockBytes; }, 10s));
  simulation.get_network().heal(partition);
  simulation.advance_time(10s);
  ASSERT_LT(std::min(servers[0].get_status().synced_number, servers[3].get_status().synced_number), config.number());

  Gateway& gateway = add_gateway();
  EXPECT_EQ(read_block(gateway, 0), 0);
  simulation.advance_time(5s);
  converge_shard();
  EXPECT_EQ(read_block(gateway, 1), 1);
}

class VoidVersion : public ShardFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsIrreversible, VoidVersion, testing::Bool());

TEST_P(VoidVersion, StaysVoidOnAMajorityAfterALaterWriteWithoutAQuorum) {
  create_shard(3, 0);
  // The settlement of block 5 reaches no write quorum.
  Gateway& first = add_gateway();
  ASSERT_OK(write_blocks(first, 5, 1));
  first.process.pause();
  Gateway& writer = add_gateway();
  cut_links(writer, {0});
  ASSERT_EQ(read_block(writer, 5), 1);
  simulation.get_network().heal_all();
  simulation.advance_time(10s);
  ASSERT_OK(write_blocks(writer, 1, 1));
  ASSERT_OK(write_blocks(writer, 0, 1));
  cut_links(writer, {1, 2});
  start_write(writer, 1, 2);
  simulation.advance_time(5ms);
  writer.process.pause();
  if (GetParam()) make_writes_irreversible(0);
  // So does that of block 0.
  Gateway& reader = add_gateway();
  const simulation::PartitionId partition = cut_links(reader, {0});
  ASSERT_EQ(read_block(reader, 1), 1);
  // A synchronization that overlapped the fence has copied the failed write.
  const store::ObjectId source_id{servers[0].grant_id, volume_id};
  const auto failed = simulation.run_task(servers[0].instance->store->read_blocks(source_id, {1, 2}));
  ASSERT_OK(failed);
  ASSERT_OK(simulation.run_task(servers[1].instance->store->write_blocks(
      {{servers[1].grant_id, volume_id}, {1, 2}, failed->extents.front().version, failed->data, failed->checksums})));
  simulation.get_network().heal(partition);
  EXPECT_EQ(read_block(reader, 1), 1);
}

}  // namespace
}  // namespace fedpool::client
