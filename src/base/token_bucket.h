#pragma once

#include <algorithm>

#include "base/units.h"

namespace fedpool {

// Refills at `rate` tokens per second up to `burst`, and starts full. A request conforms while the balance is positive,
// so one that is larger than the burst passes too, and leaves a debt.
class TokenBucket {
 public:
  TokenBucket() = default;
  TokenBucket(double rate, double burst) : rate_(rate), burst_(burst), balance_(burst) {}

  [[nodiscard]] double get_balance(TimePoint now) const {
    return balance_ >= burst_ ? burst_ : std::min(burst_, balance_ + rate_ * to_seconds(now - update_time_));
  }

  [[nodiscard]] bool is_full(TimePoint now) const { return get_balance(now) >= burst_; }

  void consume(double tokens, TimePoint now) {
    balance_ = get_balance(now) - tokens;
    update_time_ = now;
  }

  // A caller with a higher `max_debt` has priority over the others.
  bool try_consume(double tokens, TimePoint now, double max_debt = 0) {
    if (get_balance(now) <= -max_debt) return false;
    consume(tokens, now);
    return true;
  }

 private:
  double rate_ = 0;
  double burst_ = 0;
  double balance_ = 0;
  TimePoint update_time_;
};

}  // namespace fedpool
