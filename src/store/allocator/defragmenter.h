#pragma once

#include "base/token_bucket.h"
#include "runtime/condition.h"
#include "store/block_reader.h"
#include "store/write_back_controller.h"

namespace fedpool::store {

// Restores the contiguity of the data and of the free space, with device time that nothing else uses.
//
// A pass visits the objects in windows of consecutive blocks, and moves each fragmented window to one free run. That
// scatters the free space, so in between it evacuates zones of the device into the isolated free blocks elsewhere.
// A block is moved by giving it a new home in the WriteBackCache.
//
// It runs only where the result lasts: while there are no writes, or few of the kind that write-back serves.
class Defragmenter {
 public:
  Defragmenter(Scheduler& scheduler, const BlockIndex& index, BlockAllocator& allocator, BlockReader& reader,
               PageLoader& loader, WriteBackController& write_back, const StoreOptions& options);

  // Call after applying a write with data.
  void handle_write(uint64_t block_count);

 private:
  struct Window {
    ObjectId object_id;
    absl::InlinedVector<StoredExtent, 16> extents;  // Those with data.
  };

  Task<> run_passes();
  Task<bool> is_pass_needed();
  Task<> run_pass();
  [[nodiscard]] bool may_run() const;
  // Returns the first window that begins in `leaf`, and moves `cursor` past it. The window must be loaded.
  Window take_window(ObjectRange leaf, IndexCursor& cursor);
  // Returns the next window for which `is_selected` is true. Pauses to limit its CPU time.
  Task<std::optional<Window>> find_window(IndexCursor& cursor, std::function<bool(Window&)> is_selected);
  [[nodiscard]] bool is_fragmented(const Window& window) const;

  // Evacuates zones until `is_sufficient`. Returns false if one round over the device does not achieve that.
  Task<bool> compact_free_space(std::function<bool()> is_sufficient);
  Task<> evacuate_zone(BlockRun zone);
  // Moves `window` to one run if `is_contiguous`, and otherwise to the shortest runs. Skips unreadable blocks.
  Task<> move_window(const Window& window, bool is_contiguous);
  Task<std::vector<WriteBackCache::Block>> read_window(const Window& window);

  Scheduler& scheduler_;
  const BlockIndex& index_;
  BlockAllocator& allocator_;
  PageLoader& loader_;
  WriteBackController& write_back_;
  const BackgroundPacing& pacing_;
  BlockReader& reader_;
  TimePoint last_write_time_;
  TokenBucket write_budget_;
  TimePoint busy_until_;
  bool is_pass_running_ = false;
  uint64_t written_block_count_;       // Since the start of the last pass.
  uint64_t scanned_extent_count_ = 0;  // Since the last pause.
  Condition pass_due_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
