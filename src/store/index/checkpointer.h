#pragma once

#include <functional>

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "store/background_pacing.h"
#include "store/journal/journal_writer.h"
#include "store/store_state.h"

namespace fedpool::store {

// Writes checkpoints in the background, one small request at a time, and frees the journal pages that they cover.
// The pause between requests and the timeout for their permits shrink as the journal fills.
class Checkpointer {
 public:
  // `handle_result` runs after each checkpoint. An error is that of a device write, and ends checkpointing.
  Checkpointer(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
               const StoreState& state, JournalWriter& journal, const BackgroundPacing& pacing,
               std::function<void(const Status&)> handle_result);

  // Call after the journal has grown.
  void maybe_start_checkpoint();
  // Completes a checkpoint without pauses, because a commit waits for journal space.
  void force_checkpoint();

 private:
  void start_checkpoint();
  Task<Status> run_checkpoint();
  // Fills in the size and the checksum. Returns false if the checkpoint does not fit in its region.
  Task<Result<bool>> write_pieces(CheckpointLocation& location);
  // Returns the journal size at which a checkpoint starts.
  [[nodiscard]] uint64_t get_threshold_bytes() const;
  // Returns `delay`, reduced by how urgent the checkpoint is.
  [[nodiscard]] Duration scale_delay(Duration delay) const;
  Task<Status> write_piece(BlockAddress address, Buffer piece);

  Scheduler& scheduler_;
  Device& device_;
  const Geometry& geometry_;
  Superblock superblock_;
  const StoreState& state_;
  JournalWriter& journal_;
  const BackgroundPacing& pacing_;
  std::function<void(const Status&)> handle_result_;
  bool is_running_ = false;
  bool is_forced_ = false;
  Condition forced_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
