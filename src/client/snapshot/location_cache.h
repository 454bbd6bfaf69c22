#pragma once

#include <map>
#include <optional>

#include "client/history/slot_search.h"

namespace fedpool::client {

// Remembers where some blocks of one snapshot were found, which saves their probes. An entry may be outdated, but is
// never wrong: one address and version always have the same contents.
class LocationCache {
 public:
  // Returns nullopt unless every block of `blocks` is known.
  [[nodiscard]] std::optional<Locations> find_locations(uint32_t shard_index, BlockRange blocks) const;
  // Ignores holes and unreadable entries.
  void add_locations(uint32_t shard_index, const Locations& locations);
  // May forget neighbouring blocks too.
  void erase_blocks(uint32_t shard_index, BlockRange blocks);

 private:
  // About 6 MiB.
  static constexpr size_t kMaxLocationCount = 65536;

  std::map<std::pair<uint32_t, uint64_t>, Location> locations_;  // By shard index and blocks.end. Disjoint.
};

}  // namespace fedpool::client
