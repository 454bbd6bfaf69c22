#pragma once

#include <array>
#include <optional>
#include <vector>

#include "store/format/stored_extent.h"

namespace fedpool::store {

// An immutable sorted table of extents, with the same bytes in memory and on the device. Each column is as wide as its
// largest value needs, so a single block takes about 13 bytes.
class ExtentPage {
 public:
  // With its parity block, a page is one I/O unit.
  static constexpr size_t kMaxBytes = kIoUnitBytes - kBlockBytes;
  static constexpr size_t kMaxExtents = 1024;

  // Returns the length of the longest prefix of `extents` that fits in a page of `max_bytes`.
  static size_t count_fitting_extents(std::span<const StoredExtent> extents, size_t max_bytes);
  // `extents` must be sorted, not empty and free of erasures, and fit in kMaxBytes.
  static ExtentPage encode(std::span<const StoredExtent> extents);
  // Returns nullopt if `bytes` is malformed or refers to blocks outside `data_region`.
  static std::optional<ExtentPage> decode(ByteSpan bytes, BlockRun data_region);

  // Visits the extents above version `after` in order, clipped to `blocks`. Returns false if `visitor` did.
  bool visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const;
  // Starts loading the row of `block_index` into the CPU cache.
  void prefetch_row(uint64_t block_index) const;
  [[nodiscard]] ByteSpan get_bytes() const { return ByteSpan(bytes_).first(bytes_.size() - kPaddingBytes); }

 private:
  enum Column : uint8_t {
    kBegin,      // Minus Header::first_begin and the row index, so that it is empty for consecutive single blocks.
    kLastBlock,  // Relative to the begin.
    kAddress,
    kSequence,  // Minus Header::min_sequence.
    kEpochIndex,
    kChecksum,  // Of a single data block. For several, the index of the first in the checksum table.
    kColumnCount
  };

  // The rows, the epoch table and the checksum table follow.
  struct Header {
    uint64_t min_sequence = UINT64_MAX;
    uint32_t first_begin = 0;
    uint32_t last_begin = 0;
    uint32_t checksum_count = 0;
    uint32_t row_count = 0;
    uint16_t epoch_count = 0;
    std::array<uint8_t, kColumnCount> column_bytes{};

    [[nodiscard]] size_t get_row_bytes() const;
    [[nodiscard]] size_t get_page_bytes() const;
  };

  class HeaderBuilder;

  // Lets every field be accessed as a whole word.
  static constexpr size_t kPaddingBytes = sizeof(uint64_t);

  explicit ExtentPage(const Header& header);

  [[nodiscard]] size_t get_row_offset(size_t row_index) const { return sizeof(Header) + row_index * row_bytes_; }
  [[nodiscard]] size_t get_epoch_offset(size_t epoch_index) const;
  [[nodiscard]] size_t get_checksum_offset(size_t checksum_index) const;
  [[nodiscard]] const uint8_t* get_row(size_t row_index) const { return bytes_.data() + get_row_offset(row_index); }
  [[nodiscard]] uint64_t get_field(size_t row_index, Column column) const;
  [[nodiscard]] uint64_t get_begin(size_t row_index) const;
  [[nodiscard]] Version get_version(size_t row_index) const;
  [[nodiscard]] StoredExtent get_extent(size_t row_index) const;
  [[nodiscard]] size_t estimate_row(uint64_t block_index) const;
  // Returns the number of rows that begin before `block_index`.
  [[nodiscard]] size_t count_rows_before(uint64_t block_index) const;
  [[nodiscard]] bool has_valid_rows(BlockRun data_region) const;

  std::vector<uint8_t> bytes_;
  Header header_;  // A copy, which saves a lookup one miss of the CPU cache.
  std::array<uint8_t, kColumnCount> column_offsets_{};
  uint8_t row_bytes_;
};

}  // namespace fedpool::store
