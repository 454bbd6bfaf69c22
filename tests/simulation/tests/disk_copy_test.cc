// Disks that move to another device path or host, and copies that remain behind.

#include <list>

#include "base/disk_evidence.h"
#include "replication/epoch.h"
#include "replication/replication.pb.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

// A pool with one shard. Gateway 0 has written the value 1 to block 0.
class DiskCopyTest : public testing::Test {
 protected:
  DiskCopyTest(size_t server_count, uint32_t copy_count)
      : cluster_({.rack_count = server_count, .servers_per_rack = 1, .gateway_count = 2}),
        pool_id_(cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = copy_count})) {}

  void SetUp() override {
    ASSERT_OK(write_value(1));
    cluster_.advance_time(20s);
    config_ = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const auto& replica : config_.replicas()) replicas_.push_back(&cluster_.get_server(replica.server().name()));
    for (const auto& standby : config_.standbys()) standby_ = &cluster_.get_server(standby.server().name());
  }

  // As another gateway that knows of no resumption.
  Result<proto::FenceRequest::Response> send_fence(const proto::ShardMember& member, uint64_t epoch) {
    proto::FenceRequest request;
    request.set_grant_id(member.grant_id());
    *request.mutable_config() = config_;
    request.set_volume_id(1);
    request.set_epoch(epoch);
    request.set_owner_id(1);
    return cluster_.run_task(cluster_.get_admin_endpoint().call(member.server().address(), request));
  }

  void confirm_first_replica_without_links() {
    cluster_.get_network().partition({&replicas_[0]->get_process()}, {&replicas_[1]->get_process()});
    reboot_server(*replicas_[0]);
    ASSERT_TRUE(cluster_.wait_until([&] { return replicas_[0]->is_serving(); }, 5s));
    ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  }

  Status write_value(uint8_t value) { return cluster_.write_block(pool_id_, 0, make_block(value)); }

  std::optional<int> read_value(size_t gateway_index = 0) {
    const Result<Block> block = cluster_.read_block(pool_id_, 0, gateway_index);
    return block.ok() ? std::optional<int>(block->front()) : std::nullopt;
  }

  void start_server(SimulatedServer& server) {
    server.start();
    ASSERT_TRUE(cluster_.wait_until([&] { return server.is_serving(); }, 5s));
  }

  // Restarts the process with `image`, or else the present disk, at `device_path`.
  void restart_at_path(SimulatedServer& server, const std::string& device_path,
                       const std::optional<DiskImage>& image = std::nullopt) {
    server.crash();
    if (image) server.get_device().restore_image(*image);
    server.get_options().device_path = device_path;
    start_server(server);
  }

  static DiskImage stop_and_copy_disk(SimulatedServer& server) {
    server.crash();
    return server.get_device().get_image();
  }

  // Starts a copy of the server's disk on another host.
  SimulatedServer& start_clone(SimulatedServer& original) {
    server::ServerOptions options = original.get_options();
    options.listen_address = "clone:7000";
    options.join_addresses.clear();
    for (SimulatedServer& server : cluster_.get_servers()) {
      options.join_addresses.push_back(server.get_options().listen_address);
    }
    clone_.emplace(cluster_.get_simulation(), options, ServerHardware());
    clone_->get_device().restore_image(original.get_device().get_image());
    start_server(*clone_);
    return *clone_;
  }

  // Alternates between two hosts with the same address and identifier. The second starts with a copy of the disk, and
  // with a copy of the host record if `copies_host_record` is set.
  void switch_host(SimulatedServer& server, bool copies_host_record = true) {
    server.crash();
    const HostImage previous = server.copy_host();
    server.restore_host(other_host_image_.value_or(copies_host_record ? previous : HostImage{previous.disk}));
    other_host_image_ = previous;
    server.get_process().swap_host_memory(other_host_memory_);
    start_server(server);
  }

  void reboot_without_host_record(SimulatedServer& server) {
    server.crash(CrashKind::kPowerLoss);
    server.restore_host({server.get_device().get_image()});
    server.start();
  }

  // Starts a new server with the name and rack of `absent`.
  void start_namesake(SimulatedServer& absent, SimulatedServer& contact) {
    server::ServerOptions options = absent.get_options();
    options.listen_address = fmt::format("namesake-{}:7000", namesakes_.size());
    options.host_id = ~options.host_id;
    options.join_addresses = {contact.get_options().listen_address};
    start_server(namesakes_.emplace_back(cluster_.get_simulation(), options, ServerHardware()));
  }

  void start_servers_except(const SimulatedServer& absent) {
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (&server != &absent && !server.is_serving()) start_server(server);
    }
  }

  void stop_voters_outside_the_shard(size_t count) {
    for (SimulatedServer* voter : list_voters(cluster_, pool_id_)) {
      if (count == 0 || voter == standby_ || std::ranges::count(replicas_, voter) > 0) continue;
      voter->crash();
      --count;
    }
    ASSERT_EQ(count, 0);
    cluster_.advance_time(10s);
  }

  [[nodiscard]] bool wait_for_convergence() {
    cluster_.advance_time(3s);
    return cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 1min);
  }

  static const proto::DiskEvidence& get_evidence(const SimulatedServer& server) {
    return server.get_instance()->get_disk_evidence();
  }

  LoadedCluster cluster_;
  PoolId pool_id_;
  proto::ShardConfig config_;
  std::vector<SimulatedServer*> replicas_;
  SimulatedServer* standby_ = nullptr;
  std::optional<SimulatedServer> clone_;
  std::list<SimulatedServer> namesakes_;
  std::optional<HostImage> other_host_image_;
  std::map<uint64_t, HostMemoryPtr> other_host_memory_;
};

