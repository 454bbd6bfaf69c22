#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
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
  size_t snapshot_count = 0;
  size_t failed_snapshot_count = 0;
};

// Returns the name of a pool's volume, as tools/scenario/spec.py does.
std::string get_volume_name(size_t volume_index);

size_t count_volumes(const nlohmann::json& specification);

// The open-loop load on one volume of a "pools" entry of a scenario file. It writes incompressible data.
class Tenant {
 public:
  // The volumes of a pool share `results`, which must outlive the tenant.
  Tenant(SimulatedGateway& gateway, std::string pool_name, size_t volume_index, nlohmann::json specification,
         TenantResults& results);

  Task<> prefill_volume();
  void start_load(Duration duration);
  // Creates a snapshot now, and then `advance` before the end of each `interval`. Keeps the latest two.
  void start_snapshots(admin::AdminClient& admin, Duration advance, Duration interval);
  void stop_load() { is_stopped_ = true; }

 private:
  Task<> generate_requests(Duration duration);
  Task<> rotate_snapshots(admin::AdminClient& admin, Duration advance, Duration interval);
  Task<> run_request(TimePoint start_time, bool is_read, uint64_t offset, uint64_t length, TenantWindow& window);

  SimulatedGateway& gateway_;
  Runtime& runtime_;
  std::string pool_name_;
  std::string volume_name_;
  nlohmann::json specification_;
  size_t volume_index_;
  uint64_t volume_count_;
  uint64_t working_set_bytes_;
  Duration p99_;
  client::Volume* volume_ = nullptr;
  TenantConnection connection_;
  bool is_stopped_ = false;
  size_t in_flight_count_ = 0;
  TenantResults& results_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation
