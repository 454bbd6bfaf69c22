#include "admin/admin_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runtime/shared_resources.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::admin {
namespace {

using simulation::PoolOptions;
using simulation::SimulatedCluster;

TEST(AdminClient, ConcurrentIdenticalCreationsYieldOnePool) {
  SimulatedCluster cluster;
  std::vector<CreateOutcome> outcomes;
  cluster.run_task(run_in_parallel(cluster.get_admin_process(), 3, 3, [&](size_t) -> Task<> {
    const auto outcome = co_await cluster.get_admin().create_pool("db", PoolOptions().to_target());
    EXPECT_OK(outcome.status());
    if (outcome.ok()) outcomes.push_back(*outcome);
  }));
  using enum CreateOutcome;
  EXPECT_THAT(outcomes, testing::UnorderedElementsAre(kCreated, kAlreadyExists, kAlreadyExists));
  EXPECT_EQ(cluster.run_task(cluster.get_admin().list_pools())->size(), 1);
}

TEST(AdminClient, RelayedListingIsCompleteWithinTwoSimulatedSecondsOfARackFailure) {
  constexpr size_t kPoolCount = 200;
  SimulatedCluster cluster({.rack_count = 6, .servers_per_rack = 10});
  for (size_t index = 0; index < kPoolCount; ++index) {
    const PoolOptions options{.name = fmt::format("pool-{:03}", index), .capacity_bytes = kMiB, .iops = 10};
    ASSERT_OK(cluster.run_task(cluster.get_admin().create_pool(options.name, options.to_target())).status());
  }
  cluster.advance_time(5s);
  cluster.isolate_rack("rack-0");

  const uint64_t& relayed_count = test_hooks::get_coverage_counts().at("pool.status_batch_relayed");
  const uint64_t initial_count = relayed_count;
  const TimePoint start_time = cluster.get_admin_process().get_time();
  const auto pools = cluster.run_task(cluster.get_admin().list_pools());
  ASSERT_OK(pools.status());
  EXPECT_LE(to_seconds(cluster.get_admin_process().get_time() - start_time), 2);
  EXPECT_LE(relayed_count - initial_count, 2 * divide_rounding_up(kPoolCount, 32));
  ASSERT_EQ(pools->size(), kPoolCount);
  for (size_t index = 0; index < kPoolCount; ++index) {
    EXPECT_EQ((*pools)[index].name(), fmt::format("pool-{:03}", index));
    EXPECT_GE((*pools)[index].members_size(), 3);
  }

  const auto summaries = cluster.run_task(cluster.get_admin().list_pools(admin::PoolDetail::kSummary));
  ASSERT_OK(summaries.status());
  ASSERT_EQ(summaries->size(), kPoolCount);
  for (const proto::PoolStatus& summary : *summaries) {
    EXPECT_GT(summary.granted_bytes(), 0);
    EXPECT_EQ(summary.members_size(), 0);
  }
}

TEST(AdminClient, PoolStatusComesFromAManagerBehindAQueue) {
  simulation::SharedLink link{125e6};
  SimulatedCluster cluster({.rack_count = 6});
  const PoolId pool_id = cluster.create_pool();
  cluster.advance_time(10s);
  simulation::SimulatedServer& manager = *cluster.find_manager(pool_id);
  manager.get_process().set_link(&link);
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    for (;; co_await sleep_for(cluster.get_simulation(), 10ms)) {
      const TimePoint now = cluster.get_simulation().get_time();
      const Duration gap = std::max<Duration>(0s, 600ms - link.outgoing.get_backlog(now));
      link.outgoing.transmit_bytes(static_cast<size_t>(to_seconds(gap) * link.outgoing.get_bytes_per_second()), now);
    }
  });
  cluster.advance_time(5s);
  ASSERT_EQ(cluster.find_manager(pool_id), &manager);
  cluster.get_network().reset_connections(cluster.get_admin_process());
  EXPECT_EQ(cluster.run_task(cluster.get_admin().get_pool("db"))->manager(), manager.get_name());
}

