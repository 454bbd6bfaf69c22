#include "nbd/peer_prober.h"

#include <absl/cleanup/cleanup.h>

namespace fedpool::nbd {
namespace {

// The kernel reports no acknowledgment as an event.
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 50ms;
// Linux delays the acknowledgment of one small segment by 40 ms, but not that of two.
constexpr int kProbesPerProof = 2;

}  // namespace

PeerProber::PeerProber(Scheduler& scheduler, const Stream& stream, std::function<bool()> send_probe,
                       TimePoint open_time)
    : scheduler_(scheduler),
      stream_(stream),
      send_probe_(std::move(send_probe)),
      poll_timer_(scheduler, [this] { poll_stream(); }),
      changed_(scheduler) {
  if (const std::optional<DeliveryProgress> progress = stream_.get_delivery_progress()) {
    proven_fence_count_ = 0;
    take_sample(*progress);
  }
  proven_time_ = open_time;
}

Task<Status> PeerProber::wait_for_proof(uint64_t fence_number, uint64_t fence_count, std::optional<Duration> timeout) {
  if (waiter_count_++ == 0) wait_start_time_ = scheduler_.get_time();
  const absl::Cleanup end_wait = [this] {
    if (--waiter_count_ == 0) finished_wait_duration_ += scheduler_.get_time() - wait_start_time_;
  };
  fence_count_ = std::max(fence_count_, fence_count);
  required_fence_number_ = std::max(required_fence_number_, fence_number);
  while (!has_proof(fence_number)) {
    if (is_reset_) co_return absl::CancelledError("the client has closed its socket");
    if (is_exhausted_) co_return absl::AbortedError("the TLS version allows no further probe before the next reply");
    if (!poll_timer_.is_pending()) {
      restart_probing();
      poll_timer_.post();
    }
    if (!co_await changed_.wait_until(timeout ? probing_start_time_ + *timeout : TimePoint::max())) {
      co_return absl::DeadlineExceededError("the client's host does not acknowledge TCP data");
    }
  }
  co_return absl::OkStatus();
}

Duration PeerProber::get_wait_duration() const {
  return finished_wait_duration_ + (has_waiters() ? scheduler_.get_time() - wait_start_time_ : Duration());
}

void PeerProber::update_proof() {
  if (const std::optional<DeliveryProgress> progress = stream_.get_delivery_progress()) apply_progress(*progress);
}

void PeerProber::take_sample(const DeliveryProgress& progress) {
  sample_ = {progress.sent_bytes, scheduler_.get_time(), fence_count_};
}

bool PeerProber::apply_progress(const DeliveryProgress& progress) {
  if (progress.is_reset && !std::exchange(is_reset_, true)) changed_.notify_all();
  if (progress.acknowledged_bytes > sample_.sent_bytes) {
    proven_fence_count_ = sample_.fence_count;
    proven_time_ = sample_.time;
    probe_count_ = 0;
    restart_probing();
    changed_.notify_all();
  } else if (progress.sent_bytes > sample_.sent_bytes) {
    return true;
  }
  take_sample(progress);
  return false;
}

void PeerProber::restart_probing() {
  probing_start_time_ = scheduler_.get_time();
  poll_interval_ = kMinPollInterval;
}

void PeerProber::poll_stream() {
  // Read first, because another thread may pass the pending bytes to the kernel at any time.
  const bool has_pending_output = stream_.get_pending_write_bytes() > 0;
  const std::optional<DeliveryProgress> progress = stream_.get_delivery_progress();
  if (!progress) return;
  const bool has_sent_bytes = apply_progress(*progress);
  if (waiter_count_ == 0 || is_reset_ || has_proof(required_fence_number_)) return;
  if (!has_pending_output && !has_sent_bytes && probe_count_ > 0) {
    is_exhausted_ = true;
    return changed_.notify_all();
  }
  if (!has_pending_output && probe_count_ < kProbesPerProof && send_probe_()) ++probe_count_;
  poll_timer_.start_after(poll_interval_);
  poll_interval_ = std::min(poll_interval_ * 3 / 2, kMaxPollInterval);
}

}  // namespace fedpool::nbd
