#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

// The parameter enables the planted bug that the test must detect. Seeds rarely fail the first write of a block.
class UnwrittenProbe : public ShardFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasBug, UnwrittenProbe, testing::Bool());

TEST_P(UnwrittenProbe, TrimCoversAFailedWriteThatOnlyASlowMemberHolds) {
  const auto planted_bug = simulation::enable_planted_bug("probe_only_read_quorum");
  test_hooks::get_planted_bugs().at("probe_only_read_quorum") = GetParam();
  const BlockRange blocks{kMiB / kBlockBytes, 2 * kMiB / kBlockBytes};
  create_shard(3, 1);
  Gateway& writer = add_gateway();
  ASSERT_OK(write_blocks(writer, 0, 1));
  cut_links(writer, {0, 1, 3});
  start_write(writer, blocks.begin, 2);
  simulation.advance_time(5ms);
  writer.process.pause();

  Gateway& owner = add_gateway();
  ASSERT_EQ(servers[2].instance->store->get_summary({servers[2].grant_id, volume_id}).end_block, blocks.begin + 1);
  const simulation::PartitionId partition = cut_links(owner, {2});
  ASSERT_OK(write_blocks(owner, 0, 3));
  simulation.get_network().heal(partition);
  simulation.advance_time(1s);
  ASSERT_OK(write_blocks(owner, 0, 4));
  simulation.advance_time(100ms);
  servers[2].process.pause();
  ASSERT_OK(simulation.run_task(owner.volume.write_zeroes(kMiB, kMiB, owner)));
  EXPECT_EQ(servers[0].instance->store->get_summary({servers[0].grant_id, volume_id}).end_block,
            GetParam() ? 1 : blocks.end);
}

}  // namespace
}  // namespace fedpool::client
