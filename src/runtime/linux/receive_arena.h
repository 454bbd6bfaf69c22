#pragma once

#include <utility>

#include "base/buffer.h"
#include "base/units.h"

namespace fedpool {

// The memory into which all streams of one event loop receive, so that an idle connection holds none.
class ReceiveArena {
 public:
  // Returns the free space for the next receive.
  std::span<uint8_t> reserve_space() {
    if (!block_.is_shared()) used_bytes_ = 0;
    if (block_.size() - used_bytes_ < kMinReceiveBytes) {
      block_ = Buffer::allocate(kArenaBlockBytes);
      used_bytes_ = 0;
    }
    return {block_.data() + used_bytes_, block_.size() - used_bytes_};
  }

  // Returns the first `byte_count` bytes of that space.
  Buffer commit_bytes(size_t byte_count) {
    return block_.get_slice(std::exchange(used_bytes_, used_bytes_ + byte_count), byte_count);
  }

 private:
  static constexpr size_t kArenaBlockBytes = 256 * kKiB;
  static constexpr size_t kMinReceiveBytes = 32 * kKiB;

  Buffer block_;
  size_t used_bytes_ = 0;
};

}  // namespace fedpool
