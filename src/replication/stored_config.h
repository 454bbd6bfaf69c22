#pragma once

#include "replication/layout.pb.h"

namespace fedpool::replication {

// Replaces the legacy fields of a config that release 0.4.0 or 0.4.1 has stored, in a Raft entry, a snapshot or a
// member's layout. Changes no other config. The result depends only on `config`, so every copy converts identically.
void convert_stored_config(proto::ShardConfig& config);

}  // namespace fedpool::replication
