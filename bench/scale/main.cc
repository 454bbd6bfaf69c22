#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/log.h"
#include "scenarios.h"

int main(int argc, char** argv) {
  namespace scale = fedpool::scale;
  scale::FleetOptions options;
  int idle_delay_seconds = 100;
  int churn_seconds = 0;
  uint32_t churn_speedup = 1;
  bool fails_rack = true;
  bool restarts_fleet = false;
  bool pauses_manager = false;
  bool ignores_targets = false;
  CLI::App app("Runs the production control plane on a simulated fleet, with data modelled by its size");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 1024));
  app.add_option("--servers", options.server_count)->check(CLI::Range(100, 1'000'000));
  app.add_option("--rack-size", options.rack_size)->check(CLI::Range(1, 4096));
  app.add_option("--sold", options.sold_fraction, "Sold fraction of capacity and IOPS")->check(CLI::Range(0.01, 0.95));
  app.add_flag("--uniform-racks", options.has_uniform_racks, "One hardware generation per rack");
  app.add_option("--host-cores", options.host_core_count,
                 fmt::format("Cores that {} servers share; 0 for no limit", scale::kServersPerHost))
      ->check(CLI::NonNegativeNumber);
  app.add_option("--uplink-gbit-s", options.uplink_gbit_s,
                 "The rate that tenants leave on each rack's uplink; 0 for no limit. Adds messages to the first server")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--idle-delay-seconds", idle_delay_seconds,
                 "From the creation of the pools to the second idle measurement")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--cold-start", restarts_fleet, "Restart every server at once, and attach every pool");
  app.add_flag("!--no-rack-failure", fails_rack);
  app.add_flag("--manager-pause", pauses_manager, "Pause a manager halfway through a 2 TB move");
  app.add_option("--churn-seconds", churn_seconds, "Duration of 30 server events an hour")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--churn-speedup", churn_speedup, "Factor that shortens the copies and the gaps between events")
      ->check(CLI::Range(1, 10));
  app.add_flag("--no-targets", ignores_targets, "Fail only on a violation, not on a missed target");
  app.callback([&] {
    if (options.server_count < 5 * options.rack_size)
      throw CLI::ValidationError("--servers must fill at least 5 racks of --rack-size");
  });
  CLI11_PARSE(app, argc, argv);

  fedpool::set_log_level(fedpool::LogLevel::kOff);
  const auto start_time = std::chrono::steady_clock::now();
  scale::Fleet fleet(options);
  scale::Report report;
  scale::run_setup(fleet, std::chrono::seconds(idle_delay_seconds), report);
  if (fails_rack) scale::run_rack_failure(fleet, report);
  if (pauses_manager) scale::run_manager_pause(fleet, report);
  if (churn_seconds > 0) scale::run_churn(fleet, std::chrono::seconds(churn_seconds), churn_speedup, report);
  if (restarts_fleet) scale::run_cold_start(fleet, report);
  report.add_figure("simulated_s", fedpool::to_seconds(fleet.get_simulation().get_time().time_since_epoch()));
  report.add_figure("wall_s", fedpool::to_seconds(std::chrono::steady_clock::now() - start_time));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  report.add_figure("peak_memory_gib", static_cast<double>(usage.ru_maxrss) / fedpool::kMiB);
  const bool has_passed = report.print_summary(ignores_targets);
  std::fflush(stdout);
  std::_Exit(has_passed ? 0 : 1);  // Destroying a large fleet would take a minute.
}
