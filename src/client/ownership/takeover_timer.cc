#include "client/ownership/takeover_timer.h"

#include <algorithm>

#include "base/backoff.h"

namespace fedpool::client {
namespace {

constexpr Duration kMaxHandoverTimeout = 16s;

}  // namespace

// The timeout does not restart when the blocking owner changes: gateways that compete for the members which a dead
// owner does not hold would otherwise never depose it.
void TakeoverTimer::record_fence(const FenceResult& fence, bool was_forced) {
  const TimePoint now = gateway_.runtime.get_time();
  if (!fence.has_quorum) {
    if (std::exchange(owner_gateway_id_, fence.owner_gateway_id) != fence.owner_gateway_id) first_refusal_time_ = now;
    if (fence.is_blocked) expiry_time_ = std::min(expiry_time_, now + compute_timeout());
    return;
  }
  if (!was_forced) {
    gateway_.forced_takeover_times.erase(owner_gateway_id_);
  } else if (owner_gateway_id_ != 0 && now >= first_refusal_time_ + kHandoverTimeout) {
    gateway_.forced_takeover_times[owner_gateway_id_] = now;
  }
  expiry_time_ = TimePoint::max();
  granted_time_ = now;
  owner_gateway_id_ = 0;
}

void TakeoverTimer::reset() {
  expiry_time_ = TimePoint::max();
  owner_gateway_id_ = 0;
  interruption_count_ = 0;
}

Duration TakeoverTimer::compute_timeout() const {
  const auto takeover = gateway_.forced_takeover_times.find(owner_gateway_id_);
  const bool has_expired_in_other_session =
      takeover != gateway_.forced_takeover_times.end() && takeover->second > granted_time_;
  if (has_expired_in_other_session && interruption_count_ == 0) return 0s;
  // An owner cannot hand over while it settles, and its settlement may take as long as this gateway's.
  return compute_backoff(kHandoverTimeout, kMaxHandoverTimeout, interruption_count_);
}

}  // namespace fedpool::client
