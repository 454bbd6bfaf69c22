#include "simulation/seeded/scenario.h"

#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

ServerHardware draw_hardware(Random& random) {
  return {.device_bytes = draw_value(random, {16, 24, 32}) * kMiB,
          .profile = {.iops = draw_value(random, {5e3, 1e4, 4e4}),
                      .bandwidth_bytes_per_second = 800 * kMiB,
                      .latency = draw_log_uniform(random, 50us, 1ms)},
          .emulates_device = random.draw_bool(0.2)};
}

PoolOptions draw_pool(Random& random, size_t pool_index) {
  PoolOptions pool{.name = fmt::format("pool-{}", pool_index),
                   .capacity_bytes = draw_between(random, 128, 768) * kBlockBytes,
                   .iops = draw_between(random, 100, 1200),
                   .p99 = draw_value(random, {10ms, 20ms, 100ms}),
                   .copy_count = draw_value<uint32_t>(random, {1, 2, 2, 3, 3, 3, 3, 3, 4, 5})};
  pool.volume_bytes = round_up(pool.capacity_bytes / draw_between(random, 1, 2), kBlockBytes);
  return pool;
}

void limit_copy_counts(Scenario& scenario, uint32_t min_count, uint32_t max_count) {
  scenario.allows_single_copy = false;
  for (PoolOptions& pool : scenario.pools) pool.copy_count = std::clamp(pool.copy_count, min_count, max_count);
}

// Appends one of `choices` to the outage.
void add_step(Scenario& scenario, Random& random, std::initializer_list<OutageStep> choices, double probability = 1) {
  if (random.draw_bool(probability)) scenario.outage_steps.push_back(draw_value(random, choices));
}

// Leaves most of a seed's time to its outage.
void shorten_fault_phase(Scenario& scenario, Random& random) {
  scenario.overlap = FaultOverlap::kAny;
  scenario.fault_phase_duration = draw_value<Duration>(random, {1ms, 2s});
  scenario.max_fault_duration = 1s;
  limit_copy_counts(scenario, 2, 5);
}

void slow_down_repairs(Scenario& scenario, Random& random) {
  scenario.device_bytes_per_second = draw_value(random, {256, 512, 1024}) * kKiB;
  scenario.min_device_bytes = 64 * kMiB;
  scenario.prefill_request_blocks = 8;
  scenario.pools.resize(1);
  scenario.pools[0].iops = 2;
  scenario.pools[0].p99 = 1s;
  scenario.fault_phase_duration = 1ms;
}

void plan_absent_rack(Scenario& scenario, Random& random) {
  using enum OutageStep;
  shorten_fault_phase(scenario, random);
  scenario.cluster.rack_count = draw_value(random, {3, 3, 4, 6});
  scenario.cluster.servers_per_rack = draw_between(random, 1, 12 / scenario.cluster.rack_count);
  limit_copy_counts(scenario, 2, scenario.cluster.rack_count);
  if (random.draw_bool(0.4)) return add_step(scenario, random, {kCutPowerAndLoseRack});
  add_step(scenario, random, {kSilenceRack});
  for (const double probability : {1.0, 0.3}) {
    add_step(scenario, random, {kRestartServer, kRestartRack, kRestartFleet}, probability);
  }
}

void plan_interrupted_repair(Scenario& scenario, Random& random) {
  using enum OutageStep;
  shorten_fault_phase(scenario, random);
  slow_down_repairs(scenario, random);
  ++scenario.cluster.rack_count;
  if (random.draw_bool(0.2)) {
    scenario.max_outage_step_interval = 300ms;
    scenario.outage_steps = {kDrainReplica, kSilenceOtherVoters, kSilenceSubstitute, kSilenceReplica};
    return;
  }
  add_step(scenario, random, {kEraseDisk, kEraseDisk, kDrainReplica, kSilenceReplica});
  for (const double probability : {1.0, 0.5, 0.3}) {
    add_step(scenario, random, {kRestartServer, kRestartRack, kRestartFleet, kSilenceSubstitute, kSilenceServer},
             probability);
  }
}

