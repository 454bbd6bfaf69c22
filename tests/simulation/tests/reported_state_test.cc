// The state of a pool without a manager agrees with what its reads and writes get.

#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// One shard on four of six voters, so the test can end the voters' majority with any number of members.
class StateWithoutManager : public testing::Test {
 protected:
  StateWithoutManager() {
    EXPECT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    cluster_.advance_time(10s);
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.get_instance()->get_ledger().get_grants().empty()) server.crash();
    }
  }

  SimulatedServer& get_server(const proto::ShardMember& member) { return cluster_.get_server(member.server().name()); }

  void expect_report(proto::PoolState expected_state, bool is_writable) {
    cluster_.advance_time(20s);
    const proto::PoolStatus status = cluster_.run_task(cluster_.get_admin().get_pool("db")).value();
    EXPECT_EQ(status.manager(), "");
    EXPECT_EQ(status.state(), expected_state);
    EXPECT_EQ(status.unwritable_shard_count(), is_writable ? 0 : 1);
    EXPECT_EQ(cluster_.read_block(pool_id_, 0).ok(), expected_state != proto::POOL_STATE_UNAVAILABLE);
    EXPECT_EQ(cluster_.write_block(pool_id_, 1, make_block(2)).ok(), is_writable);
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 1s});
  proto::ShardConfig config_ = cluster_.get_pool_layout(pool_id_).shards(0);
};

TEST_F(StateWithoutManager, WritablePoolIsDegraded) {
  get_server(config_.standbys(0)).crash();
  expect_report(proto::POOL_STATE_DEGRADED, true);
}

TEST_F(StateWithoutManager, ReadOnlyPoolReportsItsUnwritableShards) {
  get_server(config_.standbys(0)).crash();
  get_server(config_.replicas(0)).pause();
  expect_report(proto::POOL_STATE_DEGRADED, false);
}

TEST_F(StateWithoutManager, PoolWhoseRestartedReplicasHaveResumedIsDegraded) {
  get_server(config_.standbys(0)).crash();
  cluster_.advance_time(5s);
  restart_server(get_server(config_.replicas(0)));
  restart_server(get_server(config_.replicas(1)));
  expect_report(proto::POOL_STATE_DEGRADED, true);
}

TEST_F(StateWithoutManager, UnreadablePoolIsUnavailable) {
  get_server(config_.replicas(0)).crash();
  get_server(config_.replicas(1)).pause();
  expect_report(proto::POOL_STATE_UNAVAILABLE, false);
}

}  // namespace
}  // namespace fedpool::simulation
