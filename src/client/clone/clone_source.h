#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/clone/inherited_blocks.h"
#include "client/quorum/hedge_policy.h"
#include "client/volume.h"
#include "replication/layout.pb.h"

namespace fedpool::client {

class StripedSnapshot;

// The snapshot from which a clone and its snapshots read their inherited blocks, by volume offset. Beyond its size they
// are zeros. See journal/clones.md.
// Invariant: a live block of a clone is inherited exactly if it is a hole. A trim stores zeros, which are no hole.
// Invariant: a flattened clone has no hole within the source's size, but for lost blocks. So a gateway need not learn
// of the flattening, and an inherited block whose source is gone is an error, never zeros.
class CloneSource {
 public:
  // Fails with kNotFound if the snapshot is deleted or expired.
  using Opener = std::function<Task<Result<std::shared_ptr<StripedSnapshot>>>()>;

  // The snapshot is opened by the first request that needs it.
  CloneSource(proto::VolumeSource record, Opener open_snapshot)
      : record_(std::move(record)), open_snapshot_(std::move(open_snapshot)) {}

  [[nodiscard]] uint64_t get_size_bytes() const { return record_.size_bytes(); }
  // Returns the data of `stored` with its inherited blocks, or an empty buffer for zeros. `first_volume_block` is the
  // index of stored.blocks.begin in the volume. The caller has passed the budget and the windows. Fails with kDataLoss
  // if the snapshot is gone.
  Task<Result<Buffer>> read_inherited(StoredBlocks stored, uint64_t first_volume_block, RequestOptions options);
  // Returns a nonempty prefix of `extents`, which start at `offset`, with the source's kinds in place of kInherited.
  // The blocks of a snapshot that is gone count as data.
  Task<Result<std::vector<KindExtent>>> resolve_kinds(uint64_t offset, std::vector<KindExtent> extents);
  // As StripedSnapshot::check_blocks(), for any blocks of the clone.
  Task<Status> check_blocks(BlockRange blocks);

 private:
  Task<Status> ensure_open();
  // As Volume::get_allocation(), for any range of the clone.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length);
  // `blocks` are volume blocks within the source's size.
  Task<Result<Buffer>> read_blocks(BlockRange blocks, const RequestOptions& options);

  proto::VolumeSource record_;
  Opener open_snapshot_;
  std::shared_ptr<StripedSnapshot> snapshot_;
};

}  // namespace fedpool::client
