// Usage: nbd_load WORKLOAD_JSON
// Writes the working set, prints "ready", waits for a line on standard input, runs the workload, prints its result as
// one JSON object, waits again, reconnects, reads the working set and prints the final result. harness/load.py drives
// this program. SIGUSR1 ends the workload early.

#include <algorithm>
#include <chrono>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "nbd_load/load_generator.h"

namespace fedpool::nbd_load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, uri, seed, working_set_mib, aging_pass_count, duration_s, request_rate,
                                   read_percent, zipf_theta, hot_fraction, connection_count, p99_ms, burst_period_s,
                                   burst_duty, idle_fraction, block_sizes, max_in_flight_count, is_sparse,
                                   first_sparse_block, is_scattered, read_back_timeout_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Window, request_count, on_time_count, success_count)

namespace {

std::atomic<bool> is_workload_stopped = false;

// Returns false if the runner has exited.
bool wait_for_runner(const std::string& line) {
  std::cout << line << '\n' << std::flush;
  return std::cin.get() != EOF;
}

double get_p99_ms(std::vector<float> latencies_s) {
  std::ranges::sort(latencies_s);
  return latencies_s.empty() ? 0 : latencies_s[latencies_s.size() * 99 / 100] * 1e3;
}

nlohmann::json make_result(const LoadGenerator& generator, bool is_readable) {
  const LoadStatistics& statistics = generator.get_statistics();
  return {{"violation_count", generator.get_violation_count()},
          {"read_error_count", statistics.reads.error_count},
          {"write_error_count", statistics.writes.error_count},
          {"is_readable", is_readable},
          {"max_read_latency_ms", statistics.reads.max_latency_s * 1e3},
          {"max_write_latency_ms", statistics.writes.max_latency_s * 1e3},
          {"read_p99_ms", get_p99_ms(statistics.reads.latencies_s)},
          {"write_p99_ms", get_p99_ms(statistics.writes.latencies_s)},
          {"completed_io_units", statistics.completed_io_units},
          {"last_acknowledged_write_start_s", statistics.last_acknowledged_write_start_s},
          {"windows", statistics.windows},
          {"latency_histograms", statistics.latency_histograms}};
}

// Returns the seconds until the export has served a read, or timeout_s.
double wait_for_export(LoadGenerator& generator, double timeout_s) {
  const auto start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  };
  while (get_elapsed_s() < timeout_s && !(generator.open_connections() && generator.probe_export())) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  return get_elapsed_s();
}

bool run_phases(const Workload& workload) {
  std::signal(SIGUSR1, [](int) { is_workload_stopped = true; });
  LoadGenerator generator(workload);
  if (!generator.open_connections() || !generator.write_working_set() || !wait_for_runner("ready")) return false;
  generator.run_workload(is_workload_stopped);
  if (!wait_for_runner(make_result(generator, false).dump())) return false;
  const double first_read_s = wait_for_export(generator, workload.read_back_timeout_s);
  const bool is_readable = generator.open_connections() && generator.read_working_set();
  nlohmann::json result = make_result(generator, is_readable);
  result["first_read_s"] = first_read_s;
  std::cout << result << '\n';
  return true;
}

}  // namespace
}  // namespace fedpool::nbd_load

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: nbd_load WORKLOAD_JSON\n";
    return 2;
  }
  return fedpool::nbd_load::run_phases(nlohmann::json::parse(argv[1])) ? 0 : 1;
}
