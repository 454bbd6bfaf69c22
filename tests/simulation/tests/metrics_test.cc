// The Prometheus counters of a cluster across the failures of a pool's voters.

#include "admin/metrics.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class PrometheusCounters : public testing::Test {
 protected:
  // Scrapes repeatedly, and expects that no series of a counter or a histogram decreases.
  void scrape_for(Duration duration) {
    const TimePoint end_time = cluster_.get_simulation().get_time() + duration;
    for (; cluster_.get_simulation().get_time() < end_time; cluster_.advance_time(200ms)) {
      const auto status =
          cluster_.run_task(cluster_.get_admin().get_cluster_status(admin::PoolDetail::kConfirmedSummary));
      if (!status.ok()) continue;
      const std::string text = admin::format_metrics(*status);
      for (const std::string& line : std::vector<std::string>(absl::StrSplit(text, '\n'))) {
        if (line.find("_total{") == line.npos && !line.starts_with("fedpool_pool_request_duration")) continue;
        const std::pair<std::string, std::string> sample = absl::StrSplit(line, ' ');
        const double value = std::stod(sample.second);
        EXPECT_GE(value, std::exchange(values_[sample.first], value)) << sample.first;
      }
    }
  }

  double get_read_count() { return values_[R"(fedpool_pool_requests_total{pool="db",type="read"})"]; }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_loaded_pool(kLaxPool);
  std::vector<SimulatedServer*> voters_ = list_voters(cluster_, pool_id_);
  std::map<std::string, double> values_;
};

TEST_F(PrometheusCounters, DoNotDecreaseWhenOnlyAnOutdatedVoterAnswers) {
  scrape_for(20s);
  const double initial_count = get_read_count();
  cluster_.get_network().isolate({&voters_[2]->get_process()});
  scrape_for(40s);
  ASSERT_GT(get_read_count(), initial_count);
  cluster_.get_tenant(pool_id_).stop_traffic();
  voters_[0]->crash();
  voters_[1]->crash();
  cluster_.get_network().heal_all();
  scrape_for(20s);
}

TEST_F(PrometheusCounters, DoNotDecreaseWhenOnlyAReplacedManagerAnswers) {
  scrape_for(20s);
  const double initial_count = get_read_count();
  voters_[0]->pause();
  scrape_for(60s);
  ASSERT_GT(get_read_count(), initial_count);
  cluster_.get_tenant(pool_id_).stop_traffic();
  voters_[1]->crash();
  voters_[2]->crash();
  voters_[0]->resume();
  scrape_for(20s);
}

// The clock of a suspended host stops, so its manager answers before it steps down.
TEST_F(PrometheusCounters, DoNotDecreaseWhenADeposedManagerAnswersAfterASuspension) {
  scrape_for(20s);
  const double initial_count = get_read_count();
  const ProcessList successors = {&voters_[1]->get_process(), &voters_[2]->get_process()};
  cluster_.get_network().partition({&voters_[0]->get_process()}, successors);
  voters_[0]->pause();
  voters_[0]->get_process().set_clock_rate(1e-3);
  scrape_for(60s);
  ASSERT_GT(get_read_count(), initial_count);
  cluster_.get_tenant(pool_id_).stop_traffic();
  cluster_.get_network().isolate(successors);
  voters_[0]->get_process().set_clock_rate(1);
  voters_[0]->resume();
  scrape_for(20s);
}

}  // namespace
}  // namespace fedpool::simulation
