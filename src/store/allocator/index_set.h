#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace fedpool::store {

// An ordered set of integers below 2^30, as a tree of bitmaps. Memory is proportional to the highest one.
class IndexSet {
 public:
  void insert(uint32_t index) {
    for (std::vector<uint64_t>& words : levels_) {
      if (index / 64 >= words.size()) words.resize(index / 64 + 1);
      words[index / 64] |= uint64_t{1} << index % 64;
      index /= 64;
    }
  }

  // `index` must be in the set.
  void erase(uint32_t index) {
    for (std::vector<uint64_t>& words : levels_) {
      words[index / 64] &= ~(uint64_t{1} << index % 64);
      index /= 64;
      if (words[index] != 0) return;
    }
  }

  // Returns the lowest element that is at least `index`.
  [[nodiscard]] std::optional<uint32_t> find_next(uint32_t index) const {
    size_t level = index == 0 ? levels_.size() - 1 : 0;
    for (;; ++level, index = index / 64 + 1) {
      if (level == levels_.size() || index / 64 >= levels_[level].size()) return std::nullopt;
      if (const uint64_t word = levels_[level][index / 64] >> index % 64; word != 0) {
        index += std::countr_zero(word);
        break;
      }
    }
    while (level-- > 0) index = index * 64 + std::countr_zero(levels_[level][index]);
    return index;
  }

 private:
  // A bit above level 0 tells whether the word with its index in the level below is nonzero.
  std::array<std::vector<uint64_t>, 5> levels_;
};

}  // namespace fedpool::store
