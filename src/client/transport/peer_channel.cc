#include "client/transport/peer_channel.h"
#include "client/trial.h"  // TRIAL

#include "replication/wire.h"

namespace fedpool::client {
namespace {

constexpr Duration kUnansweredPingInterval = 50ms;
constexpr Duration kAnsweredPingInterval = 1ms;
constexpr Duration kBlockedSilence = 1s;
// A skipped write costs a synchronization and a new epoch, which take more packets than this many requests.
constexpr uint64_t kMinBlockedUnitCount = 32;
constexpr Duration kReportLifetime = 200ms;
constexpr size_t kBacklogBytes = 64 * kKiB;
constexpr size_t kBlockedBytes = rpc::kMaxPendingWriteBytes / 2;
// In an overload, this many abandoned bytes block a link. That keeps a new link below kMinDiscardedBytes.
constexpr int64_t kBlockedAbandonedBytes = 256 * kKiB;
constexpr int64_t kMinDiscardedBytes = kMiB;
constexpr Duration kMinDiscardedQueueTime = 2s;
// An overload outlasts the last late reply by this multiple of its duration.
constexpr int kOverloadLifetimeFactor = 4;
constexpr Duration kMaxOverloadLifetime = 25s;
constexpr Duration kMaxLateReplyInterval = 5s;
// A request that waits for faster replies does not come near its timeout.
constexpr Duration kMinBacklogLatency = 1s;
// A timely reply this long after the last late one shows that the link has no queue.
constexpr Duration kCongestionRecoveryTime = 1s;

}  // namespace

rpc::Link& PeerChannel::get_link() {
  // A link that has closed stays in the index until record_close(), so that its pending requests fail.
  if (!link_ || (link_->is_closed() && !link_index_.contains(link_.get()))) {
    link_ = endpoint_.get_link(address_);
    if (!link_->is_closed()) link_index_[link_.get()] = this;
  }
  return *link_;
}

rpc::Link& PeerChannel::start_request() {
  rpc::Link& link = get_link();
  if (link.is_closed()) {
    has_failed_ = true;
  } else if (!unanswered_since_) {
    unanswered_since_ = scheduler_.get_time();
  }
  return link;
}

rpc::LinkPtr PeerChannel::get_backup_link() {
  if (backup_link_.expired() && backup_connection_throttle_.try_acquire(scheduler_.get_time())) {
    backup_link_ = endpoint_.open_extra_link(address_);
  }
  return backup_link_.lock();
}

void PeerChannel::record_reply() {
  has_failed_ = false;
  unanswered_since_.reset();
  if (!ping_time_) return;
  next_ping_time_ = std::min(next_ping_time_, scheduler_.get_time() + kAnsweredPingInterval);
}

void PeerChannel::record_ping_reply() {
  if (!ping_time_) return;
  const Duration latency = get_ping_age();
  if (latency >= kMinOverloadLatency) congestion_end_time_ = scheduler_.get_time() + kMaxOverloadLifetime;
  record_latency(latency);
  ping_time_.reset();
}

// The latency of a queue that advances grows gradually.
void PeerChannel::record_request_latency(Duration latency) {
  if (latency < get_overload_latency() + kMaxOverloadSilence) return record_latency(latency);
  record_progress(latency);
  stall_end_time_ = scheduler_.get_time() + kMaxOverloadLifetime;
}

// Repeated requests have no latency sample. If only they fill the link, a ping behind them shows the queue time.
void PeerChannel::record_queue_progress(bool has_data) {
  if (get_ping_age() >= kMinOverloadLatency && (has_data || link_->get_pending_write_bytes() >= kBacklogBytes)) {
    record_latency(get_ping_age());
  }
}

void PeerChannel::record_sent_write() {
  write_wait_start_time_ = std::min(write_wait_start_time_, scheduler_.get_time());
  if (unanswered_write_count_++ == 0) write_queue_progress_time_ = scheduler_.get_time();
}

void PeerChannel::record_write_reply(bool is_stored) {
  unanswered_write_count_ -= unanswered_write_count_ > 0;
  if (!is_stored) return;
  write_wait_start_time_ = TimePoint::max();
  write_queue_progress_time_ = scheduler_.get_time();
}

void PeerChannel::record_progress(Duration latency) {
  if (latency >= kMinBacklogLatency) progress_end_time_ = scheduler_.get_time() + kProgressTimeout;
}

// A server reports at least the duration of the stall as its expected latency.
bool PeerChannel::is_disk_stalled() const {
  return expected_latency_ >= kMaxOverloadSilence && (!is_overloaded() || scheduler_.get_time() < stall_end_time_);
}

void PeerChannel::record_latency(Duration latency) {
  const TimePoint now = scheduler_.get_time();
  if (latency < kMinOverloadLatency) {
    if (late_reply_time_ < now - kCongestionRecoveryTime) congestion_end_time_ = TimePoint::min();
    return;
  }
  record_progress(latency);
  const TimePoint previous_time = std::exchange(late_reply_time_, now);
  // After a single pause, all late replies arrive together.
  if (previous_time < now - std::min(kOverloadLifetimeFactor * latency, kMaxLateReplyInterval)) return;
  const Duration added_time = std::min(latency, now - previous_time);
  overload_latency_ = std::max(get_overload_latency(), latency);
  overload_end_time_ =
      std::min(now + kMaxOverloadLifetime, std::max(now, overload_end_time_) + kOverloadLifetimeFactor * added_time);
}

void PeerChannel::record_close() {
  ping_time_.reset();
  unanswered_write_count_ = 0;
  link_index_.erase(link_.get());
  has_failed_ = true;
  unanswered_since_.reset();
}

bool PeerChannel::is_unresponsive(Duration timeout, TimePoint now) {
  if (!has_failed_ && get_silence(now) < endpoint_.get_round_trip().extend_delay(timeout, rpc::kHedgeRoundTripCount))
    return false;
  maybe_ping();
  return true;
}

bool PeerChannel::is_blocked() const {
  if ((is_overloaded() && get_abandoned_bytes() >= kBlockedAbandonedBytes) ||
      (link_ && link_->get_pending_write_bytes() >= kBlockedBytes)) {
    return true;
  }
  if (!has_failed_ && unit_count_since_ping_ < kMinBlockedUnitCount) return false;
  // Hedges complete the requests that a congested link has queued, so nothing else limits its queue. Fences share it.
  const rpc::RoundTripEstimator& round_trip = endpoint_.get_round_trip();
  return get_ping_age() >= round_trip.extend_delay(kBlockedSilence, rpc::kHedgeRoundTripCount) ||
         get_silence(scheduler_.get_time()) >= round_trip.extend_delay(kBlockedSilence, rpc::kTimeoutRoundTripCount);
}

void PeerChannel::maybe_discard_abandoned_writes() {
  if (is_overloaded() && get_abandoned_bytes() >= kMinDiscardedBytes && get_ping_age() >= kMinDiscardedQueueTime) {
    link_->abort_connection();
  }
}

int64_t PeerChannel::get_abandoned_bytes() const {
  return link_ ? static_cast<int64_t>(link_->get_pending_write_bytes()) - awaited_bytes_ : 0;
}

Duration PeerChannel::get_ping_age() const { return ping_time_ ? scheduler_.get_time() - *ping_time_ : Duration(); }

bool PeerChannel::has_unsent_frames() const {
  const size_t byte_count = link_ ? link_->get_pending_write_bytes() : 0;
  return byte_count > 0 && byte_count < kBacklogBytes;
}

bool PeerChannel::is_saturated(Duration limit) const {
  return std::max(expected_latency_, latencies_.get_median() / 2) > limit &&
         scheduler_.get_time() < report_time_ + kReportLifetime;
}

void PeerChannel::maybe_ping() {
  if (scheduler_.get_time() < next_ping_time_) return;
  next_ping_time_ = scheduler_.get_time() + kUnansweredPingInterval;
  rpc::Link& link = start_request();
  // A second ping on the same link cannot be answered sooner, and in an overload their number grows with the latency.
  if (ping_time_ || link.is_closed()) return;
  ping_time_ = scheduler_.get_time();
  tcount(4);  // TRIAL
  unit_count_since_ping_ = 0;
  replication::send_request(link, {.type = replication::FrameType::kPing});
}

Duration PeerChannel::get_silence(TimePoint now) const {
  return unanswered_since_ ? now - *unanswered_since_ : Duration::zero();
}

}  // namespace fedpool::client
