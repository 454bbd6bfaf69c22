#include "pool/manager/share_allocator.h"

#include <cmath>

#include "pool/manager/gateway_table.h"
#include "shaper/write_cost.h"

namespace fedpool::pool {
namespace {

// Random arrivals at exactly the promised rate would otherwise reach any burst in time.
constexpr double kBudgetTolerance = 1.05;
// Beyond this burst, the latency target does not apply, as in a gateway.
constexpr Duration kTimelyBurstTime = 100ms;
// An excess over a limit is repaid in about this time. It is twice the delay of the feedback, which avoids oscillation.
constexpr Duration kRepaymentTime = 4s;
constexpr double kMaxRepaymentFraction = 0.5;
// A consumer that is not throttled may grow by this factor without asking.
constexpr double kGrowthFactor = 2;

double get_valid_amount(float amount) { return std::isfinite(amount) && amount > 0 ? amount : 0; }

}  // namespace

double ShareAllocator::LimitDebt::record_usage(TimePoint now, const RateDivider::Usage& usage, uint64_t limit) {
  if (const uint64_t previous_limit = std::exchange(limit_, limit); previous_limit != 0 && previous_limit != limit) {
    start_time_ = now + RateExcess::kReportLag;
    excess_ = RateExcess(kMaxExcess);
  }
  if (limit == 0) return RateDivider::kUnlimited;
  const auto rate = static_cast<double>(limit);
  if (now >= start_time_) excess_.add_usage(now, usage.interval, usage.amount / rate);
  return rate *
         (1 - std::min(kMaxRepaymentFraction, to_seconds(excess_.get_final_excess(now)) / to_seconds(kRepaymentTime)));
}

void ShareAllocator::Limit::record_usage(TimePoint now, RateDivider::Consumer consumer, const RateDivider::Usage& usage,
                                         uint64_t pool_limit, uint64_t volume_limit) {
  if (pool_limit == 0 && volume_limit == 0) return;
  pool_rate_ = pool_debt_.record_usage(now, usage, pool_limit);
  divider_.record_usage(now, consumer, usage,
                        volume_limit == 0 ? RateDivider::kUnlimited
                                          : volume_debts_[consumer.volume_id].record_usage(now, usage, volume_limit));
}

proto::LimitShare ShareAllocator::Limit::compute_share(TimePoint now, RateDivider::Consumer consumer, bool is_throttled,
                                                       uint64_t pool_limit, uint64_t volume_limit) {
  proto::LimitShare result;
  if (pool_limit == 0 && volume_limit == 0) return result;
  const RateDivider::Share share = divider_.compute_share(now, consumer, pool_rate_);
  // With the fair rate, all idle consumers could start at once.
  result.set_rate(is_throttled ? share.fair_rate
                               : std::min(share.fair_rate, kGrowthFactor * share.used_rate + share.equal_rate));
  result.set_volume_limit(volume_limit);
  return result;
}

void ShareAllocator::exchange_shares(TimePoint now, const proto::ReportTrafficRequest& report,
                                     proto::ReportTrafficRequest::Response& response) {
  const proto::PoolTarget& target = state_.get_target();
  budget_rate_ = std::max(1.0, shaper::compute_target_iops(target, response.write_surcharge()));
  if (std::exchange(latest_session_id_, report.session_id()) != report.session_id())
    other_report_time_ = latest_report_time_;
  latest_report_time_ = now;
  std::map<VolumeId, const proto::VolumeDemand*> demands;
  for (const auto& [volume_id, connection_count] : report.connection_counts())
    demands[VolumeId{volume_id}] = &proto::VolumeDemand::default_instance();
  for (const proto::VolumeDemand& demand : report.demands()) demands[VolumeId{demand.volume_id()}] = &demand;
  std::erase_if(demands, [&](const auto& entry) { return state_.find_volume(entry.first) == nullptr; });

  const Duration interval = std::chrono::microseconds(std::min<uint64_t>(report.interval_us(), 1h / 1us));
  const auto make_usage = [&](const proto::RateUsage& usage) {
    return RateDivider::Usage{interval, get_valid_amount(usage.amount()), usage.is_throttled()};
  };
  for (const auto& [volume_id, demand] : demands) {
    const RateDivider::Consumer consumer{volume_id, report.session_id()};
    const proto::VolumeLayout& volume = *state_.find_volume(volume_id);
    const RateDivider::Usage budget_usage = make_usage(demand->budget());
    budget_.record_usage(now, consumer, budget_usage);
    budget_excess_.add_usage(now, interval, budget_usage.amount / (kBudgetTolerance * budget_rate_));
    request_limit_.record_usage(now, consumer, make_usage(demand->requests()), target.max_iops(), volume.max_iops());
    byte_limit_.record_usage(now, consumer, make_usage(demand->bytes()), target.max_bandwidth(),
                             volume.max_bandwidth());
  }

  const bool is_budget_exceeded = budget_excess_.get_peak_excess(now) > kBudgetBurstTime;
  for (const auto& [volume_id, demand] : demands) {
    const RateDivider::Consumer consumer{volume_id, report.session_id()};
    const proto::VolumeLayout& volume = *state_.find_volume(volume_id);
    proto::VolumeShare share;
    // An idle volume reports so rarely that its share would be outdated.
    if (is_budget_exceeded && demand->has_budget())
      share.set_budget_units_per_second(budget_.compute_share(now, consumer, budget_rate_).fair_rate);
    *share.mutable_requests() = request_limit_.compute_share(now, consumer, demand->requests().is_throttled(),
                                                             target.max_iops(), volume.max_iops());
    *share.mutable_bytes() = byte_limit_.compute_share(now, consumer, demand->bytes().is_throttled(),
                                                       target.max_bandwidth(), volume.max_bandwidth());
    if (share.budget_units_per_second() + share.requests().rate() + share.bytes().rate() == 0) continue;
    share.set_volume_id(to_number(volume_id));
    *response.add_shares() = std::move(share);
  }
}

bool ShareAllocator::is_only_session(TimePoint now, const proto::ReportTrafficRequest& report) const {
  const TimePoint other_time = report.session_id() == latest_session_id_ ? other_report_time_ : latest_report_time_;
  return now > other_time + kAttachmentReportInterval + RateExcess::kReportLag;
}

void ShareAllocator::exclude_requests_above_budget(TimePoint now, proto::ReportTrafficRequest& report) {
  if (budget_excess_.get_final_excess(now) <= kTimelyBurstTime) return;
  for (const proto::VolumeDemand& demand : report.demands()) {
    if (!budget_.compute_share(now, {VolumeId{demand.volume_id()}, report.session_id()}, budget_rate_).is_volume_capped)
      continue;
    report.set_within_budget_count(report.within_budget_count() -
                                   std::min<uint64_t>(report.within_budget_count(), demand.within_budget_count()));
    report.set_late_count(report.late_count() - std::min<uint64_t>(report.late_count(), demand.late_count()));
  }
  // The causes are not reported by volume, so those of the excluded requests remain beside any other late request.
  if (report.late_count() == 0) report.clear_late_requests();
}

}  // namespace fedpool::pool
