#pragma once

#include <vector>

#include "consensus/group_id.h"
#include "membership/membership.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::directory {

struct InitResult {
  proto::ClusterRecord cluster;
  bool is_new = false;  // False if the cluster was already initialized.
};

// Creates the directory, unless a server at `join_addresses` or one of their peers already belongs to a cluster.
// Concurrent calls that reach a common server yield one cluster. Dead and silent addresses are skipped.
// If the directory is `lost_group_id`, it creates an empty one, which the pools fill within seconds.
Task<Result<InitResult>> initialize_cluster(Runtime& runtime, rpc::Endpoint& endpoint,
                                            std::vector<Address> join_addresses, consensus::GroupId lost_group_id = {});

}  // namespace fedpool::directory
