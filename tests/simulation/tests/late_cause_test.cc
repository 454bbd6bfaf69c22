// Each cause of late requests is injected, and must be the one that the operator sees.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "admin/metrics.h"
#include "pool/state/late_requests.h"
#include "pool/state/slo_history.h"
#include "replication/replica_service.h"
#include "simulation/cluster/forwarding_store.h"
#include "simulation/runtime/shared_resources.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using proto::LateSource;
using testing::HasSubstr;

// Delays each write while its device is idle, as a store does that waits for space in its log.
struct DelayedStore final : ForwardingStore {
  DelayedStore(Runtime& runtime, store::BlockStore& store) : ForwardingStore(store), runtime(runtime) {}

  Task<Status> write_blocks(store::BlockWrite write) override {
    co_await sleep_for(runtime, delay);
    co_return co_await store_.write_blocks(std::move(write));
  }

  Runtime& runtime;
  Duration delay{};
};

std::string get_top_name(const proto::LateRequests& late, proto::LateCause cause, LateSource::Kind kind) {
  for (const LateSource& source : late.sources()) {
    if (source.cause() == cause && source.kind() == kind) return source.name();
  }
  return "";
}

class LateCauses : public testing::Test {
 protected:
  // With three racks of one server, no hedge can avoid a slow one.
  LateCauses()
      : cluster_({.rack_count = 3,
                  .servers_per_rack = 1,
                  .hardware = {.emulates_device = true},
                  .configure_server = [this](size_t /*index*/, server::ServerOptions& options,
                                             ServerHardware& /*hardware*/) {
                    options.factories.make_replica_host = [this, name = options.name](
                                                              Runtime& runtime, rpc::Endpoint& endpoint,
                                                              store::BlockStore& store, auto&&... arguments) {
                      stores_[name] = std::make_unique<DelayedStore>(runtime, store);
                      return replication::make_replica_host(runtime, endpoint, *stores_[name], arguments...);
                    };
                  }}) {
    cluster_.advance_time(60s);
    EXPECT_TRUE(cluster_.get_pool_status(pool_id_).late_requests().sources().empty());
  }

  // Requires that `pool show`, `pool slo` and the metrics blame `cause` for 90% of the late requests.
  void expect_cause(proto::LateCause cause, const std::string& server_name) {
    const admin::ClusterStatus status =
        cluster_.run_task(cluster_.get_admin().get_cluster_status(admin::PoolDetail::kConfirmedSummary)).value();
    const admin::SloReport report = cluster_.run_task(cluster_.get_admin().get_slo_report("db", 1min)).value();
    for (const proto::LateRequests& late : {status.pools.front().late_requests(), report.total.late_requests()}) {
      const std::vector<proto::LateCause> causes = pool::list_late_causes(late);
      ASSERT_FALSE(causes.empty());
      SCOPED_TRACE(pool::describe_late_cause(late, causes.front()));
      ASSERT_EQ(causes.front(), cause);
      if (causes.size() > 1) EXPECT_GE(late.counts(cause), 9 * late.counts(causes[1])) << causes[1];
      EXPECT_EQ(get_top_name(late, cause, LateSource::SERVER), server_name);
      EXPECT_EQ(get_top_name(late, cause, LateSource::GATEWAY), "gateway-0");
    }
    const std::string metrics = admin::format_metrics(status);
    EXPECT_THAT(metrics, testing::ContainsRegex(fmt::format("late_requests_total.pool=.db.,cause=.{}.. [1-9]",
                                                            pool::kLateCauseNames[cause])));
    EXPECT_THAT(metrics,
                HasSubstr(fmt::format(R"(cause="{}",kind="gateway",name="gateway-0")", pool::kLateCauseNames[cause])));
  }

  std::map<std::string, std::unique_ptr<DelayedStore>> stores_;
  SharedLink slow_link_{100 * kKiB};
  LoadedCluster cluster_;
  PoolId pool_id_ = cluster_.create_loaded_pool({.capacity_bytes = 16 * kMiB, .p99 = 20ms});
  SimulatedServer& server_ = cluster_.get_plain_member(pool_id_);
};

