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

// Two copies. A failed write has irreversibly overwritten block 0 on one replica and is void, and the other replica is
// down.
class StateWithHiddenBlock : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(1)));
    // Settles the first write, which the next owner would otherwise store on the standby.
    ASSERT_OK(cluster_.write_block(pool_id_, 1, make_block(1)));
    SimulatedNetwork& network = cluster_.get_network();
    ProcessList others{&absent_.get_process(), &standby_.get_process()};
    SimulatedGateway& writer = cluster_.get_gateways()[0];
    client::Volume* volume = cluster_.run_task(writer.open_volume("db", "disk")).value();
    network.partition({&writer.get_process()}, others);
    TenantConnection connection;
    writer.get_tasks().spawn(
        [&]() -> Task<> { (co_await volume->write(0, Buffer::copy_from(make_block(2)), connection)).IgnoreError(); });
    cluster_.advance_time(20ms);
    writer.crash();
    store::Store& store = holder_.get_instance()->get_store();
    const GrantId grant_id{config_.replicas(0).grant_id()};
    store.release_versions({grant_id, store.list_volumes(grant_id).front()}, {});
    ASSERT_OK(cluster_.run_task(store.commit_metadata({{"absent key"}})));
    network.partition({&cluster_.get_gateways()[1].get_process()}, {&holder_.get_process()});
    ASSERT_OK(cluster_.read_block(pool_id_, 1, 1));
    cluster_.get_gateways()[1].crash();
    absent_.crash();
  }

  void expect_unavailable_until_return() {
    ASSERT_FALSE(cluster_.read_block(pool_id_, 0, 2).ok());
    cluster_.advance_time(5s);
    const proto::PoolStatus status = cluster_.run_task(cluster_.get_admin().get_pool("db")).value();
    EXPECT_EQ(status.state(), proto::POOL_STATE_UNAVAILABLE);
    EXPECT_THAT(status.reasons(), testing::Contains(testing::HasSubstr("such as volume disk offset 0 length 4096")));
    absent_.start();
    EXPECT_EQ(cluster_.read_block(pool_id_, 0, 2).value_or(Block()), make_block(1));
    cluster_.advance_time(5s);
    EXPECT_NE(cluster_.run_task(cluster_.get_admin().get_pool("db")).value().state(), proto::POOL_STATE_UNAVAILABLE);
  }

  LoadedCluster cluster_{{.rack_count = 5, .servers_per_rack = 1, .gateway_count = 3}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 10, .p99 = 60s, .copy_count = 2});
  proto::ShardConfig config_ = cluster_.get_pool_layout(pool_id_).shards(0);
  SimulatedServer& holder_ = cluster_.get_server(config_.replicas(0).server().name());
  SimulatedServer& absent_ = cluster_.get_server(config_.replicas(1).server().name());
  SimulatedServer& standby_ = cluster_.get_server(config_.standbys(0).server().name());
};

TEST_F(StateWithHiddenBlock, IsUnavailable) { expect_unavailable_until_return(); }

TEST_F(StateWithHiddenBlock, WaitsBesideANamesakeOfTheAbsentReplica) {
  server::ServerOptions options = absent_.get_options();
  options.listen_address = "namesake:7000";
  options.host_id = ~options.host_id;
  options.join_addresses = {holder_.get_options().listen_address};
  SimulatedServer namesake(cluster_.get_simulation(), options, ServerHardware());
  namesake.start();
  cluster_.advance_time(30s);
  EXPECT_FALSE(cluster_.read_block(pool_id_, 0, 2).ok());
  namesake.crash();
  absent_.start();
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 2).value_or(Block()), make_block(1));
}

TEST_F(StateWithHiddenBlock, BlockIsLostWithAReplacedDiskUntilItIsWritten) {
  absent_.get_device().restore_image({});
  absent_.start();
  cluster_.advance_time(30s);
  EXPECT_TRUE(absl::IsDataLoss(cluster_.read_block(pool_id_, 0, 2).status()));
  EXPECT_EQ(cluster_.read_block(pool_id_, 1, 2).value_or(Block()), make_block(1));
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(),
              testing::Contains(testing::HasSubstr("such as volume disk offset 0 length 4096")));
  ASSERT_OK(cluster_.write_block(pool_id_, 0, make_block(3), 2));
  EXPECT_EQ(cluster_.read_block(pool_id_, 0, 2).value_or(Block()), make_block(3));
  EXPECT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_pool_status(pool_id_).state() == proto::POOL_STATE_HEALTHY; }, 1min, 1s));
}

TEST_F(StateWithHiddenBlock, IsUnavailableWithoutAManager) {
  for (SimulatedServer& server : cluster_.get_servers()) {
    if (&server != &holder_ && &server != &standby_) server.crash();
  }
  expect_unavailable_until_return();
}

}  // namespace
}  // namespace fedpool::simulation
