#include "simulation/seeded/service_checks.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/block_loss.h"
#include "simulation/seeded/clone_workload.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/snapshot_workload.h"

namespace fedpool::simulation {
namespace {

using Type = TenantRequest::Type;

void check_required_read(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume, uint64_t block) {
  const PoolId pool_id = volume.get_pool_id();
  const uint32_t shard_index = volume.map_block(block).shard_index;
  if (!must_serve_reads(context, gateway, pool_id, shard_index)) return;
  const TimePoint start_time = context.simulation.get_time();
  const auto may_lack_source = [&] {
    return context.clones != nullptr && context.clones->may_lack_source(gateway, volume, block, start_time);
  };
  if (may_lack_source()) return;
  FEDPOOL_COVER("lasting.majority_read");
  if (context.cluster.find_manager(pool_id) == nullptr) FEDPOOL_COVER("lasting.read_without_manager");
  const Status status = context.cluster.run_task(
      volume.run_request(gateway, TenantRequest::cover_blocks(Type::kRead, {block, block + 1})));
  if (status.ok() && context.snapshots != nullptr) context.snapshots->check_required_read(gateway, volume, block);
  if (status.ok() || may_lack_source()) return;
  if (absl::IsDataLoss(status) && context.clones != nullptr &&
      context.clones->is_block_given_up(volume, block, start_time))
    return;
  const auto& volumes = context.control_plane.get_layouts().at(pool_id).volumes();
  const VolumeId volume_id{std::ranges::find(volumes, volume.get_name(), &proto::VolumeLayout::name)->volume_id()};
  std::vector<const SimulatedServer*> damaged_servers = list_servers_with_lost_block(
      context, gateway, {pool_id, shard_index, volume_id, volume.map_block(block).blocks.begin});
  // A config that was already proposed may have changed the members.
  if (!must_serve_reads(context, gateway, pool_id, shard_index, damaged_servers)) return;
  log_cluster_state(context);
  FEDPOOL_CHECK(status.ok(), "liveness: unreadable with a majority: {}: {} on {}: {}",
                describe_servers(context, gateway, pool_id, shard_index), status.ToString(),
                gateway.get_process().get_name(),
                describe_config(context.control_plane.get_latest_config(pool_id, shard_index).get_config()));
}

// Writes to each shard of `volume`, and returns the first error.
Status write_shards(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume) {
  const std::vector<uint64_t> blocks = volume.list_first_blocks_of_shards();
  Status status;
  context.cluster.run_task(
      run_in_parallel(context.simulation, blocks.size(), blocks.size(), [&](size_t index) -> Task<> {
        const TenantRequest request = TenantRequest::cover_blocks(Type::kWrite, {blocks[index], blocks[index] + 1});
        const Status result = co_await volume.run_request(gateway, request);
        status.Update(result);
      }));
  return status;
}

Status scan_volume(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume) {
  const BlockRange blocks{0, volume.get_block_count()};
  if (context.clones != nullptr) return context.clones->read_remaining_blocks(gateway, volume, blocks);
  return context.cluster.run_task(volume.run_request(gateway, TenantRequest::cover_blocks(Type::kRead, blocks)));
}

// Whether the operator reaches a voter, a member or a replica of the directory. No other server knows of the pool.
bool is_pool_known(RunContext& context, PoolId pool_id) {
  return std::ranges::any_of(context.list_servers(), [&](const SimulatedServer* server) {
    return context.is_reachable(context.cluster.get_admin_process(), *server) &&
           (server->find_group(consensus::GroupId{to_number(pool_id)}) != nullptr ||
            server->find_group(context.cluster.get_directory_group_id()) != nullptr ||
            std::ranges::any_of(server->get_instance()->get_ledger().get_grants(),
                                [&](const auto& entry) { return PoolId{entry.second.pool_id()} == pool_id; }));
  });
}

// No request can read a shard without a block of any volume, so its reachable members decide.
bool may_unused_shard_be_unavailable(RunContext& context, const SimulatedGateway& gateway, PoolId pool_id,
                                     std::list<Workload>& workloads) {
  std::set<uint32_t> used_indices;
  for (Workload& workload : workloads) {
    const CheckedVolume& volume = workload.get_volume();
    if (volume.get_pool_id() != pool_id) continue;
    for (const uint64_t block : volume.list_first_blocks_of_shards())
      used_indices.insert(volume.map_block(block).shard_index);
  }
  return std::ranges::any_of(context.control_plane.get_layouts().at(pool_id).shards(), [&](const auto& config) {
    return !used_indices.contains(config.shard_index()) &&
           !must_serve_reads(context, gateway, pool_id, config.shard_index());
  });
}

Status compare_state(RunContext& context, SimulatedGateway& gateway, PoolId pool_id, std::list<Workload>& workloads) {
  const Result<proto::PoolStatus> report =
      context.cluster.run_task(context.cluster.get_admin().get_pool(context.pools.at(pool_id).name));
  if (!report.ok() && !absl::IsNotFound(report.status()) && !is_pool_known(context, pool_id)) {
    FEDPOOL_COVER("exception.unknown_pool");
    return absl::OkStatus();
  }
  if (!report.ok()) return absl::InternalError("no status: " + report.status().ToString());
  FEDPOOL_COVER("lasting.state_compared");
  const auto make_error = [&](std::string_view observation, const Status& cause) {
    return absl::InternalError(fmt::format("{} {}: {}: {}", proto::PoolState_Name(report->state()), observation,
                                           cause.ToString(), fmt::join(report->reasons(), "; ")));
  };
  const auto access_volumes = [&](const auto& access_volume) {
    for (Workload& workload : workloads) {
      if (workload.get_volume().get_pool_id() != pool_id) continue;
      context.cluster.advance_time(1us);
      FEDPOOL_RETURN_IF_ERROR(access_volume(context, gateway, workload.get_volume()));
    }
    return absl::OkStatus();
  };
  const Status read_status = access_volumes(scan_volume);
  if (report->state() == proto::POOL_STATE_UNAVAILABLE) {
    return read_status.ok() && !may_unused_shard_be_unavailable(context, gateway, pool_id, workloads)
               ? make_error("but readable", read_status)
               : absl::OkStatus();
  }
  if (!read_status.ok()) return {read_status.code(), make_error("but unreadable", read_status).message()};
  if (report->state() != proto::POOL_STATE_HEALTHY) return absl::OkStatus();
  const Status write_status = access_volumes(write_shards);
  if (!write_status.ok()) return make_error("but unwritable", write_status);
  const Status copy_status = context.copy_counts.check_stored_copies(
      pool_id, report->target().copies(),
      [&](const SimulatedServer& server) { return context.is_reachable(gateway.get_process(), server); });
  return copy_status.ok() ? copy_status : make_error("but short of copies", copy_status);
}

Status compare_server_list(RunContext& context) {
  const auto records = context.cluster.run_task(context.cluster.get_admin().list_servers());
  if (!records.ok()) return absl::InternalError("no server list: " + records.status().ToString());
  for (const SimulatedServer* server : context.list_servers()) {
    if (!context.is_reachable(context.cluster.get_admin_process(), *server) ||
        server->get_instance()->get_ledger().get_grants().empty()) {
      continue;
    }
    const auto record = std::ranges::find(*records, server->get_instance()->get_ref().server_id(),
                                          [](const auto& other) { return other.server().server_id(); });
    if (record == records->end() || record->server().rack() != server->get_rack()) {
      return absl::InternalError(
          fmt::format("unlisted server: {} in {}: {}", server->get_name(), server->get_rack(),
                      record == records->end() ? "no record" : "listed in " + record->server().rack()));
    }
    const proto::ServerOffer& offer = record->offer();
    FEDPOOL_CHECK(offer.granted_iops() <= offer.advertised_iops() &&
                      offer.granted_capacity_bytes() <= offer.advertised_capacity_bytes(),
                  "overcommit: {} lists granted_iops={} granted_capacity_bytes={}", server->get_name(),
                  offer.granted_iops(), offer.granted_capacity_bytes());
  }
  return absl::OkStatus();
}

void check_report(RunContext& context, const Status& difference) {
  if (!difference.ok()) log_cluster_state(context);
  FEDPOOL_CHECK(difference.ok(), "wrong report: {}", get_message(difference));
}

}  // namespace

void check_required_reads(RunContext& context, SimulatedGateway& gateway, std::list<Workload>& workloads) {
  for (Workload& workload : workloads) {
    for (const BlockRange range : workload.get_hot_ranges()) {
      for (uint64_t block = range.begin; block < range.end; ++block) {
        check_required_read(context, gateway, workload.get_volume(), block);
      }
    }
  }
}

void check_reported_state(RunContext& context, SimulatedGateway& gateway, std::list<Workload>& workloads) {
  constexpr Duration kReportDelay = 5s;
  for (const auto& [pool_id, pool] : context.pools) {
    const proto::PoolLayout& layout = context.control_plane.get_layouts().at(pool_id);
    const uint64_t revision = layout.revision();
    Status difference = compare_state(context, gateway, pool_id, workloads);
    // A report cannot show a later change of the layout, or a corruption that no read has found yet.
    if (!difference.ok() && (layout.revision() != revision || absl::IsDataLoss(difference))) {
      FEDPOOL_COVER("exception.report_before_change");
      context.cluster.advance_time(kReportDelay);
      difference = compare_state(context, gateway, pool_id, workloads);
    }
    check_report(context, difference);
  }
  check_report(context, compare_server_list(context));
}

}  // namespace fedpool::simulation
