// The plan of `cluster recover`, its scope and its repetition.

#include "admin/cluster_recovery.h"

#include "base/server_ref.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using Names = std::vector<std::string>;

void destroy_and_remove(LoadedCluster& cluster, const Names& names) {
  for (const std::string& name : names) cluster.get_server(name).crash(CrashKind::kPowerLoss);
  cluster.advance_time(10s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers(names)));
}

// The three remaining voters are a majority, but one has no log, and cannot recover without the lost ones.
TEST(VoterWithoutAReplica, LetsTheRecoveryRebuildItsGroup) {
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1});
  cluster.advance_time(20s);
  SimulatedServer& outdated = cluster.get_server("server-2");
  const DiskImage image = outdated.get_device().get_image();
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 5});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  cluster.advance_time(20s);
  outdated.crash(CrashKind::kPowerLoss);
  outdated.get_device().restore_image(image);
  destroy_and_remove(cluster, {"server-3", "server-4"});
  outdated.start();
  cluster.advance_time(1min);
  ASSERT_EQ(cluster.find_manager(pool_id), nullptr);
  ASSERT_OK(cluster.recover());
  EXPECT_NE(cluster.find_manager(pool_id), nullptr);
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

// Two pools and the directory have lost two of their three racks.
class TwoLostRacks : public testing::Test {
 protected:
  TwoLostRacks() {
    for (const PoolId pool_id : {first_id_, second_id_}) EXPECT_OK(cluster_.write_block(pool_id, 0, make_block(7)));
    EXPECT_OK(cluster_.run_task(cluster_.get_admin().issue_credential("db", "guest")));
    cluster_.advance_time(10s);
    destroy_and_remove(cluster_, {"server-1", "server-2"});
  }

  Block read_block(PoolId pool_id) { return cluster_.read_block(pool_id, 0).value_or(Block()); }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId first_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100});
  PoolId second_id_ = cluster_.create_pool({.name = "logs", .capacity_bytes = kMiB, .iops = 100});
};

TEST_F(TwoLostRacks, PlanNamesWhatIsLostAndWhatRemainsAndChangesNothing) {
  const proto::RecoveryPlan plan = cluster_.plan_recovery("db").value();
  EXPECT_EQ(plan.lost_servers_size(), 2);
  EXPECT_EQ(plan.directory().lost_voters_size(), 2);
  ASSERT_EQ(plan.pools_size(), 1);
  const proto::PoolRecovery& pool = plan.pools(0);
  EXPECT_EQ(pool.target().copies(), 3);
  EXPECT_EQ(pool.volumes().at(0).name(), kDefaultVolumeName);
  EXPECT_THAT(pool.credential_identities(), testing::ElementsAre("db+guest"));
  EXPECT_EQ(pool.shards().at(0).remaining_members().at(0).name(), "server-0");
  EXPECT_FALSE(pool.shards(0).may_lack_known_writes());
  cluster_.advance_time(5min);
  EXPECT_EQ(cluster_.plan_recovery("db").value().plan_id(), plan.plan_id());
  EXPECT_EQ(read_block(first_id_), Block());
  EXPECT_THAT(cluster_.plan_recovery("other"), has_error(StatusCode::kNotFound));
}

TEST_F(TwoLostRacks, OneRunRecoversEverythingAlsoAfterAReboot) {
  reboot_server(cluster_.get_server("server-0"));
  cluster_.advance_time(5s);
  ASSERT_OK(cluster_.recover());
  for (const PoolId pool_id : {first_id_, second_id_}) EXPECT_EQ(read_block(pool_id), make_block(7));
  EXPECT_EQ(cluster_.plan_recovery().value().plan_id(), 0);
}

TEST_F(TwoLostRacks, RebootOfTheOnlyReplicaAfterTheRecoveryGetsAnotherPlan) {
  ASSERT_OK(cluster_.recover());
  cluster_.advance_time(10s);
  reboot_server(cluster_.get_server("server-0"));
  cluster_.advance_time(20s);
  EXPECT_EQ(cluster_.plan_recovery().value().pools_size(), 2);
  ASSERT_OK(cluster_.recover());
  for (const PoolId pool_id : {first_id_, second_id_}) EXPECT_EQ(read_block(pool_id), make_block(7));
}

