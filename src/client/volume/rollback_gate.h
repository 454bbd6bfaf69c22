#pragma once

#include <optional>

#include "base/status.h"
#include "replication/layout.pb.h"

namespace fedpool::client {

// Decides whose requests one gateway may send to a volume, given the newest rollback that it knows of. The members
// report that with each fence, so a request must be checked once its epoch is open.
class RollbackGate {
 public:
  explicit RollbackGate(std::string gateway_name = {}) : gateway_name_(std::move(gateway_name)) {}

  void record_rollback(const proto::VolumeRollback& rollback);
  // Whether the volume has connections.
  void set_attached(bool is_attached);
  // Call when a tenant's request has succeeded.
  void record_success() {
    if (is_attached_ && !served_rollback_id_) served_rollback_id_ = rollback_id_;
  }
  // See Volume.
  [[nodiscard]] std::optional<uint64_t> get_served_rollback_id() const { return served_rollback_id_; }
  Status resume_client(uint64_t served_rollback_id);
  Status resume_migrated_client(uint64_t min_rollback_id);

  // `rollback_id` is as in RequestOptions. Fails with kFailedPrecondition, or with kPermissionDenied for a client that
  // may have seen the contents from before a rollback.
  [[nodiscard]] Status check_request(uint64_t rollback_id) const;

 private:
  std::string gateway_name_;
  bool is_refused_ = false;  // See proto::VolumeRollback.refused_gateways.
  bool is_any_refused_ = false;
  uint64_t rollback_id_ = 0;
  bool is_in_progress_ = false;
  bool is_copying_ = false;
  bool is_attached_ = false;
  // The lowest of the connected clients. After resume_client(), it can exceed `rollback_id_` until the next fence.
  std::optional<uint64_t> served_rollback_id_;
  uint64_t migrated_rollback_id_ = UINT64_MAX;  // The lowest of resume_migrated_client().
};

}  // namespace fedpool::client