class TwoCopies : public DiskCopyTest {
 protected:
  TwoCopies() : DiskCopyTest(8, 2) {}

  // The standby stores no hedged copy.
  void write_to_replicas_only(uint8_t value) {
    ASSERT_EQ(read_value(), 1);
    const PartitionId partition_id = cluster_.get_network().isolate({&standby_->get_process()});
    ASSERT_OK(write_value(value));
    cluster_.get_gateways()[0].get_process().pause();
    standby_->crash();
    cluster_.get_network().heal(partition_id);
    start_server(*standby_);
  }

  void expect_wait_for_second_replica() {
    EXPECT_EQ(read_value(1), std::nullopt);
    start_server(*replicas_[1]);
    EXPECT_EQ(read_value(1), 2);
  }
};

TEST_F(TwoCopies, ConfirmationDoesNotCoverALaterCopyAtAnotherPath) {
  replicas_[0]->crash(CrashKind::kPowerLoss);
  start_server(*replicas_[0]);
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  ASSERT_TRUE(wait_for_convergence());
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  restart_at_path(*replicas_[0], "copy");
  ASSERT_TRUE(wait_for_convergence());
  write_to_replicas_only(2);
  replicas_[1]->crash();
  restart_at_path(*replicas_[0], "", image);
  expect_wait_for_second_replica();
}

TEST_F(TwoCopies, ConfirmationDoesNotCoverACloneThatTookOverInAPartition) {
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  const PartitionId partition_id = cluster_.get_network().isolate({&replicas_[0]->get_process()});
  SimulatedServer& clone = start_clone(*replicas_[0]);
  ASSERT_TRUE(wait_for_convergence());
  ASSERT_THAT(cluster_.get_pool_status(pool_id_).members(), Contains(replicas_[0]->get_name()));
  write_to_replicas_only(2);
  clone.crash();
  replicas_[1]->crash();
  ASSERT_OK(cluster_.remove_all_identities(replicas_[1]->get_name()));
  cluster_.get_network().heal(partition_id);
  cluster_.advance_time(20s);
  EXPECT_EQ(read_value(1), std::nullopt);
}

TEST_F(TwoCopies, OriginalDiskIsUnverifiedAfterItsCopyHasResumedWithoutAManager) {
  stop_voters_outside_the_shard(3);
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  restart_at_path(*replicas_[0], "copy");
  ASSERT_OK(cluster_.read_block(pool_id_, 0, 1).status());
  cluster_.advance_time(20s);
  write_to_replicas_only(2);
  replicas_[1]->crash();
  restart_at_path(*replicas_[0], "", image);
  expect_wait_for_second_replica();
}

TEST_F(TwoCopies, CopyThatCannotRecordItselfOnTheHostDoesNotResume) {
  stop_voters_outside_the_shard(3);
  const uint64_t memory_key = ~replicas_[0]->get_instance()->get_ref().server_id();
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  HostMemoryPtr locked_memory = replicas_[0]->get_process().open_host_memory(memory_key);
  restart_at_path(*replicas_[0], "copy");
  locked_memory.reset();
  cluster_.advance_time(20s);
  ASSERT_EQ(read_value(), 1);
  ASSERT_OK(write_value(2));
  replicas_[1]->crash();
  restart_at_path(*replicas_[0], "", image);
  EXPECT_NE(read_value(1), 1);
}

TEST_F(TwoCopies, CopyThatTakesTheAddressOnAnotherHostResumesOnlyOnceConfirmed) {
  replicas_[0]->get_options().host_id = 1;
  restart_at_path(*replicas_[0], "");
  ASSERT_TRUE(wait_for_convergence());
  stop_voters_outside_the_shard(3);
  replicas_[0]->get_options().host_id = 2;
  reboot_server(*replicas_[0]);
  cluster_.advance_time(40s);
  standby_->crash();
  EXPECT_FALSE(write_value(2).ok());
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  EXPECT_OK(write_value(3));
}