TEST_F(TwoLostRacks, PlanOfOnePoolLeavesTheOtherAlone) {
  const proto::RecoveryPlan plan = cluster_.plan_recovery("db").value();
  EXPECT_THAT(cluster_.confirm_recovery(plan), has_error(StatusCode::kFailedPrecondition, "does not match"));
  ASSERT_OK(cluster_.confirm_recovery(plan, "db"));
  cluster_.advance_time(5min);
  EXPECT_EQ(read_block(first_id_), make_block(7));
  EXPECT_EQ(cluster_.find_manager(second_id_), nullptr);
  EXPECT_EQ(read_block(second_id_), Block());
  ASSERT_OK(cluster_.recover());
  EXPECT_EQ(read_block(second_id_), make_block(7));
}

// The parameter is the time after which the command and the surviving server crash.
class InterruptedRecovery : public TwoLostRacks, public testing::WithParamInterface<int> {};

TEST_P(InterruptedRecovery, ContinuesUnderTheSamePlanId) {
  const proto::RecoveryPlan plan = cluster_.plan_recovery().value();
  EXPECT_THAT(cluster_.confirm_recovery(plan, "db"), has_error(StatusCode::kFailedPrecondition));
  SimulatedServer& survivor = cluster_.get_server("server-0");
  TaskScope command;
  command.spawn([&]() -> Task<> { (co_await cluster_.get_admin().recover_cluster("", plan.plan_id())).IgnoreError(); });
  const auto is_fenced = [&] {
    return survivor.get_instance()->get_membership().is_fenced(get_server_id(plan.lost_servers(0)));
  };
  ASSERT_TRUE(cluster_.wait_until(is_fenced, 1min));
  // The last state of the recovery, after which nothing remains to be repeated.
  std::ignore = cluster_.wait_until(
      [&] {
        return !cluster_.get_pool_layout(second_id_).shards().empty() &&
               cluster_.get_pool_layout(second_id_).shards(0).replicas_size() == 1;
      },
      GetParam() * 1s);
  ASSERT_FALSE(command.is_empty());
  command.cancel_all();
  reboot_server(survivor);
  cluster_.advance_time(10s);
  ASSERT_OK(cluster_.confirm_recovery(plan));
  for (const PoolId pool_id : {first_id_, second_id_}) EXPECT_EQ(read_block(pool_id), make_block(7));
}

INSTANTIATE_TEST_SUITE_P(Seconds, InterruptedRecovery, testing::Range(0, 100, 7));

// The parameter says whether the planted bug is enabled.
class LaterLoss : public testing::TestWithParam<bool> {};

TEST_P(LaterLoss, NeedsAPlanOfItsOwn) {
  const auto bug = GetParam() ? std::optional(enable_planted_bug("recovery.plan_covers_later_losses")) : std::nullopt;
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  const auto destroy_two_replicas = [&] {
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 2min));
    const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
    destroy_and_remove(cluster, {config.replicas(0).server().name(), config.replicas(1).server().name()});
  };
  destroy_two_replicas();
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  {
    // An interrupted command leaves its plan on the servers.
    TaskScope command;
    command.spawn(
        [&]() -> Task<> { (co_await cluster.get_admin().recover_cluster("", plan.plan_id())).IgnoreError(); });
    ASSERT_TRUE(
        cluster.wait_until([&] { return cluster.get_pool_layout(pool_id).shards(0).has_lost_majority(); }, 2min, 0s));
  }
  destroy_two_replicas();
  cluster.advance_time(5min);
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  EXPECT_EQ(cluster.confirm_recovery(plan).ok(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutBug, LaterLoss, testing::Bool());

// The parameter says whether the planted bug is enabled.
class UnnamedHolder : public testing::TestWithParam<bool> {};

// The survivor has missed the repair of its replica onto a server of its own rack, which is silent during the plan.
TEST_P(UnnamedHolder, BlocksTheRecoveryFromFewerLostRacksThanCopies) {
  const auto bug = GetParam() ? std::optional(enable_planted_bug("recovery.ignore_unnamed_holders")) : std::nullopt;
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(10s);
  SimulatedServer& survivor = cluster.get_server("server-0");
  survivor.crash();
  SimulatedServer& holder = cluster.add_server(survivor.get_rack());
  cluster.advance_time(1min);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  for (const char* name : {"server-1", "server-2"}) cluster.get_server(name).crash();
  cluster.get_gateways().front().crash();
  // The survivor hears of the holder by gossip, and of nothing else.
  holder.crash();
  SimulatedServer& bystander = cluster.add_server("rack-3");
  bystander.crash();
  bystander.get_options().join_addresses = {survivor.get_options().listen_address, holder.get_options().listen_address};
  holder.start();
  bystander.start();
  cluster.advance_time(20s);
  holder.crash();
  survivor.get_options().join_addresses = {bystander.get_options().listen_address};
  survivor.start();
  cluster.advance_time(1min);
  cluster.refresh_join_addresses();
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({"server-1", "server-2"})));
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  ASSERT_EQ(plan.pools().empty(), !GetParam());
  if (GetParam()) return;
  EXPECT_THAT(plan.blocked(), testing::Contains(testing::Property(&proto::BlockedRecovery::pool_name, "db")));
  holder.start();
  cluster.advance_time(30s);
  ASSERT_OK(cluster.recover());
  cluster.add_gateway();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(2));
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutBug, UnnamedHolder, testing::Bool());

