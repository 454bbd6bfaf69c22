// Replicas whose config is outdated. LogMonitor aborts each of these tests if a group forks.

#include "base/test_hooks.h"
#include "replication/quorum.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using consensus::GroupId;

GroupId get_group_id(PoolId pool_id) { return GroupId{to_number(pool_id)}; }

void reboot_from_image(SimulatedServer& server, const HostImage& image) {
  server.crash(CrashKind::kPowerLoss);
  server.restore_host(image);
  server.start();
}

SimulatedServer& restore_founder(LoadedCluster& cluster, GroupId group_id) {
  const auto& images = cluster.get_log_monitor().get_sole_voter_images();
  const auto first = std::ranges::find(images, group_id, &LogMonitor::SoleVoterImage::group_id);
  reboot_from_image(*first->server, first->image);
  return *first->server;
}

void add_servers(LoadedCluster& cluster, int server_count) {
  for (int index = 0; index < server_count; ++index) cluster.add_server(fmt::format("new-rack-{}", index));
  cluster.refresh_join_addresses();
  cluster.advance_time(30s);
}

// Expects that only the six voters come to store the group, and that each follows its leader.
void expect_one_group(LoadedCluster& cluster, GroupId group_id, uint64_t rebuild_count = 0) {
  const auto has_converged = [&] {
    size_t replica_count = 0;
    for (const SimulatedServer& server : cluster.get_servers()) {
      const consensus::Group* group = server.find_group(group_id);
      if (group == nullptr) continue;
      if (!group->is_current() || group->get_rebuild_count() != rebuild_count) return false;
      ++replica_count;
    }
    return replica_count == 6;
  };
  EXPECT_TRUE(cluster.wait_until(has_converged, 3min, 1s));
}

TEST(Founder, OfTheDirectoryDoesNotLeadAloneWithItsFirstDiskImage) {
  LoadedCluster cluster;
  cluster.create_pool();
  const SimulatedServer& founder = restore_founder(cluster, cluster.get_directory_group_id());
  cluster.get_network().isolate({&founder.get_process()});
  cluster.advance_time(1min);
  EXPECT_FALSE(founder.find_group(cluster.get_directory_group_id())->is_leader());
  cluster.get_network().heal_all();
  expect_one_group(cluster, cluster.get_directory_group_id());
}

TEST(Founder, OfTheDirectoryOfALargeFleetDoesNotLeadAmongNewServers) {
  const LargeFleetMode large_fleet_mode;
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const SimulatedServer& founder = restore_founder(cluster, cluster.get_directory_group_id());
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &founder) server.pause();
  }
  add_servers(cluster, 4);
  EXPECT_FALSE(founder.find_group(cluster.get_directory_group_id())->is_leader());
  for (SimulatedServer& server : cluster.get_servers()) server.resume();
  expect_one_group(cluster, cluster.get_directory_group_id());
}

TEST(Founder, OfAPoolWithOneCopyDoesNotLeadAloneWithItsFirstDiskImage) {
  LoadedCluster cluster;
  const GroupId group_id = get_group_id(cluster.create_pool({.copy_count = 1}));
  const SimulatedServer& founder = restore_founder(cluster, group_id);
  cluster.get_network().isolate({&founder.get_process()});
  cluster.advance_time(1min);
  EXPECT_FALSE(founder.find_group(group_id)->is_leader());
  cluster.get_network().heal_all();
  expect_one_group(cluster, group_id);
}

// An old disk of its only voter would leave the pool's name and grants without a manager.
TEST(Founder, CreatesNoPoolWithOneCopyWhileNoOtherServerCanVote) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  for (const char* name : {"server-1", "server-2"}) ASSERT_OK(set_drain(cluster, cluster.get_server(name)));
  cluster.advance_time(10s);
  const auto outcome =
      cluster.run_task(cluster.get_admin().create_pool("db", PoolOptions{.copy_count = 1}.to_target()));
  EXPECT_THAT(outcome, has_error(absl::StatusCode::kAborted, "no second server"));
}

TEST(Founder, DoesNotReviveADeletedPool) {
  LoadedCluster cluster;
  const GroupId group_id = get_group_id(cluster.create_pool({.copy_count = 1}));
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.advance_time(5s);
  const SimulatedServer& founder = restore_founder(cluster, group_id);
  cluster.advance_time(30s);
  EXPECT_EQ(founder.find_group(group_id), nullptr);
}

