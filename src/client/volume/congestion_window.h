#pragma once

#include <map>
#include <memory>

#include "rpc/round_trip_estimator.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// Limits the requests of one pool in flight while the gateway's median round trip shows a long queue. They then wait
// here instead of in the network, where they would also delay heartbeats and other pools, and cause timeouts.
class CongestionWindow {
 public:
  struct Releaser {
    void operator()(CongestionWindow* window) const { window->release_permit(number); }
    uint64_t number;
  };
  using Permit = std::unique_ptr<CongestionWindow, Releaser>;

  CongestionWindow(Scheduler& scheduler, const rpc::RoundTripEstimator& round_trip)
      : scheduler_(scheduler), round_trip_(round_trip) {}

  // Whether a request needs a permit.
  [[nodiscard]] bool is_active() const { return waiting_count_ > 0 || is_congested(); }
  // Admits requests in their order of arrival.
  Task<Permit> acquire_permit();

 private:
  static constexpr Duration kCongestedMedian = 100ms;
  static constexpr double kInitialLimit = 16;

  [[nodiscard]] bool is_congested() const { return round_trip_.get_median() >= kCongestedMedian; }
  void release_permit(uint64_t number);

  Scheduler& scheduler_;
  const rpc::RoundTripEstimator& round_trip_;
  Mutex mutex_{scheduler_};
  Condition released_{scheduler_};
  size_t waiting_count_ = 0;
  double limit_ = kInitialLimit;
  uint64_t last_number_ = 0;
  std::map<uint64_t, TimePoint> start_times_;  // Of the permits that count toward limit_, by number.
};

}  // namespace fedpool::client
