#include "store/format/extent_page.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <numeric>
#include <ranges>

#include "store/block_store.h"
#include "store/prefetch.h"

namespace fedpool::store {
namespace {

// A search first tries this many rows on each side of its estimate.
constexpr size_t kSearchMargin = 8;

uint8_t count_value_bytes(uint64_t value) { return divide_rounding_up(std::bit_width(value), 8); }

uint64_t load_word(const uint8_t* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

bool uses_checksum_table(const StoredExtent& extent) { return extent.get_run().block_count > 1; }

}  // namespace

class ExtentPage::HeaderBuilder {
 public:
  void add_extent(const StoredExtent& extent) {
    if (header_.row_count == 0) header_.first_begin = extent.blocks.begin;
    header_.last_begin = extent.blocks.begin;
    header_.min_sequence = std::min(header_.min_sequence, extent.version.sequence);
    max_sequence_ = std::max(max_sequence_, extent.version.sequence);
    widen_column(kBegin, extent.blocks.begin - header_.first_begin - header_.row_count++);
    widen_column(kLastBlock, extent.blocks.size() - 1);
    widen_column(kAddress, extent.address);
    widen_column(kSequence, max_sequence_ - header_.min_sequence);
    widen_column(kEpochIndex, find_epoch_index(extent.version.epoch));
    if (extent.has_data()) widen_column(kChecksum, UINT32_MAX);
    if (uses_checksum_table(extent)) header_.checksum_count += extent.blocks.size();
    header_.epoch_count = index_by_epoch_.size();
  }

  size_t find_epoch_index(uint64_t epoch) {
    if (index_by_epoch_.empty() || epoch != last_entry_.first) {
      last_entry_ = *index_by_epoch_.try_emplace(epoch, index_by_epoch_.size()).first;
    }
    return last_entry_.second;
  }
  [[nodiscard]] const Header& get_header() const { return header_; }

 private:
  void widen_column(Column column, uint64_t value) {
    header_.column_bytes[column] = std::max(header_.column_bytes[column], count_value_bytes(value));
  }

