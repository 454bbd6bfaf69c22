// Measures the processor time of the manager of one pool with thousands of shards. Time, network and disks are
// simulated; the processor time is real.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <numeric>

#include "runtime/parallel.h"
#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {
namespace {

constexpr size_t kRackCount = 6;
constexpr uint64_t kDeviceBytes = 72 * kGiB;
// The same share of each server as 40 TB take of 120 servers with 1.5 TB.
constexpr uint64_t kPoolBytesPerServer = 16 * kGiB;

Duration get_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class WidePool {
 public:
  explicit WidePool(size_t server_count)
      : cluster_({.rack_count = kRackCount,
                  .servers_per_rack = server_count / kRackCount,
                  .hardware = {.device_bytes = kDeviceBytes}}),
        pool_id_(cluster_.create_pool({.capacity_bytes = server_count * kPoolBytesPerServer, .volume_bytes = 0})),
        manager_(*cluster_.find_manager(pool_id_)) {
    fmt::print("server_count={} shard_count={}\n", server_count, cluster_.get_pool_status(pool_id_).shard_count());
    cluster_.advance_time(30s);
  }

  void measure_phases() {
    fmt::print("{:<16}{:>12}{:>10}{:>10}{:>16}{:>16}\n", "phase", "simulated_s", "cpu_ms", "steps", "steps_over_1ms",
               "longest_step_ms");
    const std::vector<SimulatedServer*> rack =
        cluster_.list_rack_servers(manager_.get_rack() == "rack-0" ? "rack-1" : "rack-0");
    measure_phase("idle", 30s, [] {});
    measure_phase("10 volumes", 5s, [&] {
      for (int index = 0; index < 10; ++index) {
        check_status(
            cluster_.run_task(cluster_.get_admin().create_volume("db", fmt::format("disk-{}", index), kMiB)).status());
      }
    });
    measure_phase("200 at once", 0s, [&] {
      constexpr size_t kVolumeCount = 200;
      const auto create_volume = [&](size_t index) -> Task<> {
        check_status((co_await cluster_.get_admin().create_volume("db", fmt::format("vm-{}", index), kMiB)).status());
      };
      cluster_.run_task(run_in_parallel(cluster_.get_admin_process(), kVolumeCount, kVolumeCount, create_volume));
    });
    measure_phase("10 statuses", 5s, [&] {
      for (int index = 0; index < 10; ++index)
        check_status(cluster_.run_task(cluster_.get_admin().get_pool("db")).status());
    });
    measure_phase("restart", 5s, [&] {
      rack[0]->crash();
      rack[0]->start();
    });
    measure_phase("drain", 5s,
                  [&] { check_status(cluster_.run_task(cluster_.get_admin().set_drain(rack[0]->get_name(), true))); });
    measure_phase("silent rack", 5s, [&] {
      for (SimulatedServer* server : rack) server->pause();
    });
  }

 private:
  static void check_status(const Status& status) { FEDPOOL_CHECK(status.ok(), "{}", status.ToString()); }

  // The phase lasts for `min_duration` after `start_phase`, and until the pool has converged.
  void measure_phase(std::string_view name, Duration min_duration, absl::FunctionRef<void()> start_phase) {
    Simulation& simulation = cluster_.get_simulation();
    const TimePoint start_time = simulation.get_time();
    std::vector<Duration> steps = {0s};
    Duration step_start_time = get_thread_time();
    simulation.set_step_observer([&](const SimulatedProcess& process) {
      const Duration previous_time = std::exchange(step_start_time, get_thread_time());
      if (&process == &manager_.get_process()) steps.push_back(step_start_time - previous_time);
    });
    start_phase();
    cluster_.advance_time(min_duration);
    while (!cluster_.is_pool_converged(pool_id_)) {
      FEDPOOL_CHECK(simulation.get_time() < start_time + 10min, "the pool does not converge in phase '{}'", name);
      step_start_time = get_thread_time();
      cluster_.advance_time(500ms);
    }
    simulation.set_step_observer({});
    FEDPOOL_CHECK(cluster_.find_manager(pool_id_) == &manager_, "the manager has changed in phase '{}'", name);
    fmt::print("{:<16}{:>12.1f}{:>10}{:>10}{:>16}{:>16.1f}\n", name, to_seconds(simulation.get_time() - start_time),
               std::reduce(steps.begin(), steps.end()) / 1ms, steps.size() - 1,
               std::ranges::count_if(steps, [](Duration step) { return step > 1ms; }),
               1e3 * to_seconds(std::ranges::max(steps)));
  }

  SimulatedCluster cluster_;
  PoolId pool_id_;
  SimulatedServer& manager_;
};

}  // namespace
}  // namespace fedpool::simulation

int main(int argc, char** argv) {
  CLI::App app("Measures the manager of one wide pool in a simulated fleet.");
  size_t server_count = 120;
  app.add_option("--servers", server_count, "The number of servers, in 6 racks")->check(CLI::Range(12, 720));
  CLI11_PARSE(app, argc, argv);
  fedpool::simulation::WidePool(server_count).measure_phases();
}
