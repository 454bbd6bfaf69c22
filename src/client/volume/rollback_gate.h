#pragma once

#include "base/status.h"
#include "replication/layout.pb.h"

namespace fedpool::client {

// Decides whose requests one gateway may send to a volume, given the newest rollback that it knows of. The members
// report that with each fence, so a request must be checked once its epoch is open.
class RollbackGate {
 public:
  void record_rollback(const proto::VolumeRollback& rollback);
  // Whether the volume has connections.
  void set_attached(bool is_attached);
  // Call when a tenant's request has succeeded.
  void record_success() { has_served_ = is_attached_; }

  // `rollback_id` is as in RequestOptions. Fails with kFailedPrecondition, or with kPermissionDenied for a client that
  // has seen the contents from before a rollback.
  [[nodiscard]] Status check_request(uint64_t rollback_id) const;

 private:
  uint64_t rollback_id_ = 0;
  bool is_in_progress_ = false;
  bool is_copying_ = false;
  bool is_attached_ = false;
  bool has_served_ = false;  // Since the volume was attached.
  bool has_outdated_client_ = false;
};

}  // namespace fedpool::client
