// A recovery gives up only what its plan says, and nothing that returns afterwards undoes it.

#include "base/server_ref.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using Servers = std::vector<SimulatedServer*>;

Status remove_servers(LoadedCluster& cluster, const Servers& servers) {
  std::vector<std::string> names;
  for (const SimulatedServer* server : servers) names.push_back(server->get_name());
  return cluster.run_task(cluster.get_admin().remove_servers(names));
}

void stop_and_remove(LoadedCluster& cluster, const Servers& servers) {
  for (SimulatedServer* server : servers) cluster.retire_server(*server);
  cluster.advance_time(10s);
  ASSERT_OK(remove_servers(cluster, servers));
}

SimulatedServer& get_replica(LoadedCluster& cluster, PoolId pool_id, int index = 0) {
  return cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(index).server().name());
}

Block read_through_new_gateway(LoadedCluster& cluster, PoolId pool_id) {
  cluster.add_gateway();
  return cluster.read_block(pool_id, 0, cluster.get_gateways().size() - 1).value_or(Block());
}

size_t count_leaders(LoadedCluster& cluster, consensus::GroupId group_id) {
  return std::ranges::count_if(cluster.get_servers(), [&](const SimulatedServer& server) {
    return server.find_group(group_id) != nullptr && server.find_group(group_id)->is_leader();
  });
}

// Whether `plan` tells the operator that the pool may lose an acknowledged write.
bool is_loss_planned(const proto::RecoveryPlan& plan, PoolId pool_id) {
  for (const auto* pools : {&plan.pools(), &plan.affected_pools()}) {
    const auto pool = std::ranges::find(*pools, to_number(pool_id), &proto::PoolRecovery::pool_id);
    if (pool == pools->end()) continue;
    return pool->group().action() == proto::GroupRecovery::UNREGISTER ||
           std::ranges::any_of(pool->shards(), &proto::ShardRecovery::may_lack_writes);
  }
  return false;
}

// server-0 stops, and the pools change on further servers. After an outage of all, the operator recovers from server-0
// and a random part of the others. The rest returns afterwards: fenced servers, and servers that no survivor knows.
// The parameter is the seed.
class OutdatedSurvivor : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kLaterServerCount = 4;

  void change_pools_without_survivor() {
    for (uint32_t index = 0; index < 2; ++index) {
      const auto copy_count = static_cast<uint32_t>(index == 0 ? 3 : 1 + random_.draw_below(3));
      pool_ids_.push_back(cluster_.create_pool(
          {.name = fmt::format("pool-{}", index), .capacity_bytes = kMiB, .iops = 100, .copy_count = copy_count}));
    }
    write_pools(1, 0);
    cluster_.advance_time(20s);
    survivor_.crash();
    for (int index = 0; index < kLaterServerCount; ++index)
      later_servers_.push_back(&cluster_.add_server(fmt::format("later-rack-{}", index)));
    cluster_.advance_time(20s);
    for (const SimulatedServer* server : first_servers_) {
      if (random_.draw_bool(0.7)) ASSERT_OK(set_drain(cluster_, *server));
    }
    cluster_.advance_time(1min);
    for (const PoolId pool_id : pool_ids_) {
      // The survivor may have the only copy.
      if (cluster_.write_block(pool_id, 0, make_block(2)).ok()) written_pool_ids_.push_back(pool_id);
    }
    stale_gateway_.get_process().pause();
    for (SimulatedServer* server : first_servers_) server->crash();
    for (SimulatedServer* server : later_servers_) server->crash();
  }

  void write_pools(uint8_t byte, size_t gateway_index) {
    for (const PoolId pool_id : pool_ids_) ASSERT_OK(cluster_.write_block(pool_id, 0, make_block(byte), gateway_index));
  }

  void recover_and_check_losses() {
    if (random_.draw_bool(0.5)) survivor_.crash(CrashKind::kPowerLoss);
    survivor_.start();
    cluster_.advance_time(20s);
    ASSERT_OK(remove_servers(cluster_, first_servers_));
    std::vector<proto::RecoveryPlan> plans;
    for (const char* pool_name : {random_.draw_bool(0.5) ? "pool-0" : "", ""}) {
      plans.push_back(cluster_.plan_recovery(pool_name).value());
      if (plans.back().plan_id() != 0) ASSERT_OK(cluster_.confirm_recovery(plans.back(), pool_name));
    }
    for (int index = 0; index < 5; ++index) {
      cluster_.add_server(fmt::format("new-rack-{}", index));
    }
    cluster_.advance_time(1min);
    // The first plan has fenced the servers, so it must have every loss.
    for (const PoolId pool_id : written_pool_ids_) {
      if (read_through_new_gateway(cluster_, pool_id) != make_block(2))
        EXPECT_TRUE(is_loss_planned(plans.front(), pool_id));
    }
  }

  Random random_{GetParam()};
  LoadedCluster cluster_{{.seed = GetParam(), .rack_count = 3, .servers_per_rack = 1}};
  SimulatedServer& survivor_ = cluster_.get_server("server-0");
  SimulatedGateway& stale_gateway_ = cluster_.get_gateways().front();
  Servers first_servers_{&cluster_.get_server("server-1"), &cluster_.get_server("server-2")};
  Servers later_servers_;
  std::vector<PoolId> pool_ids_;
  std::vector<PoolId> written_pool_ids_;
};