void plan_rack_loss(Scenario& scenario, Random& random) {
  using enum OutageStep;
  shorten_fault_phase(scenario, random);
  if (random.draw_bool(0.5)) slow_down_repairs(scenario, random);
  scenario.cluster.rack_count += draw_value(random, {0, 0, 3});
  if (random.draw_bool(0.15)) {
    scenario.outage_steps = {kSilenceReplica, kDestroyMembers, kRestoreServers, kRemoveServers};
    return;
  }
  add_step(scenario, random, {kSilenceReplica, kSilenceServer}, 0.6);
  add_step(scenario, random, {kSilenceSubstitute, kCreateVolume}, 0.7);
  add_step(scenario, random, {kDestroyServers, kDestroyRacks});
  add_step(scenario, random, {kRestoreServers, kRestoreServers, kRestartFleet}, 0.8);
  add_step(scenario, random, {kRemoveServers});
}

void plan_late_volume(Scenario& scenario, Random& random) {
  using enum OutageStep;
  shorten_fault_phase(scenario, random);
  scenario.cluster.rack_count = draw_value(random, {3, 3, 4});
  scenario.cluster.servers_per_rack = 3;
  scenario.pools.resize(1);
  scenario.pools[0].volume_bytes = round_up(scenario.pools[0].capacity_bytes / 2, kBlockBytes);
  limit_copy_counts(scenario, scenario.cluster.rack_count, scenario.cluster.rack_count);
  scenario.max_outage_step_interval = draw_value<Duration>(random, {100ms, 3s});
  scenario.outage_steps = {kSilenceRackVoters, kCreateVolume, kDestroyRacks};
  add_step(scenario, random, {kRestartFleet}, 0.8);
}

void plan_lost_blocks(Scenario& scenario, Random& random) {
  shorten_fault_phase(scenario, random);
  scenario.pools.resize(1);
  limit_copy_counts(scenario, 2, draw_between(random, 2, 3));
  scenario.prefill_request_blocks = 16;
  scenario.loses_block = random.draw_bool(0.5);
  if (!scenario.loses_block) scenario.outage_steps = {OutageStep::kCorruptReplica, OutageStep::kSilenceReplica};
}

void plan_declarations(Scenario& scenario, Random& random) {
  using enum OutageStep;
  scenario.overlap = FaultOverlap::kAny;
  scenario.focused_faults = {"new_rack", "new_name", "lower_resources", "rack_power_loss", "empty_disk", "drain"};
  add_step(scenario, random, {kChangeRack, kChangeName, kLowerResources});
  add_step(scenario, random, {kChangeRack, kChangeName, kLowerResources, kSilenceRack}, 0.5);
}

void plan_random_outage(Scenario& scenario, Random& random) {
  for (uint64_t count = draw_between(random, 1, 5); count > 0; --count) {
    scenario.outage_steps.push_back(
        static_cast<OutageStep>(draw_between(random, 0, to_number(OutageStep::kRemoveServers))));
  }
}

void apply_focus(Scenario& scenario, Focus focus, Random& random);

void plan_second_volume(Scenario& scenario, Random& random) {
  using enum Focus;
  const Focus focus =
      draw_value(random, {kNone,           kNone,         kNone,          kNone,        kFailedWrites,   kFailedWrites,
                          kFailedWrites,   kFailedWrites, kSlowTakeovers, kTwoCopies,   kDamagedBlocks,  kRemovals,
                          kLostRacks,      kLostRacks,    kAbsentRacks,   kOldDisks,    kSilenceInMoves, kContention,
                          kSingleFailures, kConnections,  kLostVoters,    kSlowRepairs, kSmallGroups,    kFullDisks,
                          kLostBlocks,     kIdentities});
  apply_focus(scenario, focus, random);
  scenario.loses_block = false;  // A snapshot would lose that block too.
  if (scenario.prefill_request_blocks == 0 && random.draw_bool(0.3)) scenario.prefill_request_blocks = 4;
  scenario.pools[0].capacity_bytes += kSecondVolumeBytes;
}

