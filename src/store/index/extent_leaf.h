#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "store/extent.h"
#include "store/format/geometry.h"

namespace fedpool::store {

inline constexpr uint64_t kMaxStoredSequence = (uint64_t{1} << 40) - 1;

// Consecutive blocks of one version at consecutive addresses: at most kMaxTransferBlocks, unless they are zeros.
struct StoredExtent {
  BlockRange blocks;
  Version version;
  BlockAddress address = kNoAddress;

  [[nodiscard]] bool has_data() const { return address != kNoAddress; }
  [[nodiscard]] BlockRun get_run() const { return {address, has_data() ? static_cast<uint32_t>(blocks.size()) : 0}; }
  // `range` must overlap the extent.
  [[nodiscard]] StoredExtent clip_to(BlockRange range) const {
    const BlockRange clipped = blocks.intersect(range);
    return {clipped, version, has_data() ? static_cast<BlockAddress>(address + clipped.begin - blocks.begin) : address};
  }
};

using ExtentVisitor = absl::FunctionRef<bool(const StoredExtent&)>;

// A sorted array of extents, 16 bytes each, with their digest and an upper bound of their versions.
class ExtentLeaf {
 public:
  // The owner splits a leaf that exceeds this.
  static constexpr size_t kMaxExtents = 192;

  void replace_range(BlockRange blocks, const StoredExtent* replacement);
  // `extent` must begin at or after get_end().
  void append_extent(const StoredExtent& extent);
  // Appends the extents from `first_index` on to `destination`, and removes them here.
  void move_suffix(size_t first_index, ExtentLeaf& destination);
  void reserve(size_t extent_count) { entries_.reserve(extent_count); }

  // Returns false if `visitor` did.
  bool visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const;
  [[nodiscard]] uint64_t get_digest(BlockRange blocks) const;
  // Both start loads into the CPU cache. The second needs what the first loads.
  void prefetch_header() const {
    __builtin_prefetch(&entries_);
    __builtin_prefetch(&version_bound_.sequence);
  }
  void prefetch_entry(uint64_t block_index) const;

  [[nodiscard]] size_t size() const { return entries_.size(); }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] uint64_t get_begin() const { return empty() ? 0 : entries_.front().begin; }
  [[nodiscard]] uint64_t get_end() const { return empty() ? 0 : entries_.back().get_end(); }

 private:
  struct Entry {
    uint32_t begin;
    uint32_t address_or_last;  // For zeros, the index of the last block.
    uint64_t sequence : 40;
    uint64_t epoch_index : 8;
    uint64_t data_block_count : 16;  // 0 for zeros.

    [[nodiscard]] uint64_t get_end() const {
      return data_block_count == 0 ? uint64_t{address_or_last} + 1 : uint64_t{begin} + data_block_count;
    }
  };

  [[nodiscard]] StoredExtent unpack_entry(const Entry& entry) const;
  // Also adds the extent to the digest and to the version bound.
  Entry pack_extent(const StoredExtent& extent);
  // Returns the index of the first entry that ends after `block_index`.
  [[nodiscard]] size_t find_entry(uint64_t block_index) const;
  // Returns size() if `block_index` is outside the bounds.
  [[nodiscard]] size_t estimate_entry(uint64_t block_index) const;
  // As find_entry(), if the result is near the interpolated index.
  [[nodiscard]] std::optional<size_t> interpolate_entry(uint64_t block_index) const;
  void update_bounds();
  void rebuild_summaries();

  std::vector<Entry> entries_;
  // The begins of the first and the last entry, for interpolation. A search is correct with any values.
  uint32_t first_begin_ = 0;
  uint32_t last_begin_ = 0;
  absl::InlinedVector<uint64_t, 2> epochs_;
  uint64_t digest_ = 0;
  Version version_bound_;
};

}  // namespace fedpool::store
