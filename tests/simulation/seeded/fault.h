#pragma once

#include "simulation/seeded/workload.h"

namespace fedpool::simulation {

inline constexpr size_t kSmallMtu = 1500;

// The parameters of one occurrence of a fault.
struct Fault {
  RunContext& context;
  Workload& workload;
  uint32_t shard_index;  // Of a shard that `workload` accesses.
  SimulatedServer& server;
  SimulatedGateway& gateway;
  Duration duration;

  [[nodiscard]] PoolId get_pool_id() const { return workload.get_volume().get_pool_id(); }
  [[nodiscard]] const replication::ShardQuorum& get_config() const {
    return context.control_plane.get_latest_config(get_pool_id(), shard_index);
  }
  [[nodiscard]] Waiter wait_for_end() const { return sleep_for(context.simulation, duration); }
};

enum class FaultScope { kOneServer, kManyServers, kGateway, kOperator, kVolumeLimit };

struct FaultKind {
  std::string_view name;
  FaultScope scope;
  // Injects the fault, and undoes it after its duration. Faults may overlap, also on one process.
  Task<> (*run)(Fault fault);
  size_t weight = 1;
};

// The durable contents of a disk and its host at the time of construction.
class DiskSnapshot {
 public:
  DiskSnapshot(RunContext& context, SimulatedServer& server);
  // `image` is from a time when `server` was serving.
  DiskSnapshot(RunContext& context, SimulatedServer& server, HostImage image);

  // Stops the server and rolls its disk or its whole host back, unless the fault model forbids it. Call it once.
  bool try_restore(double host_probability = 0.4);

 private:
  [[nodiscard]] bool may_match_host_record() const;

  RunContext& context_;
  SimulatedServer& server_;
  HostImage image_;
  TimePoint time_;
  bool is_corrupt_;
  bool may_be_unformatted_;  // The server then returns with a new identity.
};

std::vector<FaultKind> list_process_faults();
std::vector<FaultKind> list_network_faults();
std::vector<FaultKind> list_disk_faults();
std::vector<FaultKind> list_quorum_faults();
std::vector<FaultKind> list_declaration_faults();
std::vector<FaultKind> list_operator_actions();

// Each restarts the server with other options, which last until restore_declaration(). A new rack is the real location
// of the disk, and a new name may be that of another server.
void change_rack(RunContext& context, SimulatedServer& server);
void change_name(RunContext& context, SimulatedServer& server);
void lower_resources(RunContext& context, SimulatedServer& server);
void restore_declaration(RunContext& context, SimulatedServer& server);

// Corrupts the server's copies of these blocks of any volume, and leaves the rest of its disk intact.
void corrupt_tenant_blocks(RunContext& context, SimulatedServer& server, BlockRange blocks);
// Returns whether the fault model lets the disk of `server` become corrupt now, and if so records that it does.
bool try_record_corruption(RunContext& context, SimulatedServer& server);
// Stops the server and installs an empty disk, unless the fault model forbids it.
bool try_erase_disk(RunContext& context, SimulatedServer& server);

// Drains `server` for the duration of the fault.
Task<> drain_server(Fault fault, const SimulatedServer& server);

// Both start the process if a fault has stopped it.
void restart_server(SimulatedServer& server);
void restart_gateway(SimulatedGateway& gateway);
// Restarts each server that has stopped by itself, with an empty disk if its disk is corrupt. Aborts if a server has
// stopped for a reason other than an injected fault.
Task<> supervise_servers(RunContext& context);
// Cancels the drains, deletes the scratch pools and volumes, clears the volume limits, and restores the targets in
// context.pools. Repeat it after a failure.
Task<> undo_operator_actions(RunContext& context);

}  // namespace fedpool::simulation
