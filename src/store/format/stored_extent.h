#pragma once

#include <absl/functional/function_ref.h>

#include <cstring>

#include "base/buffer.h"
#include "store/extent.h"
#include "store/format/geometry.h"

namespace fedpool::store {

inline constexpr uint64_t kMaxStoredSequence = (uint64_t{1} << 40) - 1;

// Consecutive blocks of one version at consecutive addresses: at most kMaxTransferBlocks, unless they are zeros. An
// extent with the zero version is an erasure: it returns its blocks to the never-written state.
struct StoredExtent {
  BlockRange blocks;
  Version version;
  BlockAddress address = kNoAddress;
  // One unaligned CRC-32C per data block, owned by whatever holds the extent. Null if it has none or omits them.
  const uint8_t* checksum_bytes = nullptr;

  [[nodiscard]] bool has_data() const { return address != kNoAddress; }
  [[nodiscard]] bool is_erasure() const { return version == Version{}; }
  [[nodiscard]] BlockRun get_run() const { return {address, has_data() ? blocks.size() : 0}; }
  [[nodiscard]] ByteSpan get_checksum_bytes() const {
    return {checksum_bytes, get_run().block_count * sizeof(uint32_t)};
  }
  [[nodiscard]] uint32_t get_checksum(uint64_t block_index) const {
    uint32_t checksum = 0;
    std::memcpy(&checksum, checksum_bytes + (block_index - blocks.begin) * sizeof(uint32_t), sizeof(checksum));
    return checksum;
  }
  // `range` must overlap the extent.
  [[nodiscard]] StoredExtent clip_to(BlockRange range) const {
    StoredExtent clipped{blocks.intersect(range), version};
    const uint64_t offset = clipped.blocks.begin - blocks.begin;
    if (has_data()) clipped.address = address + offset;
    if (checksum_bytes != nullptr) clipped.checksum_bytes = checksum_bytes + offset * sizeof(uint32_t);
    return clipped;
  }
};

using StoredExtentList = absl::InlinedVector<StoredExtent, 1>;

// The result does not depend on what held the extents.
inline StoredExtentList remove_checksums(StoredExtentList extents) {
  for (StoredExtent& extent : extents) extent.checksum_bytes = nullptr;
  return extents;
}

// Returns whether the visit continues. It must not change what holds the extents.
using ExtentVisitor = absl::FunctionRef<bool(const StoredExtent&)>;

// Totals over disjoint extents.
struct ExtentSummary {
  uint64_t digest = 0;  // See BlockStore::read_digest.
  uint64_t data_block_count = 0;
  Version version_bound;      // No extent has a higher version. It falls only when no extent remains.
  uint64_t index_charge = 0;  // See BlockStore::get_index_charge. It follows from each leaf, and is not stored.

  static ExtentSummary from_extent(const StoredExtent& extent);

  [[nodiscard]] bool empty() const { return digest == 0 && data_block_count == 0; }
  ExtentSummary& operator+=(const ExtentSummary& other) {
    digest += other.digest;
    data_block_count += other.data_block_count;
    index_charge += other.index_charge;
    version_bound = std::max(version_bound, other.version_bound);
    return *this;
  }
  ExtentSummary& operator-=(const ExtentSummary& other) {
    digest -= other.digest;
    data_block_count -= other.data_block_count;
    index_charge -= other.index_charge;
    if (empty()) version_bound = {};
    return *this;
  }
};

}  // namespace fedpool::store
