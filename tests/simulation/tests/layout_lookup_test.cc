// A gateway of a large fleet must find a shard's majority within the request timeout, although the pool has no manager.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class LargeFleetLookup : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
    // An idle gateway learns of no change.
    cluster.advance_time(5s);
  }

  SimulatedServer& get_replica() {
    return cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  }

  void change_replica_address() {
    SimulatedServer& replica = get_replica();
    replica.get_options().listen_address = replica.get_name() + ":7001";
    restart_server(replica);
    const auto has_rejoined = [&] {
      return cluster.is_pool_converged(pool_id) &&
             cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().address().ends_with(":7001");
    };
    ASSERT_TRUE(cluster.wait_until(has_rejoined, 1min));
  }

  // Also pauses the voters of the directory.
  void expect_read_without(std::vector<SimulatedServer*> servers) {
    std::ranges::copy(directory_voters, std::back_inserter(servers));
    const SimulatedServer& replica = get_replica();
    for (SimulatedServer* server : servers) {
      if (server != &replica) server->pause();
    }
    const Result<Block> block = cluster.read_block(pool_id, 0);
    ASSERT_OK(block);
    EXPECT_EQ(*block, make_block(7));
  }

  LargeFleetMode large_fleet_mode;
  LoadedCluster cluster{{.rack_count = 8, .servers_per_rack = 3}};
  PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .copy_count = 1});
  std::vector<SimulatedServer*> directory_voters = list_voters(cluster, cluster.get_directory_group_id());
};

TEST_F(LargeFleetLookup, FindsAReplicaAtANewAddress) {
  change_replica_address();
  const uint64_t search_count = test_hooks::get_coverage_counts().at("directory.fleet_searched");
  expect_read_without(list_voters(cluster, pool_id));
  EXPECT_EQ(test_hooks::get_coverage_counts().at("directory.fleet_searched"), search_count);
}

TEST_F(LargeFleetLookup, SearchesBeyondAVoterThatMissedAMove) {
  std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  SimulatedServer& old_replica = get_replica();
  std::erase(voters, &old_replica);
  SimulatedServer& lagging = *voters.back();
  ProcessList other_servers;
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (&server != &lagging) other_servers.push_back(&server.get_process());
  }
  cluster.get_network().partition({&lagging.get_process()}, other_servers);
  ASSERT_OK(set_drain(cluster, old_replica));
  voters.pop_back();
  for (const SimulatedServer* voter : voters) ASSERT_OK(set_drain(cluster, *voter));
  cluster.advance_time(2min);
  ASSERT_NE(&get_replica(), &old_replica);
  directory_voters = list_voters(cluster, cluster.get_directory_group_id());
  voters.push_back(&old_replica);
  std::ranges::copy(list_voters(cluster, pool_id), std::back_inserter(voters));
  ASSERT_OK(edit_directory_entry(cluster, [](proto::PoolRef& entry) {
    for (proto::ServerRef& voter : *entry.mutable_voters()) voter.set_address(voter.name() + ":1");
  }));
  expect_read_without(voters);
}

TEST_F(LargeFleetLookup, FindsAReplicaThatHasMovedToAnUnknownServer) {
  std::vector<SimulatedServer*> silent_servers = list_voters(cluster, pool_id);
  for (const SimulatedServer* server : silent_servers) ASSERT_OK(set_drain(cluster, *server));
  cluster.advance_time(2min);
  ASSERT_THAT(silent_servers, testing::Not(testing::Contains(&get_replica())));
  directory_voters = list_voters(cluster, cluster.get_directory_group_id());
  expect_read_without(silent_servers);
}

TEST(IsolatedVoters, DoNotServeALayoutFromBeforeAConfirmedChange) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    LoadedCluster cluster({.seed = seed, .rack_count = 8, .servers_per_rack = 1});
    const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .volume_bytes = kMiB / 4});
    ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", "other", kMiB / 4)));
    cluster.advance_time(20s);
    ASSERT_OK(cluster.read_block(pool_id, 0));
    SimulatedGateway& gateway = cluster.get_gateways().front();
    ProcessList isolated = {&gateway.get_process()};
    for (SimulatedServer* voter : list_voters(cluster, pool_id)) {
      if (voter != cluster.find_manager(pool_id) && voter->get_instance()->get_ledger().get_grants().empty())
        isolated.push_back(&voter->get_process());
    }
    cluster.get_network().isolate(isolated);
    ASSERT_OK(cluster.run_task(cluster.get_admin().resize_volume("db", "other", kMiB / 2)));
    const auto volume = cluster.run_task(gateway.open_volume("db", "other"));
    EXPECT_TRUE(!volume.ok() || (*volume)->get_size_bytes() == kMiB / 2) << "seed=" << seed;
  }
}

TEST(RepeatedRevocation, SucceedsAcrossAManagerRestart) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  ASSERT_OK(cluster.run_task(cluster.get_admin().issue_credential("db", "host")));
  cluster.advance_time(20s);
  cluster.get_network().isolate({&cluster.get_plain_member(pool_id).get_process()});
  std::optional<Status> status;
  TaskScope revocation;
  revocation.spawn([&]() -> Task<> { status = co_await cluster.get_admin().revoke_credential("db", "host"); });
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_pool_layout(pool_id).credentials().empty(); }, 10s));
  ASSERT_FALSE(status.has_value());
  restart_server(*cluster.find_manager(pool_id));
  cluster.get_network().heal_all();
  cluster.advance_time(30s);
  EXPECT_EQ(status, absl::OkStatus());
}

TEST(FormerReplicas, AreNoMajorityOfTheirShard) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& stopped = cluster.get_server(config.replicas(0).server().name());
  SimulatedServer& drained = cluster.get_server(config.replicas(1).server().name());
  stopped.crash();
  for (const bool is_draining : {true, false}) {
    cluster.advance_time(1min);
    ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain(drained.get_name(), is_draining)));
  }
  // Placement is random, so the pool grows until the former replica is a member of another shard.
  for (uint64_t capacity_mib = 256; capacity_mib <= 512; capacity_mib += 64) {
    ASSERT_OK(set_target(cluster, {.capacity_bytes = capacity_mib * kMiB, .iops = 100}));
    cluster.advance_time(5s);
    if (!drained.get_instance()->get_ledger().get_grants().empty()) break;
  }
  ASSERT_FALSE(drained.get_instance()->get_ledger().get_grants().empty());
  SimulatedGateway& gateway = cluster.get_gateways().front();
  ProcessList others = {&cluster.get_admin_process()};
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &stopped && &server != &drained) others.push_back(&server.get_process());
  }
  ASSERT_OK(cluster.read_block(pool_id, 0));
  cluster.get_network().isolate(others);
  stopped.start();
  cluster.advance_time(1min);
  ASSERT_OK(cluster.run_task(cluster.get_admin().resize_volume("db", kDefaultVolumeName, 2 * kMiB)));
  const auto volume = cluster.run_task(gateway.open_volume("db", kDefaultVolumeName));
  EXPECT_TRUE(!volume.ok() || (*volume)->get_size_bytes() == 2 * kMiB);
}

}  // namespace
}  // namespace fedpool::simulation
