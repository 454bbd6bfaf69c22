// A cluster whose directory has lost every voter.

#include <ranges>

#include "directory/cluster_init.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

// The pool "db" survives.
class LostDirectory : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 18; ++index) cluster.add_server(fmt::format("rack-{}", index % 6));
    cluster.refresh_join_addresses();
    cluster.advance_time(30s);
    const std::vector<SimulatedServer*> voters = list_voters(cluster, cluster.get_directory_group_id());
    const auto is_lost = [&](SimulatedServer* server) { return std::ranges::count(voters, server) > 0; };
    // The pool must keep a majority of its own voters.
    while (true) {
      pool_id = cluster.create_pool({.capacity_bytes = kMiB, .copy_count = 5});
      cluster.advance_time(10s);
      if (std::ranges::count_if(list_voters(cluster, pool_id), is_lost) < 3) break;
      ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
    }
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
    cluster.advance_time(5s);
    for (SimulatedServer* server : list_voters(cluster, cluster.get_directory_group_id())) {
      server->crash();
      lost_names.push_back(server->get_name());
    }
    cluster.advance_time(30s);
  }

  void remove_directory_voters() {
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers(lost_names)));
    cluster.advance_time(10s);
  }

  Status recover_directory() {
    const proto::RecoveryPlan plan = cluster.plan_recovery().value();
    EXPECT_EQ(plan.directory().action(), proto::GroupRecovery::RECREATE);
    return cluster.confirm_recovery(plan);
  }

  void pause_pool() {
    for (SimulatedServer& server : cluster.get_servers()) {
      if (!server.is_serving()) continue;
      const bool is_member = !server.get_instance()->get_ledger().get_grants().empty();
      if (server.find_group(consensus::GroupId{to_number(pool_id)}) != nullptr || is_member) {
        server.pause();
        paused_servers.push_back(&server);
      }
    }
  }

  Result<admin::CreateOutcome> create_pool(const std::string& name) {
    const PoolOptions options{.capacity_bytes = kMiB, .copy_count = 2};
    return cluster.run_task(cluster.get_admin().create_pool(name, options.to_target()));
  }

  LoadedCluster cluster{{.rack_count = 6, .servers_per_rack = 1}};
  PoolId pool_id{};
  std::vector<std::string> lost_names;
  std::vector<SimulatedServer*> paused_servers;
};

TEST_F(LostDirectory, ListsAPoolThatHasNoManagerToRegisterIt) {
  remove_directory_voters();
  pause_pool();
  SimulatedServer* member = *std::ranges::find_if(paused_servers, [](const SimulatedServer* server) {
    return !server->get_instance()->get_ledger().get_grants().empty();
  });
  member->resume();
  cluster.advance_time(30s);
  admin::AdminClient& admin = cluster.get_admin();
  ASSERT_OK(recover_directory());
  cluster.advance_time(30s);
  const std::vector<proto::PoolStatus> pools = cluster.run_task(admin.list_pools()).value();
  ASSERT_EQ(pools.size(), 1);
  EXPECT_EQ(PoolId{pools[0].pool_id()}, pool_id);
  EXPECT_EQ(cluster.run_task(admin.check_maintenance({.names = {member->get_name()}})).value().size(), 1);
}

TEST_F(LostDirectory, KeepsTheNameOfAPoolWhoseServersAreSilent) {
  remove_directory_voters();
  pause_pool();
  cluster.advance_time(30s);
  ASSERT_OK(recover_directory());
  cluster.advance_time(30s);
  EXPECT_THAT(create_pool("db"), has_error(StatusCode::kFailedPrecondition, "restart or remove"));
  for (SimulatedServer* server : paused_servers) server->resume();
  EXPECT_FALSE(create_pool("db").ok());
  cluster.advance_time(1min);
  cluster.add_gateway();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(7));

  // A later leader waits for no server.
  cluster.find_leader(cluster.get_directory_group_id())->crash();
  cluster.advance_time(30s);
  EXPECT_OK(create_pool("other"));
}

TEST_F(LostDirectory, PostponesTheAutomaticRemovalOfTheServersOfAnUnregisteredPool) {
  remove_directory_voters();
  pause_pool();
  cluster.advance_time(30s);
  ASSERT_OK(recover_directory());
  cluster.advance_time(30s);
  std::vector<proto::ServerRef> candidates;
  candidates.reserve(paused_servers.size());
  for (SimulatedServer* server : paused_servers) candidates.push_back(server->get_instance()->get_ref());
  EXPECT_THAT(cluster.run_task(cluster.get_admin().remove_unused_servers(candidates)).status(),
              has_error(StatusCode::kUnavailable, "rebuilt"));
  for (SimulatedServer* server : paused_servers) server->resume();
  cluster.advance_time(1min);
  cluster.add_gateway();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(7));
}