TEST_F(TwoCopies, CopyWithoutTheHostRecordOnAnIdenticalHostDoesNotResume) {
  stop_voters_outside_the_shard(3);
  switch_host(*replicas_[0], /*copies_host_record=*/false);
  cluster_.advance_time(20s);
  standby_->crash();
  EXPECT_FALSE(write_value(2).ok());
}

TEST_F(TwoCopies, RebootedReplicaResumesWithoutAnyRequest) {
  stop_voters_outside_the_shard(3);
  reboot_server(*replicas_[0]);
  cluster_.advance_time(20s);
  replicas_[1]->crash();
  EXPECT_EQ(read_value(), 1);
}

// Only the replicas store the value 2. The first one finds that last commit damaged after a power loss.
class DamagedLastCommit : public TwoCopies {
 protected:
  Status confirm_damaged_disk(bool is_commit_recorded) {
    standby_->crash();
    EXPECT_OK(write_value(2));
    if (is_commit_recorded) cluster_.advance_time(1200ms);
    for (SimulatedServer* replica : replicas_) replica->crash(CrashKind::kPowerLoss);
    cluster_.get_gateways()[0].get_process().pause();
    start_server(*standby_);
    const DiskImage image = replicas_[0]->get_device().get_image();
    Block block(kBlockBytes);
    for (const uint64_t index : image.list_nonzero_blocks()) {
      image.read_bytes(index * kBlockBytes, block);
      if (block == make_block(2)) replicas_[0]->get_device().corrupt_bytes(index * kBlockBytes, 1);
    }
    start_server(*replicas_[0]);
    EXPECT_EQ(read_value(1), std::nullopt);
    return replicas_[0]->get_instance()->confirm_disk();
  }
};

// Assumption A2 of docs/guarantees.md: the disk is as after a torn write, for which the command must end the wait.
TEST_F(DamagedLastCommit, PassesForATornWriteWithinTheLastSecond) {
  ASSERT_OK(confirm_damaged_disk(/*is_commit_recorded=*/false));
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(DamagedLastCommit, IsNoRollbackAfterASecond) {
  confirm_damaged_disk(/*is_commit_recorded=*/true).IgnoreError();
  EXPECT_NE(read_value(1), 1);
}

// Without a manager, a copy of the first replica's disk has resumed at its address, and has stored the value 2 together
// with the second replica. The parameter is whether the operator has confirmed the copy.
class ResumedCopy : public TwoCopies, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    TwoCopies::SetUp();
    stop_voters_outside_the_shard(3);
    switch_host(*replicas_[0]);
    if (GetParam()) ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
    cluster_.advance_time(20s);
    write_to_replicas_only(2);
    replicas_[1]->crash();
  }
};

INSTANTIATE_TEST_SUITE_P(Confirmation, ResumedCopy, testing::Bool());

TEST_P(ResumedCopy, SupersedesTheOriginalForANewGateway) {
  switch_host(*replicas_[0]);
  expect_wait_for_second_replica();
  cluster_.advance_time(20s);
  replicas_[1]->crash();
  EXPECT_EQ(read_value(1), 2);
}

TEST_P(ResumedCopy, SupersedesTheOriginalWithinAnEpoch) {
  switch_host(*replicas_[0]);
  cluster_.advance_time(5s);
  cluster_.get_gateways()[0].get_process().resume();
  EXPECT_EQ(read_value(), std::nullopt);
}

TEST_P(ResumedCopy, SupersedesTheOriginalAfterAnotherOwnersFenceOfTheSameEpoch) {
  const uint64_t epoch = send_fence(config_.replicas(0), 0).value().epoch();
  switch_host(*replicas_[0]);
  ASSERT_TRUE(send_fence(config_.replicas(0), epoch).value().is_granted());
  ASSERT_OK(send_fence(config_.standbys(0), 0));
  cluster_.advance_time(5s);
  cluster_.get_gateways()[0].get_process().resume();
  EXPECT_EQ(read_value(), std::nullopt);
}

TEST_P(ResumedCopy, SupersedesTheOriginalThatAManagerReadmits) {
  switch_host(*replicas_[0]);
  start_servers_except(*replicas_[1]);
  EXPECT_FALSE(wait_for_convergence());
  expect_wait_for_second_replica();
  EXPECT_TRUE(wait_for_convergence());
}

