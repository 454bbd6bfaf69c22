// Pools whose voters lag, lack metadata space, or differ from those that the directory lists.

#include "pool/member.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

void limit_free_metadata(LoadedCluster& cluster, const SimulatedServer& server, uint64_t free_bytes) {
  store::Store& store = server.get_instance()->get_store();
  while (store.get_metadata_free_bytes(store::MetadataUse::kRepair) > free_bytes) {
    const std::string key = fmt::format("filler/{}", store.get_metadata_used_bytes());
    ASSERT_OK(cluster.run_task(store.commit_metadata({{key, std::string(4 * kKiB, 'x')}})));
  }
}

TEST(SmallVoter, LimitsTheShardsThatAGrowingPoolAdds) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 2 * kMiB, .iops = 100});
  limit_free_metadata(cluster, *list_voters(cluster, pool_id).back(), 64 * kKiB);
  cluster.advance_time(10s);  // A voter reports its free space with each Raft heartbeat.
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 300 * kMiB}));
  cluster.advance_time(3s);
  ASSERT_OK(cluster.verify_final_state());
  EXPECT_THAT(cluster.get_pool_layout(pool_id).shards_size(), testing::AllOf(testing::Gt(1), testing::Le(9)));
}

TEST(SmallVoter, RecoversARebuiltGroupInSeveralCommands) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = 200 * kMiB, .copy_count = 5});
  cluster.get_tenant(pool_id).stop_traffic();
  cluster.advance_time(2s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  for (const SimulatedServer* survivor : std::span(voters).last(2)) limit_free_metadata(cluster, *survivor, 72 * kKiB);
  std::vector<std::string> lost_names;
  for (SimulatedServer* server : std::span(voters).first(3)) {
    server->crash();
    lost_names.push_back(server->get_name());
  }
  ASSERT_OK(remove_and_recover(cluster, lost_names));
  EXPECT_OK(cluster.verify_final_state());
}

TEST(NewGroup, SurvivesAFailureWhileOneOfThreeServersDrains) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  ASSERT_OK(set_drain(cluster, cluster.get_server("server-2")));
  cluster.advance_time(5s);
  const PoolId pool_id = cluster.create_pool({.copy_count = 1});
  cluster.find_manager(pool_id)->crash();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 5s));
}

TEST(LaggingVoter, ServesNoLayoutThatLacksACommittedVolume) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.volume_bytes = 0});
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  SimulatedServer& lagging = *voters.back();
  cluster.advance_time(2s);
  lagging.crash();
  for (const char* name : {"first", "second"}) {
    ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", name, kMiB)));
  }
  lagging.start();
  const auto knows_leader = [&] {
    const consensus::Group* group = lagging.find_group(consensus::GroupId{to_number(pool_id)});
    return group != nullptr && group->get_leader().has_value();
  };
  ASSERT_TRUE(cluster.wait_until(knows_leader, 10s, 0s));
  voters.front()->pause();
  proto::GetPoolLayoutRequest request;
  request.set_name("db");
  const auto response =
      cluster.run_task(cluster.get_admin_endpoint().call(lagging.get_options().listen_address, request, 2s));
  ASSERT_OK(response);
  EXPECT_EQ(response->layout().volumes_size(), 2);
}

TEST(LayoutSearch, AcceptsALayoutWhileOnlySomeShardsHaveAMajority) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool();
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  cluster.advance_time(2s);
  const auto is_survivor = [&](const std::string& name) {
    return std::ranges::any_of(layout.shards(0).replicas(),
                               [&](const auto& member) { return member.server().name() == name; });
  };
  ASSERT_TRUE(std::ranges::any_of(layout.shards(), [&](const proto::ShardConfig& config) {
    return std::ranges::count_if(config.replicas(),
                                 [&](const auto& member) { return is_survivor(member.server().name()); }) < 2;
  }));
  for (SimulatedServer& server : cluster.get_servers()) {
    server.crash();
    if (is_survivor(server.get_name())) server.start();
  }
  cluster.advance_time(20s);
  ASSERT_EQ(cluster.find_manager(pool_id), nullptr);
  proto::GetPoolLayoutRequest request;
  request.set_name("db");
  request.set_requires_majority(true);
  EXPECT_OK(cluster.run_task(
      cluster.get_admin_endpoint().call(layout.shards(0).replicas(0).server().address(), request, 2s)));
}

