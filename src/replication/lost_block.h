#pragma once

// A block is lost if no member has an intact copy of its latest version. A replica that must have that version stores
// a marker in place of the data. The marker counts for versions like any block, and reading it fails like reading a
// corrupt one, so the loss survives restarts and moves until a write replaces it.

#include "store/block_store.h"

namespace fedpool::replication {

// Returns the contents of the marker for one block. They contain the grant's random identifier, which no tenant can
// read, so tenant data does not match them.
Buffer make_lost_block_marker(store::ObjectId object_id);

// Fails with kDataLoss if `data`, which was read from `blocks` of the object, contains a marker.
Status check_for_lost_blocks(store::ObjectId object_id, BlockRange blocks, const store::BlockData& data);
// Whether `status`, which may come from a peer, is that failure. Any other block may become readable again.
bool is_lost_block_error(const Status& status);

}  // namespace fedpool::replication
