#pragma once

#include "base/task_scope.h"
#include "membership/fleet_client.h"
#include "rpc/cluster_secret.h"

namespace fedpool::admin {

// Keeps the gateway credential that a rotation has replaced, until the servers refuse its secret. Its HTTP tokens are
// valid until then. The secret file cannot tell that time, because the last step of a rotation does not change it.
class PreviousCredential {
 public:
  // `secret` follows the secret file.
  PreviousCredential(Runtime& runtime, membership::FleetClient& fleet, const rpc::ClusterSecret& secret);

  // Returns null if there is none, or if the present credential has another name or generation.
  [[nodiscard]] const rpc::SecretKey* find_key() const;

 private:
  Task<> follow_rotations(Runtime& runtime, membership::FleetClient& fleet);

  rpc::ClusterSecret secret_;
  rpc::SecretKey key_;
  std::optional<rpc::CredentialSubject> subject_;
  TaskScope tasks_;
};

}  // namespace fedpool::admin
