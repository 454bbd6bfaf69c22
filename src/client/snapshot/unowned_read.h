#pragma once

#include "client/quorum/quorum_read.h"

namespace fedpool::client {

// Reads without an epoch, and so deposes no owner. With Mode::kData it returns what one current replica has, whose
// versions the caller must check. Otherwise it returns the version on which a read quorum agrees for each block, or
// kMaxVersion if there is none or it is void.
// Fails with kUnavailable if too few members answer, with kAborted if they are only overloaded, and with kNotFound if
// the volume is deleted.
Task<Result<BlockContents>> read_unowned(ShardLocator& locator, VolumeId volume_id, BlockRange blocks,
                                         QuorumRead::Mode mode, RequestOptions options);

}  // namespace fedpool::client
