// The survivors of a pool's group have missed configs under which writes were acknowledged.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using ServerSet = std::set<std::string>;

// Removes the servers, after which the block must stay unreadable and the status must name the remedy.
void remove_and_expect_outage(LoadedCluster& cluster, PoolId pool_id, const ServerSet& lost_names,
                              uint64_t block_index = 0) {
  cluster.advance_time(10s);
  cluster.refresh_join_addresses();
  for (const std::string& name : lost_names) ASSERT_OK(cluster.remove_all_identities(name));
  cluster.advance_time(3min);
  cluster.add_gateway();
  EXPECT_EQ(cluster.find_manager(pool_id), nullptr);
  EXPECT_FALSE(cluster.read_block(pool_id, block_index, cluster.get_gateways().size() - 1).ok());
  const Result<proto::PoolStatus> status = cluster.run_task(cluster.get_admin().get_pool("db"));
  EXPECT_THAT(status.ok() ? fmt::to_string(fmt::join(status->reasons(), "; ")) : get_message(status.status()),
              testing::HasSubstr("fedpool cluster recover"));
}

// The plan must list every one of `lost_names`, and report the loss in that shard.
void expect_reported_loss(LoadedCluster& cluster, const ServerSet& lost_names, uint32_t shard_index = 0) {
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  ASSERT_EQ(plan.pools_size(), 1) << plan.DebugString();
  const auto shard = std::ranges::find(plan.pools(0).shards(), shard_index, &proto::ShardRecovery::shard_index);
  ASSERT_NE(shard, plan.pools(0).shards().end());
  EXPECT_TRUE(shard->may_lack_writes());
  EXPECT_EQ(plan.lost_servers_size(), lost_names.size());
}

TEST(LostConfig, ShardThatNoSurvivorKnowsIsPlacedAnewOnlyUnderAPlan) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1, .volume_bytes = 0});
  cluster.advance_time(5s);
  ServerSet lost_names;
  for (const SimulatedServer* voter : list_voters(cluster, pool_id)) lost_names.insert(voter->get_name());
  SimulatedServer* former_voter = list_voters(cluster, pool_id).back();
  former_voter->crash();
  cluster.advance_time(15s);
  ASSERT_OK(set_target(cluster, {.capacity_bytes = 256 * kMiB, .copy_count = 1}));
  ASSERT_OK(cluster.run_task(cluster.get_admin().create_volume("db", kDefaultVolumeName, 256 * kMiB)));
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  const uint64_t stripe_blocks = layout.volumes(0).stripe_blocks();
  for (int index = 0; index < layout.shards_size(); ++index) {
    ASSERT_OK(cluster.write_block(pool_id, index * stripe_blocks, make_block(7)));
  }
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (&server != former_voter && server.find_group(consensus::GroupId{to_number(pool_id)}) != nullptr) {
      lost_names.insert(server.get_name());
    }
  }
  lost_names.erase(former_voter->get_name());
  const proto::ShardConfig& lost_shard = *layout.shards().rbegin();
  lost_names.insert(lost_shard.replicas(0).server().name());
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  former_voter->start();
  const uint64_t block_index = lost_shard.shard_index() * stripe_blocks;
  remove_and_expect_outage(cluster, pool_id, lost_names, block_index);
  expect_reported_loss(cluster, lost_names, lost_shard.shard_index());
  ASSERT_OK(cluster.recover());
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1min));
  EXPECT_EQ(cluster.read_block(pool_id, block_index, 1).value_or(Block()), make_block(0));
}

// A pool has one full shard, on `survivor_`. It grows, and a second volume needs only the new shards.
class VolumeOnNewShards : public testing::Test {
 protected:
  Status grow_pool() {
    cluster_.advance_time(30s);
    Status status = set_target(cluster_, {.capacity_bytes = 256 * kMiB, .copy_count = 1});
    cluster_.advance_time(30s);
    return status;
  }

