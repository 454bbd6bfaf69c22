#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class IdleWatermark : public ShardFixture {
 protected:
  IdleWatermark() { create_shard(3, 0); }

  // Returns the number of servers that can still undo a write after `delay`.
  size_t count_retaining_servers(Duration delay) {
    simulation.advance_time(delay);
    return std::ranges::count_if(servers, [](const Server& server) {
      return server.instance->store->get_usage(server.grant_id).uncommitted_bytes > 0;
    });
  }
};

TEST_F(IdleWatermark, OfOneBlockIsSentAfterTenSeconds) {
  ASSERT_OK(write_blocks(add_gateway(), 0, 1));
  EXPECT_GE(count_retaining_servers(9s), 2);  // The gateway also sends its traffic reports to one server.
  EXPECT_EQ(count_retaining_servers(2s), 0);
}

TEST_F(IdleWatermark, OfALargeWriteIsSentWithinASecond) {
  ASSERT_OK(write_blocks(add_gateway(), 0, 1, 32));
  EXPECT_EQ(count_retaining_servers(1s), 0);
}

TEST_F(IdleWatermark, IsSentWithTheNextRequestOnItsLink) {
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  ASSERT_EQ(count_retaining_servers(3s), 3);
  gateway.context.router.get_channel(config.replicas(0).server().address())->maybe_ping();
  EXPECT_EQ(count_retaining_servers(1s), 2);
}

TEST_F(IdleWatermark, OfOneBlockWaitsForTheNextWriteToCarryIt) {
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  simulation.advance_time(1s);
  ASSERT_EQ(read_block(gateway, 0), 1);
  EXPECT_EQ(count_retaining_servers(500ms), 3);
}

TEST_F(IdleWatermark, OfALargeWriteDoesNotWaitForThatOfAnEarlierSmallOne) {
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  ASSERT_OK(write_blocks(gateway, 1, 1, 32));
  EXPECT_EQ(count_retaining_servers(1s), 0);
}

TEST_F(IdleWatermark, IsSentAtTheEndOfTheEpoch) {
  Gateway& gateway = add_gateway();
  ASSERT_OK(write_blocks(gateway, 0, 1));
  ASSERT_EQ(count_retaining_servers(1s), 3);
  ASSERT_EQ(read_block(add_gateway(), 0), 1);
  EXPECT_EQ(count_retaining_servers(1s), 0);
}

}  // namespace
}  // namespace fedpool::client