TEST_P(ResumedCopy, LeavesTheLossOfItsWritesToTheOperator) {
  switch_host(*replicas_[0]);
  start_servers_except(*replicas_[1]);
  cluster_.advance_time(20s);
  ASSERT_OK(cluster_.remove_all_identities(replicas_[1]->get_name()));
  EXPECT_EQ(read_value(1), std::nullopt);
  ASSERT_OK(cluster_.recover());
  EXPECT_TRUE(wait_for_convergence());
  EXPECT_EQ(read_value(1), 1);
}

class ThreeCopies : public DiskCopyTest {
 protected:
  ThreeCopies() : DiskCopyTest(9, 3) {}

  // Gateway 1 stays with them.
  void isolate_two_replicas() {
    cluster_.get_network().isolate(
        {&replicas_[0]->get_process(), &replicas_[1]->get_process(), &cluster_.get_gateways()[1].get_process()});
  }

  // A clone of the first replica starts on the side of the third.
  void start_clone_behind_partition() {
    ASSERT_EQ(read_value(1), 1);
    isolate_two_replicas();
    start_clone(*replicas_[0]);
    cluster_.advance_time(10s);
  }
};

TEST_F(ThreeCopies, CloneWaitsWhileItsOriginalMayBeInAMajority) {
  start_clone_behind_partition();
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(), Contains(HasSubstr("may be a clone")));
  EXPECT_EQ(read_value(1), 1);
  replicas_[0]->crash();
  cluster_.get_network().heal_all();
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_OK(write_value(3));
}

TEST_F(ThreeCopies, CloneWithTheHostRecordWaitsOnAHostWithAnotherName) {
  ASSERT_EQ(read_value(1), 1);
  isolate_two_replicas();
  SimulatedServer& clone = start_clone(*replicas_[0]);
  clone.crash(CrashKind::kPowerLoss);
  clone.restore_host(replicas_[0]->copy_host());
  ++clone.get_options().host_id;
  start_server(clone);
  cluster_.advance_time(10s);
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(ThreeCopies, CloneOfAWholeHostWaitsAtAnotherAddress) {
  ASSERT_EQ(read_value(1), 1);
  isolate_two_replicas();
  SimulatedServer& clone = start_clone(*replicas_[0]);
  clone.crash(CrashKind::kPowerLoss);
  clone.restore_host(replicas_[0]->copy_host());
  start_server(clone);
  ASSERT_EQ(clone.get_instance()->get_ref().host_record_id(), replicas_[0]->get_instance()->get_ref().host_record_id());
  cluster_.advance_time(10s);
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_EQ(read_value(1), 1);
}

// Assumption A1 of docs/guarantees.md. The value 2 is acknowledged, so a correct read returns it or fails.
TEST_F(ThreeCopies, KnownIssueCloneOfAWholeHostAtItsAddressLosesAWrite) {
  ASSERT_EQ(read_value(1), 1);
  cluster_.get_gateways()[1].get_process().pause();
  replicas_[2]->crash();
  switch_host(*replicas_[0]);
  ASSERT_OK(write_value(2));
  for (SimulatedServer& server : cluster_.get_servers()) server.crash();
  cluster_.get_gateways()[0].crash();
  switch_host(*replicas_[0]);
  start_server(*replicas_[2]);
  cluster_.get_gateways()[1].get_process().resume();
  EXPECT_EQ(read_value(1), 1);
}

enum class HostChange { kAddress, kHostName, kLostRecord };

// The first replica reboots after a change that makes it a possible clone.
class PossibleClone : public ThreeCopies, public testing::WithParamInterface<HostChange> {
 protected:
  void SetUp() override {
    ThreeCopies::SetUp();
    replicas_[0]->get_options().host_id = 1;
    restart_at_path(*replicas_[0], "");
    ASSERT_TRUE(wait_for_convergence());
  }

  void reboot_after_change() {
    SimulatedServer& server = *replicas_[0];
    server.crash(CrashKind::kPowerLoss);
    if (GetParam() == HostChange::kAddress) server.get_options().listen_address = "moved:7000";
    if (GetParam() == HostChange::kHostName) server.get_options().host_id = 2;
    if (GetParam() == HostChange::kLostRecord) server.restore_host({server.get_device().get_image()});
    start_server(server);
  }

  // The manager still takes the second replica for reachable when it suspends the first.
  void suspend_and_stop_second_replica() {
    replicas_[1]->get_device().set_stalled(true);
    reboot_after_change();
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return cluster_.get_pool_layout(pool_id_).shards(0).replicas(0).incarnation() == 0; }, 10s));
    replicas_[1]->crash();
  }

  void expect_wait_for_one_confirmation() {
    EXPECT_EQ(read_value(), std::nullopt);
    const Result<proto::PoolStatus> status = cluster_.run_task(cluster_.get_admin().get_pool("db"));
    ASSERT_OK(status.status());
    EXPECT_THAT(status->reasons(), Contains(HasSubstr("server confirm")));
    ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
    EXPECT_EQ(read_value(), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Changes, PossibleClone,
                         testing::Values(HostChange::kAddress, HostChange::kHostName, HostChange::kLostRecord));

TEST_P(PossibleClone, ServesBesideAnAbsentReplicaOnceConfirmed) {
  replicas_[1]->crash();
  reboot_after_change();
  expect_wait_for_one_confirmation();
  EXPECT_OK(write_value(2));
}

TEST_P(PossibleClone, ServesWithoutAManagerOnceConfirmed) {
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (&server != replicas_[0] && &server != replicas_[2]) server.crash();
  }
  reboot_after_change();
  expect_wait_for_one_confirmation();
}

