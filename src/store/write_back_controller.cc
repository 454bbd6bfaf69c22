#include "store/write_back_controller.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

constexpr double kMinFillFraction = 0.7;
constexpr double kMinMultiBlockShare = 0.05;
constexpr double kMinAdjacentShare = 0.3;
constexpr double kShareSmoothing = 1.0 / 256;
// Each cached block occupies two device blocks, and the remaining free ones must form runs.
constexpr uint64_t kFreeBlocksPerCachedBlock = 3;
constexpr uint64_t kDeviceBlocksPerCachedBlock = 64;
constexpr uint64_t kMaxCachedBlocks = 64 * kMiB / kBlockBytes;
// One more write-back runs concurrently for this many blocks above the target.
constexpr size_t kExcessBlocksPerWriteBack = 16;
constexpr size_t kMaxExcessBlocks = 1024;
// The cache is emptied once no write has entered it for one to two of these periods.
constexpr Duration kIdlePeriod = 1s;

}  // namespace

WriteBackController::WriteBackController(Scheduler& scheduler, Device& device, const Geometry& geometry,
                                         const BlockIndex& index, const BlockAllocator& allocator,
                                         BlockReclaimer& reclaimer, std::function<void(const Status&)> handle_result)
    : device_(device),
      geometry_(geometry),
      index_(index),
      allocator_(allocator),
      reclaimer_(reclaimer),
      handle_result_(std::move(handle_result)),
      cache_(index),
      idle_timer_(scheduler, [this] { check_idleness(); }) {}

bool WriteBackController::is_caching_useful() const {
  return index_.get_data_block_count() >= kMinFillFraction * geometry_.capacity_blocks &&
         multi_block_share_ >= kMinMultiBlockShare && allocator_.compute_adjacent_share() >= kMinAdjacentShare;
}

size_t WriteBackController::get_target_blocks() const {
  const uint64_t free_blocks = geometry_.data.block_count - index_.get_data_block_count();
  return std::min({free_blocks / kFreeBlocksPerCachedBlock, geometry_.data.block_count / kDeviceBlocksPerCachedBlock,
                   kMaxCachedBlocks});
}

bool WriteBackController::is_backlogged() const {
  return cache_.get_block_count() >= get_target_blocks() + kMaxExcessBlocks / 2 &&
         (in_flight_count_ > 0 || reclaimer_.is_delayed_by_reads());
}

void WriteBackController::handle_write(const WriteRecord& write, const Buffer& data, uint64_t commit_number,
                                       std::vector<BlockRun>& freed_runs) {
  if (write.blocks.size() > WriteBackCache::kMaxWriteBlocks) return;
  multi_block_share_ += kShareSmoothing * ((write.blocks.size() > 1 ? 1 : 0) - multi_block_share_);
  if (!is_caching_useful() || cache_.get_block_count() >= get_target_blocks() + kMaxExcessBlocks) return;
  cache_.add_write(write, data, commit_number, freed_runs);
  has_recent_write_ = true;
  is_draining_ = false;
  if (!idle_timer_.is_pending()) idle_timer_.start_after(kIdlePeriod);
}

void WriteBackController::check_idleness() {
  is_draining_ = !std::exchange(has_recent_write_, false);
  is_draining_ ? start_write_backs() : idle_timer_.start_after(kIdlePeriod);
}

void WriteBackController::start_write_backs() {
  const size_t target_blocks = get_target_blocks();
  std::vector<BlockRun> freed_runs;
  while (std::optional<WriteBackCache::WriteBack> write_back = cache_.start_write_back(
             is_draining_ && in_flight_count_ == 0 ? 0 : target_blocks + in_flight_count_ * kExcessBlocksPerWriteBack,
             reclaimer_.get_reusable_number(), freed_runs)) {
    tasks_.spawn(run_write_back(*std::move(write_back)));
  }
  reclaimer_.defer_frees(freed_runs);
}

Task<> WriteBackController::run_write_back(WriteBackCache::WriteBack write_back) {
  FEDPOOL_COVER("store.write_back");
  ++in_flight_count_;
  const Status status = co_await write_durably(device_, write_back.write.address, std::move(write_back.write.data));
  --in_flight_count_;
  if (status.ok()) cache_.finish_write_back(write_back);
  handle_result_(status);
}

}  // namespace fedpool::store
