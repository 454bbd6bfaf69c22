#include "pool/reconciler/config_pacer.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace fedpool::pool {
namespace {

// Outlasts the spread of the synchronizations that follow a return.
constexpr Duration kDisruptionTimeAfterReturn = 30s;
// About three times that of an idle host.
constexpr Duration kContendedSchedulingDelay = 250us;
constexpr Duration kContendedRoundTrip = 1500us;
// A burst of configs has ended before it shows in the contention, so idle hosts get a spread too.
constexpr double kMinContention = 0.5;
constexpr double kMaxContention = 2.5;
// One low sample must not release a pool's repairs, and the manager's own burst on an idle host must not delay them.
constexpr Duration kContentionRiseTime = 500ms;
constexpr Duration kContentionDecayTime = 4s;
constexpr double kMaxSampleWeight = 0.5;
constexpr double kMaxContentionSample = 2 * kMaxContention;
constexpr Duration kSpreadPerContention = 1500ms;
constexpr Duration kAuctionSpreadPerServer = 50ms;
constexpr Duration kMaxAuctionSpread = 20s;
// The turns within this time share their commits and their calls to the members.
constexpr Duration kMinBatchInterval = 100ms;
constexpr uint64_t kPhaseCount = 1021;

bool is_disrupted(const MemberView& member, TimePoint now) {
  return member.is_silent() || now < std::max(member.return_time, member.restart_time) + kDisruptionTimeAfterReturn;
}

}  // namespace

Disruption estimate_disruption(const Observations& observations, std::span<const proto::RackSummary> racks) {
  struct Sample {
    uint32_t member_count = 0;
    uint32_t disrupted_count = 0;
  };
  Disruption disruption;
  const auto is_member_disrupted = [&](const auto& entry) { return is_disrupted(entry.second, observations.now); };
  if (std::ranges::none_of(observations.members, is_member_disrupted)) return disruption;
  std::map<std::string_view, Sample> samples;
  for (const auto& [server_id, member] : observations.members) {
    Sample& sample = samples[member.peer.server.rack()];
    ++sample.member_count;
    if (!is_disrupted(member, observations.now)) continue;
    ++sample.disrupted_count;
    disruption.shard_count += observations.shard_index.get_server_shards(server_id).size();
  }
  for (const proto::RackSummary& rack : racks) {
    const auto [member_count, disrupted_count] = samples[rack.rack()];
    if (disrupted_count == 0) continue;
    // The first disrupted member has selected the rack, so only the others are a sample of it.
    const uint32_t other_count = std::max(member_count, rack.up_count() + rack.down_count()) - 1;
    disruption.server_count +=
        std::max(rack.down_count(), 1 + other_count * (disrupted_count - 1) / std::max(1U, member_count - 1));
  }
  return disruption;
}

double compute_contention(Duration scheduling_delay, Duration round_trip) {
  return std::max(to_seconds(scheduling_delay) / to_seconds(kContendedSchedulingDelay),
                  to_seconds(round_trip) / to_seconds(kContendedRoundTrip));
}

Duration compute_config_spread(uint32_t disrupted_server_count, double contention) {
  if (disrupted_server_count <= 1) return 0s;
  return from_seconds(to_seconds(kSpreadPerContention) * std::clamp(contention, kMinContention, kMaxContention) *
                      std::sqrt(disrupted_server_count));
}

ConfigPacer::ConfigPacer(PoolId pool_id)
    : phase_(static_cast<double>(to_number(pool_id) % kPhaseCount) / kPhaseCount) {}

void ConfigPacer::record_load(TimePoint now, const Disruption& disruption, double contention) {
  const double sample = std::min(contention, kMaxContentionSample);
  const Duration averaging_time = sample > contention_ ? kContentionRiseTime : kContentionDecayTime;
  const double weight =
      sample_time_ ? std::min(kMaxSampleWeight, to_seconds(now - *sample_time_) / to_seconds(averaging_time)) : 1;
  contention_ += weight * (sample - contention_);
  sample_time_ = now;
  auction_delay_ =
      from_seconds(phase_ * to_seconds(std::min(kMaxAuctionSpread, kAuctionSpreadPerServer * disruption.server_count)));
  interval_ = compute_config_spread(disruption.server_count, contention_) /
              static_cast<int64_t>(std::max<size_t>(1, disruption.shard_count));
}

ConfigPacing ConfigPacer::get_pacing() const {
  if (interval_ == 0s) return ConfigPacing::kNone;
  return contention_ >= 1 ? ConfigPacing::kAll : ConfigPacing::kSynchronizations;
}

void ConfigPacer::request_turn(uint32_t shard_index, TimePoint now) {
  if (!queued_shards_.insert(shard_index).second) return;
  if (queue_.empty() && next_turn_time_ <= now) next_turn_time_ = now + from_seconds(phase_ * to_seconds(interval_));
  queue_.push_back(shard_index);
}

std::vector<uint32_t> ConfigPacer::take_turns(TimePoint now) {
  std::vector<uint32_t> shard_indices;
  if (now < get_next_turn_time()) return shard_indices;
  charged_interval_ = interval_;
  for (next_turn_time_ = now; !queue_.empty() && next_turn_time_ < now + kMinBatchInterval; queue_.pop_front()) {
    shard_indices.push_back(queue_.front());
    queued_shards_.erase(queue_.front());
    next_turn_time_ += interval_;
  }
  return shard_indices;
}

}  // namespace fedpool::pool