TEST(StaleDirectoryEntry, ChangeReachesTheManager) {
  LoadedCluster cluster;
  cluster.create_pool({.volume_bytes = 0});
  cluster.advance_time(10s);
  ASSERT_OK(edit_directory_entry(cluster, [](proto::PoolRef& entry) {
    for (proto::ServerRef& voter : *entry.mutable_voters()) voter.set_address(voter.name() + ":1");
  }));
  EXPECT_OK(cluster.run_task(cluster.get_admin().create_volume("db", kDefaultVolumeName, kMiB)));
}

TEST(OrphanedGroup, IsDiscardedWithoutAQuorumOnceItsPoolIsDeleted) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool();
  std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  // The directory keeps its quorum.
  const std::vector<SimulatedServer*> directory_voters = list_voters(cluster, cluster.get_directory_group_id());
  std::ranges::sort(voters, {}, [&](SimulatedServer* voter) { return std::ranges::count(directory_voters, voter); });
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  for (SimulatedServer* server : std::span(voters).first(3)) server->crash();
  const auto has_group = [&](const SimulatedServer* server) {
    return server->find_group(consensus::GroupId{to_number(pool_id)}) != nullptr;
  };
  ASSERT_EQ(std::ranges::count_if(voters, has_group), 3);
  EXPECT_TRUE(cluster.wait_until([&] { return std::ranges::none_of(voters, has_group); }, 3min));
}

// No command lists the pool, so no operator would remove the server for which a second confirmation waits.
TEST(OrphanedGroup, EndsIfItsManagerAndAReplicaFailJustAfterTheDeletion) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .copy_count = 1});
  SimulatedServer& replica = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.find_manager(pool_id)->crash();
  replica.crash();
  const auto has_group = [&](const SimulatedServer& server) {
    return server.find_group(consensus::GroupId{to_number(pool_id)}) != nullptr;
  };
  ASSERT_TRUE(std::ranges::any_of(cluster.get_servers(), has_group));
  EXPECT_TRUE(cluster.wait_until([&] { return std::ranges::none_of(cluster.get_servers(), has_group); }, 3min));
}

TEST(FailedVoter, IsNotDroppedFromSixWhileAnotherStays) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool();
  cluster.add_server("rack-2");
  cluster.advance_time(5s);
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->crash(CrashKind::kPowerLoss);
  cluster.advance_time(20s);
  for (SimulatedServer& server : cluster.get_servers()) {
    server.crash(CrashKind::kPowerLoss);
    if (server.get_rack() != "rack-2") server.start();
  }
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 1min));
}

TEST(SoleVoter, CreatesNoPoolWithAnEmptyViewOfALargerCluster) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2});
  SimulatedServer& server = cluster.add_server("rack-0");
  server.crash();
  server.get_options().join_addresses.clear();
  server.start();
  ASSERT_TRUE(cluster.wait_until([&] { return server.is_serving(); }, 5s));
  ProcessList others;
  for (const SimulatedServer& other : cluster.get_servers()) {
    if (&other != &server) others.push_back(&other.get_process());
  }
  cluster.get_network().partition({&server.get_process()}, others);
  ASSERT_OK(server.get_instance()->get_membership().publish_cluster_record(
      cluster.get_servers().front().get_instance()->get_membership().get_cluster_record()));
  cluster.get_simulation().schedule_callback(22s, [&] { cluster.get_network().heal_all(); });
  proto::StartPoolRequest start;
  proto::CreatePoolRequest& request = *start.mutable_request();
  request.set_name("db");
  request.set_request_id(7);
  *request.mutable_target() = PoolOptions{.capacity_bytes = kMiB, .copy_count = 1}.to_target();
  const auto response =
      cluster.run_task(cluster.get_admin_endpoint().call(server.get_options().listen_address, start, 2min));
  EXPECT_THAT(get_message(response.status()), testing::HasSubstr("no second server"));
}

}  // namespace
}  // namespace fedpool::simulation
