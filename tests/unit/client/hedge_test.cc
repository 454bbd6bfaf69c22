#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class Hedges : public ShardFixture {
 protected:
  static constexpr size_t kStandbyIndex = 3;

  Hedges() {
    create_shard(3, 1);
    gateway = &add_gateway();
    EXPECT_OK(write_blocks(*gateway, 0, 1));
  }

  bool is_write_hedged(uint64_t block) {
    const Server& standby = servers[kStandbyIndex];
    const uint64_t data_bytes = standby.instance->store->get_usage(standby.grant_id).data_bytes;
    EXPECT_OK(write_blocks(*gateway, block, 1));
    simulation.advance_time(20ms);
    return standby.instance->store->get_usage(standby.grant_id).data_bytes > data_bytes;
  }

  Gateway* gateway = nullptr;
};

TEST_F(Hedges, RefusedWriteDoesNotMakeItsMemberLate) {
  fill_store(0);
  ASSERT_TRUE(is_write_hedged(1));
  free_store(0);
  simulation.advance_time(1s);
  EXPECT_FALSE(is_write_hedged(2));
}

TEST_F(Hedges, WriteThatWasLostWithItsLinkDoesNotMakeItsMemberLate) {
  const simulation::PartitionId partition_id = cut_links(*gateway, {0});
  ASSERT_TRUE(is_write_hedged(1));
  simulation.advance_time(10s);
  simulation.get_network().heal(partition_id);
  for (int count = 0; count < 10; ++count) {
    simulation.advance_time(1s);
    ASSERT_EQ(read_block(*gateway, 0), 1);
  }
  EXPECT_FALSE(is_write_hedged(2));
}

TEST_F(Hedges, OverloadedMemberIsLateOnlyBeyondItsUsualLatency) {
  PeerChannel& channel = *gateway->context.router.get_channel(config.replicas(0).server().address());
  for (int count = 0; count < 3; ++count) {
    simulation.advance_time(1s);
    channel.record_request_latency(1s);
  }
  channel.record_sent_write();
  simulation.advance_time(1s);
  EXPECT_FALSE(channel.are_writes_unanswered(500ms));
  simulation.advance_time(1s);
  EXPECT_TRUE(channel.are_writes_unanswered(500ms));
}

}  // namespace
}  // namespace fedpool::client
