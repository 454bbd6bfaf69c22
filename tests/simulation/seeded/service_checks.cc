#include "simulation/seeded/service_checks.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/convergence.h"

namespace fedpool::simulation {
namespace {

using Type = TenantRequest::Type;

void check_required_read(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume, uint64_t block) {
  const PoolId pool_id = volume.get_pool_id();
  const uint32_t shard_index = volume.map_block(block).shard_index;
  if (!must_serve_reads(context, gateway, pool_id, shard_index)) return;
  FEDPOOL_COVER("lasting.majority_read");
  if (context.cluster.find_manager(pool_id) == nullptr) FEDPOOL_COVER("lasting.read_without_manager");
  const Status status = context.cluster.run_task(
      volume.run_request(gateway, TenantRequest::cover_blocks(Type::kRead, {block, block + 1})));
  // A config that was already proposed may have changed the members.
  if (status.ok() ||
      !must_serve_reads(context, gateway, pool_id, shard_index, volume.list_holders_of_void_writes(block)))
    return;
  log_cluster_state(context);
  FEDPOOL_CHECK(status.ok(), "liveness: unreadable with a majority: {}: {} on {}: {}",
                describe_servers(context, gateway, pool_id, shard_index), status.ToString(),
                gateway.get_process().get_name(),
                describe_config(context.control_plane.get_latest_config(pool_id, shard_index).get_config()));
}

// Sends one request to each shard of `volume`, and returns the first error.
Status probe_shards(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume, Type type) {
  const std::vector<uint64_t> blocks = volume.list_first_blocks_of_shards();
  Status status;
  context.cluster.advance_time(1us);
  context.cluster.run_task(
      run_in_parallel(context.simulation, blocks.size(), blocks.size(), [&](size_t index) -> Task<> {
        const TenantRequest request = TenantRequest::cover_blocks(type, {blocks[index], blocks[index] + 1});
        const Status result = co_await volume.run_request(gateway, request);
        status.Update(result);
      }));
  return status;
}

// Reads every block that a tenant has in the pool, and returns the first error.
Status scan_pool(RunContext& context, SimulatedGateway& gateway, PoolId pool_id, std::list<Workload>& workloads) {
  for (Workload& workload : workloads) {
    CheckedVolume& volume = workload.get_volume();
    if (volume.get_pool_id() != pool_id) continue;
    const TenantRequest scan = TenantRequest::cover_blocks(Type::kRead, {0, volume.get_block_count()});
    FEDPOOL_RETURN_IF_ERROR(context.cluster.run_task(volume.run_request(gateway, scan)));
  }
  return absl::OkStatus();
}

Status compare_state(RunContext& context, SimulatedGateway& gateway, CheckedVolume& volume,
                     std::list<Workload>& workloads) {
  const Result<proto::PoolStatus> report =
      context.cluster.run_task(context.cluster.get_admin().get_pool(context.pools.at(volume.get_pool_id()).name));
  if (absl::IsNotFound(report.status())) return report.status();
  if (!report.ok()) return absl::OkStatus();
  FEDPOOL_COVER("lasting.state_compared");
  const auto make_error = [&](std::string_view observation, const Status& cause) {
    return absl::InternalError(fmt::format("{} {}: {}: {}", proto::PoolState_Name(report->state()), observation,
                                           cause.ToString(), fmt::join(report->reasons(), "; ")));
  };
  const Status read_status = probe_shards(context, gateway, volume, Type::kRead);
  if (report->state() == proto::POOL_STATE_UNAVAILABLE) {
    if (!read_status.ok() || volume.list_first_blocks_of_shards().size() < report->shard_count())
      return absl::OkStatus();
    const Status scan_status = scan_pool(context, gateway, volume.get_pool_id(), workloads);
    return scan_status.ok() ? make_error("but readable", scan_status) : absl::OkStatus();
  }
  if (!read_status.ok()) return make_error("but unreadable", read_status);
  if (report->state() != proto::POOL_STATE_HEALTHY) return absl::OkStatus();
  const Status write_status = probe_shards(context, gateway, volume, Type::kWrite);
  if (!write_status.ok()) return make_error("but unwritable", write_status);
  const Status copy_status = context.copy_counts.check_stored_copies(
      volume.get_pool_id(), report->target().copies(),
      [&](const SimulatedServer& server) { return context.is_reachable(gateway.get_process(), server); });
  return copy_status.ok() ? copy_status : make_error("but short of copies", copy_status);
}

Status compare_server_list(RunContext& context) {
  const auto records = context.cluster.run_task(context.cluster.get_admin().list_servers());
  if (!records.ok()) return absl::OkStatus();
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

// A repair may end between a report and the requests, so only a difference that lasts is a violation.
void check_agreement(RunContext& context, absl::FunctionRef<Status()> compare) {
  constexpr Duration kReportDelay = 5s;
  if (compare().ok()) return;
  context.cluster.advance_time(kReportDelay);
  const Status status = compare();
  if (!status.ok()) log_cluster_state(context);
  FEDPOOL_CHECK(status.ok(), "wrong report: {}", get_message(status));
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
  for (Workload& workload : workloads) {
    if (workload.get_volume().get_name() != kDefaultVolumeName) continue;
    check_agreement(context, [&] { return compare_state(context, gateway, workload.get_volume(), workloads); });
  }
  check_agreement(context, [&] { return compare_server_list(context); });
}

}  // namespace fedpool::simulation
