#include "simulation/seeded/block_loss.h"

#include "base/log.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/fault.h"

namespace fedpool::simulation {
namespace {

void drain_to_new_server(RunContext& context, const SimulatedServer& server) {
  constexpr Duration kDrainTimeout = 5min;
  SimulatedCluster& cluster = context.cluster;
  cluster.add_server(server.get_rack());
  const Status status = cluster.run_task(cluster.get_admin().set_drain(server.get_name(), true));
  const auto has_no_replica = [&] {
    return server.is_serving() && std::ranges::all_of(server.get_instance()->get_ledger().get_grants(),
                                                      [](const auto& entry) { return entry.second.is_standby(); });
  };
  const bool is_drained = cluster.wait_until(has_no_replica, kDrainTimeout, 100ms);
  if (!is_drained) log_cluster_state(context);
  FEDPOOL_CHECK(is_drained, "liveness: unfinished drain with a lost block: {}: {}", server.get_name(),
                status.ToString());
}

}  // namespace

void lose_block(RunContext& context, Workload& workload) {
  using enum TenantRequest::Type;
  CheckedVolume& volume = workload.get_volume();
  SimulatedGateway& gateway = context.choose_gateway();
  const uint64_t block = workload.get_hot_ranges().front().begin;
  const auto run_request = [&](TenantRequest::Type type) {
    context.cluster.advance_time(1us);
    return context.cluster.run_task(volume.run_request(gateway, TenantRequest::cover_blocks(type, {block, block + 1})));
  };
  const auto write_block = [&] {
    const Status status = run_request(kWrite);
    FEDPOOL_CHECK(status.ok(), "liveness: failed write without a failed server: {}", status.ToString());
  };
  write_block();
  log_info("corrupting every copy of block={}", block);
  for (SimulatedServer* server : context.list_servers()) corrupt_tenant_blocks(context, *server, {block, block + 1});
  const proto::ShardConfig config =
      context.control_plane.get_latest_config(volume.get_pool_id(), volume.map_block(block).shard_index).get_config();
  for (const proto::ShardMember& replica : config.replicas()) {
    drain_to_new_server(context, context.control_plane.get_server(replica.server()));
    run_request(kRead).IgnoreError();
  }
  write_block();
}

}  // namespace fedpool::simulation
