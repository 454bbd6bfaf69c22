#pragma once

#include <vector>

#include "consensus/group_id.h"
#include "consensus/raft_log.h"
#include "membership/fleet_poll.h"

namespace fedpool::consensus {

struct ReplicaQuery {
  GroupId group_id{};
  Address local_address;
  // The end of the caller's log. Without one, every replica counts as newer.
  std::optional<LogPosition> position;
  // The voters according to a source outside the group. They are asked first.
  std::vector<proto::ServerRef> published_voters;
  // Silent servers that a confirmed recovery plan does not wait for.
  std::set<ServerId> skipped_ids;
  membership::FleetPoll::SilenceListener handle_silence;
  // The caller's disk is known to be old, so it may date from before the arrival of every other server.
  bool is_disk_old = false;
  // Such a disk also supplies the directory's `published_voters`, so an answer of a new server proves nothing.
  bool is_directory = false;
  // The caller has rebooted, and nothing shows whether its host was restored from such a time.
  bool is_disk_unverified = false;
};

// Returns some voters whose log is newer than the caller's. An empty result proves that, at one time during the call,
// only removed or skipped servers had such a log. Runs until every other server of the fleet has answered, and at least
// half of the published voters have or are fenced.
Task<std::vector<proto::ServerRef>> find_newer_replicas(Runtime& runtime, rpc::Endpoint& endpoint,
                                                        membership::Membership& membership, ReplicaQuery query);

}  // namespace fedpool::consensus