void apply_focus(Scenario& scenario, Focus focus, Random& random) {
  ClusterOptions& cluster = scenario.cluster;
  switch (focus) {
    case Focus::kNone:
      if (random.draw_bool(0.1)) cluster.gateway_count = draw_between(random, 4, 6);
      if (!scenario.is_single_failure() && random.draw_bool(0.3)) plan_random_outage(scenario, random);
      break;
    case Focus::kSnapshots:
      plan_second_volume(scenario, random);
      scenario.has_snapshots = true;
      scenario.has_rollbacks = random.draw_bool(0.5);
      if (scenario.has_rollbacks) scenario.pools[0].capacity_bytes += kSecondVolumeBytes;
      return;
    case Focus::kSectorWrites: {
      using enum Focus;
      scenario.has_sector_writes = true;
      return apply_focus(scenario,
                         draw_value(random, {kNone, kNone, kNone, kConnections, kFailedWrites, kContention,
                                             kSingleFailures, kSnapshots, kClones, kEncryption}),
                         random);
    }
    case Focus::kGuests: {
      using enum Focus;
      apply_focus(
          scenario,
          draw_value(random, {kConnections, kConnections, kContention, kSingleFailures, kFailedWrites, kSlowTakeovers,
                              kSilenceInMoves, kSectorWrites, kSnapshots, kClones, kEncryption}),
          random);
      scenario.has_guests = scenario.has_front_ends = true;
      scenario.loses_block = false;
      scenario.pools[0].capacity_bytes += kSecondVolumeBytes;
      return;
    }
    case Focus::kEncryption:
      apply_focus(scenario, Focus::kSnapshots, random);
      for (PoolOptions& pool : scenario.pools) pool.is_encrypted = true;
      return;
    case Focus::kClones:
      plan_second_volume(scenario, random);
      scenario.has_snapshots = random.draw_bool(0.5);
      scenario.clone_count = draw_value(random, {1, 1, 1, 2, 2, 4});
      scenario.pools[0].capacity_bytes += scenario.clone_count * kMaxCloneBytes;
      scenario.has_foreign_clone = scenario.pools.size() == 2;
      if (scenario.has_foreign_clone) scenario.pools[1].capacity_bytes += kMaxCloneBytes;
      return;
    case Focus::kExclusive:
      plan_second_volume(scenario, random);
      scenario.has_exclusive_volume = true;
      return;
    case Focus::kAbsentRacks:
      return plan_absent_rack(scenario, random);
    case Focus::kSlowRepairs:
      return plan_interrupted_repair(scenario, random);
    case Focus::kLostRacks:
      return plan_rack_loss(scenario, random);
    case Focus::kLateVolumes:
      return plan_late_volume(scenario, random);
    case Focus::kLostBlocks:
      return plan_lost_blocks(scenario, random);
    case Focus::kFailedWrites:
      scenario.overlap = FaultOverlap::kAny;
      scenario.focused_faults = {"hidden_unacknowledged_writes", "shard_quorum_shift", "rack_isolation", "partition",
                                 "gateway_crash_while_writing"};
      break;
    case Focus::kDeclarations:
      return plan_declarations(scenario, random);
    case Focus::kManyGateways:
      cluster.rack_count = 5;
      cluster.gateway_count = draw_between(random, 4, 6);
      limit_copy_counts(scenario, 3, 4);
      scenario.overlap = std::min(scenario.overlap, FaultOverlap::kOneServer);
      scenario.max_fault_duration = 40s;
      scenario.mean_fault_interval = scenario.fault_phase_duration / 8;
      scenario.focused_faults = {"contending_readers"};
      break;
    case Focus::kLargeVolumes:
      scenario.overlap = FaultOverlap::kAny;
      scenario.pools.resize(1);
      limit_copy_counts(scenario, 2, 3);
      scenario.pools[0].volume_bytes = scenario.pools[0].capacity_bytes = draw_between(random, 5, 10) * kMiB;
      scenario.pools[0].iops = 100;
      scenario.min_device_bytes = 512 * kMiB;
      scenario.prefill_request_blocks = 1;
      scenario.focused_faults = {"long_tail", "empty_disk", "old_disk", "shard_quorum_shift", "pause", "drain"};
      break;
    case Focus::kFullDisks:
      scenario.has_sold_out_undo_space = true;
      scenario.prefill_request_blocks = 16;
      for (PoolOptions& pool : scenario.pools) pool.volume_bytes = pool.capacity_bytes;
      if (random.draw_bool(0.5)) break;
      scenario.focused_faults = {"hidden_unacknowledged_writes", "shard_quorum_shift", "rack_isolation", "long_tail",
                                 "gateway_crash_while_writing"};
      break;
    case Focus::kSmallGroups:
      cluster.rack_count = 3;
      cluster.servers_per_rack = cluster.gateway_count = 1;
      limit_copy_counts(scenario, 2, 3);
      scenario.overlap = FaultOverlap::kAny;
      scenario.removal_probability = 0.5;
      scenario.focused_faults = {"empty_disk", "old_disk",    "repeated_crashes",   "cluster_power_loss",
                                 "isolation",  "new_address", "voter_quorum_shift", "shard_quorum_shift",
                                 "drain",      "new_server",  "scratch_pools"};
      break;
    case Focus::kSmallMetadata:
      cluster.rack_count = 5;
      cluster.servers_per_rack = 2;
      scenario.overlap = FaultOverlap::kAny;
      scenario.removal_probability = 1;
      scenario.focused_faults = {"resource_change", "copy_count_change"};
      break;
    case Focus::kContention:
      scenario.focused_faults = {"stalled_disk", "slow_disk"};
      [[fallthrough]];
    case Focus::kSingleFailures:
      cluster.rack_count = 5;
      cluster.gateway_count = 3;
      limit_copy_counts(scenario, 3, 4);
      scenario.overlap = std::min(scenario.overlap, FaultOverlap::kOneServer);
      scenario.max_fault_duration = 40s;
      break;
    case Focus::kIdentities:
      cluster.servers_per_rack = 1;
      limit_copy_counts(scenario, 2, 5);
      scenario.focused_faults = {"new_address", "empty_disk", "corruption", "gateway_crash", "copy_count_change"};
      break;
    case Focus::kLostVoters:
      cluster.rack_count = 6;
      cluster.servers_per_rack = 2;
      limit_copy_counts(scenario, 5, 5);
      scenario.overlap = FaultOverlap::kAny;
      scenario.removal_probability = 1;
      scenario.removes_all_voters = true;
      break;
    case Focus::kFormerVoters:
      limit_copy_counts(scenario, 2, 5);
      scenario.overlap = FaultOverlap::kAny;
      scenario.former_voter_probability = 1;
      scenario.focused_faults = {"sole_voter_disk", "old_disk", "partition", "drain", "scratch_pools"};
      break;
    case Focus::kConnections:
      scenario.has_front_ends = true;
      scenario.removal_probability = scenario.former_voter_probability = 0;
      cluster.gateway_count = std::max<size_t>(cluster.gateway_count, 2);
      scenario.mean_fault_interval = scenario.fault_phase_duration / 30;
      scenario.focused_faults = {"client_failover", "gateway_shutdown", "slow_disk", "stalled_disk", "pause", "resets"};
      break;
    case Focus::kRestoredHosts:
      scenario.bare_majority_host_probability = 0.4;
      scenario.focused_faults = {"bad_system_disk"};
      [[fallthrough]];
    case Focus::kOldDisks:
      limit_copy_counts(scenario, 3, 5);
      scenario.overlap = FaultOverlap::kAny;
      scenario.mean_fault_interval = 8s;
      scenario.fault_phase_duration = 30s;
      scenario.focused_faults.insert({"bare_majority_rollback", "gateway_crash", "scratch_pools"});
      break;
    case Focus::kLogDevices:
      scenario.has_log_devices = true;
      if (random.draw_bool(0.5)) break;
      scenario.focused_faults = {"empty_disk",   "old_disk",       "corruption",   "unreadable_blocks",
                                 "failed_reads", "failed_writes",  "failed_syncs", "stalled_disk",
                                 "full_disk",    "fragmented_disk"};
      break;
    case Focus::kLargeFleet:
      scenario.is_large_fleet = true;
      break;
    case Focus::kSkew:
      cluster.gateway_count = 1;
      scenario.pools.resize(1);
      scenario.pools[0].volume_bytes = scenario.pools[0].capacity_bytes = 4 * kMiB;
      scenario.pools[0].iops = 20;
      scenario.max_idle_interval = 1s;
      scenario.mean_fault_interval = 10s;
      scenario.fault_phase_duration = 130s;
      break;
    case Focus::kTwoCopies:
      cluster.rack_count = std::min<size_t>(cluster.rack_count, 4);
      limit_copy_counts(scenario, 2, 2);
      scenario.overlap = FaultOverlap::kAny;
      scenario.is_large_fleet = cluster.seed % 2 == 1;
      scenario.focused_faults = {"corruption",
                                 "hidden_unacknowledged_writes",
                                 "shard_quorum_shift",
                                 "empty_disk",
                                 "cluster_power_loss",
                                 "gateway_crash_while_writing",
                                 "drain",
                                 "copy_count_change"};
      break;
    case Focus::kStaleLayouts:
      cluster.servers_per_rack = 2;
      limit_copy_counts(scenario, 1, 1 + cluster.seed % 3);
      scenario.allows_single_copy = std::ranges::count(scenario.pools, 1, &PoolOptions::copy_count) > 0;
      scenario.overlap = FaultOverlap::kAny;
      scenario.is_large_fleet = true;
      scenario.focused_faults = {"new_address", "old_disk", "sole_voter_disk", "gateway_pause", "drain", "new_server"};
      break;
    case Focus::kDamagedBlocks:
      limit_copy_counts(scenario, 2, 5);
      scenario.min_device_bytes = cluster.seed % 4 == 0 ? kGiB : 0;
      scenario.focused_faults = {"corruption", "unreadable_blocks", "repeated_crashes", "cluster_power_loss",
                                 "gateway_crash_while_writing"};
      break;
    case Focus::kRemovals:
      scenario.overlap = FaultOverlap::kAny;
      scenario.is_large_fleet = cluster.seed % 2 == 1;
      scenario.removal_probability = 1;
      break;
    case Focus::kMistakenRemovals:
      cluster.gateway_count = 3;
      cluster.servers_per_rack = 2;
      scenario.overlap = FaultOverlap::kAny;
      scenario.max_fault_duration = 40s;
      scenario.max_idle_interval = 2s;
      scenario.focused_faults = {"removal_of_running_servers", "rack_power_loss", "old_disk", "new_address"};
      break;
    case Focus::kSilenceInMoves:
      scenario.overlap = FaultOverlap::kAny;
      scenario.is_large_fleet = cluster.seed % 2 == 1;
      scenario.fault_phase_duration = 2s;
      scenario.silences_during_move = true;
      break;
    case Focus::kSlowTakeovers:
      cluster.gateway_count = 3;
      scenario.overlap = FaultOverlap::kAny;
      scenario.focused_faults = {"slow_disk", "stalled_disk", "gateway_crash_while_writing"};
      break;
  }
}

}  // namespace

