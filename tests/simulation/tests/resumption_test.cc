// Members that reboot while their pool has no voter quorum.

#include <gtest/gtest-spi.h>

#include "base/checksum.h"
#include "replication/epoch.h"
#include "replication/quorum.h"
#include "simulation/runtime/planted_bug.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using ServerList = std::vector<SimulatedServer*>;

// A pool with one shard on six servers, all of them voters. Gateway 0 has written the value 1 to block 0.
class Resumption : public testing::Test {
 protected:
  explicit Resumption(size_t rack_count = 6)
      : cluster_({.rack_count = rack_count, .servers_per_rack = 1, .gateway_count = 2}) {}

  void SetUp() override {
    ASSERT_EQ(cluster_.get_pool_layout(pool_id_).shards_size(), 1);
    ASSERT_OK(cluster_.read_block(pool_id_, 0, 1).status());
    ASSERT_OK(write_value(1));
    cluster_.advance_time(20s);
    ASSERT_EQ(list_voters(cluster_, pool_id_).size(), 6);
    const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
    for (const auto& replica : config.replicas()) replicas_.push_back(&cluster_.get_server(replica.server().name()));
    standby_ = &cluster_.get_server(config.standbys(0).server().name());
  }

  // Stops the first replica and two voters outside the shard.
  void stop_three_voters() {
    ServerList voters = list_voters(cluster_, pool_id_);
    std::erase_if(voters, [&](auto* voter) { return voter == standby_ || std::ranges::count(replicas_, voter) > 0; });
    for (SimulatedServer* server : {replicas_[0], voters.at(0), voters.at(1)}) server->crash();
    cluster_.advance_time(5s);
  }

  // Leaves the running members in two racks.
  void move_second_replica_to_rack_of_third(CrashKind kind = CrashKind::kKill) {
    replicas_[1]->crash(kind);
    replicas_[1]->get_options().rack = replicas_[2]->get_rack();
    start_servers({replicas_[1]});
  }

  void restart_at_new_address(SimulatedServer& server, CrashKind kind = CrashKind::kKill) {
    server.crash(kind);
    server.get_options().listen_address = server.get_name() + ":7001";
    start_servers({&server});
  }

  void cut_power() {
    for (SimulatedServer& server : cluster_.get_servers()) server.crash(CrashKind::kPowerLoss);
  }

  // Applies from the next start of each server.
  void trust_host_records() {
    for (SimulatedServer& server : cluster_.get_servers()) server.get_options().trusts_host_record = true;
  }

  void start_servers(const ServerList& servers) {
    for (SimulatedServer* server : servers) server->start();
    ASSERT_TRUE(cluster_.wait_until([&] { return std::ranges::all_of(servers, &SimulatedServer::is_serving); }, 5s));
  }

  void reboot_only(const ServerList& servers) {
    cut_power();
    start_servers(servers);
  }

  Status write_value(uint8_t value, size_t gateway_index = 0) {
    return cluster_.write_block(pool_id_, 0, make_block(value), gateway_index);
  }

  std::optional<int> read_value(size_t gateway_index = 0) {
    const Result<Block> block = cluster_.read_block(pool_id_, 0, gateway_index);
    return block.ok() ? std::optional<int>(block->front()) : std::nullopt;
  }

  // Gateway 0 writes the value 3 after the reboot, and has not noticed that gateway 1 has deposed it before.
  void write_through_deposed_gateway() {
    cluster_.get_network().isolate({&cluster_.get_gateways()[0].get_process()});
    ASSERT_OK(write_value(2, 1));
    reboot_only(replicas_);
    cluster_.get_network().heal_all();
    // The outcome of the first write may be unknown.
    if (!write_value(3).ok()) ASSERT_OK(write_value(3));
  }

  // The value 2 is on the standby and two replicas. One of these reboots without it, and the standby stays down.
  void roll_back_one_of_two_holders() {
    const HostImage image = replicas_[1]->copy_host();
    replicas_[2]->crash(CrashKind::kPowerLoss);
    ASSERT_OK(write_value(2));
    ASSERT_OK(cluster_.write_block(pool_id_, 1, make_block(2)));  // Stores a watermark that covers block 0.
    cut_power();
    replicas_[1]->restore_host(image);
    start_servers(replicas_);
    ASSERT_OK(cluster_.read_block(pool_id_, 1).status());
    cluster_.advance_time(5s);
    replicas_[0]->crash();
  }

