#pragma once

#include <set>

#include "simulation/seeded/control_plane_monitor.h"
#include "simulation/seeded/copy_count_monitor.h"
#include "simulation/seeded/durability_monitor.h"
#include "simulation/seeded/scenario.h"

namespace fedpool::simulation {

class CloneWorkload;
class SnapshotWorkload;

// A disk has lost what it stored between two times.
struct Rollback {
  const SimulatedServer* server;
  TimePoint image_time;
  TimePoint time;
  bool is_destruction = false;
  bool is_host_restore = false;    // The host record was restored too.
  bool has_record_failed = false;  // At some time since image_time.

  // Whether assumption A1 of docs/guarantees.md applies.
  [[nodiscard]] bool is_undetectable() const {
    return (is_host_restore || has_record_failed) && server->has_rebooted_in_downtime(time);
  }
};

// The monitored cluster of one seed, and what its workloads, faults and checks need to know of each other.
struct RunContext {
  // Starts the cluster and creates the pools of the scenario.
  RunContext(uint64_t seed, Focus focus);

  // Returns the servers that are not removed.
  std::vector<SimulatedServer*> list_servers();
  bool is_reachable(const SimulatedProcess& client, const SimulatedServer& server);
  [[nodiscard]] bool has_rebooted(const SimulatedServer& server) const {
    return server.get_last_power_loss_time() >= convergence_time;
  }
  // Returns a new gateway, or an old one that can reach one of its join addresses.
  SimulatedGateway& choose_gateway();

  const Scenario scenario;
  Random random;
  const SectorCodec codec{random, /*must_align=*/scenario.has_guests};
  DurabilityMonitor durability{codec, scenario.pools[0].is_encrypted};
  SimulatedCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  ControlPlaneMonitor control_plane{cluster};
  CopyCountMonitor copy_counts{cluster, control_plane, durability};

  // The tested pools, each with the feasible target that it must reach in the end.
  std::map<PoolId, PoolOptions> pools;
  // The server that has lost data and may not have recovered yet. No other may lose data meanwhile.
  SimulatedServer* damaged_server = nullptr;
  // Corruption stays undetected for an unknown time, so damaged_server recovers from it only with a new disk.
  bool has_latent_corruption = false;
  std::set<std::string> corrupted_server_names;
  std::vector<Rollback> rollbacks;
  // By server name: when its host record follows the disk again after the latest fault.
  std::map<std::string, TimePoint> host_record_recovery_times;
  // The servers that have had an empty disk installed, and so have former identities.
  std::set<std::string> erased_server_names;
  // An empty disk replaces a server only under the same name, so no server is both renamed and damaged.
  std::set<std::string> renamed_server_names;
  std::set<std::string> removed_server_names;  // Destroyed, or exited after their removal.
  // The servers that were removed while they ran, their identities then, and those that have no replacement yet.
  std::set<std::string> running_removed_names;
  std::set<ServerId> running_removed_ids;
  std::set<std::string> unreplaced_names;
  // When a confirmed recovery plan has listed each pool.
  std::map<PoolId, std::set<TimePoint>> recovery_times;
  // The shards whose lost disks may have been a write quorum.
  std::set<std::pair<PoolId, uint32_t>> permitted_losses;
  // The shards that a confirmed plan has marked with may_lack_known_writes.
  std::set<std::pair<PoolId, uint32_t>> planned_losses;
  // By server name, while a fault has changed them.
  std::map<std::string, server::ServerOptions> original_options;
  // When check_final_state() last held.
  TimePoint convergence_time;
  // By process index: when the latest fault of a gateway ended.
  std::map<size_t, TimePoint> gateway_fault_end_times;
  // The lowest rate that the clock of any process has had.
  double min_clock_rate = 1;
  // For the clients of the front ends.
  std::map<PoolId, proto::PoolCredential> credentials;
  size_t client_count = 0;
  // Null unless the scenario has snapshots.
  SnapshotWorkload* snapshots = nullptr;
  // Null unless the scenario has clones.
  CloneWorkload* clones = nullptr;
  // Notified shortly before a fault starts, and when it ends.
  Condition fault_changed{simulation};
};

}  // namespace fedpool::simulation