TEST_P(PossibleClone, ServesAfterItsSuspensionOnceConfirmed) {
  ASSERT_NO_FATAL_FAILURE(suspend_and_stop_second_replica());
  standby_->crash();
  expect_wait_for_one_confirmation();
}

TEST_P(PossibleClone, ServesAfterARestartInItsSuspensionOnceConfirmed) {
  ASSERT_NO_FATAL_FAILURE(suspend_and_stop_second_replica());
  restart_at_path(*replicas_[0], "");
  expect_wait_for_one_confirmation();
}

TEST_F(ThreeCopies, ConfirmationDoesNotCoverADiskThatLacksTheLatestIncarnation) {
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  start_server(*replicas_[0]);
  ASSERT_TRUE(wait_for_convergence());
  replicas_[1]->crash();
  replicas_[0]->crash(CrashKind::kPowerLoss);
  replicas_[0]->restore_host({image});
  start_server(*replicas_[0]);
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  EXPECT_EQ(read_value(), std::nullopt);
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(), Contains(HasSubstr("at its former address")));
}

// A clone may first start with its original's settings.
TEST_F(ThreeCopies, RestartAtAnotherAddressAfterAnUnseenRebootMayBeAClone) {
  replicas_[1]->crash();
  const PartitionId partition_id = cluster_.get_network().isolate({&replicas_[0]->get_process()});
  replicas_[0]->crash(CrashKind::kPowerLoss);
  start_server(*replicas_[0]);
  cluster_.advance_time(2s);
  replicas_[0]->get_options().listen_address = "moved:7000";
  restart_at_path(*replicas_[0], "");
  cluster_.get_network().heal(partition_id);
  EXPECT_FALSE(write_value(2).ok());
}

TEST_F(ThreeCopies, NamesakeOfAnAbsentReplicaAdmitsNoClone) {
  start_clone_behind_partition();
  start_namesake(*replicas_[1], *replicas_[2]);
  cluster_.advance_time(30s);
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(ThreeCopies, NamesakesOfASilentMajorityPermitNoUnforcedDeletion) {
  cluster_.get_network().isolate({&replicas_[0]->get_process(), &replicas_[1]->get_process()});
  for (const size_t index : {0, 1}) start_namesake(*replicas_[index], *replicas_[2]);
  cluster_.advance_time(1min);
  EXPECT_THAT(cluster_.run_task(cluster_.get_admin().delete_volume("db", kDefaultVolumeName)),
              has_error(absl::StatusCode::kFailedPrecondition, replicas_[0]->get_name()));
}

TEST_F(ThreeCopies, NamesakesOfAllReplicasPermitNoUnforcedPoolDeletion) {
  cluster_.get_network().isolate({&replicas_[0]->get_process(), &replicas_[1]->get_process()});
  for (const size_t index : {0, 1}) start_namesake(*replicas_[index], *standby_);
  cluster_.advance_time(1min);
  cluster_.get_network().isolate({&replicas_[2]->get_process()});
  start_namesake(*replicas_[2], *standby_);
  cluster_.advance_time(1min);
  EXPECT_THAT(cluster_.run_task(cluster_.get_admin().delete_pool("db")),
              has_error(absl::StatusCode::kFailedPrecondition, replicas_[0]->get_name()));
}

TEST_F(ThreeCopies, CopyWithoutTheHostRecordOnAnIdenticalHostWaitsForTheOtherReplicas) {
  replicas_[1]->crash();
  switch_host(*replicas_[0], /*copies_host_record=*/false);
  cluster_.advance_time(10s);
  restart_at_path(*replicas_[0], "");
  EXPECT_FALSE(write_value(2).ok());
  reboot_server(*replicas_[0]);
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(), Contains(HasSubstr("without its host record")));
  start_server(*replicas_[1]);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_OK(write_value(3));
}

TEST_F(ThreeCopies, DetectsACopyThatPassesWithoutTheHostRecord) {
  const auto planted_bug = enable_planted_bug("server.ignore_missing_host_record");
  replicas_[1]->crash();
  switch_host(*replicas_[0], /*copies_host_record=*/false);
  EXPECT_OK(write_value(2));
}

