#include "pool/snapshots/salvage_tasks.h"

#include <algorithm>
#include <set>

#include "pool/reconciler/salvage_rules.h"
#include "pool/snapshots/snapshot_commands.h"

namespace fedpool::pool {
namespace {

constexpr Duration kCheckInterval = 10s;
constexpr Duration kTaskTimeout = 30s;

// Returns the volumes with blocks that a replica has not given up, in shards whose salvage sources all answer.
std::set<VolumeId> list_waiting_volumes(const ReplicatedState& state, const Observations& observations) {
  std::set<VolumeId> volume_ids;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    const auto is_absent_source = [&](const proto::GrantRecord& record) {
      return is_salvage_source(shard, observations, record) && !observations.get_member(record).is_reachable() &&
             !observations.get_member(record).peer.is_removed;
    };
    if (shard.config().salvage_sources().empty() || std::ranges::any_of(shard.grants(), is_absent_source)) continue;
    for (const proto::GrantRecord* replica : list_replicas(shard)) {
      const proto::GrantReport* report = observations.find_report(*replica);
      if (report == nullptr) continue;
      for (const proto::CorruptRange& range : report->corrupt_ranges()) {
        if (!range.is_lost()) volume_ids.insert(VolumeId{range.volume_id()});
      }
    }
  }
  return volume_ids;
}

}  // namespace

Task<> run_salvage_tasks(ManagerContext& context, TaskDispatcher& dispatcher) {
  const ReplicatedState& state = context.state;
  while (true) {
    co_await sleep_for(context.server.runtime, kCheckInterval);
    if (context.needs_recovery()) continue;
    for (const VolumeId volume_id : list_waiting_volumes(state, context.observations)) {
      const proto::VolumeLayout* volume = state.find_volume(volume_id);
      if (volume == nullptr || volume->slot_blocks() == 0) continue;
      proto::SnapshotTask task = make_snapshot_task(state, proto::SnapshotTask::FENCE);
      *task.add_volumes() = *volume;
      (co_await dispatcher.run_task(task, /*may_use_gateway=*/true, kTaskTimeout)).IgnoreError();
    }
  }
}

}  // namespace fedpool::pool
