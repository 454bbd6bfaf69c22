#include "nbd/first_extent_finder.h"

#include <algorithm>
#include <span>

#include "base/units.h"

namespace fedpool::nbd {
namespace {

using client::AllocationExtent;

// Reading a smaller hole takes less time than the requests that would skip it.
constexpr uint64_t kMinLargeHoleBytes = kMiB;
constexpr size_t kMinMergedExtentCount = 64;
constexpr size_t kMaxBoundaryCount = 16384;

// Replaces each run of at least kMinMergedExtentCount extents without a large hole by one data extent.
std::vector<AllocationExtent> merge_fragmented_runs(std::span<const AllocationExtent> extents) {
  const auto is_large_hole = [](const AllocationExtent& extent) {
    return extent.is_zero && extent.length >= kMinLargeHoleBytes;
  };
  std::vector<AllocationExtent> merged;
  while (!extents.empty()) {
    const auto run = extents.first(std::max<size_t>(1, std::ranges::find_if(extents, is_large_hole) - extents.begin()));
    extents = extents.subspan(run.size());
    if (run.size() < kMinMergedExtentCount) {
      merged.insert(merged.end(), run.begin(), run.end());
      continue;
    }
    merged.emplace_back();
    for (const AllocationExtent& extent : run) merged.back().length += extent.length;
  }
  return merged;
}

}  // namespace

Task<Result<AllocationExtent>> FirstExtentFinder::find_first_extent(uint64_t offset, uint64_t length) {
  const auto boundary = std::ranges::upper_bound(boundary_offsets_, offset);
  const bool has_hint = boundary != boundary_offsets_.begin() && boundary != boundary_offsets_.end();
  if (has_hint) {
    length = std::min(length, *boundary - offset);
    // The next walk starts without hints, which would split the extents that have grown since.
    if (offset + length == boundary_offsets_.back()) boundary_offsets_.clear();
  }
  const Result<std::vector<AllocationExtent>> allocation = co_await volume_.get_allocation(offset, length);
  if (!allocation.ok()) co_return allocation.status();
  const std::vector<AllocationExtent> extents = merge_fragmented_runs(*allocation);
  if (!has_hint) {
    // The last extent may continue beyond the range.
    boundary_offsets_.resize(std::min(extents.size() - 1, kMaxBoundaryCount));
    for (size_t index = 0; index < boundary_offsets_.size(); ++index) {
      offset += extents[index].length;
      boundary_offsets_[index] = offset;
    }
  }
  co_return extents.front();
}

}  // namespace fedpool::nbd