  Status create_volume(const std::string& name) {
    return cluster_.run_task(cluster_.get_admin().create_volume("db", name, 64 * kKiB)).status();
  }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 3}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  SimulatedServer& survivor_ = cluster_.get_server(cluster_.get_pool_status(pool_id_).members(0));
};

TEST_F(VolumeOnNewShards, IsRefusedUntilTheEarlierShardsKnowOfTheGrowth) {
  survivor_.crash();
  ASSERT_THAT(grow_pool(), has_error(absl::StatusCode::kUnavailable, "not confirmed"));
  EXPECT_THAT(create_volume("second"), has_error(absl::StatusCode::kFailedPrecondition, survivor_.get_name()));
  EXPECT_EQ(cluster_.get_pool_layout(pool_id_).volumes_size(), 1);
  survivor_.start();
  cluster_.advance_time(10s);
  EXPECT_OK(create_volume("second"));
}

TEST_F(VolumeOnNewShards, BlocksTheRecoveryWhileAPossibleHolderIsSilent) {
  // As a voter, it would know the configs of all shards.
  survivor_.crash();
  grow_pool().IgnoreError();
  survivor_.start();
  cluster_.advance_time(10s);
  ASSERT_EQ(survivor_.find_group(consensus::GroupId{to_number(pool_id_)}), nullptr);
  ASSERT_OK(create_volume("deleted"));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().delete_volume("db", "deleted", /*is_forced=*/true)));
  cluster_.add_server(survivor_.get_rack());  // The pool may use all others.
  cluster_.advance_time(10s);
  survivor_.crash();
  ASSERT_THAT(create_volume("second"), has_error(absl::StatusCode::kUnavailable, "not confirmed"));
  std::vector<std::string> lost_names;
  SimulatedServer* unnamed = nullptr;
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (!server.is_serving()) continue;
    if (server.find_group(consensus::GroupId{to_number(pool_id_)}) == nullptr &&
        server.get_instance()->get_ledger().get_grants().empty()) {
      unnamed = &server;
      continue;
    }
    lost_names.push_back(server.get_name());
    server.crash();
  }
  // The lost servers may have moved a shard of the volume to it.
  ASSERT_NE(unnamed, nullptr);
  unnamed->crash();
  survivor_.start();
  cluster_.advance_time(30s);
  cluster_.refresh_join_addresses();
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_servers(lost_names)));
  const proto::RecoveryPlan plan = cluster_.plan_recovery().value();
  EXPECT_THAT(plan.pools(), testing::IsEmpty());
  EXPECT_THAT(plan.blocked(), testing::Contains(testing::Property(&proto::BlockedRecovery::pool_name, "db")));
}

TEST(LostConfig, SurvivorsOfAPartitionDoNotServeEarlierData) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(10s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& replica = cluster.get_server(config.replicas(0).server().name());
  SimulatedServer& standby = cluster.get_server(config.standbys(0).server().name());
  const PartitionId partition_id = cluster.get_network().isolate({&replica.get_process(), &standby.get_process()});
  cluster.advance_time(1min);
  ASSERT_TRUE(cluster.is_pool_converged(pool_id));
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  ServerSet lost_names;
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server == &replica || &server == &standby) continue;
    server.crash();
    lost_names.insert(server.get_name());
  }
  cluster.get_gateways().front().crash();
  for (SimulatedServer* server : {&replica, &standby}) cluster.get_network().reset_connections(server->get_process());
  cluster.get_network().heal(partition_id);
  remove_and_expect_outage(cluster, pool_id, lost_names);
  expect_reported_loss(cluster, lost_names);
}

