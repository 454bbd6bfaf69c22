#include "replication/volume_layout.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <iterator>

namespace fedpool::replication {

std::vector<uint32_t> list_shard_indices(const proto::VolumeSegment& segment) {
  const std::string& bitmap = segment.shard_bitmap();
  std::vector<uint32_t> indices(segment.shard_indices().begin(), segment.shard_indices().end());
  indices.reserve(bitmap.size() * CHAR_BIT);
  for (uint32_t byte_index = 0; byte_index < bitmap.size(); ++byte_index) {
    for (unsigned bits = static_cast<uint8_t>(bitmap[byte_index]); bits != 0; bits &= bits - 1)
      indices.push_back(byte_index * CHAR_BIT + std::countr_zero(bits));
  }
  return indices;
}

std::vector<uint32_t> list_volume_shards(const proto::VolumeLayout& volume) {
  std::vector<uint32_t> indices;
  for (const proto::VolumeSegment& segment : volume.segments())
    std::ranges::copy(list_shard_indices(segment), std::back_inserter(indices));
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  return indices;
}

bool has_unexpired_snapshot(const proto::VolumeLayout& volume) {
  return std::ranges::any_of(volume.snapshots(), [](const proto::VolumeSnapshot& snapshot) {
    return snapshot.state() != proto::VolumeSnapshot::EXPIRED;
  });
}

void compact_volume(proto::VolumeLayout& volume) {
  for (proto::VolumeSegment& segment : *volume.mutable_segments()) {
    const auto& indices = segment.shard_indices();
    if (indices.empty() || std::adjacent_find(indices.begin(), indices.end(), std::greater_equal()) != indices.end())
      continue;
    std::string bitmap(*indices.rbegin() / CHAR_BIT + 1, '\0');
    if (std::ssize(bitmap) >= indices.size()) continue;
    for (const uint32_t index : indices) {
      bitmap[index / CHAR_BIT] = static_cast<char>(bitmap[index / CHAR_BIT] | 1 << (index % CHAR_BIT));
    }
    // A new message, because a cleared field keeps its memory.
    proto::VolumeSegment compacted;
    compacted.set_row_count(segment.row_count());
    compacted.set_shard_bitmap(std::move(bitmap));
    segment = std::move(compacted);
  }
}

}  // namespace fedpool::replication
