#pragma once

#include <string>
#include <vector>

#include "consensus/raft_log.h"

namespace fedpool::consensus {

// What one replica knows without a leader. Among replicas that intersect every majority of `config`, the one with the
// highest position has every committed command: it has applied it, or lists it here.
struct LogSummary {
  LogPosition position;
  proto::RaftConfig config;
  std::vector<std::string> unapplied_commands;  // Those that may be committed.
};

}  // namespace fedpool::consensus
