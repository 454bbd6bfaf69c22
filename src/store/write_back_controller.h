#pragma once

#include <functional>

#include "base/task_scope.h"
#include "store/allocator/block_reclaimer.h"
#include "store/write_back_cache.h"

namespace fedpool::store {

// Decides which writes enter a WriteBackCache and how large it is, and runs its write-backs.
//
// Write-back costs a second device write unless a block is soon overwritten again. It pays only if redirection would
// exhaust the adjacent free blocks, some writes span several blocks, and the free space is not yet fragmented.
// Otherwise the cache only serves reads, which would need one request for each redirected block.
//
// Write-backs wait for a permit until the cache is almost full.
class WriteBackController {
 public:
  // `handle_result` runs after each write-back, with the status of its device write, and when a move is ready.
  WriteBackController(Scheduler& scheduler, Device& device, const Geometry& geometry, const BlockIndex& index,
                      const BlockAllocator& allocator, BlockReclaimer& reclaimer, const StoreOptions& options,
                      std::function<void(const Status&)> handle_result);

  // Call after applying a write with data; see WriteBackCache::add_write.
  void handle_write(const WriteRecord& write, const Buffer& data);
  void start_write_backs();

  // Moves `blocks` to the allocated blocks from `address` on; see WriteBackCache::move_block.
  void move_blocks(std::span<const WriteBackCache::Block> blocks, BlockAddress address);
  [[nodiscard]] bool can_move_blocks() const;
  // Shrinks the cache, whose blocks divide the long free runs that defragmentation needs.
  void set_defragmenting(bool is_defragmenting) { is_defragmenting_ = is_defragmenting; }
  [[nodiscard]] bool is_defragmenting() const { return is_defragmenting_; }
  // Whether write-back pays, provided that the free space is contiguous.
  [[nodiscard]] bool is_workload_suitable() const;
  // Estimates the share of the free blocks that would follow another free block if the cache were empty.
  [[nodiscard]] double compute_contiguous_share() const;

  WriteBackCache& get_cache() { return cache_; }
  // Whether new commits must wait. Letting them bypass the cache would fragment the device permanently.
  [[nodiscard]] bool is_backlogged() const;

 private:
  [[nodiscard]] bool is_write_back_useful() const;
  [[nodiscard]] uint64_t count_free_blocks() const;
  // Returns the size of the free runs in which overwrites stay until their write-back, used parts included.
  [[nodiscard]] uint64_t count_log_blocks() const;
  // Returns the number of homes above which write-backs start without a permit.
  [[nodiscard]] size_t get_limit_blocks() const;
  // Both select the entries for one more write-back.
  [[nodiscard]] WriteBackCache::Eviction get_paced_eviction() const;
  [[nodiscard]] WriteBackCache::Eviction get_urgent_eviction() const;
  // See WriteBackCache::prepare_write_back.
  bool prepare_write_back(WriteBackCache::Eviction eviction);
  Task<> run_paced_write_backs();
  // Counts itself in `in_flight_count`.
  Task<> run_write_back(WriteBackCache::Eviction eviction, size_t& in_flight_count, BackgroundPermit permit);
  void check_idleness();

  Device& device_;
  const Geometry& geometry_;
  const BlockIndex& index_;
  const BlockAllocator& allocator_;
  BlockReclaimer& reclaimer_;
  const BackgroundPacing& pacing_;
  const size_t memory_blocks_;
  std::function<void(const Status&)> handle_result_;
  WriteBackCache cache_;
  // Among the recent small writes.
  double multi_block_share_ = 0;
  // Write-backs in flight with and without a permit.
  size_t paced_count_ = 0;
  size_t urgent_count_ = 0;
  bool is_awaiting_permit_ = false;
  bool is_defragmenting_ = false;
  bool has_recent_write_ = false;
  bool is_draining_ = true;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
