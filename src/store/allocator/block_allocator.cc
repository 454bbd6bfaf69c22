#include "store/allocator/block_allocator.h"

#include "store/memory_budget.h"

namespace fedpool::store {
namespace {

// The log keeps this part of the device, but less if the free space has few holes that could become cells.
constexpr uint64_t kLogDivisor = 64;
constexpr uint64_t kHolesPerLogBlock = 2;
constexpr uint64_t kMinLogBlocks = 2 * kCellBlocks;
// Reservations may reduce it to this part, because each that fails makes strays.
constexpr uint64_t kMinLogDivisor = 1024;
// With this share of the device free, strays may take cells however few are left.
constexpr double kAmpleFreeShare = 0.45;
constexpr uint64_t kReservationMemoryBytes = 64;
// When overwrites find no run for their tail, reservations yield about as many as one renewal needs.
constexpr int kYieldedReservations = 8;
// While cells are spare, one reservation is checked in this many commits, because a check reads the index.
constexpr uint64_t kCommitsPerSweep = 16;

}  // namespace

BlockAllocator::BlockAllocator(const Geometry& geometry, const BlockIndex& index, const StoreOptions& options)
    : geometry_(geometry),
      index_(index),
      options_(options),
      max_reservation_count_(compute_memory_budget(geometry, options.memory_limit_bytes).reservation_bytes /
                             kReservationMemoryBytes),
      free_space_(geometry.data, index.get_used_blocks()),
      page_space_(geometry.index_pages, index.get_used_blocks()),
      log_space_(geometry.log, index.get_used_blocks()),
      tail_areas_(geometry, free_space_) {}

void BlockAllocator::free_run(BlockRun run) {
  (geometry_.data.contains(run) ? free_space_ : geometry_.log.contains(run) ? log_space_ : page_space_).mark_free(run);
}

void BlockAllocator::free_tail(BlockAddress tail_address) {
  const BlockRun tail{tail_address, 1};
  geometry_.log.contains(tail) ? log_space_.mark_free(tail) : tail_areas_.unpin_tail(tail_address);
}

bool BlockAllocator::prepare_blocks(uint64_t block_count) {
  const auto is_sufficient = [&] { return free_space_.get_free_block_count() >= block_count; };
  if (is_sufficient()) return true;
  free_space_.withhold_zone({});
  close_stray_run();
  tail_areas_.shrink_areas(is_sufficient);
  while (!is_sufficient() && !reservations_.empty()) sweep_reservation(/*is_forced=*/true);
  return is_sufficient();
}

bool BlockAllocator::prepare_cells(uint64_t block_count) {
  const auto is_sufficient = [&] {
    return free_space_.get_cell_block_count() >= block_count ||
           free_space_.get_cell_block_count() + tail_areas_.count_unpinned_blocks(BlockUse::kCell) >= block_count;
  };
  if (is_sufficient()) return true;
  if (count_cell_blocks() >= block_count)
    tail_areas_.shrink_areas([&] { return free_space_.get_cell_block_count() >= block_count; });
  return is_sufficient();
}

uint64_t BlockAllocator::count_cell_blocks() const {
  return free_space_.get_cell_block_count() + tail_areas_.get_block_count(BlockUse::kLog) +
         tail_areas_.get_block_count(BlockUse::kCell);
}

bool BlockAllocator::has_spare_cell() const {
  return count_cell_blocks() >= kMinLogBlocks + std::min({geometry_.data.block_count / kLogDivisor, kMaxLogBlocks,
                                                          free_space_.get_hole_count() / kHolesPerLogBlock});
}

bool BlockAllocator::may_strays_take_cells() const {
  return has_spare_cell() && (count_cell_blocks() > free_space_.get_hole_count() ||
                              free_space_.get_free_block_count() >= kAmpleFreeShare * geometry_.data.block_count);
}

// On a full device that has more free cells than holes, the holes are mostly those of the log.
TailAreas::StraySource BlockAllocator::get_stray_source() const {
  if (!may_strays_take_cells()) return TailAreas::StraySource::kHoles;
  if (geometry_.has_log_device()) return TailAreas::StraySource::kAny;
  const bool is_ample =
      geometry_.data.block_count - index_.get_data_block_count() >= kAmpleFreeShare * geometry_.data.block_count;
  return is_ample ? TailAreas::StraySource::kAny : TailAreas::StraySource::kCells;
}

bool BlockAllocator::reserve_cell(CellId cell_id) {
  if (count_cell_blocks() < kMinLogBlocks + std::min(geometry_.data.block_count / kMinLogDivisor, kMaxLogBlocks))
    return false;
  tail_areas_.shrink_areas([&] { return free_space_.get_cell_block_count() >= kCellBlocks; });
  const std::optional<BlockRun> run = free_space_.find_shortest_run(SpaceKind::kCells, kCellBlocks);
  if (!run) return false;
  const BlockAddress base = free_space_.take_prefix(*run, kCellBlocks).address;
  release_reservation(cell_id);
  if (reservations_.size() >= max_reservation_count_) sweep_reservation(/*is_forced=*/true);
  reservations_[cell_id] = {base, std::bitset<kCellBlocks>().set(), commit_count_};
  return true;
}

void BlockAllocator::release_reservation(CellId cell_id) {
  const auto node = reservations_.extract(cell_id);
  for (uint64_t offset = 0; node && offset < kCellBlocks; ++offset) {
    if (node.mapped().is_vacant[offset]) free_space_.mark_free({node.mapped().base + offset, 1});
  }
}

bool BlockAllocator::is_abandoned(CellId cell_id, const Reservation& reservation) const {
  const ObjectRange range{cell_id.first, {cell_id.second, cell_id.second + kCellBlocks}};
  if (reservation.commit_count + kMaxCommitsInFlight >= commit_count_ || !index_.is_loaded(range)) return false;
  bool has_data = false;
  index_.visit_extents(range, [&](const StoredExtent& extent) { return !(has_data = extent.has_data()); });
  return !has_data;
}

void BlockAllocator::sweep_reservation(bool is_forced) {
  if (reservations_.empty()) return;
  auto next = reservations_.upper_bound(swept_cell_id_);
  if (next == reservations_.end()) next = reservations_.begin();
  swept_cell_id_ = next->first;
  if (is_forced || is_abandoned(next->first, next->second)) release_reservation(swept_cell_id_);
}

std::optional<BlockAddress> BlockAllocator::find_reservation(CellId cell_id) const {
  const auto position = reservations_.find(cell_id);
  return position == reservations_.end() ? std::nullopt : std::optional(position->second.base);
}

bool BlockAllocator::is_vacant(CellId cell_id, BlockAddress base, uint64_t offset) const {
  const auto position = reservations_.find(cell_id);
  return (position != reservations_.end() && position->second.base == base && position->second.is_vacant[offset]) ||
         (free_space_.is_cell_start(base) && free_space_.is_hole(base + offset));
}

void BlockAllocator::take_vacant_block(CellId cell_id, BlockAddress base, uint64_t offset) {
  if (free_space_.is_hole(base + offset)) {
    free_space_.take_prefix({base + offset, 1}, 1);
  } else if (reservations_.at(cell_id).is_vacant.reset(offset).none()) {
    reservations_.erase(cell_id);
  }
}

std::optional<BlockRun> BlockAllocator::allocate_stray_run(uint64_t max_blocks) {
  if (open_stray_run_.block_count < max_blocks) close_stray_run();
  // The holes are then mostly those of the log, whose cells must become free again.
  if (open_stray_run_.block_count == 0 && may_strays_take_cells()) {
    const std::optional<BlockRun> cells = free_space_.find_shortest_run(SpaceKind::kCells, kCellBlocks);
    if (cells) open_stray_run_ = free_space_.take_prefix(*cells, kMinLogBlocks);
  }
  if (open_stray_run_.block_count > 0) return open_stray_run_.remove_prefix(max_blocks);
  std::optional<BlockRun> run = free_space_.find_shortest_run(SpaceKind::kHoles, max_blocks);
  if (!run) run = free_space_.find_longest_run(SpaceKind::kHoles);
  return run ? std::optional(free_space_.take_prefix(*run, max_blocks)) : std::nullopt;
}

void BlockAllocator::close_stray_run() {
  if (open_stray_run_.block_count > 0) free_space_.mark_free(std::exchange(open_stray_run_, {}));
}

void BlockAllocator::allocate_runs(BlockUse use, uint64_t block_count, RunList& runs) {
  // An earlier use may have taken a part of a cell in the withheld zone, whose remainder is then withheld too.
  if (free_space_.get_free_block_count() < block_count) free_space_.withhold_zone({});
  if (use == BlockUse::kStray && get_stray_source() != TailAreas::StraySource::kCells) {
    return free_space_.take_fewest_runs(block_count, runs, SpaceKind::kHoles, !may_strays_take_cells());
  }
  // A short run from the map would leave the rest of its cell unused.
  while (block_count > 0 && (use != BlockUse::kCell || free_space_.get_cell_block_count() < block_count)) {
    const std::optional<BlockRun> run = tail_areas_.allocate_prefix(use, block_count);
    if (!run) break;
    runs.push_back(*run);
    block_count -= run->block_count;
  }
  free_space_.take_fewest_runs(block_count, runs, SpaceKind::kCells, /*is_kind_required=*/true);
}

std::optional<BlockRun> BlockAllocator::allocate_inline_run(BlockUse use, uint64_t block_count) {
  if (const std::optional<BlockRun> run = tail_areas_.allocate_run(use, block_count)) return run;
  const uint64_t area_blocks = tail_areas_.get_max_run_blocks(use);
  if (area_blocks == 0) return std::nullopt;
  // Two requests of at least one I/O unit cost as much as one.
  constexpr uint64_t kUnitBlocks = kIoUnitBytes / kBlockBytes;
  if (use == BlockUse::kLog && block_count >= 2 * kUnitBlocks && area_blocks >= kUnitBlocks) {
    return tail_areas_.allocate_run(use, std::min(area_blocks, block_count - kUnitBlocks));
  }
  // With a second request in either case, a tail slot is better, because it announces new areas.
  const uint64_t min_blocks = std::min(block_count, area_blocks + 2);
  const bool has_longer_run =
      (use == BlockUse::kStray && free_space_.find_shortest_run(SpaceKind::kHoles, min_blocks)) ||
      ((use != BlockUse::kStray || may_strays_take_cells()) &&
       free_space_.find_shortest_run(SpaceKind::kCells, min_blocks));
  return has_longer_run ? std::nullopt : tail_areas_.allocate_run(use, area_blocks);
}

BlockAddress BlockAllocator::allocate_commit(std::span<const Segment> segments) {
  std::array<uint64_t, kBlockUseCount> block_counts{};
  for (const Segment& segment : segments) {
    if (segment.address == kNoAddress) block_counts[static_cast<size_t>(segment.use)] += segment.block_count;
  }
  std::optional<BlockRun> inline_run;
  BlockUse inline_use{};
  std::array<RunList, kBlockUseCount> runs_by_use;
  if (uint64_t& log_count = block_counts[static_cast<size_t>(BlockUse::kLog)];
      log_count < log_space_.get_free_block_count()) {
    RunList& runs = runs_by_use[static_cast<size_t>(inline_use = BlockUse::kLog)];
    log_space_.take_fewest_runs(log_count + 1, runs);
    inline_run = {runs.back().address, runs.back().block_count - 1};
    runs.pop_back();
    log_count = inline_run->block_count;
  }
  for (const BlockUse use : {BlockUse::kLog, BlockUse::kStray, BlockUse::kCell}) {
    const uint64_t block_count = block_counts[static_cast<size_t>(use)];
    if (!inline_run && block_count > 0) inline_run = allocate_inline_run(inline_use = use, block_count);
  }
  for (const BlockUse use : {BlockUse::kCell, BlockUse::kLog, BlockUse::kStray}) {
    const auto index = static_cast<size_t>(use);
    const bool is_inline = inline_run && use == inline_use;
    allocate_runs(use, block_counts[index] - (is_inline ? inline_run->block_count : 0), runs_by_use[index]);
    if (is_inline && inline_run->block_count > 0) runs_by_use[index].push_back(*inline_run);
  }
  const BlockAddress tail_address = inline_run ? inline_run->get_end() : kNoAddress;

  std::array<size_t, kBlockUseCount> run_indices{};
  for (const auto& [write, block_count, use, address] : segments) {
    if (address != kNoAddress) append_run({address, block_count}, write->runs);
    size_t& run_index = run_indices[static_cast<size_t>(use)];
    for (uint64_t remaining = address == kNoAddress ? block_count : 0; remaining > 0;) {
      BlockRun& source = runs_by_use[static_cast<size_t>(use)][run_index];
      const BlockRun run = source.remove_prefix(remaining);
      if (source.block_count == 0) ++run_index;
      remaining -= run.block_count;
      append_run(run, write->runs);
    }
  }

  const auto is_stray_overwrite = [](const Segment& segment) {
    return segment.use == BlockUse::kStray && !segment.write->previous.empty();
  };
  const bool lacks_stray_runs =
      !inline_run && !may_strays_take_cells() && std::ranges::any_of(segments, is_stray_overwrite);
  const int sweep_count =
      lacks_stray_runs || !has_spare_cell() ? kYieldedReservations : int{commit_count_ % kCommitsPerSweep == 0};
  for (int count = 0; count < sweep_count; ++count) sweep_reservation(lacks_stray_runs);
  ++commit_count_;
  return tail_address;
}

void BlockAllocator::renew_tail_areas() {
  if (options_.uses_inline_tails) tail_areas_.renew_areas(get_stray_source());
}

}  // namespace fedpool::store
