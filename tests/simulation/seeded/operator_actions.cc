#include "base/log.h"
#include "runtime/parallel.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/fault.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

constexpr const char* kScratchName = "scratch";
constexpr size_t kMaxServerCount = 14;

// Under faults, any administrative call may fail.
bool log_result(std::string_view action, const Status& status) {
  log_info("{}: {}", action, status.ToString());
  return status.ok();
}

Task<> set_target(RunContext& context, PoolId pool_id, PoolOptions pool) {
  admin::TargetChange change;
  change.set_capacity_bytes(pool.capacity_bytes);
  change.set_iops(pool.iops);
  change.set_p99_us(pool.p99 / 1us);
  change.set_copies(pool.copy_count);
  CopyRequirement& requirement = context.copy_counts.get_requirement(pool_id);
  requirement.record_request(pool.copy_count);
  const Status status = (co_await context.cluster.get_admin().set_pool_target(pool.name, change)).status();
  if (status.ok()) requirement.record_confirmation(pool.copy_count);
  log_result(fmt::format("set {} to capacity_bytes={} iops={} p99_us={} copies={}", pool.name, pool.capacity_bytes,
                         pool.iops, change.p99_us(), pool.copy_count),
             status);
}

Task<> change_copy_count(Fault fault) {
  RunContext& context = fault.context;
  auto& [pool_id, pool] = draw_element(context.random, context.pools);
  pool.copy_count = draw_between(context.random, context.scenario.allows_single_copy ? 1 : 2,
                                 std::min(context.scenario.cluster.rack_count, replication::kMaxCopies));
  return set_target(context, pool_id, pool);
}

Task<> set_volume_limit(RunContext& context, std::string pool_name, uint64_t max_iops) {
  proto::VolumeSettings settings;
  settings.set_max_iops(max_iops);
  log_result(fmt::format("set the volume of {} to max_iops={}", pool_name, max_iops),
             co_await context.cluster.get_admin().set_volume(pool_name, kDefaultVolumeName, settings));
}

Task<> limit_volume(Fault fault) {
  const std::string pool_name = fault.context.pools.at(fault.get_pool_id()).name;
  co_await set_volume_limit(fault.context, pool_name, 20);
  co_await fault.wait_for_end();
  co_await set_volume_limit(fault.context, pool_name, 0);
}

// The temporary target may be infeasible.
Task<> change_resources(Fault fault) {
  Random& random = fault.context.random;
  const auto& [pool_id, pool] = draw_element(random, fault.context.pools);
  PoolOptions changed_pool = pool;
  changed_pool.capacity_bytes *= draw_value(random, {1, 2, 4, 30});
  changed_pool.iops = pool.iops * draw_value(random, {1, 2, 4, 10, 200}) / 2;
  changed_pool.p99 = draw_value<Duration>(random, {pool.p99, pool.p99, 2ms, 1s});
  co_await set_target(fault.context, pool_id, changed_pool);
  co_await fault.wait_for_end();
  co_await set_target(fault.context, pool_id, pool);
}

Task<> add_server(Fault fault) {
  SimulatedCluster& cluster = fault.context.cluster;
  if (cluster.get_servers().size() >= kMaxServerCount) co_return;
  cluster.add_server(fault.context.random.draw_bool(0.7) ? fault.server.get_rack() : "new-rack");
}

// Creates a volume, stores a few blocks in it if possible, and keeps it for the duration of the fault.
Task<> use_scratch_volume(Fault fault, std::string pool_name) {
  constexpr uint64_t kSizeBytes = 128 * kKiB;
  admin::AdminClient& admin = fault.context.cluster.get_admin();
  if (!log_result("create volume", (co_await admin.create_volume(pool_name, kScratchName, kBlockBytes)).status())) {
    co_return;
  }
  log_result("resize volume", co_await admin.resize_volume(pool_name, kScratchName, kSizeBytes));
  if (SimulatedGateway& gateway = fault.gateway; gateway.get_process().is_running()) {
    gateway.get_tasks().spawn([&gateway, pool_name]() -> Task<> {
      const auto volume = co_await gateway.get_catalog().open_volume({pool_name, kScratchName});
      const TenantConnection connection;
      for (uint64_t offset = 0; volume.ok() && offset < (*volume)->get_size_bytes(); offset += kSizeBytes / 8) {
        (co_await (*volume)->write(offset, Buffer::copy_from(make_block(0xEE)), connection)).IgnoreError();
      }
    });
  }
  co_await fault.wait_for_end();
}