TEST_F(ThreeCopies, OriginalWaitsAfterItsCopyWasAdmittedOnAnIdenticalHost) {
  switch_host(*replicas_[0], /*copies_host_record=*/false);
  ASSERT_TRUE(wait_for_convergence());
  replicas_[1]->crash();
  switch_host(*replicas_[0]);
  EXPECT_FALSE(write_value(2).ok());
}

TEST_F(ThreeCopies, RebootAfterMovesAndCopiesWithinTheHostIsNoClone) {
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  restart_at_path(*replicas_[0], "copy");
  ASSERT_TRUE(wait_for_convergence());
  restart_at_path(*replicas_[0], "moved", image);
  ASSERT_TRUE(wait_for_convergence());
  replicas_[1]->crash();
  reboot_server(*replicas_[0]);
  EXPECT_OK(write_value(2));
}

TEST_F(ThreeCopies, RestartWithoutTheHostRecordIsNoClone) {
  replicas_[1]->crash();
  replicas_[0]->restore_host({stop_and_copy_disk(*replicas_[0])});
  start_server(*replicas_[0]);
  reboot_server(*replicas_[0]);
  EXPECT_OK(write_value(2));
}

TEST_F(ThreeCopies, AllServersLoseTheirHostRecordsInOneReboot) {
  for (SimulatedServer& server : cluster_.get_servers()) reboot_without_host_record(server);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ThreeCopies, DetectsACloneThatIsAdmittedAtOnce) {
  const auto planted_bug = enable_planted_bug("pool.admit_clone_at_once");
  start_clone_behind_partition();
  ASSERT_OK(write_value(2));
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(ThreeCopies, CopyThatTakesTheAddressOnAnotherHostWaitsForTheOtherReplicas) {
  replicas_[0]->get_options().host_id = 1;
  restart_at_path(*replicas_[0], "");
  ASSERT_TRUE(wait_for_convergence());
  replicas_[1]->crash();
  replicas_[0]->get_options().host_id = 2;
  reboot_server(*replicas_[0]);
  cluster_.advance_time(10s);
  EXPECT_FALSE(write_value(2).ok());
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(), Contains(HasSubstr("on another host")));
  start_server(*replicas_[1]);
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_OK(write_value(3));
}

TEST_F(ThreeCopies, AllServersRebootAtNewAddresses) {
  for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (&server != &cluster_.get_servers().front()) server.get_options().listen_address = server.get_name() + ":7001";
    server.start();
  }
  ASSERT_TRUE(wait_for_convergence());
  EXPECT_EQ(read_value(), 1);
}

// Every server is a voter.
class ThreeServers : public DiskCopyTest {
 protected:
  ThreeServers() : DiskCopyTest(3, 3) {}

  [[nodiscard]] bool has_manager_after(Duration delay) {
    cluster_.advance_time(delay);
    return cluster_.find_manager(pool_id_) != nullptr;
  }

  [[nodiscard]] std::string get_reasons(const SimulatedServer& voter) const {
    return fmt::to_string(fmt::join(voter.get_instance()->get_pool_status(pool_id_)->reasons(), " | "));
  }
};

TEST_F(ThreeServers, BackupDoesNotVoteAfterTheDiskWasConfirmedAtAnotherPath) {
  replicas_[2]->crash();
  const DiskImage image = stop_and_copy_disk(*replicas_[0]);
  restart_at_path(*replicas_[0], "renamed");
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  ASSERT_TRUE(has_manager_after(10s));
  replicas_[1]->crash();
  restart_at_path(*replicas_[0], "", image);
  start_server(*replicas_[2]);
  EXPECT_FALSE(has_manager_after(30s));
}

TEST_F(ThreeServers, VoterOnAnotherHostCommitsOnlyOnceConfirmed) {
  replicas_[2]->crash();
  replicas_[0]->crash();
  cluster_.advance_time(10s);
  SimulatedServer& moved = start_clone(*replicas_[0]);
  EXPECT_FALSE(has_manager_after(30s));
  EXPECT_THAT(get_reasons(*replicas_[1]), HasSubstr("server confirm"));
  ASSERT_OK(moved.get_instance()->confirm_disk());
  EXPECT_EQ(read_value(), 1);
  EXPECT_TRUE(replicas_[1]->find_group(consensus::GroupId{to_number(pool_id_)})->is_leader() ||
              moved.find_group(consensus::GroupId{to_number(pool_id_)})->is_leader());
  start_server(*replicas_[2]);
  EXPECT_TRUE(has_manager_after(10s));
}

