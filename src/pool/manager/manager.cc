#include "pool/manager/manager.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "pool/manager/interruptions.h"
#include "pool/manager/pool_status.h"
#include "pool/snapshots/snapshot_space.h"

namespace fedpool::pool {
namespace {

constexpr Duration kMovePollInterval = 1s;
constexpr Duration kLargeRosterInterval = 60s;
// Several times the processor time of a delivery and its confirmation.
constexpr Duration kCatalogDelayPerMember = 500us;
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
  context_.observations.shards.resize(state.get_shards().size());
  for (const proto::ShardRecord& shard : state.get_shards()) index_shard(shard);
  update_settings();
  update_roster();
  if (server.task_runner != nullptr) {
    snapshots_.emplace(context_, *server.task_runner, std::bind_front(&Manager::commit_change, this));
    rollbacks_.emplace(
        context_, *server.task_runner,
        RollbackManager::Callbacks{
            std::bind_front(&Manager::commit_change, this), [this](std::string name) -> Task<Status> {
              FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_until_detached(std::move(name), /*is_deletion=*/false));
              co_return co_await commit_interruptions(context_, gateways_);
            }});
  }
  tasks_.spawn(run_reconciler());
  tasks_.spawn(poll_members());
  tasks_.spawn(record_latency_state());
  tasks_.spawn(shift_grants());
  tasks_.spawn(record_attachments());
  tasks_.spawn(watch_majorities());
  tasks_.spawn(expire_retained_volumes());
}

void Manager::handle_command(const proto::PoolCommand& command) {
  Observations& observations = context_.observations;
  const auto& shards = context_.state.get_shards();
  const size_t unplaced_count = observations.shard_index.get_unplaced_shards().size();
  const size_t previous_count = observations.shards.size();
  observations.shards.resize(shards.size());
  for (const proto::ShardRecord& shard : shards | std::views::drop(previous_count)) index_shard(shard);
  for (const proto::ShardRecord& shard : command.shards()) index_shard(shard);
  if (std::ranges::any_of(command.volumes(), &proto::VolumeLayout::has_retention)) {
    has_retention_change_ = true;
    retention_changed_.notify_all();
  }
  if (snapshots_) snapshots_->handle_command(command);
  if (command.has_plan()) settings_.clear();
  update_settings();
  // The placed shards carry the traffic of the others.
  if (observations.shard_index.get_unplaced_shards().size() != unplaced_count) context_.notify_pool_change();
  update_roster();
  if (context_.state.get_snapshot().catalog_revision() == context_.state.get_snapshot().revision()) {
    // Changes that wait for the log share one call to each member.
    if (queued_change_count_ <= 1) {
      publish_catalog();
    } else if (!catalog_timer_.is_pending()) {
      catalog_timer_.start_after(kCatalogDelayPerMember * std::ssize(sessions_));
    }
  }
  context_.changed.notify_all();
}

void Manager::handle_voter_change() {
  update_roster();
  context_.changed.notify_all();
}

// Also keeps a session for exactly the servers that have a grant record.
void Manager::index_shard(const proto::ShardRecord& shard) {
  ShardIndex& index = context_.observations.shard_index;
  for (const ServerId server_id : index.update_shard(shard)) {
    if (index.get_server_shards(server_id).empty()) {
      sessions_.erase(server_id);
    } else {
      sessions_.at(server_id).prune_rejections();
    }
  }
  for (const proto::GrantRecord& record : shard.grants()) {
    sessions_.try_emplace(get_server_id(record.server()), context_, record.server()).first->second.notify_change();
  }
  context_.notify_shard_change(shard.shard_index());
}

// After a change that concerns every shard, the steps that have not started are outdated.
void Manager::update_settings() {
  const proto::PoolHeader& header = context_.state.get_header();
  const std::string settings = fmt::format("{} {} {}", proto::PoolHeader::Phase_Name(header.phase()),
                                           header.has_previous_target(), header.target().SerializeAsString());
  if (std::exchange(settings_, settings) == settings) return;
  for (auto& [server_id, session] : sessions_) session.discard_queued_steps();
  for (uint32_t index = 0; index < context_.observations.shards.size(); ++index) auctions_.withdraw_demand(index);
  context_.notify_pool_change();
}

