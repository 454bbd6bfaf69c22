#include "store/admission.h"

#include <fmt/core.h>

namespace fedpool::store {
namespace {

// The extents may also create their object, and split their leaves.
uint64_t bound_index_bytes(uint64_t extent_count, uint64_t checksum_count) {
  const uint64_t extent_bytes = extent_count * kEncodedExtentBytes + checksum_count * kEncodedChecksumBytes;
  return kEncodedObjectBytes + (4 + extent_bytes / kMinSplitLeafBytes) * kEncodedLeafBytes + extent_bytes;
}

// A change that can remove extents may use a reserve, so that a full index can shrink.
Result<Growth> admit_index_growth(Growth growth, bool removes_extents, const BlockIndex& index, const Growth& pending,
                                  const Geometry& geometry) {
  const uint64_t capacity_bytes = geometry.index_capacity_bytes + (removes_extents ? kIndexReserveBytes : 0);
  if (index.get_encoded_bytes() + pending.index_bytes + growth.index_bytes <= capacity_bytes) return growth;
  return absl::OutOfRangeError(fmt::format("the block index is full: used_bytes={} capacity_bytes={}",
                                           index.get_encoded_bytes(), geometry.index_capacity_bytes));
}

Result<Growth> admit_write(const WriteRecord& write, const BlockIndex& index, const Growth& pending,
                           const Geometry& geometry) {
  const uint64_t used_blocks = index.get_data_block_count() + pending.data_blocks;
  const uint64_t new_blocks = write.has_data() ? count_new_blocks(write) : 0;
  if (new_blocks > 0 && used_blocks + new_blocks > geometry.capacity_blocks) {
    return absl::ResourceExhaustedError(
        fmt::format("the device is full: used_bytes={} plus new_bytes={} exceeds capacity_bytes={}",
                    to_byte_count(used_blocks), to_byte_count(new_blocks), to_byte_count(geometry.capacity_blocks)));
  }
  // A long write lies within one leaf. It adds an extent in each gap between higher versions, and may split one more.
  const uint64_t extent_count =
      write.blocks.size() <= kMaxTransferBlocks ? write.blocks.size() + 1 : write.previous.size() + 2;
  const Growth growth{.data_blocks = write.checksums.size(),
                      .index_bytes = bound_index_bytes(extent_count, write.checksums.size())};
  return admit_index_growth(
      growth, write.blocks.size() > kMaxTransferBlocks || (!write.has_data() && write.previous.size() > 1), index,
      pending, geometry);
}

Result<Growth> admit_metadata(const JournalRecord& record, const MetadataMap& metadata, const Growth& pending,
                              const Geometry& geometry) {
  const Growth growth{.metadata_bytes = get_max_encoded_bytes(record)};
  const uint64_t used_bytes = metadata.get_encoded_bytes();
  if (used_bytes + pending.metadata_bytes + growth.metadata_bytes <= geometry.metadata_capacity_bytes) return growth;
  const int64_t new_bytes = metadata.compute_growth(std::get<MetadataRecord>(record));
  if (pending.metadata_bytes == 0 && used_bytes + new_bytes <= geometry.metadata_capacity_bytes) return growth;
  return absl::ResourceExhaustedError(
      fmt::format("the metadata map is full: used_bytes={} plus new_bytes={} exceeds capacity_bytes={}", used_bytes,
                  new_bytes, geometry.metadata_capacity_bytes));
}

}  // namespace

Growth& Growth::operator+=(const Growth& other) {
  data_blocks += other.data_blocks;
  index_bytes += other.index_bytes;
  metadata_bytes += other.metadata_bytes;
  return *this;
}

Result<Growth> admit_record(const JournalRecord& record, const StoreState& state, const Growth& pending,
                            const Geometry& geometry) {
  const BlockIndex& index = state.index;
  if (const auto* write = std::get_if<WriteRecord>(&record)) return admit_write(*write, index, pending, geometry);
  if (std::holds_alternative<MetadataRecord>(record)) return admit_metadata(record, state.metadata, pending, geometry);
  const auto* discard = std::get_if<DiscardRecord>(&record);
  if (discard == nullptr && std::get<ClearRecord>(record).deletes_object) return Growth{};
  const Growth growth{.index_bytes = bound_index_bytes(discard != nullptr ? discard->previous.size() + 1 : 1, 0)};
  return admit_index_growth(growth, /*removes_extents=*/true, index, pending, geometry);
}

}  // namespace fedpool::store
