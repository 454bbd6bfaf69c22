#include "pool/manager/manager.h"

#include <algorithm>

#include "base/log.h"
#include "pool/manager/pool_status.h"

namespace fedpool::pool {
namespace {

constexpr Duration kIdlePassInterval = 5s;
// A pass takes about 10 us per shard, during which the server does no I/O. This limits passes to a tenth of its time.
constexpr Duration kBatchDelayPerShard = 100us;
constexpr Duration kCommitRetryDelay = 1s;

constexpr Duration kMovePollInterval = 1s;
constexpr uint64_t kMovePollsPerUsagePoll = 5;
constexpr Duration kReportWaitTime = 300ms;
constexpr Duration kReportDeliveryTime = 2s;

}  // namespace

Manager::Manager(const ServerContext& server, consensus::Group& group, const ReplicatedState& state)
    : context_{server, group, state} {
  context_.observations.restart_time = server.restart_time;
  attachments_known_time_ =
      context_.get_time() +
      (state.get_snapshot().volumes().empty() ? 0s : kAttachmentReportInterval + kReportDeliveryTime);
  inherit_latency_miss();
  handle_state_change();
  tasks_.spawn(run_reconciler());
  tasks_.spawn(poll_members());
  tasks_.spawn(record_latency_state());
  tasks_.spawn(shift_grants());
}

void Manager::handle_state_change() {
  context_.observations.shards.resize(context_.state.get_shards().size());
  update_sessions();
  update_roster();
  for (auto& [server_id, session] : sessions_) session.notify_change();
  context_.notify_change();
}

void Manager::update_sessions() {
  std::map<ServerId, std::vector<GrantId>> grant_ids;
  for (const proto::ShardRecord& shard : context_.state.get_shards()) {
    for (const proto::GrantRecord& record : shard.grants()) {
      std::vector<GrantId>& server_grant_ids = grant_ids[get_server_id(record.server())];
      if (server_grant_ids.empty()) sessions_.try_emplace(get_server_id(record.server()), context_, record.server());
      server_grant_ids.push_back(get_grant_id(record));
    }
  }
  std::erase_if(sessions_, [&](const auto& entry) { return !grant_ids.contains(entry.first); });
  for (auto& [server_id, member] : context_.observations.members) {
    const std::vector<GrantId>& known_ids = grant_ids[server_id];
    std::erase_if(member.rejections,
                  [&](const auto& entry) { return std::ranges::count(known_ids, entry.first) == 0; });
  }
}

void Manager::update_roster() {
  proto::PoolRoster roster;
  roster.set_term(context_.log.get_stamp().term());
  for (proto::ServerRef& voter : context_.group.get_voters()) *roster.add_voters() = std::move(voter);
  for (const auto& [server_id, member] : context_.observations.members) *roster.add_members() = member.peer.server;
  if (roster.SerializeAsString() == context_.roster.SerializeAsString()) return;
  context_.roster = std::move(roster);
  ++context_.roster_version;
}

void Manager::update_preferred_voters() {
  if (context_.is_overloaded() && !preferred_voter_ids_.empty()) return;
  const auto& members = context_.observations.members;
  std::vector<proto::ServerRef> servers;
  // Includes this server, so that a change of the members causes no change of the manager.
  const proto::ServerRef& local_server = context_.server.get_local_server();
  if (!members.contains(get_server_id(local_server))) servers.push_back(local_server);
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, member] : members) {
    if (member.is_slow) continue;
    servers.push_back(member.peer.server);
    server_ids.push_back(server_id);
  }
  if (std::exchange(preferred_voter_ids_, server_ids) != server_ids) {
    context_.group.set_preferred_voters(std::move(servers));
  }
}

