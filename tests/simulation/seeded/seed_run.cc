#include "simulation/seeded/seed_run.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/raft_config.h"
#include "simulation/seeded/availability.h"
#include "simulation/seeded/block_loss.h"
#include "simulation/seeded/clone_workload.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/exclusive_workload.h"
#include "simulation/seeded/fault_injector.h"
#include "simulation/seeded/front_end_workload.h"
#include "simulation/seeded/guest_workload.h"
#include "simulation/seeded/lasting_faults.h"
#include "simulation/seeded/outage.h"
#include "simulation/seeded/random_choices.h"
#include "simulation/seeded/removals.h"
#include "simulation/seeded/rollback_workload.h"
#include "simulation/seeded/snapshot_workload.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kConvergenceTimeout = 10min;

class SeedRun {
 public:
  SeedRun(uint64_t seed, Focus focus) : context_(seed, focus) {
    for (const auto& [pool_id, pool] : context_.pools) workloads_.emplace_back(context_, pool_id);
    if (const uint64_t request_blocks = context_.scenario.prefill_request_blocks) {
      cluster_.run_task(workloads_.front().write_cold_blocks(cluster_.get_gateways().front(), request_blocks, 16));
    }
    if (context_.scenario.has_snapshots || context_.scenario.clone_count > 0) start_snapshots();
    if (context_.scenario.has_exclusive_volume) exclusive_.emplace(context_);
    if (context_.scenario.has_guests) guests_.emplace(context_, create_volume(GuestWorkload::kVolumeName));
    for (SimulatedGateway& gateway : cluster_.get_gateways()) {
      gateway.run_at_each_start([this, &gateway] {
        for (Workload& workload : workloads_) workload.start_tenants(gateway);
        if (snapshots_) snapshots_->start_readers(gateway);
        if (clones_) clones_->attach_clones(gateway);
        if (rollbacks_) rollbacks_->start_tenants(gateway);
        if (exclusive_) exclusive_->start_client(gateway);
        if (guests_) guests_->start_readers(gateway);
      });
    }
    if (context_.scenario.has_front_ends) start_clients();
    if (guests_) guests_->start_guests(workloads_);
    tasks_.spawn(supervise_servers(context_));
    tasks_.spawn(track_recovery(context_));
  }

  ~SeedRun() {
    for (SimulatedGateway& gateway : cluster_.get_gateways()) gateway.crash();
  }

  SeedResult run_phases() {
    run_fault_phase();
    wait_for_final_state();
    if (rollbacks_) {
      rollbacks_->check_final_contents();
      wait_for_final_state();
    }
    if (!context_.scenario.outage_steps.empty()) {
      run_outage(context_, workloads_);
      check_histories();
      if (context_.scenario.loses_writes()) return get_result();
      wait_for_final_state();
    }
    run_permanent_losses();
    if (snapshots_) snapshots_->check_final_contents();
    const bool has_source = clones_ && !clones_->remove_sources();
    if (snapshots_ && !has_source) snapshots_->check_empty_slots();
    if (exclusive_) exclusive_->check_final_contents();
    for (Workload& workload : workloads_) check_final_contents(workload);
    if (guests_) check_final_contents(guests_->get_sole_workload());
    if (context_.random.draw_bool(0.2)) delete_pools();
    return get_result();
  }

 private:
  [[nodiscard]] SeedResult get_result() const {
    const Simulation& simulation = context_.simulation;
    return {simulation.get_trace_hash(), simulation.get_event_count(), simulation.get_time().time_since_epoch()};
  }

  void run_fault_phase() {
    cluster_.run_task(inject_faults(context_, workloads_));
    stop_tenants();
    check_histories();
    cluster_.refresh_join_addresses();
    log_info("the fault phase is over");
    if (context_.scenario.silences_during_move) {
      stop_within_move();
      check_majority_reads(context_, workloads_);
    } else if (!context_.scenario.is_single_failure() && context_.random.draw_bool(0.6)) {
      cluster_.advance_time(draw_log_uniform(context_.random, 10ms, 5s));
      check_majority_reads(context_, workloads_);
    }
  }

