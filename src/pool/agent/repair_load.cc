#include "pool/agent/repair_load.h"

#include <algorithm>

#include "membership/server_record.h"

namespace fedpool::pool {

uint64_t estimate_source_bytes(const AgentContext& context) {
  if (context.server.membership.get_fleet_size().get_server_count() <= 720) return 0;
  std::set<std::string> silent_racks;
  double fleet_iops = 0;
  double server_count = 0;
  for (const proto::RackSummary& rack : context.server.membership.get_rack_summaries()) {
    const uint64_t live_count = membership::count_live_servers(rack);
    if (live_count == 0) silent_racks.insert(rack.rack());
    fleet_iops += static_cast<double>(rack.advertised_iops());
    server_count += static_cast<double>(live_count);
  }
  if (silent_racks.empty() || server_count == 0) return 0;

  // Each source supplies in proportion to its speed. The others are assumed to have the mean speed.
  const double relative_peer_speed = fleet_iops / server_count / context.ledger.get_totals().device_iops();
  const auto is_lost = [&](const proto::ShardMember& replica) {
    return silent_racks.contains(replica.server().rack());
  };
  double source_bytes = 0;
  for (const auto& [grant_id, grant] : context.ledger.get_grants()) {
    const auto status = grant.is_standby() ? std::nullopt : context.replica_host.get_status(grant_id);
    if (!status || !status->is_current) continue;
    const proto::ShardConfig config = context.layout_store.load_config(PoolId{grant.pool_id()}, grant.shard_index());
    const auto lost_count = static_cast<double>(std::ranges::count_if(config.replicas(), is_lost));
    const double other_source_count = std::max(0.0, config.replicas_size() - lost_count - 1);
    source_bytes +=
        lost_count * static_cast<double>(status->used_bytes) / (1 + other_source_count * relative_peer_speed);
  }
  return static_cast<uint64_t>(source_bytes);
}

}  // namespace fedpool::pool
