// What gateways report to a manager: windows met and missed, stalls and attachments.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;
using testing::Contains;

class GatewayReports : public testing::Test {
 protected:
  GatewayReports() {
    volume_->add_connection();
    cluster_.advance_time(60s);
  }

  admin::SloReport get_report(Duration duration = 1h) {
    return cluster_.run_task(cluster_.get_admin().get_slo_report("db", duration)).value();
  }
  Status delete_volume() { return cluster_.run_task(cluster_.get_admin().delete_volume("db", kDefaultVolumeName)); }

  LoadedCluster cluster_;
  PoolId pool_id_ = cluster_.create_loaded_pool({.capacity_bytes = 16 * kMiB, .p99 = 200ms});
  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
  client::Volume* volume_ = cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value();
};

TEST_F(GatewayReports, WindowsAndCountersSurviveAChangeOfTheManager) {
  cluster_.find_manager(pool_id_)->crash();
  cluster_.advance_time(60s);
  EXPECT_NEAR(get_report().total.met_count(), 12, 1);
  EXPECT_NEAR(get_report(30s).total.met_count(), 3, 1);
  EXPECT_EQ(get_report().total.missed_count(), 0);
  const proto::SloTotals totals = cluster_.get_pool_status(pool_id_).slo();
  EXPECT_GT(totals.write_count(), 0);
  EXPECT_EQ(std::reduce(totals.latency_counts().begin(), totals.latency_counts().end()),
            totals.read_count() + totals.write_count());
}

TEST_F(GatewayReports, StalledGatewayDegradesThePoolAndMissesItsWindows) {
  gateway_.get_process().pause();
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "the gateway gateway-0", 5s));
  cluster_.advance_time(16s);
  gateway_.get_process().resume();
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_DEGRADED, "the p99 is missed", 2s));
  EXPECT_TRUE(wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 35s));

  const admin::SloReport report = get_report();
  ASSERT_EQ(report.misses.size(), 1);
  EXPECT_THAT(report.total.missed_count(), testing::AnyOf(2, 3, 4));
  EXPECT_THAT(admin::list_cause_names(report.total.causes()), Contains("gateway_stall"));
}

TEST_F(GatewayReports, OutageOfAllServersIsRecordedAfterItEnds) {
  for (SimulatedServer& server : cluster_.get_servers()) server.crash();
  cluster_.advance_time(100s);
  for (SimulatedServer& server : cluster_.get_servers()) server.start();
  cluster_.advance_time(60s);
  const admin::SloReport report = get_report();
  EXPECT_NEAR(report.total.missed_count(), 10, 1);
  EXPECT_THAT(admin::list_cause_names(report.total.causes()), Contains("errors"));
}

TEST_F(GatewayReports, NewManagerRefusesToDeleteAnIdleAttachedVolume) {
  cluster_.get_tenant(pool_id_).stop_traffic();
  cluster_.advance_time(2min);
  cluster_.find_manager(pool_id_)->crash(CrashKind::kPowerLoss);
  EXPECT_THAT(delete_volume(), has_error(StatusCode::kFailedPrecondition, "attached on gateway-0"));
  EXPECT_THAT(cluster_.run_task(cluster_.get_admin().delete_pool("db")), has_error(StatusCode::kFailedPrecondition));
  volume_->remove_connection();
  EXPECT_OK(delete_volume());
}

TEST_F(GatewayReports, AttachmentOutlastsARestartButNotTheLossOfItsGateway) {
  cluster_.remove_tenant(pool_id_);
  gateway_.crash();
  cluster_.advance_time(10s);
  EXPECT_THAT(delete_volume(), has_error(StatusCode::kFailedPrecondition));
  EXPECT_EQ(cluster_.get_pool_status(pool_id_).state(), proto::POOL_STATE_HEALTHY);
  cluster_.advance_time(30s);
  EXPECT_OK(delete_volume());
}

TEST_F(GatewayReports, FailedBlockStatusCountsAsAnError) {
  cluster_.get_tenant(pool_id_).stop_traffic();
  cluster_.advance_time(5s);
  cluster_.get_network().isolate({&gateway_.get_process()});
  EXPECT_FALSE(cluster_.run_task(volume_->get_allocation(0, kBlockBytes)).ok());
  cluster_.get_network().heal_all();
  cluster_.advance_time(60s);
  EXPECT_THAT(admin::list_cause_names(get_report().total.causes()), Contains("errors"));
}

TEST_F(GatewayReports, AbandonedRequestMissesEachWindowInWhichItWaited) {
  cluster_.get_tenant(pool_id_).stop_traffic();
  cluster_.advance_time(20s);
  cluster_.get_network().isolate({&gateway_.get_process()});
  TaskScope request;
  request.spawn([&]() -> Task<> { (co_await volume_->read(0, kBlockBytes)).IgnoreError(); });
  cluster_.advance_time(22s);
  request.cancel_all();
  cluster_.get_network().heal_all();
  cluster_.advance_time(60s);
  EXPECT_GE(get_report().total.missed_count(), 2);
}

TEST_F(GatewayReports, WaitForTheClientsHostMissesNoWindow) {
  struct SlowOrigin final : client::RequestOrigin {
    explicit SlowOrigin(Scheduler& scheduler) : scheduler(scheduler) {}

    [[nodiscard]] bool is_disconnected() const override { return false; }
    [[nodiscard]] bool is_confirmed(uint64_t) const override { return wait_duration > 0s; }
    Task<Status> wait_for_confirmation(uint64_t, uint64_t, std::optional<Duration>) const override {
      co_await sleep_for(scheduler, wait_duration = 900ms);
      co_return absl::OkStatus();
    }
    [[nodiscard]] Duration get_confirmation_wait() const override { return wait_duration; }

    Scheduler& scheduler;
    mutable Duration wait_duration{};
  };
  cluster_.get_tenant(pool_id_).stop_traffic();
  cluster_.advance_time(20s);
  const SlowOrigin origin(gateway_.get_process());
  ASSERT_OK(cluster_.run_task(volume_->write(0, cluster_.run_task(volume_->read(0, kBlockBytes)).value(), origin)));
  cluster_.advance_time(60s);
  EXPECT_EQ(get_report().total.missed_count(), 0);
}

TEST(FailedRequests, DegradeThePoolIfTheyRecur) {
  LoadedCluster cluster({.rack_count = 4, .servers_per_rack = 1});
  const PoolId pool_id = cluster.create_pool();
  proto::ReportTrafficRequest report;
  report.set_pool_id(to_number(pool_id));
  report.set_read_count(1);
  report.set_error_count(1);
  for (int index = 0; index < 4; ++index) {
    cluster.advance_time(5s);
    EXPECT_EQ(cluster.get_pool_status(pool_id).state(), proto::POOL_STATE_HEALTHY);
    ASSERT_OK(cluster.run_task(
        cluster.get_admin_endpoint().call(cluster.find_manager(pool_id)->get_options().listen_address, report)));
  }
  cluster.advance_time(2s);
  EXPECT_THAT(cluster.get_pool_status(pool_id).reasons(),
              testing::ElementsAre(testing::HasSubstr("requests keep failing")));
}

}  // namespace
}  // namespace fedpool::simulation
