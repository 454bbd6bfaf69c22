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

}  // namespace
}  // namespace fedpool::client
