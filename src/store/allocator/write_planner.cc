#include "store/allocator/write_planner.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

WriteRecord& get_write(Change& change) { return std::get<WriteRecord>(change.record); }

bool has_previous_data(const WriteRecord& write, BlockRange blocks) {
  return std::ranges::any_of(
      write.previous, [&](const StoredExtent& extent) { return extent.has_data() && extent.blocks.overlaps(blocks); });
}

// Removes and returns the longest prefix of `changes` whose data continues that of the first.
std::span<Change> take_adjacent_changes(std::span<Change>& changes) {
  size_t count = 1;
  for (; count < changes.size() && !changes[count].data.empty() && !changes.front().data.empty(); ++count) {
    const WriteRecord& last = get_write(changes[count - 1]);
    const WriteRecord& next = get_write(changes[count]);
    if (next.object_id != last.object_id || next.blocks.begin != last.blocks.end) break;
  }
  return std::exchange(changes, changes.subspan(count)).first(count);
}

}  // namespace

BlockAddress WritePlanner::place_commit(std::span<Change> changes, uint64_t block_count) {
  segments_.clear();
  cell_block_count_ = 0;
  while (!changes.empty()) {
    const std::span<Change> adjacent = take_adjacent_changes(changes);
    if (adjacent.front().data.empty()) continue;
    const BlockRange adjacent_blocks{get_write(adjacent.front()).blocks.begin, get_write(adjacent.back()).blocks.end};
    for (Change& change : adjacent) {
      for (BlockRange remainder = get_write(change).blocks; !remainder.empty();) {
        const BlockRange blocks = remainder.intersect(get_cell_blocks(remainder.begin));
        may_take_blocks_ = allocator_.get_data_space().get_free_block_count() >= block_count + kCellBlocks;
        const std::optional<Segment> segment = plan_segment(change, blocks, adjacent_blocks);
        segments_.push_back(segment.value_or(Segment{&get_write(change), blocks.size(), BlockUse::kStray}));
        if (!segment) stray_count_ += blocks.size();
        remainder.begin = blocks.end;
      }
    }
  }
  return segments_.empty() ? kNoAddress : allocator_.allocate_commit(segments_);
}

// The scattered writes to a standby would otherwise soon leave the log no cells.
bool WritePlanner::may_reserve_sparse_cell() const {
  const uint64_t unused_blocks = allocator_.get_data_space().get_region().block_count - index_.get_data_block_count();
  return write_back_.is_half_empty() || 2 * allocator_.count_cell_blocks() > unused_blocks;
}

BlockAddress WritePlanner::find_base(const CellLayout& layout, bool may_reserve) {
  const CellId cell_id{layout.object_id, layout.blocks.begin};
  if (!may_take_blocks_) return kNoAddress;
  if (const std::optional<BlockAddress> base = allocator_.find_reservation(cell_id)) return *base;
  if (layout.is_dense() || (layout.has_home() && allocator_.get_data_space().is_cell_start(layout.base))) {
    return layout.has_home() ? layout.base : kNoAddress;
  }
  const bool is_reserved = may_reserve && allocator_.reserve_cell(cell_id);
  return is_reserved ? *allocator_.find_reservation(cell_id) : kNoAddress;
}

std::optional<Segment> WritePlanner::plan_segment(Change& change, BlockRange blocks, BlockRange adjacent_blocks) {
  WriteRecord& write = get_write(change);
  const BlockRange cell = get_cell_blocks(blocks.begin);
  const CellId cell_id{write.object_id, cell.begin};
  if (blocks.begin == cell.begin || adjacent_blocks.intersect(cell) != cell) {
    takes_cell_ = adjacent_blocks.intersect(cell) == cell && allocator_.prepare_cells(cell_block_count_ + kCellBlocks);
  }
  if (takes_cell_) {
    allocator_.release_reservation(cell_id);
    cell_block_count_ += blocks.size();
    change.has_new_cells = true;
    return Segment{&write, blocks.size(), BlockUse::kCell};
  }
  const bool is_overwrite = has_previous_data(write, blocks);
  const bool keeps_cell =
      is_overwrite ? write_back_.does_log_overwrite(write.blocks.size()) : write_back_.does_place_new_data();
  if (!keeps_cell || !index_.is_loaded({write.object_id, blocks})) return std::nullopt;

  const bool is_long = to_byte_count(adjacent_blocks.size()) >= kIoUnitBytes;
  // A copy from a peer soon fills its cell.
  const bool is_copy = is_long && write.priority == WritePriority::kRecovery;
  const CellLayout layout(index_, write_back_.get_cache(), {write.object_id, blocks});
  const BlockAddress base = find_base(layout, !is_overwrite && (is_copy || may_reserve_sparse_cell()));
  std::bitset<kCellBlocks> is_vacant;
  std::optional<BlockAddress> common_base;
  for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
    const uint64_t offset = index - cell.begin;
    is_vacant[offset] = base != kNoAddress && allocator_.is_vacant(cell_id, base, offset);
    const BlockAddress home = is_vacant[offset] ? base + offset : layout.addresses[offset];
    // A commit in flight has written the block for the first time, and has found its home.
    if (home == kNoAddress && has_previous_data(write, {index, index + 1})) continue;
    const bool is_scattered = std::exchange(common_base, home - offset).value_or(home - offset) != home - offset;
    // One stray must not make others of the blocks that are at home.
    if (home == kNoAddress || (is_scattered && !layout.has_home())) return std::nullopt;
  }
  // Without free cells the log takes holes, and then pays only if it keeps a cell contiguous.
  const bool has_log = allocator_.has_log();
  const bool may_log = write_back_.may_log() && (has_log || layout.has_home());
  const bool is_direct = (is_long || !may_log) && is_vacant.count() == blocks.size();
  if (!is_direct && !may_log) return std::nullopt;

  for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
    const uint64_t offset = index - cell.begin;
    if (is_vacant[offset]) allocator_.take_vacant_block(cell_id, base, offset);
    if (!is_direct) change.logged_blocks.push_back({index, is_vacant[offset] ? base + offset : kNoAddress});
  }
  if (!is_direct) return Segment{&write, blocks.size(), has_log ? BlockUse::kLog : BlockUse::kStray};
  FEDPOOL_COVER("store.written_in_place");
  return Segment{&write, blocks.size(), BlockUse::kCell, base + blocks.begin - cell.begin};
}

}  // namespace fedpool::store
