// What a manager does with the gateways' traffic reports.

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/manager/change_confirmation.h"
#include "pool/manager/interruptions.h"
#include "pool/manager/manager.h"
#include "pool/state/late_requests.h"
#include "pool/state/shard_plan.h"

namespace fedpool::pool {
namespace {

constexpr Duration kBlockingReportLifetime = 3s;
constexpr Duration kLatencyCheckInterval = 3s;
constexpr Duration kMissEndTolerance = 500ms;
// A window is recorded once its last report has arrived and is counted.
constexpr Duration kSloReportDelay = 1500ms + RateExcess::kReportLag;
constexpr uint64_t kMaxReportAgeUs = 24h / 1us;

constexpr Duration kAttachmentCheckInterval = 1s;
// The check visits every shard, and a repair causes thousands of changes a second.
constexpr Duration kMajorityCheckDelay = 500ms;
// A burst of attachments shares commits.
constexpr Duration kMinAttachmentCommitInterval = 100ms;

constexpr Duration kSkewSamplingPeriod = 30s;
constexpr Duration kShiftAwardTime = 3s;
// Skew matters only if the pool uses this much of its target, and is measurable only with this many units per shard.
constexpr double kMinSkewLoadFraction = 0.2;
constexpr double kMinSkewUnitsPerShard = 50;

uint64_t get_unix_time_ms(const ManagerContext& context) {
  return context.server.runtime.get_wall_time().time_since_epoch() / 1ms;
}

// The windows of all pools end together. In a large fleet, their commits are spread over the next window.
Duration get_slo_commit_offset(const ManagerContext& context) {
  const Duration spread = std::min(context.observations.fleet_size.scale_period(kLatencyCheckInterval), kSloWindow);
  return Duration(context.state.get_header().pool_id() % ((spread - kLatencyCheckInterval).count() + 1));
}

// The wall clocks of two managers may differ, so the result is limited to one window from now.
TimePoint get_recorded_miss_end_time(const ManagerContext& context) {
  const uint64_t end_ms = context.state.get_header().p99_miss_end_unix_ms();
  const uint64_t remaining_ms = end_ms == 0 ? UINT64_MAX : end_ms - std::min(end_ms, get_unix_time_ms(context));
  return context.get_time() + std::chrono::milliseconds(std::min<uint64_t>(remaining_ms, kLatencyWindow / 1ms));
}

void record_late_servers(ManagerContext& context, const proto::ReportTrafficRequest& report) {
  Observations& observations = context.observations;
  std::set<ServerId> late_ids;
  std::set<ServerId> silent_ids;
  for (const uint64_t number : report.late_server_ids()) {
    const auto member = observations.members.find(ServerId{number});
    if (member == observations.members.end()) continue;
    late_ids.insert(member->first);
    member->second.peer.host_server_count = context.server.monitor.find_state(member->first)->host_server_count;
    if (member->second.is_silent()) silent_ids.insert(member->first);
  }
  const TimePoint now = context.get_time();
  if (context.is_overloaded()) late_ids.clear();
  observations.late_servers.add_report(report.gateway_id(), late_ids, silent_ids, now);
  for (const ServerId server_id : late_ids) {
    if (observations.late_servers.is_late(server_id, now)) context.notify_server_change(server_id);
  }
}

// Returns what may explain the late or failed requests of `report`.
uint32_t find_miss_causes(const ManagerContext& context, const proto::ReportTrafficRequest& report) {
  if (report.late_count() + report.error_count() == 0) return 0;
  if (report.has_stalled()) return proto::MISS_CAUSE_GATEWAY_STALL;
  uint32_t causes = report.age_us() > 0 ? proto::MISS_CAUSE_NO_MANAGER : 0;
  if (!report.blocking_grant_ids().empty()) causes |= proto::MISS_CAUSE_UNREACHABLE_SERVER;
  for (const auto& [server_id, member] : context.observations.members) {
    if (member.is_silent()) {
      causes |= proto::MISS_CAUSE_UNREACHABLE_SERVER;
    } else if (member.is_slow || std::ranges::count(report.late_server_ids(), to_number(server_id)) > 0) {
      causes |= proto::MISS_CAUSE_SLOW_SERVER;
    }
  }
  return std::ranges::any_of(context.state.get_shards(), is_moving) ? causes | proto::MISS_CAUSE_MOVE : causes;
}

// Replaces the identifiers of a report by names, and adds its gateway.
proto::LateRequests name_late_sources(const ManagerContext& context, const proto::LateRequests& reported,
                                      const std::string& gateway_name) {
  proto::LateRequests named;
  if (reported.counts().empty()) return named;
  *named.mutable_counts() = reported.counts();
  const auto add_source = [&](proto::LateCause cause, proto::LateSource::Kind kind, const std::string& name,
                              uint64_t count) {
    proto::LateSource& source = *named.add_sources();
    source.set_cause(cause);
    source.set_kind(kind);
    source.set_name(name);
    source.set_count(count);
  };
  const auto& members = context.observations.members;
  uint64_t anonymous_count = get_late_count(reported.counts(), proto::LATE_CAUSE_FAILOVER);
  for (const proto::LateSource& source : reported.sources()) {
    if (source.kind() == proto::LateSource::VOLUME) {
      const proto::VolumeLayout* volume = context.state.find_volume(VolumeId{static_cast<uint32_t>(source.id())});
      if (volume != nullptr) add_source(source.cause(), source.kind(), volume->name(), source.count());
    } else if (const auto member = members.find(ServerId{source.id()}); member != members.end()) {
      add_source(source.cause(), proto::LateSource::SERVER, member->second.peer.server.name(), source.count());
      if (source.cause() == proto::LATE_CAUSE_FAILOVER) anonymous_count -= std::min(anonymous_count, source.count());
    }
  }
  // A request that waits for a quorum to return has asked no server.
  const auto is_blocking = [&](const auto& grant) {
    return context.observations.blocking_grants.contains(grant.first);
  };
  for (const auto& [server_id, member] : members) {
    if (anonymous_count > 0 && (member.is_silent() || std::ranges::any_of(member.grants, is_blocking)))
      add_source(proto::LATE_CAUSE_FAILOVER, proto::LateSource::SERVER, member.peer.server.name(), anonymous_count);
  }
  for (const proto::LateCause cause : list_late_causes(reported))
    add_source(cause, proto::LateSource::GATEWAY, gateway_name, reported.counts(cause));
  proto::LateRequests late;
  add_late_requests(late, named, kMaxReportedSourceCount);
  return late;
}

}  // namespace

bool Manager::has_inherited_latency_miss() const { return context_.get_time() < inherited_miss_end_time_; }

void Manager::inherit_latency_miss() {
  if (context_.state.get_header().has_missed_p99()) inherited_miss_end_time_ = get_recorded_miss_end_time(context_);
}

void Manager::update_target_p99() {
  if (traffic_.set_target_p99(context_.get_time(), context_.state.get_target().p99_us()))
    inherited_miss_end_time_ = TimePoint::min();
}

// The end of a miss is recorded only once it has stopped advancing, so a lasting miss causes no further commits.
proto::PoolCommand Manager::make_latency_command() const {
  proto::PoolCommand command;
  if (context_.needs_recovery()) return command;
  const proto::PoolHeader& header = context_.state.get_header();
  const TimePoint now = context_.get_time();
  const bool is_missed = has_inherited_latency_miss() || traffic_.get_summary(now).has_missed_p99();
  const TimePoint end_time = std::max(inherited_miss_end_time_, traffic_.get_miss_end_time());
  uint64_t end_unix_ms = 0;
  if (is_missed && end_time < now + kLatencyWindow - kLatencyCheckInterval) {
    const bool is_recorded =
        header.p99_miss_end_unix_ms() != 0 && end_time < get_recorded_miss_end_time(context_) + kMissEndTolerance;
    end_unix_ms = is_recorded ? header.p99_miss_end_unix_ms() : get_unix_time_ms(context_) + (end_time - now) / 1ms;
  }
  if (is_missed == header.has_missed_p99() && end_unix_ms == header.p99_miss_end_unix_ms()) return command;
  *command.mutable_header() = header;
  command.mutable_header()->set_has_missed_p99(is_missed);
  command.mutable_header()->set_p99_miss_end_unix_ms(end_unix_ms);
  if (is_missed != header.has_missed_p99()) {
    add_event(command, is_missed ? "p99_missed" : "p99_met", is_missed ? "the p99 is missed" : "the p99 is met again");
  }
  return command;
}

proto::PoolCommand Manager::make_slo_command() {
  proto::PoolCommand command;
  const TimePoint now = context_.get_time();
  const Duration unix_time = context_.server.runtime.get_wall_time().time_since_epoch();
  for (const auto& [start_time, end_time] : gateways_.take_outages(now))
    slo_.add_gateway_outage(unix_time - (now - start_time), unix_time - (now - end_time));
  // The gateways first repeat the reports that the previous manager has not recorded.
  if (context_.needs_recovery() || now < attachments_known_time_ || !gateways_.list_stalls(now).empty()) return command;
  proto::SloHistory windows = slo_.take_windows(unix_time - kSloReportDelay - get_slo_commit_offset(context_));
  if (!windows.periods().empty()) *command.mutable_slo() = std::move(windows);
  return command;
}

Task<> Manager::record_latency_state() {
  const auto make_command = [this] { return make_latency_command(); };
  while (true) {
    update_target_p99();
    co_await sleep_until(context_.server.runtime, context_.server.runtime.get_next_tick(kLatencyCheckInterval));
    (co_await context_.log.commit_command(make_command)).IgnoreError();
    (co_await context_.log.commit_command([this] { return make_slo_command(); })).IgnoreError();
  }
}

Task<> Manager::shift_grants() {
  const ReplicatedState& state = context_.state;
  const auto request_shift = [&] {
    proto::PoolCommand command;
    const double min_units = std::max(
        kMinSkewLoadFraction * static_cast<double>(state.get_target().iops()) * to_seconds(kSkewSamplingPeriod),
        kMinSkewUnitsPerShard * state.get_shards().size());
    if (const auto shard_units = traffic_.take_lasting_distribution(min_units)) {
      if (auto plan = request_traffic_shift(state.get_plan(), *shard_units)) *command.mutable_plan() = *std::move(plan);
    }
    return command;
  };
  const auto complete_shift = [&] {
    FEDPOOL_COVER("pool.shift_grants");
    proto::PoolCommand command;
    *command.mutable_plan() = complete_traffic_shift(state);
    if (!std::ranges::equal(command.plan().traffic_fractions(), state.get_plan().traffic_fractions())) {
      add_event(command, "grants_shifted", "shifted IOPS grants to the shards that get the most traffic");
    }
    return command;
  };
  while (true) {
    co_await sleep_for(context_.server.runtime, kSkewSamplingPeriod);
    if (context_.needs_recovery()) continue;
    (co_await context_.log.commit_command(request_shift)).IgnoreError();
    if (state.get_plan().requested_fractions().empty()) continue;
    co_await sleep_for(context_.server.runtime, kShiftAwardTime);
    (co_await context_.log.commit_command(complete_shift)).IgnoreError();
  }
}

// A gateway may have attached at a silent majority, and return later than that majority. The unknown session is
// committed during the silence already, because a successor may see none of it.
void Manager::update_silent_majority() {
  const bool is_silent = !context_.state.get_snapshot().volumes().empty() && has_silent_majority(context_);
  if (!std::exchange(has_silent_majority_, is_silent) && !is_silent) return;
  gateways_.assume_unknown_attachments(context_.get_time());
  attachments_changed_.notify_all();
}

// Without a manager, nobody has watched the shards. A voter that finds this manager later was only cut off itself.
void Manager::handle_quorum_return() {
  if (context_.get_time() >= attachments_known_time_) return;
  gateways_.assume_unknown_attachments(context_.get_time());
  attachments_changed_.notify_all();
}

Task<> Manager::watch_majorities() {
  while (true) {
    co_await context_.changed.wait();
    co_await sleep_for(context_.server.runtime, kMajorityCheckDelay);
    update_silent_majority();
  }
}

// A successor must know the attachments of a gateway that has died, or fails together with this manager.
Task<> Manager::record_attachments() {
  const auto make_command = [this] {
    proto::PoolCommand command;
    if (context_.state.get_phase() != proto::PoolHeader::ACTIVE || context_.needs_recovery()) return command;
    *command.mutable_gateway_sessions() = gateways_.list_changes(context_.state.get_snapshot().gateway_sessions());
    return command;
  };
  while (true) {
    gateways_.extend_attachments(context_.get_time(), [this] { return has_silent_majority(context_); });
    gateways_.expire_sessions(context_.get_time());
    if (!(co_await commit_interruptions(context_, gateways_)).ok()) {
      co_await sleep_for(context_.server.runtime, kAttachmentCheckInterval);
    } else if (!make_command().gateway_sessions().empty()) {
      (co_await context_.log.commit_command(make_command)).IgnoreError();
      co_await sleep_for(context_.server.runtime, kMinAttachmentCommitInterval);
    } else if (gateways_.has_attachments()) {
      co_await attachments_changed_.wait_until(context_.server.runtime.get_next_tick(kAttachmentCheckInterval));
    } else {
      co_await attachments_changed_.wait();
    }
  }
}

ResponseTask<proto::ReportQuorumReturnRequest> Manager::handle_request(proto::ReportQuorumReturnRequest /*request*/) {
  handle_quorum_return();
  co_return proto::ReportQuorumReturnRequest::Response();
}

ResponseTask<proto::RelayTrafficRequest> Manager::handle_request(proto::RelayTrafficRequest request) {
  proto::RelayTrafficRequest::Response response;
  *response.mutable_receipt() = record_traffic(request.report(), request.session(), nullptr);
  co_return response;
}

proto::ReportTrafficRequest::Response Manager::record_traffic(const proto::ReportTrafficRequest& report,
                                                              const proto::GatewaySession& session,
                                                              const rpc::LinkPtr& link) {
  const TimePoint now = context_.get_time();
  if (gateways_.update_attachments(now, session, link) || !report.interrupted_volume_ids().empty())
    attachments_changed_.notify_all();
  gateways_.record_client_events(report);
  for (const proto::ReportTrafficRequest* added : gateways_.add_report(report)) {
    const uint32_t causes = find_miss_causes(context_, *added);
    if (added == &report && report.late_count() > 0 && !shares_.is_only_session(now, report)) {
      tasks_.spawn(count_report_later(report, session.gateway_name(), causes));
    } else {
      count_report(*added, session.gateway_name(),
                   std::chrono::microseconds(std::min(added->age_us(), kMaxReportAgeUs)), causes, added == &report);
    }
  }
  // The predecessor's late requests are unknown, but would have counted together with these.
  if (has_inherited_latency_miss() && report.late_count() > report.within_budget_count() / 2)
    inherited_miss_end_time_ = std::max(inherited_miss_end_time_, now + kLatencyWindow / kRecurringPeriodCount);
  record_late_servers(context_, report);
  for (const uint64_t grant_id : report.blocking_grant_ids()) {
    context_.observations.blocking_grants[GrantId{grant_id}] = now + kBlockingReportLifetime;
    if (const std::optional<ServerId> holder = notify_grant_change(GrantId{grant_id}))
      context_.server.monitor.check_peer(*holder);
  }
  const Duration unrecorded_time =
      context_.server.runtime.get_wall_time().time_since_epoch() - get_end_time(context_.state.get_snapshot().slo());
  proto::ReportTrafficRequest::Response response;
  response.set_unrecorded_us(std::clamp<int64_t>(unrecorded_time / 1us, 0, kMaxReportAgeUs));
  if (report.has_usage()) response.set_usage_sequence(usage_.add_batch(report.usage()));
  response.set_term(context_.log.get_stamp().term());
  for (const auto& [server_id, member] : context_.observations.members) {
    if (member.write_surcharge &&
        (!response.has_write_surcharge() || member.write_surcharge < response.write_surcharge()))
      response.set_write_surcharge(*member.write_surcharge);
  }
  shares_.exchange_shares(now, report, response);
  return response;
}

void Manager::count_report(const proto::ReportTrafficRequest& report, const std::string& gateway_name, Duration age,
                           uint32_t causes, bool is_current) {
  const proto::LateRequests late = name_late_sources(context_, report.late_requests(), gateway_name);
  slo_.add_report(report, context_.server.runtime.get_wall_time().time_since_epoch() - age, causes, late);
  if (is_current) traffic_.add_report(context_.get_time(), report, context_.state.get_shards().size(), late);
}

Task<> Manager::count_report_later(proto::ReportTrafficRequest report, std::string gateway_name, uint32_t causes) {
  const TimePoint arrival_time = context_.get_time();
  co_await sleep_for(context_.server.runtime, RateExcess::kReportLag);
  shares_.exclude_requests_above_budget(context_.get_time(), report);
  count_report(report, gateway_name, context_.get_time() - arrival_time,
               report.late_count() + report.error_count() > 0 ? causes : 0,
               /*is_current=*/true);
}

}  // namespace fedpool::pool
