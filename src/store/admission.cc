#include "store/admission.h"

#include <fmt/core.h>

namespace fedpool::store {
namespace {

constexpr uint64_t kUndoEntryBytes = std::max(UndoRecord::kMaxEncodedBytes, kEncodedObjectBytes);

// The extents may also create their object, and split their leaves.
uint64_t bound_index_bytes(uint64_t extent_count, uint64_t checksum_count) {
  const uint64_t extent_bytes = extent_count * kEncodedExtentBytes + checksum_count * kEncodedChecksumBytes;
  return kEncodedObjectBytes + (4 + extent_bytes / kMinSplitLeafBytes) * kEncodedLeafBytes + extent_bytes;
}

// A replaced extent may be retained. Any other may divide the write's entry, and supersede each of its blocks.
uint64_t bound_undo_bytes(const WriteRecord& write, bool may_have_undo_log) {
  uint64_t byte_count =
      write.is_reversible ? kUndoEntryBytes + write.previous_checksums.size() * kEncodedChecksumBytes : 0;
  for (const StoredExtent& extent : write.previous) {
    if (write.is_reversible) byte_count += write.replaces(extent.version) ? kEncodedExtentBytes : kUndoEntryBytes;
    if (write.replaces(extent.version) || !may_have_undo_log) continue;
    byte_count +=
        (write.has_data() ? extent.blocks.size() : 1) * (kUndoEntryBytes + kEncodedExtentBytes + kEncodedChecksumBytes);
  }
  return byte_count;
}

// Returns the undo bytes of one rewrite of the uncommitted writes, at most. Each rewrite retains an extent and its
// checksums, even if the write has replaced unwritten blocks and so retains none.
uint64_t bound_rewrite_bytes(uint64_t undo_bytes, uint64_t uncommitted_block_count) {
  return undo_bytes + undo_bytes / kUndoEntryBytes * kEncodedExtentBytes +
         uncommitted_block_count * kEncodedChecksumBytes;
}

// Returns by how much a write with data raises the sum of the used and the retained blocks, at most.
uint64_t count_occupied_blocks(const WriteRecord& write, const UndoLog& undo_log) {
  uint64_t block_count = write.blocks.size();
  for (const StoredExtent& extent : write.previous) {
    const bool frees_blocks = write.replaces(extent.version)
                                  ? extent.has_data() && !write.is_reversible
                                  : (extent.version == write.version && write.is_reversible) ||
                                        !undo_log.has_replacement(extent.version, extent.blocks);
    if (frees_blocks) {
      block_count -= extent.blocks.size();
    } else if (write.is_link && write.replaces(extent.version)) {
      block_count -= undo_log.count_duplicates(extent, [](const UndoEntry&) { return true; });
    }
  }
  return block_count;
}

uint64_t get_lendable_bytes(const Geometry& geometry) { return geometry.index_capacity_bytes / 2; }

// A change that can remove extents may use a reserve, so that a full index can shrink. Any other leaves room for the
// reservations and the essential changes of the metadata map. `headroom_bytes` must stay free.
Result<Growth> admit_index_growth(Growth growth, bool removes_extents, const StoreState& state, const Growth& pending,
                                  const Geometry& geometry, uint64_t headroom_bytes = 0) {
  const uint64_t metadata_bytes =
      state.metadata.get_encoded_bytes() + pending.metadata_bytes +
      (removes_extents ? 0 : state.metadata.get_reserved_bytes() + geometry.metadata_capacity_bytes / 8);
  const uint64_t lent_bytes = std::min(metadata_bytes - std::min(metadata_bytes, geometry.metadata_capacity_bytes),
                                       get_lendable_bytes(geometry));
  const uint64_t capacity_bytes =
      geometry.index_capacity_bytes - lent_bytes + (removes_extents ? kIndexReserveBytes : 0);
  if (state.index.get_encoded_bytes() + pending.index_bytes + growth.index_bytes + headroom_bytes <= capacity_bytes) {
    return growth;
  }
  return absl::OutOfRangeError(fmt::format("the block index is full: used_bytes={} capacity_bytes={}",
                                           state.index.get_encoded_bytes(), capacity_bytes));
}

Result<Growth> admit_write(const WriteRecord& write, const StoreState& state, const Growth& pending,
                           const Geometry& geometry) {
  const uint64_t used_blocks = state.index.get_data_block_count() + pending.data_blocks + pending.linked_blocks;
  const uint64_t new_blocks = write.has_data() ? count_new_blocks(write) : 0;
  if (new_blocks > 0 && used_blocks + new_blocks > geometry.capacity_blocks) {
    return absl::ResourceExhaustedError(
        fmt::format("the device is full: used_bytes={} plus new_bytes={} exceeds capacity_bytes={}",
                    to_byte_count(used_blocks), to_byte_count(new_blocks), to_byte_count(geometry.capacity_blocks)));
  }
  const uint64_t retained_blocks = state.index.get_retained_block_count();
  const uint64_t occupied_blocks =
      write.has_data() ? count_occupied_blocks(write, state.index.get_object(write.object_id).undo_log) : 0;
  const uint64_t rewrite_count = static_cast<uint64_t>(write.priority) - 1;
  const uint64_t headroom_blocks = rewrite_count * (state.index.get_uncommitted_block_count() + occupied_blocks);
  if (occupied_blocks > 0 &&
      used_blocks + retained_blocks + occupied_blocks + headroom_blocks > geometry.capacity_blocks + kUndoSpareBlocks) {
    return absl::ResourceExhaustedError(
        fmt::format("the undo space is full: used_bytes={} plus retained_bytes={} leaves no room for new_bytes={}",
                    to_byte_count(used_blocks), to_byte_count(retained_blocks), to_byte_count(occupied_blocks)));
  }
  // A long write lies within one leaf. It adds an extent in each gap between higher versions, and may split one more.
  const uint64_t extent_count =
      write.blocks.size() <= kMaxTransferBlocks ? write.blocks.size() + 1 : write.previous.size() + 2;
  const bool may_have_undo_log = state.index.get_undo_bytes() > 0 || pending.index_bytes > 0;
  const uint64_t undo_bytes = bound_undo_bytes(write, may_have_undo_log);
  const uint64_t linked_blocks = write.is_link ? write.checksums.size() : 0;
  const Growth growth{.data_blocks = write.checksums.size() - linked_blocks,
                      .linked_blocks = linked_blocks,
                      .index_bytes = bound_index_bytes(extent_count, write.checksums.size()) + undo_bytes +
                                     linked_blocks * SharedBlockRecord::kMaxEncodedBytes};
  const uint64_t headroom_bytes =
      rewrite_count * bound_rewrite_bytes(state.index.get_undo_bytes() + undo_bytes,
                                          state.index.get_uncommitted_block_count() + write.checksums.size());
  return admit_index_growth(
      growth, write.blocks.size() > kMaxTransferBlocks || (!write.has_data() && write.previous.size() > 1), state,
      pending, geometry, headroom_bytes);
}

Result<Growth> admit_metadata(const JournalRecord& record, const StoreState& state, const Growth& pending,
                              const Geometry& geometry) {
  const auto& metadata_record = std::get<MetadataRecord>(record);
  const Growth growth{.metadata_bytes = get_max_encoded_bytes(record)};
  const int64_t new_bytes = pending.metadata_bytes == 0 ? state.metadata.compute_growth(metadata_record)
                                                        : static_cast<int64_t>(growth.metadata_bytes);
  if (new_bytes <= 0) return growth;
  const uint64_t used_bytes = state.metadata.get_encoded_bytes();
  const uint64_t total_bytes = used_bytes + pending.metadata_bytes + new_bytes;
  const uint64_t limit_bytes = get_metadata_limit_bytes(compute_metadata_space(state, geometry), metadata_record.use);
  const uint64_t reserved_bytes =
      metadata_record.use == MetadataUse::kEssential ? 0 : state.metadata.get_reserved_bytes();
  if (total_bytes + reserved_bytes > limit_bytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the metadata map is full: used_bytes={} plus new_bytes={} exceeds limit_bytes={}",
                    used_bytes + reserved_bytes, new_bytes, limit_bytes));
  }
  if (total_bytes <= geometry.metadata_capacity_bytes) return growth;
  const uint64_t max_index_bytes = geometry.index_capacity_bytes + geometry.metadata_capacity_bytes - total_bytes;
  if (state.index.get_encoded_bytes() + pending.index_bytes <= max_index_bytes) return growth;
  return absl::OutOfRangeError(
      fmt::format("the metadata map is full: used_bytes={} and the block index has no space to lend", used_bytes));
}

}  // namespace

