#pragma once

#include <nlohmann/json.hpp>

#include "simulation/cluster/simulated_gateway.h"

namespace fedpool::simulation {

inline constexpr Duration kWindowTime = 10s;

struct TenantWindow {
  uint64_t request_count = 0;
  uint64_t success_count = 0;
  uint64_t on_time_count = 0;

  [[nodiscard]] bool is_met() const {
    return success_count == request_count && 100 * on_time_count >= 99 * request_count;
  }
};

struct TenantResults {
  std::vector<TenantWindow> windows;
  std::vector<Duration> read_latencies;
  std::vector<Duration> write_latencies;
  double completed_units = 0;
};

// The open-loop load of one "pools" entry of a scenario file. It writes zeros, which a simulated disk does not store.
class Tenant {
 public:
  Tenant(SimulatedGateway& gateway, std::string pool_name, nlohmann::json specification);

  Task<> prefill_volume();
  void start_load(Duration duration);
  void stop_load() { is_stopped_ = true; }
  [[nodiscard]] const TenantResults& get_results() const { return results_; }

 private:
  Task<> generate_requests(Duration duration);
  Task<> run_request(TimePoint start_time, bool is_read, uint64_t offset, uint64_t length, TenantWindow& window);

  SimulatedGateway& gateway_;
  Runtime& runtime_;
  std::string pool_name_;
  nlohmann::json specification_;
  uint64_t working_set_bytes_;
  Duration p99_;
  client::Volume* volume_ = nullptr;
  TenantConnection connection_;
  bool is_stopped_ = false;
  size_t in_flight_count_ = 0;
  TenantResults results_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation
