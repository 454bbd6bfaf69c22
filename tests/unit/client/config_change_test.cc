// When a new config needs no seal, and when a comparison may replace its synchronization.

#include "simulation/runtime/planted_bug.h"
#include "unit/client/shard_fixture.h"

namespace fedpool::client {
namespace {

class ConfigChange : public ShardFixture {
 protected:
  void SetUp() override {
    create_shard(3, 1);
    gateway = &add_gateway();
    ASSERT_OK(write_blocks(*gateway, 0, 1));
    simulation.advance_time(20s);
  }

  // Only server 2, which is then absent, stores a write before a new config.
  void interrupt_write() {
    cut_links(*gateway, {0, 1, 3});
    start_write(*gateway, 0, 2);
    simulation.advance_time(5ms);
    stop_server(2);
    commit_config(replication::renew_config(config));
    simulation.get_network().heal_all();
    simulation.advance_time(1s);
    ASSERT_EQ(read_block(*gateway, 0), 2);
  }

  void start_comparison() {
    commit_config(replication::request_replica_comparison(replication::renew_config(config)));
    simulation.advance_time(200ms);
  }

  [[nodiscard]] size_t count_synced_replicas() const {
    return std::ranges::count_if(
        std::array{0, 1, 2}, [&](int index) { return servers[index].get_status().synced_number == config.number(); });
  }

  Gateway* gateway = nullptr;
};

TEST_F(ConfigChange, NeedsNoSealIfTheOwnerHasCommittedItsWrites) {
  stop_server(2);
  commit_config(replication::renew_config(config));
  EXPECT_EQ(read_block(*gateway, 0), 1);
  EXPECT_FALSE(has_seal_record(0));
}

TEST_F(ConfigChange, SealsAWriteOfTheOwnerThatOnlyAnAbsentMemberHas) {
  ASSERT_NO_FATAL_FAILURE(interrupt_write());
  EXPECT_TRUE(has_seal_record(0));
}

TEST_F(ConfigChange, DetectsAnUnsealedWriteOfTheOwner) {
  const auto planted_bug = simulation::enable_planted_bug("no_seal_after_own_write");
  ASSERT_NO_FATAL_FAILURE(interrupt_write());
  EXPECT_FALSE(has_seal_record(0));
}

TEST_F(ConfigChange, SealsTheEpochOfAnotherGateway) {
  stop_server(2);
  Gateway& other = add_gateway();
  ASSERT_EQ(read_block(other, 0), 1);
  cut_links(other, {0, 1, 3});
  const uint64_t seal_count = test_hooks::get_coverage_counts().at("client.seal_added");
  commit_config(replication::renew_config(config));
  EXPECT_EQ(read_block(*gateway, 0), 1);
  EXPECT_GT(test_hooks::get_coverage_counts().at("client.seal_added"), seal_count);
}

TEST_F(ConfigChange, EqualReplicasReportDigestsAndSynchronizeOnlyWithoutAManager) {
  start_comparison();
  for (const size_t index : {0, 1, 2}) {
    EXPECT_NE(servers[index].get_status().seal_digest, 0);
    EXPECT_EQ(servers[index].get_status().block_digest, servers[0].get_status().block_digest);
  }
  EXPECT_EQ(count_synced_replicas(), 0);
  simulation.advance_time(16s);
  EXPECT_EQ(count_synced_replicas(), 3);
}

TEST_F(ConfigChange, ReplicaWaitsForTheWatermarkOfACommittedWrite) {
  ASSERT_OK(write_blocks(*gateway, 0, 2));
  simulation.advance_time(5ms);
  start_comparison();
  for (const size_t index : {0, 1, 2}) EXPECT_NE(servers[index].get_status().seal_digest, 0);
  EXPECT_EQ(count_synced_replicas(), 0);
}

TEST_F(ConfigChange, ReplicaWithAnUncommittedWriteMakesAllSynchronize) {
  cut_links(*gateway, {0, 1, 3});
  start_write(*gateway, 0, 2);
  simulation.advance_time(5ms);
  gateway->process.pause();
  start_comparison();
  EXPECT_EQ(servers[2].get_status().seal_digest, 0);
  EXPECT_EQ(count_synced_replicas(), 3);
}

TEST_F(ConfigChange, IsNoComparisonWithoutAMajorityOfRetainedReplicasThatHaveNotRestarted) {
  const auto is_compared = [&](const std::vector<size_t>& server_indices) {
    return replication::is_comparing_replicas(
        replication::request_replica_comparison(replication::begin_move(config, make_members(server_indices))));
  };
  EXPECT_TRUE(is_compared({0, 1, 4}));
  EXPECT_FALSE(is_compared({0, 4, 5}));
  EXPECT_FALSE(is_compared({0, 1}));
  stop_server(0);
  rejoin_server(0);
  EXPECT_FALSE(is_compared({0, 1, 4}));
}

}  // namespace
}  // namespace fedpool::client
