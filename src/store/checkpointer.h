#pragma once

#include <functional>

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "store/journal_writer.h"
#include "store/store_state.h"

namespace fedpool::store {

// Writes checkpoints in the background, one small request at a time, and frees the journal pages that they cover.
// The pause between requests shrinks as the journal fills.
class Checkpointer {
 public:
  // `handle_result` runs after each checkpoint. An error is that of a device write, and ends checkpointing.
  Checkpointer(Scheduler& scheduler, Device& device, const Geometry& geometry, const Superblock& superblock,
               const StoreState& state, JournalWriter& journal, std::function<void(const Status&)> handle_result);

  // Call after the journal has grown.
  void maybe_start_checkpoint();
  // Completes a checkpoint without pauses, because a commit waits for journal space.
  void force_checkpoint();

 private:
  void start_checkpoint();
  Task<Status> write_checkpoint();
  // Fills in the size and the checksum. Returns false if the checkpoint does not fit in its region.
  Task<Result<bool>> write_pieces(CheckpointLocation& location);
  // Returns the journal size at which a checkpoint starts.
  [[nodiscard]] uint64_t get_threshold_bytes() const;
  [[nodiscard]] Duration compute_pause(Duration piece_duration) const;

  Scheduler& scheduler_;
  Device& device_;
  const Geometry& geometry_;
  Superblock superblock_;
  const StoreState& state_;
  JournalWriter& journal_;
  std::function<void(const Status&)> handle_result_;
  bool is_running_ = false;
  bool is_forced_ = false;
  Condition forced_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
