#pragma once

#include <absl/container/flat_hash_map.h>

#include "store/block_store.h"

namespace fedpool::client {

// A set of block indices that takes at most 20 KiB. It forgets all of them when it is full, and ignores long ranges.
class BlockSet {
 public:
  [[nodiscard]] bool contains(BlockRange blocks) const {
    if (blocks.size() > store::kMaxTransferBlocks) return false;
    for (uint64_t index = blocks.begin / kWordBits; index * kWordBits < blocks.end; ++index) {
      const auto word = words_.find(index);
      if (word == words_.end() || (get_mask(blocks, index) & ~word->second) != 0) return false;
    }
    return true;
  }

  void insert(BlockRange blocks) {
    if (blocks.size() > store::kMaxTransferBlocks) return;
    if (words_.size() >= kMaxWordCount) clear();
    for (uint64_t index = blocks.begin / kWordBits; index * kWordBits < blocks.end; ++index) {
      words_[index] |= get_mask(blocks, index);
    }
  }

  void clear() { words_.clear(); }

 private:
  static constexpr uint64_t kWordBits = 64;
  static constexpr size_t kMaxWordCount = 880;

  static uint64_t get_mask(BlockRange blocks, uint64_t word_index) {
    const BlockRange part = blocks.intersect({word_index * kWordBits, (word_index + 1) * kWordBits});
    return ~uint64_t{0} >> (kWordBits - part.size()) << (part.begin % kWordBits);
  }

  absl::flat_hash_map<uint64_t, uint64_t> words_;  // By block index / kWordBits.
};

}  // namespace fedpool::client
