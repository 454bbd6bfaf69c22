#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "traffic/request_trace.h"

namespace fedpool::traffic {

struct StageTotals {
  uint64_t request_count = 0;
  StageTimes times{};

  void add_totals(const StageTotals& added);
};

// The stage times of a pool's requests, by their type and latency.
struct StageHistogram {
  // Bucket i holds the latencies below 2^(kFirstExponent + i) us. The last one has no upper bound.
  static constexpr int kFirstExponent = 5;
  static constexpr int kBucketCount = 20;
  using Buckets = std::array<StageTotals, kBucketCount>;

  void add_request(bool is_write, Duration latency, const StageTimes& times);

  Buckets reads;
  Buckets writes;
};

// The histograms of one gateway process by pool name. Thread-safe. Copies refer to the same histograms.
class GatewayStages {
 public:
  // Forgets the other pools that have had no call for a day.
  void add_histogram(const std::string& pool_name, const StageHistogram& added, TimePoint now) const;
  [[nodiscard]] std::map<std::string, StageHistogram> get_histograms() const;

 private:
  struct Entry {
    StageHistogram histogram;
    TimePoint update_time;
  };

  struct State {
    std::mutex mutex;
    std::map<std::string, Entry> entries;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fedpool::traffic
