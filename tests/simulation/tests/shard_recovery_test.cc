// Overlapping faults at the members of one shard.

#include "replication/config_transitions.h"
#include "replication/quorum.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

// A pool with one shard, whose block 0 has the value 1.
class ShardRecovery : public testing::Test {
 protected:
  void create_shard(const ClusterOptions& options, const PoolOptions& pool = {.capacity_bytes = kMiB, .iops = 100},
                    uint64_t data_bytes = kBlockBytes) {
    cluster_ = std::make_unique<LoadedCluster>(options);
    pool_id_ = cluster_->create_pool(pool);
    ASSERT_EQ(cluster_->get_pool_layout(pool_id_).shards_size(), 1);
    ASSERT_OK(cluster_->run_task(cluster_->add_tenant(pool_id_, pool.name, data_bytes).write_all_blocks()));
    ASSERT_OK(cluster_->write_block(pool_id_, 0, make_block(1)));
    ASSERT_OK(cluster_->wait_until_settled());
    const proto::ShardConfig config = get_config();
    for (const proto::ShardMember& replica : config.replicas()) replicas_.push_back(get_server(replica));
    if (!config.standbys().empty()) standby_ = get_server(config.standbys(0));
  }

  // Empty while no running voter has applied a config.
  proto::ShardConfig get_config() {
    const proto::PoolLayout layout = cluster_->get_pool_layout(pool_id_);
    return layout.shards().empty() ? proto::ShardConfig() : layout.shards(0);
  }
  SimulatedServer* get_server(const proto::ShardMember& member) {
    return &cluster_->get_server(member.server().name());
  }

  // Writes the value 2, which the last replica does not receive.
  void write_without_last_replica() {
    replicas_.back()->pause();
    const PartitionId partition_id = cluster_->get_network().isolate({&replicas_.back()->get_process()});
    ASSERT_OK(cluster_->write_block(pool_id_, 0, make_block(2)));
    cluster_->get_network().reset_connections(replicas_.back()->get_process());
    cluster_->get_network().heal(partition_id);
  }

  void remove_servers(const ServerList& servers) {
    std::vector<std::string> names;
    for (SimulatedServer* server : servers) {
      server->crash(CrashKind::kPowerLoss);
      names.push_back(server->get_name());
    }
    cluster_->advance_time(5s);
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().remove_servers(names)));
  }

  // A copy of this shard takes about a second.
  void create_slow_shard(size_t rack_count, size_t servers_per_rack) {
    create_shard({.rack_count = rack_count, .servers_per_rack = servers_per_rack, .hardware = kSlowHardware},
                 {.capacity_bytes = 4 * kMiB, .iops = 10, .p99 = 200ms}, 4 * kMiB);
  }

  SimulatedServer* wait_for_destination() {
    FEDPOOL_CHECK(cluster_->wait_until([&] { return !get_config().next_replicas().empty(); }, 30s),
                  "no move has started");
    SimulatedServer* destination = get_server(*get_config().next_replicas().rbegin());
    cluster_->advance_time(100ms);
    return destination;
  }

  static void restart_with_disk(SimulatedServer& server, const HostImage& image, CrashKind crash_kind) {
    server.crash(crash_kind);
    server.restore_host(image);
    server.start();
  }

  // The value 2 is read while only two replicas have it. One of its holders is then rolled back, and the last replica
  // is paused.
  void roll_back_holder_of_read_value() {
    create_shard({.rack_count = 3, .servers_per_rack = 3});
    const HostImage image = replicas_[1]->copy_host();
    for (SimulatedServer& server : cluster_->get_servers()) {
      if (std::ranges::count(replicas_, &server) > 0) continue;
      cluster_->get_network().partition({&cluster_->get_gateways()[0].get_process()}, {&server.get_process()});
    }
    const ServerList first_rack = cluster_->list_rack_servers(replicas_[0]->get_rack());
    for (SimulatedServer* server : first_rack) server->crash(CrashKind::kPowerLoss);
    ASSERT_FALSE(cluster_->write_block(pool_id_, 0, make_block(2)).ok());
    ASSERT_EQ(read_block(), make_block(2));
    replicas_[2]->pause();
    restart_with_disk(*replicas_[1], image, CrashKind::kKill);
    for (SimulatedServer* server : first_rack) server->start();
  }

  // Returns an empty block if the read fails.
  Block read_block() { return cluster_->read_block(pool_id_, 0).value_or(Block()); }

  testing::AssertionResult wait_until_unavailable(const std::string& reason_part) {
    // The removed servers may have been half of the voters, so that no manager answers.
    std::string reasons;
    for (int second = 0; second < 30; ++second, cluster_->advance_time(1s)) {
      const proto::PoolStatus status =
          cluster_->run_task(cluster_->get_admin().get_pool("db")).value_or(proto::PoolStatus());
      reasons = fmt::to_string(fmt::join(status.reasons(), " | "));
      if (status.state() == proto::POOL_STATE_UNAVAILABLE && reasons.find(reason_part) != std::string::npos)
        return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << "reasons: " << reasons;
  }

  std::unique_ptr<LoadedCluster> cluster_;
  PoolId pool_id_{};
  ServerList replicas_;
  SimulatedServer* standby_ = nullptr;
};

