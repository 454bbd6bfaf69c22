#include "store/write_back_controller.h"

#include "base/test_hooks.h"
#include "store/memory_budget.h"

namespace fedpool::store {
namespace {

constexpr double kMinFillFraction = 0.55;
// Below this, redirection alone needs less device time, so write-back uses only idle time.
constexpr double kMinUrgentFillFraction = 0.7;
constexpr double kMinMultiBlockShare = 0.05;
constexpr double kMinLogShare = 0.3;
constexpr double kShareSmoothing = 1.0 / 256;
// Each cached block occupies two device blocks, and the remaining free ones must form runs.
constexpr double kLogBlocksPerCachedBlock = 2;
constexpr uint64_t kDeviceBlocksPerCachedBlock = 16;
// One more write-back runs concurrently for this many blocks above the target.
constexpr size_t kExcessBlocksPerWriteBack = 16;
constexpr size_t kMaxExcessBlocks = 1024;
// Paced write-backs keep this part of the cache free for bursts.
constexpr size_t kHeadroomDivisor = 3;
constexpr size_t kDefragmentationDivisor = 8;
constexpr size_t kMaxWaitingMoves = 32;
// The cache is emptied once no write has entered it for one to two of these periods.
constexpr Duration kIdlePeriod = 1s;

}  // namespace

WriteBackController::WriteBackController(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                         const BlockIndex& index, const BlockAllocator& allocator,
                                         BlockReclaimer& reclaimer, const StoreOptions& options,
                                         std::function<void(const Status&)> handle_result)
    : device_(device),
      geometry_(geometry),
      index_(index),
      allocator_(allocator),
      reclaimer_(reclaimer),
      pacing_(options.pacing),
      memory_blocks_(
          std::min(geometry.data.block_count / kDeviceBlocksPerCachedBlock,
                   compute_memory_budget(geometry, options.memory_limit_bytes).write_back_bytes / kBlockBytes)),
      handle_result_(std::move(handle_result)),
      cache_(index),
      idle_timer_(scheduler, [this] { check_idleness(); }) {}

bool WriteBackController::is_workload_suitable() const {
  return index_.get_data_block_count() >= kMinFillFraction * geometry_.capacity_blocks &&
         multi_block_share_ >= kMinMultiBlockShare;
}

uint64_t WriteBackController::count_free_blocks() const {
  return geometry_.data.block_count - index_.get_data_block_count();
}

double WriteBackController::compute_contiguous_share() const {
  // Each cached block may divide a free run.
  const double run_count = static_cast<double>(allocator_.get_free_run_count()) - cache_.get_home_count();
  return 1 - run_count / static_cast<double>(count_free_blocks() + 1);
}

uint64_t WriteBackController::count_log_blocks() const {
  return allocator_.count_adjacent_blocks() + cache_.get_home_count();
}

bool WriteBackController::is_write_back_useful() const {
  return is_workload_suitable() && count_log_blocks() >= kMinLogShare * count_free_blocks();
}

size_t WriteBackController::get_limit_blocks() const {
  return std::min(memory_blocks_, static_cast<size_t>(count_log_blocks() / kLogBlocksPerCachedBlock));
}

bool WriteBackController::can_move_blocks() const { return cache_.get_waiting_move_count() < kMaxWaitingMoves; }

void WriteBackController::move_blocks(std::span<const WriteBackCache::Block> blocks, BlockAddress address) {
  std::vector<BlockRun> freed_runs;
  for (const WriteBackCache::Block& block : blocks) cache_.move_block(block, address++, freed_runs);
  reclaimer_.defer_frees(freed_runs);
  handle_result_(absl::OkStatus());
}

bool WriteBackController::is_backlogged() const {
  return cache_.get_home_count() >= get_limit_blocks() + std::min(kMaxExcessBlocks / 2, get_limit_blocks() / 8) &&
         (urgent_count_ > 0 || reclaimer_.is_delayed_by_reads());
}

void WriteBackController::handle_write(const WriteRecord& write, const Buffer& data) {
  if (write.blocks.size() > WriteBackCache::kMaxWriteBlocks) return;
  multi_block_share_ += kShareSmoothing * ((write.blocks.size() > 1 ? 1 : 0) - multi_block_share_);
  if (multi_block_share_ < kMinMultiBlockShare || cache_.get_home_count() >= get_limit_blocks() + kMaxExcessBlocks) {
    return;
  }
  const bool may_add_home = cache_.get_home_count() < get_limit_blocks() ||
                            index_.get_data_block_count() >= kMinUrgentFillFraction * geometry_.capacity_blocks;
  cache_.add_write(write, data, may_add_home && is_write_back_useful());
  has_recent_write_ = true;
  is_draining_ = false;
  if (!idle_timer_.is_pending()) idle_timer_.start_after(kIdlePeriod);
}

void WriteBackController::check_idleness() {
  is_draining_ = !std::exchange(has_recent_write_, false);
  is_draining_ ? start_write_backs() : idle_timer_.start_after(kIdlePeriod);
}

WriteBackCache::Eviction WriteBackController::get_paced_eviction() const {
  const size_t limit_blocks = get_limit_blocks() / (is_defragmenting_ ? kDefragmentationDivisor : 1);
  const size_t max_blocks = limit_blocks - limit_blocks / kHeadroomDivisor + paced_count_ * kExcessBlocksPerWriteBack;
  return {.max_blocks = is_draining_ && paced_count_ == 0 ? 0 : max_blocks, .includes_moves = true};
}

WriteBackCache::Eviction WriteBackController::get_urgent_eviction() const {
  return {.max_blocks = get_limit_blocks() + urgent_count_ * kExcessBlocksPerWriteBack, .includes_moves = false};
}

bool WriteBackController::prepare_write_back(WriteBackCache::Eviction eviction) {
  std::vector<BlockRun> freed_runs;
  const bool is_ready = cache_.prepare_write_back(eviction, reclaimer_.get_reusable_number(), freed_runs);
  reclaimer_.defer_frees(freed_runs);
  return is_ready;
}

void WriteBackController::start_write_backs() {
  if (!cache_.drop_clean_entries(is_draining_ ? 0 : memory_blocks_)) idle_timer_.start_after(kIdlePeriod);
  if (cache_.get_home_count() == 0) return;
  for (auto eviction = get_urgent_eviction(); prepare_write_back(eviction); eviction = get_urgent_eviction()) {
    tasks_.spawn(run_write_back(eviction, urgent_count_, nullptr));
  }
  if (!is_awaiting_permit_) tasks_.spawn(run_paced_write_backs());
}

// Entries are chosen after the wait, so that no commit can depend on a permit.
Task<> WriteBackController::run_paced_write_backs() {
  is_awaiting_permit_ = true;
  while (prepare_write_back(get_paced_eviction())) {
    BackgroundPermit permit =
        co_await pacing_.acquire_permit(to_byte_count(WriteBackCache::kMaxWriteBlocks), BackgroundPriority::kRequired);
    if (const auto eviction = get_paced_eviction(); prepare_write_back(eviction)) {
      tasks_.spawn(run_write_back(eviction, paced_count_, std::move(permit)));
    }
  }
  is_awaiting_permit_ = false;
}

Task<> WriteBackController::run_write_back(WriteBackCache::Eviction eviction, size_t& in_flight_count,
                                           BackgroundPermit /*permit*/) {
  FEDPOOL_COVER("store.write_back");
  WriteBackCache::WriteBack write_back = cache_.start_write_back(eviction, reclaimer_.get_reusable_number());
  ++in_flight_count;
  const Status status = co_await write_durably(device_, write_back.write.address, std::move(write_back.write.data));
  --in_flight_count;
  if (status.ok()) cache_.finish_write_back(write_back);
  handle_result_(status);
}

}  // namespace fedpool::store
