#pragma once

#include <vector>

#include "client/volume.h"
#include "nbd/protocol.h"

namespace fedpool::nbd {

// Answers one connection's block status requests for one dirty context. QEMU asks for the first extent of the next
// 2 GiB, again and again. The changes between two snapshots are immutable, so the rest of each answer is kept.
class ChangeLister {
 public:
  // `snapshot` must outlive this object.
  ChangeLister(client::Snapshot& snapshot, uint64_t base_snapshot_id)
      : snapshot_(snapshot), base_snapshot_id_(base_snapshot_id) {}

  // Describes a nonempty prefix of the range with at most `max_count` extents.
  Task<Result<std::vector<ExtentDescriptor>>> list_changes(uint64_t offset, uint32_t length, size_t max_count);

 private:
  client::Snapshot& snapshot_;
  uint64_t base_snapshot_id_;
  // The bounds of the known extents, sorted. The extents alternate between changed and unchanged.
  std::vector<uint64_t> boundary_offsets_;
  bool is_first_changed_ = false;
};

}  // namespace fedpool::nbd
