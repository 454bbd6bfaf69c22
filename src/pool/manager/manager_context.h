#pragma once

#include "pool/reconciler/observations.h"
#include "pool/server_context.h"
#include "pool/state/pool_log.h"

namespace fedpool::pool {

// The state that the components of one manager share.
struct ManagerContext {
  const ServerContext& server;
  consensus::Group& group;
  const ReplicatedState& state;
  PoolLog log{server.runtime, group, state};
  Observations observations;
  proto::PoolRoster roster;
  uint64_t roster_version = 0;
  // Notified, and incremented, after each change of the state or of the observations.
  Condition changed{server.runtime};
  uint64_t change_count = 0;

  void notify_change() {
    ++change_count;
    changed.notify_all();
  }

  [[nodiscard]] TimePoint get_time() const { return server.runtime.get_time(); }
  [[nodiscard]] bool is_overloaded() const { return server.endpoint.get_round_trip().is_overloaded(); }
  // A rebuilt group may have lost commits. Its manager must not act before it has merged what the members store.
  [[nodiscard]] bool needs_recovery() const { return state.get_header().rebuild_count() != group.get_rebuild_count(); }
};

}  // namespace fedpool::pool
