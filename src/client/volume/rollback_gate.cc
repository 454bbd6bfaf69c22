#include "client/volume/rollback_gate.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "client/quorum/hedge_policy.h"
#include "replication/volume_layout.h"

namespace fedpool::client {

void RollbackGate::record_rollback(const proto::VolumeRollback& rollback) {
  rollback_id_ = rollback.rollback_id();
  is_refused_ = std::ranges::count(rollback.refused_gateways(), gateway_name_) > 0;
  is_any_refused_ = !rollback.refused_gateways().empty();
  is_in_progress_ = replication::is_in_progress(rollback);
  is_copying_ = rollback.state() == proto::VolumeRollback::COPYING;
}

void RollbackGate::set_attached(bool is_attached) {
  is_attached_ = is_attached;
  served_rollback_id_.reset();
  migrated_rollback_id_ = UINT64_MAX;
}

Status RollbackGate::resume_client(uint64_t served_rollback_id) {
  if (rollback_id_ > served_rollback_id) {
    return absl::PermissionDeniedError("the volume was rolled back while the client was disconnected; restart it");
  }
  served_rollback_id_ = std::min(served_rollback_id, served_rollback_id_.value_or(served_rollback_id));
  return absl::OkStatus();
}

Status RollbackGate::resume_migrated_client(uint64_t min_rollback_id) {
  if (is_any_refused_ && rollback_id_ > min_rollback_id)
    return absl::PermissionDeniedError("the volume was rolled back before the guest migrated; restart it");
  // This gateway's record may be outdated until the next fence.
  migrated_rollback_id_ = std::min(migrated_rollback_id_, std::max(min_rollback_id, rollback_id_));
  return absl::OkStatus();
}

Status RollbackGate::check_request(uint64_t rollback_id) const {
  if (rollback_id == RequestOptions::kAnyRollback) return absl::OkStatus();
  if (rollback_id != 0) {
    if ((rollback_id == rollback_id_ && is_copying_) || FEDPOOL_PLANTED_BUG("rollback.runner_without_check"))
      return absl::OkStatus();
    FEDPOOL_COVER("rollback.late_write_refused");
    return absl::FailedPreconditionError(fmt::format("rollback_id={} has ended", rollback_id));
  }
  // The manager knows of no client whose gateway was silent, or that attached at the last moment.
  if ((served_rollback_id_ && rollback_id_ > *served_rollback_id_) ||
      (is_any_refused_ && rollback_id_ > migrated_rollback_id_)) {
    return absl::PermissionDeniedError(
        "the volume was rolled back while it was attached; stop all its clients on this host");
  }
  if (is_refused_) {
    return absl::PermissionDeniedError(fmt::format(
        "the volume was rolled back while a client of gateway {0} had lost its connection; stop its clients "
        "on that host, and run `fedpool volume release POOL/VOLUME --gateway {0} --cancel`",
        gateway_name_));
  }
  if (!is_in_progress_ || FEDPOOL_PLANTED_BUG("rollback.admit_tenants")) return absl::OkStatus();
  FEDPOOL_COVER("rollback.tenant_refused");
  return absl::FailedPreconditionError("the volume is being rolled back");
}

}  // namespace fedpool::client
