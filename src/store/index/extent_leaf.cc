#include "store/index/extent_leaf.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

namespace fedpool::store {
namespace {

// Entries are reserved in small steps, because doubling would waste a third of the index memory.
constexpr size_t kReserveStep = 8;
// Unused epochs are removed whenever the table grows to a multiple of this, which keeps an index within 8 bits.
constexpr size_t kEpochCleanupStep = 8;
constexpr size_t kSearchStride = 16;
constexpr size_t kMaxInterpolationSteps = 8;

template <typename Value>
uint64_t hash_value(const Value& value) {
  return XXH3_64bits(&value, sizeof(value));
}

// The sum over the blocks of hash(version) x (hash(index + 1) - hash(index)). It telescopes, so that it takes constant
// time and does not depend on how blocks are grouped into extents.
uint64_t compute_digest(const StoredExtent& extent) {
  return (hash_value(extent.version) | 1) * (hash_value(extent.blocks.end) - hash_value(extent.blocks.begin));
}

}  // namespace

StoredExtent ExtentLeaf::unpack_entry(const Entry& entry) const {
  return {.blocks = {entry.begin, entry.get_end()},
          .version = {epochs_[entry.epoch_index], entry.sequence},
          .address = entry.data_block_count == 0 ? kNoAddress : entry.address_or_last};
}

ExtentLeaf::Entry ExtentLeaf::pack_extent(const StoredExtent& extent) {
  const size_t epoch_index = std::find(epochs_.begin(), epochs_.end(), extent.version.epoch) - epochs_.begin();
  if (epoch_index == epochs_.size()) epochs_.push_back(extent.version.epoch);
  digest_ += compute_digest(extent);
  version_bound_ = std::max(version_bound_, extent.version);
  return {.begin = static_cast<uint32_t>(extent.blocks.begin),
          .address_or_last = extent.has_data() ? extent.address : static_cast<uint32_t>(extent.blocks.end - 1),
          .sequence = extent.version.sequence,
          .epoch_index = epoch_index,
          .data_block_count = extent.get_run().block_count};
}

void ExtentLeaf::update_bounds() {
  if (empty()) return;
  first_begin_ = entries_.front().begin;
  last_begin_ = entries_.back().begin;
}

size_t ExtentLeaf::estimate_entry(uint64_t block_index) const {
  if (block_index < first_begin_ || block_index > last_begin_) return size();
  return (block_index - first_begin_) * size() / (uint64_t{last_begin_} - first_begin_ + 1);
}

void ExtentLeaf::prefetch_entry(uint64_t block_index) const {
  __builtin_prefetch(entries_.data() + estimate_entry(block_index));
}

std::optional<size_t> ExtentLeaf::interpolate_entry(uint64_t block_index) const {
  size_t index = estimate_entry(block_index);
  for (size_t step = 0; step < kMaxInterpolationSteps && index < size(); ++step) {
    if (entries_[index].get_end() <= block_index) {
      ++index;
    } else if (entries_[index].begin <= block_index || index == 0 || entries_[index - 1].get_end() <= block_index) {
      return index;
    } else {
      --index;
    }
  }
  return std::nullopt;
}

size_t ExtentLeaf::find_entry(uint64_t block_index) const {
  if (const std::optional<size_t> index = interpolate_entry(block_index)) return *index;
  // The loads of each pass are independent, so their cache misses overlap, unlike those of a binary search.
  size_t first = 0;
  for (size_t index = kSearchStride; index < size(); index += kSearchStride) {
    first += kSearchStride * size_t{entries_[index].begin <= block_index};
  }
  size_t upper_bound = first;
  for (size_t index = first; index < std::min(first + kSearchStride, size()); ++index) {
    upper_bound += size_t{entries_[index].begin <= block_index};
  }
  return upper_bound > 0 && entries_[upper_bound - 1].get_end() > block_index ? upper_bound - 1 : upper_bound;
}

void ExtentLeaf::replace_range(BlockRange blocks, const StoredExtent* replacement) {
  const size_t old_epoch_count = epochs_.size();
  const size_t first = find_entry(blocks.begin);
  size_t last = first;
  for (; last < size() && entries_[last].begin < blocks.end; ++last) {
    digest_ -= compute_digest(unpack_entry(entries_[last]));
  }

  std::array<Entry, 3> new_entries;
  size_t new_count = 0;
  if (first < last && entries_[first].begin < blocks.begin) {
    new_entries[new_count++] = pack_extent(unpack_entry(entries_[first]).clip_to({0, blocks.begin}));
  }
  if (replacement != nullptr) new_entries[new_count++] = pack_extent(*replacement);
  if (first < last && entries_[last - 1].get_end() > blocks.end) {
    new_entries[new_count++] = pack_extent(unpack_entry(entries_[last - 1]).clip_to({blocks.end, kAllBlocks.end}));
  }

  const size_t old_count = last - first;
  if (new_count > old_count) {
    if (size() + new_count - old_count > entries_.capacity()) entries_.reserve(size() + kReserveStep);
    entries_.insert(entries_.begin() + last, new_count - old_count, Entry{});
  } else if (new_count < old_count) {
    entries_.erase(entries_.begin() + first + new_count, entries_.begin() + last);
    if (entries_.capacity() > size() + 4 * kReserveStep) entries_.shrink_to_fit();
  }
  std::copy_n(new_entries.begin(), new_count, entries_.begin() + first);
  if (first == 0 || first + new_count == size()) update_bounds();
  if (epochs_.size() != old_epoch_count && epochs_.size() % kEpochCleanupStep == 0) rebuild_summaries();
}

void ExtentLeaf::append_extent(const StoredExtent& extent) {
  entries_.push_back(pack_extent(extent));
  update_bounds();
}

void ExtentLeaf::move_suffix(size_t first_index, ExtentLeaf& destination) {
  destination.rebuild_summaries();
  destination.reserve(destination.size() + size() - first_index);
  for (size_t index = first_index; index < size(); ++index) destination.append_extent(unpack_entry(entries_[index]));
  entries_.resize(first_index);
  rebuild_summaries();
}

// Recomputes the epoch table, the digest and the version bound from the entries.
void ExtentLeaf::rebuild_summaries() {
  ExtentLeaf rebuilt;
  rebuilt.reserve(size());
  for (const Entry& entry : entries_) rebuilt.append_extent(unpack_entry(entry));
  *this = std::move(rebuilt);
}

bool ExtentLeaf::visit_extents(BlockRange blocks, Version after, ExtentVisitor visitor) const {
  if (version_bound_ <= after) return true;
  for (size_t index = find_entry(blocks.begin); index < size() && entries_[index].begin < blocks.end; ++index) {
    const StoredExtent extent = unpack_entry(entries_[index]);
    if (extent.version > after && !visitor(extent.clip_to(blocks))) return false;
  }
  return true;
}

uint64_t ExtentLeaf::get_digest(BlockRange blocks) const {
  if (blocks.begin <= get_begin() && get_end() <= blocks.end) return digest_;
  uint64_t digest = 0;
  visit_extents(blocks, Version{}, [&](const StoredExtent& extent) {
    digest += compute_digest(extent);
    return true;
  });
  return digest;
}

}  // namespace fedpool::store