TEST(Founder, OfAClusterWithOneServerLeadsAfterARestart) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.copy_count = 1});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  restart_server(cluster.get_servers().front());
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(Founder, OfAClusterThatHasGrownDoesNotLeadWithADiskThatIsKnownToBeOld) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  SimulatedServer& founder = cluster.get_servers().front();
  const HostImage image = founder.copy_host();
  add_servers(cluster, 5);
  cluster.get_network().isolate({&founder.get_process()});
  founder.crash();
  founder.restore_host(image);
  founder.start();
  cluster.advance_time(1min);
  EXPECT_FALSE(founder.find_group(cluster.get_directory_group_id())->is_leader());
  cluster.get_network().heal_all();
  expect_one_group(cluster, cluster.get_directory_group_id());
}

TEST(Founder, OfAClusterThatHasGrownDoesNotLeadAfterARestoreOfItsHost) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  SimulatedServer& founder = cluster.get_servers().front();
  const HostImage image = founder.copy_host();
  add_servers(cluster, 5);
  cluster.get_network().isolate({&founder.get_process()});
  reboot_from_image(founder, image);
  cluster.advance_time(1min);
  EXPECT_FALSE(founder.find_group(cluster.get_directory_group_id())->is_leader());
  cluster.get_network().heal_all();
  expect_one_group(cluster, cluster.get_directory_group_id());
}

TEST(Founder, OfAClusterWithOneServerLeadsAfterARebootOnceItsDiskIsConfirmed) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.copy_count = 1});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  reboot_server(cluster.get_servers().front());
  cluster.advance_time(1min);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().get_pool("db")).value().reasons(),
              testing::Contains(testing::HasSubstr("server confirm")));
  ASSERT_OK(cluster.run_task(cluster.get_admin().confirm_running_servers()));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 20s));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(Rebuild, SucceedsOnAServerThatHasCaughtUpWithAnOldDisk) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  SimulatedServer& survivor = cluster.get_servers().front();
  const HostImage image = survivor.copy_host();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  survivor.crash();
  survivor.restore_host(image);
  survivor.start();
  cluster.advance_time(30s);
  for (const char* name : {"server-1", "server-2"}) cluster.get_server(name).crash();
  ASSERT_OK(remove_and_recover(cluster, {"server-1", "server-2"}));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(Founder, WithAKnownOldDiskDoesNotLeadBesideAnEmptyServer) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  SimulatedServer& founder = cluster.get_servers().front();
  const HostImage image = founder.copy_host();
  add_servers(cluster, 5);
  const GroupId group_id = cluster.get_directory_group_id();
  founder.crash();
  SimulatedServer& empty_server = cluster.add_server("rack-9");
  empty_server.crash();
  cluster.get_network().isolate({&founder.get_process(), &empty_server.get_process()});
  empty_server.get_options().join_addresses = {founder.get_options().listen_address};
  founder.restore_host(image);
  founder.start();
  empty_server.start();
  cluster.advance_time(1min);
  EXPECT_FALSE(founder.find_group(group_id)->is_leader());
}

TEST(FormerVoter, DoesNotRebuildAGroupWhosePresentVotersAreUnreachable) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const std::array group_ids{cluster.get_directory_group_id(), get_group_id(cluster.create_pool())};
  SimulatedServer& former_voter = cluster.get_servers().front();
  former_voter.crash();
  add_servers(cluster, 11);
  for (const char* name : {"server-1", "server-2"}) ASSERT_OK(set_drain(cluster, cluster.get_server(name)));
  cluster.advance_time(30s);
  for (const char* name : {"server-1", "server-2"}) cluster.get_server(name).crash();
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({"server-1", "server-2"})));
  for (SimulatedServer& server : cluster.get_servers()) {
    former_voter.get_options().join_addresses.push_back(server.get_options().listen_address);
  }
  const HostImage image = former_voter.copy_host();
  for (const GroupId group_id : group_ids) {
    for (const SimulatedServer* voter : list_voters(cluster, group_id)) {
      cluster.get_network().partition({&former_voter.get_process()}, {&voter->get_process()});
    }
    reboot_from_image(former_voter, image);
    cluster.advance_time(1min);
    cluster.get_network().heal_all();
    expect_one_group(cluster, group_id);
  }
}

TEST(FormerVoters, ThatKnowOnlyEachOtherDeleteTheirReplicas) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  std::deque<SimulatedServer>& servers = cluster.get_servers();
  const std::array images{servers[0].copy_host(), servers[1].copy_host()};
  add_servers(cluster, 6);
  for (const size_t index : {0, 1, 2}) ASSERT_OK(set_drain(cluster, servers[index]));
  cluster.advance_time(30s);
  servers[2].crash();
  for (const size_t index : {0, 1}) reboot_from_image(servers[index], images.at(index));
  cluster.advance_time(1s);
  expect_one_group(cluster, cluster.get_directory_group_id());
  expect_one_group(cluster, get_group_id(pool_id));
}