TEST(LostConfig, SurvivorThatMissedALoweredCopyCountServesNothing) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  PoolOptions options{.capacity_bytes = kMiB, .iops = 100};
  const PoolId pool_id = cluster.create_pool(options);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(10s);
  cluster.get_server("server-0").crash();
  cluster.advance_time(5s);
  options.copy_count = 2;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(20s);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  const ServerSet lost_names{"server-1", "server-2"};
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  cluster.get_gateways().front().crash();
  cluster.get_server("server-0").start();
  remove_and_expect_outage(cluster, pool_id, lost_names);
  expect_reported_loss(cluster, lost_names);
  for (const std::string& name : lost_names) cluster.get_server(name).start();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(2));
}

TEST(LostConfig, IntactDirectoryPermitsNoRebuild) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 12});
  PoolOptions options{.capacity_bytes = kMiB, .iops = 100};
  const PoolId pool_id = cluster.create_pool(options);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(10s);
  ServerSet lost_names;
  const auto add_pool_servers = [&] {
    for (const SimulatedServer& server : cluster.get_servers()) {
      if (server.get_rack() != "rack-0" && (server.find_group(consensus::GroupId{to_number(pool_id)}) != nullptr ||
                                            !server.get_instance()->get_ledger().get_grants().empty())) {
        lost_names.insert(server.get_name());
      }
    }
  };
  add_pool_servers();
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->crash();
  cluster.advance_time(5s);
  options.copy_count = 2;
  ASSERT_OK(set_target(cluster, options));
  cluster.advance_time(20s);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  add_pool_servers();
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  cluster.get_gateways().front().crash();
  for (SimulatedServer* server : cluster.list_rack_servers("rack-0")) server->start();
  remove_and_expect_outage(cluster, pool_id, lost_names);
  expect_reported_loss(cluster, lost_names);
}

TEST(LostConfig, RunningGatewayUsesAShardThatIsCreatedAnew) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 3});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 512 * kMiB, .iops = 100, .copy_count = 1});
  // The second rebuild gives shard 0 the config number that it got from the first.
  for (const uint8_t byte : {1, 2}) {
    cluster.advance_time(2min);
    ServerSet lost_names{cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name()};
    for (const SimulatedServer* voter : list_voters(cluster, pool_id)) lost_names.insert(voter->get_name());
    for (const std::string& name : lost_names) cluster.get_server(name).crash();
    remove_and_expect_outage(cluster, pool_id, lost_names);
    expect_reported_loss(cluster, lost_names);
    ASSERT_OK(cluster.recover());
    ASSERT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_HEALTHY, "", 1min));
    cluster.read_block(pool_id, 0).IgnoreError();  // The request that discovers the rebuild still uses the lost shard.
    cluster.advance_time(1s);
    EXPECT_OK(cluster.write_block(pool_id, 0, make_block(byte)));
  }
}

TEST(LostConfig, RemovedRackCountsAlthoughNoSurvivorSawItInThePool) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain("server-3", true)));
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(30s);
  cluster.get_server("server-2").crash();
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain("server-3", false)));
  cluster.advance_time(1min);
  ASSERT_TRUE(cluster.is_pool_converged(pool_id));
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  const ServerSet lost_names{"server-0", "server-1", "server-3"};
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  cluster.get_gateways().front().crash();
  cluster.get_server("server-2").start();
  remove_and_expect_outage(cluster, pool_id, lost_names);
  expect_reported_loss(cluster, lost_names);
}

