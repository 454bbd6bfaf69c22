// What `server remove` does to servers that still run, and what the survivors wait for.

#include <gtest/gtest-spi.h>

#include "base/server_ref.h"
#include "membership/server_record.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// Bypasses the guards of the command, which cannot see behind a complete partition either.
void remove_servers(LoadedCluster& cluster, const std::vector<SimulatedServer*>& servers) {
  for (SimulatedServer& survivor : cluster.get_servers()) {
    if (!survivor.is_serving() || std::ranges::count(servers, &survivor) > 0) continue;
    for (const SimulatedServer* server : servers) {
      survivor.get_instance()->get_membership().remove_server(get_server_id(server->get_instance()->get_ref()));
    }
  }
}

// The replicas were removed behind a partition, and have then acknowledged generation 2.
class RemovedReplicas : public testing::Test {
 protected:
  // Further voters are cut off and removed with the replicas, up to `removed_count` servers.
  explicit RemovedReplicas(uint32_t copy_count = 2, size_t removed_count = 0)
      : pool_id_(cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = copy_count})) {
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(20s);
    ProcessList isolated = {&cluster_.get_gateways().front().get_process()};
    const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const proto::ShardMember& replica : config.replicas()) {
      replicas_.push_back(&cluster_.get_server(replica.server().name()));
    }
    for (SimulatedServer* voter : list_voters(cluster_, pool_id_)) {
      if (replicas_.size() < removed_count && std::ranges::count(replicas_, voter) == 0) replicas_.push_back(voter);
    }
    for (SimulatedServer* replica : replicas_) isolated.push_back(&replica->get_process());
    cluster_.get_network().isolate(isolated);
    cluster_.advance_time(20s);
    remove_servers(cluster_, replicas_);
    cluster_.advance_time(30s);
    EXPECT_THAT(cluster_.run_task(cluster_.get_admin().get_pool("db"))->reasons(),
                testing::Contains(testing::HasSubstr("fedpool cluster recover")));
    old_image_ = replicas_[0]->get_device().get_image();
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(2)));
  }

  void set_drain_of_survivors(bool is_draining) {
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (std::ranges::count(replicas_, &server) > 0) continue;
      ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_drain(server.get_name(), is_draining)));
    }
  }

  // Ends the partition. Each server then stops as `fedpool server run` would.
  void return_servers() {
    cluster_.get_network().heal_all();
    for (SimulatedServer* replica : replicas_) {
      if (!replica->is_serving()) continue;
      ++running_count_;
      replica->get_tasks().spawn([this, replica]() -> Task<> {
        co_await replica->get_instance()->wait_for_removal();
        --running_count_;
      });
    }
  }

  bool wait_for_exits() {
    return cluster_.wait_until([&] { return running_count_ == 0; }, 2min, 0s);
  }

  bool is_write_readable() {
    for (SimulatedServer* replica : replicas_) replica->crash();
    cluster_.refresh_join_addresses();
    cluster_.add_gateway();
    return wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 2min) &&
           cluster_.read_block(pool_id_, 0, 1).value_or(Block()) == make_block(2);
  }

  void expect_repair() {
    return_servers();
    EXPECT_TRUE(wait_for_exits());
    for (const SimulatedServer* replica : replicas_) {
      if (replica->is_serving()) EXPECT_TRUE(replica->get_instance()->get_ledger().get_grants().empty());
    }
    EXPECT_TRUE(is_write_readable());
  }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 1}};
  PoolId pool_id_;
  std::vector<SimulatedServer*> replicas_;
  size_t running_count_ = 0;
  DiskImage old_image_;  // Of replicas_[0], without generation 2.
};

TEST_F(RemovedReplicas, AreCopiedBeforeTheyExit) { expect_repair(); }

TEST_F(RemovedReplicas, AreCopiedAfterARestart) {
  for (SimulatedServer* replica : replicas_) restart_server(*replica);
  cluster_.advance_time(30s);
  expect_repair();
}

TEST_F(RemovedReplicas, AreCopiedAfterAReboot) {
  for (SimulatedServer* replica : replicas_) reboot_server(*replica);
  cluster_.advance_time(30s);
  expect_repair();
}

TEST_F(RemovedReplicas, AreCopiedAfterARebootWithOneOldDisk) {
  for (SimulatedServer* replica : replicas_) replica->crash(CrashKind::kPowerLoss);
  replicas_[0]->get_device().restore_image(old_image_);
  for (SimulatedServer* replica : replicas_) replica->start();
  cluster_.advance_time(1s);
  expect_repair();
}

TEST_F(RemovedReplicas, AreNoSourceWithOnlyAnOldDisk) {
  for (SimulatedServer* replica : replicas_) replica->crash(CrashKind::kPowerLoss);
  replicas_[0]->get_device().restore_image(old_image_);
  replicas_[0]->start();
  cluster_.advance_time(1s);
  return_servers();
  cluster_.advance_time(2min);
  EXPECT_FALSE(cluster_.read_block(pool_id_, 0).ok());
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "fedpool cluster recover", 1s));
}

