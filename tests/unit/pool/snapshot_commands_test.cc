#include "pool/snapshots/snapshot_commands.h"

#include <gtest/gtest.h>

#include "pool/state/catalog_commands.h"
#include "replication/control_block.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::pool {
namespace {

using absl::StatusCode;
using simulation::has_error;

// A pool with one shard, and the volume "disk".
class SnapshotCommands : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId{1};
  static constexpr uint64_t kCapacityBytes = 32 * kTiB;

  void SetUp() override {
    proto::PoolCommand command;
    command.mutable_header()->set_name("db");
    command.mutable_header()->set_next_volume_id(to_number(kVolumeId));
    command.mutable_header()->mutable_target()->set_capacity_bytes(kCapacityBytes);
    command.mutable_header()->mutable_target()->set_copies(1);
    command.mutable_plan()->add_capacity_bytes(kCapacityBytes);
    command.mutable_plan()->add_traffic_fractions(1);
    proto::ShardRecord& shard = *command.add_shards();
    shard.mutable_config()->set_number(1);
    shard.mutable_config()->set_copies(1);
    shard.mutable_config()->add_replicas()->set_grant_id(1);
    shard.add_grants()->set_state(proto::GrantRecord::ACTIVE);
    shard.mutable_grants(0)->mutable_grant()->set_grant_id(1);
    shard.mutable_grants(0)->mutable_grant()->set_capacity_bytes(kCapacityBytes);
    ASSERT_OK(apply_command(command));
    proto::CreateVolumeRequest request;
    request.set_name("disk");
    request.set_size_bytes(kGiB);
    ASSERT_OK(apply_command(make_command(state, request)));
  }

  Status apply_command(Result<proto::PoolCommand> command) {
    FEDPOOL_RETURN_IF_ERROR(command.status());
    command->set_base_revision(get_revision());
    return state.apply_command(*command);
  }

  static proto::CreateSnapshotRequest make_request(const std::string& name, const std::string& volume_name = "disk") {
    proto::CreateSnapshotRequest request;
    request.add_targets()->set_volume_name(volume_name);
    request.mutable_targets(0)->set_snapshot_name(name);
    return request;
  }

  Status begin_snapshot(const proto::CreateSnapshotRequest& request) {
    return apply_command(make_begin_command(state, request, /*unix_time_ms=*/1234));
  }
  Status complete_snapshot(uint64_t snapshot_id) {
    return apply_command(make_complete_command(state, {kVolumeId}, snapshot_id));
  }
  Status create_snapshot(const std::string& name) {
    FEDPOOL_RETURN_IF_ERROR(begin_snapshot(make_request(name)));
    return complete_snapshot(get_revision());
  }

  Status delete_snapshot(const std::string& name, std::optional<uint64_t> snapshot_id = std::nullopt) {
    proto::DeleteSnapshotRequest request;
    request.set_volume_name("disk");
    request.set_snapshot_name(name);
    if (snapshot_id) request.set_snapshot_id(*snapshot_id);
    return apply_command(make_delete_command(state, request));
  }

  Status resize_volume(uint64_t size_bytes) {
    proto::ResizeVolumeRequest request;
    request.set_name("disk");
    request.set_size_bytes(size_bytes);
    return apply_command(make_command(state, request));
  }

  Status record_cleanup(uint64_t revision) { return apply_command(make_cleanup_command(state, kVolumeId, revision)); }
  [[nodiscard]] uint64_t get_revision() const { return state.get_snapshot().revision(); }
  [[nodiscard]] const proto::VolumeLayout& get_volume() const { return *state.find_volume(kVolumeId); }

  ReplicatedState state;
};

TEST_F(SnapshotCommands, RecordTheCreatingRevisionSizeAndTime) {
  proto::CreateSnapshotRequest request = make_request("first");
  request.set_is_expendable(true);
  ASSERT_OK(begin_snapshot(request));
  const proto::VolumeSnapshot snapshot = get_volume().snapshots(0);
  EXPECT_EQ(snapshot.snapshot_id(), get_revision());
  EXPECT_EQ(snapshot.size_bytes(), kGiB);
  EXPECT_EQ(snapshot.unix_time_ms(), 1234);
  EXPECT_TRUE(snapshot.is_expendable());
  EXPECT_EQ(snapshot.state(), proto::VolumeSnapshot::PENDING);
  EXPECT_EQ(get_volume().slot_blocks() * kBlockBytes, 56 * kGiB);
}