TEST_F(LateCauses, SlowDevice) {
  server_.get_emulated_device().set_profile({.iops = 20, .bandwidth_bytes_per_second = kMiB, .latency = 30ms});
  cluster_.advance_time(25s);
  expect_cause(proto::LATE_CAUSE_DEVICE_QUEUE, server_.get_name());
  EXPECT_THAT(cluster_.get_pool_status(pool_id_).reasons(),
              testing::Contains(
                  HasSubstr("by device_queue (server " + server_.get_name() + "; gateway gateway-0; volume disk)")));
}

TEST_F(LateCauses, SlowStore) {
  stores_.at(server_.get_name())->delay = 30ms;
  cluster_.advance_time(25s);
  expect_cause(proto::LATE_CAUSE_STORE, server_.get_name());
}

TEST_F(LateCauses, SlowLink) {
  server_.get_process().set_link(&slow_link_);
  cluster_.advance_time(25s);
  expect_cause(proto::LATE_CAUSE_LINK, server_.get_name());
}

TEST_F(LateCauses, GatewayThatPausesBriefly) {
  for (int index = 0; index < 250; ++index) {
    // Until a request is in flight.
    const auto get_sent_count = [&] {
      return cluster_.get_network().get_sent_traffic(cluster_.get_gateways().front().get_process()).segment_count;
    };
    const uint64_t sent_count = get_sent_count();
    ASSERT_TRUE(cluster_.wait_until([&] { return get_sent_count() > sent_count; }, 1s, 50us));
    cluster_.get_gateways().front().get_process().pause();
    cluster_.advance_time(60ms);
    cluster_.get_gateways().front().get_process().resume();
    cluster_.advance_time(30ms);
  }
  expect_cause(proto::LATE_CAUSE_GATEWAY, "");
}

TEST_F(LateCauses, GatewayThatStalls) {
  cluster_.get_gateways().front().get_process().pause();
  cluster_.advance_time(3s);
  cluster_.get_gateways().front().get_process().resume();
  cluster_.advance_time(20s);
  expect_cause(proto::LATE_CAUSE_GATEWAY, "");
}

TEST_F(LateCauses, WaitForAQuorumNamesTheAbsentServer) {
  server_.crash();
  cluster_.advance_time(8s);
  server_.start();
  cluster_.advance_time(20s);
  expect_cause(proto::LATE_CAUSE_FAILOVER, server_.get_name());
}

TEST_F(LateCauses, SurviveAChangeOfTheManagerAndLeaveTheStatusAfter30Seconds) {
  stores_.at(server_.get_name())->delay = 30ms;
  cluster_.advance_time(25s);
  stores_.at(server_.get_name())->delay = {};
  cluster_.advance_time(35s);
  EXPECT_TRUE(cluster_.get_pool_status(pool_id_).late_requests().sources().empty());
  cluster_.get_tenant(pool_id_).stop_traffic();
  restart_server(*cluster_.find_manager(pool_id_));
  cluster_.advance_time(30s);
  const admin::SloReport report = cluster_.run_task(cluster_.get_admin().get_slo_report("db", 1h)).value();
  EXPECT_EQ(get_top_name(report.total.late_requests(), proto::LATE_CAUSE_STORE, LateSource::SERVER),
            server_.get_name());
}

TEST(LateSources, AreBoundedAndKeepTheMostFrequent) {
  proto::SloHistory history;
  for (uint64_t window = 0; window < 500; ++window) {
    proto::LateRequests late;
    late.add_counts(10'000);
    for (uint64_t index = 0; index < 100; ++index) {
      LateSource& source = *late.add_sources();
      source.set_name(index == 50 ? "culprit" : fmt::format("server-{}-{}", window, index));
      source.set_count(index == 50 ? 5000 : 50);
    }
    proto::SloHistory added;
    proto::SloPeriod& period = *added.add_periods();
    period.set_start_s(10 * window);
    period.set_end_s(10 * window + 10);
    period.set_missed_count(1);
    pool::add_late_requests(*period.mutable_late_requests(), late, pool::kMaxShownSourceCount);
    pool::append_slo_history(history, added);
  }
  EXPECT_LT(history.ByteSizeLong(), 8 * kKiB);
  const proto::LateRequests total = admin::make_slo_report(history, 0).total.late_requests();
  EXPECT_EQ(total.counts(0), 500 * 10'000);
  EXPECT_EQ(total.sources_size(), pool::kMaxShownSourceCount);
  EXPECT_EQ(total.sources(0).name(), "culprit");
}

}  // namespace
}  // namespace fedpool::simulation