TEST(FormerVoters, ThatHaveLostTheirTombstonesDoNotElectAnOldDisk) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  std::deque<SimulatedServer>& servers = cluster.get_servers();
  std::vector images{servers[0].copy_host(), servers[1].copy_host()};
  const PoolId pool_id = cluster.create_pool();
  images.push_back(servers[2].copy_host());
  add_servers(cluster, 6);
  for (const size_t index : {0, 1, 2}) ASSERT_OK(set_drain(cluster, servers[index]));
  for (const size_t index : {0, 1, 2}) {
    cluster.advance_time(1min);
    reboot_from_image(servers[index], images[index]);
  }
  cluster.advance_time(1s);
  expect_one_group(cluster, get_group_id(pool_id));
}

TEST(Rebuild, RecreatesAGroupInALargeFleetWhoseMembersListAFormerVoter) {
  const LargeFleetMode large_fleet_mode;
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_pool({.copy_count = 5});
  const SimulatedServer* former_voter = list_voters(cluster, pool_id).back();
  ASSERT_OK(set_drain(cluster, *former_voter));
  cluster.advance_time(20s);
  ASSERT_EQ(former_voter->find_group(get_group_id(pool_id)), nullptr);
  std::vector<std::string> lost_names;
  for (SimulatedServer* server : list_voters(cluster, pool_id)) {
    server->crash();
    lost_names.push_back(server->get_name());
  }
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  expect_one_group(cluster, get_group_id(pool_id));
}

// Destroys every voter, and all members that the first shard has initially.
class RecreatedGroup : public testing::Test {
 protected:
  void SetUp() override {
    cluster.get_tenant(pool_id).stop_traffic();
    cluster.advance_time(70s);
    // A roster that is delivered now is not updated for a minute.
    for (SimulatedServer& server : cluster.get_servers()) restart_server(server);
    ASSERT_OK(cluster.wait_until_settled());
    const replication::ShardQuorum quorum(cluster.get_pool_layout(pool_id).shards(0));
    for (const proto::ShardMember* member : quorum.get_members()) lost_names.insert(member->server().name());
  }

  void destroy_servers() {
    for (const SimulatedServer* voter : list_voters(cluster, pool_id)) lost_names.insert(voter->get_name());
    for (const std::string& name : lost_names) cluster.get_server(name).crash();
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({lost_names.begin(), lost_names.end()})));
    plan = cluster.plan_recovery().value();
    ASSERT_OK(cluster.confirm_recovery(plan));
    expect_one_group(cluster, get_group_id(pool_id));
    cluster.advance_time(1min);
    cluster.refresh_join_addresses();
    cluster.add_gateway();
  }

  LargeFleetMode large_fleet_mode;
  LoadedCluster cluster{{.seed = 11, .rack_count = 8, .servers_per_rack = 7}};
  PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 40 * kMiB, .iops = 100});
  std::set<std::string> lost_names;
  proto::RecoveryPlan plan;
};

// The parameter says whether the planted bug is enabled.
class RecreatedGroupSearch : public RecreatedGroup, public testing::WithParamInterface<bool> {};

TEST_P(RecreatedGroupSearch, FindsAReplicaThatNoRosterNames) {
  const auto bug = GetParam() ? std::optional(enable_planted_bug("pool.collect_only_from_roster")) : std::nullopt;
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  std::set<const SimulatedServer*> known_servers;
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (!server.get_instance()->get_ledger().get_grants().empty()) known_servers.insert(&server);
  }
  const auto get_replica = [&](int index) {
    return &cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(index).server().name());
  };
  while (known_servers.contains(get_replica(2))) {
    const SimulatedServer* replica = get_replica(2);
    // A new manager would send its roster to every member.
    ASSERT_OK(set_drain(cluster, *get_replica(get_replica(0) == list_voters(cluster, pool_id).front() ? 1 : 0)));
    ASSERT_TRUE(cluster.wait_until([&] { return get_replica(2) != replica; }, 20s));
    cluster.advance_time(2s);
    for (const SimulatedServer* voter : list_voters(cluster, pool_id)) known_servers.insert(voter);
  }
  for (const int index : {0, 1}) lost_names.insert(get_replica(index)->get_name());
  destroy_servers();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()) == make_block(7), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutBug, RecreatedGroupSearch, testing::Bool());

TEST_F(RecreatedGroup, ReplacesALostShardWithZerosOnlyUnderAPlanThatSaysSo) {
  destroy_servers();
  ASSERT_EQ(plan.pools_size(), 1);
  const auto shard = std::ranges::find(plan.pools(0).shards(), 0, &proto::ShardRecovery::shard_index);
  ASSERT_NE(shard, plan.pools(0).shards().end());
  EXPECT_TRUE(shard->may_lack_writes());
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(0));
}

