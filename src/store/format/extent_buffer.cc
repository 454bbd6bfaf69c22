#include "store/format/extent_buffer.h"

#include <bit>
#include <cstring>
#include <ranges>

#include "store/prefetch.h"

namespace fedpool::store {
namespace {

// Of 300 random entries, the one of a block is usually within this distance of its estimated index.
constexpr size_t kPrefetchMargin = 8;

// Replaces `count` values from `offset` on. Reserves in small steps, because doubling would waste a third of the
// memory.
template <typename Values>
void replace_values(Values& values, size_t offset, size_t count,
                    std::span<const typename Values::value_type> replacement) {
  const size_t old_size = values.size();
  const size_t new_size = old_size - count + replacement.size();
  if (new_size > values.capacity()) {
    Values grown;
    grown.reserve(new_size + new_size / 4);
    grown.assign(values.begin(), values.end());
    values = std::move(grown);
  }
  if (new_size == 0) return Values().swap(values);
  values.resize(std::max(old_size, new_size));
  if (new_size != old_size) {
    std::memmove(values.data() + offset + replacement.size(), values.data() + offset + count,
                 (old_size - offset - count) * sizeof(values.front()));
  }
  std::ranges::copy(replacement, values.begin() + offset);
  values.resize(new_size);
  if (new_size < values.capacity() / 2) values.shrink_to_fit();
}

}  // namespace

ExtentBuffer::ExtentBuffer(std::span<const StoredExtent> extents) {
  if (extents.empty()) return;
  entries_.reserve(extents.size());
  for (const StoredExtent& extent : extents) {
    entries_.push_back(make_entry(extent, checksum_table_));
    data_block_count_ += entries_.back().data_block_count;
  }
  if (!checksum_table_.empty()) {
    checksum_table_.shrink_to_fit();
    update_offsets(0, checksum_table_.size());
  }
  first_begin_ = entries_.front().begin;
  last_begin_ = entries_.back().begin;
}

ExtentBuffer::Entry ExtentBuffer::make_entry(const StoredExtent& extent, std::vector<uint8_t>& table) {
  Entry entry{.begin = static_cast<uint32_t>(extent.blocks.begin),
              .address_or_last = static_cast<uint32_t>(extent.has_data() ? extent.address : extent.blocks.end - 1),
              .epoch = extent.version.epoch,
              .sequence = extent.version.sequence,
              .address_high_bits = extent.address >> 32,
              .data_block_count = extent.get_run().block_count};
  const ByteSpan checksums = extent.get_checksum_bytes();
  if (entry.data_block_count == 1)
    std::copy_n(checksums.begin(), kEncodedChecksumBytes, entry.checksum_or_offset.begin());
  if (entry.data_block_count > 1) table.insert(table.end(), checksums.begin(), checksums.end());
  return entry;
}

StoredExtent ExtentBuffer::get_extent(size_t index) const {
  const Entry& entry = entries_[index];
  StoredExtent extent{{entry.begin, entry.get_end()}, {entry.epoch, entry.sequence}};
  if (entry.data_block_count == 0) return extent;
  extent.address = uint64_t{entry.address_high_bits} << 32 | entry.address_or_last;
  extent.checksum_bytes = entry.data_block_count == 1
                              ? entry.checksum_or_offset.data()
                              : checksum_table_.data() + std::bit_cast<uint32_t>(entry.checksum_or_offset);
  return extent;
}

size_t ExtentBuffer::estimate_index(uint64_t block_index) const {
  return (std::clamp<uint64_t>(block_index, first_begin_, last_begin_) - first_begin_) * entries_.size() /
         (uint64_t{last_begin_} - first_begin_ + 1);
}

size_t ExtentBuffer::find_entry(uint64_t block_index) const {
  if (entries_.empty()) return 0;
  size_t index = estimate_index(block_index);
  while (index > 0 && entries_[index].begin > block_index) --index;
  while (index < entries_.size() && entries_[index].get_end() <= block_index) ++index;
  return index;
}

size_t ExtentBuffer::update_offsets(size_t first_index, size_t table_bytes) {
  for (Entry& entry : std::span(entries_).subspan(first_index) | std::views::reverse) {
    if (entry.get_table_bytes() == 0) continue;
    table_bytes -= entry.get_table_bytes();
    entry.checksum_or_offset = std::bit_cast<decltype(Entry::checksum_or_offset)>(static_cast<uint32_t>(table_bytes));
  }
  return table_bytes;
}

void ExtentBuffer::replace_range(BlockRange blocks, const StoredExtent* replacement) {
  const size_t first = find_entry(blocks.begin);
  size_t last = first;
  size_t old_table_bytes = 0;
  for (; last < entries_.size() && entries_[last].begin < blocks.end; ++last) {
    old_table_bytes += entries_[last].get_table_bytes();
    data_block_count_ -= entries_[last].data_block_count;
  }

  absl::InlinedVector<Entry, 3> new_entries;
  std::vector<uint8_t> new_table;
  const auto add_extent = [&](const StoredExtent& extent) {
    data_block_count_ += new_entries.emplace_back(make_entry(extent, new_table)).data_block_count;
  };
  if (first < last && entries_[first].begin < blocks.begin) add_extent(get_extent(first).clip_to({0, blocks.begin}));
  if (replacement != nullptr) add_extent(*replacement);
  if (first < last && entries_[last - 1].get_end() > blocks.end) {
    add_extent(get_extent(last - 1).clip_to({blocks.end, kAllBlocks.end}));
  }
  replace_values(entries_, first, last - first, new_entries);
  if (old_table_bytes > 0 || !new_table.empty()) {
    const size_t offset = update_offsets(first, checksum_table_.size() - old_table_bytes + new_table.size());
    replace_values(checksum_table_, offset, old_table_bytes, new_table);
  }
  if (entries_.empty()) return;
  if (first == 0) first_begin_ = entries_.front().begin;
  if (first + new_entries.size() == entries_.size()) last_begin_ = entries_.back().begin;
}

void ExtentBuffer::prefetch_entry(uint64_t block_index) const {
  const size_t estimate = estimate_index(block_index);
  const size_t first = estimate - std::min(estimate, kPrefetchMargin);
  prefetch_values(std::span(entries_).subspan(first, std::min(2 * kPrefetchMargin, entries_.size() - first)));
}

bool ExtentBuffer::visit_extents(BlockRange blocks, ExtentVisitor visitor) const {
  for (size_t index = find_entry(blocks.begin); index < entries_.size() && entries_[index].begin < blocks.end;
       ++index) {
    if (!visitor(get_extent(index).clip_to(blocks))) return false;
  }
  return true;
}

}  // namespace fedpool::store
