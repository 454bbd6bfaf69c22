#include "pool/manager/outage_effect.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

namespace fedpool::pool {

std::string describe_outage_effect(const ReplicatedState& state, const Observations& observations,
                                   const proto::PlannedOutage& outage) {
  const absl::flat_hash_set<uint64_t> stopped_ids(outage.server_ids().begin(), outage.server_ids().end());
  const auto is_stopped = [&](const proto::ShardMember& member) {
    return stopped_ids.contains(member.server().server_id());
  };
  const auto is_in_maintenance = [&](const proto::ShardMember& member) {
    return observations.members.at(get_server_id(member.server())).is_in_maintenance;
  };
  size_t unreadable_count = 0;
  size_t unwritable_count = 0;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (!shard.has_config()) continue;
    const replication::ShardQuorum quorum(shard.config());
    const replication::MemberSet stopped = quorum.select_members(is_stopped);
    if (stopped.none()) continue;
    const replication::MemberSet remaining =
        observations.select_usable(quorum) & ~stopped & ~quorum.select_members(is_in_maintenance);
    unreadable_count += quorum.is_read_quorum(remaining, observations.select_current(quorum)) ? 0 : 1;
    unwritable_count += quorum.is_write_quorum(remaining) ? 0 : 1;
  }
  const int shard_count = state.get_shards().size();
  if (unreadable_count > 0) return fmt::format("{} of {} shards would serve no reads", unreadable_count, shard_count);
  return unwritable_count > 0 ? fmt::format("{} of {} shards would accept no writes", unwritable_count, shard_count)
                              : "";
}

}  // namespace fedpool::pool
