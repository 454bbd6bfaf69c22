#include "rpc/link_shaper.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace fedpool::rpc {
namespace {

// Each segment of 1,448 bytes has 66 bytes of headers.
constexpr double kWireBytesPerByte = 1.05;
// Other hosts' frames have no order on the incoming link, and a response arrives some time after its turn. So transfers
// fill only this fraction of it.
constexpr double kIncomingFraction = 0.8;
constexpr Duration kPublicationTime = 20us;
// A higher backlog shows that the link is faster than declared, or that TCP holds the bytes back.
constexpr Duration kMaxBacklog = 20ms;
// The limit of the backlog is the square of this, divided by the time until the deadline.
constexpr Duration kLimitScale = 5ms;
// Covers the lateness of a timer, so that background transfers can fill the link.
constexpr Duration kMinLimit = 200us;
constexpr Duration kMaxLimit = 4ms;
constexpr Duration kPieceTime = 2ms;
// A transfer that still waits this long before its deadline will miss it. It then lets kLateDeferral of others pass.
constexpr Duration kMinCompletionTime = 2ms;
constexpr Duration kLateDeferral = 20ms;
// Between two starts, while the backlog stays above the limit.
constexpr Duration kMaxOverdueInterval = 10ms;
constexpr Duration kMaxBackgroundInterval = 100ms;

Duration get_backlog_limit(const Scheduler& scheduler, TimePoint deadline) {
  if (deadline == LinkShaper::kBackground) return kMinLimit;
  const TimePoint now = scheduler.get_time();
  // The link must not run idle while this thread waits for a processor.
  const Duration lateness = std::max(scheduler.get_scheduling_delay(), scheduler.get_latest_lateness());
  if (deadline <= now) return kMaxLimit + lateness;
  const double seconds = to_seconds(kLimitScale) * to_seconds(kLimitScale) / to_seconds(deadline - now);
  return std::clamp(from_seconds(seconds), kMinLimit, kMaxLimit) + lateness;
}

LinkOptions fill_defaults(Scheduler& scheduler, LinkOptions options) {
  if (!options.idle_times) options.idle_times = std::make_shared<LinkIdleTimes>();
  if (options.host_clock == nullptr) options.host_clock = &scheduler;
  return options;
}

}  // namespace

LinkShaper::LinkShaper(Scheduler& scheduler, const Scheduler& host_clock, std::atomic<TimePoint>& idle_time,
                       double bytes_per_second)
    : scheduler_(scheduler),
      host_clock_(host_clock),
      bytes_per_second_(bytes_per_second / kWireBytesPerByte),
      idle_time_(idle_time),
      publication_bytes_(static_cast<size_t>(bytes_per_second_ * to_seconds(kPublicationTime))),
      timer_(scheduler, [this] { start_next_transfer(); }) {}

void LinkShaper::publish_bytes() {
  const Duration send_time =
      from_seconds(static_cast<double>(std::exchange(unpublished_bytes_, 0)) / bytes_per_second_);
  const TimePoint now = host_clock_.get_time();
  const TimePoint max_time = now + kMaxBacklog;
  TimePoint idle_time = idle_time_.load(std::memory_order_relaxed);
  while (!idle_time_.compare_exchange_weak(
      idle_time, std::min(std::clamp(idle_time, now, max_time) + send_time, max_time), std::memory_order_relaxed)) {
  }
}

Duration LinkShaper::get_backlog() const {
  const TimePoint now = host_clock_.get_time();
  return std::clamp(idle_time_.load(std::memory_order_relaxed), now, now + kMaxBacklog) - now;
}

bool LinkShaper::has_turn(TimePoint deadline) const {
  if (!transfers_.empty() && transfers_.begin()->order <= deadline) return false;
  const Duration backlog = get_backlog();
  return backlog <= kMinLimit || backlog <= get_backlog_limit(scheduler_, deadline);
}

Task<> LinkShaper::wait_for_turn(TimePoint deadline) {
  if (has_turn(deadline)) co_return;
  if (transfers_.empty()) progress_time_ = scheduler_.get_time();
  WaitingTransfer transfer{{}, deadline, deadline, Condition(scheduler_)};
  if (transfers_.insert(transfer) == transfers_.begin()) timer_.post();
  co_await transfer.started.wait();
}

// In strict order of deadlines, a burst would also make the requests late that arrive while it drains.
void LinkShaper::defer_late_transfers() {
  const TimePoint limit = scheduler_.get_time() + kMinCompletionTime;
  while (transfers_.begin()->order == transfers_.begin()->deadline && transfers_.begin()->deadline < limit) {
    WaitingTransfer& transfer = *transfers_.begin();
    transfer.unlink();
    transfer.order += kLateDeferral;
    transfers_.insert(transfer);
  }
}

void LinkShaper::start_next_transfer() {
  if (transfers_.empty()) return;
  defer_late_transfers();
  WaitingTransfer& transfer = *transfers_.begin();
  const TimePoint now = scheduler_.get_time();
  const TimePoint latest_time = transfer.deadline == kBackground
                                    ? progress_time_ + kMaxBackgroundInterval
                                    : std::max(transfer.deadline, progress_time_ + kMaxOverdueInterval);
  const Duration excess = get_backlog() - get_backlog_limit(scheduler_, transfer.deadline);
  if (excess > 0s && now < latest_time) return timer_.start_at(std::min(now + excess, latest_time));
  progress_time_ = now;
  transfer.unlink();
  transfer.started.notify_one();
  timer_.post();  // Runs after the transfer has sent its frames.
}

uint64_t LinkShaper::get_piece_bytes(uint32_t copy_count) const {
  const auto byte_count = static_cast<uint64_t>(bytes_per_second_ * to_seconds(kPieceTime));
  return std::max<uint64_t>(kIoUnitBytes, std::bit_floor(byte_count / std::max(copy_count, 1U)));
}

HostLink::HostLink(Scheduler& scheduler, LinkOptions link_options)
    : options(fill_defaults(scheduler, std::move(link_options))),
      outgoing(scheduler, *options.host_clock, options.idle_times->outgoing, options.bytes_per_second),
      incoming(scheduler, *options.host_clock, options.idle_times->incoming,
               kIncomingFraction * options.bytes_per_second) {}

}  // namespace fedpool::rpc