  void run_permanent_losses() {
    const Scenario& scenario = context_.scenario;
    if (scenario.is_single_failure()) return;
    if (context_.random.draw_bool(scenario.removal_probability)) {
      if (scenario.removes_all_voters) synchronize_replicas();
      replace_servers(context_, choose_lost_servers(context_));
      wait_for_final_state();
    }
    if (context_.random.draw_bool(scenario.former_voter_probability)) {
      restore_former_voter(context_, [this] { wait_for_final_state(); });
    }
    if (scenario.loses_block) {
      lose_block(context_, workloads_.front());
      wait_for_final_state();
    }
  }

  // Returns the ID of the first pool, which gets the volume.
  PoolId create_volume(const std::string& name) {
    const std::string& pool_name = context_.scenario.pools.front().name;
    const Status status =
        cluster_.run_task(cluster_.get_admin().create_volume(pool_name, name, kSecondVolumeBytes)).status();
    FEDPOOL_CHECK(status.ok(), "liveness: failed creation of a volume in a healthy pool: {}", status.ToString());
    cluster_.advance_time(100ms);
    return std::ranges::find(context_.pools, pool_name, [](const auto& entry) { return entry.second.name; })->first;
  }

  void start_snapshots() {
    constexpr const char* kName = "second";
    const PoolId pool_id = create_volume(kName);
    if (context_.scenario.has_rollbacks) {
      create_volume(RollbackWorkload::kVolumeName);
      rollbacks_.emplace(context_, pool_id);
    }
    workloads_.emplace_back(context_, pool_id, kName);
    if (context_.scenario.clone_count > 0) context_.clones = &clones_.emplace(context_, workloads_);
    if (context_.scenario.has_snapshots) context_.snapshots = &snapshots_.emplace(context_, workloads_, pool_id);
  }

  void check_histories() {
    if (snapshots_) snapshots_->record_images();
    for (Workload& workload : workloads_) workload.get_volume().check_history();
    if (guests_) guests_->get_sole_workload().get_volume().check_history();
  }

  void start_clients() {
    start_front_ends(context_);
    for (Workload& workload : workloads_) {
      for (size_t count = draw_between(context_.random, 1, 3); count > 0; --count) {
        clients_.spawn(run_front_end_client(context_, workload));
      }
    }
  }

  void stop_tenants() {
    clients_.cancel_all();
    if (guests_) guests_->stop_guests();
    if (exclusive_) exclusive_->stop_operator();
    if (rollbacks_) rollbacks_->stop_operator();
    for (SimulatedGateway& gateway : cluster_.get_gateways()) gateway.get_tasks().cancel_all();
  }

  // Drains a replica of a shard with hot blocks, and returns at one of that shard's next configs.
  void stop_within_move() {
    Workload& workload = workloads_.front();
    const uint32_t shard_index = workload.get_volume().map_block(workload.get_hot_ranges().front().begin).shard_index;
    const auto get_config = [&]() -> const proto::ShardConfig& {
      return context_.control_plane.get_latest_config(workload.get_volume().get_pool_id(), shard_index).get_config();
    };
    const uint64_t last_number = get_config().number() + draw_between(context_.random, 1, 4);
    cluster_.run_task(cluster_.get_admin().set_drain(get_config().replicas(0).server().name(), true)).IgnoreError();
    std::ignore = cluster_.wait_until([&] { return get_config().number() >= last_number; }, 5s, 0s);
  }

  void wait_for_final_state() {
    const TimePoint deadline = context_.simulation.get_time() + kConvergenceTimeout;
    cluster_.run_task(undo_operator_actions(context_));
    while (true) {
      const Status removal_status = retire_removed_servers(context_);
      const auto check_state = [&] { return removal_status.ok() ? check_final_state(context_) : removal_status; };
      if (cluster_.wait_until([&] { return check_state().ok(); }, 20s, 250ms)) break;
      if (context_.simulation.get_time() >= deadline) log_cluster_state(context_);
      FEDPOOL_CHECK(context_.simulation.get_time() < deadline, "liveness: {}", get_message(check_state()));
      cluster_.run_task(undo_operator_actions(context_));
      run_permitted_operator_step();
    }
    log_info("the cluster has converged");
    if (!context_.has_latent_corruption) context_.damaged_server = nullptr;
    context_.convergence_time = context_.simulation.get_time();
    check_accepted_losses(context_);
  }

