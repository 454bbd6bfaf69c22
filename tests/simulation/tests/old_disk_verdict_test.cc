// Neither outdated shared memory nor a later confirmation lets an old disk pass as current.

#include <ranges>

#include "base/disk_evidence.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// A pool with one copy on three servers. `voter_` has no grant.
class OldDiskVerdict : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(20s);
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.get_instance()->get_ledger().get_grants().empty()) voter_ = &server;
    }
    ASSERT_NE(voter_, nullptr);
  }

  const proto::DiskEvidence& start_voter() {
    voter_->start();
    EXPECT_TRUE(cluster_.wait_until([&] { return voter_->is_serving(); }, 15s));
    return voter_->get_instance()->get_disk_evidence();
  }

  // Returns the incarnation of the old disk.
  Incarnation reboot_voter_with_old_disk() {
    const Incarnation incarnation = voter_->get_instance()->get_incarnation();
    const DiskImage image = voter_->get_device().get_image();
    EXPECT_OK(cluster_.run_task(voter_->get_instance()->get_store().commit_metadata({{"test/key", "value"}})));
    cluster_.advance_time(3s);
    voter_->crash(CrashKind::kPowerLoss);
    voter_->get_device().restore_image(image);
    EXPECT_TRUE(start_voter().is_rolled_back());
    cluster_.advance_time(20s);
    voter_->crash(CrashKind::kPowerLoss);
    return incarnation;
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  SimulatedServer* voter_ = nullptr;
};

TEST_F(OldDiskVerdict, HostRecordOverrulesMemoryThatHasMissedAProcess) {
  voter_->crash();
  const DiskImage image = voter_->get_device().get_image();
  std::map<uint64_t, HostMemoryPtr> other_memory;
  voter_->get_process().swap_host_memory(other_memory);
  start_voter();
  cluster_.advance_time(3s);
  voter_->crash();
  voter_->get_process().swap_host_memory(other_memory);
  voter_->get_device().restore_image(image);
  const proto::DiskEvidence& evidence = start_voter();
  EXPECT_TRUE(evidence.is_rolled_back());
  EXPECT_EQ(evidence.continued_incarnations_size(), 1);
}

TEST_F(OldDiskVerdict, OutlastsARebootWhileTheDirectoryRecovers) {
  cluster_.get_network().isolate({&voter_->get_process()});
  reboot_voter_with_old_disk();
  EXPECT_TRUE(start_voter().is_rolled_back());
  EXPECT_THAT(voter_->get_instance()->confirm_disk(), has_error(absl::StatusCode::kFailedPrecondition));
}

TEST_F(OldDiskVerdict, EndsSoonAfterTheDirectoryHasLeftEveryDiskThatTheCopyKnows) {
  const DiskImage image = voter_->get_device().get_image();
  for (int index = 0; index < 6; ++index) cluster_.add_server(fmt::format("added{}", index));
  cluster_.advance_time(5s);
  ASSERT_OK(set_drain(cluster_, *voter_));
  cluster_.advance_time(30s);
  voter_->crash(CrashKind::kPowerLoss);
  for (SimulatedServer& server : cluster_.get_servers() | std::views::take(3)) {
    if (&server == voter_) continue;
    server.crash(CrashKind::kPowerLoss);
    server.get_device().restore_image({});
    server.start();
    cluster_.advance_time(10s);
  }
  voter_->get_device().restore_image(image);
  ASSERT_TRUE(start_voter().is_rolled_back());
  cluster_.advance_time(10s);
  voter_->crash(CrashKind::kPowerLoss);
  EXPECT_FALSE(start_voter().is_rolled_back());
  EXPECT_OK(voter_->get_instance()->confirm_disk());
}

TEST_F(OldDiskVerdict, NoLaterConfirmationCoversAnIncarnationBeforeTheRollback) {
  const Incarnation incarnation = reboot_voter_with_old_disk();
  const proto::DiskEvidence& evidence = start_voter();
  ASSERT_OK(voter_->get_instance()->confirm_disk());
  EXPECT_EQ(evidence.continued_incarnations_size(), 2);
  EXPECT_FALSE(continues_incarnation(evidence, incarnation));
}

TEST_F(OldDiskVerdict, OriginalWithATruncatedHistoryIsOldAfterItsBackupHasRun) {
  for (int count = 0; count < 40; ++count) {
    voter_->crash();
    start_voter();
  }
  const DiskImage backup = voter_->get_device().get_image();
  for (int count = 0; count < 20; ++count) {
    const std::string value(4 * kKiB, static_cast<char>('a' + count));
    ASSERT_OK(cluster_.run_task(voter_->get_instance()->get_store().commit_metadata({{"test/key", value}})));
  }
  cluster_.advance_time(3s);
  voter_->crash(CrashKind::kPowerLoss);
  const DiskImage original = voter_->get_device().get_image();
  for (const DiskImage& image : {backup, original}) {
    voter_->get_device().restore_image(image);
    EXPECT_TRUE(start_voter().is_rolled_back());
    cluster_.advance_time(20s);
    voter_->crash(CrashKind::kPowerLoss);
  }
}

TEST_F(OldDiskVerdict, DiskThatLacksOnlyAnUnacknowledgedWriteIsUnverifiedButNotOld) {
  voter_->get_device().get_options().min_latency = voter_->get_device().get_options().max_latency = 1ms;
  store::Store& store = voter_->get_instance()->get_store();
  const DiskImage image = voter_->get_device().get_image();
  const Buffer data = Buffer::copy_from(make_block(2));
  store::BlockWrite write{{GrantId{1}, VolumeId{1}}, {0, 1}, {1, 1}, data, compute_block_checksums(data)};
  write.is_only_copy = true;
  bool is_durable = false;
  write.handle_durable = [&] { is_durable = true; };
  voter_->get_tasks().spawn([&]() -> Task<> { ADD_FAILURE() << co_await store.write_blocks(write); });
  ASSERT_TRUE(cluster_.wait_until([&] { return is_durable; }, 1s, 50us));
  voter_->crash();
  voter_->get_device().restore_image(image);
  const proto::DiskEvidence& evidence = start_voter();
  EXPECT_FALSE(evidence.is_rolled_back());
  EXPECT_EQ(evidence.continued_incarnations_size(), 1);
}

}  // namespace
}  // namespace fedpool::simulation
