#include "store/admission.h"

#include <fmt/core.h>

namespace fedpool::store {
namespace {

// A write adds an extent in each gap between extents of higher versions, and may split one more.
uint64_t bound_new_extents(const WriteRecord& write, const BlockIndex& index, const Growth& pending) {
  if (write.blocks.size() <= kMaxTransferBlocks) return write.blocks.size() + 1;
  const ExtentMap& extents = index.get_object(write.object_id).extents;
  return extents.find_prefix(write.blocks, SIZE_MAX).max_extent_count + pending.extents + 2;
}

// Returns by how much a write of zeros would change the number of extents.
int64_t count_new_extents(const WriteRecord& write, const BlockIndex& index) {
  int64_t extent_count = 0;
  uint64_t gap_begin = write.blocks.begin;
  // The margin shows which extents continue outside the write.
  const BlockRange margin{std::max<uint64_t>(write.blocks.begin, 1) - 1, write.blocks.end + 1};
  index.get_object(write.object_id).extents.visit_extents(margin, Version{}, [&](const StoredExtent& present) {
    if (!present.blocks.overlaps(write.blocks)) return true;
    if (write.replaces(present.version)) {
      extent_count += int{present.blocks.begin < write.blocks.begin} + int{present.blocks.end > write.blocks.end} - 1;
    } else {
      extent_count += int{gap_begin < present.blocks.begin};
      gap_begin = present.blocks.end;
    }
    return true;
  });
  return extent_count + int{gap_begin < write.blocks.end};
}

Result<Growth> admit_write(const WriteRecord& write, const BlockIndex& index, const Growth& pending,
                           const Geometry& geometry) {
  Growth growth{.data_blocks = write.checksums.size(), .extents = bound_new_extents(write, index, pending)};
  growth.index_bytes =
      kEncodedObjectBytes + growth.extents * kEncodedExtentBytes + growth.data_blocks * kEncodedChecksumBytes;

  const uint64_t used_blocks = index.get_data_block_count() + pending.data_blocks;
  if (write.has_data() && used_blocks + growth.data_blocks > geometry.capacity_blocks) {
    const uint64_t new_blocks = index.count_new_blocks(write);
    if (new_blocks > 0 && used_blocks + new_blocks > geometry.capacity_blocks) {
      return absl::ResourceExhaustedError(
          fmt::format("the device is full: used_bytes={} plus new_bytes={} exceeds capacity_bytes={}",
                      to_byte_count(used_blocks), to_byte_count(new_blocks), to_byte_count(geometry.capacity_blocks)));
    }
  }
  if (index.get_encoded_bytes() + pending.index_bytes + growth.index_bytes > geometry.index_capacity_bytes) {
    const bool keeps_size = !write.has_data() && pending.extents == 0 && count_new_extents(write, index) <= 0;
    if (!keeps_size) {
      return absl::ResourceExhaustedError(fmt::format("the block index is full: used_bytes={} capacity_bytes={}",
                                                      index.get_encoded_bytes(), geometry.index_capacity_bytes));
    }
  }
  return growth;
}

}  // namespace

Growth& Growth::operator+=(const Growth& other) {
  data_blocks += other.data_blocks;
  extents += other.extents;
  index_bytes += other.index_bytes;
  metadata_bytes += other.metadata_bytes;
  return *this;
}

Result<Growth> admit_record(const JournalRecord& record, const StoreState& state, const Growth& pending,
                            const Geometry& geometry) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) return admit_write(*write, state.index, pending, geometry);
  const auto* metadata = std::get_if<MetadataRecord>(&record);
  if (metadata == nullptr) return Growth{};

  const Growth growth{.metadata_bytes = get_max_encoded_bytes(record)};
  const uint64_t used_bytes = state.metadata.get_encoded_bytes();
  if (used_bytes + pending.metadata_bytes + growth.metadata_bytes <= geometry.metadata_capacity_bytes) return growth;
  const int64_t new_bytes = state.metadata.compute_growth(*metadata);
  if (pending.metadata_bytes == 0 && used_bytes + new_bytes <= geometry.metadata_capacity_bytes) return growth;
  return absl::ResourceExhaustedError(
      fmt::format("the metadata map is full: used_bytes={} plus new_bytes={} exceeds capacity_bytes={}", used_bytes,
                  new_bytes, geometry.metadata_capacity_bytes));
}

}  // namespace fedpool::store
