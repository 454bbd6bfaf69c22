// What a manager does with the gateways' traffic reports.

#include <algorithm>

#include "base/test_hooks.h"
#include "pool/manager.h"
#include "pool/shard_plan.h"

namespace fedpool::pool {
namespace {

constexpr Duration kBlockingReportLifetime = 3s;
constexpr Duration kLatencyCheckInterval = 3s;

constexpr Duration kSkewSamplingPeriod = 30s;
constexpr Duration kShiftAwardTime = 3s;
// Skew matters only if the pool uses this much of its target, and is measurable only with this many units per shard.
constexpr double kMinSkewLoadFraction = 0.2;
constexpr double kMinSkewUnitsPerShard = 50;

}  // namespace

bool Manager::has_inherited_latency_miss() const { return context_.get_time() < inherited_miss_end_time_; }

Task<> Manager::record_latency_state() {
  const auto make_command = [&] {
    proto::PoolCommand command;
    const bool is_missed = has_inherited_latency_miss() || traffic_.get_summary(context_.get_time()).has_missed_p99();
    if (is_missed == context_.state.get_header().has_missed_p99() || context_.needs_recovery()) return command;
    *command.mutable_header() = context_.state.get_header();
    command.mutable_header()->set_has_missed_p99(is_missed);
    add_event(command, is_missed ? "p99_missed" : "p99_met", is_missed ? "the p99 is missed" : "the p99 is met again");
    return command;
  };
  while (true) {
    co_await sleep_until(context_.server.runtime, context_.server.runtime.get_next_tick(kLatencyCheckInterval));
    (co_await context_.log.commit_command(make_command)).IgnoreError();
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

void Manager::record_traffic(const proto::ReportTrafficRequest& report) {
  const TimePoint now = context_.get_time();
  traffic_.add_report(now, report, context_.state.get_shards().size());
  has_unpolled_writes_ |= report.write_count() > 0;
  for (const uint64_t grant_id : report.blocking_grant_ids()) {
    context_.observations.blocking_grants[GrantId{grant_id}] = now + kBlockingReportLifetime;
    for (const auto& [server_id, member] : context_.observations.members) {
      if (member.grants.contains(GrantId{grant_id})) context_.server.monitor.check_peer(server_id);
    }
  }
  if (!report.blocking_grant_ids().empty()) context_.notify_change();
}

}  // namespace fedpool::pool
