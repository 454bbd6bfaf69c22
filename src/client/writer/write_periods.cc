#include "client/writer/write_periods.h"

#include <algorithm>
#include <ranges>

namespace fedpool::client {
namespace {

constexpr Duration kPeriodDuration = 500ms;
// Beyond this, the two oldest periods are joined.
constexpr size_t kMaxPeriodCount = 8;

SuspectVersions join_versions(SuspectVersions first, SuspectVersions second) {
  return {std::min(first.after, second.after), first.includes_unwritten || second.includes_unwritten};
}

}  // namespace

void WritePeriods::add_writes(TimePoint time, SuspectVersions versions, uint64_t fence_number) {
  if (fence_number == 0 && !periods_.empty() && time < start_time_ + kPeriodDuration) {
    periods_.back() = {time, join_versions(periods_.back().versions, versions)};
    return;
  }
  if (periods_.size() == kMaxPeriodCount) {
    periods_[1].versions = join_versions(periods_[0].versions, periods_[1].versions);
    periods_.erase(periods_.begin());
  }
  start_time_ = time;
  periods_.push_back({time, versions, fence_number});
}

void WritePeriods::find_suspects(const RequestOrigin& origin, uint64_t fence_number,
                                 std::optional<SuspectVersions>& versions) const {
  for (const Period& period : periods_ | std::views::reverse) {
    if (!origin.is_abandoned(std::max(fence_number, period.fence_number), period.end_time)) return;
    versions = join_versions(versions.value_or(period.versions), period.versions);
  }
}

}  // namespace fedpool::client