// server-3 takes over the survivor's replica, and a write. Then two racks are destroyed, and server-3 only stops.
class StoppedHolder : public testing::Test {
 protected:
  void miss_repair(uint32_t first_copy_count) {
    ASSERT_OK(set_drain(cluster_, holder_));
    PoolOptions options{.capacity_bytes = kMiB, .iops = 100, .copy_count = first_copy_count};
    pool_id_ = cluster_.create_pool(options);
    ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(30s);
    SimulatedServer& survivor = cluster_.get_server(cluster_.get_pool_status(pool_id_).members(0));
    std::erase(destroyed_names_, survivor.get_name());
    survivor.crash();
    cluster_.advance_time(10s);
    ASSERT_OK(set_drain(cluster_, holder_, false));
    options.copy_count = 3;
    ASSERT_OK(set_target(cluster_, options));
    cluster_.advance_time(1min);
    ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(2)));
    cluster_.get_gateways().front().crash();
    holder_.crash();
    for (const std::string& name : destroyed_names_) cluster_.get_server(name).crash();
    survivor.start();
    destroy_and_remove(cluster_, destroyed_names_);
  }

  void expect_write_after_the_holder_returns() {
    holder_.start();
    cluster_.advance_time(30s);
    ASSERT_OK(cluster_.recover());
    cluster_.add_gateway();
    EXPECT_EQ(cluster_.read_block(pool_id_, 0, 1).value_or(Block()), make_block(2));
  }

  // Returns a plan that must list the removed holder, and report the loss.
  proto::RecoveryPlan plan_without_holder() {
    EXPECT_OK(cluster_.run_task(cluster_.get_admin().remove_servers({holder_.get_name()})));
    proto::RecoveryPlan plan = cluster_.plan_recovery().value();
    EXPECT_EQ(std::ranges::count(plan.lost_servers(), holder_id_, get_ref_id), 1);
    EXPECT_TRUE(plan.pools().at(0).shards().at(0).may_lack_writes());
    return plan;
  }

  static ServerId get_ref_id(const proto::ServerRef& server) { return get_server_id(server); }

  LoadedCluster cluster_{{.rack_count = 4, .servers_per_rack = 1}};
  SimulatedServer& holder_ = cluster_.get_server("server-3");
  ServerId holder_id_ = get_server_id(holder_.get_instance()->get_ref());
  Names destroyed_names_{"server-0", "server-1", "server-2"};
  PoolId pool_id_{};
};

TEST_F(StoppedHolder, BlocksThePlanAlthoughTheSurvivorKnowsOfOnlyTwoCopies) {
  ASSERT_NO_FATAL_FAILURE(miss_repair(2));
  const proto::RecoveryPlan plan = cluster_.plan_recovery().value();
  ASSERT_THAT(plan.pools(), testing::IsEmpty());
  EXPECT_THAT(admin::check_blocked_recoveries(plan), has_error(StatusCode::kFailedPrecondition, holder_.get_name()));
  expect_write_after_the_holder_returns();
}

TEST_F(StoppedHolder, KeepsItsWriteIfItIsRemovedAndReturnsBeforeTheConfirmation) {
  ASSERT_NO_FATAL_FAILURE(miss_repair(3));
  plan_without_holder();
  expect_write_after_the_holder_returns();
}

TEST_F(StoppedHolder, IsFencedByAPlanThatReportsTheLoss) {
  ASSERT_NO_FATAL_FAILURE(miss_repair(3));
  ASSERT_OK(cluster_.confirm_recovery(plan_without_holder()));
  for (const SimulatedServer& server : cluster_.get_servers())
    EXPECT_TRUE(!server.is_serving() || server.get_instance()->get_membership().is_fenced(holder_id_));
}