Scenario draw_scenario(uint64_t seed, Focus focus) {
  using enum FaultOverlap;
  Random random(~seed);
  Scenario scenario{.cluster = {.seed = seed,
                                .rack_count = draw_between(random, 3, 5),
                                .servers_per_rack = draw_between(random, 1, 2),
                                .gateway_count = draw_between(random, 1, 3)},
                    .network = {.min_latency = 20us,
                                .max_latency = draw_log_uniform(random, 50us, 1ms),
                                .delay_probability = draw_value(random, {0.0, 0.001, 0.02}),
                                .max_extra_delay = draw_log_uniform(random, 1ms, 20ms),
                                .fragmentation_probability = draw_value(random, {0.0, 0.0, 0.1})},
                    .overlap = draw_value(random, {kNone, kOneServer, kAny, kAny, kAny}),
                    .allows_single_copy = random.draw_bool(0.1),
                    .fault_phase_duration = draw_log_uniform(random, 5s, 30s),
                    .max_fault_duration = draw_value(random, {1s, 5s, 5s, 15s, 15s, 40s})};
  scenario.mean_fault_interval = scenario.fault_phase_duration / draw_between(random, 4, 30);
  for (size_t pool_count = draw_value(random, {1, 1, 1, 2}); scenario.pools.size() < pool_count;) {
    const PoolOptions& pool = scenario.pools.emplace_back(draw_pool(random, scenario.pools.size()));
    scenario.allows_single_copy |= pool.copy_count == 1;
    scenario.cluster.rack_count = std::max(scenario.cluster.rack_count, pool.copy_count + random.draw_below(2));
  }
  scenario.cluster.concurrent_init_count = draw_value(random, {1, 1, 1, 3});
  scenario.is_large_fleet = random.draw_bool(0.15);
  scenario.has_front_ends = seed % 7 >= 5;
  scenario.trusts_host_records = random.draw_bool(0.3);
  if (seed % 2 == 1) scenario.cluster.write_cost.reset();
  // These servers oversell, so the low rate only delays transfers.
  if (seed % 6 == 4) scenario.cluster.declared_link_bytes_per_second = 50e6;
  apply_focus(scenario, focus, random);
  scenario.cluster.configure_server =
      [random, min_device_bytes = scenario.min_device_bytes, bytes_per_second = scenario.device_bytes_per_second,
       has_log_devices = scenario.has_log_devices, trusts_host_record = scenario.trusts_host_records](
          size_t, server::ServerOptions& options, ServerHardware& hardware) mutable {
        options.trusts_host_record = trusts_host_record;
        hardware = draw_hardware(random);
        hardware.device_bytes = std::max(hardware.device_bytes, min_device_bytes);
        if (has_log_devices) hardware.log_device_bytes = store::kMinLogDeviceBytes;
        if (bytes_per_second == 0) return;
        hardware.profile.bandwidth_bytes_per_second = bytes_per_second;
        hardware.emulates_device = true;
      };
  return scenario;
}

