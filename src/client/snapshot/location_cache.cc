#include "client/snapshot/location_cache.h"

#include "base/test_hooks.h"

namespace fedpool::client {

std::optional<Locations> LocationCache::find_locations(uint32_t shard_index, BlockRange blocks) const {
  Locations found;
  for (auto entry = locations_.upper_bound({shard_index, blocks.begin}); !blocks.empty(); ++entry) {
    if (entry == locations_.end() || entry->first.first != shard_index || entry->second.blocks.begin > blocks.begin)
      return std::nullopt;
    found.emplace_back(entry->second).blocks = blocks.intersect(entry->second.blocks);
    blocks.begin = found.back().blocks.end;
  }
  return found;
}

void LocationCache::add_locations(uint32_t shard_index, const Locations& locations) {
  const size_t max_count = FEDPOOL_TEST_SWITCH("small_history_batches") ? 8 : kMaxLocationCount;
  for (const Location& location : locations) {
    if (location.kind == EntryKind::kHole || location.kind == EntryKind::kUnreadable) continue;
    erase_blocks(shard_index, location.blocks);
    if (locations_.size() >= max_count) {
      const auto next = locations_.upper_bound({shard_index, location.blocks.end});
      locations_.erase(next != locations_.end() ? next : locations_.begin());
    }
    locations_[{shard_index, location.blocks.end}] = location;
  }
}

void LocationCache::erase_blocks(uint32_t shard_index, BlockRange blocks) {
  auto entry = locations_.upper_bound({shard_index, blocks.begin});
  while (entry != locations_.end() && entry->first.first == shard_index && entry->second.blocks.begin < blocks.end)
    entry = locations_.erase(entry);
}

}  // namespace fedpool::client
