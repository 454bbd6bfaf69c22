#include <set>

#include "replication/config_relay.h"
#include "replication/quorum.h"
#include "simulation/tests/pool_test_support.h"
#include "store/format/geometry.h"

namespace fedpool::simulation {
namespace {

void remove_servers(LoadedCluster& cluster, const std::set<std::string>& names) {
  for (const std::string& name : names) cluster.get_server(name).crash();
  cluster.advance_time(10s);
  for (const std::string& name : names) EXPECT_OK(cluster.run_task(cluster.get_admin().remove_server(name)));
}

TEST(Degradation, RackShortageBesideADrainedRackNamesTheDrain) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_drain("server-3", true)));
  cluster.advance_time(20s);
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  cluster.get_server("server-2").crash();
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "drain", 1min));
}

TEST(Degradation, RepairWithoutAReadQuorumIsNotInProgress) {
  LoadedCluster cluster({.rack_count = 7, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = kMiB}, kMiB);
  cluster.get_tenant(pool_id).stop_traffic();
  const proto::PoolStatus initial = cluster.get_pool_status(pool_id);
  for (const int index : {0, 1}) cluster.get_server(initial.members(index)).pause();
  cluster.advance_time(1min);
  const std::string reasons = fmt::to_string(fmt::join(cluster.get_pool_status(pool_id).reasons(), " | "));
  EXPECT_THAT(reasons, testing::HasSubstr("the repair of 1 shard cannot end without a read quorum"));
  EXPECT_THAT(reasons, testing::Not(testing::HasSubstr("in progress")));
}

TEST(Degradation, PoolShortOfRacksServesReadsRefusesWritesAndHeals) {
  LoadedCluster cluster({.rack_count = 3});
  const PoolId pool_id = cluster.create_loaded_pool();
  VerifiedTenant& tenant = cluster.get_tenant(pool_id);
  tenant.stop_traffic();
  for (SimulatedServer* server : cluster.list_rack_servers("rack-2")) server->crash();
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "add servers in another rack", 5s));
  EXPECT_OK(cluster.run_task(tenant.verify_all_blocks(cluster.add_gateway())));
  EXPECT_FALSE(cluster.write_block(pool_id, 10'000, make_block(1)).ok());

  // The manager neither commits nor sends much while it waits.
  cluster.advance_time(1min);
  const SimulatedServer& manager = *cluster.find_manager(pool_id);
  const auto& group = *manager.get_instance()->get_group_host().find_group(consensus::GroupId{to_number(pool_id)});
  const uint64_t applied_index = group.get_applied_index();
  TrafficCounters& traffic = cluster.get_network().get_sent_traffic(manager.get_process()) = {};
  cluster.advance_time(100s);
  EXPECT_EQ(group.get_applied_index(), applied_index);
  EXPECT_LT(traffic.byte_count / 100, 5000);

  cluster.add_server("rack-3");
  EXPECT_OK(cluster.verify_final_state(10s));
  EXPECT_OK(cluster.write_block(pool_id, 10'000, make_block(1)));
}

TEST(Degradation, ShortageRestoresRedundancyBeforeIops) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.iops = 34'000, .p99 = 100ms});
  cluster.get_plain_member(pool_id).crash();
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.get_pool_status(pool_id).min_copy_count(), 3);
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "lower --iops", 1s));
  cluster.add_server("rack-4");
  EXPECT_OK(cluster.verify_final_state());
}

TEST(Degradation, MissedP99LastsThirtySecondsEvenUnderANewManager) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  cluster.get_network().get_conditions() = {.min_latency = 8ms, .max_latency = 8ms};
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_DEGRADED, "the p99 is missed", 5s));
  cluster.advance_time(5s);
  cluster.get_network().get_conditions() = {};
  restart_server(*cluster.find_manager(pool_id));
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 29s));
  EXPECT_OK(cluster.verify_final_state(10s));
}

