// Servers that return after the directory has forgotten the deletion of their pool.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

void expect_no_pool(LoadedCluster& cluster) {
  cluster.advance_time(3min);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().list_pools()).value(), testing::IsEmpty());
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (server.is_serving()) EXPECT_THAT(server.get_instance()->get_ledger().get_grants(), testing::IsEmpty());
  }
}

// As if that many pools had been created and deleted.
void displace_tombstones(LoadedCluster& cluster) {
  std::vector<Address> addresses;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (!server.is_serving()) continue;
    addresses.push_back(server.get_options().listen_address);
    for (uint64_t number = 1; number <= 1024; ++number) {
      ASSERT_OK(
          cluster.run_task(server.get_instance()->get_group_host().record_destruction(consensus::GroupId{number})));
    }
  }
  directory::DirectoryClient directory(cluster.get_admin_process(), cluster.get_admin_endpoint(), addresses);
  cluster.run_task(run_in_parallel(cluster.get_admin_process(), 16384, 256, [&](size_t index) -> Task<> {
    const Status status = co_await directory.unregister_pool(PoolId{index + 1});
    EXPECT_OK(status);
  }));
}

TEST(MissedDeletion, OutlastsItsTombstones) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  SimulatedServer& absent = cluster.get_plain_member(pool_id);
  cluster.advance_time(2s);
  absent.crash();
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.advance_time(5s);
  displace_tombstones(cluster);
  absent.start();
  expect_no_pool(cluster);
}

TEST(MissedDeletion, IsNotAssumedForAPoolThatExists) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  displace_tombstones(cluster);
  cluster.create_loaded_pool();
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  for (SimulatedServer& server : cluster.get_servers()) server.start();
  EXPECT_OK(cluster.verify_final_state());
}

// Destroys and removes the servers, and waits for the rebuilt directory.
void destroy_servers(LoadedCluster& cluster, const std::vector<SimulatedServer*>& servers) {
  std::vector<std::string> names;
  for (SimulatedServer* server : servers) {
    server->crash();
    names.push_back(server->get_name());
  }
  cluster.get_network().heal_all();
  cluster.advance_time(20s);
  cluster.refresh_join_addresses();
  ASSERT_OK(remove_and_recover(cluster, names));
  cluster.advance_time(30s);
}

// The parameter says whether the rebuild follows the deletion.
class DirectoryRebuild : public testing::TestWithParam<bool> {};

TEST_P(DirectoryRebuild, DoesNotUndoAMissedDeletionWithoutATombstone) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  SimulatedServer& absent = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  std::vector<SimulatedServer*> destroyed = list_voters(cluster, cluster.get_directory_group_id());
  std::erase(destroyed, &absent);
  destroyed.resize(4);
  if (!GetParam()) destroy_servers(cluster, destroyed);
  absent.crash();
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)));
  cluster.advance_time(20s);
  displace_tombstones(cluster);
  for (SimulatedServer* server : destroyed) server->crash();
  absent.start();
  if (GetParam()) destroy_servers(cluster, destroyed);
  expect_no_pool(cluster);
}

INSTANTIATE_TEST_SUITE_P(BeforeOrAfterTheDeletion, DirectoryRebuild, testing::Bool());

TEST(MissedDeletion, IsNotAssumedForARegistrationThatARebuildHasLost) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  cluster.advance_time(20s);
  displace_tombstones(cluster);
  std::vector<SimulatedServer*> voters = list_voters(cluster, cluster.get_directory_group_id());
  const auto make_client = [&](size_t voter_index) {
    return directory::DirectoryClient(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                                      std::vector{voters[voter_index]->get_options().listen_address});
  };
  cluster.advance_time(5s);
  cluster.get_network().isolate({&voters[4]->get_process(), &voters[5]->get_process()});
  proto::PoolRef pool;
  pool.set_pool_id(UINT64_MAX);
  pool.set_name("db");
  proto::DirectoryPosition position;
  ASSERT_OK(cluster.run_task(make_client(0).register_pool(pool, 1, /*was_registered=*/false, &position)));
  ASSERT_NE(position.history_id(), 0);
  destroy_servers(cluster, {voters.begin(), voters.begin() + 4});
  // The rebuilt log passes the index of the registration.
  for (uint64_t number = 1; number <= 10; ++number) {
    ASSERT_OK(cluster.run_task(make_client(4).unregister_pool(PoolId{UINT64_MAX - number})));
  }
  EXPECT_OK(cluster.run_task(make_client(4).register_pool(pool, 1, /*was_registered=*/true, &position)));
}

// A member misses the deletion of its pool, `delete_others` runs, and the member returns to a new directory.
void lose_directory_after_deletion(LoadedCluster& cluster, bool loses_pool_voters,
                                   absl::FunctionRef<void()> delete_others) {
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 400 * kMiB});
  cluster.advance_time(5s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  std::vector<SimulatedServer*> lost = list_voters(cluster, cluster.get_directory_group_id());
  for (SimulatedServer* voter : voters) {
    if (loses_pool_voters && std::ranges::count(lost, voter) == 0) lost.push_back(voter);
  }
  const auto absent = std::ranges::find_if(cluster.get_servers(), [&](const SimulatedServer& server) {
    return !server.get_instance()->get_ledger().get_grants().empty() && std::ranges::count(lost, &server) == 0 &&
           std::ranges::count(voters, &server) == 0;
  });
  ASSERT_NE(absent, cluster.get_servers().end());
  absent->crash();
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  cluster.advance_time(5s);
  delete_others();
  std::vector<std::string> lost_names;
  for (SimulatedServer* server : lost) {
    server->crash();
    lost_names.push_back(server->get_name());
  }
  cluster.refresh_join_addresses();
  cluster.advance_time(20s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers(lost_names)));
  cluster.advance_time(10s);
  ASSERT_OK(cluster.recover());
  absent->start();
}

// The parameter says whether the voters of the pool are lost too.
class DirectoryLoss : public testing::TestWithParam<bool> {
 protected:
  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 3}};
};

TEST_P(DirectoryLoss, DoesNotUndoAMissedDeletion) {
  lose_directory_after_deletion(cluster_, GetParam(), [] {});
  expect_no_pool(cluster_);
}

TEST(DisplacedTombstones, SpareThatOfADeletionWhichAMemberHasMissed) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 3});
  lose_directory_after_deletion(cluster, /*loses_pool_voters=*/true, [&] { displace_tombstones(cluster); });
  cluster.advance_time(3min);
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (server.is_serving()) EXPECT_THAT(server.get_instance()->list_managed_pools(), testing::IsEmpty());
  }
  EXPECT_THAT(cluster.plan_recovery().value().pools(), testing::IsEmpty());
  expect_no_pool(cluster);
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutPoolVoters, DirectoryLoss, testing::Bool());

}  // namespace
}  // namespace fedpool::simulation