TEST_F(RemovedReplicas, ReportTheSizeOfTheirRepair) {
  return_servers();
  ASSERT_TRUE(cluster_.wait_until([&] { return !cluster_.get_pool_status(pool_id_).moves().empty(); }, 2min, 0s));
  EXPECT_GT(cluster_.get_pool_status(pool_id_).moves(0).remaining_bytes(), 0);
}

class ThreeRemovedReplicas : public RemovedReplicas {
 protected:
  ThreeRemovedReplicas() : RemovedReplicas(3) {}
};

TEST_F(ThreeRemovedReplicas, OneThatReturnsIsTheSourceOfARecovery) {
  for (const size_t index : {1, 2}) replicas_[index]->crash();
  return_servers();
  EXPECT_FALSE(wait_for_exits());
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "fedpool cluster recover", 1s));
  ASSERT_OK(cluster_.recover());
  EXPECT_TRUE(wait_for_exits());
  EXPECT_TRUE(is_write_readable());
}

TEST_F(ThreeRemovedReplicas, AreCopiedAfterTheyRestartWithTheKnowledgeOfTheirRemoval) {
  set_drain_of_survivors(true);
  cluster_.get_network().heal_all();
  cluster_.advance_time(30s);
  for (SimulatedServer* replica : replicas_) {
    ASSERT_TRUE(replica->get_instance()->get_ledger().is_draining());
    restart_server(*replica);
  }
  cluster_.advance_time(10s);
  set_drain_of_survivors(false);
  expect_repair();
}

class RemovedVoterMajority : public RemovedReplicas {
 protected:
  explicit RemovedVoterMajority(uint32_t copy_count = 3) : RemovedReplicas(copy_count, 5) {}
};

TEST_F(RemovedVoterMajority, IsCopiedAfterRestartsAtNewAddresses) {
  cluster_.get_network().heal_all();
  for (SimulatedServer* server : replicas_) {
    server->get_options().listen_address = server->get_name() + ":7001";
    restart_server(*server);
  }
  cluster_.advance_time(1s);
  expect_repair();
}

TEST_F(RemovedVoterMajority, IsCopiedIfItHasNotMovedTheShard) { expect_repair(); }

TEST_F(RemovedVoterMajority, IsCopiedAfterItHasMovedTheShard) {
  replicas_[0]->crash();
  cluster_.advance_time(2min);
  expect_repair();
}

class RemovedVoterMajorityWithTwoCopies : public RemovedVoterMajority {
 protected:
  RemovedVoterMajorityWithTwoCopies() : RemovedVoterMajority(2) {}
};

TEST_F(RemovedVoterMajorityWithTwoCopies, IsCopied) { expect_repair(); }

TEST_F(RemovedReplicas, ServeAndNeedNoRecoveryWhileNoOtherServerHasRoom) {
  const proto::RecoveryPlan plan = cluster_.plan_recovery().value();
  set_drain_of_survivors(true);
  return_servers();
  EXPECT_FALSE(wait_for_exits());
  EXPECT_EQ(cluster_.read_block(pool_id_, 0).value_or(Block()), make_block(2));
  EXPECT_OK(cluster_.write_block(pool_id_, 1, make_block(3)));
  EXPECT_THAT(cluster_.confirm_recovery(plan), has_error(absl::StatusCode::kFailedPrecondition, "does not match"));
  EXPECT_EQ(cluster_.plan_recovery().value().plan_id(), 0);
}

TEST_F(RemovedReplicas, ExitAndKeepTheirDataAfterARecovery) {
  ASSERT_OK(cluster_.recover());
  cluster_.advance_time(1min);
  return_servers();
  EXPECT_TRUE(wait_for_exits());
  cluster_.advance_time(2min);
  for (SimulatedServer* replica : replicas_) {
    EXPECT_FALSE(replica->get_instance()->get_ledger().get_grants().empty());
    // The fence is durable.
    cluster_.get_network().isolate({&replica->get_process()});
    reboot_server(*replica);
    cluster_.advance_time(1s);
    EXPECT_TRUE(replica->get_instance()->get_membership().is_fenced(get_server_id(replica->get_instance()->get_ref())));
  }
}

// Two of three replicas serve reads behind the partition. The third stays with the manager.
TEST(RemovedMajority, LeavesNoSurvivorThatServesEarlierData) {
  LoadedCluster cluster({.rack_count = 12, .servers_per_rack = 1, .gateway_count = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(20s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  const auto get_server = [&](const proto::ShardMember& member) { return &cluster.get_server(member.server().name()); };
  const std::vector<SimulatedServer*> removed{get_server(config.replicas(0)), get_server(config.replicas(1))};
  cluster.get_network().isolate(
      {&removed[0]->get_process(), &removed[1]->get_process(), &cluster.get_gateways().front().get_process()});
  remove_servers(cluster, removed);
  cluster.advance_time(1min);
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(1));
  EXPECT_FALSE(cluster.write_block(pool_id, 0, make_block(2), 1).ok());
  EXPECT_FALSE(cluster.read_block(pool_id, 0, 1).ok());
  cluster.get_network().heal_all();
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(3), 1));
  EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(3));
}