TEST(AdminClient, ClusterStatusReportsSilentDirectoryVotersWithinTwoSimulatedSeconds) {
  SimulatedCluster cluster({.rack_count = 6, .servers_per_rack = 4});
  cluster.advance_time(10s);
  const consensus::GroupId group_id = cluster.get_directory_group_id();
  for (const proto::ServerRef& voter : cluster.find_leader(group_id)->find_group(group_id)->get_voters())
    cluster.get_server(voter.name()).pause();
  AdminClient admin(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                    {std::ranges::find_if(cluster.get_servers(), &simulation::SimulatedServer::is_serving)
                         ->get_options()
                         .listen_address});
  const TimePoint start_time = cluster.get_admin_process().get_time();
  EXPECT_THAT(cluster.run_task(admin.get_cluster_status(PoolDetail::kSummary)).status().message(),
              testing::HasSubstr("the directory is unavailable"));
  EXPECT_LE(to_seconds(cluster.get_admin_process().get_time() - start_time), 2);
}

class PoolCountEstimate : public testing::TestWithParam<PoolOptions> {};

TEST_P(PoolCountEstimate, AgreesWithTheCreationsAndTheLastOnesWarnOfTheHeadroom) {
  SimulatedCluster cluster({.rack_count = 5, .servers_per_rack = 2});
  const auto create_pool = [&](size_t index, bool is_dry_run) {
    return cluster.run_task(cluster.get_admin().create_and_assess_pool(
        fmt::format("pool-{}", index), GetParam().to_target(), {.is_dry_run = is_dry_run}));
  };
  const double estimated_count = create_pool(0, true).value().fitting_count.value();
  std::vector<std::string> warnings;
  for (Result<PoolCreation> creation; (creation = create_pool(warnings.size(), false)).ok();)
    warnings.push_back(creation->warning);
  EXPECT_NEAR(warnings.size(), estimated_count, 0.1 * estimated_count);
  EXPECT_EQ(warnings.front(), "");
  EXPECT_THAT(warnings.back(), testing::HasSubstr("no headroom"));
}

INSTANTIATE_TEST_SUITE_P(LimitedByCapacityIopsOrLatency, PoolCountEstimate,
                         testing::Values(PoolOptions{.capacity_bytes = 48 * kMiB, .iops = 10},
                                         PoolOptions{.capacity_bytes = 16 * kMiB, .iops = 5000, .p99 = 1s},
                                         PoolOptions{.capacity_bytes = 16 * kMiB, .iops = 5000, .p99 = 2ms}));

class SilentVoters : public testing::TestWithParam<uint64_t> {};

TEST_P(SilentVoters, PoolIsListedWithItsTargetAndMembersWithinTwoSimulatedSeconds) {
  SimulatedCluster cluster({.seed = GetParam(), .rack_count = 6, .servers_per_rack = 4});
  const proto::PoolStatus before = cluster.get_pool_status(cluster.create_pool());
  cluster.advance_time(10s);
  for (const proto::ServerRef& voter : before.voters()) cluster.get_server(voter.name()).get_process().pause();

  const TimePoint start_time = cluster.get_admin_process().get_time();
  const auto pools = cluster.run_task(cluster.get_admin().list_pools());
  ASSERT_OK(pools.status());
  EXPECT_LE(cluster.get_admin_process().get_time() - start_time, 2s);
  ASSERT_EQ(pools->size(), 1);
  const auto has_majority = [&](const proto::ShardConfig& config) {
    return std::ranges::count_if(config.replicas(), [&](const proto::ShardMember& replica) {
             return cluster.get_server(replica.server().name()).is_serving();
           }) >= 2;
  };
  const proto::PoolLayout layout = cluster.get_pool_layout(PoolId{before.pool_id()});
  EXPECT_EQ(pools->front().state(), std::ranges::all_of(layout.shards(), has_majority) ? proto::POOL_STATE_DEGRADED
                                                                                       : proto::POOL_STATE_UNAVAILABLE);
  EXPECT_EQ(pools->front().target().iops(), before.target().iops());
  EXPECT_THAT(pools->front().members(), testing::ElementsAreArray(before.members()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SilentVoters, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace fedpool::admin
