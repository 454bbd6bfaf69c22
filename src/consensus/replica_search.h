#pragma once

#include <set>
#include <string>
#include <vector>

#include "consensus/group_id.h"
#include "membership/membership.h"

namespace fedpool::consensus {

struct ReplicaQuery {
  GroupId group_id{};
  // The voters according to a source outside the group.
  std::vector<proto::ServerRef> published_voters;
  // These are in neither list of the result.
  std::vector<proto::ServerRef> ignored_servers;
  // In a large fleet, a minority of the servers outside `published_voters` may then be silent.
  bool trusts_published_voters = false;
};

struct ReplicaSearchResult {
  std::vector<proto::ServerRef> holders;
  // The names of servers that must answer, or be removed, before `holders` counts as complete.
  std::set<std::string> silent_servers;
};

// Asks the published voters and every known server whether they store the group, and merges their cluster records.
// In a large fleet the known servers are a sample.
Task<ReplicaSearchResult> search_replicas(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                                          ReplicaQuery query);

}  // namespace fedpool::consensus