TEST(Degradation, NewManagerInheritsOnlyTheRemainderOfAMissedP99) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_loaded_pool();
  cluster.get_network().get_conditions() = {.min_latency = 8ms, .max_latency = 8ms};
  cluster.advance_time(10s);
  cluster.get_network().get_conditions() = {};
  cluster.advance_time(15s);
  restart_server(*cluster.find_manager(pool_id));
  const auto is_converged = [&] { return cluster.is_pool_converged(pool_id); };
  EXPECT_FALSE(cluster.wait_until(is_converged, 13s));
  EXPECT_TRUE(cluster.wait_until(is_converged, 5s));
}

TEST(Degradation, FewLateRequestsProlongAnInheritedMiss) {
  LoadedCluster cluster;
  const PoolId pool_id = cluster.create_pool();
  cluster.get_network().get_conditions() = {.min_latency = 8ms, .max_latency = 8ms};
  for (int index = 0; index < 16; ++index) {
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    const auto is_wrongly_healthy = [&] { return index >= 6 && cluster.is_pool_converged(pool_id); };
    ASSERT_FALSE(cluster.wait_until(is_wrongly_healthy, 6s)) << "index=" << index;
    if (index == 8) restart_server(*cluster.find_manager(pool_id));
  }
}

TEST(Degradation, SlowDiskIsEvacuated) {
  LoadedCluster cluster({.hardware = kSlowHardware});
  const PoolId pool_id = cluster.create_loaded_pool(kLaxPool);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  server.get_device().get_options().min_latency = server.get_device().get_options().max_latency = 30ms;
  const auto is_evacuated = [&] { return server.get_instance()->get_ledger().list_movable_grants().empty(); };
  EXPECT_TRUE(cluster.wait_until(is_evacuated, 2min));
  EXPECT_OK(cluster.verify_final_state());
  EXPECT_GT(cluster.get_counters(pool_id).completed_move_count(), 0);
}

// The parameter is whether the device fails reads of the corrupt blocks.
class Scrub : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Damage, Scrub, testing::Bool());

TEST_P(Scrub, RepairsCorruptionThatNoTenantReads) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = kMiB}, kMiB);
  cluster.get_tenant(pool_id).stop_traffic();
  cluster.advance_time(1s);
  SimulatedServer& server = cluster.get_plain_member(pool_id);
  const uint64_t first_data_block = store::compute_geometry(server.get_device().get_size_bytes()).data.address;
  for (const uint64_t block_index : server.get_device().get_image().list_nonzero_blocks()) {
    if (block_index >= first_data_block && block_index % 8 == 0) {
      server.get_device().corrupt_bytes(block_index * kBlockBytes, kBlockBytes);
      if (GetParam()) server.get_device().make_block_unreadable(block_index * kBlockBytes);
    }
  }
  store::Store& store = server.get_instance()->get_store();
  const auto read_replica = [&] {
    return cluster.run_task(store.read_blocks({store.list_grants().front(), VolumeId{1}}, {0, kMiB / kBlockBytes}));
  };
  ASSERT_THAT(read_replica(), has_error(absl::StatusCode::kDataLoss));
  cluster.advance_time(10min);
  EXPECT_OK(read_replica());
  EXPECT_OK(cluster.verify_final_state());
}

class LostQuorum : public testing::Test {
 protected:
  google::protobuf::RepeatedPtrField<proto::ServerRef> get_directory_voters() {
    return cluster_.get_servers().front().get_instance()->get_membership().get_cluster_record().directory_voters();
  }