TEST(RemovedServer, CannotCancelItsDrain) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  SimulatedServer& server = cluster.get_servers().back();
  remove_servers(cluster, {&server});
  cluster.advance_time(1min);
  EXPECT_THAT(set_drain(cluster, server, false), has_error(absl::StatusCode::kFailedPrecondition, "is removed"));
  EXPECT_EQ(list_voters(cluster, pool_id).size(), 3);
  EXPECT_OK(cluster.write_block(pool_id, 0, make_block(1)));
}

// The recovery has no plan until the former disk is removed too, which is the first step that the refusal names.
TEST(RemovedServer, BlocksADeletionOnlyUntilItsFormerDiskIsRemovedAndRecovered) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  SimulatedServer& server = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).replicas(0).server().name());
  server.crash();
  server.restore_disk({});
  server.start();
  cluster.advance_time(20s);
  remove_servers(cluster, {&server});
  cluster.advance_time(20s);
  cluster.retire_server(server);
  cluster.refresh_join_addresses();
  cluster.advance_time(20s);

  const auto delete_pool = [&] { return cluster.run_task(cluster.get_admin().delete_pool("db")); };
  ASSERT_THAT(delete_pool(), has_error(absl::StatusCode::kFailedPrecondition, "run `fedpool server remove` and"));
  EXPECT_EQ(cluster.plan_recovery()->plan_id(), 0);
  ASSERT_OK(remove_and_recover(cluster, {server.get_name()}));
  EXPECT_OK(delete_pool());
}

TEST(RemovedServer, IsNotListedAsDownAfterItsExit) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    LoadedCluster cluster({.seed = seed, .rack_count = 4, .servers_per_rack = 2});
    cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
    SimulatedServer& server = cluster.get_servers().back();
    bool has_finished = false;
    server.get_tasks().spawn([&]() -> Task<> {
      co_await server.get_instance()->wait_for_removal();
      has_finished = true;
    });
    remove_servers(cluster, {&server});
    ASSERT_TRUE(cluster.wait_until([&] { return has_finished; }, 1min, 1ms));
    server.crash();
    cluster.refresh_join_addresses();
    const auto list_servers = [&] { return cluster.run_task(cluster.get_admin().list_servers()).value(); };
    const auto is_any_down = [&] { return !std::ranges::all_of(list_servers(), membership::is_alive); };
    EXPECT_FALSE(cluster.wait_until(is_any_down, 20s, 500ms)) << "seed=" << seed;
    EXPECT_EQ(list_servers().size(), 7) << "seed=" << seed;
  }
}

TEST(StalledStandby, IsNotRemovedBeforeItsManagerHasSynchronizedTheShard) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s});
  cluster.advance_time(20s);
  const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
  SimulatedServer& standby = cluster.get_server(get_config().standbys(0).server().name());
  ASSERT_NE(&standby, cluster.find_manager(pool_id));
  cluster.get_network().partition({&cluster.get_gateways().front().get_process()},
                                  {&cluster.get_server(get_config().replicas(0).server().name()).get_process()});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  const uint64_t write_config_number = get_config().number();
  standby.get_device().set_stalled(true);
  // The stall begins with the next disk operation.
  const proto::ServerRef server = standby.get_instance()->get_ref();
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> { (co_await cluster.get_admin().set_drain(server.name(), true)).IgnoreError(); });
  const auto is_stalled = [&] { return standby.get_instance()->get_shaper().get_device_health().is_stalled; };
  ASSERT_TRUE(cluster.wait_until(is_stalled, 10s, 1ms));
  const auto is_drained = [&] { return cluster.run_task(cluster.get_admin().get_drain_status(server))->is_drained(); };
  EXPECT_FALSE(is_drained());
  ASSERT_LT(get_config().converged_number(), write_config_number);
  cluster.advance_time(20s);
  EXPECT_TRUE(is_drained());
}

TEST(HalfOfTheVoters, RebuildsTheGroupAlthoughAnUnrelatedServerIsSilent) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  cluster.advance_time(20s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  ASSERT_EQ(voters.size(), 6);
  const std::vector<SimulatedServer*> destroyed(voters.begin(), voters.begin() + 3);
  remove_servers(cluster, destroyed);
  for (SimulatedServer* server : destroyed) server->crash();
  std::ranges::find_if(cluster.get_servers(), [&](SimulatedServer& server) {
    return std::ranges::count(voters, &server) == 0;
  })->crash();
  cluster.advance_time(30s);
  ASSERT_EQ(cluster.find_manager(pool_id), nullptr);
  ASSERT_OK(cluster.recover());
  cluster.refresh_join_addresses();
  EXPECT_EQ(cluster.run_task(cluster.get_admin().list_volumes("db")).value().size(), 1);
}

}  // namespace
}  // namespace fedpool::simulation