TEST_F(ThreeServers, VoterOnAnotherHostNeedsNoConfirmationOnceTheAbsentVoterReturns) {
  replicas_[2]->crash();
  replicas_[0]->crash();
  cluster_.advance_time(10s);
  start_clone(*replicas_[0]);
  EXPECT_FALSE(has_manager_after(30s));
  start_server(*replicas_[2]);
  EXPECT_TRUE(has_manager_after(10s));
}

TEST_F(ThreeServers, ManagerThatCannotCommitStepsDownAndTheStatusAdvisesAConfirmation) {
  const std::vector<SimulatedServer*> voters = list_voters(cluster_, pool_id_);
  voters[1]->crash();
  cluster_.advance_time(8s);
  reboot_server(*voters[2]);
  for (int second = 0; second < 20; ++second) {
    cluster_.advance_time(1s);
    if (second > 2) EXPECT_THAT(get_reasons(*voters[0]), Not(HasSubstr("server remove")));
  }
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
  for (const SimulatedServer* voter : {voters[0], voters[2]}) {
    EXPECT_THAT(get_reasons(*voter), AllOf(HasSubstr("server confirm"), HasSubstr(voters[2]->get_name())));
  }
  ASSERT_OK(voters[2]->get_instance()->confirm_disk());
  EXPECT_TRUE(has_manager_after(5s));
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ThreeServers, NamesakeAtANewAddressReplacesAVoterOnlyAfterARecovery) {
  for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  SimulatedServer& erased = cluster_.get_servers().back();
  erased.get_device().restore_image({});
  erased.get_options().listen_address = erased.get_name() + ":7001";
  for (SimulatedServer& server : cluster_.get_servers()) server.start();
  EXPECT_FALSE(has_manager_after(40s));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_server(erased.get_name())));
  EXPECT_FALSE(has_manager_after(40s));
  ASSERT_OK(cluster_.recover());
  EXPECT_TRUE(has_manager_after(40s));
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ThreeServers, NamesakeThatTakesTheAddressOnAnotherHostReplacesAVoterOnlyAfterARecovery) {
  SimulatedServer& replaced = cluster_.get_servers().back();
  for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  replaced.get_device().restore_image({});
  ++replaced.get_options().host_id;
  for (SimulatedServer& server : cluster_.get_servers()) server.start();
  EXPECT_FALSE(has_manager_after(40s));
  ASSERT_OK(remove_and_recover(cluster_, {replaced.get_name()}));
  EXPECT_TRUE(has_manager_after(40s));
}

TEST_F(ThreeServers, NamesakeOfAnAbsentVoterAdmitsNoClone) {
  replicas_[2]->crash();
  replicas_[0]->crash();
  cluster_.advance_time(10s);
  start_clone(*replicas_[0]);
  start_namesake(*replicas_[2], *replicas_[1]);
  EXPECT_FALSE(has_manager_after(1min));
}

TEST_F(ThreeServers, NamesakesDoNotAnswerTheSearchOfAnOldDisk) {
  const consensus::GroupId group_id = cluster_.get_directory_group_id();
  const auto& images = cluster_.get_log_monitor().get_sole_voter_images();
  const auto first = std::ranges::find(images, group_id, &LogMonitor::SoleVoterImage::group_id);
  SimulatedServer& founder = *first->server;
  for (SimulatedServer* server : replicas_) server->crash(CrashKind::kPowerLoss);
  founder.restore_host(first->image);
  start_server(founder);
  for (SimulatedServer* server : replicas_) {
    if (server != &founder) start_namesake(*server, founder);
  }
  cluster_.advance_time(1min);
  EXPECT_FALSE(founder.find_group(group_id)->is_leader());
}

TEST_F(ThreeServers, ConfirmedVotersAtNewAddressesDoNotWaitForAReplacedDisk) {
  for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  cluster_.get_servers().back().get_device().restore_image({});
  for (const size_t index : {1, 2}) {
    SimulatedServer& server = cluster_.get_servers()[index];
    server.get_options().listen_address = server.get_name() + ":7001";
  }
  for (SimulatedServer& server : cluster_.get_servers()) server.start();
  ASSERT_FALSE(has_manager_after(40s));
  for (const size_t index : {0, 1}) ASSERT_OK(cluster_.get_servers()[index].get_instance()->confirm_disk());
  EXPECT_TRUE(has_manager_after(40s));
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ThreeServers, StatusAdvisesAConfirmationOfVotersAtNewAddresses) {
  for (SimulatedServer* server : replicas_) server->crash(CrashKind::kPowerLoss);
  for (const size_t index : {0, 1}) {
    replicas_[index]->get_options().listen_address = replicas_[index]->get_name() + ":7001";
    replicas_[index]->get_options().join_addresses = {replicas_[0]->get_options().listen_address};
    start_server(*replicas_[index]);
  }
  cluster_.refresh_join_addresses();
  cluster_.advance_time(20s);
  const Result<proto::PoolStatus> status = cluster_.run_task(cluster_.get_admin().get_pool("db"));
  ASSERT_OK(status.status());
  EXPECT_THAT(status->reasons(), Contains(HasSubstr("server confirm")));
}

