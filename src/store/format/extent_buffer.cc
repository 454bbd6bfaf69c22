#include "store/format/extent_buffer.h"

#include "store/prefetch.h"

namespace fedpool::store {
namespace {

// Replaces `count` values from `offset` on. Reserves in small steps, because doubling would waste a third of the
// memory.
template <typename Value>
void replace_values(std::vector<Value>& values, size_t offset, size_t count, std::span<const Value> replacement) {
  const size_t new_size = values.size() - count + replacement.size();
  if (new_size > values.capacity()) values.reserve(new_size + new_size / 4);
  if (replacement.size() > count) {
    values.insert(values.begin() + offset + count, replacement.size() - count, Value{});
  } else {
    values.erase(values.begin() + offset + replacement.size(), values.begin() + offset + count);
  }
  std::ranges::copy(replacement, values.begin() + offset);
  if (new_size < values.capacity() / 2) values.shrink_to_fit();
}

}  // namespace

ExtentBuffer::Entry ExtentBuffer::Entry::from_extent(const StoredExtent& extent) {
  return {.begin = static_cast<uint32_t>(extent.blocks.begin),
          .address_or_last = static_cast<uint32_t>(extent.has_data() ? extent.address : extent.blocks.end - 1),
          .epoch = extent.version.epoch,
          .sequence = extent.version.sequence,
          .address_high_bits = extent.address >> 32,
          .data_block_count = extent.get_run().block_count};
}

StoredExtent ExtentBuffer::Entry::to_extent(const uint8_t* checksum_bytes) const {
  if (data_block_count == 0) return {{begin, get_end()}, {epoch, sequence}};
  return {{begin, get_end()}, {epoch, sequence}, uint64_t{address_high_bits} << 32 | address_or_last, checksum_bytes};
}

ExtentBuffer::ExtentBuffer(std::span<const StoredExtent> extents) : entries_(extents.size()) {
  std::ranges::transform(extents, entries_.begin(), Entry::from_extent);
  size_t byte_count = 0;
  for (const StoredExtent& extent : extents) byte_count += extent.get_checksum_bytes().size();
  checksum_bytes_.resize(byte_count);
  for (auto output = checksum_bytes_.begin(); const StoredExtent& extent : extents) {
    output = std::ranges::copy(extent.get_checksum_bytes(), output).out;
  }
}

ExtentBuffer::Position ExtentBuffer::find_entry(uint64_t block_index) const {
  if (entries_.empty() || entries_.back().get_end() <= block_index) return {entries_.size(), checksum_bytes_.size()};
  Position position;
  for (; entries_[position.index].get_end() <= block_index; ++position.index) {
    position.checksum_offset += entries_[position.index].data_block_count * kEncodedChecksumBytes;
  }
  return position;
}

void ExtentBuffer::replace_range(BlockRange blocks, const StoredExtent* replacement) {
  auto [first, checksum_offset] = find_entry(blocks.begin);
  size_t last = first;
  size_t replaced_block_count = 0;
  for (; last < entries_.size() && entries_[last].begin < blocks.end; ++last) {
    replaced_block_count += entries_[last].to_extent(nullptr).clip_to(blocks).get_run().block_count;
  }

  absl::InlinedVector<Entry, 3> new_entries;
  if (first < last && entries_[first].begin < blocks.begin) {
    new_entries.push_back(Entry::from_extent(entries_[first].to_extent(nullptr).clip_to({0, blocks.begin})));
    checksum_offset += new_entries.back().data_block_count * kEncodedChecksumBytes;
  }
  if (replacement != nullptr) new_entries.push_back(Entry::from_extent(*replacement));
  if (first < last && entries_[last - 1].get_end() > blocks.end) {
    const BlockRange suffix{blocks.end, kAllBlocks.end};
    new_entries.push_back(Entry::from_extent(entries_[last - 1].to_extent(nullptr).clip_to(suffix)));
  }
  replace_values<Entry>(entries_, first, last - first, new_entries);
  replace_values(checksum_bytes_, checksum_offset, replaced_block_count * kEncodedChecksumBytes,
                 replacement != nullptr ? replacement->get_checksum_bytes() : ByteSpan());
}

void ExtentBuffer::prefetch_entries() const {
  prefetch_values(std::span(entries_));
  prefetch_values(std::span(checksum_bytes_));
}

bool ExtentBuffer::visit_extents(BlockRange blocks, ExtentVisitor visitor) const {
  for (auto [index, checksum_offset] = find_entry(blocks.begin);
       index < entries_.size() && entries_[index].begin < blocks.end; ++index) {
    if (!visitor(entries_[index].to_extent(checksum_bytes_.data() + checksum_offset).clip_to(blocks))) return false;
    checksum_offset += entries_[index].data_block_count * kEncodedChecksumBytes;
  }
  return true;
}

}  // namespace fedpool::store