  // The shard moves off the second replica, the last one and the standby, and gateway 0 writes the value 2. Only those
  // three return: the second replica with a disk from before the move, which the others and gateway 1 have missed.
  void hide_move_by_rollback() {
    const HostImage image = replicas_[1]->copy_host();
    const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
    SimulatedServer& standby = cluster_.get_server(config.standbys(0).server().name());
    cluster_.get_network().isolate({&cluster_.get_gateways()[1].get_process()});
    for (SimulatedServer* server : {replicas_[2], &standby}) server->crash();
    cluster_.advance_time(1min);
    cluster_.refresh_join_addresses();
    ASSERT_OK(set_drain(cluster_, *replicas_[1]));
    cluster_.advance_time(1min);
    ASSERT_OK(write_value(2));
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.is_serving()) server.crash(CrashKind::kPowerLoss);
    }
    replicas_[1]->restore_host(image);
    start_servers({replicas_[1], replicas_[2], &standby});
    cluster_.get_network().heal_all();
  }

  void reboot_replicas_in_promoted_move() {
    ASSERT_OK(set_drain(cluster_, *replicas_[1]));
    const auto is_promoted = [&] {
      const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
      const auto& host = replicas_[0]->get_instance()->get_replica_host();
      if (config.next_replicas().empty() || replication::has_learners(config)) return false;
      const replication::ReplicaStatus status = *host.get_status(GrantId{config.replicas(0).grant_id()});
      return status.config_number == config.number() &&
             (status.synced_number == config.number() || status.seal_digest != 0);
    };
    ASSERT_TRUE(cluster_.wait_until(is_promoted, 10s, 20us));
    reboot_only(replicas_);
  }

  // The rebooted replica and two absent voters are a majority of the five next voters, but not of the six present ones.
  void reboot_replica_in_change_of_voters() {
    SimulatedServer* manager = cluster_.find_manager(pool_id_);
    ServerList others = list_voters(cluster_, pool_id_);
    std::erase_if(others, [&](auto* voter) { return voter == standby_ || std::ranges::count(replicas_, voter) > 0; });
    ASSERT_NE(manager, standby_);
    for (ServerList* servers : {&replicas_, &others})
      std::ranges::partition(*servers, [&](auto* server) { return server == manager; });
    const consensus::Group& group = *replicas_[2]->find_group(consensus::GroupId{to_number(pool_id_)});
    const auto get_raft_config = [&] { return group.summarize_log()->config.SerializeAsString(); };
    const std::string initial_config = get_raft_config();
    ASSERT_OK(set_drain(cluster_, *others.at(1)));
    ASSERT_EQ(get_raft_config(), initial_config);
    ASSERT_TRUE(cluster_.wait_until([&] { return get_raft_config() != initial_config; }, 20s, 20us));
    for (SimulatedServer* server : {replicas_[0], others[0]}) server->crash();
    reboot_server(*replicas_[1]);
  }

  // Guarantee 4 promises this read, because a majority of the replicas runs.
  void expect_known_read_failure() {
    const std::optional<int> value = read_value();
    EXPECT_EQ(value.value_or(1), 1);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(value.has_value()), "has_value");
  }

  void expect_read_after_confirmation() {
    cluster_.refresh_join_addresses();
    ASSERT_OK(cluster_.run_task(cluster_.get_admin().confirm_running_servers()).status());
    EXPECT_EQ(read_value(), 1);
  }

  LoadedCluster cluster_;
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ServerList replicas_;
  SimulatedServer* standby_ = nullptr;
};

