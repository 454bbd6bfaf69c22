#include "traffic/stage_totals.h"

#include <algorithm>
#include <bit>

namespace fedpool::traffic {
namespace {

constexpr Duration kHistogramLifetime = 24h;

}  // namespace

void StageTotals::add_totals(const StageTotals& added) {
  request_count += added.request_count;
  for (size_t index = 0; index < times.size(); ++index) times[index] += added.times[index];
}

void StageHistogram::add_request(bool is_write, Duration latency, const StageTimes& times) {
  const auto exponent = static_cast<int>(std::bit_width<uint64_t>(latency / 1us));
  (is_write ? writes : reads)[std::clamp(exponent - kFirstExponent, 0, kBucketCount - 1)].add_totals({1, times});
}

void GatewayStages::add_histogram(const std::string& pool_name, const StageHistogram& added, TimePoint now) const {
  const std::scoped_lock lock(state_->mutex);
  if (!state_->entries.contains(pool_name)) {
    std::erase_if(state_->entries,
                  [&](const auto& entry) { return now > entry.second.update_time + kHistogramLifetime; });
  }
  Entry& entry = state_->entries[pool_name];
  entry.update_time = now;
  for (int index = 0; index < StageHistogram::kBucketCount; ++index) {
    entry.histogram.reads[index].add_totals(added.reads[index]);
    entry.histogram.writes[index].add_totals(added.writes[index]);
  }
}

std::map<std::string, StageHistogram> GatewayStages::get_histograms() const {
  const std::scoped_lock lock(state_->mutex);
  std::map<std::string, StageHistogram> histograms;
  for (const auto& [pool_name, entry] : state_->entries) histograms.emplace(pool_name, entry.histogram);
  return histograms;
}

}  // namespace fedpool::traffic
