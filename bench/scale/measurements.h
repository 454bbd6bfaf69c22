#pragma once

#include "fleet.h"

namespace fedpool::scale {

// Collects the figures of a run.
class Report {
 public:
  void add_figure(const std::string& name, double value);
  void add_target(const std::string& name, double value, double limit);
  // A violation fails the run even if targets are ignored.
  void add_violation(const std::string& description);
  // Adds NAME_mean and NAME_max.
  void add_distribution(const std::string& name, const std::vector<double>& values);

  // Prints one NAME=VALUE line per figure, then the misses. Returns whether the run has passed.
  [[nodiscard]] bool print_summary(bool ignores_targets) const;

 private:
  std::vector<std::string> figures_;
  std::vector<std::string> misses_;
  std::vector<std::string> violations_;
};

// Measures the rates of messages, bytes and host time of each server, from construction.
class CostMeter {
 public:
  explicit CostMeter(Fleet& fleet);
  void report_costs(const std::string& prefix, Report& report) const;

 private:
  Fleet& fleet_;
  TimePoint start_time_;
  std::vector<NodeCounters> start_counters_;
};

// Reports the sold fractions, the spread of the pools, their copysets and the resulting chance of data loss.
void report_placement(Fleet& fleet, const PoolViews& pools, Report& report);

// Reports a violation for each server whose grants exceed its device.
void check_ledgers(Fleet& fleet, Report& report);

// Returns the sums of the counters' increases from `before` to `after`, and the highest max_repair_grant_ms.
proto::PoolCounters subtract_counters(const PoolViews& after, const PoolViews& before);

}  // namespace fedpool::scale
