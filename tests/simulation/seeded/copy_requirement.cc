#include "simulation/seeded/copy_requirement.h"

#include <algorithm>
#include <ranges>

namespace fedpool::simulation {

void CopyRequirement::record_request(size_t copy_count) {
  requested_count_ = copy_count;
  unconfirmed_counts_.insert(copy_count);
  if (copy_count < get_count()) changes_.push_back({simulation_.get_time(), copy_count});
}

void CopyRequirement::record_healthy_report(size_t copy_count) {
  if (copy_count != requested_count_) return;
  if (!unconfirmed_counts_.empty()) copy_count = std::min(copy_count, *unconfirmed_counts_.begin());
  if (copy_count > get_count()) changes_.push_back({simulation_.get_time(), copy_count});
}

size_t CopyRequirement::get_min_count_since(TimePoint time) const {
  size_t min_count = get_count();
  for (const Change& change : std::views::reverse(changes_)) {
    min_count = std::min(min_count, change.copy_count);
    if (change.time < time) break;
  }
  return min_count;
}

}  // namespace fedpool::simulation
