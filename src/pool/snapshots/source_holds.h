#pragma once

#include <functional>

#include "pool/manager/change_confirmation.h"
#include "pool/snapshots/snapshots.pb.h"
#include "runtime/mutex.h"

namespace fedpool::pool {

// Adds the proto::ForeignClone record of `clone` to its source, which must be in another pool. Can be repeated.
Task<Confirmation> hold_foreign_source(ManagerContext& context, proto::VolumeLayout clone);

// The part of a manager that orders the creation of volumes with the holds on their sources in other pools.
// Invariant: a clone is created only after its source is held for its volume_id.
// Invariant: no volume gets a volume_id that retire_volume_ids() has covered, so its hold may be released.
class SourceHolds {
 public:
  using ChangeCommitter = std::function<Task<Status>(PoolLog::CommandFactory)>;
  // Also confirms the change.
  using CatalogChanger = std::function<Task<Confirmation>(PoolLog::CommandFactory)>;

  // `context` must outlive this object.
  SourceHolds(ManagerContext& context, ChangeCommitter commit_change)
      : context_(context), commit_change_(std::move(commit_change)) {}

  // `make_command` must return the command of `request`.
  Task<Confirmation> create_volume(const proto::CreateVolumeRequest& request, PoolLog::CommandFactory make_command,
                                   CatalogChanger change_catalog);
  // Returns once no later volume can get a volume_id up to `max_volume_id`.
  Task<Status> retire_volume_ids(uint32_t max_volume_id);

 private:
  ManagerContext& context_;
  ChangeCommitter commit_change_;
  // Keeps other creations from taking the next volume_id while it is being held. Safety does not depend on it.
  Mutex next_id_mutex_{context_.server.runtime};
};

}  // namespace fedpool::pool
