#include "client/volume/recent_writers.h"

#include <algorithm>

namespace fedpool::client {
namespace {

constexpr size_t kMaxEntryCount = 64;

}  // namespace

bool RecentWriters::record_write(const RequestOrigin& origin, BlockRange blocks) {
  has_several_origins_ |= !entries_.empty() && entries_.back().origin != &origin;
  const bool has_conflict = std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.origin != &origin && entry.blocks.overlaps(blocks); });
  if (has_conflict) entries_.clear();
  if (entries_.size() < (has_several_origins_ ? kMaxEntryCount : 1)) {
    entries_.push_back({&origin, blocks});
  } else {
    Entry& last = entries_.back();
    last.blocks = {std::min(last.blocks.begin, blocks.begin), std::max(last.blocks.end, blocks.end)};
    if (last.origin != &origin) last.origin = nullptr;
  }
  return has_conflict;
}

}  // namespace fedpool::client