TEST_F(Resumption, AllReplicasServeAfterEachRebootAndConvergeOnceTheVotersReturn) {
  for (uint8_t value = 1; value <= 3; ++value) {
    reboot_only(replicas_);
    EXPECT_EQ(read_value(value % 2), value);
    ASSERT_OK(write_value(value + 1, value % 2));
    EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
  }
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (!server.is_serving()) server.start();
  }
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 1min));
  EXPECT_EQ(read_value(), 4);
}

TEST_F(Resumption, NewGatewayReads) {
  reboot_only(replicas_);
  cluster_.refresh_join_addresses();
  cluster_.add_gateway();
  EXPECT_EQ(read_value(2), 1);
}

TEST_F(Resumption, TwoOfThreeReplicasServeAfterAConfirmation) {
  reboot_only({replicas_[0], replicas_[1]});
  EXPECT_EQ(read_value(), std::nullopt);
  cluster_.refresh_join_addresses();
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().confirm_running_servers()).status());
  EXPECT_EQ(read_value(), 1);
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
}

TEST_F(Resumption, DeposedGatewayStaysFenced) {
  write_through_deposed_gateway();
  EXPECT_EQ(read_value(1), 3);
}

TEST_F(Resumption, DetectsAResumptionInTheOldGeneration) {
  const auto planted_bug = enable_planted_bug("resume_in_old_generation");
  write_through_deposed_gateway();
  EXPECT_EQ(read_value(1), 2);
}

TEST_F(Resumption, OldDiskCatchesUpBeforeItAnswers) {
  roll_back_one_of_two_holders();
  EXPECT_EQ(read_value(), 2);
}

TEST_F(Resumption, DetectsAResumptionWithoutRecovery) {
  const auto planted_bug = enable_planted_bug("resume_without_recovery");
  roll_back_one_of_two_holders();
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, FormerReplicasDoNotServeAShardThatHasMoved) {
  hide_move_by_rollback();
  EXPECT_EQ(read_value(1), std::nullopt);
}

TEST_F(Resumption, DetectsAResumptionWithoutPeers) {
  const auto planted_bug = enable_planted_bug("resume_without_peers");
  hide_move_by_rollback();
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(Resumption, ReplicaServesAtANewAddress) {
  stop_three_voters();
  restart_at_new_address(*replicas_[1]);
  EXPECT_EQ(read_value(), 1);
  ASSERT_OK(write_value(2));
  EXPECT_EQ(read_value(1), 2);
  cluster_.refresh_join_addresses();
  cluster_.add_gateway();
  EXPECT_EQ(read_value(2), 2);
}

TEST_F(Resumption, ReplicaServesAtANewAddressInANewRack) {
  stop_three_voters();
  replicas_[1]->get_options().rack = "new-rack";
  restart_at_new_address(*replicas_[1]);
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, ReplicaInANewRackServesReadsButIsNoCopy) {
  stop_three_voters();
  move_second_replica_to_rack_of_third();
  EXPECT_EQ(read_value(1), 1);
  EXPECT_FALSE(write_value(2).ok());
}

TEST_F(Resumption, ReplicaIsACopyAgainInItsFormerRack) {
  const std::string rack = replicas_[1]->get_rack();
  stop_three_voters();
  move_second_replica_to_rack_of_third();
  ASSERT_FALSE(write_value(2).ok());
  replicas_[1]->crash();
  replicas_[1]->get_options().rack = rack;
  start_servers({replicas_[1]});
  EXPECT_OK(write_value(3));
}

TEST_F(Resumption, DetectsACopyThatCountsInItsFormerRack) {
  const auto planted_bug = enable_planted_bug("count_copy_in_former_rack");
  stop_three_voters();
  move_second_replica_to_rack_of_third();
  cluster_.advance_time(20s);
  EXPECT_OK(write_value(2, 1));
}

// The destination and a remaining replica with an old disk may have ended the move.
TEST_F(Resumption, RebootedReplicasOfAPromotedMoveServeAfterAConfirmation) {
  ASSERT_NO_FATAL_FAILURE(reboot_replicas_in_promoted_move());
  EXPECT_EQ(read_value(), std::nullopt);
  cluster_.refresh_join_addresses();
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().confirm_running_servers()).status());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, KnownIssueRebootedReplicasOfAPromotedMoveServeNoRead) {
  ASSERT_NO_FATAL_FAILURE(reboot_replicas_in_promoted_move());
  expect_known_read_failure();
}

