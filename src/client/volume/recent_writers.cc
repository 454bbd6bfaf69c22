#include "client/volume/recent_writers.h"

#include <algorithm>
#include <utility>

namespace fedpool::client {
namespace {

// Only the first entry of an origin may exceed this, up to as many again.
constexpr size_t kMaxEntryCount = 64;
// An origin that writes this often in a row is probably the only one again.
constexpr size_t kLongRunLength = 128;

}  // namespace

// A single entry costs each write less, but a second origin conflicts with it sooner.
void RecentWriters::maybe_join_entries() {
  if (std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.origin_id != last_origin_id_; })) return;
  BlockRange& joined = entries_.front().blocks;
  for (const Entry& entry : entries_) {
    joined = {std::min(joined.begin, entry.blocks.begin), std::max(joined.end, entry.blocks.end)};
  }
  entries_.resize(1);
  has_several_origins_ = false;
}

bool RecentWriters::record_write(const RequestOrigin& origin, BlockRange blocks) {
  run_length_ = std::exchange(last_origin_id_, origin.get_id()) == origin.get_id() ? run_length_ + 1 : 1;
  if (run_length_ % kLongRunLength == 0) maybe_join_entries();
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