TEST_F(SnapshotCommands, RefuseInvalidRequests) {
  ASSERT_OK(create_snapshot("first"));
  for (const std::string& name : {std::string(), std::string("a@b"), std::string("a\nb"), std::string(64, 'a')}) {
    EXPECT_THAT(create_snapshot(name), has_error(StatusCode::kInvalidArgument));
    EXPECT_THAT(delete_snapshot(name), has_error(StatusCode::kInvalidArgument));
    EXPECT_THAT(begin_snapshot(make_request("second", name)), has_error(StatusCode::kInvalidArgument));
  }
  EXPECT_THAT(create_snapshot("first"), has_error(StatusCode::kAlreadyExists, "snapshot db/disk@first already exists"));
  EXPECT_THAT(begin_snapshot(make_request("first", "other")), has_error(StatusCode::kNotFound, "volume db/other"));
  EXPECT_THAT(begin_snapshot({}), has_error(StatusCode::kInvalidArgument, "from 1 to 64 snapshots, but names 0"));
  proto::CreateSnapshotRequest request = make_request("second");
  request.MergeFrom(make_request("third"));
  EXPECT_THAT(begin_snapshot(request), has_error(StatusCode::kInvalidArgument, "names volume db/disk twice"));
  while (request.targets_size() <= kMaxSnapshotTargetCount) request.add_targets();
  EXPECT_THAT(begin_snapshot(request), has_error(StatusCode::kInvalidArgument, "but names 65"));
}

TEST_F(SnapshotCommands, CompleteOnlyTheLatestAttempt) {
  ASSERT_OK(begin_snapshot(make_request("first")));
  const uint64_t replaced_id = get_revision();
  ASSERT_OK(begin_snapshot(make_request("first")));
  const uint64_t aborted_id = get_revision();
  EXPECT_EQ(get_volume().snapshots_size(), 1);
  EXPECT_THAT(complete_snapshot(replaced_id), has_error(StatusCode::kAborted));
  ASSERT_OK(apply_command(make_abort_command(state, {kVolumeId})));
  EXPECT_THAT(complete_snapshot(aborted_id), has_error(StatusCode::kAborted));
  EXPECT_TRUE(needs_cleanup(state, get_volume()));
  ASSERT_OK(create_snapshot("first"));
  EXPECT_EQ(make_abort_command(state, {kVolumeId}).ByteSizeLong(), 0);
}

TEST_F(SnapshotCommands, DoNotDeleteASuccessorOfTheName) {
  ASSERT_OK(create_snapshot("first"));
  const uint64_t snapshot_id = get_volume().snapshots(0).snapshot_id();
  ASSERT_OK(delete_snapshot("", snapshot_id));
  ASSERT_OK(create_snapshot("first"));
  ASSERT_OK(delete_snapshot("", snapshot_id));
  EXPECT_EQ(get_volume().snapshots_size(), 1);
}

TEST_F(SnapshotCommands, RefuseAResizeIntoTheSlotsUntilTheyAreCleared) {
  ASSERT_OK(create_snapshot("first"));
  ASSERT_OK(resize_volume(56 * kGiB));
  const auto is_refusal = has_error(StatusCode::kFailedPrecondition, "its snapshots allow 56");
  EXPECT_THAT(resize_volume(56 * kGiB + kBlockBytes), is_refusal);
  const uint64_t earlier_revision = get_revision();
  ASSERT_OK(delete_snapshot("first"));
  ASSERT_OK(record_cleanup(earlier_revision));
  EXPECT_THAT(resize_volume(kTiB), is_refusal);
  ASSERT_OK(record_cleanup(get_revision()));
  EXPECT_THAT(resize_volume(16 * kTiB), has_error(StatusCode::kFailedPrecondition));
  ASSERT_OK(resize_volume(kTiB));

  for (int index = 0; index < 6; ++index) ASSERT_OK(create_snapshot(std::to_string(index)));
  EXPECT_EQ(get_volume().slot_blocks() * kBlockBytes, 2 * kTiB);
  EXPECT_THAT(create_snapshot("excess"), has_error(StatusCode::kResourceExhausted, "maximum of 6 snapshots"));
}

TEST_F(SnapshotCommands, KeepTheSlotsAboveAGrownVolumeAfterARebuild) {
  ASSERT_OK(create_snapshot("first"));
  ASSERT_OK(delete_snapshot("first"));
  ASSERT_OK(record_cleanup(get_revision()));
  ASSERT_OK(resize_volume(kTiB));
  proto::PoolCommand rebuild;
  (*rebuild.add_shards() = state.get_shards()[0]).mutable_config()->set_rebuild_revision(get_revision() + 1);
  ASSERT_OK(apply_command(rebuild));
  EXPECT_TRUE(needs_cleanup(state, get_volume()));
  ASSERT_OK(create_snapshot("second"));
  EXPECT_EQ(get_volume().slot_blocks() * kBlockBytes, 2 * kTiB);
}

TEST_F(SnapshotCommands, NeedMetadataSpaceOnlyToBegin) {
  ASSERT_OK(begin_snapshot(make_request("a")));
  const uint64_t catalog_bytes = state.get_catalog_bytes();
  ASSERT_OK(complete_snapshot(get_revision()));
  EXPECT_EQ(state.get_catalog_bytes(), catalog_bytes);
  ASSERT_OK(delete_snapshot("a"));
  const uint64_t remaining_bytes = state.get_catalog_bytes();
  EXPECT_LT(remaining_bytes, catalog_bytes);
  ASSERT_OK(record_cleanup(uint64_t{1} << 40));
  EXPECT_EQ(state.get_catalog_bytes(), remaining_bytes);
}

}  // namespace
}  // namespace fedpool::pool