TEST_F(ThreeServers, ConfirmedReplicaServesWithoutALinkToAPeer) {
  replicas_[2]->crash();
  ASSERT_NO_FATAL_FAILURE(confirm_first_replica_without_links());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ThreeServers, FailedStartsKeepTheEvidence) {
  SimulatedServer& server = *replicas_[0];
  const Incarnation incarnation = server.get_instance()->get_incarnation();
  server.crash();
  for (int count = 0; count < 40; ++count) {
    server.start();
    auto listener = server.get_process().get_network().listen(server.get_options().listen_address, [](auto&&...) {});
    ASSERT_OK(listener.status());
    cluster_.advance_time(100ms);
    ASSERT_FALSE(server.is_serving());
    listener->reset();
    server.crash();
  }
  start_server(server);
  EXPECT_TRUE(continues_incarnation(get_evidence(server), incarnation));
}

TEST_F(ThreeServers, DrainNamesTheShortfallOfVoters) {
  ASSERT_OK(set_drain(cluster_, *replicas_[0]));
  const auto get_reason = [&] {
    cluster_.advance_time(5s);
    return cluster_.run_task(cluster_.get_admin().get_drain_status(replicas_[0]->get_name()))->voter_blocked_reason();
  };
  EXPECT_THAT(get_reason(), HasSubstr("add or restore 1"));
  cluster_.add_server(replicas_[1]->get_rack());
  EXPECT_EQ(get_reason(), "");
}

TEST_F(ThreeServers, DisksThatReturnToTheirFirstPathAreNotOld) {
  for (const char* device_path : {"renamed", ""}) {
    for (SimulatedServer* server : replicas_) server->crash();
    for (SimulatedServer* server : replicas_) restart_at_path(*server, device_path);
    ASSERT_TRUE(wait_for_convergence());
    EXPECT_EQ(read_value(), 1);
  }
  for (const SimulatedServer* server : replicas_) EXPECT_FALSE(get_evidence(*server).is_rolled_back());
}

TEST_F(ThreeServers, DiskThatReturnsToItsFirstPathForgetsTheFencesThere) {
  for (const char* device_path : {"renamed", ""}) {
    for (SimulatedServer* server : replicas_) server->crash();
    restart_at_path(*replicas_[0], device_path);
  }
  ASSERT_OK(replicas_[0]->get_instance()->confirm_disk());
  const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
  replication::ReplicaHost& host = replicas_[0]->get_instance()->get_replica_host();
  host.apply_config(config);
  EXPECT_EQ(host.get_status(GrantId{config.replicas(0).grant_id()})->config_number, 0);
}

class OneServer : public DiskCopyTest {
 protected:
  OneServer() : DiskCopyTest(1, 1) {}
};

TEST_F(OneServer, ServesARestoredDiskOnlyOnceItsHostRecordIsDeleted) {
  SimulatedServer& server = *replicas_[0];
  const DiskImage image = server.get_device().get_image();
  ASSERT_OK(write_value(2));
  cluster_.advance_time(2s);
  server.crash(CrashKind::kPowerLoss);
  server.get_device().restore_image(image);
  for (int reboot_count = 0; reboot_count < 2; ++reboot_count) {
    reboot_server(server);
    EXPECT_EQ(read_value(1), std::nullopt);
  }
  reboot_without_host_record(server);
  cluster_.advance_time(5s);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().confirm_running_servers()));
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(OneServer, DetectsARollbackWithAFullMetadataMap) {
  SimulatedServer& server = *replicas_[0];
  const DiskImage image = stop_and_copy_disk(server);
  start_server(server);
  ASSERT_OK(write_value(2));
  int key_count = 0;
  for (size_t value_bytes = 32 * kKiB; value_bytes > 0;) {
    std::vector<store::MetadataChange> changes = {{fmt::format("{}", key_count++), std::string(value_bytes, 'x')}};
    if (!cluster_.run_task(server.get_instance()->get_store().commit_metadata(changes)).ok()) value_bytes /= 2;
  }
  for (int count = 0; count < 10; ++count) {
    const Incarnation previous = server.get_instance()->get_incarnation();
    restart_at_path(server, "");
    EXPECT_TRUE(continues_incarnation(get_evidence(server), previous));
  }
  restart_at_path(server, "", image);
  EXPECT_TRUE(get_evidence(server).is_rolled_back());
}

}  // namespace
}  // namespace fedpool::simulation
