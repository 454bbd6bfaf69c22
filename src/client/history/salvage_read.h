#pragma once

#include "client/quorum/quorum_read.h"

namespace fedpool::client {

// Returns the first salvage source, or null.
const proto::ShardMember* find_awaited_salvage_source(const proto::ShardConfig& config);

// Reads exactly `block.version` of one block from the salvage sources of the epoch's config. Fails with kUnavailable
// if a source does not answer or cannot read its copy, and otherwise with kDataLoss if none has it.
Task<Result<BlockContents>> read_from_salvage_sources(Ownership& ownership, VersionedRange block);

}  // namespace fedpool::client
