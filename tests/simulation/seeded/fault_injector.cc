#include "simulation/seeded/fault_injector.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/replication.pb.h"
#include "simulation/seeded/convergence.h"
#include "simulation/seeded/front_end_workload.h"
#include "simulation/seeded/random_choices.h"

namespace fedpool::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;

std::vector<FaultKind> list_fault_kinds(bool has_front_ends) {
  std::vector<FaultKind> kinds;
  for (const auto list_kinds : {list_process_faults, list_network_faults, list_disk_faults, list_quorum_faults,
                                list_declaration_faults, list_operator_actions}) {
    std::ranges::copy(list_kinds(), std::back_inserter(kinds));
  }
  if (has_front_ends) std::ranges::copy(list_front_end_faults(), std::back_inserter(kinds));
  return kinds;
}

uint64_t& get_fault_counter(const FaultKind& kind) {
  return test_hooks::get_coverage_counts()[fmt::format("fault.{}", kind.name)];
}

class FaultInjector {
 public:
  FaultInjector(RunContext& context, std::list<Workload>& workloads)
      : context_(context),
        workloads_(workloads),
        scenario_(context.scenario),
        simulation_(context.simulation),
        random_(context.random),
        end_time_(simulation_.get_time() + scenario_.fault_phase_duration) {}

  Task<> run() {
    using enum FaultScope;
    const Duration interval = scenario_.mean_fault_interval;
    if (scenario_.overlap == FaultOverlap::kNone)
      co_return co_await run_schedule(draw_kinds({kOneServer, kGateway, kOperator}), interval / 2);
    const FaultScope widest_scope = scenario_.is_single_failure() ? kOneServer : kManyServers;
    tasks_.spawn(run_schedule(draw_kinds({kOneServer, widest_scope}), interval));
    if (random_.draw_bool(0.7) || scenario_.has_front_ends)
      tasks_.spawn(run_schedule(draw_kinds({kGateway}), interval));
    if (random_.draw_bool(0.7)) tasks_.spawn(run_schedule(draw_kinds({kOperator}), 3 * interval));
    // A limit reduces the load, so few seeds have one. Its own schedule leaves the frequency of other faults unchanged.
    if (scenario_.cluster.seed % 11 == 0) {
      tasks_.spawn(run_schedule(draw_kinds({kVolumeLimit}), scenario_.fault_phase_duration / 3));
    }
    while (!tasks_.is_empty()) co_await sleep_for(simulation_, kPollInterval);
  }

 private:
  // A run with few kinds combines them more often than a run with all kinds does (swarm testing).
  std::vector<FaultKind> draw_kinds(const std::set<FaultScope>& scopes) {
    std::vector<FaultKind> kinds;
    for (const FaultKind& kind : list_fault_kinds(scenario_.has_front_ends)) {
      if (scopes.contains(kind.scope)) kinds.insert(kinds.end(), kind.weight, kind);
    }
    const auto is_focused = [&](const FaultKind& kind) { return scenario_.focused_faults.contains(kind.name); };
    if (std::ranges::any_of(kinds, is_focused)) std::erase_if(kinds, std::not_fn(is_focused));
    std::ranges::shuffle(kinds, random_);
    kinds.resize(std::min<size_t>(kinds.size(), draw_value(random_, {1, 2, 3, 3, 5, 8, 100})));
    return kinds;
  }

  Task<> run_schedule(std::vector<FaultKind> kinds, Duration mean_interval) {
    while (co_await wait_for_next_fault(mean_interval)) {
      const FaultKind kind = draw_element(random_, kinds);
      if (scenario_.overlap == FaultOverlap::kNone ||
          (kind.scope == FaultScope::kOneServer && scenario_.is_single_failure())) {
        if (scenario_.overlap == FaultOverlap::kNone && !co_await wait_for_recovery()) break;
        co_await run_fault(kind);
        co_await wait_for_recovery();
      } else if (kind.scope == FaultScope::kGateway) {
        co_await run_fault(kind);
      } else {
        tasks_.spawn(run_fault(kind));
      }
    }
  }

  // Returns false at the end of the fault phase.
  Task<bool> wait_for_recovery() {
    while (!check_recovery(context_).ok() || (scenario_.overlap == FaultOverlap::kNone && has_seals())) {
      if (simulation_.get_time() >= end_time_) co_return false;
      co_await sleep_for(simulation_, kPollInterval);
    }
    co_return true;
  }