// The parameter says whether the volume grows instead of being created.
class RebuildFromOneRack : public testing::TestWithParam<bool> {};

TEST_P(RebuildFromOneRack, KeepsTheVolumeOfAnAcknowledgedWrite) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.volume_bytes = GetParam() ? kBlockBytes : 0});
  cluster.advance_time(5s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  SimulatedServer& survivor = *voters[2];
  // The survivor gets neither the log entry nor the manager's update.
  cluster.get_network().partition({&voters[0]->get_process()}, {&survivor.get_process()});
  admin::AdminClient& admin = cluster.get_admin();
  ASSERT_OK(GetParam() ? cluster.run_task(admin.resize_volume("db", kDefaultVolumeName, 2 * kBlockBytes))
                       : cluster.run_task(admin.create_volume("db", kDefaultVolumeName, 2 * kBlockBytes)).status());
  ASSERT_OK(cluster.write_block(pool_id, 1, make_block(7)));
  for (SimulatedServer* server : voters) server->crash(CrashKind::kPowerLoss);
  survivor.start();
  cluster.advance_time(10s);
  ASSERT_OK(cluster.run_task(admin.remove_servers({voters[0]->get_name(), voters[1]->get_name()})));
  ASSERT_OK(cluster.recover());
  cluster.advance_time(30s);
  cluster.add_gateway();
  const Result<Block> block = cluster.read_block(pool_id, 1, 1);
  ASSERT_OK(block);
  EXPECT_EQ(*block, make_block(7));
}

INSTANTIATE_TEST_SUITE_P(CreateOrResize, RebuildFromOneRack, testing::Bool());

TEST(HalfOfTheVoters, TakesNoLogOfALeaderWithoutAQuorumAsEvidence) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  ASSERT_EQ(voters.size(), 6);
  ASSERT_EQ(voters[0], cluster.find_manager(pool_id));
  std::vector<ServerId> lost_ids;
  for (SimulatedServer* server : std::span(voters).last(3)) {
    lost_ids.push_back(ServerId{server->find_group(get_group_id(pool_id))->get_local_server().server_id()});
    server->crash();
  }
  reboot_server(*voters[1]);
  ASSERT_TRUE(cluster.wait_until([&] { return voters[1]->is_serving(); }, 5s, 0s));
  for (SimulatedServer* server : std::span(voters).first(3)) {
    for (const ServerId server_id : lost_ids) server->get_instance()->get_membership().remove_server(server_id);
  }
  cluster.advance_time(20s);
  ASSERT_OK(cluster.recover());
  expect_one_group(cluster, get_group_id(pool_id), 1);
}

// The parameter tells whether a fourth voter is lost too, or has only rebooted.
using Rebuild = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(LostOrRebooted, Rebuild, testing::Bool());

TEST_P(Rebuild, DoesNotWaitForAnUnrelatedSilentServer) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  const std::vector<SimulatedServer*> directory_voters = list_voters(cluster, cluster.get_directory_group_id());
  // With a majority of the shard, the lost voters could have moved it to the silent server.
  std::ranges::sort(voters, {}, [&, config = cluster.get_pool_layout(pool_id).shards(0)](SimulatedServer* voter) {
    const auto get_name = [](const proto::ShardMember& member) { return member.server().name(); };
    return std::pair(std::ranges::count(config.replicas(), voter->get_name(), get_name),
                     std::ranges::count(directory_voters, voter));
  });
  add_servers(cluster, 1);
  cluster.get_server("server-32").crash();
  std::vector<std::string> lost_names;
  for (SimulatedServer* server : std::span(voters).first(GetParam() ? 4 : 3)) {
    server->crash();
    lost_names.push_back(server->get_name());
  }
  if (!GetParam()) reboot_server(*voters[3]);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers(lost_names)));
  cluster.advance_time(20s);
  const Result<proto::PoolStatus> status = cluster.run_task(cluster.get_admin().get_pool("db"));
  ASSERT_OK(status);
  EXPECT_THAT(status->reasons(), testing::Contains(testing::HasSubstr("fedpool cluster recover")));
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  ASSERT_EQ(plan.pools_size(), 1);
  ASSERT_EQ(plan.silent_servers_size(), 1);
  EXPECT_EQ(plan.silent_servers(0).name(), "server-32");
  ASSERT_OK(cluster.confirm_recovery(plan));
  expect_one_group(cluster, get_group_id(pool_id), 1);
}

}  // namespace
}  // namespace fedpool::simulation
