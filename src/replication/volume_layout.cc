#include "replication/volume_layout.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <iterator>

#include "replication/control_block.h"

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

std::optional<proto::VolumeLayout> find_addressable_prefix(const proto::VolumeLayout& volume) {
  const uint64_t stripe_blocks = volume.stripe_blocks();
  if (stripe_blocks == 0 || volume.size_bytes() <= kAllBlocks.end * kBlockBytes) return std::nullopt;
  absl::flat_hash_map<uint32_t, uint64_t> row_counts_by_shard;
  uint64_t stripe_count = 0;
  for (int segment_index = 0; segment_index < volume.segments_size(); ++segment_index) {
    const std::vector<uint32_t> indices = list_shard_indices(volume.segments(segment_index));
    const uint64_t row_count = volume.segments(segment_index).row_count();
    uint64_t used_row_count = 0;
    for (const uint32_t index : indices) {
      used_row_count = std::max(used_row_count, row_counts_by_shard[index]);
      row_counts_by_shard[index] += row_count;
    }
    if (row_count <= kAllBlocks.end / stripe_blocks - used_row_count) {
      stripe_count += row_count * indices.size();
      continue;
    }
    const uint64_t kept_row_count = std::max(kControlBlockIndex / stripe_blocks, used_row_count) - used_row_count;
    proto::VolumeLayout prefix = volume;
    prefix.mutable_segments(segment_index)->set_row_count(kept_row_count);
    prefix.mutable_segments()->erase(prefix.segments().begin() + segment_index + (kept_row_count > 0 ? 1 : 0),
                                     prefix.segments().end());
    prefix.set_size_bytes((stripe_count + kept_row_count * indices.size()) * stripe_blocks * kBlockBytes);
    return prefix;
  }
  return std::nullopt;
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
