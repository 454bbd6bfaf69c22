#pragma once

#include <set>

#include "simulation/cluster/simulated_cluster.h"

namespace fedpool::simulation {

// Less overlap allows stricter checks.
enum class FaultOverlap {
  kNone,       // The cluster recovers after each fault and each operator action.
  kOneServer,  // It recovers after each fault of a server. Gateway faults and operator actions occur at any time.
  kAny,
};

// Narrows the scenarios to a combination that is rare among all seeds.
enum class Focus {
  kNone,
  kSmallGroups,    // Three voters that crash, lose their disks and are replaced, also while a pool is created.
  kSmallMetadata,  // Pools that outgrow the metadata map of the smallest disks, and then lose servers.
  kContention,     // Three gateways on one volume, with a stalled or slow disk.
  kIdentities,     // New addresses, empty disks and changes of the copy count.
  kLostVoters,     // Every voter of a pool is destroyed and removed.
  kFormerVoters,   // Old disks of founders, and of voters whose fellow voters have been replaced.
  kLargeFleet,     // Every process behaves as in a large fleet.
  kSkew,           // Lasting traffic to few shards, which shifts grants.
  kTwoCopies,      // Two copies that move, with unacknowledged writes, corruption and restarts.
  kStaleLayouts,   // Few copies that move or change their address while gateways are cut off, in a large fleet.
  kSlowTakeovers,  // Gateways that depose each other while their writes are running on slow disks.
  kDamagedBlocks,  // Restarts with corrupt or unreadable blocks, also on disks with a mirrored journal.
  // Servers are removed while they serve gateways behind a long partition.
  kMistakenRemovals,
  kRemovals,        // Servers are destroyed and removed soon after other faults.
  kSilenceInMoves,  // The lasting faults start at the commit of a config of a move.
  kSingleFailures,  // Long faults of one server, under which three gateways must serve every request.
  kAbsentRacks,     // Restarts and staggered power losses while a rack stays down.
  kSlowRepairs,     // Faults that interrupt a repair or a drain on slow, full disks.
  kLostRacks,       // Servers or racks are destroyed and removed while others are silent.
  kDeclarations,    // Restarts with another rack, name or declared resources.
  kManyGateways,    // Four to six gateways that read one block.
  kFailedWrites,    // Gateways crash with writes on servers that the next owner cannot reach.
  kLostBlocks,      // The only intact copy of a block is silent, or no copy is intact.
  kLateVolumes,     // A volume is created while voters are silent, just before most racks are destroyed.
  kConnections,     // Clients of the front ends that close with writes in flight, and connect again.
  kOldDisks,        // Old disks, just after reads from a majority without a write quorum.
  kRestoredHosts,   // The same with whole hosts and failed host records. Some seeds show a known issue.
  kLargeVolumes,    // Shards with more extents than one listing or one fence reply holds.
  kFullDisks,       // Full volumes with only the undo space of sold-out servers, and gateways that crash.
  kLogDevices,      // Every server has a log device, which disk faults hit by itself too.
  kClones,          // As kSnapshots, with a tree of clones that are flattened, and often no other snapshots.
  kSnapshots,       // Snapshots of two volumes are created, read and deleted, in a scenario of another focus.
  kExclusive,       // Gateways compete for an exclusive volume, in a scenario of another focus.
  kEncryption,      // As kSnapshots, in encrypted pools.
  kSectorWrites,    // Most writes are single sectors of one block, in a scenario of another focus.
  kGuests,          // vhost-user guests that resend writes and migrate, in a scenario of another focus.
};

// One fault of an outage. Each lasts until the outage ends, and kLowerMtu for good.
enum class OutageStep {
  kSilenceServer,
  kSilenceReplica,
  kSilenceSubstitute,  // A standby, or the destination of a move.
  kSilenceRack,
  kSilenceRackVoters,   // Only those of the pool.
  kSilenceOtherVoters,  // Those that are no replicas of the shard.
  kRestoreServers,      // Ends the silence of some.
  kRestartServer,
  kRestartRack,
  kRestartFleet,
  kCutPowerAndLoseRack,
  kLowerMtu,
  kEraseDisk,
  kCorruptReplica,
  kDrainReplica,
  kCreateVolume,
  kChangeRack,
  kChangeName,
  kLowerResources,
  kDestroyServers,
  kDestroyRacks,
  kRemoveServers,   // The destroyed ones, without replacements.
  kDestroyMembers,  // Every reachable one. This exceeds the fault model, so the run ends with the outage.
};

inline constexpr uint64_t kSecondVolumeBytes = 128 * kBlockBytes;
inline constexpr uint64_t kMaxCloneBytes = 160 * kBlockBytes;

// The parameters that a seed draws before its run starts.
struct Scenario {
  ClusterOptions cluster;
  // Each is feasible, and gets a workload.
  std::vector<PoolOptions> pools;
  NetworkConditions network;
  FaultOverlap overlap = FaultOverlap::kAny;
  // A pool may have one copy at some time, so no disk may lose data.
  bool allows_single_copy = false;
  Duration fault_phase_duration{};
  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  // Of servers being destroyed and removed after overlapping faults.
  double removal_probability = 0.2;
  bool removes_all_voters = false;
  bool silences_during_move = false;
  bool loses_block = false;
  // Of a voter returning with an old disk after its fellow voters have been replaced.
  double former_voter_probability = 0.02;
  // Of the fault bare_majority_rollback restoring a whole host.
  double bare_majority_host_probability = 0;
  // Forces the timeouts and policies of a fleet above membership::kMaxSmallFleetSize.
  bool is_large_fleet = false;
  // Whether clients also connect to the front ends of the gateways.
  bool has_front_ends = false;
  // With any of these, the first pool has a second volume.
  size_t clone_count = 0;
  bool has_foreign_clone = false;  // The last clone is in the second pool.
  bool has_sector_writes = false;
  bool has_snapshots = false;
  bool has_rollbacks = false;  // Of a further volume in that pool.
  bool has_exclusive_volume = false;
  bool has_guests = false;
  // Retained blocks get none of the ungranted capacity, which remains available for repairs and standbys.
  bool has_sold_out_undo_space = false;
  // Every server has --trust-host-record. No host is restored from an image, and no reboot excuses a failed read.
  bool trusts_host_records = false;
  uint64_t min_device_bytes = 0;
  bool has_log_devices = false;
  // If nonzero, every device is limited to it, so that a repair takes seconds.
  uint64_t device_bytes_per_second = 0;
  // If nonzero, the first volume is filled with requests of this size before the faults start.
  uint64_t prefill_request_blocks = 0;
  // Follows the fault phase and the recovery from it.
  std::vector<OutageStep> outage_steps;
  Duration max_outage_step_interval = 30s;
  // Between two requests of a tenant, outside bursts.
  Duration max_idle_interval = 10s;
  // If it names fault kinds of a scope, the run draws only these.
  std::set<std::string_view> focused_faults;

  [[nodiscard]] bool loses_writes() const { return std::ranges::count(outage_steps, OutageStep::kDestroyMembers) > 0; }
  [[nodiscard]] bool is_single_failure() const { return overlap != FaultOverlap::kAny; }
};

Scenario draw_scenario(uint64_t seed, Focus focus);
std::string describe_scenario(const Scenario& scenario);

}  // namespace fedpool::simulation
