#pragma once

#include <functional>

#include "base/task_scope.h"
#include "store/allocator/block_reclaimer.h"
#include "store/write_back_cache.h"

namespace fedpool::store {

// Decides which writes may use the log and how many blocks it holds, and runs the write-backs of a WriteBackCache.
// These wait for a permit until the log is almost full. Many share one sync, because the log keeps their data durable.
//
// A write-back is a second device write. A half-empty device has enough holes for strays at a lower cost, so its
// overwrites do not use the log, unless that has a device of its own.
class WriteBackController {
 public:
  // `handle_result` runs after each write-back and sync, with its status, and when a move is ready.
  WriteBackController(Scheduler& scheduler, Device& device, const Geometry& geometry, const BlockIndex& index,
                      BlockAllocator& allocator, BlockReclaimer& reclaimer, const StoreOptions& options,
                      std::function<void(const Status&)> handle_result);

  [[nodiscard]] bool is_half_empty() const;
  // Whether overwrites, and whether first writes, keep their cells contiguous.
  [[nodiscard]] bool does_log_overwrites() const;
  [[nodiscard]] bool does_place_new_data() const;
  // Commits wait for a full log only on a nearly full device.
  [[nodiscard]] bool may_log() const;
  // Call after applying a write with data; see WriteBackCache::add_write.
  void handle_write(const Change& change, std::vector<BlockRun>& freed_runs);
  // Makes the next start_write_backs() empty the log without permits, because a commit waits for free blocks.
  void request_blocks() { is_short_of_blocks_ = true; }
  // Returns false if a commit of `block_count` blocks should wait until write-backs have freed some of the log device.
  bool prepare_log_blocks(uint64_t block_count);
  void start_write_backs();

  // Moves `blocks` to the allocated blocks from `address` on; see WriteBackCache::move_block.
  void move_blocks(std::span<const WriteBackCache::Block> blocks, BlockAddress address);
  [[nodiscard]] bool can_move_blocks() const;
  // Returns the number of blocks that have got a home outside their cell since the last call.
  uint64_t take_displaced_count() { return std::exchange(displaced_count_, 0); }

  [[nodiscard]] const WriteBackCache& get_cache() const { return cache_; }
  WriteBackCache& get_cache() { return cache_; }
  // Whether new commits must wait. Letting them bypass the log would fragment the device.
  [[nodiscard]] bool is_backlogged() const;

 private:
  [[nodiscard]] double compute_fill_fraction() const;
  // Returns the number of homes above which write-backs start without a permit.
  [[nodiscard]] size_t get_limit_blocks() const;
  [[nodiscard]] size_t get_max_unsynced_blocks() const;
  // Both select the entries for one more write-back.
  [[nodiscard]] WriteBackCache::Eviction get_paced_eviction() const;
  [[nodiscard]] WriteBackCache::Eviction get_urgent_eviction() const;
  // See WriteBackCache::prepare_write_back.
  bool prepare_write_back(WriteBackCache::Eviction eviction);
  Task<> run_paced_write_backs();
  // Counts itself in `in_flight_count`.
  Task<> run_write_back(WriteBackCache::Eviction eviction, size_t& in_flight_count, BackgroundPermit permit);
  // Starts a sync of the finished write-backs, or the timer for it.
  void schedule_sync();
  Task<> run_sync();
  void check_idleness();

  Device& device_;
  const Geometry& geometry_;
  const BlockIndex& index_;
  BlockAllocator& allocator_;
  BlockReclaimer& reclaimer_;
  const StoreOptions& options_;
  const size_t memory_blocks_;
  std::function<void(const Status&)> handle_result_;
  WriteBackCache cache_;
  // Among the recent small writes.
  double multi_block_share_ = 0;
  // Write-backs in flight with and without a permit.
  size_t paced_count_ = 0;
  size_t urgent_count_ = 0;
  uint64_t displaced_count_ = 0;
  bool is_short_of_blocks_ = false;
  bool is_awaiting_permit_ = false;
  bool is_syncing_ = false;
  bool has_recent_write_ = false;
  bool is_draining_ = true;
  Timer idle_timer_;
  Timer sync_timer_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
