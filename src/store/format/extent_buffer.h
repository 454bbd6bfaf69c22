#pragma once

#include <vector>

#include "store/format/stored_extent.h"

namespace fedpool::store {

// A short sorted array of extents and erasures, with their checksums. Each operation takes linear time.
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
  // Starts loading the first entries into the CPU cache.
  void prefetch_entries() const;

  [[nodiscard]] size_t get_extent_count() const { return entries_.size(); }
  [[nodiscard]] uint64_t get_data_block_count() const { return checksum_bytes_.size() / kEncodedChecksumBytes; }
  // Returns the size in memory, which is also an upper bound of the size in a checkpoint.
  [[nodiscard]] uint64_t get_size_bytes() const {
    return entries_.size() * kEncodedExtentBytes + checksum_bytes_.size();
  }

 private:
  struct Entry {
    uint32_t begin;
    uint32_t address_or_last;  // The low bits of the address. Without data, the index of the last block.
    uint64_t epoch;
    uint64_t sequence : 40;
    uint64_t address_high_bits : 8;
    uint64_t data_block_count : 16;

    static Entry from_extent(const StoredExtent& extent);
    [[nodiscard]] StoredExtent to_extent(const uint8_t* checksum_bytes) const;
    [[nodiscard]] uint64_t get_end() const {
      return data_block_count == 0 ? uint64_t{address_or_last} + 1 : uint64_t{begin} + data_block_count;
    }
  };
  static_assert(sizeof(Entry) == kEncodedExtentBytes);

  struct Position {
    size_t index = 0;
    size_t checksum_offset = 0;
  };

  // Returns the position of the first entry that ends after `block_index`.
  [[nodiscard]] Position find_entry(uint64_t block_index) const;
  void replace_range(BlockRange blocks, const StoredExtent* replacement);

  std::vector<Entry> entries_;
  std::vector<uint8_t> checksum_bytes_;  // In the order of the entries.
};

}  // namespace fedpool::store
