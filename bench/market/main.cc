// Measures the production ledger and auction in simulated time; journal/market.md has the results.

#include <CLI/CLI.hpp>

#include "market_model/model_pools.h"
#include "market_model/workloads.h"

namespace fedpool::market {
namespace {

struct Options {
  std::string experiment;
  std::string policy = "default";
  size_t server_count = 18000;
  double sold_fraction = 0.8;
  uint64_t seed = 1;
};

void print_report(size_t refused_pool_count, const RepairReport& report) {
  const auto per_replica = [&](uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(report.lost_count);
  };
  fmt::print(
      "refused_pools={} affected_pools={} lost={} unplaced={} reduced={} evicted={} duration_s={:.2f} "
      "copy_time_over_bound={:.2f} per replica: "
      "calls={:.1f} rejected={:.3f} released={:.2f}\n",
      refused_pool_count, report.affected_pool_count, report.lost_count, report.unplaced_count, report.reduced_count,
      report.evicted_count, to_seconds(report.duration), report.copy_time_over_bound, per_replica(report.call_count),
      per_replica(report.rejected_count), per_replica(report.released_unused_count));
}

void run_storm(const Options& options) {
  Fleet fleet(options.seed);
  const auto targets = build_large_fleet(fleet, options.server_count, options.sold_fraction);
  ModelPools pools(fleet);
  const size_t refused_count = pools.create_pools(targets, 8).size();
  fmt::print("source_time_over_bound={:.2f} ", pools.estimate_source_time_over_bound());
  for (int index = 1; index <= 30; ++index) fleet.add_server(kLargeFleetArrival, fmt::format("rack-{}", index));
  if (options.policy == "uniform") fleet.set_sampling_policy(SamplingPolicy::kUniform);
  if (options.policy == "weighted") fleet.set_sampling_policy(SamplingPolicy::kWeighted);
  if (options.policy == "emptiest") fleet.set_sampling_policy(SamplingPolicy::kEmptiestFirst);
  print_report(refused_count, pools.repair_rack("rack-0", options.policy == "binding"));
}

// The bound is the optimum of the linear program that keeps only the two fleet-wide constraints. The program with a
// constraint per server and rack cannot have a higher one.
void run_packing(const Options& options) {
  Fleet fleet(options.seed);
  const auto targets = build_large_fleet(fleet, options.server_count, 1);
  ModelPools pools(fleet);
  std::optional<double> first_refusal_fraction;
  for (const proto::PoolTarget& target : targets) {
    if (!pools.create_pools({target}, 1).empty() && !first_refusal_fraction)
      first_refusal_fraction = get_utilization(fleet.get_totals());
  }
  fmt::print("fraction of the LP bound: at_first_refusal={:.4f} at_end={:.4f}\n", first_refusal_fraction.value_or(1),
             get_utilization(fleet.get_totals()));
}

void run_shapes(const Options& options) {
  Fleet fleet(options.seed);
  const auto targets = build_mismatched_fleet(fleet, options.server_count, options.sold_fraction);
  const TimePoint start_time = fleet.get_simulation().get_time();
  ModelPools pools(fleet);
  const auto middle = targets.begin() + std::ssize(targets) / 2;
  size_t refused_count = pools.create_pools({targets.begin(), middle}, 8).size();
  fmt::print("halfway: max_iops_utilization={:.3f} end: ", fleet.get_max_iops_utilization());
  refused_count += pools.create_pools({middle, targets.end()}, 8).size();
  fmt::print("refused_pools={} of {} moved_fraction={:.3f} creation_s={:.1f}\n", refused_count, targets.size(),
             static_cast<double>(pools.get_evicted_bytes()) / static_cast<double>(fleet.get_totals().granted_bytes()),
             to_seconds(fleet.get_simulation().get_time() - start_time));
}

void run_scenario(const Options& options) {
  const bool is_rack_failure = options.experiment == "rack_failure";
  Fleet fleet(options.seed);
  const auto targets = is_rack_failure ? build_rack_failure_fleet(fleet) : build_busy_repair_fleet(fleet);
  ModelPools pools(fleet);
  const size_t refused_count = pools.create_pools(targets, 8).size();
  fmt::print("max_iops_utilization={:.3f} ", fleet.get_max_iops_utilization());
  // Three servers arrive and one drains.
  for (int index = 0; is_rack_failure && index < 2; ++index) fleet.add_server(kRackFailureArrival, "rack-5");
  print_report(refused_count, pools.repair_rack(is_rack_failure ? "rack-2" : "rack-4"));
}

}  // namespace
}  // namespace fedpool::market

int main(int argc, char** argv) {
  using namespace fedpool::market;
  Options options;
  CLI::App app("Measures placement and repair by the market in simulated time.");
  const std::map<std::string, void (*)(const Options&)> experiments{{"storm", run_storm},
                                                                    {"packing", run_packing},
                                                                    {"shapes", run_shapes},
                                                                    {"rack_failure", run_scenario},
                                                                    {"busy_repair", run_scenario}};
  app.add_option("experiment", options.experiment)->required()->check(CLI::IsMember(experiments));
  app.add_option("--policy", options.policy)
      ->check(CLI::IsMember({"default", "uniform", "weighted", "emptiest", "binding"}));
  app.add_option("--servers", options.server_count)->check(CLI::Range(30, 100000));
  app.add_option("--sold-fraction", options.sold_fraction)->check(CLI::Range(0.01, 1.0));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  experiments.at(options.experiment)(options);
}
