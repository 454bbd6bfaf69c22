#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <compare>
#include <cstdint>

namespace fedpool {

// Orders the writes of one block. The zero version means "never written". Both fields use all 64 bits; an object
// usually has few distinct epochs, and the sequence of a stored block is below 2^40.
struct Version {
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  auto operator<=>(const Version&) const = default;
};

inline constexpr Version kMaxVersion{UINT64_MAX, UINT64_MAX};

// The versions in (after, through].
struct VersionRange {
  Version after;
  Version through = kMaxVersion;

  [[nodiscard]] bool contains(Version version) const { return after < version && version <= through; }
  auto operator<=>(const VersionRange&) const = default;
};

// The block indices in [begin, end).
struct BlockRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return end <= begin; }
  [[nodiscard]] bool overlaps(BlockRange other) const { return !intersect(other).empty(); }
  [[nodiscard]] BlockRange intersect(BlockRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  auto operator<=>(const BlockRange&) const = default;
};

// The address space of one object: 16 TiB.
inline constexpr BlockRange kAllBlocks{0, uint64_t{1} << 32};

// The blocks of a write, or of a part of one.
struct VersionedRange {
  Version version;
  BlockRange blocks;

  auto operator<=>(const VersionedRange&) const = default;
};

// Consecutive blocks with one version.
struct Extent {
  BlockRange blocks;
  Version version;
  bool is_zero = false;  // The blocks read as zeros and occupy no data space.

  bool operator==(const Extent&) const = default;
};

// Sorted by block index, without overlaps.
using ExtentList = absl::InlinedVector<Extent, 2>;

}  // namespace fedpool
