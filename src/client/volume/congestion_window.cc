#include "client/volume/congestion_window.h"

#include <algorithm>

#include "runtime/scoped_increment.h"

namespace fedpool::client {
namespace {

constexpr double kMinLimit = 4;
constexpr Duration kMinPermitLifetime = 50ms;

}  // namespace

Task<CongestionWindow::Permit> CongestionWindow::acquire_permit() {
  const ScopedIncrement waiting(waiting_count_);
  const Mutex::Guard guard = co_await mutex_.lock();
  while (static_cast<double>(start_times_.size()) >= limit_) {
    // A request that is much later than the others waits for a disk or a quorum, and must hold up no other shard.
    const TimePoint expiry_time =
        start_times_.begin()->second + round_trip_.extend_delay(kMinPermitLifetime, rpc::kHedgeRoundTripCount);
    if (scheduler_.get_time() >= expiry_time) {
      release_permit(start_times_.begin()->first);
    } else {
      co_await released_.wait_until(std::min(expiry_time, scheduler_.get_time() + kMinPermitLifetime));
    }
  }
  start_times_[++last_number_] = scheduler_.get_time();
  co_return Permit(this, {last_number_});
}

// In each round trip, the limit halves if the queue is long, and otherwise doubles if requests wait.
void CongestionWindow::release_permit(uint64_t number) {
  if (start_times_.erase(number) == 0) return;
  if (is_congested()) {
    limit_ = std::max(kMinLimit, std::min(limit_, static_cast<double>(start_times_.size()) + kInitialLimit) - 0.5);
  } else if (waiting_count_ > 0) {
    limit_ += 1;
  }
  released_.notify_all();
}

}  // namespace fedpool::client
