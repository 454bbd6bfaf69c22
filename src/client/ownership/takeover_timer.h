#pragma once

#include "client/ownership/fence.h"

namespace fedpool::client {

// An owner that has not handed over for this long is deposed.
inline constexpr Duration kHandoverTimeout = 1s;

// Decides when the fences of one session stop waiting for a handover. A forced fence is safe at any time.
class TakeoverTimer {
 public:
  explicit TakeoverTimer(GatewayContext& gateway) : gateway_(gateway) {}

  // `write_delay` is the further time that the owner's writes may need.
  [[nodiscard]] bool has_expired(Duration write_delay = {}) const {
    return gateway_.runtime.get_time() - write_delay >= expiry_time_;
  }
  void record_fence(const FenceResult& fence, bool was_forced);
  // Records that another gateway has deposed this one during a settlement.
  void record_interrupted_settlement() { ++interruption_count_; }
  // Call when the session has opened an epoch or no longer needs one.
  void reset();

 private:
  [[nodiscard]] Duration compute_timeout() const;

  GatewayContext& gateway_;
  TimePoint expiry_time_ = TimePoint::max();
  TimePoint granted_time_ = TimePoint::min();  // Of the last fence with a quorum.
  uint64_t owner_gateway_id_ = 0;              // From the refusals since then.
  TimePoint first_refusal_time_;               // Of those that named owner_gateway_id_.
  int interruption_count_ = 0;
};

}  // namespace fedpool::client