TEST_F(ShardRecovery, RemovalOfTwoOfFourRacksLeavesReadsButNoWrites) {
  create_shard({.rack_count = 4, .servers_per_rack = 2});
  ServerList removed;
  for (SimulatedServer& server : cluster_->get_servers()) {
    if (server.get_rack() == replicas_[0]->get_rack() || server.get_rack() == replicas_[1]->get_rack()) {
      removed.push_back(&server);
    }
  }
  remove_servers(removed);
  ASSERT_OK(cluster_->recover());
  ASSERT_TRUE(cluster_->wait_until([&] { return get_config().replicas_size() == 2; }, 60s));
  EXPECT_EQ(read_block(), make_block(1));
  EXPECT_FALSE(cluster_->write_block(pool_id_, 1, make_block(2)).ok());
  cluster_->refresh_join_addresses();
  cluster_->add_server("new-rack");
  EXPECT_OK(cluster_->write_block(pool_id_, 1, make_block(2)));
}

TEST_F(ShardRecovery, RecoveryWaitsForTheSilentHolderOfAWrite) {
  create_shard({.rack_count = 9, .servers_per_rack = 1});
  write_without_last_replica();
  // The last replica stays a voter, but reaches no holder of the write.
  const PartitionId partition_id = cluster_->get_network().partition(
      {&replicas_[2]->get_process()},
      {&replicas_[0]->get_process(), &replicas_[1]->get_process(), &standby_->get_process()});
  replicas_[2]->resume();
  for (const int index : {0, 1}) replicas_[index]->crash();
  cluster_->advance_time(10s);
  standby_->pause();
  cluster_->get_network().heal(partition_id);
  remove_servers({replicas_[0], replicas_[1]});
  EXPECT_EQ(read_block(), Block());
  EXPECT_TRUE(wait_until_unavailable(standby_->get_name()));
  EXPECT_THAT(cluster_->recover(),
              has_error(absl::StatusCode::kFailedPrecondition, "restart or remove " + standby_->get_name()));
  standby_->resume();
  ASSERT_OK(cluster_->recover());
  EXPECT_EQ(read_block(), make_block(2));
  EXPECT_OK(cluster_->wait_until_settled());
}

TEST_F(ShardRecovery, RemovalOfEveryHolderFailsReadsUntilARecovery) {
  create_shard({.rack_count = 9, .servers_per_rack = 1});
  write_without_last_replica();
  replicas_[2]->resume();
  remove_servers({replicas_[0], replicas_[1], standby_});
  EXPECT_TRUE(wait_until_unavailable("fedpool cluster recover"));
  EXPECT_EQ(read_block(), Block());
  ASSERT_OK(cluster_->recover());
  EXPECT_EQ(read_block(), make_block(1));
  EXPECT_OK(cluster_->wait_until_settled());
  EXPECT_THAT(cluster_->recover(), has_error(absl::StatusCode::kFailedPrecondition));
}

TEST_F(ShardRecovery, AcceptedLossOfEveryReplicaKeepsTheWritesOfTheStandby) {
  create_shard({.rack_count = 9, .servers_per_rack = 1});
  write_without_last_replica();
  remove_servers(replicas_);
  EXPECT_TRUE(wait_until_unavailable("fedpool cluster recover"));
  ASSERT_OK(cluster_->recover());
  EXPECT_EQ(read_block(), make_block(2));
  EXPECT_OK(cluster_->write_block(pool_id_, 1, make_block(3)));
  EXPECT_OK(cluster_->wait_until_settled());
}

TEST_F(ShardRecovery, ReadsSurviveTheLossOfDestinationReplicaAndVoterQuorum) {
  create_slow_shard(7, 1);
  ASSERT_OK(set_drain(*cluster_, *replicas_[0]));
  const SimulatedServer* destination = wait_for_destination();
  ASSERT_LT(count_copied_bytes(*destination), 4 * kMiB);
  for (SimulatedServer& server : cluster_->get_servers()) {
    if (&server != replicas_[0] && &server != replicas_[1]) server.crash();
  }
  EXPECT_EQ(read_block(), make_block(1));
}

TEST_F(ShardRecovery, MoveEndsAfterItsDestinationLosesTheGrant) {
  create_slow_shard(7, 1);
  std::map<const SimulatedServer*, HostImage> images;
  for (SimulatedServer& server : cluster_->get_servers()) images[&server] = server.copy_host();
  ASSERT_OK(set_drain(*cluster_, *replicas_[0]));
  SimulatedServer* destination = wait_for_destination();
  replicas_[1]->crash();  // Its repair changes the move.
  restart_with_disk(*destination, images[destination], CrashKind::kPowerLoss);
  EXPECT_OK(cluster_->wait_until_settled());
  EXPECT_EQ(read_block(), make_block(1));
}