Task<> Manager::run_reconciler() {
  Runtime& runtime = context_.server.runtime;
  co_await sleep_for(runtime, 0s);  // The constructor runs inside the group's callback.
  co_await lifecycle_.start_managing();
  while (true) {
    Steps steps;
    std::vector<uint32_t> reconfigured_shards;
    uint64_t seen_change_count = 0;
    const Status status = co_await context_.log.commit_command([&] {
      seen_change_count = context_.change_count;
      refresh_observations();
      steps = reconcile_pool(context_.state, context_.observations);
      for (const proto::ShardRecord& shard : steps.command.shards()) {
        const uint64_t committed_number = context_.state.get_shards()[shard.shard_index()].config().number();
        if (shard.config().number() != committed_number) reconfigured_shards.push_back(shard.shard_index());
      }
      return steps.command;
    });
    if (!status.ok()) {
      log_warning("pool {}: cannot commit: {}", context_.state.get_header().name(), get_message(status));
      co_await sleep_for(runtime, kCommitRetryDelay);
      continue;
    }
    const TimePoint grace_end_time = steps.grace_end_time;
    start_steps(std::move(steps), reconfigured_shards);
    update_preferred_voters();
    if (context_.change_count == seen_change_count) {
      const TimePoint check_time = std::min(get_next_check_time(), std::max(context_.get_time(), grace_end_time));
      co_await context_.changed.wait_until(check_time);
    }
    // Lets the reports of several members share one pass and one log entry.
    const Duration min_delay = context_.server.endpoint.get_round_trip().extend_delay(2ms, rpc::kHedgeRoundTripCount);
    co_await sleep_for(runtime, std::max(min_delay, kBatchDelayPerShard * context_.state.get_shards().size()));
  }
}

void Manager::refresh_observations() {
  Observations& observations = context_.observations;
  const TimePoint now = observations.now = context_.get_time();
  observations.max_command_bytes = context_.group.get_max_command_bytes();
  observations.fleet_size = context_.server.membership.get_fleet_size();
  for (auto& [server_id, member] : observations.members) {
    if (member.is_silent())
      member.peer.unobserved_time = context_.server.monitor.find_state(server_id)->unobserved_time;
    member.is_in_maintenance = context_.server.membership.is_in_maintenance(member.peer.server);
  }
  std::erase_if(observations.move_requests, [&](const auto& entry) { return now > entry.second.expiry_time; });
  for (auto* expiry_times : {&observations.blocking_grants, &observations.read_shift_requests}) {
    std::erase_if(*expiry_times, [&](const auto& entry) { return now > entry.second; });
  }
  for (const proto::ShardRecord& shard : context_.state.get_shards()) {
    ShardProgress& progress = observations.shards[shard.shard_index()];
    if (is_moving(shard)) {
      progress.move_time = now;
      if (!progress.first_move_sample && observations.are_usable(list_new_replicas(shard))) {
        progress.first_move_sample = {now, observations.count_copied_bytes(shard)};
      }
    } else if (std::exchange(progress.first_move_sample, std::nullopt)) {
      progress.standby_auctions = {};
    }
  }

  if (fleet_check_throttle_.try_acquire(now)) refresh_fleet_size();
}

// A further server ends the backoff of all auctions.
void Manager::refresh_fleet_size() {
  Observations& observations = context_.observations;
  uint32_t up_count = 0;
  observations.rack_count = 0;
  for (const proto::RackSummary& rack : context_.server.membership.get_rack_summaries()) {
    up_count += rack.up_count();
    observations.rack_count += rack.up_count() > 0 ? 1 : 0;
  }
  if (up_count <= std::exchange(observations.server_count, up_count)) return;
  for (ShardProgress& progress : observations.shards) {
    progress.replica_auctions.retry_time = progress.standby_auctions.retry_time = observations.now;
  }
}

