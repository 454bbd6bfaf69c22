#pragma once

#include <nlohmann/json.hpp>

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// The object "environment" of a scenario file.
struct EnvironmentOptions {
  // What the servers and the gateway of one rack share. Zero is unlimited.
  double link_mbit_s = 0;
  bool declares_link_rate = true;  // As --link-rate.
  size_t core_count = 0;
  // This fraction of the packets is up to jitter_ms late.
  double jitter_fraction = 0;
  double jitter_ms = 0;
  // Each process is suspended for this fraction of the time, for stall_ms on average.
  double stall_fraction = 0;
  double stall_ms = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EnvironmentOptions, link_mbit_s, declares_link_rate, core_count,
                                                jitter_fraction, jitter_ms, stall_fraction, stall_ms)

// Cumulative, over all running servers and gateways.
struct ResourceUsage {
  double device_units = 0;
  double byte_count = 0;
  double segment_count = 0;
  double processor_us = 0;
};

// The links, processors and jitter of a scenario. Gateway i is in rack i.
class Environment {
 public:
  Environment(SimulatedCluster& cluster, const EnvironmentOptions& options);

  // For a process that is added later.
  void attach_process(SimulatedProcess& process, const std::string& rack);
  [[nodiscard]] ResourceUsage get_usage() const;
  // Returns the seconds for which each rack's link has been sending and receiving since the previous call.
  std::string describe_links();

 private:
  SimulatedCluster& cluster_;
  EnvironmentOptions options_;
  std::map<std::string, SharedLink> link_by_rack_;
  std::map<const LinkQueue*, uint64_t> described_byte_counts_;
  std::map<std::string, SharedProcessors> processors_by_rack_;
};

}  // namespace fedpool::simulation