TEST_F(ShardRecovery, RepairResumesOnTheDestinationOfItsCancelledMove) {
  create_slow_shard(4, 2);
  for (SimulatedServer* server : cluster_->list_rack_servers(replicas_[0]->get_rack())) server->crash();
  SimulatedServer* destination = wait_for_destination();
  const uint64_t grant_id = get_config().next_replicas().rbegin()->grant_id();
  destination->crash();
  for (const SimulatedServer* server : cluster_->list_rack_servers(destination->get_rack())) {
    if (server != destination) ASSERT_OK(set_drain(*cluster_, *server));
  }
  ASSERT_TRUE(cluster_->wait_until(
      [&] { return get_config().replicas_size() > 0 && get_config().next_replicas().empty(); }, 60s));
  destination->start();
  ASSERT_OK(cluster_->wait_until_settled());
  EXPECT_EQ(get_config().replicas().rbegin()->grant_id(), grant_id);
}

TEST_F(ShardRecovery, RebootedReplicasOfTwoOfThreeRacksServeReads) {
  create_shard({.rack_count = 3, .servers_per_rack = 3});
  for (SimulatedServer& server : cluster_->get_servers()) {
    server.crash(CrashKind::kPowerLoss);
    if (server.get_rack() != replicas_[0]->get_rack()) server.start();
  }
  EXPECT_EQ(read_block(), make_block(1));
}

TEST_F(ShardRecovery, TwoOfFourReplicasAreRepairedWithTheVoteOfARebootedStandby) {
  create_shard({.rack_count = 7, .servers_per_rack = 1}, {.capacity_bytes = kMiB, .iops = 100, .copy_count = 4});
  for (const int index : {0, 1}) replicas_[index]->crash();
  reboot_server(*standby_);
  cluster_->advance_time(30s);
  EXPECT_EQ(read_block(), make_block(1));
  EXPECT_TRUE(cluster_->is_pool_converged(pool_id_));
}

TEST_F(ShardRecovery, OneOfTwoReplicasIsNotRepairedWithTheVoteOfARebootedStandby) {
  create_shard({.rack_count = 7, .servers_per_rack = 1}, {.capacity_bytes = kMiB, .iops = 100, .copy_count = 2});
  const HostImage image = standby_->copy_host();
  write_without_last_replica();
  replicas_[0]->crash();
  restart_with_disk(*standby_, image, CrashKind::kPowerLoss);
  replicas_[1]->resume();
  cluster_->advance_time(30s);
  EXPECT_EQ(read_block(), Block());
  replicas_[0]->start();
  EXPECT_EQ(read_block(), make_block(2));
}

TEST_F(ShardRecovery, RebootedReplicaWaitsForAbsentHoldersOrAConfirmation) {
  create_shard({.rack_count = 9, .servers_per_rack = 1});
  replicas_[0]->crash();
  standby_->crash();
  reboot_server(*replicas_[1]);
  EXPECT_TRUE(wait_until_unavailable("fedpool server confirm"));
  EXPECT_EQ(read_block(), Block());
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().confirm_servers({replicas_[1]->get_name()})));
  EXPECT_EQ(read_block(), make_block(1));
  EXPECT_OK(cluster_->wait_until_settled());
}

TEST_F(ShardRecovery, ValueThatWasReadSurvivesADiskThatIsKnownToBeOld) {
  roll_back_holder_of_read_value();
  EXPECT_EQ(read_block(), Block());
  replicas_[2]->resume();
  EXPECT_EQ(read_block(), make_block(2));
}

TEST_F(ShardRecovery, DetectsARecoveryThatIgnoresReadValues) {
  const auto planted_bug = enable_planted_bug("recovery_ignores_read_values");
  roll_back_holder_of_read_value();
  EXPECT_EQ(read_block(), make_block(1));
}

TEST_F(ShardRecovery, SingleCopyThatIsKnownToBeOldFailsReadsUntilARecovery) {
  create_shard({}, {.capacity_bytes = kMiB, .iops = 100, .copy_count = 1});
  const HostImage image = replicas_[0]->copy_host();
  ASSERT_OK(cluster_->write_block(pool_id_, 0, make_block(2)));
  restart_with_disk(*replicas_[0], image, CrashKind::kKill);
  EXPECT_TRUE(wait_until_unavailable("fedpool cluster recover"));
  EXPECT_EQ(read_block(), Block());
  ASSERT_OK(cluster_->recover());
  EXPECT_EQ(read_block(), make_block(1));
}

}  // namespace
}  // namespace fedpool::simulation