  // Returns `count` voters of the pool, and a majority of the directory's, that leave each shard a replica.
  std::set<std::string> choose_victims(size_t count) {
    const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
    const auto directory_voters = get_directory_voters();
    std::set<std::string> victims;
    const auto is_alive = [&](const proto::ServerRef& server) { return !victims.contains(server.name()); };
    const auto has_survivors = [&](const proto::ShardConfig& shard) {
      return std::ranges::any_of(shard.replicas(), is_alive, &proto::ShardMember::server);
    };
    for (const auto* voters : {&layout.voters(), &directory_voters}) {
      const auto count_victims = [&]() -> size_t { return voters->size() - std::ranges::count_if(*voters, is_alive); };
      const size_t expected_count = voters == &layout.voters() ? count : 3;
      for (const proto::ServerRef& voter : *voters) {
        if (count_victims() >= expected_count || !victims.insert(voter.name()).second) continue;
        if (!std::ranges::all_of(layout.shards(), has_survivors)) victims.erase(voter.name());
      }
      if (count_victims() >= expected_count) continue;
      replace_voter(cluster_.get_server(voters->at(0).name()));
      return choose_victims(count);
    }
    return victims;
  }

  // The pause is long enough to replace a voter, but not a replica.
  void replace_voter(SimulatedServer& server) {
    server.pause();
    cluster_.advance_time(4500ms);
    server.resume();
    cluster_.advance_time(5s);
  }

  void remove_and_recover(const std::set<std::string>& names) {
    remove_servers(cluster_, names);
    EXPECT_OK(cluster_.recover());
  }

  void SetUp() override {
    cluster_.advance_time(2s);
    cluster_.get_tenant(pool_id_).stop_traffic();
  }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 4}};
  PoolId pool_id_ = cluster_.create_loaded_pool({.capacity_bytes = 200 * kMiB, .copy_count = 5}, 4 * kMiB);
};

TEST_F(LostQuorum, NewGatewayReadsWithoutManagerPoolQuorumOrDirectory) {
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  for (const auto& voters : {layout.voters(), get_directory_voters()}) {
    ProcessList separated;
    for (const proto::ServerRef& voter : voters) {
      const SimulatedProcess* process = &cluster_.get_server(voter.name()).get_process();
      cluster_.get_network().partition({process}, separated);
      separated.push_back(process);
    }
  }
  cluster_.get_server(layout.voters(0).name()).pause();
  cluster_.get_server(layout.voters(1).name()).crash();
  cluster_.advance_time(10s);
  ASSERT_EQ(cluster_.find_manager(pool_id_), nullptr);
  EXPECT_OK(cluster_.run_task(cluster_.get_tenant(pool_id_).verify_all_blocks(cluster_.add_gateway())));
}

TEST_F(LostQuorum, EveryMemberServesTheWholeLayoutAfterARestartWithoutVoters) {
  proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  for (proto::ShardConfig& config : *layout.mutable_shards())
    replication::sign_config(cluster_.get_admin_endpoint(), config);
  const proto::PoolStatus status = cluster_.get_pool_status(pool_id_);
  std::set<std::string> members(status.members().begin(), status.members().end());
  for (const proto::ServerRef& voter : layout.voters()) members.erase(voter.name());
  for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  for (const std::string& name : members) cluster_.get_server(name).start();
  cluster_.get_network().reset_connections(cluster_.get_admin_process());
  cluster_.advance_time(3s);
  proto::GetPoolLayoutRequest request;
  request.set_name("db");
  for (const std::string& name : members) {
    const Address& address = cluster_.get_server(name).get_options().listen_address;
    const auto response = cluster_.run_task(cluster_.get_admin_endpoint().call(address, request, 1s));
    ASSERT_OK(response);
    EXPECT_TRUE(response->layout().SerializeAsString() == layout.SerializeAsString()) << name;
  }
}

TEST_F(LostQuorum, RecoveryRebuildsTheGroupFromItsSurvivors) {
  remove_and_recover(choose_victims(4));
  EXPECT_OK(cluster_.verify_final_state());
}