TEST(LostConfig, OutdatedRosterWithHalfOfItsVotersRemovedExcludesNoLoss) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 64 * kMiB, .iops = 20'000});
  cluster.advance_time(2min);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  const auto config = std::ranges::find_if(layout.shards(), [&](const proto::ShardConfig& candidate) {
    return std::ranges::count(voters, &cluster.get_server(candidate.replicas(0).server().name())) == 0 &&
           std::ranges::count(voters, &cluster.get_server(candidate.standbys(0).server().name())) == 0;
  });
  ASSERT_NE(config, layout.shards().end());
  const uint64_t block_index = config->shard_index() * layout.volumes(0).stripe_blocks();
  ASSERT_OK(cluster.write_block(pool_id, block_index, make_block(1)));
  SimulatedServer& survivor = cluster.get_server(config->replicas(0).server().name());
  SimulatedServer& standby = cluster.get_server(config->standbys(0).server().name());
  cluster.advance_time(10s);
  for (SimulatedServer* server : {&survivor, &standby}) server->crash();
  ServerSet lost_names{config->replicas(1).server().name(), config->replicas(2).server().name()};
  size_t drained_count = 0;
  for (const SimulatedServer* voter : voters) {
    if (!lost_names.contains(voter->get_name()) && drained_count++ < voters.size() / 2)
      ASSERT_OK(set_drain(cluster, *voter));
  }
  cluster.advance_time(2min);
  ASSERT_OK(cluster.write_block(pool_id, block_index, make_block(2)));
  for (const SimulatedServer* voter : list_voters(cluster, pool_id)) lost_names.insert(voter->get_name());
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (server.is_serving() && !server.get_instance()->get_ledger().is_draining()) lost_names.insert(server.get_name());
  }
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  cluster.get_gateways().front().crash();
  for (SimulatedServer* server : {&survivor, &standby}) server->start();
  remove_and_expect_outage(cluster, pool_id, lost_names, block_index);
  expect_reported_loss(cluster, lost_names, config->shard_index());
}

enum class HolderChange { kNone, kNewRack, kEmptyDisk, kLargeRack };

// server-2 is cut off, but keeps running, while the pool repairs onto server-3, which it has never seen in the pool.
class MissedRepair : public testing::TestWithParam<HolderChange> {};

TEST_P(MissedRepair, LeavesNoSurvivorThatServesEarlierData) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  SimulatedServer& survivor = cluster.get_server("server-2");
  SimulatedServer& holder = cluster.get_server("server-3");
  ASSERT_OK(set_drain(cluster, holder));
  // The survivor's view has only a sample of such a rack after a restart.
  for (int index = 0; GetParam() == HolderChange::kLargeRack && index < 70; ++index) {
    SimulatedServer& server = cluster.add_server("rack-0");
    cluster.advance_time(3s);
    ASSERT_OK(set_drain(cluster, server));
  }
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(30s);
  cluster.get_network().isolate({&survivor.get_process()});
  cluster.advance_time(10s);
  if (GetParam() == HolderChange::kNewRack) {
    holder.get_options().rack = "rack-9";
    restart_server(holder);
    cluster.advance_time(10s);
  }
  ASSERT_OK(set_drain(cluster, holder, false));
  cluster.advance_time(1min);
  ASSERT_TRUE(cluster.is_pool_converged(pool_id));
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  ServerSet lost_names{"server-0", "server-1", "server-3"};
  for (const std::string& name : lost_names) cluster.get_server(name).crash();
  if (GetParam() == HolderChange::kEmptyDisk) {
    lost_names.erase(holder.get_name());
    holder.get_device().restore_image({});
    holder.start();
  }
  cluster.get_gateways().front().crash();
  restart_server(survivor);
  cluster.get_network().heal_all();
  cluster.advance_time(30s);
  remove_and_expect_outage(cluster, pool_id, lost_names);
  if (GetParam() == HolderChange::kEmptyDisk) {
    // The former disk may only be unmounted.
    EXPECT_THAT(cluster.plan_recovery().value().pools(), testing::IsEmpty());
    ASSERT_OK(cluster.remove_all_identities(holder.get_name()));
    lost_names.insert(holder.get_name());
  }
  expect_reported_loss(cluster, lost_names);
}

INSTANTIATE_TEST_SUITE_P(Holders, MissedRepair,
                         testing::Values(HolderChange::kNone, HolderChange::kNewRack, HolderChange::kEmptyDisk,
                                         HolderChange::kLargeRack));

}  // namespace
}  // namespace fedpool::simulation
