#pragma once

#include <vector>

#include "pool/pool.pb.h"

namespace fedpool::pool {

// Tells which volumes have blocks in some shards.
class ShardMask {
 public:
  explicit ShardMask(const auto& shard_indices) {
    for (const uint32_t index : shard_indices) {
      if (index >= has_shard_.size()) has_shard_.resize(index + 1);
      has_shard_[index] = true;
    }
  }

  [[nodiscard]] bool has_blocks_of(const proto::VolumeLayout& volume) const;

 private:
  std::vector<bool> has_shard_;
};

proto::VolumeStatus make_volume_status(const proto::VolumeLayout& volume, bool is_blocked);

}  // namespace fedpool::pool