Growth& Growth::operator+=(const Growth& other) {
  data_blocks += other.data_blocks;
  linked_blocks += other.linked_blocks;
  index_bytes += other.index_bytes;
  metadata_bytes += other.metadata_bytes;
  return *this;
}

uint64_t compute_metadata_space(const StoreState& state, const Geometry& geometry) {
  const uint64_t flushed_index_bytes =
      std::min(state.index.get_encoded_bytes() - state.index.get_recent_bytes() - state.index.get_undo_bytes(),
               geometry.index_capacity_bytes);
  return geometry.metadata_capacity_bytes +
         std::min(get_lendable_bytes(geometry), geometry.index_capacity_bytes - flushed_index_bytes);
}

Result<Growth> admit_record(const JournalRecord& record, const StoreState& state, const Growth& pending,
                            const Geometry& geometry) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) return admit_write(*write, state, pending, geometry);
  if (std::holds_alternative<MetadataRecord>(record)) return admit_metadata(record, state, pending, geometry);
  const auto* discard = std::get_if<DiscardRecord>(&record);
  if (discard == nullptr && std::get<ClearRecord>(record).deletes_object) return Growth{};
  const Growth growth{.index_bytes = bound_index_bytes(discard != nullptr ? discard->previous.size() + 1 : 1, 0)};
  return admit_index_growth(growth, /*removes_extents=*/true, state, pending, geometry);
}

}  // namespace fedpool::store
