#include "store/format/geometry.h"

#include "store/format/checkpoint_records.h"

namespace fedpool::store {
namespace {

// Three times the size of the extent of a single block, which allows for parity and for pages that are half empty.
constexpr uint64_t kPageBytesPerBlock = 40;

// Takes the pages from the inner ends of both checkpoint regions, so that the data region is the same in every version.
void add_index_pages(uint64_t device_blocks, Geometry& geometry) {
  const uint64_t half_blocks = divide_rounding_up(device_blocks * kPageBytesPerBlock / 2, kBlockBytes);
  auto& [first, second] = geometry.checkpoints;
  first.block_count -= half_blocks;
  second.remove_prefix(half_blocks);
  geometry.index_pages = {first.get_end(), 2 * half_blocks};
  const uint64_t address_count = geometry.get_block_region().get_end();
  const uint64_t bitmap_bytes =
      divide_rounding_up(address_count, BitmapRecord::kBlockCount) * BitmapRecord::kMaxEncodedBytes;
  geometry.index_capacity_bytes =
      to_byte_count(first.block_count) - geometry.metadata_capacity_bytes - bitmap_bytes - kIndexReserveBytes;
  // Wide addresses lengthen an extent or a leaf by less than a third.
  if (address_count > kFirstWideAddress) geometry.index_capacity_bytes = geometry.index_capacity_bytes / 4 * 3;
}

}  // namespace

std::vector<BlockRun> Geometry::list_scrambling_chunks() const {
  BlockRun remainder = data;
  const BlockRun first = remainder.remove_prefix(kProbedBlocks - std::min(kProbedBlocks, data.address));
  remainder.remove_prefix(remainder.block_count - std::min(kProbedBlocks, remainder.block_count));
  std::vector<BlockRun> chunks;
  for (BlockRun run : {first, remainder, log}) {
    while (run.block_count > 0) chunks.push_back(run.remove_prefix(kScramblingChunkBlocks));
  }
  return chunks;
}

uint64_t Geometry::get_spare_blocks() const {
  return data.block_count - capacity_blocks - kUndoSpareBlocks - kMinPageBlocks;
}

Geometry compute_geometry(uint64_t device_bytes, uint32_t format_version, uint64_t log_block_count) {
  const uint64_t device_blocks = device_bytes / kBlockBytes;
  Geometry geometry;
  geometry.metadata_capacity_bytes =
      std::clamp(std::min(device_bytes / 64, std::max(2 * kMiB, device_bytes / 2048)), 256 * kKiB, 256 * kMiB);

  const uint64_t largest_commit_bytes = std::min(geometry.metadata_capacity_bytes, kMiB);
  const uint64_t min_journal_bytes = largest_commit_bytes * 9 / 8 + 32 * kKiB;
  const uint64_t journal_bytes = std::max(device_bytes / 400, min_journal_bytes);
  if (format_version >= 2 && journal_bytes >= 2 * min_journal_bytes) geometry.page_copy_count = 2;
  const uint64_t state_bytes =
      device_blocks * (kEncodedExtentBytes + kEncodedChecksumBytes) + 32 * kKiB + geometry.metadata_capacity_bytes;
  const uint64_t record_header_bytes = state_bytes / 128;

  BlockAddress next_address = kTailSlots.get_end();
  const auto add_region = [&](uint64_t byte_count) {
    const BlockRun region{next_address, divide_rounding_up(byte_count, kBlockBytes)};
    next_address = region.get_end();
    return region;
  };
  geometry.journal = add_region(journal_bytes);
  for (BlockRun& region : geometry.checkpoints) region = add_region(state_bytes + record_header_bytes);
  geometry.data = add_region(to_byte_count(device_blocks - next_address));
  geometry.capacity_blocks = geometry.data.block_count - std::clamp<uint64_t>(device_blocks / 1024, 64, 16384);
  if (log_block_count > 0) geometry.log = {device_blocks + kLogLabelCount, log_block_count};
  if (format_version >= kMinPagedFormatVersion) add_index_pages(device_blocks, geometry);
  return geometry;
}

}  // namespace fedpool::store
