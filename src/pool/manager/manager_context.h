#pragma once

#include "base/shared_registry.h"
#include "pool/manager/call_pacer.h"
#include "pool/manager/roster_publisher.h"
#include "pool/manager/shard_queue.h"
#include "pool/reconciler/observations.h"
#include "pool/server_context.h"
#include "pool/state/pool_log.h"
#include "runtime/batched_call.h"

namespace fedpool::pool {

// The state that the components of one manager share.
struct ManagerContext {
  const ServerContext& server;
  consensus::Group& group;
  const ReplicatedState& state;
  PoolLog log{server.runtime, group, state};
  Observations observations;
  proto::PoolRoster roster;
  RosterPublisher roster_publisher;
  // Concurrent confirmations share their calls to each member.
  SharedRegistry<ServerId, std::optional<BatchedCall<bool>>> confirmation_calls;
  // A member that has this revision gets a later catalog only together with another change.
  uint64_t published_catalog_revision = state.get_snapshot().catalog_revision();
  CallPacer call_pacer{server.runtime};
  CallPacer page_pacer{server.runtime};  // Keeps the transfers of catalogs out of the queue of call_pacer.
  ShardQueue shard_queue;
  bool is_merging_layouts = false;  // See merge_member_layouts().
  // Notified after each change of the state or of the observations.
  Condition changed{server.runtime};

  // Each of these makes the reconciler visit the shards that a change concerns.
  void notify_shard_change(uint32_t shard_index) {
    if (shard_index < observations.shards.size()) shard_queue.add_shard(shard_index);
    changed.notify_all();
  }
  void notify_server_change(ServerId server_id) {
    for (const auto& [shard_index, is_replica] : observations.shard_index.get_server_shards(server_id))
      shard_queue.add_shard(shard_index);
    changed.notify_all();
  }
  void notify_pool_change() {
    shard_queue.add_in_rotation(observations.shards.size(), observations.shards.size());
    changed.notify_all();
  }

  [[nodiscard]] TimePoint get_time() const { return server.runtime.get_time(); }
  [[nodiscard]] bool is_overloaded() const { return server.endpoint.get_round_trip().is_overloaded(); }
  // A rebuilt group may have lost commits. Its manager must not act before it has merged what the members store.
  [[nodiscard]] bool needs_recovery() const { return state.get_header().rebuild_count() != group.get_rebuild_count(); }
};

}  // namespace fedpool::pool