TEST_F(Resumption, TrustedReplicasOfAPromotedMoveServe) {
  trust_host_records();
  ASSERT_NO_FATAL_FAILURE(reboot_replicas_in_promoted_move());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, KnownIssueRebootInAChangeOfTheVotersBlocksReads) {
  ASSERT_NO_FATAL_FAILURE(reboot_replica_in_change_of_voters());
  expect_known_read_failure();
  expect_read_after_confirmation();
}

TEST_F(Resumption, TrustedRebootInAChangeOfTheVotersBlocksNoRead) {
  trust_host_records();
  ASSERT_NO_FATAL_FAILURE(reboot_replica_in_change_of_voters());
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, RebootAtANewAddressServesBesideAnAbsentReplicaOnceConfirmed) {
  replicas_[0]->crash();
  restart_at_new_address(*replicas_[1], CrashKind::kPowerLoss);
  EXPECT_EQ(read_value(), std::nullopt);
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(), testing::Contains(testing::HasSubstr("server confirm")));
  ASSERT_OK(replicas_[1]->get_instance()->confirm_disk());
  EXPECT_EQ(read_value(), 1);
  EXPECT_OK(write_value(2));
}

TEST_F(Resumption, TrustedRebootAtANewAddressServesBesideAnAbsentReplica) {
  trust_host_records();
  replicas_[0]->crash();
  restart_at_new_address(*replicas_[1], CrashKind::kPowerLoss);
  EXPECT_EQ(read_value(), 1);
  EXPECT_OK(write_value(2));
}

TEST_F(Resumption, RebootAtANewAddressNeedsNoOperatorBesideAllReplicas) {
  restart_at_new_address(*replicas_[1], CrashKind::kPowerLoss);
  cluster_.advance_time(3s);
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 5s));
  replicas_[0]->crash();
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, KnownIssueRebootAtANewAddressWaitsForAManagerOrAConfirmation) {
  cut_power();
  replicas_[1]->get_options().listen_address = replicas_[1]->get_name() + ":7001";
  start_servers(replicas_);
  expect_known_read_failure();
  const Result<proto::PoolStatus> status = cluster_.run_task(cluster_.get_admin().get_pool("db"));
  ASSERT_OK(status.status());
  EXPECT_THAT(status->reasons(), testing::Contains(testing::HasSubstr("server confirm")));
  ASSERT_OK(replicas_[1]->get_instance()->confirm_disk());
  EXPECT_EQ(read_value(), 1);
  EXPECT_OK(write_value(2));
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
}

TEST_F(Resumption, KnownIssueDiskWithoutItsHostRecordWaitsForAManager) {
  cut_power();
  replicas_[1]->restore_host({replicas_[1]->get_device().get_image()});
  start_servers(replicas_);
  cluster_.advance_time(20s);
  expect_known_read_failure();
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (!server.is_serving()) server.start();
  }
  EXPECT_EQ(read_value(), 1);
}

TEST_F(Resumption, RestartInANewRackServesWithoutALinkToAPeer) {
  stop_three_voters();
  cluster_.get_network().partition({&replicas_[1]->get_process()},
                                   {&replicas_[2]->get_process(), &standby_->get_process()});
  move_second_replica_to_rack_of_third();
  EXPECT_EQ(read_value(1), 1);
}

// The deleted record stands for a grant of version 0.3.0 that has not served since the upgrade.
TEST_F(Resumption, KnownIssuePeerWithoutAnEpochRecordBlocksAResumption) {
  store::Store& store = replicas_[2]->get_instance()->get_store();
  ASSERT_OK(cluster_.run_task(store.commit_metadata({{store.list_metadata("replication/epoch/").at(0).first}})));
  reboot_only(replicas_);
  expect_known_read_failure();
  expect_read_after_confirmation();
}

