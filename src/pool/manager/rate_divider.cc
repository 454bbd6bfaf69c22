#include "pool/manager/rate_divider.h"

#include <algorithm>
#include <numeric>

#include "pool/manager/gateway_table.h"

namespace fedpool::pool {
namespace {

// A shorter report replaces only a part of the measured rate.
constexpr Duration kAveragingTime = 1s;
// A session with requests reports every second.
constexpr Duration kDemandLifetime = 2500ms;
constexpr Duration kSessionLifetime = 2 * kAttachmentReportInterval + 1s;
// The pool's level is reused for this long per volume, which bounds the processor time of its computation.
constexpr Duration kLevelLifetimePerVolume = 20us;
// Unless further throttled sessions have lowered it by this fraction.
constexpr double kMaxLevelError = 0.1;

}  // namespace

double compute_fair_level(std::vector<double> demands, double total) {
  if (total == RateDivider::kUnlimited) return total;
  std::ranges::sort(demands);
  size_t capped_count = std::max<size_t>(1, demands.size());
  for (const double demand : demands) {
    if (capped_count == 1 || demand * capped_count >= total) break;
    total -= demand;
    --capped_count;
  }
  return total / capped_count;
}

double RateDivider::Session::get_demand(TimePoint now) const {
  if (now > report_time + kDemandLifetime) return 0;
  return is_throttled ? kUnlimited : used_rate;
}

std::vector<double> RateDivider::Volume::list_demands(TimePoint now) const {
  std::vector<double> demands;
  demands.reserve(sessions.size());
  for (const auto& [session_id, session] : sessions) demands.push_back(session.get_demand(now));
  return demands;
}

double RateDivider::Volume::sum_demands(TimePoint now) const {
  double sum = 0;
  for (const auto& [session_id, session] : sessions) sum += session.get_demand(now);
  return std::min(rate, sum);
}

void RateDivider::record_usage(TimePoint now, Consumer consumer, const Usage& usage, double volume_rate) {
  expire_sessions(now);
  Volume& volume = volumes_[consumer.volume_id];
  volume.rate = volume_rate;
  Session& session = volume.sessions[consumer.session_id];
  if (usage.is_throttled && !session.is_throttled && tolerated_arrival_count_-- == 0) next_level_time_ = now;
  const double kept_fraction = std::max(0.0, 1 - to_seconds(usage.interval) / to_seconds(kAveragingTime));
  session = {now,
             session.used_rate * kept_fraction + usage.amount / to_seconds(std::max(usage.interval, kAveragingTime)),
             usage.is_throttled};
}

void RateDivider::expire_sessions(TimePoint now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kDemandLifetime;
  for (auto& [volume_id, volume] : volumes_) {
    std::erase_if(volume.sessions,
                  [&](const auto& entry) { return now > entry.second.report_time + kSessionLifetime; });
  }
  std::erase_if(volumes_, [](const auto& entry) { return entry.second.sessions.empty(); });
}

double RateDivider::get_pool_level(TimePoint now, double pool_rate) {
  if (pool_rate == kUnlimited) return kUnlimited;
  if (now >= next_level_time_) {
    std::vector<double> demands;
    demands.reserve(volumes_.size());
    for (const auto& [volume_id, volume] : volumes_) demands.push_back(volume.sum_demands(now));
    pool_level_ = compute_fair_level(std::move(demands), pool_rate);
    tolerated_arrival_count_ = static_cast<int64_t>(kMaxLevelError * pool_rate / pool_level_);
    next_level_time_ = now + kLevelLifetimePerVolume * static_cast<int64_t>(volumes_.size());
  }
  return pool_level_;
}

RateDivider::Share RateDivider::compute_share(TimePoint now, Consumer consumer, double pool_rate) {
  const auto entry = volumes_.find(consumer.volume_id);
  if (entry == volumes_.end()) return {};
  const Volume& volume = entry->second;
  const auto session = volume.sessions.find(consumer.session_id);
  const double pool_level = get_pool_level(now, pool_rate);
  return {.fair_rate = compute_fair_level(volume.list_demands(now), std::min(pool_level, volume.rate)),
          .equal_rate = std::min(pool_rate / volumes_.size(), volume.rate) / volume.sessions.size(),
          .used_rate = session != volume.sessions.end() ? session->second.used_rate : 0,
          .is_volume_capped = volume.sum_demands(now) > pool_level};
}

}  // namespace fedpool::pool