std::string describe_scenario(const Scenario& scenario) {
  constexpr std::array kOverlapNames{"none", "one_server", "any"};
  std::string text = fmt::format("rack_count={} servers_per_rack={} gateway_count={} overlap={}",
                                 scenario.cluster.rack_count, scenario.cluster.servers_per_rack,
                                 scenario.cluster.gateway_count, kOverlapNames.at(to_number(scenario.overlap)));
  for (const PoolOptions& pool : scenario.pools) text += fmt::format(" {}.copy_count={}", pool.name, pool.copy_count);
  if (!scenario.cluster.write_cost) text += " true_write_cost";
  if (scenario.cluster.declared_link_bytes_per_second > 0) text += " link_rate";
  if (scenario.has_snapshots) text += " snapshots";
  if (scenario.has_rollbacks) text += " rollbacks";
  if (scenario.clone_count > 0) text += fmt::format(" clone_count={}", scenario.clone_count);
  if (scenario.has_exclusive_volume) text += " exclusive";
  if (scenario.pools[0].is_encrypted) text += " encrypted";
  if (scenario.has_guests) text += " guests";
  if (scenario.has_front_ends) text += " front_ends";
  if (scenario.trusts_host_records) text += " trusts_host_records";
  return scenario.is_large_fleet ? text + " large_fleet" : text;
}

}  // namespace fedpool::simulation
