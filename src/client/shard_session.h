#pragma once

#include "client/epoch_controller.h"
#include "client/queued_write.h"
#include "client/volume.h"

namespace fedpool::client {

// Linearizable access to the blocks of one volume within one shard, across epochs. Errors are those of Volume.
class ShardSession {
 public:
  ShardSession(ShardLocator& locator, VolumeId volume_id) : locator_(locator), epochs_(locator, volume_id) {}

  Task<Result<BlockContents>> read_blocks(BlockRange blocks, QuorumRead::Mode mode, RequestOptions options);
  Task<Status> write_blocks(ShardWrite write, RequestOptions options, const RequestOrigin& origin);

 private:
  Task<Status> write_locked_blocks(const ShardWrite& write, const RequestOptions& options, const RequestOrigin& origin);
  // Both fail with kCancelled if the epoch ends.
  Task<Result<BlockContents>> read_in_epoch(Ownership& ownership, BlockRange blocks, QuorumRead::Mode mode,
                                            const RequestOptions& options);
  Task<Result<Buffer>> fill_partial_blocks(Ownership& ownership, const ShardWrite& write,
                                           const RequestOptions& options);
  [[nodiscard]] bool is_write_quorum_reachable() const;
  Task<Status> wait_for_write_quorum(TimePoint deadline);

  ShardLocator& locator_;
  QueuedWrite::Queue write_queue_;
  EpochController epochs_;
};

}  // namespace fedpool::client