TEST_P(OutdatedSurvivor, LosesOnlyWhatThePlanMarksAndKeepsLaterWrites) {
  ASSERT_NO_FATAL_FAILURE(change_pools_without_survivor());
  ASSERT_NO_FATAL_FAILURE(recover_and_check_losses());
  ASSERT_NO_FATAL_FAILURE(write_pools(3, 1));
  for (SimulatedServer* server : later_servers_) server->start();
  for (SimulatedServer* server : first_servers_) server->start();
  // A gateway that has missed the recovery reaches only the returning servers.
  ProcessList recovered_side;
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (std::ranges::count(later_servers_, &server) + std::ranges::count(first_servers_, &server) == 0)
      recovered_side.push_back(&server.get_process());
  }
  cluster_.get_network().partition({&stale_gateway_.get_process()}, recovered_side);
  stale_gateway_.get_process().resume();
  EXPECT_NE(cluster_.read_block(pool_ids_.front(), 0).value_or(Block()), make_block(2));
  for (int round = 0; round < 3; ++round) {
    cluster_.advance_time(40s);
    EXPECT_EQ(count_leaders(cluster_, cluster_.get_directory_group_id()), 1);
    for (const PoolId pool_id : pool_ids_) {
      EXPECT_EQ(count_leaders(cluster_, consensus::GroupId{to_number(pool_id)}), 1);
      EXPECT_EQ(cluster_.read_block(pool_id, 0, 1).value_or(Block()), make_block(3));
      EXPECT_EQ(read_through_new_gateway(cluster_, pool_id), make_block(3));
    }
  }
  for (const PoolId pool_id : pool_ids_) EXPECT_TRUE(cluster_.is_pool_converged(pool_id));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutdatedSurvivor, testing::Range<uint64_t>(1, 13));

// The parameter is the time in milliseconds from the start of the server until the gateway reaches it.
// The parameters are the delay of the gateway's first request in milliseconds, how long the holder's peers are paused,
// and whether the holder receives datagrams.
class FencedServer : public testing::TestWithParam<std::tuple<int, int, bool>> {};

TEST_P(FencedServer, ServesNoGatewayThatHasMissedTheRecovery) {
  const auto [request_delay_ms, pause_ms, has_udp] = GetParam();
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1, .gateway_count = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  SimulatedServer& holder = get_replica(cluster, pool_id);
  ProcessList others;
  for (const SimulatedServer& server : cluster.get_servers()) {
    if (&server != &holder) others.push_back(&server.get_process());
  }
  cluster.get_network().partition({&cluster.get_gateways().front().get_process()}, others);
  stop_and_remove(cluster, {&holder});
  ASSERT_OK(cluster.recover());
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2), 1));
  // The holder hears from its peers only after the gateway has called it.
  for (SimulatedServer& server : cluster.get_servers()) {
    if (&server != &holder) server.pause();
  }
  holder.start();
  ASSERT_TRUE(cluster.wait_until([&] { return holder.is_serving(); }, 10s, 0s));
  Timer resumption(cluster.get_simulation(), [&] {
    for (SimulatedServer& server : cluster.get_servers()) {
      if (&server != &holder) server.resume();
    }
  });
  if (!has_udp) cluster.get_network().get_datagram_bindings().at(holder.get_options().listen_address).socket = nullptr;
  resumption.start_after(pause_ms * 1ms);
  cluster.advance_time(request_delay_ms * 1ms);
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  EXPECT_FALSE(cluster.write_block(pool_id, 0, make_block(3)).ok());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, FencedServer,
                         testing::Values(std::tuple(0, 300, true), std::tuple(1000, 300, true),
                                         std::tuple(0, 300, false), std::tuple(1000, 300, false),
                                         std::tuple(40000, 20000, false)));

