// A rack failure starts thousands of moves, so each may cost only a few messages besides its data.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using Counts = std::map<std::string, double>;

// A pool of many shards with one block each, which the gateway keeps reading.
class MoveCost : public testing::Test {
 protected:
  static constexpr uint64_t kStripeBlocks = 16;

  MoveCost() {
    for (uint64_t index = 0; index < shard_count_; ++index)
      EXPECT_OK(cluster_.write_block(pool_id_, index * kStripeBlocks, make_block(1)));
    read_all_shards(20);
  }

  // Takes a second per round.
  void read_all_shards(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (uint64_t index = 0; index < shard_count_; ++index)
        EXPECT_EQ(cluster_.read_block(pool_id_, index * kStripeBlocks).value(), make_block(1));
      cluster_.advance_time(1s);
    }
  }

  Counts get_counts() {
    Counts counts(test_hooks::get_coverage_counts().begin(), test_hooks::get_coverage_counts().end());
    counts["moves"] = static_cast<double>(cluster_.get_counters(pool_id_).completed_move_count());
    for (const SimulatedServer& server : cluster_.get_servers()) {
      counts["connections"] +=
          static_cast<double>(cluster_.get_network().get_sent_traffic(server.get_process()).connection_count);
      counts["segments"] +=
          static_cast<double>(cluster_.get_network().get_sent_traffic(server.get_process()).segment_count);
    }
    return counts;
  }

  // Returns what the failure of a rack adds to the counts of an equally long period, per move.
  Counts measure_rack_failure() {
    constexpr int kRoundCount = 20;
    const Counts initial = get_counts();
    read_all_shards(kRoundCount);
    const Counts before = get_counts();
    for (SimulatedServer* server : cluster_.list_rack_servers(cluster_.get_plain_member(pool_id_).get_rack()))
      server->crash();
    read_all_shards(kRoundCount);
    EXPECT_TRUE(cluster_.is_pool_converged(pool_id_));
    Counts counts = get_counts();
    const double move_count = counts.at("moves") - before.at("moves");
    EXPECT_GE(move_count, 16);
    for (auto& [name, count] : counts) count = (count - 2 * before.at(name) + initial.at(name)) / move_count;
    return counts;
  }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 3}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = 256 * kMiB});
  uint64_t shard_count_ = cluster_.get_pool_status(pool_id_).shard_count();
};

TEST_F(MoveCost, IsBoundedAfterARackFailure) {
  const Counts counts = measure_rack_failure();
  // Only the new replica synchronizes, and only once.
  EXPECT_LT(counts.at("replication.sync_pass"), 1.5);
  EXPECT_EQ(counts.at("client.seal_added"), 0);
  EXPECT_LT(counts.at("consensus.message_call"), 20);
  EXPECT_LT(counts.at("rpc.call"), 72);
  EXPECT_LT(counts.at("connections"), 9.5);
  EXPECT_LT(counts.at("segments"), 138);
}

}  // namespace
}  // namespace fedpool::simulation