void Manager::start_steps(Steps steps, const std::vector<uint32_t>& reconfigured_shards) {
  Observations& observations = context_.observations;
  for (const uint32_t shard_index : reconfigured_shards)
    observations.shards[shard_index].config_time = observations.now;
  for (const uint32_t shard_index : steps.satisfied_shards) {
    observations.shards[shard_index].replica_auctions = {};
    observations.shards[shard_index].repair_time.reset();
  }
  for (auto& [server_id, ledger_steps] : steps.ledger_steps) {
    const auto session = sessions_.find(server_id);
    if (session != sessions_.end() && observations.members.at(server_id).is_reachable()) {
      session->second.start_ledger_steps(std::move(ledger_steps));
    }
  }
  auctions_.start_auctions(std::move(steps.demands));
  for (const auto& [server_id, member] : observations.members) {
    sessions_.at(server_id).set_provisional(steps.provisional[server_id]);
    sessions_.at(server_id).set_blocked_reason(
        member.is_draining ? get_evacuation_blocked_reason(context_.state, observations, member.peer.server) : "");
  }
}

TimePoint Manager::get_next_check_time() const {
  const Observations& observations = context_.observations;
  const TimePoint now = context_.get_time();
  TimePoint check_time = now + observations.fleet_size.scale_period(kIdlePassInterval);
  const auto add_deadline = [&](TimePoint deadline) {
    if (deadline > observations.now) check_time = std::min(check_time, deadline);
  };
  for (const ShardProgress& progress : observations.shards) {
    add_deadline(progress.replica_auctions.retry_time);
    add_deadline(progress.standby_auctions.retry_time);
    add_deadline(progress.config_time + kMinRenewalInterval);
  }
  for (const auto& [server_id, member] : observations.members) {
    for (const auto& [grant_id, rejection] : member.rejections) add_deadline(rejection.retry_time);
    // Gossip reports the rack of a returned server a little later, and standbys may then move back to it.
    if (now < member.return_time + kIdlePassInterval) add_deadline(now + kFleetCheckInterval);
  }
  return check_time;
}

// Members report changes of state by themselves, but not changes of byte counts.
Task<> Manager::poll_members() {
  for (uint64_t poll_count = 1;; ++poll_count) {
    co_await sleep_until(
        context_.server.runtime,
        context_.server.runtime.get_next_tick(context_.observations.fleet_size.scale_period(kMovePollInterval)));
    if (context_.is_overloaded()) {
      while (context_.is_overloaded()) co_await sleep_for(context_.server.runtime, kMovePollInterval);
      for (auto& [server_id, session] : sessions_) session.notify_change();  // Delivers the roster.
    }
    if (poll_count % kMovePollsPerUsagePoll == 0 && std::exchange(has_unpolled_writes_, false)) {
      for (auto& [server_id, session] : sessions_) session.request_report();
    }
    for (const proto::ShardRecord& shard : context_.state.get_shards()) {
      if (!is_moving(shard)) continue;
      for (const auto* replica : list_new_replicas(shard))
        sessions_.at(get_server_id(replica->server())).request_report();
    }
  }
}

Task<Status> Manager::wait_for_reports() {
  const TimePoint deadline = context_.get_time() + kReportWaitTime;
  const auto is_unknown = [](const auto& entry) { return !entry.second.is_silent() && !entry.second.has_report; };
  while (std::ranges::any_of(context_.observations.members, is_unknown)) {
    if (!co_await context_.changed.wait_until(deadline)) co_return absl::DeadlineExceededError("a report is missing");
  }
  co_return absl::OkStatus();
}

void Manager::add_health(proto::PoolStatus& status) const {
  lifecycle_.add_health(status);
  if (context_.needs_recovery() || context_.state.get_phase() != proto::PoolHeader::ACTIVE) return;
  add_shard_health(status, context_.state, context_.observations);
  const TrafficSummary traffic = traffic_.get_summary(context_.get_time());
  add_traffic(status, traffic);
  for (const auto& [gateway_name, duration] : gateways_.list_stalls(context_.get_time())) {
    add_reason(status, proto::POOL_STATE_DEGRADED,
               fmt::format("the gateway {} was serving requests and has been silent for {}s; check its host",
                           gateway_name, duration / 1s));
  }
  if (has_inherited_latency_miss() && !traffic.has_missed_p99()) {
    add_reason(status, proto::POOL_STATE_DEGRADED, "the p99 was missed shortly before this manager was elected");
  }
}

}  // namespace fedpool::pool
