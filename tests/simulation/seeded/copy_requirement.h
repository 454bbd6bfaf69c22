#pragma once

#include <set>
#include <vector>

#include "simulation/runtime/simulation.h"

namespace fedpool::simulation {

// The number of racks in which the operator may expect the writes of one pool, from the operator's view alone. A lower
// copy count applies from its request, and a higher one from the first report that the pool is healthy with it.
class CopyRequirement {
 public:
  CopyRequirement(const Simulation& simulation, size_t copy_count)
      : simulation_(simulation), requested_count_(copy_count), changes_{{TimePoint::min(), copy_count}} {}

  void record_request(size_t copy_count);
  // Without this call, the request may take effect at any later time.
  void record_confirmation(size_t copy_count) { unconfirmed_counts_.erase(unconfirmed_counts_.find(copy_count)); }
  void record_healthy_report(size_t copy_count);

  [[nodiscard]] size_t get_count() const { return changes_.back().copy_count; }
  [[nodiscard]] size_t get_min_count_since(TimePoint time) const;
  [[nodiscard]] bool is_raise_pending() const { return get_count() < requested_count_; }

 private:
  struct Change {
    TimePoint time;
    size_t copy_count;
  };

  const Simulation& simulation_;
  size_t requested_count_;
  std::multiset<size_t> unconfirmed_counts_;
  std::vector<Change> changes_;
};

}  // namespace fedpool::simulation