TEST_F(Resumption, PeerThatLostPowerBeforeItsFirstConfigBlocksNoResumption) {
  // Holds each disk as it is when its award is acknowledged.
  std::map<std::string, HostImage> images;
  for (SimulatedServer& server : cluster_.get_servers()) {
    server.get_tasks().spawn([&images, &server]() -> Task<> {
      const auto& grants = server.get_instance()->get_ledger().get_grants();
      for (const size_t initial_count = grants.size(); grants.size() == initial_count;)
        co_await sleep_for(server.get_process(), 10us);
      images.emplace(server.get_name(), server.copy_host());
    });
  }
  pool_id_ = cluster_.create_pool({.name = "new", .capacity_bytes = kMiB, .iops = 100});
  for (SimulatedServer& server : cluster_.get_servers()) server.get_tasks().cancel_all();
  const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
  replicas_.clear();
  for (const auto& replica : config.replicas()) replicas_.push_back(&cluster_.get_server(replica.server().name()));
  SimulatedServer& peer = cluster_.get_plain_member(pool_id_);
  ASSERT_OK(write_value(1));
  cluster_.advance_time(20s);
  cut_power();
  peer.restore_host(images.at(peer.get_name()));
  start_servers(replicas_);
  cluster_.advance_time(20s);
  EXPECT_EQ(read_value(), 1);
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
}

// The survivor cannot tell whether the two absent servers have acknowledged a write.
TEST(KnownIssue, ReplicaThatFailsSoonAfterTheStandbyBlocksTwoCopies) {
  LoadedCluster cluster({.rack_count = 6, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100, .copy_count = 2});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(20s);
  SimulatedServer& standby = cluster.get_server(cluster.get_pool_layout(pool_id).shards(0).standbys(0).server().name());
  SimulatedServer& replica = cluster.get_plain_member(pool_id);
  standby.crash();
  cluster.advance_time(500ms);
  replica.crash();
  const bool is_readable = cluster.read_block(pool_id, 0).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
  standby.start();
  EXPECT_EQ(cluster.read_block(pool_id, 0).value(), make_block(1));
}

// The parameters are the index of the replica, and the number of racks.
class LoweredCopies : public testing::TestWithParam<std::tuple<int, size_t>> {};

TEST_P(LoweredCopies, StayReadableIfAReplicaFailsAtAnyStep) {
  for (uint64_t step = 1; step < 6; ++step) {
    LoadedCluster cluster({.rack_count = std::get<1>(GetParam()), .servers_per_rack = 1});
    const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
    ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
    cluster.advance_time(20s);
    const auto get_config = [&] { return cluster.get_pool_layout(pool_id).shards(0); };
    const proto::ShardConfig config = get_config();
    TaskScope command;
    command.spawn([&]() -> Task<> {
      admin::TargetChange change;
      change.set_copies(2);
      (co_await cluster.get_admin().set_pool_target("db", change)).IgnoreError();
    });
    if (!cluster.wait_until([&] { return get_config().number() >= config.number() + step; }, 5s, 0s)) {
      EXPECT_EQ(get_config().replicas_size(), 2);
      break;
    }
    cluster.get_server(config.replicas(std::get<0>(GetParam())).server().name()).crash(CrashKind::kPowerLoss);
    cluster.advance_time(100ms);
    EXPECT_EQ(cluster.read_block(pool_id, 0).value_or(Block()), make_block(1)) << "step=" << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Replicas, LoweredCopies, testing::Combine(testing::Range(0, 3), testing::Values(3, 4, 6)));

TEST(VoterChange, PowerLossAtAnyStepLeavesAnElectableManager) {
  for (Duration delay = 0s; delay < 3ms; delay += 200us) {
    LoadedCluster cluster({.rack_count = 8, .servers_per_rack = 1});
    const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
    cluster.advance_time(5s);
    const ServerList voters = list_voters(cluster, pool_id);
    for (SimulatedServer* voter : {voters.at(4), voters.at(5)}) voter->crash();
    ASSERT_TRUE(cluster.wait_until([&] { return list_voters(cluster, pool_id).size() > 6; }, 20s, 100us));
    cluster.advance_time(delay);
    for (SimulatedServer& server : cluster.get_servers()) {
      if (server.is_serving()) reboot_server(server);
    }
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_pool_converged(pool_id); }, 1min)) << delay / 1us;
  }
}

