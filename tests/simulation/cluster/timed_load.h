#pragma once

#include <functional>

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

struct LoadOptions {
  double write_fraction = 0.5;
  uint64_t request_bytes = kIoUnitBytes;
};

// Random requests of incompressible data to any number of volumes, and their latencies. No gateway may crash.
class TimedLoad {
 public:
  // Requests per second, given the time since the start.
  using RateFunction = std::function<double(Duration)>;

  explicit TimedLoad(SimulatedCluster& cluster, LoadOptions options = {}) : cluster_(cluster), options_(options) {}

  // Attaches the volume to the gateway.
  client::Volume& attach_volume(size_t gateway_index, const std::string& pool_name, const std::string& volume_name);
  // Poisson arrivals, of which at most `max_rate` per second. An arrival is dropped while `max_depth` are in flight.
  void start_open_loop(size_t gateway_index, client::Volume& volume, double max_rate, RateFunction get_rate = nullptr,
                       size_t max_depth = SIZE_MAX);
  void start_closed_loop(size_t gateway_index, client::Volume& volume, size_t depth);
  void stop_requests() { is_stopped_ = true; }

  // These cover the requests that have completed since the last clear_results().
  void clear_results() { latencies_.clear(); }
  [[nodiscard]] size_t get_request_count() const { return latencies_.size(); }
  [[nodiscard]] double get_p99_ms() const;
  [[nodiscard]] const Status& get_first_error() const { return first_error_; }

 private:
  Task<> run_request(SimulatedGateway& gateway, client::Volume& volume, std::shared_ptr<size_t> depth = nullptr);
  Task<> run_open_loop(SimulatedGateway& gateway, client::Volume& volume, double max_rate, RateFunction get_rate,
                       size_t max_depth);
  Task<> run_closed_loop(SimulatedGateway& gateway, client::Volume& volume);

  SimulatedCluster& cluster_;
  LoadOptions options_;
  TenantConnection connection_;
  bool is_stopped_ = false;
  std::vector<Duration> latencies_;
  Status first_error_;
  TaskScope tasks_;
};

}  // namespace fedpool::simulation
