#include "client/snapshot/snapshot_tasks.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

using HeldTail = ShardFixture;

// Without a write quorum, the history never releases the tail, so each change of the owner stores a seal.
TEST_F(HeldTail, ReadsOfTwoGatewaysDoNotGrowTheSealRecord) {
  create_shard(3, 0);
  Gateway& first = add_gateway();
  Gateway& second = add_gateway();
  ASSERT_OK(write_blocks(first, 0, 1, 2));
  proto::SnapshotTask task;
  task.set_kind(proto::SnapshotTask::CUT);
  task.set_revision(1);
  proto::VolumeLayout& layout = *task.add_volumes();
  layout.set_size_bytes(kVolumeBytes);
  layout.set_slot_blocks(replication::kMinSlotBlocks);
  layout.add_segments()->add_shard_indices(0);
  proto::VolumeSnapshot& snapshot = *layout.add_snapshots();
  snapshot.set_snapshot_id(1);
  snapshot.set_size_bytes(kVolumeBytes);
  snapshot.set_state(proto::VolumeSnapshot::READY);
  ASSERT_OK(
      simulation.run_task(run_snapshot_task(task, {std::shared_ptr<StripedVolume>(&first.volume, [](auto*) {})})));
  stop_server(2);
  start_write(first, 1, 2);
  simulation.advance_time(200ms);
  first.tasks.cancel_all();

  const auto measure_record_after_reads = [&] {
    for (int round = 0; round < 20; ++round) {
      for (Gateway* gateway : {&first, &second}) EXPECT_EQ(read_block(*gateway, 0), 1);
    }
    size_t byte_count = 0;
    for (const auto& [key, value] : servers[0].instance->store->list_metadata("replication/seals/"))
      byte_count += value.size();
    return byte_count;
  };
  const size_t initial_bytes = measure_record_after_reads();
  EXPECT_LE(measure_record_after_reads(), initial_bytes + 8);
}

}  // namespace
}  // namespace fedpool::client
