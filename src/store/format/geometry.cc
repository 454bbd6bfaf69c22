#include "store/format/geometry.h"

namespace fedpool::store {

Geometry compute_geometry(uint64_t device_bytes, uint32_t format_version) {
  const uint64_t device_blocks = device_bytes / kBlockBytes;
  Geometry geometry{.has_packed_blocks = format_version >= 3};
  geometry.index_capacity_bytes = device_blocks * (kEncodedExtentBytes + kEncodedChecksumBytes) + 32 * kKiB;
  geometry.metadata_capacity_bytes =
      std::clamp(std::min(device_bytes / 64, std::max(2 * kMiB, device_bytes / 2048)), 256 * kKiB, 256 * kMiB);

  const uint64_t largest_commit_bytes = std::min(geometry.metadata_capacity_bytes, kMiB);
  const uint64_t min_journal_bytes = largest_commit_bytes * 9 / 8 + 32 * kKiB;
  const uint64_t journal_bytes = std::max(device_bytes / 400, min_journal_bytes);
  if (format_version >= 2 && journal_bytes >= 2 * min_journal_bytes) geometry.page_copy_count = 2;
  const uint64_t state_bytes = geometry.index_capacity_bytes + geometry.metadata_capacity_bytes;
  const uint64_t record_header_bytes = state_bytes / 128;

  BlockAddress next_address = kTailSlots.get_end();
  const auto add_region = [&](uint64_t byte_count) {
    const BlockRun region{next_address, static_cast<uint32_t>(divide_rounding_up(byte_count, kBlockBytes))};
    next_address = region.get_end();
    return region;
  };
  geometry.journal = add_region(journal_bytes);
  for (BlockRun& region : geometry.checkpoints) region = add_region(state_bytes + record_header_bytes);
  geometry.data = add_region(to_byte_count(device_blocks - next_address));
  geometry.capacity_blocks = geometry.data.block_count - std::clamp<uint64_t>(device_blocks / 1024, 64, 16384);
  return geometry;
}

}  // namespace fedpool::store