TEST(NewServerWithoutDatagrams, DoesNotJoin) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  // No datagram of the new server arrives, so it gets no reply either.
  for (auto& [address, binding] : cluster.get_network().get_datagram_bindings()) binding.socket = nullptr;
  SimulatedServer& added = cluster.add_server("added");
  cluster.advance_time(1min);
  EXPECT_EQ(added.get_instance()->get_membership().get_cluster_record().cluster_id(), 0);
}

// The only member receives no datagram either, so it calls its join address.
TEST(NewServerWithoutDatagrams, DoesNotJoinAMemberThatCallsIt) {
  LoadedCluster cluster({.rack_count = 1, .servers_per_rack = 1});
  SimulatedServer& member = cluster.get_servers().front();
  member.crash();
  SimulatedServer& added = cluster.add_server("added");
  member.get_options().join_addresses = {added.get_options().listen_address};
  cluster.get_network().isolate({&added.get_process()});
  member.start();
  cluster.advance_time(5s);
  for (auto& [address, binding] : cluster.get_network().get_datagram_bindings()) binding.socket = nullptr;
  cluster.get_network().heal_all();
  cluster.advance_time(1min);
  EXPECT_EQ(added.get_instance()->get_membership().get_cluster_record().cluster_id(), 0);
}

// The parameter says whether the planted bug is enabled.
class OldDiskWithoutAManager : public testing::TestWithParam<bool> {};

TEST_P(OldDiskWithoutAManager, IsMarkedInThePlanThatFencesTheOtherReplicas) {
  const auto bug = GetParam() ? std::optional(enable_planted_bug("recovery.plan_ignores_reports")) : std::nullopt;
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(10s);
  SimulatedServer& survivor = cluster.get_server("server-0");
  const DiskImage image = survivor.get_device().get_image();
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  cluster.advance_time(10s);
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  survivor.get_device().restore_image(image);
  survivor.start();
  stop_and_remove(cluster, {&cluster.get_server("server-1"), &cluster.get_server("server-2")});
  EXPECT_EQ(cluster.plan_recovery().value().pools().at(0).shards().at(0).may_lack_known_writes(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutBug, OldDiskWithoutAManager, testing::Bool());

TEST(RecoveryOfOnePool, NamesTheOtherPoolsThatNeedAFencedServer) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  const PoolId other_id = cluster.create_pool({.name = "other", .capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  SimulatedServer& holder = get_replica(cluster, other_id);
  stop_and_remove(cluster, {&holder, &cluster.get_server(holder.get_name() == "server-0" ? "server-1" : "server-0")});
  const proto::RecoveryPlan plan = cluster.plan_recovery("db").value();
  EXPECT_EQ(plan.pools_size(), 1);
  ASSERT_EQ(plan.affected_pools_size(), 1);
  EXPECT_EQ(plan.affected_pools(0).name(), "other");
  EXPECT_TRUE(plan.affected_pools(0).shards().at(0).may_lack_known_writes());
  ASSERT_OK(cluster.confirm_recovery(plan, "db"));
}

TEST(RecoveryOfTheDirectory, WarnsOfPoolsThatOnlyTheLostServersKnow) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2});
  cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  Servers first_servers;
  for (SimulatedServer& server : cluster.get_servers()) first_servers.push_back(&server);
  for (const char* rack : {"rack-0", "rack-1", "rack-2"}) cluster.add_server(rack);
  cluster.advance_time(10s);
  stop_and_remove(cluster, first_servers);
  const proto::RecoveryPlan plan = cluster.plan_recovery().value();
  EXPECT_THAT(plan.pools(), testing::IsEmpty());
  EXPECT_TRUE(plan.may_lose_unknown_pools());
}

TEST(RestoreOfAVolume, FailsInFewerRacksThanCopiesAndThePlanShowsItsLoss) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.run_task(cluster.get_admin().delete_volume("db", kDefaultVolumeName, true, nullptr, 1h)));
  SimulatedServer& survivor = cluster.get_server("server-0");
  survivor.crash();
  cluster.advance_time(20s);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().restore_volume("db", kDefaultVolumeName)),
              has_error(absl::StatusCode::kUnavailable, "not confirmed"));
  for (SimulatedServer& server : cluster.get_servers()) server.crash();
  survivor.start();
  stop_and_remove(cluster, {&cluster.get_server("server-1"), &cluster.get_server("server-2")});
  EXPECT_TRUE(cluster.plan_recovery().value().pools().at(0).volumes().at(0).has_retention());
}