  // A member that missed a fence may have replaced a block with a void version. It has recovered once the seals are
  // dropped.
  bool has_seals() {
    return std::ranges::any_of(context_.list_servers(), [](const SimulatedServer* server) {
      return std::ranges::any_of(server->get_instance()->get_store().list_metadata("replication/seals/"),
                                 [](const auto& entry) {
                                   proto::CommitState stored;
                                   stored.ParseFromString(entry.second);
                                   stored.clear_last_writer();  // It stays for good.
                                   return stored.ByteSizeLong() > 0;
                                 });
    });
  }

  // Many faults closely follow a config change or another fault. Returns false at the end of the fault phase.
  Task<bool> wait_for_next_fault(Duration mean_interval) {
    const TimePoint time =
        std::min(end_time_, simulation_.get_time() + simulation_.draw_duration(0s, 3 * mean_interval));
    Condition no_trigger(simulation_);
    Condition* const config_change = &context_.control_plane.get_config_condition();
    co_await draw_value(random_, {&no_trigger, &no_trigger, config_change, &context_.fault_changed})->wait_until(time);
    co_return simulation_.get_time() < end_time_;
  }

  Task<> run_fault(FaultKind kind) {
    context_.fault_changed.notify_all();
    co_await sleep_for(simulation_, draw_log_uniform(random_, 100us, 10ms));
    Workload& workload = draw_element(random_, workloads_);
    const CheckedVolume& volume = workload.get_volume();
    const uint32_t shard_index = volume.map_block(draw_element(random_, workload.get_hot_ranges()).end - 1).shard_index;
    const Fault fault{context_,
                      workload,
                      shard_index,
                      draw_server(kind, volume.get_pool_id(), shard_index),
                      draw_element(random_, context_.cluster.get_gateways()),
                      draw_log_uniform(random_, draw_value(random_, {1ms, 300ms}), scenario_.max_fault_duration)};
    log_info("fault {} starts: {} {} duration={} s", kind.name, fault.server.get_name(),
             fault.gateway.get_process().get_name(), to_seconds(fault.duration));
    ++get_fault_counter(kind);
    TimePoint& gateway_fault_end_time = context_.gateway_fault_end_times[fault.gateway.get_process().get_index()];
    if (kind.scope == FaultScope::kGateway) gateway_fault_end_time = TimePoint::max();
    co_await kind.run(fault);
    if (kind.scope == FaultScope::kGateway) gateway_fault_end_time = simulation_.get_time();
    log_info("fault {} ends: {} {}", kind.name, fault.server.get_name(), fault.gateway.get_process().get_name());
    context_.fault_changed.notify_all();
  }

  // Favors managers, replicas and the previous target.
  SimulatedServer& draw_server(const FaultKind& kind, PoolId pool_id, uint32_t shard_index) {
    if (kind.scope == FaultScope::kOneServer && scenario_.is_single_failure() && context_.has_latent_corruption) {
      return *context_.damaged_server;
    }
    const proto::ShardConfig& config = context_.control_plane.get_latest_config(pool_id, shard_index).get_config();
    const proto::ShardMember& replica = draw_element(random_, config.replicas());
    SimulatedServer* const replica_server = &context_.control_plane.get_server(replica.server());
    previous_server_ = draw_value<SimulatedServer*>(random_, {context_.cluster.find_manager(pool_id), replica_server,
                                                              replica_server, previous_server_, nullptr, nullptr});
    if (previous_server_ == nullptr) previous_server_ = &draw_element(random_, context_.cluster.get_servers());
    return *previous_server_;
  }

  RunContext& context_;
  std::list<Workload>& workloads_;
  const Scenario& scenario_;
  Simulation& simulation_;
  Random& random_;
  TimePoint end_time_;
  SimulatedServer* previous_server_ = nullptr;
  TaskScope tasks_;
};

}  // namespace

Task<> inject_faults(RunContext& context, std::list<Workload>& workloads) {
  co_await FaultInjector(context, workloads).run();
}

void register_fault_counters() { std::ranges::for_each(list_fault_kinds(/*has_front_ends=*/true), get_fault_counter); }

}  // namespace fedpool::simulation