  Header header_;
  uint64_t max_sequence_ = 0;
  absl::flat_hash_map<uint64_t, size_t> index_by_epoch_;
  std::pair<uint64_t, size_t> last_entry_;
};

size_t ExtentPage::Header::get_row_bytes() const {
  return std::accumulate(column_bytes.begin(), column_bytes.end(), size_t{0});
}

size_t ExtentPage::Header::get_page_bytes() const {
  return sizeof(Header) + row_count * get_row_bytes() + epoch_count * sizeof(uint64_t) +
         checksum_count * sizeof(uint32_t);
}

ExtentPage::ExtentPage(const Header& header)
    : bytes_(header.get_page_bytes() + kPaddingBytes), header_(header), row_bytes_(header.get_row_bytes()) {
  std::ranges::copy(get_object_bytes(header), bytes_.begin());
  std::exclusive_scan(header.column_bytes.begin(), header.column_bytes.end(), column_offsets_.begin(), 0);
}

size_t ExtentPage::count_fitting_extents(std::span<const StoredExtent> extents, size_t max_bytes) {
  HeaderBuilder builder;
  size_t extent_count = 0;
  for (; extent_count < std::min(extents.size(), kMaxExtents * max_bytes / kMaxBytes); ++extent_count) {
    builder.add_extent(extents[extent_count]);
    if (builder.get_header().get_page_bytes() > max_bytes) break;
  }
  return extent_count;
}

ExtentPage ExtentPage::encode(std::span<const StoredExtent> extents) {
  HeaderBuilder builder;
  for (const StoredExtent& extent : extents) builder.add_extent(extent);
  const Header& header = builder.get_header();
  ExtentPage page(header);
  uint8_t* const bytes = page.bytes_.data();
  size_t checksum_count = 0;
  for (size_t row_index = 0; const StoredExtent& extent : extents) {
    std::array<uint64_t, kColumnCount> fields{
        extent.blocks.begin - header.first_begin - row_index, extent.blocks.size() - 1, extent.address,
        extent.version.sequence - header.min_sequence, builder.find_epoch_index(extent.version.epoch)};
    std::ranges::copy(get_object_bytes(extent.version.epoch), bytes + page.get_epoch_offset(fields[kEpochIndex]));
    if (uses_checksum_table(extent)) {
      fields[kChecksum] = std::exchange(checksum_count, checksum_count + extent.blocks.size());
      std::ranges::copy(extent.get_checksum_bytes(), bytes + page.get_checksum_offset(fields[kChecksum]));
    } else if (extent.has_data()) {
      fields[kChecksum] = extent.get_checksum(extent.blocks.begin);
    }
    std::array<uint8_t, sizeof(fields)> row;
    for (size_t column = 0; column < kColumnCount; ++column) {
      std::memcpy(&row[page.column_offsets_[column]], &fields[column], sizeof(uint64_t));
    }
    std::memcpy(bytes + page.get_row_offset(row_index++), row.data(), page.row_bytes_);
  }
  return page;
}

std::optional<ExtentPage> ExtentPage::decode(ByteSpan bytes, BlockRun data_region) {
  constexpr std::array<uint8_t, kColumnCount> kMaxColumnBytes{4, 4, 5, 5, 2, 4};
  Header header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.get_page_bytes() != bytes.size() || header.row_count == 0 || header.row_count > kMaxExtents ||
      header.last_begin < header.first_begin ||
      !std::ranges::equal(header.column_bytes, kMaxColumnBytes, std::less_equal())) {
    return std::nullopt;
  }
  ExtentPage page(header);
  std::ranges::copy(bytes, page.bytes_.begin());
  return page.has_valid_rows(data_region) ? std::optional(std::move(page)) : std::nullopt;
}

bool ExtentPage::has_valid_rows(BlockRun data_region) const {
  uint64_t end = 0;
  for (size_t row_index = 0; row_index < header_.row_count; ++row_index) {
    const uint64_t begin = get_begin(row_index);
    const uint64_t block_count = get_field(row_index, kLastBlock) + 1;
    if (begin < std::exchange(end, begin + block_count)) return false;
    if (get_field(row_index, kEpochIndex) >= header_.epoch_count) return false;
    const Version version = get_version(row_index);
    if (version == Version{} || version.sequence > kMaxStoredSequence) return false;

    const BlockAddress address = get_field(row_index, kAddress);
    if (address == kNoAddress) continue;
    if (block_count > kMaxTransferBlocks || !data_region.contains({address, block_count}) ||
        (block_count > 1 && get_field(row_index, kChecksum) + block_count > header_.checksum_count)) {
      return false;
    }
  }
  return end <= kAllBlocks.end;
}

size_t ExtentPage::get_epoch_offset(size_t epoch_index) const {
  return get_row_offset(header_.row_count) + epoch_index * sizeof(uint64_t);
}

size_t ExtentPage::get_checksum_offset(size_t checksum_index) const {
  return get_epoch_offset(header_.epoch_count) + checksum_index * sizeof(uint32_t);
}

uint64_t ExtentPage::get_field(size_t row_index, Column column) const {
  const size_t bit_count = 8 * size_t{header_.column_bytes[column]};
  if (bit_count == 0) return 0;
  return load_word(get_row(row_index) + column_offsets_[column]) & ((uint64_t{1} << bit_count) - 1);
}

uint64_t ExtentPage::get_begin(size_t row_index) const {
  return header_.first_begin + row_index + get_field(row_index, kBegin);
}

Version ExtentPage::get_version(size_t row_index) const {
  return {load_word(bytes_.data() + get_epoch_offset(get_field(row_index, kEpochIndex))),
          header_.min_sequence + get_field(row_index, kSequence)};
}

StoredExtent ExtentPage::get_extent(size_t row_index) const {
  const uint64_t begin = get_begin(row_index);
  StoredExtent extent{
      {begin, begin + get_field(row_index, kLastBlock) + 1}, get_version(row_index), get_field(row_index, kAddress)};
  if (uses_checksum_table(extent)) {
    extent.checksum_bytes = bytes_.data() + get_checksum_offset(get_field(row_index, kChecksum));
  } else if (extent.has_data()) {
    extent.checksum_bytes = get_row(row_index) + column_offsets_[kChecksum];
  }
  return extent;
}

size_t ExtentPage::estimate_row(uint64_t block_index) const {
  const uint64_t first = header_.first_begin;
  const uint64_t last = header_.last_begin;
  return (std::clamp(block_index, first, last) - first) * header_.row_count / (last - first + 1);
}

void ExtentPage::prefetch_row(uint64_t block_index) const {
  const size_t estimate = estimate_row(block_index);
  const size_t begin = get_row_offset(estimate - std::min(estimate, kSearchMargin));
  const size_t end = get_row_offset(std::min<size_t>(estimate + kSearchMargin + 1, header_.row_count));
  prefetch_values(ByteSpan(bytes_).subspan(begin, end - begin));
  __builtin_prefetch(bytes_.data() + get_epoch_offset(0));
}

size_t ExtentPage::count_rows_before(uint64_t block_index) const {
  const auto is_before = [&](size_t row_index) { return get_begin(row_index) < block_index; };
  const size_t estimate = estimate_row(block_index);
  if (get_begin(estimate) + 1 == block_index) return estimate + 1;
  size_t low = estimate - std::min(estimate, kSearchMargin);
  size_t high = std::min<size_t>(estimate + kSearchMargin, header_.row_count - 1);
  if (!is_before(low)) {
    high = std::exchange(low, 0);
  } else if (is_before(high)) {
    low = std::exchange(high, header_.row_count);
  }
  const auto rows = std::views::iota(low, high);
  return low + (std::ranges::partition_point(rows, is_before) - rows.begin());
}

bool ExtentPage::visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const {
  for (size_t row_index = std::max<size_t>(count_rows_before(blocks.begin + 1), 1) - 1;
       row_index < header_.row_count && get_begin(row_index) < blocks.end; ++row_index) {
    if (get_version(row_index) <= after) continue;
    const StoredExtent extent = get_extent(row_index);
    if (extent.blocks.overlaps(blocks) && !visitor(extent.clip_to(blocks))) return false;
  }
  return true;
}

}  // namespace fedpool::store
