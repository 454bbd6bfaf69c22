#include "client/quorum/hedge_policy.h"
#include "client/trial.h"  // TRIAL

#include <algorithm>

namespace fedpool::client {
namespace {

constexpr double kHedgeDelayShare = 0.5;  // Of the target p99.
constexpr Duration kMinHedgeDelay = 1ms;
constexpr Duration kMaxHedgeDelay = 50ms;
// Of the hedge delay. An earlier hedge would cost a request, although the first one has time to spare.
constexpr double kMinDelayFraction = 0.4;
constexpr int kMaxTailRatio = 3;  // To the median.
constexpr Duration kMaxRetryInterval = 250ms;
// Hedges need no credit from here on, since a stalled disk would otherwise block the request.
// It is below the time after which another gateway deposes an owner that has unfinished requests.
constexpr Duration kUnconditionalHedgeTime = 500ms;
constexpr Duration kCertainSilence = 100ms;
constexpr std::array kHedgesPerRequest{0.15, 0.25};  // By HedgeCause.
// More links do not fall silent together, unless the cause is at this gateway.
constexpr size_t kMaxSilentLinks = 2;
constexpr double kMaxHedgeCredit = 100;
// Hedges are suspended once the misses exceed this fraction of the requests by kMaxExcessMissCount. Below it, they add
// only a few percent of the messages, and may still save the p99.
constexpr double kToleratedMissFraction = 0.05;
constexpr double kMaxExcessMissCount = 12;
constexpr Duration kSuspensionTime = 250ms;
// During a suspension, this is the first ping. Without its answer, a slow device would count as silent at kStallTime.
constexpr Duration kSuspendedPingDelay = kStallTime / 2;
// A request above the budget may wait in a queue, so it is hedged later.
constexpr int kAboveBudgetDelayFactor = 8;
// A hedge goes only to a member whose latency is below the hedge delay, or this many times below the wait so far.
constexpr int kSaturationDivisor = 8;

}  // namespace

void HedgePolicy::set_target_latency(Duration p99) {
  hedge_delay_ = std::clamp(from_seconds(to_seconds(p99) * kHedgeDelayShare), kMinHedgeDelay, kMaxHedgeDelay);
  min_hedge_delay_ = from_seconds(kMinDelayFraction * to_seconds(hedge_delay_));
}

Duration HedgePolicy::choose_hedge_delay(const ShardRoute& route, const RequestOptions& options) const {
  if (options.is_above_rate) return hedge_delay_;
  if (trial(2)) return hedge_delay_;  // TRIAL
  Duration latency{};
  Duration highest_p95{};
  for (const size_t index : MemberIndices(route.get_replicas())) {
    const RecentLatencies& latencies = route.get_channel(index).get_latencies();
    // Hedges are for the long tail of one replica. A tail that two have is probably that of every member.
    latency =
        std::max(latency, std::min(latencies.get_p95(), std::max(highest_p95, kMaxTailRatio * latencies.get_median())));
    highest_p95 = std::max(highest_p95, latencies.get_p95());
  }
  return std::clamp(std::chrono::duration_cast<Duration>(latency * options.io_units), min_hedge_delay_, hedge_delay_);
}

MemberSet HedgePolicy::find_late_members(const ShardRoute& route, const RequestOptions& options, TimePoint now) const {
  // On a congested link, the requests that hedges abandon would accumulate without a bound.
  const Duration delay =
      route.get_link_backlog() +
      route.get_round_trip().extend_delay(
          options.is_above_budget ? kAboveBudgetDelayFactor * hedge_delay_ : hedge_delay_, rpc::kHedgeRoundTripCount);
  if (trial(3)) return route.find_unresponsive(kCertainSilence);  // TRIAL
  MemberSet late = route.find_unresponsive(is_suspended(now) ? std::max(delay, kCertainSilence) : delay);
  const size_t member_count = route.get_members().size();
  Duration latency_sum{};
  for (size_t index = 0; index < member_count; ++index) {
    latency_sum += route.get_channel(index).get_expected_latency();
    // A server with a stalled disk answers pings, but sends no reply that could report its latency.
    if (route.get_channel(index).are_writes_unanswered(std::max(delay, kUnconditionalHedgeTime))) late.set(index);
  }
  for (size_t index = 0; index < member_count && latency_sum > 2 * delay; ++index) {
    const Duration latency = route.get_channel(index).get_expected_latency();
    if (latency > 2 * delay && latency > latency_sum - latency) late.set(index);
  }
  // If most members seem late, the fleet or this gateway is overloaded, and duplicate requests would prolong that.
  if (2 * late.count() > member_count) late = route.find_unresponsive(std::max(delay, kCertainSilence));
  return late;
}

size_t HedgePolicy::choose_data_source(const ShardRoute& route, MemberSet candidates, Random& random) {
  size_t best_index = 0;
  Duration best_latency = Duration::max();
  for (const size_t index : MemberIndices(candidates)) {
    // The jitter spreads the reads over similar replicas, whose reported latencies are always slightly stale.
    const Duration latency = random.add_jitter(route.get_channel(index).get_expected_latency() + 100us);
    if (latency < best_latency) std::tie(best_index, best_latency) = std::tie(index, latency);
  }
  return best_index;
}

void HedgePolicy::record_request() {
  for (size_t index = 0; index < hedge_credits_.size(); ++index)
    hedge_credits_[index] = std::min(kMaxHedgeCredit, hedge_credits_[index] + kHedgesPerRequest[index]);
  excess_miss_count_ = std::max(0.0, excess_miss_count_ - kToleratedMissFraction);
}

void HedgePolicy::record_miss(TimePoint now) {
  if (!trial(4)) return;  // TRIAL
  if (is_suspended(now)) return;
  excess_miss_count_ += 1;
  if (excess_miss_count_ < kMaxExcessMissCount) return;
  tcount(11);  // TRIAL
  excess_miss_count_ = kMaxExcessMissCount;
  suspension_end_time_ = now + kSuspensionTime;
}

bool HedgePolicy::try_spend_hedge(HedgeCause cause) {
  double& credit = hedge_credits_[static_cast<size_t>(cause)];
  if (trial(3)) return false;  // TRIAL
  if (credit < 1) return false;
  credit -= 1;
  return true;
}

HedgeTimer::HedgeTimer(Scheduler& scheduler, HedgePolicy& policy, const ShardRoute& route,
                       const RequestOptions& options)
    : scheduler_(scheduler),
      policy_(policy),
      route_(route),
      options_(options),
      delay_(policy.choose_hedge_delay(route, options)),
      initial_link_backlog_(route.get_link_backlog()),
      start_time_(scheduler.get_time()),
      next_time_(start_time_ + delay_ + initial_link_backlog_),
      may_record_miss_(!options.is_above_budget && options.trace != nullptr && !policy.is_suspended(start_time_)),
      late_members_(policy.find_late_members(route, options, start_time_)) {
  tcount(8); tcount(9, scheduler.get_scheduling_delay() / 1us); tcount(10, route.get_round_trip().get_median() / 1us);  // TRIAL
  if (options.is_above_budget) return;
  policy.record_request();
  // The first ping leaves one step before the longest hedge delay.
  next_time_ = std::min(next_time_, start_time_ + policy.get_hedge_delay() - policy.get_min_hedge_delay());
  if (policy.is_suspended(start_time_)) next_time_ = std::max(next_time_, start_time_ + kSuspendedPingDelay);
}

MemberSet HedgeTimer::find_saturated_members(MemberSet pending) const {
  MemberSet saturated;
  if (pending.none() || (pending & (silent_members_ | route_.find_unresponsive(kCertainSilence))).any())
    return saturated;
  const Duration limit = std::max(policy_.get_hedge_delay(), get_elapsed_time() / kSaturationDivisor);
  for (const size_t index : MemberIndices(route_.get_all()))
    saturated[index] = route_.get_channel(index).is_saturated(limit);
  return saturated;
}

MemberSet HedgeTimer::find_silent_links(MemberSet pending, Duration link_backlog) const {
  // Below one step, so that the ping of the previous step counts.
  const Duration timeout = link_backlog + route_.get_round_trip().extend_delay(policy_.get_min_hedge_delay() * 3 / 4,
                                                                               rpc::kHedgeRoundTripCount);
  for (const size_t index : MemberIndices(pending))
    pending[index] = route_.get_channel(index).get_ping_age() >= timeout;
  return pending & ~route_.find_unresponsive(kCertainSilence);
}

MemberSet HedgeTimer::advance(MemberSet pending, bool has_reply) {
  tcount(6);  // TRIAL
  const Duration delay = has_reply ? delay_ : delay_ + initial_link_backlog_;
  const Duration link_backlog = has_reply ? 0s : route_.get_link_backlog();
  const Duration elapsed_time = get_elapsed_time();
  const TimePoint now = scheduler_.get_time();
  const bool has_missed_target = elapsed_time >= 2 * policy_.get_hedge_delay();
  if (has_missed_target && std::exchange(may_record_miss_, false)) policy_.record_miss(now);
  const bool is_suspended = policy_.is_suspended(now);
  const bool can_meet_target = !options_.is_above_budget && !has_missed_target && !is_suspended;
  next_time_ = now + (can_meet_target ? policy_.get_min_hedge_delay() : std::clamp(elapsed_time, delay, kMaxRetryInterval));
  if (elapsed_time < delay) next_time_ = std::min(next_time_, start_time_ + delay);

  // Above its rate, a ping may wait behind the pool's own data.
  const bool may_be_queued = options_.is_above_budget || (options_.is_above_rate && !has_reply);
  const MemberSet silent = may_be_queued ? MemberSet() : find_silent_links(pending, link_backlog);
  const bool is_late = elapsed_time >= rpc::kHedgeRoundTripCount * route_.get_round_trip().get_median();
  const bool should_ping = is_late && (!is_suspended || elapsed_time >= kSuspendedPingDelay);
  for (const size_t index : MemberIndices(should_ping && !trial(0) ? pending : MemberSet())) route_.get_channel(index).maybe_ping();
  const bool may_hedge =
      !options_.is_above_budget && !is_suspended && silent.count() <= kMaxSilentLinks && link_backlog <= policy_.get_min_hedge_delay();
  MemberSet newly_silent = silent & ~silent_members_;
  if (newly_silent.any() && !(may_hedge && policy_.try_spend_hedge(HedgeCause::kSilentLink))) newly_silent.reset();
  silent_members_ = (silent_members_ & pending) | newly_silent;
  late_members_ =
      (late_members_ & pending) | silent_members_ | policy_.find_late_members(route_, options_, now);

  if ((pending & ~late_members_).any() && is_late && elapsed_time >= delay &&
      (elapsed_time >= kUnconditionalHedgeTime || (may_hedge && policy_.try_spend_hedge(HedgeCause::kSlowMember)))) {
    late_members_ |= pending;
  }
  if (trial(1)) return {};  // TRIAL
  return newly_silent;
}

}  // namespace fedpool::client
