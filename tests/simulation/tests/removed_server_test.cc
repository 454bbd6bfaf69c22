// What `server remove` does to servers that still run, and what the survivors wait for.

#include <gtest/gtest-spi.h>

#include "base/server_ref.h"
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
    EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "accept-loss", 30s));
    old_image_ = replicas_[0]->get_device().get_image();
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(2)));
  }

  void set_drain_of_survivors(bool is_draining) {
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (std::ranges::count(replicas_, &server) > 0) continue;
      ASSERT_OK(cluster_.run_task(cluster_.get_admin().set_drain(server.get_name(), is_draining)));
    }
  }

  bool has_event(std::string_view text) {
    return std::ranges::any_of(cluster_.run_task(cluster_.get_admin().list_pool_events("db")).value(),
                               [&](const auto& event) { return event.message().find(text) != std::string::npos; });
  }

  // Ends the partition. Each server then stops as `fedpool server run` would.
  void return_servers() {
    cluster_.get_network().heal_all();
    for (SimulatedServer* replica : replicas_) {
      if (!replica->is_serving()) continue;
      ++running_count_;
      replica->get_tasks().spawn([this, replica]() -> Task<> {
        co_await replica->get_instance()->wait_for_repairs();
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
    EXPECT_TRUE(is_write_readable());
    EXPECT_TRUE(has_event("a repair copies its data"));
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
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "accept-loss", 1s));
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

TEST_F(ThreeRemovedReplicas, MinorityWaitsForTheOthersUntilTheLossIsAccepted) {
  for (const size_t index : {1, 2}) replicas_[index]->crash();
  return_servers();
  EXPECT_FALSE(wait_for_exits());
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "accept-loss", 1s));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().accept_loss("db")));
  EXPECT_TRUE(wait_for_exits());
}

class RemovedVoterMajority : public RemovedReplicas {
 protected:
  explicit RemovedVoterMajority(uint32_t copy_count = 3) : RemovedReplicas(copy_count, 5) {}
};

TEST_F(RemovedVoterMajority, IsCopiedIfItHasNotMovedTheShard) { expect_repair(); }

TEST_F(RemovedVoterMajority, KnownIssueIsNoSourceAfterItHasMovedTheShard) {
  replicas_[0]->crash();
  cluster_.advance_time(2min);
  return_servers();
  EXPECT_TRUE(wait_for_exits());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_write_readable()), "is_write_readable");
  EXPECT_FALSE(cluster_.read_block(pool_id_, 0, 1).ok());
}

class RemovedVoterMajorityWithTwoCopies : public RemovedVoterMajority {
 protected:
  RemovedVoterMajorityWithTwoCopies() : RemovedVoterMajority(2) {}
};

TEST_F(RemovedVoterMajorityWithTwoCopies, KnownIssueIsNoSource) {
  return_servers();
  EXPECT_TRUE(wait_for_exits());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_write_readable()), "is_write_readable");
  EXPECT_FALSE(cluster_.read_block(pool_id_, 0, 1).ok());
}

TEST_F(RemovedReplicas, AreNoLossToAcceptWhileTheyRun) {
  set_drain_of_survivors(true);
  cluster_.get_network().heal_all();
  for (SimulatedServer* replica : replicas_) replica->get_tasks().spawn(replica->get_instance()->wait_for_repairs());
  cluster_.advance_time(1min);
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "keep them running", 1s));
  EXPECT_FALSE(cluster_.run_task(cluster_.get_admin().accept_loss("db")).ok());
  for (SimulatedServer* replica : replicas_) replica->crash();
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "accept-loss", 30s));
  EXPECT_OK(cluster_.run_task(cluster_.get_admin().accept_loss("db")));
}

TEST_F(RemovedReplicas, CancelAnAcceptedLossThatWaitsForRoom) {
  set_drain_of_survivors(true);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().accept_loss("db")));
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_UNAVAILABLE, "wait for a new replica", 30s));
  cluster_.get_network().heal_all();
  for (SimulatedServer* replica : replicas_) replica->get_tasks().spawn(replica->get_instance()->wait_for_repairs());
  cluster_.advance_time(1min);
  set_drain_of_survivors(false);
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 2min));
  for (SimulatedServer* replica : replicas_) replica->crash();
  cluster_.refresh_join_addresses();
  cluster_.add_gateway();
  EXPECT_TRUE(cluster_.read_block(pool_id_, 0, 1).value_or(Block()) == make_block(2));
  EXPECT_FALSE(has_event("continues with the data that remains"));
}

TEST_F(RemovedReplicas, KeepTheirDataAndAreReportedAfterAnAcceptedLoss) {
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().accept_loss("db")));
  cluster_.advance_time(1min);
  cluster_.get_network().heal_all();
  cluster_.advance_time(2min);
  for (const SimulatedServer* replica : replicas_) {
    EXPECT_FALSE(replica->get_instance()->get_ledger().get_grants().empty());
  }
  EXPECT_TRUE(has_event("may have the only copies"));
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

TEST(VoterlessPool, DeletionIsUnconfirmedWhileMembersRemain) {
  LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 64 * kMiB, .iops = 20'000});
  cluster.advance_time(20s);
  const std::vector<SimulatedServer*> voters = list_voters(cluster, pool_id);
  ASSERT_GT(cluster.get_pool_status(pool_id).members_size(), voters.size());
  // A silent server keeps the members from creating the group anew.
  SimulatedServer& silent = cluster.add_server("rack-0");
  cluster.advance_time(20s);
  silent.crash();
  remove_servers(cluster, voters);
  for (SimulatedServer* voter : voters) voter->crash();
  cluster.refresh_join_addresses();
  EXPECT_THAT(cluster.run_task(cluster.get_admin().delete_pool("db", /*is_forced=*/true)),
              has_error(absl::StatusCode::kUnavailable, "the deletion of pool db is recorded but not confirmed"));
  EXPECT_TRUE(cluster.run_task(cluster.get_admin().list_pools()).value().empty());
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
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_manager(pool_id) != nullptr; }, 30s));
  cluster.refresh_join_addresses();
  EXPECT_EQ(cluster.run_task(cluster.get_admin().list_volumes("db")).value().size(), 1);
}

}  // namespace
}  // namespace fedpool::simulation
