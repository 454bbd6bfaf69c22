#include "simulation/seeded/block_loss.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/lost_block.h"
#include "replication/version_merge.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/fault.h"

namespace fedpool::simulation {
namespace {

void drain_to_new_server(RunContext& context, const SimulatedServer& server) {
  constexpr Duration kDrainTimeout = 5min;
  SimulatedCluster& cluster = context.cluster;
  cluster.add_server(server.get_rack());
  const Status status = cluster.run_task(cluster.get_admin().set_drain(server.get_name(), true));
  const auto is_replica = [&](const auto& entry) {
    const proto::Grant& grant = entry.second;
    if (grant.is_standby()) return false;
    const auto shard = context.control_plane.find_shard(entry.first);
    if (!shard || !context.durability.had_corrupt_block(server.get_name(), entry.first)) return true;
    const proto::ShardConfig& config =
        context.control_plane.get_latest_config(shard->first, shard->second).get_config();
    return std::ranges::count(config.salvage_sources(), grant.grant_id(), &proto::ShardMember::grant_id) == 0;
  };
  const auto has_no_replica = [&] {
    return server.is_serving() && std::ranges::none_of(server.get_instance()->get_ledger().get_grants(), is_replica);
  };
  const TimePoint deadline = context.simulation.get_time() + kDrainTimeout;
  bool is_drained = cluster.wait_until(has_no_replica, kDrainTimeout, 100ms);
  // A grant that stays for the salvage of a corrupt block must not block the drain.
  while (is_drained && server.is_serving() &&
         !std::ranges::all_of(server.get_instance()->get_ledger().get_grants(),
                              [](const auto& entry) { return entry.second.is_standby(); })) {
    const auto drain = cluster.run_task(
        cluster.get_admin_endpoint().call(server.get_instance()->get_ref().address(), proto::GetDrainStatusRequest()));
    if (drain.ok() && drain->is_drained()) break;
    cluster.advance_time(1s);
    is_drained = context.simulation.get_time() < deadline;
  }
  if (!is_drained) log_cluster_state(context);
  FEDPOOL_CHECK(is_drained, "liveness: unfinished drain with a lost block: {}: {}", server.get_name(),
                status.ToString());
}

struct BlockCopy {
  enum class State { kIntact, kCorrupt, kMarker };

  const SimulatedServer* server;
  State state = State::kCorrupt;
  Extent extent{.is_zero = true};
  Buffer data;
};

// Reads one block from the store of `server`, under each grant of its shard.
Task<> read_stored_copies(const RunContext& context, const SimulatedServer& server,
                          CopyCountMonitor::BlockAddress address, Version first_skipped,
                          std::vector<BlockCopy>& copies) {
  using enum BlockCopy::State;
  store::Store& store = server.get_instance()->get_store();
  const BlockRange blocks{address.block, address.block + 1};
  for (const GrantId grant_id : store.list_grants()) {
    if (context.control_plane.find_shard(grant_id) != std::pair(address.pool_id, address.shard_index)) continue;
    const store::ObjectId object_id{grant_id, address.volume_id};
    const auto filter = [first_skipped](Version version, uint64_t /*block_index*/) {
      return version < first_skipped ? store::WriteVisibility::kVisible : store::WriteVisibility::kSkipped;
    };
    Task<Result<store::BlockData>> read = first_skipped == kMaxVersion
                                              ? store.read_blocks(object_id, blocks)
                                              : store.read_prior_blocks(object_id, blocks, filter);
    const Result<store::BlockData> data = co_await read;
    if (!data.ok()) {
      const replication::ShardQuorum& placement =
          context.control_plane.get_latest_config(address.pool_id, address.shard_index);
      if (absl::IsDataLoss(data.status()) && placement.find_member(grant_id)) {
        const Result<ExtentList> extents = co_await store.read_extents(object_id, blocks, {}, 1);
        copies.push_back({&server, kCorrupt, replication::find_extent(extents.value_or(ExtentList()), address.block)});
      }
      continue;
    }
    BlockCopy& copy = copies.emplace_back(&server);
    copy.state = replication::check_for_lost_blocks(object_id, blocks, *data).ok() ? kIntact : kMarker;
    if (!data->extents.empty()) copy.extent = data->extents.front();
    if (copy.state == kIntact) copy.data = data->data;
  }
}

std::vector<BlockCopy> read_reachable_copies(RunContext& context, const SimulatedGateway& gateway,
                                             const CopyCountMonitor::BlockAddress& address, Version first_skipped) {
  std::vector<BlockCopy> copies;
  for (SimulatedServer* server : context.list_servers()) {
    if (!context.is_reachable(gateway.get_process(), *server)) continue;
    server->get_tasks().spawn(read_stored_copies(context, *server, address, first_skipped, copies));
    FEDPOOL_CHECK(context.cluster.wait_until([&] { return server->get_tasks().is_empty(); }, 5min),
                  "liveness: unfinished read of the store of {}", server->get_name());
  }
  return copies;
}

bool was_version_corrupted(const RunContext& context, const CopyCountMonitor::BlockAddress& address, Version version) {
  return std::ranges::any_of(context.corrupted_server_names, [&](const std::string& name) {
    return std::ranges::any_of(context.durability.get_writes(name), [&](const StoredWrite& write) {
      return write.version == version && write.object_id.volume_id == address.volume_id &&
             write.blocks.overlaps({address.block, address.block + 1}) &&
             context.durability.was_block_corrupt(name, write.object_id, address.block) &&
             context.control_plane.find_shard(write.object_id.grant_id) ==
                 std::pair(address.pool_id, address.shard_index);
    });
  });
}

}  // namespace

std::vector<const SimulatedServer*> list_servers_with_lost_block(RunContext& context, const SimulatedGateway& gateway,
                                                                 const CopyCountMonitor::BlockAddress& address,
                                                                 Version first_skipped) {
  using enum BlockCopy::State;
  const std::vector<BlockCopy> copies = read_reachable_copies(context, gateway, address, first_skipped);
  std::vector<const SimulatedServer*> servers;
  for (const BlockCopy& copy : copies) {
    const auto can_replace = [&](const BlockCopy& other) {
      return other.state == kIntact && other.extent.version >= copy.extent.version;
    };
    if (copy.state == kCorrupt && context.corrupted_server_names.contains(copy.server->get_name())) {
      FEDPOOL_COVER("exception.corrupt_block");
      servers.push_back(copy.server);
    } else if (copy.state == kMarker && std::ranges::none_of(copies, can_replace) &&
               was_version_corrupted(context, address, copy.extent.version)) {
      FEDPOOL_COVER("exception.lost_block_marker");
      servers.push_back(copy.server);
    }
  }
  return servers;
}

NewestCopy read_newest_copy(RunContext& context, const SimulatedGateway& gateway,
                            const CopyCountMonitor::BlockAddress& address, Version first_skipped) {
  NewestCopy newest;
  for (const BlockCopy& copy : read_reachable_copies(context, gateway, address, first_skipped)) {
    if (copy.extent.version > newest.extent.version ||
        (copy.extent.version == newest.extent.version && !copy.data.empty()))
      newest = {copy.extent, copy.data};
  }
  return newest;
}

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