TEST_F(LostQuorum, RecoveryRecreatesAGroupThatLostEveryVoter) {
  const auto get_term = [&] {
    return cluster_.find_manager(pool_id_)->find_group(consensus::GroupId{to_number(pool_id_)})->get_term();
  };
  const std::set<std::string> victims = choose_victims(5);
  const uint64_t lost_term = get_term();
  remove_and_recover(victims);
  ASSERT_OK(cluster_.verify_final_state());
  EXPECT_GT(get_term(), lost_term);
  EXPECT_OK(cluster_.run_task(cluster_.get_admin().delete_volume("db", kDefaultVolumeName)));
}

TEST_F(LostQuorum, GroupIsRecreatedWhileTheDirectoryListsAFormerVoter) {
  const std::set<std::string> victims = choose_victims(5);
  const auto survivor = std::ranges::find_if(cluster_.get_servers(),
                                             [&](const auto& server) { return !victims.contains(server.get_name()); });
  ASSERT_OK(edit_directory_entry(
      cluster_, [&](proto::PoolRef& entry) { *entry.mutable_voters(0) = survivor->get_instance()->get_ref(); }));
  remove_and_recover(victims);
  EXPECT_OK(cluster_.verify_final_state());
}

TEST_F(LostQuorum, RebuiltGroupAdoptsWhatItsOnlySurvivorMissed) {
  std::set<std::string> victims;
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  for (const proto::ServerRef& voter : layout.voters()) victims.insert(voter.name());
  const bool is_first_manager = *victims.begin() == cluster_.find_manager(pool_id_)->get_name();
  SimulatedServer& survivor = cluster_.get_server(is_first_manager ? *victims.rbegin() : *victims.begin());
  victims.erase(survivor.get_name());
  survivor.crash();
  ASSERT_OK(set_target(cluster_, {.capacity_bytes = 500 * kMiB, .copy_count = 5}));
  ASSERT_OK(cluster_.wait_until_settled());
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().create_volume("db", "second", 300 * kMiB)));
  VerifiedTenant tenant(cluster_.add_gateway(), "db", "second", 4 * kMiB);
  ASSERT_OK(cluster_.run_task(tenant.write_all_blocks()));

  // Every shard must keep a replica, or its data is lost whatever the rebuild does.
  proto::PoolLayout later_layout;
  const auto is_victim = [&](const proto::ShardMember& member) { return victims.contains(member.server().name()); };
  while (true) {
    later_layout = cluster_.get_pool_layout(pool_id_);
    for (const proto::ServerRef& voter : later_layout.voters()) victims.insert(voter.name());
    const auto lost_shard = std::ranges::find_if(
        later_layout.shards(), [&](const auto& shard) { return std::ranges::all_of(shard.replicas(), is_victim); });
    if (lost_shard == later_layout.shards().end()) break;
    ASSERT_OK(set_drain(cluster_, cluster_.get_server(lost_shard->replicas(0).server().name())));
    cluster_.advance_time(10s);
    ASSERT_OK(cluster_.wait_until_settled());
  }
  for (const std::string& name : victims) cluster_.get_server(name).pause();
  survivor.start();
  remove_and_recover(victims);
  ASSERT_OK(cluster_.verify_final_state());
  EXPECT_EQ(cluster_.get_pool_status(pool_id_).volumes_size(), 2);
  EXPECT_OK(cluster_.run_task(tenant.verify_all_blocks(cluster_.add_gateway())));
}

TEST(ServerRemove, RefusesAServerThatHasJustRebooted) {
  LoadedCluster cluster;
  SimulatedServer& server = cluster.get_servers().back();
  ASSERT_OK(set_drain(cluster, server, false));
  server.crash(CrashKind::kPowerLoss);
  server.start();
  cluster.advance_time(100ms);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().remove_server(server.get_name())),
              has_error(absl::StatusCode::kFailedPrecondition));
}

