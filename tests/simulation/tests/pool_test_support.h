#pragma once

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "simulation/cluster/large_fleet_mode.h"
#include "simulation/cluster/loaded_cluster.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::simulation {

// Disks on which copying a few megabytes takes about a second.
inline constexpr ServerHardware kSlowHardware{
    .profile = {.iops = 1000, .bandwidth_bytes_per_second = 16 * kMiB, .latency = 200us}, .emulates_device = true};
inline const PoolOptions kLaxPool{.capacity_bytes = 16 * kMiB, .iops = 100, .p99 = 200ms};

// Waits until the manager reports `state`, with a reason that contains `reason_part`.
inline testing::AssertionResult wait_for_state(LoadedCluster& cluster, PoolId pool_id, proto::PoolState state,
                                               const std::string& reason_part, Duration timeout) {
  std::string reasons;
  const auto has_state = [&] {
    const proto::PoolStatus status = cluster.get_pool_status(pool_id);
    reasons = fmt::to_string(fmt::join(status.reasons(), " | "));
    return !status.manager().empty() && status.state() == state && reasons.find(reason_part) != std::string::npos;
  };
  if (cluster.wait_until(has_state, timeout)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "reasons: " << reasons;
}

// Waits until the pool has converged without `server` among its members.
inline bool wait_for_replacement(LoadedCluster& cluster, PoolId pool_id, const SimulatedServer& server,
                                 Duration timeout) {
  const auto is_replaced = [&] {
    return cluster.is_pool_converged(pool_id) &&
           std::ranges::count(cluster.get_pool_status(pool_id).members(), server.get_name()) == 0;
  };
  return cluster.wait_until(is_replaced, timeout, 1s);
}

inline std::vector<SimulatedServer*> list_voters(LoadedCluster& cluster, consensus::GroupId group_id) {
  std::vector<SimulatedServer*> servers;
  for (const proto::ServerRef& voter : cluster.find_leader(group_id)->find_group(group_id)->get_voters()) {
    servers.push_back(&cluster.get_server(voter.name()));
  }
  return servers;
}

// The manager is first.
inline std::vector<SimulatedServer*> list_voters(LoadedCluster& cluster, PoolId pool_id) {
  return list_voters(cluster, consensus::GroupId{to_number(pool_id)});
}

// Runs `server remove` for these stopped servers, and then `cluster recover` with its confirmation.
inline Status remove_and_recover(LoadedCluster& cluster, const std::vector<std::string>& names) {
  FEDPOOL_RETURN_IF_ERROR(cluster.run_task(cluster.get_admin().remove_servers(names)));
  return cluster.recover();
}

inline void restart_server(SimulatedServer& server) {
  server.crash();
  server.start();
}

inline void reboot_server(SimulatedServer& server) {
  server.crash(CrashKind::kPowerLoss);
  server.start();
}

inline uint64_t count_copied_bytes(const SimulatedServer& server) {
  uint64_t copied_bytes = 0;
  for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
    copied_bytes += server.get_instance()->get_replica_host().get_status(grant_id)->copied_bytes;
  }
  return copied_bytes;
}

inline Status set_drain(LoadedCluster& cluster, const SimulatedServer& server, bool is_draining = true) {
  return cluster.run_task(cluster.get_admin().set_drain(server.get_name(), is_draining));
}

// Changes the entry of the pool "db" with a revision that its manager cannot replace.
inline Status edit_directory_entry(LoadedCluster& cluster, absl::FunctionRef<void(proto::PoolRef&)> edit_entry) {
  directory::DirectoryClient directory(cluster.get_admin_process(), cluster.get_admin_endpoint(),
                                       {cluster.get_servers().front().get_options().listen_address});
  proto::PoolRef entry = cluster.run_task(directory.find_pool("db")).value();
  edit_entry(entry);
  return cluster.run_task(directory.register_pool(entry, UINT32_MAX));
}

// Sets every field of the target.
inline Status set_target(LoadedCluster& cluster, const PoolOptions& options) {
  const proto::PoolTarget target = options.to_target();
  admin::TargetChange change;
  change.set_capacity_bytes(target.capacity_bytes());
  change.set_iops(target.iops());
  change.set_p99_us(target.p99_us());
  change.set_copies(target.copies());
  change.set_write_percent(target.write_percent());
  change.set_request_bytes(options.request_bytes);
  return cluster.run_task(cluster.get_admin().set_pool_target(options.name, change)).status();
}

}  // namespace fedpool::simulation