  // Afterwards each replica has every write, including those for which a standby stood in.
  void synchronize_replicas() {
    for (SimulatedServer* server : context_.list_servers()) {
      server->crash();
      restart_server(*server);
    }
    wait_for_final_state();
  }

  void run_permitted_operator_step() {
    const OperatorStep step = find_permitted_operator_step(context_);
    if (step >= OperatorStep::kConfirmation && !context_.scenario.trusts_host_records) confirm_intact_disks(context_);
    if (step >= OperatorStep::kRemoval) remove_lost_disks();
    if (step >= OperatorStep::kRemoval || !context_.removed_server_names.empty()) run_recovery(context_);
  }

  void remove_lost_disks() {
    for (const std::string& name : context_.erased_server_names) {
      // The command would also remove the present identity of a drained server.
      const SimulatedServer& server = cluster_.get_server(name);
      if (server.is_serving() ? server.get_instance()->get_ledger().is_draining()
                              : !context_.removed_server_names.contains(name))
        continue;
      const Status status = cluster_.remove_all_identities(name);
      log_info("remove the former identities of {}: {}", name, status.ToString());
      if (status.ok()) FEDPOOL_COVER("lasting.erased_disk_removed");
    }
  }

  void check_final_contents(Workload& workload) {
    using enum TenantRequest::Type;
    CheckedVolume& volume = workload.get_volume();
    SimulatedGateway& gateway = context_.choose_gateway();
    const auto run_request = [&](TenantRequest::Type type, BlockRange blocks) {
      cluster_.advance_time(1us);
      const TenantRequest request = TenantRequest::cover_blocks(type, blocks);
      const Status status = type == kRead && clones_ ? clones_->read_remaining_blocks(gateway, volume, blocks)
                                                     : cluster_.run_task(volume.run_request(gateway, request));
      FEDPOOL_CHECK(status.ok(), "liveness: failed request in a healthy pool: {} on {}", status.ToString(),
                    gateway.get_process().get_name());
    };
    run_request(kRead, {0, volume.get_block_count()});
    for (const BlockRange range : workload.get_hot_ranges()) {
      run_request(kWrite, range);
      run_request(kRead, range);
    }
    if (context_.scenario.has_front_ends) check_front_ends(context_, workload);
    volume.check_history();
  }

  void delete_pools() {
    context_.copy_counts.clear_acknowledgments();
    for (const auto& [pool_id, pool] : std::exchange(context_.pools, {})) {
      // The clients of a gateway that has lost power count as attached until 30 s after its link has timed out.
      const bool has_clients = context_.scenario.has_front_ends || context_.scenario.has_snapshots || clones_;
      const TimePoint deadline = context_.simulation.get_time() + (has_clients ? 100s : 0s);
      Status status;
      while (absl::IsFailedPrecondition(status = cluster_.run_task(cluster_.get_admin().delete_pool(pool.name))) &&
             context_.simulation.get_time() < deadline) {
        cluster_.advance_time(5s);
      }
      FEDPOOL_CHECK(status.ok(), "liveness: failed deletion of a healthy pool: {}", status.ToString());
    }
    wait_for_final_state();
  }

  RunContext context_;
  SimulatedCluster& cluster_ = context_.cluster;
  std::list<Workload> workloads_;
  std::optional<CloneWorkload> clones_;
  std::optional<SnapshotWorkload> snapshots_;
  std::optional<RollbackWorkload> rollbacks_;
  std::optional<ExclusiveWorkload> exclusive_;
  std::optional<GuestWorkload> guests_;
  TaskScope clients_;
  TaskScope tasks_;
};

}  // namespace

SeedResult run_seed(uint64_t seed, Focus focus) { return SeedRun(seed, focus).run_phases(); }

}  // namespace fedpool::simulation
