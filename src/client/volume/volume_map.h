#pragma once

#include <vector>

#include "base/status.h"
#include "replication/layout.pb.h"
#include "store/extent.h"

namespace fedpool::client {

// Consecutive blocks of a volume within one shard's address space for that volume.
struct ShardRange {
  uint32_t shard_index = 0;
  BlockRange blocks;

  bool operator==(const ShardRange&) const = default;
};

// Translates the block indices of a volume to shards.
class VolumeMap {
 public:
  // Omits what replication::find_addressable_prefix() omits.
  static Result<VolumeMap> create(const proto::VolumeLayout& full_layout);

  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] uint64_t get_stripe_blocks() const { return stripe_blocks_; }
  // Whether `other` maps every block of this map in the same way.
  [[nodiscard]] bool is_prefix_of(const VolumeMap& other) const;
  // `blocks` must lie within one stripe.
  [[nodiscard]] ShardRange map_stripe(BlockRange blocks) const;
  // Returns one range for each shard that stores a part of `blocks`, sorted by shard index. The time does not grow with
  // the length of `blocks`.
  [[nodiscard]] std::vector<ShardRange> map_range(BlockRange blocks) const;
  // Returns the part of `blocks` that lies in the stripe of its first block.
  [[nodiscard]] BlockRange clip_to_stripe(BlockRange blocks) const;

 private:
  struct Column {
    uint32_t shard_index;
    uint64_t first_shard_block;

    bool operator==(const Column&) const = default;
  };

  struct Segment {
    BlockRange blocks;
    std::vector<Column> columns;

    bool operator==(const Segment&) const = default;
  };

  uint64_t size_bytes_ = 0;
  uint64_t stripe_blocks_ = 0;
  std::vector<Segment> segments_;
};

}  // namespace fedpool::client
