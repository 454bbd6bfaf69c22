#pragma once

#include "runtime/scheduler.h"

namespace fedpool::membership {

// A millisecond counter that runs with the monotonic clock and jumps forward to any later time that a peer reports.
// Connected servers therefore agree on it to within a message delay, without reading a wall clock.
class GossipClock {
 public:
  // Larger times and versions are invalid, so that arithmetic on them cannot overflow.
  static constexpr uint64_t kMaxTime = uint64_t{1} << 60;

  explicit GossipClock(const Scheduler& scheduler) : scheduler_(scheduler), start_(scheduler.get_time()) {}

  [[nodiscard]] uint64_t get_time() const { return offset_ + (scheduler_.get_time() - start_) / 1ms; }

  // Returns the size of the jump.
  uint64_t advance_to(uint64_t time) {
    const uint64_t jump = time - std::min(time, get_time());
    if (jump > 0) {
      // Discards the fraction of a millisecond. Keeping it would let two servers push each other ahead of real time.
      start_ = scheduler_.get_time();
      offset_ = time;
    }
    return jump;
  }

 private:
  const Scheduler& scheduler_;
  TimePoint start_;
  uint64_t offset_ = 0;
};

}  // namespace fedpool::membership
