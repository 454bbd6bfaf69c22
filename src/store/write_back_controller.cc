#include "store/write_back_controller.h"

#include "base/test_hooks.h"
#include "store/memory_budget.h"

namespace fedpool::store {
namespace {

constexpr double kMinFillFraction = 0.55;
// Below this, strays cost a write less than the log does, so a saturated device makes them.
constexpr double kMinUrgentFillFraction = 0.7;
// The same for an oversold device, which may never have the time for all write-backs.
constexpr double kMinOversoldUrgentFillFraction = 0.85;
// So few strays are cheap to gather later.
constexpr double kMinPlacedFillFraction = 0.004;
// Small strays are cached while this share of them has several blocks, because reading them needs a request for each.
constexpr double kMinMultiBlockShare = 0.05;
constexpr double kShareSmoothing = 1.0 / 256;
// However small the log is, so many blocks may await the release of the versions that they have replaced.
constexpr size_t kMinAwaitingBlocks = 512;
constexpr uint64_t kDeviceBlocksPerCachedBlock = 14;
// One more write-back runs concurrently for this many blocks above the target.
constexpr size_t kExcessBlocksPerWriteBack = 16;
constexpr size_t kMaxExcessBlocks = 512;
// Commits wait once the log has this many blocks for each block of the free cells.
constexpr size_t kBacklogFactor = 16;
// Paced write-backs keep this part of the cache free for bursts.
constexpr size_t kHeadroomDivisor = 4;
// Up to this size, one request costs fewer I/O units than two.
constexpr size_t kMinGroupBlocks = 7;
constexpr size_t kMaxWaitingMoves = 32;
// The cache is emptied once no write has entered it for one to two of these periods.
constexpr Duration kIdlePeriod = 1s;
// Write-backs wait for a sync until the delay has passed, or they have this many blocks or this part of the free log.
constexpr Duration kMaxSyncDelay = 50ms;
constexpr size_t kMaxUnsyncedBlocks = 128;
constexpr size_t kUnsyncedDivisor = 16;

}  // namespace

WriteBackController::WriteBackController(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                         const BlockIndex& index, BlockAllocator& allocator, BlockReclaimer& reclaimer,
                                         const StoreOptions& options, std::function<void(const Status&)> handle_result)
    : device_(device),
      geometry_(geometry),
      index_(index),
      allocator_(allocator),
      reclaimer_(reclaimer),
      options_(options),
      memory_blocks_(
          std::min(geometry.data.block_count / kDeviceBlocksPerCachedBlock,
                   compute_memory_budget(geometry, options.memory_limit_bytes).write_back_bytes / kBlockBytes)),
      handle_result_(std::move(handle_result)),
      cache_(index, geometry.log),
      idle_timer_(scheduler, [this] { check_idleness(); }),
      sync_timer_(scheduler, [this] { tasks_.spawn(run_sync()); }) {}

double WriteBackController::compute_fill_fraction() const {
  return static_cast<double>(index_.get_data_block_count() + index_.get_retained_block_count()) /
         geometry_.capacity_blocks;
}

bool WriteBackController::is_half_empty() const {
  // An oversold device cannot spare the time for contiguity while strays cost less.
  return compute_fill_fraction() < (options_.is_oversold() ? kMinUrgentFillFraction : kMinFillFraction);
}

bool WriteBackController::does_log_overwrites() const {
  return options_.uses_write_back && (geometry_.has_log_device() || !is_half_empty());
}

bool WriteBackController::does_place_new_data() const {
  return options_.uses_write_back && (geometry_.has_log_device() || compute_fill_fraction() >= kMinPlacedFillFraction);
}

bool WriteBackController::may_log() const {
  return geometry_.has_log_device() ||
         compute_fill_fraction() >=
             (options_.is_oversold() ? kMinOversoldUrgentFillFraction : kMinUrgentFillFraction) ||
         cache_.get_home_count() < std::min(memory_blocks_, allocator_.count_log_blocks());
}

// The log thus takes at most about two thirds of the cells that it could have.
size_t WriteBackController::get_limit_blocks() const {
  return std::min(memory_blocks_, 2 * allocator_.count_log_blocks() + kCellBlocks);
}

size_t WriteBackController::get_max_unsynced_blocks() const {
  return std::min(kMaxUnsyncedBlocks, std::min(memory_blocks_, allocator_.count_log_blocks()) / kUnsyncedDivisor);
}

bool WriteBackController::can_move_blocks() const { return cache_.get_waiting_move_count() < kMaxWaitingMoves; }

void WriteBackController::move_blocks(std::span<const WriteBackCache::Block> blocks, BlockAddress address) {
  std::vector<BlockRun> freed_runs;
  for (const WriteBackCache::Block& block : blocks) cache_.move_block(block, address++, freed_runs);
  reclaimer_.defer_frees(freed_runs);
  handle_result_(absl::OkStatus());
}

bool WriteBackController::prepare_log_blocks(uint64_t block_count) {
  // A commit needs a block for its tail, and its whole cells need none.
  const uint64_t min_blocks = std::min({block_count, 4 * kCellBlocks, geometry_.log.block_count / 4}) + 1;
  const bool is_ready = !geometry_.has_log_device() || block_count == 0 ||
                        allocator_.count_log_blocks() >= min_blocks ||
                        (cache_.get_home_count() == 0 && !reclaimer_.has_deferred_frees());
  if (!is_ready) request_blocks();
  return is_ready;
}

bool WriteBackController::is_backlogged() const {
  const size_t max_blocks = std::min(memory_blocks_ + std::min(kMaxExcessBlocks, memory_blocks_ / 8),
                                     kBacklogFactor * allocator_.count_log_blocks() + 2 * kCellBlocks);
  return cache_.get_home_count() >= max_blocks && (urgent_count_ > 0 || reclaimer_.is_delayed_by_reads());
}

void WriteBackController::handle_write(const Change& change, std::vector<BlockRun>& freed_runs) {
  const bool is_small = options_.uses_write_back && change.data.size() <= kIoUnitBytes;
  if (is_small)
    multi_block_share_ += kShareSmoothing * ((change.data.size() > kBlockBytes ? 1 : 0) - multi_block_share_);
  const bool caches_all =
      is_small && multi_block_share_ >= kMinMultiBlockShare && !std::get<WriteRecord>(change.record).previous.empty();
  cache_.add_write(change, caches_all, freed_runs);
  if (change.logged_blocks.empty() && !caches_all) return;
  has_recent_write_ = true;
  is_draining_ = false;
  if (!idle_timer_.is_pending()) idle_timer_.start_after(kIdlePeriod);
}

void WriteBackController::check_idleness() {
  is_draining_ = !std::exchange(has_recent_write_, false);
  is_draining_ ? start_write_backs() : idle_timer_.start_after(kIdlePeriod);
}

WriteBackCache::Eviction WriteBackController::get_paced_eviction() const {
  const size_t max_blocks =
      std::min(memory_blocks_ - memory_blocks_ / kHeadroomDivisor, allocator_.count_log_blocks() / 2) +
      paced_count_ * kExcessBlocksPerWriteBack;
  return {.max_blocks = is_draining_ && paced_count_ == 0 ? 0 : max_blocks, .includes_moves = true};
}

WriteBackCache::Eviction WriteBackController::get_urgent_eviction() const {
  return {.max_blocks = (is_short_of_blocks_ ? 0 : get_limit_blocks()) + urgent_count_ * kExcessBlocksPerWriteBack,
          .includes_moves = is_short_of_blocks_};
}

bool WriteBackController::prepare_write_back(WriteBackCache::Eviction eviction) {
  std::vector<BlockRun> freed_runs;
  const bool is_ready = cache_.prepare_write_back(eviction, reclaimer_.get_reusable_number(), freed_runs);
  reclaimer_.defer_frees(freed_runs);
  return is_ready;
}

void WriteBackController::start_write_backs() {
  if (!cache_.drop_clean_entries(is_draining_ ? 0 : memory_blocks_)) idle_timer_.start_after(kIdlePeriod);
  cache_.abandon_awaited_homes(std::max(get_limit_blocks() / 2, kMinAwaitingBlocks));
  while (cache_.has_homeless_block()) {
    FEDPOOL_COVER("store.retained_home_replaced");
    displaced_count_ += cache_.assign_other_homes(std::bind_front(&BlockAllocator::allocate_stray_run, &allocator_));
  }
  // More would only queue in the device, ahead of the tenants.
  const size_t max_urgent_count = options_.profile.get_parallelism() + 1;
  for (auto eviction = get_urgent_eviction();
       cache_.get_home_count() > 0 && urgent_count_ < max_urgent_count && prepare_write_back(eviction);
       eviction = get_urgent_eviction()) {
    tasks_.spawn(run_write_back(eviction, urgent_count_, nullptr));
  }
  schedule_sync();
  is_short_of_blocks_ = false;
  if (!is_awaiting_permit_ && cache_.get_home_count() > 0) tasks_.spawn(run_paced_write_backs());
}

// Entries are chosen after the wait, so that no commit can depend on a permit.
Task<> WriteBackController::run_paced_write_backs() {
  is_awaiting_permit_ = true;
  while (prepare_write_back(get_paced_eviction())) {
    BackgroundPermit permit = co_await options_.pacing.acquire_permit(kIoUnitBytes, BackgroundPriority::kRequired);
    if (const auto eviction = get_paced_eviction(); prepare_write_back(eviction)) {
      tasks_.spawn(run_write_back(eviction, paced_count_, std::move(permit)));
    }
  }
  is_awaiting_permit_ = false;
}

Task<> WriteBackController::run_write_back(WriteBackCache::Eviction eviction, size_t& in_flight_count,
                                           BackgroundPermit /*permit*/) {
  FEDPOOL_COVER("store.write_back");
  const size_t max_blocks =
      std::clamp<size_t>(options_.pacing.get_max_request_bytes() / kBlockBytes, kMinGroupBlocks, kCellBlocks);
  WriteBackCache::WriteBack write_back =
      cache_.start_write_back(eviction, reclaimer_.get_reusable_number(), max_blocks);
  // A sync for so few blocks would only delay their reuse.
  const auto durability =
      get_max_unsynced_blocks() < kCellBlocks ? Device::Durability::kOnCompletion : Device::Durability::kAfterSync;
  ++in_flight_count;
  const Status status =
      co_await device_.write(to_byte_count(write_back.write.address), std::move(write_back.write.data), durability);
  --in_flight_count;
  if (status.ok()) cache_.finish_write_back(write_back, durability);
  handle_result_(status);
}

void WriteBackController::schedule_sync() {
  const size_t block_count = cache_.get_unsynced_block_count();
  if (block_count == 0 || is_syncing_) return;
  if (is_short_of_blocks_ || block_count >= get_max_unsynced_blocks()) {
    sync_timer_.cancel();
    tasks_.spawn(run_sync());
  } else if (!sync_timer_.is_pending()) {
    sync_timer_.start_after(kMaxSyncDelay);
  }
}

Task<> WriteBackController::run_sync() {
  is_syncing_ = true;
  cache_.start_sync();
  Status status;
  if (!FEDPOOL_PLANTED_BUG("store.relocate_unsynced_blocks")) status = co_await device_.sync();
  is_syncing_ = false;
  if (status.ok()) cache_.finish_sync();
  handle_result_(status);
}

}  // namespace fedpool::store
