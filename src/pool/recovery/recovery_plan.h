#pragma once

// Decides what `cluster recover` does, from what the servers have answered. Performs no I/O.
//
// A server is *lost* if it is removed and does not answer. A plan lists each group and shard that cannot continue
// without lost servers or old disks. A removed server that answers counts like any other.

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "pool/recovery.pb.h"

namespace fedpool::pool {

struct GroupInspection {
  uint64_t group_id = 0;
  // The leader first, and then by descending log position.
  std::vector<std::pair<proto::ServerRef, proto::GroupReplicaState>> replicas;
  // According to the directory for a pool, and to gossip for the directory.
  std::vector<proto::ServerRef> published_voters;
};

struct PoolInspection {
  // As in the directory. Has only pool_id and name if that lacks the pool.
  proto::PoolRef entry;
  GroupInspection group;
  // The servers that have answered with a grant or a replica. The first one has supplied `state`.
  std::vector<proto::ServerRef> holders;
  // Absent if there is no holder, or the first one has not answered.
  std::optional<proto::InspectPoolRequest::Response> state;
};

struct ClusterInspection {
  std::map<ServerId, proto::ServerRef> answered_servers;
  // Those that gossip lists, and that have not answered.
  std::vector<proto::ServerRef> silent_servers;
  // Covers every server that list_named_servers() returns, and `unfenced_servers`.
  std::set<ServerId> removed_ids;
  // Every removed server that is not fenced, and so may return. One that no answer names has only a server_id.
  std::map<ServerId, proto::ServerRef> unfenced_servers;
  GroupInspection directory;
  std::map<PoolId, PoolInspection> pools;
  // If nonempty, the plan recovers no other pool.
  std::string selected_pool_name;
};

// Returns the servers that the inspected groups and pools name. May contain duplicates.
std::vector<proto::ServerRef> list_named_servers(const ClusterInspection& cluster);

proto::RecoveryPlan plan_recovery(const ClusterInspection& cluster);

// Whether `confirmed` lists every server, pool, group, shard and possible loss of writes that `plan` lists.
bool is_plan_covered(const proto::RecoveryPlan& plan, const proto::RecoveryPlan& confirmed);

// Returns `plan` with only the fields that is_plan_covered() reads, and its plan_id.
proto::RecoveryPlan reduce_to_scope(const proto::RecoveryPlan& plan);

}  // namespace fedpool::pool
