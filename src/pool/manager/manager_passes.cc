// The manager's loop. A pass reconciles a few due shards and commits their changes; a round has as many passes as it
// takes to visit each due shard once.

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "pool/manager/manager.h"
#include "pool/manager/metadata_admission.h"

namespace fedpool::pool {
namespace {

// Between the passes of one round, during each of which the server does no I/O.
constexpr Duration kPassDelay = 1ms;
constexpr Duration kCommitRetryDelay = 1s;

}  // namespace

Task<> Manager::run_reconciler() {
  Runtime& runtime = context_.server.runtime;
  co_await sleep_for(runtime, 0s);  // The constructor runs inside the group's callback.
  co_await lifecycle_.start_managing();
  while (true) {
    Steps steps;
    const Status status = co_await context_.log.commit_command([&] {
      steps = run_pass();
      return std::move(steps.command);
    });
    if (!status.ok()) {
      log_warning("pool {}: cannot commit: {}", context_.state.get_header().name(), get_message(status));
      for (const ShardVisit& visit : steps.visits) context_.notify_shard_change(visit.shard_index);
      co_await sleep_for(runtime, kCommitRetryDelay);
      continue;
    }
    record_steps(std::move(steps));
    if (!context_.shard_queue.is_round_complete()) {
      co_await sleep_for(runtime, kPassDelay);
      continue;
    }
    finish_round();
    co_await wait_for_due_shards();
    // Lets the reports of several members share one pass and one log entry.
    const Duration min_delay = context_.server.endpoint.get_round_trip().extend_delay(2ms, rpc::kHedgeRoundTripCount);
    co_await sleep_for(runtime, min_delay);
  }
}

Task<> Manager::wait_for_due_shards() {
  ShardQueue& queue = context_.shard_queue;
  TimePoint deadline = std::min({idle_pass_time_, queue.get_next_check_time(), config_pacer_.get_next_turn_time()});
  for (const auto& [server_id, member] : context_.observations.members) {
    // Gossip reports the rack of a returned server a little later, and standbys may then move back to it.
    if (context_.get_time() < member.return_time + kIdlePassInterval)
      deadline = std::min(deadline, context_.get_time() + kFleetCheckInterval);
  }
  while (!queue.has_due_shards() && context_.get_time() < deadline) co_await context_.changed.wait_until(deadline);
}

// Reconciles as many of the due shards as one command can change.
Steps Manager::run_pass() {
  refresh_observations();
  grant_config_turns();
  const Observations& observations = context_.observations;
  const ReplicatedState& state = context_.state;
  ShardQueue& queue = context_.shard_queue;
  const size_t max_count =
      state.get_phase() == proto::PoolHeader::DELETING ? SIZE_MAX : get_max_shards_per_command(observations);
  // Covers the expiry of requests, which frees resources and is not urgent.
  if (observations.now >= idle_pass_time_) {
    idle_pass_time_ = observations.now + observations.fleet_size.scale_period(kIdlePassInterval);
    queue.add_in_rotation(max_count, observations.shards.size());
  }
  const std::vector<uint32_t> shard_indices = queue.take_shards(observations.now, max_count);
  for (const uint32_t shard_index : shard_indices) prepare_visit(state.get_shards()[shard_index]);
  Steps steps = reconcile_shards(state, observations, shard_indices);
  for (const ShardVisit& visit : steps.visits) target_progress_.record_visit(visit);
  // A command with shards may lower their amounts.
  if (state.get_header().has_previous_target() && target_progress_.is_target_met() && !queue.has_due_shards() &&
      steps.command.shards().empty()) {
    (*steps.command.mutable_header() = state.get_header()).clear_previous_target();
  } else if (state.get_header().has_previous_target() && steps.command.shards().empty()) {
    if (auto plan = target_progress_.choose_alternative_plan(state, observations))
      *steps.command.mutable_plan() = *std::move(plan);
  }
  return steps;
}

void Manager::prepare_visit(const proto::ShardRecord& shard) {
  FEDPOOL_COVER("pool.shard_visited");
  Observations& observations = context_.observations;
  auctions_.withdraw_demand(shard.shard_index());
  for (const proto::GrantRecord& record : shard.grants()) {
    if (observations.get_member(record).is_busy)
      sessions_.at(get_server_id(record.server())).notify_when_idle(shard.shard_index());
  }
  ShardProgress& progress = observations.shards[shard.shard_index()];
  if (is_moving(shard)) {
    progress.move_time = observations.now;
    if (!progress.first_move_sample && observations.are_usable(list_new_replicas(shard))) {
      progress.first_move_sample = {observations.now, observations.count_copied_bytes(shard)};
    }
  } else if (std::exchange(progress.first_move_sample, std::nullopt)) {
    progress.standby_auctions = {};
  }
}

void Manager::refresh_observations() {
  Observations& observations = context_.observations;
  const TimePoint now = observations.now = context_.get_time();
  observations.max_command_bytes = context_.group.get_max_command_bytes();
  observations.fleet_size = context_.server.membership.get_fleet_size();
  observations.is_version_gate_open = context_.server.endpoint.is_version_gate_open();
  for (auto& [server_id, member] : observations.members) {
    if (member.is_silent())
      member.peer.unobserved_time = context_.server.monitor.find_state(server_id)->unobserved_time;
    member.is_in_maintenance = context_.server.membership.is_in_maintenance(member.peer.server);
    const auto record = member.is_silent() ? context_.server.membership.find_server(server_id) : std::nullopt;
    if (record && record->liveness() != proto::ServerRecord::DOWN) member.gossip_alive_time = context_.get_time();
  }
  std::erase_if(observations.move_requests, [&](const auto& entry) { return now > entry.second.expiry_time; });
  for (auto* expiry_times : {&observations.blocking_grants, &observations.read_shift_requests}) {
    std::erase_if(*expiry_times, [&](const auto& entry) { return now > entry.second; });
  }
  if (fleet_check_throttle_.try_acquire(now)) refresh_fleet_size();
  review_evicted_servers(context_);
}

void Manager::grant_config_turns() {
  Observations& observations = context_.observations;
  config_pacer_.record_load(observations.now, estimate_disruption(observations, racks_),
                            compute_contention(context_.server.runtime.get_scheduling_delay(),
                                               context_.server.endpoint.get_round_trip().get_median()));
  observations.config_pacing = config_pacer_.get_pacing();
  observations.auction_delay = config_pacer_.get_auction_delay();
  for (const uint32_t shard_index : config_pacer_.take_turns(observations.now)) {
    observations.shards[shard_index].has_config_turn = true;
    context_.notify_shard_change(shard_index);
  }
}

// A further server ends the backoff of all auctions.
void Manager::refresh_fleet_size() {
  Observations& observations = context_.observations;
  uint32_t up_count = 0;
  const size_t previous_rack_count = std::exchange(observations.rack_count, 0);
  racks_ = context_.server.membership.get_rack_summaries();
  for (const proto::RackSummary& rack : racks_) {
    up_count += rack.up_count();
    observations.rack_count += rack.up_count() > 0 ? 1 : 0;
  }
  if (observations.rack_count != previous_rack_count) context_.notify_pool_change();
  if (up_count <= std::exchange(observations.server_count, up_count)) return;
  for (uint32_t index = 0; index < observations.shards.size(); ++index) {
    for (Backoff* backoff :
         {&observations.shards[index].replica_auctions, &observations.shards[index].standby_auctions}) {
      if (std::exchange(backoff->retry_time, observations.now) > observations.now) context_.notify_shard_change(index);
    }
  }
}

void Manager::record_steps(Steps steps) {
  ShardQueue& queue = context_.shard_queue;
  for (const ShardVisit& visit : steps.visits) {
    ShardProgress& progress = context_.observations.shards[visit.shard_index];
    if (visit.has_converged) progress.converged_time = progress.config_time;
    if (visit.is_reconfigured) progress.config_time = context_.observations.now;
    if (visit.is_satisfied) {
      progress.replica_auctions = {};
      progress.repair_time.reset();
    }
    queue.set_check_time(visit.shard_index, visit.check_time);
    if (visit.is_postponed) queue.postpone_shard(visit.shard_index);
    if (std::exchange(progress.has_config_turn, false) && !visit.is_reconfigured) config_pacer_.refund_turn();
    if (visit.needs_config_turn) config_pacer_.request_turn(visit.shard_index, context_.observations.now);
  }
  queue.resume_postponed(std::max(0, steps.voluntary_move_budget));
  for (auto& [server_id, ledger_steps] : steps.ledger_steps) {
    if (const auto session = sessions_.find(server_id); session != sessions_.end())
      session->second.queue_ledger_steps(std::move(ledger_steps));
  }
  auctions_.add_demands(std::move(steps.demands));
}

// The steps of a whole round share one auction per kind and one call per ledger.
void Manager::finish_round() {
  const Observations& observations = context_.observations;
  std::map<ServerId, proto::Resources> provisional = target_progress_.sum_provisional_amounts();
  for (auto& [server_id, session] : sessions_) {
    const MemberView& member = session.get_view();
    session.start_ledger_steps();
    const auto amounts = provisional.find(server_id);
    session.set_provisional(amounts != provisional.end() ? amounts->second : proto::Resources::default_instance());
    session.set_blocked_reason(
        member.is_draining ? get_evacuation_blocked_reason(context_.state, observations, member.peer.server) : "");
  }
  auctions_.start_auctions();
  update_preferred_voters();
}

}  // namespace fedpool::pool
