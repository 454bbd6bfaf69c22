// A pool recovers from the removal of its voters' majority, whatever happened just before.

#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class GroupRebuild : public testing::Test {
 protected:
  GroupRebuild() {
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(5s);
  }

  [[nodiscard]] bool wait_for_convergence() {
    return cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 2min);
  }

  // Returns the names of all servers outside the rack of `survivor`.
  std::vector<std::string> destroy_other_racks(const SimulatedServer& survivor) {
    std::vector<std::string> names;
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.get_rack() == survivor.get_rack()) continue;
      server.crash();
      names.push_back(server.get_name());
    }
    return names;
  }

  void expect_recovery(const std::vector<std::string>& destroyed_names) {
    cluster_.advance_time(10s);
    ASSERT_OK(remove_and_recover(cluster_, destroyed_names));
    for (const char* rack : {"rack-3", "rack-4"}) cluster_.add_server(rack);
    ASSERT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 2min));
    EXPECT_EQ(cluster_.read_block(pool_id_, 0).value(), make_block(1));
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 3}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s});
  SimulatedServer& survivor_ = cluster_.get_plain_member(pool_id_);
};

TEST_F(GroupRebuild, WaitsForADiskThatWasReplacedEarlierOnlyUntilItsRemoval) {
  const auto find_standby_name = [&] {
    const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const proto::ShardMember& standby : config.standbys()) {
      if (standby.server().rack() == survivor_.get_rack()) return standby.server().name();
    }
    return std::string();
  };
  SimulatedServer& server = cluster_.get_server(find_standby_name());
  server.crash();
  server.get_device().restore_image({});
  const auto is_replaced = [&] {
    return find_standby_name() != server.get_name() &&
           std::ranges::count(list_voters(cluster_, pool_id_), &server) == 0 &&
           std::ranges::count(list_voters(cluster_, cluster_.get_directory_group_id()), &server) == 0;
  };
  ASSERT_TRUE(cluster_.wait_until(is_replaced, 5min));
  ASSERT_TRUE(wait_for_convergence());
  server.start();
  const std::vector<std::string> destroyed_names = destroy_other_racks(survivor_);
  cluster_.advance_time(10s);
  // The destroyed racks may have moved the shard to that disk, which may only be unmounted.
  EXPECT_THAT(remove_and_recover(cluster_, destroyed_names),
              has_error(absl::StatusCode::kFailedPrecondition, server.get_name() + " (former disk"));
  expect_recovery({server.get_name()});
}

TEST_F(GroupRebuild, SurvivorRemembersAConvergenceShortlyBeforeItsCrash) {
  const uint64_t number = cluster_.get_pool_layout(pool_id_).shards(0).number();
  reboot_server(survivor_);
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_pool_layout(pool_id_).shards(0).converged_number() > number; }, 1min));
  cluster_.advance_time(50ms);
  const std::vector<std::string> destroyed_names = destroy_other_racks(survivor_);
  for (SimulatedServer* server : cluster_.list_rack_servers(survivor_.get_rack())) restart_server(*server);
  expect_recovery(destroyed_names);
}

}  // namespace
}  // namespace fedpool::simulation
