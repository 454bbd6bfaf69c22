#pragma once

#include <memory>

#include "replication/commit_state.h"
#include "runtime/step_queue.h"
#include "store/block_store.h"

namespace fedpool::replication {

// The blocks of one volume on one member, as if it had never received the aborted writes, nor the uncommitted ones from
// version `first_skipped` on. An irreversible write stays visible. See docs/internals/replication.md.
//
// The references must outlive the view and its tasks. The view itself need not outlive them.
struct VolumeView {
  store::BlockStore& store;
  StepQueue& steps;
  std::shared_ptr<const CommitState> commit_state;
  store::ObjectId object_id;
  Version first_skipped = kMaxVersion;

  // Returns the reversible writes in `blocks` that are not known to be committed, sorted by version.
  [[nodiscard]] std::vector<VersionedRange> list_uncommitted_writes(BlockRange blocks = kAllBlocks) const;
  // Returns zero if the view skips none of those.
  [[nodiscard]] bool has_skipped_write(BlockRange blocks = kAllBlocks) const;
  // Whether the view omits a block of `write`, if that is reversible.
  [[nodiscard]] bool skips_any_block(VersionedRange write) const;
  [[nodiscard]] store::WriteFilter make_filter() const;

  // Returns the first kMaxListedExtents extents with a version in `versions`.
  [[nodiscard]] Task<Result<ExtentList>> read_extents(BlockRange blocks, VersionRange versions) const;
  // As BlockStore::read_digest, but equal on no two members if a write may be skipped.
  [[nodiscard]] Task<Result<uint64_t>> read_digest(BlockRange blocks) const;
};

}  // namespace fedpool::replication