TEST(RebuiltPool, HasHigherIdentifiersThanItsLostManagerSkippedTo) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  SimulatedServer& survivor = cluster.get_server("server-0");
  const Servers lost{&cluster.get_server("server-1"), &cluster.get_server("server-2")};
  cluster.advance_time(10s);
  survivor.crash();
  for (int round = 0; round < 3; ++round) {
    for (SimulatedServer* server : lost) reboot_server(*server);
    cluster.advance_time(30s);
    ASSERT_OK(cluster.run_task(cluster.get_admin().confirm_servers({"server-1", "server-2"})));
    cluster.advance_time(30s);
  }
  const proto::PoolLayout abandoned = cluster.get_pool_layout(pool_id);
  ASSERT_GT(abandoned.next_volume_id(), 1 << 20);
  for (SimulatedServer* server : lost) server->crash();
  survivor.start();
  stop_and_remove(cluster, lost);
  ASSERT_OK(cluster.recover());
  EXPECT_GT(cluster.get_pool_layout(pool_id).revision(), abandoned.revision());
  EXPECT_GT(cluster.get_pool_layout(pool_id).next_volume_id(), abandoned.next_volume_id());
}

TEST(ReleaseOfAVolume, FailsInFewerRacksThanCopies) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  proto::VolumeSettings settings;
  settings.set_is_exclusive(true);
  ASSERT_OK(cluster.run_task(cluster.get_admin().set_volume("db", kDefaultVolumeName, settings)));
  cluster.get_server("server-0").crash();
  cluster.advance_time(20s);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().release_volume("db", kDefaultVolumeName, "host-7")),
              has_error(absl::StatusCode::kUnavailable, "not confirmed"));
}

TEST(MaintenanceOfVoters, IsRefusedIfThePoolWouldLoseItsManager) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  cluster.advance_time(20s);
  Servers voters = list_voters(cluster, pool_id);
  std::erase(voters, &get_replica(cluster, pool_id));
  admin::ServerSelection selection{.names = {voters[0]->get_name(), voters[1]->get_name()}};
  EXPECT_THAT(cluster.run_task(cluster.get_admin().check_maintenance(selection)).value(), testing::IsEmpty());
  selection.names.push_back(voters[2]->get_name());
  EXPECT_THAT(cluster.run_task(cluster.get_admin().check_maintenance(selection)).value(),
              testing::ElementsAre(testing::HasSubstr("only 3 of 6 voters")));
}

TEST(TombstoneOfAMissedDeletion, MayExpireOnceTheAbsentMemberHasDroppedThePool) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const auto count_retained_tombstones = [&] {
    return std::ranges::count_if(
        cluster.get_server("server-2").get_instance()->get_group_host().get_tombstones().tombstones(),
        [](const auto& tombstone) { return !tombstone.absent_servers().empty(); });
  };
  for (const char* name : {"server-0", "server-1"}) {
    cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
    cluster.get_server(name).crash();
    cluster.advance_time(10s);
    ASSERT_OK(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)));
    cluster.advance_time(30s);
    EXPECT_EQ(count_retained_tombstones(), 1) << name;
    cluster.get_server(name).start();
    cluster.advance_time(5min);
  }
}

TEST(DiskOlderThanItsGrant, ServesAgainAfterTheRecovery) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  cluster.advance_time(10s);
  std::map<std::string, DiskImage> images;
  for (SimulatedServer& server : cluster.get_servers()) images[server.get_name()] = server.get_device().get_image();
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  SimulatedServer& holder = get_replica(cluster, pool_id);
  holder.crash();
  holder.get_device().restore_image(images.at(holder.get_name()));
  holder.start();
  cluster.advance_time(1min);
  EXPECT_FALSE(cluster.read_block(pool_id, 0).ok());
  EXPECT_TRUE(is_loss_planned(cluster.plan_recovery().value(), pool_id));
  ASSERT_OK(cluster.recover());
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(2)));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min));
}

// The manager waits for the first reports of a cold start, and so readmits the survivor only after the plan.
TEST(RebootedSurvivor, ServesOnceTheRecoveryHasReturnedAndReportsNoLoss) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  stop_and_remove(cluster, {&cluster.get_server("server-1"), &cluster.get_server("server-2")});
  reboot_server(cluster.get_server("server-0"));
  cluster.advance_time(1s);
  ASSERT_OK(cluster.recover());
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(1));
  const auto events = cluster.run_task(cluster.get_admin().list_pool_events("db")).value();
  EXPECT_EQ(std::ranges::count(events, "loss_accepted", &proto::PoolEvent::kind), 0);
  EXPECT_EQ(std::ranges::count(events, "disks_trusted", &proto::PoolEvent::kind), 1);
}

