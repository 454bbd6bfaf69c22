// SLO evidence across the failures of those who collect it.

#include <gtest/gtest-spi.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class SloGap : public testing::Test {
 protected:
  SloGap() { attach_volume(); }

  void attach_volume() {
    cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value()->add_connection();
  }

  void read_every_second(int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_OK(cluster_.read_block(pool_id_, 0));
      cluster_.advance_time(1s);
    }
  }

  proto::SloTotals wait_for_totals() {
    cluster_.advance_time(1min);
    return cluster_.get_pool_status(pool_id_).slo();
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = kMiB, .iops = 50, .p99 = 2s});
  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
};

TEST_F(SloGap, EachRequestCountsOnceWhenManagersFail) {
  int read_count = 0;
  for (const int duration_s : {18, 21, 24, 27}) {
    read_every_second(duration_s);
    read_count += duration_s;
    restart_server(*cluster_.find_manager(pool_id_));
  }
  EXPECT_EQ(wait_for_totals().read_count(), read_count);
}

TEST_F(SloGap, ReportsOutlastAnHourWithoutAManager) {
  read_every_second(1);
  cluster_.advance_time(20s);
  std::vector<const SimulatedProcess*> others;
  for (SimulatedServer& server : cluster_.get_servers()) {
    cluster_.get_network().partition({&server.get_process()}, others);
    others.push_back(&server.get_process());
  }
  read_every_second(3600);
  cluster_.get_network().heal_all();
  const proto::SloTotals totals = wait_for_totals();
  EXPECT_EQ(totals.read_count(), 3601);
  EXPECT_NEAR(totals.met_count(), 362, 2);
}

TEST_F(SloGap, GatewayThatStopsUnderLoadMissesTheWindowsUntilItsVolumeIsAttachedAgain) {
  read_every_second(20);
  ASSERT_OK(cluster_.read_block(pool_id_, 0));
  gateway_.crash();
  cluster_.advance_time(15s);
  gateway_.start();
  attach_volume();
  EXPECT_THAT(wait_for_totals().missed_count(), testing::AnyOf(2, 3));
}

TEST_F(SloGap, IdleGatewayThatStopsMissesNoWindow) {
  read_every_second(20);
  cluster_.advance_time(5s);
  gateway_.crash();
  EXPECT_EQ(wait_for_totals().missed_count(), 0);
}

TEST_F(SloGap, KnownIssueStoppedGatewayCountsForOnlyThirtySeconds) {
  read_every_second(20);
  ASSERT_OK(cluster_.read_block(pool_id_, 0));
  gateway_.crash();
  cluster_.advance_time(100s);
  gateway_.start();
  attach_volume();
  const uint64_t missed_count = wait_for_totals().missed_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(missed_count, 10), "missed_count");
}

TEST_F(SloGap, KnownIssueReportsAreLostWithTheGatewayAndTheManager) {
  read_every_second(21);
  gateway_.crash();
  restart_server(*cluster_.find_manager(pool_id_));
  const uint64_t read_count = wait_for_totals().read_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(read_count, 20), "read_count");
}

// The reports of a gateway that cannot reach the manager.
class TrafficRelay : public SloGap {
 protected:
  void disconnect_gateway(const std::vector<SimulatedServer*>& servers) {
    ProcessList processes;
    for (SimulatedServer* server : servers) processes.push_back(&server->get_process());
    cluster_.get_network().partition({&gateway_.get_process()}, processes);
  }
};

TEST_F(TrafficRelay, FailedWritesDegradeThePoolAndMissWindows) {
  const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id_);
  std::vector<SimulatedServer*> servers{cluster_.find_manager(pool_id_)};
  for (const proto::ShardMember& replica : layout.shards(0).replicas())
    servers.push_back(&cluster_.get_server(replica.server().name()));
  disconnect_gateway(servers);
  EXPECT_FALSE(cluster_.write_block(pool_id_, 0, make_block(1)).ok());
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "requests keep failing", 5s));
  const proto::SloTotals totals = wait_for_totals();
  EXPECT_EQ(totals.error_count(), 1);
  EXPECT_GT(totals.missed_count(), 0);
}

TEST_F(TrafficRelay, EachRequestCountsOnceAcrossTheEndOfThePartitionAndANewManager) {
  disconnect_gateway({cluster_.find_manager(pool_id_)});
  read_every_second(40);
  EXPECT_GT(cluster_.get_pool_status(pool_id_).delivered_iops(), 0);
  const proto::SloTotals totals = wait_for_totals();
  EXPECT_EQ(totals.read_count(), 40);
  EXPECT_EQ(totals.missed_count(), 0);

  cluster_.get_network().heal_all();
  restart_server(*cluster_.find_manager(pool_id_));
  read_every_second(10);
  EXPECT_EQ(wait_for_totals().read_count(), 50);
}

TEST_F(TrafficRelay, ReportThatAlsoArrivesDirectlyCountsOnce) {
  proto::ReportTrafficRequest report;
  report.set_pool_id(to_number(pool_id_));
  report.set_session_id(1);
  report.set_sequence(1);
  report.set_read_count(1);
  report.set_error_count(1);
  report.set_requests_relay(true);
  const proto::PoolStatus status = cluster_.get_pool_status(pool_id_);
  std::set<std::string> names(status.members().begin(), status.members().end());
  for (const proto::ServerRef& voter : status.voters()) names.insert(voter.name());
  for (const std::string& name : names) {
    const Address& address = cluster_.get_server(name).get_options().listen_address;
    const auto receipt = cluster_.run_task(cluster_.get_admin_endpoint().call(address, report));
    ASSERT_OK(receipt) << name;
    EXPECT_GT(receipt->term(), 0) << name;
  }
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).warnings(), testing::Contains("1 request failed in the last 30 s"));
}

}  // namespace
}  // namespace fedpool::simulation