TEST(LostMajority, ShardIsCopiedAtOnceAndServesAgainAfterARecovery) {
  LoadedCluster cluster({.rack_count = 7, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_loaded_pool({.capacity_bytes = kMiB}, kMiB);
  cluster.get_tenant(pool_id).stop_traffic();
  const proto::PoolStatus initial = cluster.get_pool_status(pool_id);
  const std::set<std::string> victims = {initial.members(0), initial.members(1)};
  for (const std::string& name : victims) cluster.get_server(name).pause();
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "fedpool server remove", 5s));
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.get_pool_status(pool_id).moves().at(0).copied_bytes(), 2 * kMiB);
  remove_servers(cluster, victims);
  ASSERT_OK(cluster.recover());
  EXPECT_OK(cluster.verify_final_state());
}

TEST(LostMajority, DroppedStandbySuppliesTheLastCopyOfAWrite) {
  LoadedCluster cluster({.rack_count = 9, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  const proto::ShardConfig config = get_config();
  const auto get_server = [&](const proto::ShardMember& member) { return &cluster.get_server(member.server().name()); };
  cluster.get_network().partition({&cluster.get_gateways().front().get_process()},
                                  {&get_server(config.replicas(2))->get_process()});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  get_server(config.standbys(0))->pause();
  ASSERT_TRUE(
      cluster.wait_until([&] { return replication::ShardQuorum(get_config()).get_former_members().any(); }, 30s, 0s));
  for (const int index : {0, 1}) get_server(config.replicas(index))->crash();
  get_server(config.standbys(0))->resume();
  cluster.advance_time(10s);
  remove_servers(cluster, {config.replicas(0).server().name(), config.replicas(1).server().name()});
  ASSERT_OK(cluster.recover());
  cluster.add_gateway();
  EXPECT_EQ(cluster.read_block(pool_id, 0, 1).value_or(Block()), make_block(7));
}

TEST(LostMajority, OldDiskAndStandbyDoNotAnswerForTwoReplicas) {
  LoadedCluster cluster({.rack_count = 7, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 2});
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& silent = cluster.get_server(config.replicas(0).server().name());
  SimulatedServer& restarted = cluster.get_server(config.replicas(1).server().name());
  const HostImage image = restarted.copy_host();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  silent.crash();
  restarted.crash();
  restarted.restore_host(image);
  restarted.start();
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  silent.start();
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(7));
}

TEST(LostMajority, LossOfEveryReplicaIsReportedAndThePoolCanBeDeleted) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .copy_count = 2});
  const proto::PoolStatus initial = cluster.get_pool_status(pool_id);
  remove_servers(cluster, {initial.members().begin(), initial.members().end()});
  EXPECT_TRUE(wait_for_state(cluster, pool_id, proto::POOL_STATE_UNAVAILABLE, "fedpool cluster recover", 10s));
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  ASSERT_OK(cluster.recover());
  cluster.advance_time(1min);
  EXPECT_OK(cluster.run_task(cluster.get_admin().delete_pool("db")));
  EXPECT_OK(cluster.wait_until_settled());
}

TEST(LostMajority, RecoveryFreesTheNameOfAPoolThatLostEveryServer) {
  LoadedCluster cluster({.rack_count = 8});
  const proto::PoolStatus initial =
      cluster.get_pool_status(cluster.create_pool({.capacity_bytes = kMiB, .copy_count = 1}));
  std::set<std::string> victims = {initial.members(0)};
  for (const proto::ServerRef& voter : initial.voters()) victims.insert(voter.name());
  remove_servers(cluster, victims);
  cluster.advance_time(10s);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)),
              has_error(absl::StatusCode::kUnavailable, "fedpool cluster recover"));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().get_pool("db"))->reasons(),
              testing::ElementsAre(testing::HasSubstr("fedpool cluster recover")));
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  ASSERT_EQ(plan.pools_size(), 1);
  EXPECT_EQ(plan.pools(0).group().action(), proto::GroupRecovery::UNREGISTER);
  ASSERT_OK(cluster.confirm_recovery(plan));
  EXPECT_TRUE(cluster.run_task(cluster.get_admin().list_pools())->empty());
}

}  // namespace
}  // namespace fedpool::simulation
