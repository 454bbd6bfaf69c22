#include "runtime/parallel.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class Hedges : public ShardFixture {
 protected:
  static constexpr size_t kStandbyIndex = 3;
  static constexpr size_t kWriteCount = 2000;

  struct LoadResult {
    double segments_per_write = 0;  // That the gateway has sent.
    size_t late_count = 0;
  };

  Hedges() {
    create_shard(3, 1);
    gateway = &add_gateway();
    gateway->process.set_link(&link);
    EXPECT_OK(write_blocks(*gateway, 0, 1));
  }

  bool is_write_hedged(uint64_t block) {
    const Server& standby = servers[kStandbyIndex];
    const uint64_t data_bytes = standby.instance->store->get_usage(standby.grant_id).data_bytes;
    EXPECT_OK(write_blocks(*gateway, block, 1));
    simulation.advance_time(20ms);
    return standby.instance->store->get_usage(standby.grant_id).data_bytes > data_bytes;
  }

  LoadResult run_writes() {
    LoadResult result;
    const uint64_t segment_count = link.outgoing.get_segment_count();
    simulation::SimulatedProcess& process = gateway->process;
    simulation.run_task(run_in_parallel(process, kWriteCount, 4, [&](size_t index) -> Task<> {
      co_await sleep_for(process, simulation.draw_duration(0s, 20ms));
      const TimePoint start_time = process.get_time();
      const uint64_t offset = index % 256 * kBlockBytes;
      EXPECT_OK(co_await gateway->volume.write(offset, Buffer::allocate_zeroed(kBlockBytes), *gateway));
      result.late_count += process.get_time() - start_time > 10ms;
    }));
    result.segments_per_write = static_cast<double>(link.outgoing.get_segment_count() - segment_count) / kWriteCount;
    printf("segments=%.2f late=%zu\n", result.segments_per_write, result.late_count);  // TRIAL
    return result;
  }

  void set_stalls(size_t server_count, double fraction, Duration mean_duration) {
    for (size_t index = 0; index < server_count; ++index) servers[index].process.set_stalls(fraction, mean_duration);
  }

  simulation::SharedLink link{1e9};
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

TEST_F(Hedges, HideOneServerThatWaitsForAProcessor) {
  set_stalls(1, 0.5, 10ms);
  EXPECT_LT(run_writes().late_count, kWriteCount / 100);
}

// A write needs three segments.
TEST_F(Hedges, AddFewMessagesWhileAllServersWaitForProcessors) {
  set_stalls(4, 0.7, 10ms);
  EXPECT_LT(run_writes().segments_per_write, 3.5);
  set_stalls(4, 0, 5ms);
  set_stalls(1, 0.5, 10ms);
  EXPECT_LT(run_writes().late_count, kWriteCount / 50);
}

}  // namespace
}  // namespace fedpool::client
