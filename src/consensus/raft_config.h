#pragma once

// Quorum arithmetic. In a joint config, each condition must hold for both voter lists.

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/server_ref.h"
#include "consensus/raft.pb.h"

namespace fedpool::consensus {

using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

template <typename ServerList>
bool contains_server(const ServerList& servers, ServerId server_id) {
  return std::any_of(servers.begin(), servers.end(),
                     [&](const proto::ServerRef& server) { return get_server_id(server) == server_id; });
}

// Returns the voters of both lists, each once.
std::vector<proto::ServerRef> list_voters(const proto::RaftConfig& config);
bool is_voter(const proto::RaftConfig& config, ServerId server_id);
inline bool is_joint(const proto::RaftConfig& config) { return !config.next_voters().empty(); }

bool includes_all_voters(const proto::RaftConfig& config, ServerPredicate is_included);
bool includes_majority(const proto::RaftConfig& config, ServerPredicate is_included);
// Whether every majority, other than `local_id` alone, contains an included voter besides `local_id`.
bool intersects_every_majority(const proto::RaftConfig& config, ServerId local_id, ServerPredicate is_included);
// Returns the highest value that a majority has reached.
uint64_t get_majority_value(const proto::RaftConfig& config, absl::FunctionRef<uint64_t(ServerId)> get_value);

}  // namespace fedpool::consensus