TEST(KnownIssue, CorruptFailedWriteBlocksTheRecoveryOfARebootedReplica) {
  LoadedCluster cluster({.rack_count = 3, .servers_per_rack = 2, .gateway_count = 2});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = kMiB, .iops = 100});
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  ASSERT_OK(cluster.read_block(pool_id, 0, 1).status());
  cluster.advance_time(10s);
  const proto::ShardConfig config = cluster.get_pool_layout(pool_id).shards(0);
  SimulatedServer& holder = cluster.get_server(config.replicas(2).server().name());
  const std::vector<uint64_t> old_blocks = holder.get_device().get_image().list_nonzero_blocks();
  const Buffer data = Buffer::copy_from(make_block(2));
  ASSERT_OK(cluster.run_task(holder.get_instance()->get_store().write_blocks(
      {.object_id = {GrantId{config.replicas(2).grant_id()}, VolumeId{1}},
       .blocks = {1, 2},
       .version = {replication::get_base_epoch(config.number()) + 10, 1},
       .data = data,
       .checksums = {compute_crc32c(data)},
       .is_reversible = true})));
  for (const uint64_t block : holder.get_device().get_image().list_nonzero_blocks()) {
    if (!std::ranges::binary_search(old_blocks, block)) holder.get_device().corrupt_bytes(block * kBlockBytes, 64);
  }
  cluster.get_server(config.replicas(0).server().name()).crash();
  reboot_server(cluster.get_server(config.replicas(1).server().name()));
  cluster.advance_time(20s);
  const bool is_readable = cluster.read_block(pool_id, 0).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

// The second replica is no voter, so it and three absent voters are no majority.
class ResumptionOfNonVoter : public Resumption {
 protected:
  ResumptionOfNonVoter() : Resumption(8) {}

  void SetUp() override {
    Resumption::SetUp();
    replicas_[1]->crash();
    const auto is_replaced = [&] {
      return cluster_.find_manager(pool_id_) != nullptr &&
             std::ranges::count(list_voters(cluster_, pool_id_), replicas_[1]) == 0;
    };
    ASSERT_TRUE(cluster_.wait_until(is_replaced, 10s));
    start_servers({replicas_[1]});
    cluster_.advance_time(5s);
    ASSERT_TRUE(cluster_.is_pool_converged(pool_id_));
    ASSERT_THAT(cluster_.get_pool_status(pool_id_).members(), testing::Contains(replicas_[1]->get_name()));
    ASSERT_TRUE(is_replaced());
    image_ = replicas_[1]->copy_host();
  }

  void reboot_with_old_disk() {
    replicas_[1]->crash(CrashKind::kPowerLoss);
    replicas_[1]->restore_host(image_);
    start_servers({replicas_[1]});
  }

  HostImage image_;
};

TEST_F(ResumptionOfNonVoter, TwoOfThreeReplicasServeAfterEachRollback) {
  stop_three_voters();
  for (uint8_t value = 2; value <= 4; ++value) {
    ASSERT_OK(write_value(value, value % 2));
    reboot_with_old_disk();
    EXPECT_EQ(read_value(1 - (value % 2)), value);
  }
  EXPECT_EQ(cluster_.find_manager(pool_id_), nullptr);
  replicas_[0]->start();
  EXPECT_TRUE(cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 1min));
  EXPECT_EQ(read_value(), 4);
}

TEST_F(ResumptionOfNonVoter, RecoversInANewRackFromAPeerAtANewAddress) {
  stop_three_voters();
  restart_at_new_address(*replicas_[2]);
  move_second_replica_to_rack_of_third(CrashKind::kPowerLoss);
  EXPECT_EQ(read_value(1), 1);
}

TEST_F(Resumption, DetectsAResumptionWithoutVoters) {
  const auto planted_bug = enable_planted_bug("pool.resume_without_voters");
  hide_move_by_rollback();
  EXPECT_EQ(read_value(1), 1);
}

}  // namespace
}  // namespace fedpool::simulation