TEST(RecoveryPlan, OmitsAChangeThatOnlyTheLostServersStored) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  cluster.create_pool({.capacity_bytes = 2 * kMiB, .iops = 100, .volume_bytes = kMiB});
  cluster.get_server("server-0").crash();
  cluster.advance_time(20s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "second", kMiB)));
  for (const char* name : {"server-1", "server-2"}) cluster.get_server(name).crash();
  cluster.get_server("server-0").start();
  destroy_and_remove(cluster, {"server-1", "server-2"});
  cluster.advance_time(3min);
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_THAT(plan.pools().at(0).volumes(),
              testing::ElementsAre(testing::Property(&proto::VolumeStatus::name, kDefaultVolumeName)));
  EXPECT_THAT(admin::list_plan_warnings(plan), testing::Contains(testing::HasSubstr("only the lost servers")));
  for (const char* name : {"server-1", "server-2"}) cluster.get_server(name).start();
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.run_task(cluster.get_admin().list_volumes("db")).value().size(), 2);
}

TEST(RecoveryPlan, ReportsNoLostWritesBecauseOfAnUnrelatedRemovalInAThirdRack) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  cluster.add_server("rack-0");  // Becomes the standby.
  cluster.advance_time(30s);
  const std::string unrelated_name = cluster.add_server("rack-0").get_name();
  cluster.advance_time(10s);
  destroy_and_remove(cluster, {"server-1", "server-2", unrelated_name});
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_FALSE(plan.pools().at(0).shards().at(0).may_lack_known_writes());
  ASSERT_OK(cluster.confirm_recovery(plan));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(RecoveryPlan, ExcludesLostWritesIfTheVotersKeepTheirMajority) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  cluster.advance_time(20s);
  const proto::PoolStatus pool = cluster.get_pool_status(pool_id);
  destroy_and_remove(cluster, {pool.members(0), pool.members(1)});
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_FALSE(plan.pools().at(0).shards().at(0).may_lack_writes());
  ASSERT_OK(cluster.confirm_recovery(plan));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(RecoveryPlan, NamesTheSilentDirectoryVotersThatARebuildNeeds) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  const proto::PoolStatus pool = cluster.get_pool_status(pool_id);
  const std::vector<SimulatedServer*> directory_voters = list_voters(cluster, cluster.get_directory_group_id());
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  const auto is_holder = [&](SimulatedServer* server) {
    return std::ranges::count(pool.members(), server->get_name()) +
               std::ranges::count(pool.standbys(), server->get_name()) >
           0;
  };
  std::vector<SimulatedServer*> lost_servers = voters;
  std::ranges::sort(lost_servers, {},
                    [&](SimulatedServer* server) { return std::ranges::count(pool.members(), server->get_name()); });
  std::vector<std::string> lost_names;
  for (SimulatedServer* server : std::span(lost_servers).first(4)) lost_names.push_back(server->get_name());
  std::vector<SimulatedServer*> silent_servers;
  for (SimulatedServer* server : directory_voters) {
    if (!is_holder(server) && std::ranges::count(voters, server) == 0 && silent_servers.size() < 3)
      silent_servers.push_back(server);
  }
  ASSERT_EQ(silent_servers.size(), 3);
  for (SimulatedServer* server : silent_servers) server->crash();
  destroy_and_remove(cluster, lost_names);

  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_EQ(plan.pools_size(), 0);
  ASSERT_GE(plan.blocked_size(), 1);
  EXPECT_THAT(plan.blocked().rbegin()->server_names(), testing::Contains(silent_servers[0]->get_name()));
  for (SimulatedServer* server : silent_servers) server->start();
  cluster.advance_time(10s);
  ASSERT_OK(cluster.recover());
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(RecoveryPlan, IsEmptyWhileRepairsNeedNoOperator) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  destroy_and_remove(cluster, {"server-1"});
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_EQ(plan.plan_id(), 0);
  EXPECT_THAT(plan.lost_servers(), testing::IsEmpty());
}

TEST(RecoveryPlan, EndsTheWaitOfAnUnconfirmedVolumeDeletion) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  const proto::PoolStatus pool = cluster.get_pool_status(pool_id);
  destroy_and_remove(cluster, {pool.members(0), pool.members(1)});
  const auto delete_volume = [&] {
    return cluster.run_task(cluster.get_admin().delete_volume("db", kDefaultVolumeName, /*is_forced=*/true));
  };
  EXPECT_THAT(delete_volume(), has_error(StatusCode::kUnavailable, "fedpool cluster recover"));
  ASSERT_OK(cluster.recover());
  EXPECT_THAT(delete_volume(), has_error(StatusCode::kNotFound));
}

}  // namespace
}  // namespace fedpool::simulation
