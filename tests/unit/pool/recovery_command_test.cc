#include "pool/recovery/pool_rebuild.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::pool {
namespace {

proto::PoolLayout make_layout(const std::map<uint32_t, uint64_t>& block_count_by_volume) {
  proto::PoolLayout layout;
  layout.mutable_target()->set_capacity_bytes(kMiB);
  layout.mutable_target()->set_copies(1);
  for (const auto [volume_id, block_count] : block_count_by_volume) {
    proto::VolumeLayout& volume = *layout.add_volumes();
    volume.set_volume_id(volume_id);
    volume.set_size_bytes(block_count * kBlockBytes);
    volume.set_stripe_blocks(1);
    volume.add_segments()->set_row_count(block_count);
    volume.mutable_segments(0)->add_shard_indices(0);
  }
  return layout;
}

TEST(RecoveryCommand, HasOnlyTheVolumesThatMustChange) {
  ReplicatedState state;
  ASSERT_OK(state.apply_command(make_recovery_command(state, make_layout({{1, 1}, {2, 1}, {3, 1}, {5, 1}, {6, 1}}))));
  const proto::PoolLayout collected = make_layout({{1, 2}, {3, 1}, {4, 1}, {5, 1}});
  proto::PoolCommand command = make_recovery_command(state, collected);
  command.set_base_revision(state.get_snapshot().revision());
  EXPECT_EQ(command.volumes_size(), 3);
  ASSERT_OK(state.apply_command(command));
  ASSERT_EQ(state.get_snapshot().volumes_size(), collected.volumes_size());
  for (int index = 0; index < collected.volumes_size(); ++index) {
    EXPECT_EQ(state.get_snapshot().volumes(index).SerializeAsString(), collected.volumes(index).SerializeAsString());
  }
  EXPECT_EQ(state.get_volume_bytes(), 5 * kBlockBytes);
}

TEST(RecoveryCommand, KeepsThePreviousTargetInARecreatedGroup) {
  proto::PoolLayout layout = make_layout({{1, 1}});
  layout.mutable_previous_target()->set_capacity_bytes(kMiB / 2);
  ReplicatedState state;
  ASSERT_OK(state.apply_command(make_recovery_command(state, layout)));
  EXPECT_EQ(state.make_layout().previous_target().capacity_bytes(), kMiB / 2);
}

TEST(RecoveryCommand, OutdatesTheCredentialsOfEveryEarlierLayout) {
  ReplicatedState state;
  ASSERT_OK(state.apply_command(make_recovery_command(state, make_layout({{1, 1}}))));
  EXPECT_EQ(state.make_layout().revocation_revision(), state.make_catalog().revision());
}

}  // namespace
}  // namespace fedpool::pool
