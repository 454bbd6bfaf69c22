#include "pool/state/volume_allocation.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <numeric>

#include "base/check.h"
#include "base/test_hooks.h"
#include "base/units.h"
#include "replication/control_block.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

using replication::list_shard_indices;

constexpr uint64_t kMinStripeBytes = 64 * kKiB;
constexpr uint64_t kMaxStripeBytes = kMiB;
constexpr uint64_t kPreferredRowCount = 400;
constexpr uint64_t kMinStripesPerShard = 4;

uint64_t count_stripes(const proto::VolumeLayout& volume) {
  uint64_t stripe_count = 0;
  for (const auto& segment : volume.segments())
    stripe_count += segment.row_count() * list_shard_indices(segment).size();
  return stripe_count;
}

uint32_t get_last_shard_index(const proto::VolumeLayout& volume) {
  const proto::VolumeSegment& segment = *volume.segments().rbegin();
  if (!segment.shard_indices().empty()) return *segment.shard_indices().rbegin();
  const size_t byte_index = segment.shard_bitmap().find_last_not_of('\0');
  return byte_index * CHAR_BIT + std::bit_width(static_cast<uint8_t>(segment.shard_bitmap()[byte_index])) - 1;
}

uint64_t get_unused_stripe_bytes(const proto::VolumeLayout& volume) {
  return round_up(volume.size_bytes(), volume.stripe_blocks() * kBlockBytes) - volume.size_bytes();
}

// Returns up to `max_count` shards that have `min_bytes` free, preferring those with the most. Sorted.
std::vector<uint32_t> select_shards(const std::vector<uint64_t>& free_bytes, uint64_t min_bytes, uint64_t max_count) {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < free_bytes.size(); ++index) {
    if (free_bytes[index] >= min_bytes) indices.push_back(index);
  }
  if (indices.size() > max_count) {
    std::ranges::sort(indices, std::greater(), [&](uint32_t index) { return free_bytes[index]; });
    indices.resize(max_count);
    std::ranges::sort(indices);
  }
  return indices;
}

// Returns, by shard_index, the share of `stripe_count` in proportion to the stripes that fit, rounded down.
std::vector<uint64_t> divide_stripes(const std::vector<uint64_t>& free_bytes, uint64_t stripe_bytes,
                                     uint64_t stripe_count) {
  std::vector<uint64_t> row_counts;
  row_counts.reserve(free_bytes.size());
  for (const uint64_t bytes : free_bytes) row_counts.push_back(bytes / stripe_bytes);
  const uint64_t free_count = std::reduce(row_counts.begin(), row_counts.end());
  if (free_count <= stripe_count) return row_counts;
  for (uint64_t& row_count : row_counts)
    row_count = absl::Uint128Low64(absl::uint128(row_count) * stripe_count / free_count);
  return row_counts;
}

}  // namespace

uint64_t choose_stripe_bytes(uint64_t volume_bytes, uint64_t capacity_bytes, size_t shard_count) {
  const uint64_t min_bytes =
      std::clamp(capacity_bytes / shard_count / kMinStripesPerShard, kBlockBytes, kMinStripeBytes);
  return std::bit_floor(std::clamp(volume_bytes / shard_count / kPreferredRowCount, min_bytes, kMaxStripeBytes));
}