TEST(RemovedServerWithTheOnlyCopy, OutlastsAStallOfItsDisk) {
  LoadedCluster cluster({.rack_count = 5, .servers_per_rack = 1, .hardware = kSlowHardware});
  const PoolId pool_id =
      cluster.create_loaded_pool({.capacity_bytes = 16 * kMiB, .iops = 10, .p99 = 1s, .copy_count = 1}, 16 * kMiB);
  cluster.remove_tenant(pool_id);
  SimulatedServer& holder = get_replica(cluster, pool_id);
  stop_and_remove(cluster, {&holder});
  holder.start();
  ASSERT_TRUE(
      cluster.wait_until([&] { return !cluster.get_pool_layout(pool_id).shards(0).next_replicas().empty(); }, 1min));
  bool has_finished = false;
  holder.get_tasks().spawn([&]() -> Task<> {
    co_await holder.get_instance()->wait_for_removal();
    has_finished = true;
  });
  holder.get_device().set_stalled(true);
  cluster.advance_time(1min);
  EXPECT_FALSE(has_finished);
  holder.get_device().set_stalled(false);
  ASSERT_TRUE(cluster.wait_until([&] { return has_finished; }, 5min));
  holder.crash();
  EXPECT_OK(cluster.read_block(pool_id, 0).status());
}

// A restarted voter has not applied the entry that ended the creation.
TEST(RestartedVotersOfANewPool, KeepTheirLogsBesideANewDirectory) {
  LoadedCluster cluster(
      {.rack_count = 3, .servers_per_rack = 2, .configure_server = [](size_t index, auto&, ServerHardware& hardware) {
         if (index < 6 || index == 12) hardware.profile.iops = 20;
       }});
  Servers first_servers;
  for (SimulatedServer& server : cluster.get_servers()) first_servers.push_back(&server);
  Servers voters;
  for (int index = 0; index < 6; ++index) voters.push_back(&cluster.add_server(fmt::format("rack-{}", index % 3)));
  cluster.advance_time(30s);
  std::vector<PoolId> pool_ids;
  pool_ids.reserve(16);
  for (int index = 0; index < 16; ++index) {
    pool_ids.push_back(cluster.create_pool(
        {.name = fmt::format("db{}", index), .capacity_bytes = kMiB, .iops = 400, .p99 = 5s, .volume_bytes = 0}));
  }
  std::erase_if(pool_ids,
                [&](PoolId pool_id) { return !std::ranges::is_permutation(list_voters(cluster, pool_id), voters); });
  ASSERT_FALSE(pool_ids.empty());
  for (SimulatedServer* voter : voters) voter->crash();
  for (SimulatedServer* server : first_servers) cluster.retire_server(*server);
  for (int index = 0; index < 3; ++index) voters[index]->start();
  cluster.advance_time(20s);
  ASSERT_OK(remove_servers(cluster, first_servers));
  // Half of the fleet is silent.
  EXPECT_FALSE(cluster.plan_recovery().value().has_directory());
  cluster.add_server("rack-0");
  cluster.advance_time(10s);
  ASSERT_OK(cluster.confirm_recovery(cluster.plan_recovery().value()));
  cluster.advance_time(3min);
  for (int index = 3; index < 6; ++index) voters[index]->start();
  cluster.advance_time(1min);
  for (const PoolId pool_id : pool_ids) EXPECT_NE(cluster.find_manager(pool_id), nullptr);
}

TEST(LastCopyOfAShard, IsCopiedWithoutAMajorityWhileThePoolHasAManager) {
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(7)));
  cluster.advance_time(20s);
  const Servers replicas{&get_replica(cluster, pool_id, 0), &get_replica(cluster, pool_id, 1),
                         &get_replica(cluster, pool_id, 2)};
  for (int index = 0; index < 2; ++index) cluster.retire_server(*replicas[index]);
  cluster.advance_time(5min);
  stop_and_remove(cluster, replicas);
  ASSERT_OK(cluster.recover());
  EXPECT_EQ(read_through_new_gateway(cluster, pool_id), make_block(7));
}

}  // namespace
}  // namespace fedpool::simulation
