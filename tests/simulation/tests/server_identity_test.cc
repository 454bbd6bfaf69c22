// Servers that restart with another rack or name, and servers that share a name.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "base/server_ref.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using testing::HasSubstr;

// Counts the racks in which the servers really are, not those that `servers` names.
size_t count_actual_racks(LoadedCluster& cluster, const auto& servers) {
  std::set<std::string> racks;
  for (const proto::ServerRef& server : servers) racks.insert(cluster.get_server(server.name()).get_rack());
  return racks.size();
}

bool are_replicas_in_distinct_racks(LoadedCluster& cluster, PoolId pool_id) {
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  return std::ranges::all_of(layout.shards(), [&](const proto::ShardConfig& shard) {
    return count_actual_racks(cluster, shard.replicas() | std::views::transform(&proto::ShardMember::server)) ==
           shard.copies();
  });
}

SimulatedServer& move_replica_to_rack_of_another(LoadedCluster& cluster, PoolId pool_id) {
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& server = cluster.get_server(config.replicas(0).server().name());
  server.get_options().rack = config.replicas(1).server().rack();
  restart_server(server);
  return server;
}

class ChangedRack : public testing::TestWithParam<std::tuple<uint64_t, uint32_t>> {};

TEST_P(ChangedRack, NoConfigAdmitsTheServerInItsFormerRackAndThePlacementIsRepaired) {
  const auto [seed, copy_count] = GetParam();
  LoadedCluster cluster({.seed = seed, .rack_count = 8, .servers_per_rack = 1});
  PoolOptions options = kLaxPool;
  options.copy_count = copy_count;
  const PoolId pool_id = cluster.create_loaded_pool(options);
  const SimulatedServer& server = move_replica_to_rack_of_another(cluster, pool_id);

  const auto is_repaired = [&] {
    if (!server.is_serving()) return false;
    const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
    for (const proto::ShardMember& replica : layout.shards(0).replicas()) {
      if (Incarnation{replica.incarnation()} != server.get_instance()->get_incarnation()) continue;
      EXPECT_EQ(replica.server().rack(), server.get_rack());
    }
    return are_replicas_in_distinct_racks(cluster, pool_id) &&
           std::cmp_equal(count_actual_racks(cluster, layout.voters()), layout.voters_size());
  };
  EXPECT_TRUE(cluster.wait_until(is_repaired, 60s, 1ms));
  EXPECT_OK(cluster.verify_final_state());
}

INSTANTIATE_TEST_SUITE_P(SeedsAndCopies, ChangedRack,
                         testing::Combine(testing::Range<uint64_t>(1, 4), testing::Values(2, 3)));

TEST(ReplacedDisk, IsRemovedWithItsServerAlthoughANewServerListsTheRack) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  SimulatedServer& server = cluster.get_server("server-1");
  const ServerId former_id = get_server_id(server.get_instance()->get_ref());
  server.crash();
  server.get_device().restore_image({});
  server.start();
  cluster.advance_time(1min);
  ProcessList first_servers;
  for (const SimulatedServer& other : cluster.get_servers()) first_servers.push_back(&other.get_process());
  server.crash();
  cluster.add_server("rack-4");
  cluster.advance_time(10s);
  cluster.refresh_join_addresses();
  cluster.get_network().partition({&cluster.add_server(server.get_rack()).get_process()}, first_servers);
  cluster.advance_time(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_server(server.get_name())));
  EXPECT_TRUE(cluster.get_servers().front().get_instance()->get_membership().is_removed(former_id));
}

TEST(ChangedRackWithoutSpareRack, PoolRefusesWritesAndIsDegradedUntilARackArrives) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  move_replica_to_rack_of_another(cluster, pool_id);

  ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "replicas share a rack", 30s));
  EXPECT_FALSE(cluster.write_block(pool_id, 1, make_block(2)).ok());
  EXPECT_EQ(cluster.read_block(pool_id, 0).value(), make_block(1));

  cluster.add_server("rack-3");
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 90s));
  EXPECT_TRUE(are_replicas_in_distinct_racks(cluster, pool_id));
  EXPECT_OK(cluster.write_block(pool_id, 1, make_block(2)));
}