void grow_volume(proto::VolumeLayout& volume, uint64_t size_bytes, std::vector<uint64_t> free_bytes) {
  const uint64_t stripe_bytes = volume.stripe_blocks() * kBlockBytes;
  const auto take_bytes = [&](uint32_t index, uint64_t bytes) {
    free_bytes[index] -= std::min(free_bytes[index], bytes);
  };
  if (!volume.segments().empty()) take_bytes(get_last_shard_index(volume), get_unused_stripe_bytes(volume));
  uint64_t missing_count = divide_rounding_up(size_bytes, stripe_bytes) - count_stripes(volume);
  const auto add_segment = [&](const std::vector<uint32_t>& indices, uint64_t row_count) {
    if (indices.empty() || row_count == 0) return;
    for (const uint32_t index : indices) take_bytes(index, row_count * stripe_bytes);
    missing_count -= row_count * indices.size();
    proto::VolumeSegment& segment = *volume.add_segments();
    segment.set_row_count(row_count);
    segment.mutable_shard_indices()->Assign(indices.begin(), indices.end());
  };
  // One segment per distinct count would grow with the square of the shards. So the rows that all shards have come
  // first, and then one segment for each bit of the remaining counts.
  const std::vector<uint64_t> row_counts = divide_stripes(free_bytes, stripe_bytes, missing_count);
  const std::vector<uint32_t> used_indices = select_shards(row_counts, 1, SIZE_MAX);
  uint64_t common_count = UINT64_MAX;
  for (const uint32_t index : used_indices) common_count = std::min(common_count, row_counts[index]);
  add_segment(used_indices, common_count);
  for (uint64_t bit = std::bit_floor(std::ranges::max(row_counts)); bit > 0; bit /= 2) {
    std::vector<uint32_t> indices = used_indices;
    std::erase_if(indices, [&](uint32_t index) { return ((row_counts[index] - common_count) & bit) == 0; });
    add_segment(indices, bit);
  }
  while (missing_count > 0) {
    std::vector<uint32_t> indices = select_shards(free_bytes, stripe_bytes, missing_count);
    if (indices.empty()) {
      FEDPOOL_COVER("pool.fragmented_allocation");
      indices = select_shards(free_bytes, 1, missing_count);
    }
    FEDPOOL_CHECK(!indices.empty(), "no free space for missing_count={} stripes", missing_count);
    add_segment(indices, 1);
  }
  volume.set_size_bytes(size_bytes);
}

std::vector<uint64_t> limit_to_free_addresses(const proto::VolumeLayout& volume, std::vector<uint64_t> free_bytes) {
  constexpr uint64_t kMaxPartBytes = replication::kControlBlockIndex * kBlockBytes;
  static_assert(kMaxPartBytes % kMaxStripeBytes == 0, "no last stripe may cross the limit");
  std::vector<uint64_t> part_bytes(free_bytes.size());
  add_allocated_bytes(volume, part_bytes);
  for (size_t index = 0; index < free_bytes.size(); ++index) {
    free_bytes[index] = std::min(free_bytes[index], kMaxPartBytes - std::min(kMaxPartBytes, part_bytes[index]));
  }
  return free_bytes;
}

uint64_t compute_object_capacity(uint64_t object_count) {
  return (std::max<uint64_t>(object_count, 1) - 1) * kMinStripeBytes;
}

void add_allocated_bytes(const proto::VolumeLayout& volume, std::span<uint64_t> allocated_bytes) {
  const uint64_t stripe_bytes = volume.stripe_blocks() * kBlockBytes;
  // Only the last stripe can be partial, and it belongs to the last shard of the last segment.
  uint64_t remaining_bytes = volume.size_bytes();
  for (const proto::VolumeSegment& segment : volume.segments()) {
    for (const uint32_t index : list_shard_indices(segment)) {
      const uint64_t bytes = std::min(remaining_bytes, segment.row_count() * stripe_bytes);
      allocated_bytes[index] += bytes;
      remaining_bytes -= bytes;
    }
  }
}

void add_unused_stripe_bytes(const proto::VolumeLayout& volume, std::span<uint64_t> allocated_bytes) {
  allocated_bytes[get_last_shard_index(volume)] += get_unused_stripe_bytes(volume);
}

uint64_t count_shard_blocks(const proto::VolumeLayout& volume, uint32_t shard_index) {
  const uint64_t stripe_blocks = volume.stripe_blocks();
  uint64_t remaining_blocks = volume.size_bytes() / kBlockBytes;
  uint64_t block_count = 0;
  for (const proto::VolumeSegment& segment : volume.segments()) {
    const std::vector<uint32_t> indices = list_shard_indices(segment);
    const uint64_t row_blocks = stripe_blocks * indices.size();
    const uint64_t segment_blocks = std::min(remaining_blocks, segment.row_count() * row_blocks);
    remaining_blocks -= segment_blocks;
    const uint64_t row_offset = stripe_blocks * (std::ranges::find(indices, shard_index) - indices.begin());
    if (row_offset == row_blocks) continue;
    block_count += segment_blocks / row_blocks * stripe_blocks +
                   std::clamp(segment_blocks % row_blocks, row_offset, row_offset + stripe_blocks) - row_offset;
  }
  return block_count;
}

}  // namespace fedpool::pool
