#include "client/volume/recent_writers.h"

#include <algorithm>

namespace fedpool::client {
namespace {

// Only the first entry of an origin may exceed this, up to as many again.
constexpr size_t kMaxEntryCount = 64;

}  // namespace

bool RecentWriters::record_write(const RequestOrigin& origin, BlockRange blocks) {
  has_several_origins_ |= !entries_.empty() && entries_.back().origin_id != origin.get_id();
  const bool has_conflict = std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.origin_id != origin.get_id() && entry.blocks.overlaps(blocks);
  });
  if (has_conflict) entries_.clear();
  if (entries_.size() < (has_several_origins_ ? kMaxEntryCount : 1)) {
    entries_.push_back({origin.get_id(), blocks});
  } else {
    const auto get_distance = [&](const Entry& entry) {
      const uint64_t end = std::min(entry.blocks.end, blocks.end);
      return std::pair(entry.origin_id != origin.get_id(), std::max({entry.blocks.begin, blocks.begin, end}) - end);
    };
    Entry& nearest = *std::ranges::min_element(entries_, {}, get_distance);
    if (nearest.origin_id != origin.get_id() && entries_.size() < 2 * kMaxEntryCount) {
      entries_.push_back({origin.get_id(), blocks});
    } else {
      nearest.blocks = {std::min(nearest.blocks.begin, blocks.begin), std::max(nearest.blocks.end, blocks.end)};
      if (nearest.origin_id != origin.get_id()) nearest.origin_id = 0;
    }
  }
  return has_conflict;
}

}  // namespace fedpool::client