// The silent server keeps the new directory from learning every name.
TEST_F(LostDirectory, ListsNoDeletedPoolForAMemberThatHasMissedTheDeletion) {
  SimulatedServer& unrelated_server = cluster.add_server("rack-0");
  cluster.advance_time(10s);
  unrelated_server.crash();
  remove_directory_voters();
  ASSERT_OK(recover_directory());
  cluster.advance_time(2min);
  SimulatedServer& member = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  member.crash();
  cluster.advance_time(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)));
  cluster.advance_time(8s);
  member.start();
  for (int step = 0; step < 150; ++step) {
    cluster.advance_time(200ms);
    ASSERT_THAT(cluster.run_task(cluster.get_admin().list_pools()).value(), testing::IsEmpty());
  }
}

TEST_F(LostDirectory, KeepsTheNameOfAPoolThatHasYetToRegister) {
  remove_directory_voters();
  ASSERT_OK(recover_directory());
  EXPECT_FALSE(create_pool("db").ok());
  EXPECT_OK(create_pool("other"));
}

TEST_F(LostDirectory, IsNotCreatedByARepeatedInitialization) {
  remove_directory_voters();
  EXPECT_FALSE(cluster.run_task(cluster.get_admin().initialize_cluster()).value().is_new);
  EXPECT_THAT(create_pool("other"), has_error(StatusCode::kUnavailable, "fedpool cluster recover"));
}

TEST_F(LostDirectory, IsNotCreatedByAMinorityOfTheServers) {
  remove_directory_voters();
  for (SimulatedServer& server : cluster.get_servers() | std::views::drop(10)) {
    if (server.is_serving()) server.pause();
  }
  EXPECT_THAT(cluster.recover(), has_error(StatusCode::kFailedPrecondition, "the directory cannot be recovered"));
  std::vector<Address> addresses;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (server.is_serving()) addresses.push_back(server.get_options().listen_address);
  }
  EXPECT_THAT(cluster.run_task(directory::initialize_cluster(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                                                             addresses, cluster.get_directory_group_id())),
              has_error(StatusCode::kAborted, "initialized separately"));
}

// The parameter says whether the directory is created anew first.
class RemovalAfterLostDirectory : public LostDirectory, public testing::WithParamInterface<bool> {};

TEST_P(RemovalAfterLostDirectory, FindsAServerThatOnlyAPoolKnows) {
  if (GetParam()) remove_directory_voters();
  SimulatedServer& member = *std::ranges::find_if(cluster.get_servers(), [](const SimulatedServer& server) {
    return server.is_serving() && !server.get_instance()->get_ledger().get_grants().empty();
  });
  member.crash();
  cluster.advance_time(500ms);
  std::vector<SimulatedServer*> survivors;
  int voter_count = 0;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (!server.is_serving()) continue;
    ASSERT_OK(cluster.run_task(server.get_instance()->get_store().commit_metadata({{"membership/racks"}})));
    // The pool gets no manager, which would replace the member.
    if (server.find_group(consensus::GroupId{to_number(pool_id)}) == nullptr || ++voter_count <= 2)
      survivors.push_back(&server);
    server.crash();
  }
  for (SimulatedServer* server : survivors) {
    server->get_options().join_addresses = {survivors.front()->get_options().listen_address};
    server->start();
  }
  cluster.advance_time(20s);
  if (GetParam()) ASSERT_OK(recover_directory());
  EXPECT_OK(cluster.run_task(cluster.get_admin().remove_server(member.get_name())));
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutRecovery, RemovalAfterLostDirectory, testing::Bool());

TEST(LostDirectoryAndVoters, StatusNamesTheRemedyAndTheTarget) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 256 * kMiB, .copy_count = 5});
  cluster.advance_time(1min);
  std::set<std::string> lost_names;
  for (const auto group_id : {cluster.get_directory_group_id(), consensus::GroupId{to_number(pool_id)}}) {
    for (const SimulatedServer* server : list_voters(cluster, group_id)) lost_names.insert(server->get_name());
  }
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  cluster.advance_time(30s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({lost_names.begin(), lost_names.end()})));
  cluster.advance_time(10s);
  const Result<proto::PoolStatus> status = cluster.run_task(cluster.get_admin().get_pool("db"));
  ASSERT_OK(status);
  EXPECT_THAT(status->reasons(), testing::Contains(testing::HasSubstr("fedpool cluster recover")));
  EXPECT_EQ(status->target().copies(), 5);
}

}  // namespace
}  // namespace fedpool::simulation