TEST(ChangedName, PoolListsTheNewNameAndMovesNothing) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool(kLaxPool);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const std::string former_name = std::exchange(server.get_options().name, "renamed");
  restart_server(server);
  cluster.advance_time(20s);

  const proto::PoolStatus status = cluster.get_pool_status(pool_id);
  EXPECT_EQ(status.state(), proto::POOL_STATE_HEALTHY);
  EXPECT_EQ(std::ranges::count(status.members(), "renamed"), 1);
  EXPECT_EQ(std::ranges::count(status.members(), former_name), 0);
  EXPECT_EQ(std::ranges::count(status.voters(), "renamed", &proto::ServerRef::name), 1);
  EXPECT_EQ(status.counters().started_move_count(), 0);
}

TEST(DuplicateName, EmptyServerStopsAndTheEstablishedOneContinues) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 4});
  SimulatedServer& duplicate = cluster.add_server("rack-2");
  duplicate.get_options().name = "server-15";
  restart_server(duplicate);
  cluster.advance_time(5s);

  EXPECT_THAT(get_message(duplicate.get_exit_status()), HasSubstr("already has the name 'server-15'"));
  EXPECT_TRUE(cluster.get_server("server-15").is_serving());
}

// Two servers that both hold replicas have the name of the first.
class DuplicateNameWithData : public testing::Test {
 protected:
  DuplicateNameWithData() {
    second_.get_options().name = name_;
    restart_server(second_);
    cluster_.advance_time(10s);
  }

  SimulatedServer& get_replica_server(int index) {
    return cluster_.get_server(cluster_.get_pool_layout(pool_id_).shards(0).replicas(index).server().name());
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 2}};
  PoolId pool_id_ = cluster_.create_pool(kLaxPool);
  SimulatedServer& first_ = get_replica_server(0);
  SimulatedServer& second_ = get_replica_server(1);
  std::string name_ = first_.get_name();
};

TEST_F(DuplicateNameWithData, BothAreListedAndADrainNeedsTheId) {
  const auto servers = cluster_.run_task(cluster_.get_admin().list_servers()).value();
  EXPECT_EQ(std::ranges::count_if(servers, [&](const auto& record) { return record.server().name() == name_; }), 2);
  const std::string second_id = format_server_id(second_.get_instance()->get_ref());
  EXPECT_THAT(get_message(set_drain(cluster_, first_)), HasSubstr(second_id));

  ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_drain(second_id, true)));
  EXPECT_FALSE(first_.get_instance()->get_ledger().is_draining());
  EXPECT_TRUE(second_.get_instance()->get_ledger().is_draining());
}

TEST_F(DuplicateNameWithData, RemovalOfTheDrainedOneSparesTheSilentOne) {
  const proto::ServerRef first = first_.get_instance()->get_ref();
  const proto::ServerRef second = second_.get_instance()->get_ref();
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_drain(format_server_id(first), true)));
  cluster_.advance_time(30s);
  second_.pause();

  EXPECT_THAT(get_message(cluster_.run_task(cluster_.get_admin().remove_server(name_))), HasSubstr("give an ID"));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_server(format_server_id(first))));
  second_.resume();
  cluster_.advance_time(10s);
  EXPECT_TRUE(second_.get_instance()->get_membership().is_removed(get_server_id(first)));
  EXPECT_FALSE(second_.get_instance()->get_membership().is_removed(get_server_id(second)));
}

TEST_F(DuplicateNameWithData, SilentOneIsListedAsDown) {
  const uint64_t second_id = second_.get_instance()->get_ref().server_id();
  second_.crash();
  cluster_.advance_time(10s);

  const auto servers = cluster_.run_task(cluster_.get_admin().list_servers()).value();
  const auto record =
      std::ranges::find(servers, second_id, [](const auto& record) { return record.server().server_id(); });
  ASSERT_NE(record, servers.end());
  EXPECT_EQ(membership::get_state_name(*record), "down");
}

}  // namespace
}  // namespace fedpool::simulation
