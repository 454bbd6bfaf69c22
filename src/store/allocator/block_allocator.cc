#include "store/allocator/block_allocator.h"

#include <numeric>

#include "base/test_hooks.h"
#include "store/memory_budget.h"

namespace fedpool::store {
namespace {

// No data is cold while at least one in this many free blocks follows another free block.
constexpr uint64_t kAdjacencyDivisor = 5;
// Below this adjacent share, many commits find no run for an inline tail.
constexpr double kScarceAdjacentShare = 0.3;
// A larger write is never scattered on purpose.
constexpr uint64_t kMaxColdBlocks = 4;
// Overwrites need these, so new data takes them only after the isolated free blocks.
constexpr uint64_t kReservedAdjacentBlocks = 2048;

// Single blocks become cold first, because scattering a larger write also makes its reads more expensive.
bool is_cold(uint64_t block_count, uint64_t age, uint64_t cold_age) {
  return block_count <= kMaxColdBlocks && (block_count == 1 ? age : age * 7 / 10) > cold_age;
}

// Assigns `runs` in order to the writes that have none.
void distribute_runs(RunList runs, std::span<WriteRecord* const> writes) {
  auto* run = runs.begin();
  for (WriteRecord* write : writes) {
    for (uint64_t remaining = write->runs.empty() ? write->blocks.size() : 0; remaining > 0;) {
      write->runs.push_back(run->remove_prefix(remaining));
      if (run->block_count == 0) ++run;
      remaining -= write->runs.back().block_count;
    }
  }
}

}  // namespace

BlockAllocator::BlockAllocator(const Geometry& geometry, const BlockBitmap& used_blocks, const StoreOptions& options)
    : geometry_(geometry),
      options_(options),
      free_space_(geometry.data, used_blocks),
      page_space_(geometry.index_pages, used_blocks),
      tail_areas_(geometry, free_space_) {}

bool BlockAllocator::prepare_blocks(uint64_t block_count) {
  if (free_space_.get_free_block_count() < block_count) free_space_.withhold_zone({});
  tail_areas_.shrink_areas(block_count);
  return free_space_.get_free_block_count() >= block_count;
}

BlockAddress BlockAllocator::allocate_commit(std::span<WriteRecord* const> writes, bool are_overwrites_temporary) {
  const uint64_t cold_age = WriteAges::kMaxAge * kAdjacencyDivisor * compute_adjacent_share();
  // Ages are tracked from well before they are needed.
  if (!ages_ && options_.separates_cold_data && cold_age < 4 * WriteAges::kMaxAge) {
    ages_.emplace(compute_memory_budget(geometry_, options_.memory_limit_bytes).write_age_bytes);
  }

  AgeList previous_ages;
  uint64_t hot_block_count = 0;
  for (WriteRecord* write : writes) {
    if (ages_ && is_cold(write->blocks.size(), append_previous_ages(*write, previous_ages), cold_age)) {
      write->runs = allocate_cold_runs(write->blocks.size());
    } else if (are_overwrites_temporary && count_new_blocks(*write) > 0) {
      write->runs = allocate_new_data_runs(write->blocks.size());
    } else {
      hot_block_count += write->blocks.size();
    }
  }
  RunList hot_runs;
  BlockAddress tail_address = allocate_hot_runs(hot_block_count, hot_runs);
  distribute_runs(std::move(hot_runs), writes);
  const BlockAddress data_end = writes.back()->runs.back().get_end();
  if (tail_address == kNoAddress && tail_areas_.try_pin_tail(data_end)) tail_address = data_end;
  if (ages_) record_ages(writes, previous_ages);
  needs_new_areas_ = tail_address == kNoAddress && hot_block_count > 0 && has_free_run(2);
  return tail_address;
}

void BlockAllocator::renew_tail_areas(bool uses_longest_runs) {
  if (options_.uses_inline_tails) tail_areas_.renew_areas(uses_longest_runs);
}

bool BlockAllocator::should_pack_block() const {
  return !needs_new_areas_ && compute_adjacent_share() < kScarceAdjacentShare;
}

bool BlockAllocator::try_move_to_tail_area(BlockAddress& address) {
  const std::optional<BlockAddress> destination = tail_areas_.allocate_single_block();
  if (!destination) return false;
  if (ages_) ages_->copy_age(address, *destination);
  free_space_.mark_free({std::exchange(address, *destination), 1});
  return true;
}

uint64_t BlockAllocator::count_adjacent_blocks() const {
  return free_space_.get_adjacent_block_count() + tail_areas_.get_block_count() - tail_areas_.get_area_count();
}

double BlockAllocator::compute_adjacent_share() const {
  return static_cast<double>(count_adjacent_blocks()) /
         static_cast<double>(free_space_.get_free_block_count() + tail_areas_.get_block_count() + 1);
}

std::optional<BlockRun> BlockAllocator::allocate_shortest_run(uint64_t min_blocks, uint64_t max_blocks) {
  const std::optional<BlockRun> run = free_space_.find_shortest_run(min_blocks);
  return run ? std::optional(free_space_.take_prefix(*run, max_blocks)) : std::nullopt;
}

uint64_t BlockAllocator::append_previous_ages(const WriteRecord& write, AgeList& ages) const {
  auto* const first = ages.insert(ages.end(), write.blocks.size(), WriteAges::kMaxAge);
  for (const StoredExtent& extent : write.previous) {
    for (uint64_t index = 0; index < extent.get_run().block_count; ++index) {
      first[extent.blocks.begin - write.blocks.begin + index] = ages_->get_age(extent.address + index);
    }
  }
  return std::accumulate(first, ages.end(), uint64_t{0}) / write.blocks.size();
}

void BlockAllocator::record_ages(std::span<WriteRecord* const> writes, const AgeList& previous_ages) {
  const auto* age = previous_ages.begin();
  for (const WriteRecord* write : writes) {
    for (const BlockRun run : write->runs) {
      for (uint64_t address = run.address; address < run.get_end(); ++address) ages_->record_write(address, *age++);
    }
  }
}

RunList BlockAllocator::allocate_cold_runs(uint64_t block_count) {
  RunList runs;
  for (; block_count > 0; block_count -= runs.back().block_count) {
    runs.push_back(free_space_.take_prefix(*free_space_.find_first_run(1), block_count));
  }
  return runs;
}

RunList BlockAllocator::allocate_new_data_runs(uint64_t block_count) {
  RunList runs;
  for (; block_count > 0; block_count -= runs.back().block_count) {
    const std::optional<BlockRun> isolated =
        count_adjacent_blocks() < kReservedAdjacentBlocks ? free_space_.find_run_in_dense_group() : std::nullopt;
    runs.push_back(isolated ? free_space_.take_prefix(*isolated, block_count)
                            : tail_areas_.allocate_separate_run(block_count));
  }
  return runs;
}

std::optional<BlockRun> BlockAllocator::allocate_inline_run(uint64_t block_count) {
  if (const std::optional<BlockRun> run = tail_areas_.allocate_run(block_count)) return run;
  // With a second request in either case, a tail slot is better, because it announces new areas.
  const uint64_t area_blocks = tail_areas_.get_max_run_blocks();
  if (area_blocks == 0 || free_space_.find_shortest_run(std::min(block_count, area_blocks + 2))) return std::nullopt;
  return tail_areas_.allocate_run(area_blocks);
}

BlockAddress BlockAllocator::allocate_hot_runs(uint64_t block_count, RunList& runs) {
  if (block_count == 0) return kNoAddress;
  const std::optional<BlockRun> inline_run = allocate_inline_run(block_count);
  free_space_.take_fewest_runs(block_count - (inline_run ? inline_run->block_count : 0), runs);
  if (!inline_run) return kNoAddress;
  runs.push_back(*inline_run);
  return inline_run->get_end();
}

}  // namespace fedpool::store
