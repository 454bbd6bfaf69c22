// A restarted voter of the directory that finds no leader is the only reachable server that knows of a pool.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using RestartedDirectoryVoter = testing::TestWithParam<CrashKind>;

TEST_P(RestartedDirectoryVoter, ReportsAPoolWhoseServersAreDown) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10});
  cluster.advance_time(5s);
  SimulatedServer* survivor = nullptr;
  for (SimulatedServer& server : cluster.get_servers()) {
    const bool has_pool = server.find_group(consensus::GroupId{to_number(pool_id)}) != nullptr ||
                          !server.get_instance()->get_ledger().get_grants().empty();
    const bool has_directory = server.find_group(cluster.get_directory_group_id()) != nullptr;
    if (has_directory && !has_pool) survivor = &server;
    if (has_directory || has_pool) server.crash(GetParam());
  }
  ASSERT_NE(survivor, nullptr);
  survivor->start();
  cluster.advance_time(30s);

  const Result<proto::PoolStatus> status = cluster.run_task(cluster.get_admin().get_pool("db"));
  ASSERT_OK(status);
  EXPECT_EQ(status->pool_id(), to_number(pool_id));
  EXPECT_EQ(status->state(), proto::POOL_STATE_UNAVAILABLE);
  const Result<admin::ClusterStatus> cluster_status = cluster.run_task(cluster.get_admin().get_cluster_status());
  ASSERT_OK(cluster_status);
  EXPECT_THAT(cluster_status->pools,
              testing::ElementsAre(testing::Property(&proto::PoolStatus::state, proto::POOL_STATE_UNAVAILABLE)));
  // The voter cannot prove that a pool is absent.
  EXPECT_EQ(cluster.run_task(cluster.get_admin().get_pool("other")).status().code(), absl::StatusCode::kUnavailable);
}

INSTANTIATE_TEST_SUITE_P(CrashKinds, RestartedDirectoryVoter, testing::Values(CrashKind::kKill, CrashKind::kPowerLoss));

}  // namespace
}  // namespace fedpool::simulation