Task<> create_and_delete_volume(Fault fault) {
  const std::string pool_name = draw_element(fault.context.random, fault.context.pools).second.name;
  co_await use_scratch_volume(fault, pool_name);
  log_result("delete volume", co_await fault.context.cluster.get_admin().delete_volume(pool_name, kScratchName));
}

// The pool competes with the tested ones for resources, and may not fit.
Task<> create_and_delete_pool(Fault fault) {
  Random& random = fault.context.random;
  admin::AdminClient& admin = fault.context.cluster.get_admin();
  const PoolOptions pool{.name = fmt::format("{}-{}", kScratchName, random.draw_below(3)),
                         .capacity_bytes = draw_value(random, {1, 4, 16}) * kMiB,
                         .iops = draw_value<uint64_t>(random, {100, 3000, 10'000}),
                         .p99 = 100ms,
                         .copy_count = static_cast<uint32_t>(draw_between(random, 1, 4))};
  if (log_result("create " + pool.name, (co_await admin.create_pool(pool.name, pool.to_target())).status())) {
    co_await use_scratch_volume(fault, pool.name);
  }
  log_result("delete " + pool.name, co_await admin.delete_pool(pool.name));
}

Task<> create_competing_pools(Fault fault) {
  const size_t pool_count = draw_between(fault.context.random, 1, 2);
  return run_in_parallel(fault.context.simulation, pool_count, pool_count,
                         [fault](size_t /*index*/) { return create_and_delete_pool(fault); });
}

}  // namespace

Task<> drain_server(Fault fault, const SimulatedServer& server) {
  admin::AdminClient& admin = fault.context.cluster.get_admin();
  log_result("drain " + server.get_name(), co_await admin.set_drain(server.get_name(), true));
  co_await sleep_for(fault.context.simulation, 500ms + fault.duration);
  log_result("cancel drain", co_await admin.set_drain(server.get_name(), false));
}

Task<> undo_operator_actions(RunContext& context) {
  admin::AdminClient& admin = context.cluster.get_admin();
  for (const SimulatedServer* server : context.list_servers()) {
    if (server->is_serving() && server->get_instance()->get_ledger().is_draining()) {
      log_result("cancel drain", co_await admin.set_drain(server->get_name(), false));
    }
  }
  for (const proto::PoolStatus& pool : (co_await admin.list_pools()).value_or(std::vector<proto::PoolStatus>())) {
    if (pool.name().starts_with(kScratchName)) log_result("delete pool", co_await admin.delete_pool(pool.name()));
  }
  for (const auto& [pool_id, pool] : context.pools) {
    if (context.control_plane.get_layouts().at(pool_id).volumes_size() > 1) {
      log_result("delete volume", co_await admin.delete_volume(pool.name, kScratchName));
    }
    if (has_volume_limit(context, pool_id)) co_await set_volume_limit(context, pool.name, 0);
    co_await set_target(context, pool_id, pool);
  }
}

std::vector<FaultKind> list_operator_actions() {
  using enum FaultScope;
  return {
      {"copy_count_change", kOperator, change_copy_count},
      {"resource_change", kOperator, change_resources},
      {"drain", kOperator, [](Fault fault) { return drain_server(fault, fault.server); }},
      {"new_server", kOperator, add_server},
      {"scratch_volume", kOperator, create_and_delete_volume},
      {"scratch_pools", kOperator, create_competing_pools},
      {"volume_limit", kVolumeLimit, limit_volume},
  };
}

}  // namespace fedpool::simulation
