#include "client/volume/volume_map.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "base/units.h"
#include "replication/volume_layout.h"
#include "store/block_store.h"

namespace fedpool::client {

Result<VolumeMap> VolumeMap::create(const proto::VolumeLayout& full_layout) {
  const std::optional<proto::VolumeLayout> prefix = replication::find_addressable_prefix(full_layout);
  // A clone needs an address for each block of its source.
  const bool uses_prefix = prefix && prefix->size_bytes() >= full_layout.source().size_bytes();
  const proto::VolumeLayout& layout = uses_prefix ? *prefix : full_layout;
  Status invalid = absl::InternalError(
      fmt::format("volume '{}' has an invalid layout: size_bytes={} stripe_blocks={} segment_count={}", layout.name(),
                  layout.size_bytes(), layout.stripe_blocks(), layout.segments_size()));
  if (layout.stripe_blocks() == 0 || layout.stripe_blocks() > store::kMaxTransferBlocks) return invalid;
  VolumeMap map;
  map.size_bytes_ = layout.size_bytes();
  map.stripe_blocks_ = layout.stripe_blocks();
  absl::flat_hash_map<uint32_t, uint64_t> block_counts_by_shard;
  uint64_t end_block = 0;
  for (const proto::VolumeSegment& source : layout.segments()) {
    if (source.row_count() > kAllBlocks.end) return invalid;
    const uint64_t column_blocks = source.row_count() * map.stripe_blocks_;
    const std::vector<uint32_t> shard_indices = replication::list_shard_indices(source);
    Segment segment{{end_block, end_block + column_blocks * shard_indices.size()}};
    segment.columns.reserve(shard_indices.size());
    block_counts_by_shard.reserve(shard_indices.size());
    for (const uint32_t shard_index : shard_indices) {
      uint64_t& block_count = block_counts_by_shard[shard_index];
      segment.columns.push_back({shard_index, block_count});
      block_count += column_blocks;
      if (block_count > kAllBlocks.end) return invalid;
    }
    end_block = segment.blocks.end;
    map.segments_.push_back(std::move(segment));
  }
  if (divide_rounding_up(map.size_bytes_, kBlockBytes) > end_block) return invalid;
  return map;
}

bool VolumeMap::is_prefix_of(const VolumeMap& other) const {
  return size_bytes_ <= other.size_bytes_ && stripe_blocks_ == other.stripe_blocks_ &&
         std::ranges::mismatch(segments_, other.segments_).in1 == segments_.end();
}

ShardRange VolumeMap::map_stripe(BlockRange blocks) const {
  const Segment& segment =
      *std::ranges::upper_bound(segments_, blocks.begin, {}, [](const Segment& other) { return other.blocks.end; });
  const uint64_t stripe_index = (blocks.begin - segment.blocks.begin) / stripe_blocks_;
  const Column& column = segment.columns[stripe_index % segment.columns.size()];
  const uint64_t begin =
      column.first_shard_block + stripe_index / segment.columns.size() * stripe_blocks_ + blocks.begin % stripe_blocks_;
  return {column.shard_index, {begin, begin + blocks.size()}};
}

std::vector<ShardRange> VolumeMap::map_range(BlockRange blocks) const {
  if (!blocks.empty() && clip_to_stripe(blocks) == blocks) return {map_stripe(blocks)};
  std::map<uint32_t, BlockRange> blocks_by_shard;
  for (const Segment& segment : segments_) {
    const BlockRange part = blocks.intersect(segment.blocks);
    if (part.empty()) continue;
    // The first and the last block of each shard lie within one row's length of the ends.
    const uint64_t edge_blocks = std::min(part.size(), segment.columns.size() * stripe_blocks_);
    for (BlockRange rest : {BlockRange{part.begin, part.begin + edge_blocks}, {part.end - edge_blocks, part.end}}) {
      while (!rest.empty()) {
        const ShardRange stripe = map_stripe(clip_to_stripe(rest));
        BlockRange& range = blocks_by_shard.try_emplace(stripe.shard_index, stripe.blocks).first->second;
        range.end = std::max(range.end, stripe.blocks.end);
        rest.begin += stripe.blocks.size();
      }
    }
  }
  std::vector<ShardRange> ranges;
  ranges.reserve(blocks_by_shard.size());
  for (const auto& [shard_index, range] : blocks_by_shard) ranges.push_back({shard_index, range});
  return ranges;
}

BlockRange VolumeMap::clip_to_stripe(BlockRange blocks) const {
  return {blocks.begin, std::min(blocks.end, round_up(blocks.begin + 1, stripe_blocks_))};
}

}  // namespace fedpool::client
