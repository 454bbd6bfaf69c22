#include "nbd/change_lister.h"

#include <algorithm>
#include <ranges>

namespace fedpool::nbd {
namespace {

constexpr size_t kMaxKnownExtentCount = 32768;

}  // namespace

Task<Result<std::vector<ExtentDescriptor>>> ChangeLister::list_changes(uint64_t offset, uint32_t length,
                                                                       size_t max_count) {
  if (boundary_offsets_.empty() || offset < boundary_offsets_.front() || offset >= boundary_offsets_.back()) {
    const Result<std::vector<client::ChangeExtent>> extents =
        co_await snapshot_.get_changes(base_snapshot_id_, offset, length);
    if (!extents.ok()) co_return extents.status();
    is_first_changed_ = extents->front().is_changed;
    boundary_offsets_ = {offset};
    for (const client::ChangeExtent& extent : *extents | std::views::take(kMaxKnownExtentCount))
      boundary_offsets_.push_back(boundary_offsets_.back() + extent.length);
  }
  const uint64_t end = std::min(offset + length, boundary_offsets_.back());
  std::vector<ExtentDescriptor> descriptors;
  for (auto boundary = std::ranges::upper_bound(boundary_offsets_, offset);
       offset < end && descriptors.size() < max_count; ++boundary) {
    const bool is_changed = is_first_changed_ == ((boundary - boundary_offsets_.begin()) % 2 == 1);
    const uint64_t extent_end = std::min(end, *boundary);
    descriptors.push_back(
        {.length = static_cast<uint32_t>(extent_end - offset), .flags = is_changed ? kExtentDirty : 0});
    offset = extent_end;
  }
  co_return descriptors;
}

}  // namespace fedpool::nbd
