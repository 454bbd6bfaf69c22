#pragma once

#include "base/task_scope.h"
#include "membership/membership.h"

namespace fedpool::server {

// Records whether this server belongs to the cluster that may destroy the keys in the key service. A copy of the
// cluster that is restored from its disks has the same key IDs, but lacks the host records. Ownership is therefore
// stored with the ID of the host record, and ends when that ID changes. The founder of a cluster has it, and a voter
// of the directory takes it from any other voter. See journal/key-ownership.md.
class KeyOwnership {
 public:
  struct Options {
    ServerId server_id{};
    uint32_t host_record_id = 0;
    // Applies to a disk without a stored verdict: one of an earlier release is an owner if it is still on its host.
    bool is_initial_owner = false;
  };

  KeyOwnership(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
               store::MetadataStore& metadata, Options options);

  // Returns once the ownership is durable.
  Task<Status> claim_ownership();

 private:
  Task<Status> save_verdict(bool is_owner);
  Task<> follow_voters();

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
  store::MetadataStore& metadata_;
  Options options_;
  bool is_owner_;
  std::vector<rpc::Registration> registrations_;
  TaskScope tasks_;
};

}  // namespace fedpool::server
