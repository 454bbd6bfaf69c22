#pragma once

#include <absl/container/inlined_vector.h>

#include "base/buffer.h"
#include "replication/control_block.h"

namespace fedpool::client {

using BlockRanges = absl::InlinedVector<BlockRange, 1>;

// What a volume or a snapshot stores for `blocks` of one shard.
struct StoredBlocks {
  BlockRange blocks;
  Buffer data;            // Empty for zeros. The inherited blocks are zeros in it.
  BlockRanges inherited;  // Sorted, and not adjacent.
};

// Consecutive bytes of a volume or a snapshot.
struct KindExtent {
  uint64_t length = 0;
  replication::EntryKind kind{};
  bool is_inherited = false;  // `kind` is that of the source's blocks.
};

// Joins `blocks` to the last range if it continues that.
inline void append_range(BlockRanges& ranges, BlockRange blocks) {
  if (!ranges.empty() && ranges.back().end == blocks.begin) {
    ranges.back().end = blocks.end;
  } else {
    ranges.push_back(blocks);
  }
}

// Returns the holes among the live `extents` of a clone.
inline BlockRanges list_inherited_ranges(const ExtentList& extents) {
  BlockRanges ranges;
  for (const Extent& extent : extents) {
    if (replication::get_entry_kind(extent) == replication::EntryKind::kHole) append_range(ranges, extent.blocks);
  }
  return ranges;
}

}  // namespace fedpool::client
