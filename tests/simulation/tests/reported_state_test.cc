// The state of a pool without a manager agrees with what its reads and writes get.

#include <gmock/gmock.h>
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

TEST_F(StateWithoutManager, PathsThatDropLargePacketsDoNotHideMembers) {
  get_server(config_.standbys(0)).crash();
  cluster_.advance_time(20s);
  // Handshakes and heartbeats pass, and layouts and statuses do not.
  for (SimulatedServer& server : cluster_.get_servers()) cluster_.get_network().set_mtu(server.get_process(), 400);
  const proto::PoolStatus status = cluster_.run_task(cluster_.get_admin().get_pool("db")).value();
  EXPECT_EQ(status.state(), proto::POOL_STATE_DEGRADED);
  EXPECT_EQ(status.unwritable_shard_count(), 0);
}

// A pool with far more members than voters, none of which answers the client.
class StateWithoutVoters : public testing::Test {
 protected:
  StateWithoutVoters() {
    cluster_.advance_time(1min);
    ProcessList processes;
    for (const SimulatedServer* voter : list_voters(cluster_, pool_id_)) processes.push_back(&voter->get_process());
    cluster_.get_network().partition({&cluster_.get_admin_process()}, processes);
  }

  void expect_state(proto::PoolState expected_state) {
    const proto::PoolStatus status = cluster_.run_task(cluster_.get_admin().get_pool("db")).value();
    EXPECT_EQ(status.state(), expected_state);
    EXPECT_EQ(status.shard_count(), cluster_.get_pool_layout(pool_id_).shards_size());
    EXPECT_THAT(status.reasons(0), testing::HasSubstr("no voter of the pool answers"));
    EXPECT_EQ(cluster_.run_task(cluster_.get_admin().list_pools()).value().front().state(), expected_state);
  }

  LoadedCluster cluster_{{.rack_count = 8, .servers_per_rack = 3}};
  PoolId pool_id_ = cluster_.create_pool({.iops = 30'000});
};

TEST_F(StateWithoutVoters, ReadablePoolIsDegraded) { expect_state(proto::POOL_STATE_DEGRADED); }

TEST_F(StateWithoutVoters, UnreadablePoolIsUnavailable) {
  const proto::ShardConfig config = cluster_.get_pool_layout(pool_id_).shards(0);
  for (const proto::ShardMember& replica : config.replicas()) cluster_.get_server(replica.server().name()).crash();
  expect_state(proto::POOL_STATE_UNAVAILABLE);
}

}  // namespace
}  // namespace fedpool::simulation
