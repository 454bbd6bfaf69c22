#pragma once

#include <array>
#include <vector>

#include "store/format/stored_extent.h"

namespace fedpool::store {

// A short sorted array of extents and erasures, with their checksums. A change takes linear time.
class ExtentBuffer {
 public:
  ExtentBuffer() = default;
  // `extents` must be sorted.
  explicit ExtentBuffer(std::span<const StoredExtent> extents);

  // Replaces whatever is in extent.blocks. The checksums of `extent` must not belong to this buffer.
  void assign_extent(const StoredExtent& extent) { replace_range(extent.blocks, &extent); }
  void remove_range(BlockRange blocks) { replace_range(blocks, nullptr); }

  // Visits the extents and erasures in order, clipped to `blocks`. Returns false if `visitor` did.
  bool visit_extents(BlockRange blocks, ExtentVisitor visitor) const;
  // Starts loading the entry of `block_index` into the CPU cache.
  void prefetch_entry(uint64_t block_index) const;

  [[nodiscard]] size_t get_extent_count() const { return entries_.size(); }
  [[nodiscard]] uint64_t get_data_block_count() const { return data_block_count_; }
  // Returns an upper bound of the size in a checkpoint. The size in memory is at most a sixth larger.
  [[nodiscard]] uint64_t get_size_bytes() const {
    return entries_.size() * kEncodedExtentBytes + data_block_count_ * kEncodedChecksumBytes;
  }

 private:
  struct [[gnu::packed]] Entry {
    uint32_t begin;
    uint32_t address_or_last;  // The low bits of the address. Without data, the index of the last block.
    uint64_t epoch;
    uint64_t sequence : 40;
    uint64_t address_high_bits : 8;
    uint64_t data_block_count : 16;
    // The checksum of a single data block. For several, the offset of the first in the checksum table.
    std::array<uint8_t, kEncodedChecksumBytes> checksum_or_offset;

    [[nodiscard]] uint64_t get_end() const {
      return data_block_count == 0 ? uint64_t{address_or_last} + 1 : uint64_t{begin} + data_block_count;
    }
    [[nodiscard]] size_t get_table_bytes() const {
      return data_block_count > 1 ? data_block_count * kEncodedChecksumBytes : 0;
    }
  };
  static_assert(sizeof(Entry) == kEncodedExtentBytes + kEncodedChecksumBytes);

  // Appends the checksums of several blocks to `table`, and leaves their offset unset.
  static Entry make_entry(const StoredExtent& extent, std::vector<uint8_t>& table);
  [[nodiscard]] StoredExtent get_extent(size_t index) const;
  [[nodiscard]] size_t estimate_index(uint64_t block_index) const;
  // Returns the index of the first entry that ends after `block_index`.
  [[nodiscard]] size_t find_entry(uint64_t block_index) const;
  void replace_range(BlockRange blocks, const StoredExtent* replacement);
  // Sets the offsets of the entries from `first_index` on. Returns the offset at which their checksums begin.
  size_t update_offsets(size_t first_index, size_t table_bytes);

  absl::InlinedVector<Entry, 1> entries_;  // The undo entry of a small write needs no allocation.
  std::vector<uint8_t> checksum_table_;    // In the order of the entries.
  uint32_t data_block_count_ = 0;
  // Of the first and the last entry. With these, estimate_index() causes no miss of the CPU cache.
  uint32_t first_begin_ = 0;
  uint32_t last_begin_ = 0;
};

}  // namespace fedpool::store
