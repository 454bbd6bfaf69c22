#include "store/allocator/block_mover.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

bool BlockMover::is_home_vacant(const CellLayout& layout) const {
  for (uint64_t offset = 0; offset < kCellBlocks && layout.has_home(); ++offset) {
    const bool is_stray = layout.addresses[offset] != kNoAddress && layout.addresses[offset] != layout.base + offset;
    if (is_stray && !allocator_.is_vacant({layout.object_id, layout.blocks.begin}, layout.base, offset)) return false;
  }
  return layout.has_home();
}

Task<uint64_t> BlockMover::gather_cell(const CellLayout& layout, std::optional<BlockAddress> base) {
  FEDPOOL_COVER("store.cell_gathered");
  const CellId cell_id{layout.object_id, layout.blocks.begin};
  const BlockList blocks = co_await read_blocks(
      layout, [&](uint64_t offset) { return !base || layout.addresses[offset] != *base + offset; });
  if (!base && allocator_.reserve_cell(cell_id)) base = allocator_.find_reservation(cell_id);
  if (!base) co_return 0;
  uint64_t moved_count = 0;
  for (const WriteBackCache::Block& block : blocks) {
    const uint64_t offset = block.block_index - layout.blocks.begin;
    if (!allocator_.is_vacant(cell_id, *base, offset)) continue;
    allocator_.take_vacant_block(cell_id, *base, offset);
    write_back_.move_blocks({&block, 1}, *base + offset);
    ++moved_count;
  }
  co_return moved_count;
}

Task<> BlockMover::displace_blocks(const CellLayout& layout, OffsetFilter is_selected) {
  const BlockList blocks = co_await read_blocks(layout, std::move(is_selected));
  for (std::span remainder(blocks); !remainder.empty();) {
    const std::optional<BlockRun> run = allocator_.allocate_stray_run(remainder.size());
    if (!run) break;
    write_back_.move_blocks(remainder.first(run->block_count), run->address);
    remainder = remainder.subspan(run->block_count);
  }
}

Task<BlockMover::BlockList> BlockMover::read_blocks(const CellLayout& layout, OffsetFilter is_selected) {
  while (!write_back_.can_move_blocks()) co_await sleep_for(scheduler_, kPollInterval);
  const auto is_read = [&](uint64_t offset) { return layout.addresses[offset] != kNoAddress && is_selected(offset); };
  BlockList blocks;
  for (uint64_t first = 0, end = 0; first < kCellBlocks; first = std::max(end, first + 1)) {
    uint64_t byte_count = 0;
    for (end = first; end < kCellBlocks && is_read(end); ++end) {
      const bool is_adjacent = end > first && layout.addresses[end] == layout.addresses[end - 1] + 1;
      if (is_adjacent && (end - first) * kBlockBytes < byte_count) continue;
      if (byte_count >= pacing_.get_max_request_bytes()) break;
      byte_count += kIoUnitBytes;
    }
    if (end == first) continue;
    const BlockRange piece{layout.blocks.begin + first, layout.blocks.begin + end};
    const BackgroundPermit permit = co_await pacing_.acquire_permit(byte_count, priority_);
    const Result<BlockData> result =
        co_await reader_.read_blocks(layout.object_id, piece, BlockReader::ChecksumType::kStored);
    if (!result.ok()) continue;
    for (const Extent& extent : result->extents) {
      for (uint64_t index = extent.blocks.begin; index < extent.blocks.end && !extent.is_zero; ++index) {
        blocks.push_back({layout.object_id, index, extent.version, result->checksums[index - piece.begin],
                          slice_blocks(result->data, index - piece.begin, 1)});
      }
    }
  }
  co_return blocks;
}

}  // namespace fedpool::store
