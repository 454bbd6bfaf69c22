#include <ranges>

#include "runtime/parallel.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

uint64_t count_maintained_servers(LoadedCluster& cluster) {
  const auto servers = cluster.run_task(cluster.get_admin().list_servers()).value();
  return std::ranges::count_if(servers, [](const auto& record) { return record.maintenance_ms() > 0; });
}

TEST(MaintenanceWindow, TwoRacksThatAPoolNeedsAreNotAdmittedTogether) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  const proto::ShardConfig config = cluster.get_pool_layout(cluster.create_pool(kLaxPool)).shards(0);
  uint64_t admitted_count = 0;
  cluster.run_task(run_in_parallel(cluster.get_admin_process(), 2, 2, [&](size_t index) -> Task<> {
    const std::string rack = config.replicas(static_cast<int>(index)).server().rack();
    admitted_count += (co_await cluster.get_admin().set_maintenance({.rack = rack}, 1h)).ok() ? 1 : 0;
  }));
  EXPECT_LE(admitted_count, 1);
  cluster.advance_time(10s);
  EXPECT_EQ(count_maintained_servers(cluster), 2 * admitted_count);
}

TEST(MaintenanceWindow, OfAServerEndsWithTheCancellationOfItsRack) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  const proto::ShardConfig config = cluster.get_pool_layout(cluster.create_pool(kLaxPool)).shards(0);
  const proto::ServerRef& server = config.replicas(0).server();
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.names = {server.name()}}, 1h)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = server.rack()}, 0s)));
  EXPECT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = config.replicas(1).server().rack()}, 1h)));
}

TEST(MaintenanceWindow, StaysExpiredAfterAllServersRestart) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  cluster.advance_time(1min);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = "rack-3"}, 80s)));
  cluster.advance_time(82s);
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  for (SimulatedServer& server : cluster.get_servers()) server.start();
  cluster.advance_time(10s);
  EXPECT_EQ(count_maintained_servers(cluster), 0);
}

TEST(MaintenanceWindow, KeepsTheReplicasOfADrainAway) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const auto pool = cluster.create_pool(kLaxPool);
  const proto::ShardConfig config = cluster.get_pool_layout(pool).shards(0);
  std::set<std::string> unused_racks{"rack-0", "rack-1", "rack-2", "rack-3"};
  for (const proto::ShardMember& replica : config.replicas()) unused_racks.erase(replica.server().rack());
  const std::string rack = *unused_racks.begin();
  const auto has_replica_in_rack = [&] {
    const proto::PoolLayout layout = cluster.get_pool_layout(pool);
    return std::ranges::any_of(layout.shards(0).replicas(),
                               [&](const auto& replica) { return replica.server().rack() == rack; });
  };
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = rack}, 2min)));
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drains({.names = {config.replicas(0).server().name()}}, true)));
  cluster.advance_time(1min);
  EXPECT_FALSE(has_replica_in_rack());
  cluster.advance_time(3min);
  EXPECT_TRUE(has_replica_in_rack());
}

uint64_t get_longest_window_ms(LoadedCluster& cluster) {
  const auto servers = cluster.run_task(cluster.get_admin().list_servers()).value();
  return std::ranges::max(servers, {}, &proto::ServerRecord::maintenance_ms).maintenance_ms();
}

TEST(MaintenanceWindow, IsUnchangedByACommandThatFailsAtOneRack) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  int failure_count = 0;
  for (const Duration previous_duration : {0min, 10min}) {
    for (Duration delay = 100us; delay < 200ms; delay = delay * 3 / 2) {
      ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = "rack-1"}, previous_duration)));
      std::optional<Status> status;
      TaskScope command;
      cluster.run_task([&]() -> Task<> {
        co_return command.spawn([&]() -> Task<> {
          const admin::ServerSelection selection{.rack = "rack-1"};
          status = co_await cluster.get_admin().set_maintenance(selection, 1h);
        });
      }());
      cluster.advance_time(delay);
      const PartitionId partition = cluster.get_network().partition({&cluster.get_admin_process()},
                                                                    {&cluster.get_server("server-3").get_process()});
      ASSERT_TRUE(cluster.wait_until([&] { return status.has_value(); }, 1min));
      cluster.get_network().heal(partition);
      cluster.advance_time(10s);
      failure_count += status->ok() ? 0 : 1;
      EXPECT_NEAR(get_longest_window_ms(cluster), (status->ok() ? 1h : previous_duration) / 1ms, 1min / 1ms);
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST(MaintenanceWindow, OfAnInterruptedCommandExpiresWithoutAdmission) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const proto::ServerRef server = cluster.run_task(cluster.get_admin().list_servers())->front().server();
  const membership::Membership& membership = cluster.get_server(server.name()).get_instance()->get_membership();
  cluster.run_task([&]() -> Task<> {
    TaskScope command;
    command.spawn([&]() -> Task<> {
      const admin::ServerSelection selection{.rack = server.rack()};
      (co_await cluster.get_admin().set_maintenance(selection, 1h)).IgnoreError();
    });
    while (!membership.is_in_maintenance(server)) co_await sleep_for(cluster.get_admin_process(), 10us);
  }());
  cluster.advance_time(35s);
  EXPECT_EQ(count_maintained_servers(cluster), 0);
}

TEST(MaintenanceWindow, StaysCancelledWhenAPausedServerResumes) {
  for (Duration delay = 100us; delay < 20ms; delay = delay * 3 / 2) {
    LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
    const auto paused_servers = cluster.get_servers() | std::views::drop(2) | std::views::take(4);
    ASSERT_EQ(count_maintained_servers(cluster), 0);
    cluster.run_task(run_in_parallel(cluster.get_admin_process(), 2, 2, [&](size_t index) -> Task<> {
      if (index == 0) {
        co_await sleep_for(cluster.get_admin_process(), delay);
        for (SimulatedServer& server : paused_servers) server.get_process().pause();
        co_return;
      }
      const admin::ServerSelection selection{.rack = "rack-1"};
      for (const Duration duration : {1h, 0h})
        EXPECT_OK(co_await cluster.get_admin().set_maintenance(selection, duration));
    }));
    for (SimulatedServer& server : paused_servers) server.get_process().resume();
    cluster.advance_time(10s);
    EXPECT_EQ(count_maintained_servers(cluster), 0) << "delay_us=" << delay / 1us;
  }
}

TEST(MaintenanceWindow, LosesItsReplicasFirstIfTheCopiesAreLowered) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  PoolOptions options = kLaxPool;
  const PoolId pool_id = cluster.create_pool(options);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_maintenance({.rack = "rack-1"}, 1h)));
  cluster.advance_time(5s);  // Gossip tells the manager.
  options.copy_count = 1;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(1min);
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  for (const proto::ShardConfig& config : layout.shards()) EXPECT_NE(config.replicas(0).server().rack(), "rack-1");
}

}  // namespace
}  // namespace fedpool::simulation
