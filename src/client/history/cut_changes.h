#pragma once

// The changes of one shard's cuts. Each runs within one epoch, and fails with kCancelled if that ends.

#include <map>

#include "client/history/history.h"

namespace fedpool::client {

// The snapshots of one volume, as a task knows them.
struct SnapshotCatalog {
  uint64_t revision = 0;
  uint64_t slot_blocks = 0;
  replication::ControlBlock::SnapshotIds snapshot_ids;  // PENDING and READY.
  std::map<uint32_t, Version> lost_controls;            // By shard index. See proto::SnapshotTask.
};

// A cut that is not committed yet. It contains exactly the writes that had started when it was constructed.
class PendingCut {
 public:
  // `history` must outlive this object.
  explicit PendingCut(History& history);

  // Adds the cut for the snapshot catalog.revision. Also fails as ControlBlock::add_cut().
  Task<Status> commit_cut(const SnapshotCatalog& catalog);

 private:
  History& history_;
  History::Turn turn_;
  Version version_;
};

// How far the slot of a deleted snapshot is freed. It stays valid in later epochs.
struct CleanupPosition {
  uint64_t snapshot_id = 0;
  uint64_t merged_end = 0;   // A live index.
  uint64_t cleared_end = 0;  // An address.
  uint64_t checked_end = 0;  // The slots have no entry below this address, once no cut remains.
};

// Does a short part of applying `catalog` and freeing the slots of deleted snapshots. Returns whether that is complete.
Task<Result<bool>> run_cleanup_step(History& history, const SnapshotCatalog& catalog, CleanupPosition& position);

}  // namespace fedpool::client