void Manager::update_roster() {
  const std::vector<proto::ServerRef> voters = context_.group.get_voters();
  const auto members =
      context_.observations.members | std::views::values |
      std::views::transform([](const MemberView& member) -> const proto::ServerRef& { return member.peer.server; });
  proto::PoolRoster& roster = context_.roster;
  const auto is_unchanged = [](const proto::ServerRef& left, const proto::ServerRef& right) {
    return is_same_ref(left, right) && left.host_id() == right.host_id();
  };
  const uint64_t term = context_.log.get_stamp().term();
  if (roster.term() != term || !std::ranges::equal(roster.voters(), voters, is_unchanged) ||
      !std::ranges::equal(roster.members(), members, is_unchanged)) {
    roster.set_term(term);
    roster.mutable_voters()->Assign(voters.begin(), voters.end());
    roster.mutable_members()->Assign(members.begin(), members.end());
    context_.roster_publisher.record_change();
  }
  maybe_publish_roster();
}

void Manager::maybe_publish_roster() {
  // Each publication makes every member store the whole roster again.
  const Duration roster_cost = context_.observations.fleet_size.scale_period(context_.roster.members_size() * 1s);
  const bool publishes_every_change = roster_cost <= kLargeRosterInterval && !context_.is_overloaded();
  // The members and voters of a new pool change until it is placed.
  if (!publishes_every_change && context_.state.get_phase() == proto::PoolHeader::CREATING) return;
  const Duration min_interval = publishes_every_change ? 0s : kLargeRosterInterval;
  if (context_.roster_publisher.maybe_publish(context_.roster, context_.get_time(), min_interval)) notify_sessions();
}

void Manager::publish_catalog() {
  catalog_timer_.cancel();
  context_.published_catalog_revision = context_.state.get_snapshot().catalog_revision();
  notify_sessions();
  for (const proto::ShardRecord& shard : context_.state.get_shards()) {
    if (choose_allowance(context_.state, context_.observations, shard) != shard.snapshot_bytes())
      context_.notify_shard_change(shard.shard_index());
  }
}

void Manager::notify_sessions() {
  for (auto& [server_id, session] : sessions_) session.notify_change();
}

std::optional<ServerId> Manager::notify_grant_change(GrantId grant_id) {
  for (const auto& [server_id, member] : context_.observations.members) {
    const auto report = member.grants.find(grant_id);
    if (report == member.grants.end()) continue;
    context_.notify_shard_change(report->second.grant().shard_index());
    return server_id;
  }
  return std::nullopt;
}

void Manager::update_preferred_voters() {
  if (context_.is_overloaded() && !preferred_voter_ids_.empty()) return;
  const auto& members = context_.observations.members;
  std::vector<ServerId> server_ids;
  for (const auto& [server_id, member] : members) {
    if (!member.is_slow) server_ids.push_back(server_id);
  }
  if (std::exchange(preferred_voter_ids_, server_ids) == server_ids) return;
  std::vector<proto::ServerRef> servers;
  // Includes this server, so that a change of the members causes no change of the manager.
  const proto::ServerRef& local_server = context_.server.get_local_server();
  if (!members.contains(get_server_id(local_server))) servers.push_back(local_server);
  for (const ServerId server_id : server_ids) servers.push_back(members.at(server_id).peer.server);
  context_.group.set_preferred_voters(std::move(servers));
}

// Members do not report the progress of a move by themselves.
Task<> Manager::poll_members() {
  while (true) {
    co_await sleep_until(
        context_.server.runtime,
        context_.server.runtime.get_next_tick(context_.observations.fleet_size.scale_period(kMovePollInterval)));
    maybe_publish_roster();
    if (context_.is_overloaded()) continue;
    for (const uint32_t shard_index : context_.observations.shard_index.get_moving_shards()) {
      for (const auto* replica : list_new_replicas(context_.state.get_shards()[shard_index]))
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

void Manager::add_health(proto::PoolStatus& status, const ShardScan& scan) const {
  lifecycle_.add_health(status);
  if (context_.needs_recovery() || context_.state.get_phase() != proto::PoolHeader::ACTIVE) return;
  add_shard_health(status, context_.state, context_.observations, scan);
  if (snapshots_) snapshots_->add_warnings(status);
  const TrafficSummary traffic = traffic_.get_summary(context_.get_time());
  if (traffic.late_count > 0) *status.mutable_late_requests() = traffic_.get_late_requests(context_.get_time());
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
