#include "shaper/transfer_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fedpool::shaper {
namespace {

constexpr double kTargetFraction = 0.05;  // Of the lowest p99.
// The other servers behind the same link may have stricter pools than this one.
constexpr Duration kMaxAssumedP99 = 10ms;

// In bytes per second.
constexpr double kInitialRate = 2 * kMiB;
constexpr double kMinRate = 128 * kKiB;
constexpr double kMinUrgentRate = 1 * kMiB;

// After this time without a transfer, the rate says nothing about the links.
constexpr Duration kIdleTime = 2s;
constexpr Duration kMinProbeInterval = 10ms;
// A probe costs as much as a small transfer, so at a low rate there is one per this many bytes.
constexpr double kBytesPerProbe = 128 * kKiB;
constexpr Duration kMaxProbeInterval = 100ms;
constexpr Duration kMaxMeasuredDelay = 100ms;
// A ping waits for a processor at both ends, each time for up to about twice this server's mean wait.
constexpr int kSchedulingDelayCount = 4;
constexpr double kMaxDecrease = 0.4;  // Per probe.
// The time constants of the rate's growth. The slow one applies for kSlowGrowthDuration after a decrease.
constexpr double kFastGrowthSeconds = 0.2;
constexpr double kSlowGrowthSeconds = 1.5;
constexpr Duration kSlowGrowthDuration = 2s;
constexpr Duration kBurstTime = 2ms;

constexpr Duration kMaxTransferTime = 2ms;
constexpr uint64_t kMinTransferBytes = 32 * kKiB;

constexpr double kMaxTargetScale = 128;
constexpr double kScaleDoublingSeconds = 0.5;
constexpr double kScaleHalvingSeconds = 10;

}  // namespace

TransferPacer::TransferPacer(Scheduler& scheduler)
    : scheduler_(scheduler), bytes_per_second_(kInitialRate), timer_(scheduler, [this] { start_transfers(); }) {}

Task<> TransferPacer::wait_for_turn(Transfer transfer) {
  WaitingTransfer waiting{{}, transfer.byte_count, Condition(scheduler_)};
  (transfer.is_urgent ? urgent_transfers_ : other_transfers_).push_back(waiting);
  timer_.post();
  co_await waiting.started.wait_until(transfer.deadline);
  const Duration interval =
      std::clamp(from_seconds(kBytesPerProbe / bytes_per_second_), kMinProbeInterval, kMaxProbeInterval);
  // A late probe is repeated at once, to tell a queue from jitter.
  if (probe_.is_empty() &&
      (scheduler_.get_time() >= probe_time_ + interval || recent_delays_.front() > get_target_delay())) {
    probe_.spawn(probe_link(std::move(transfer.link)));
  }
}

uint64_t TransferPacer::get_max_transfer_bytes() const {
  return std::max(kMinTransferBytes,
                  round_up(static_cast<uint64_t>(bytes_per_second_ * to_seconds(kMaxTransferTime)), kIoUnitBytes));
}

Duration TransferPacer::get_target_delay() const {
  return from_seconds(kTargetFraction * target_scale_ * to_seconds(std::min(lowest_p99_, kMaxAssumedP99)));
}

void TransferPacer::start_transfers() {
  const TimePoint now = scheduler_.get_time();
  if (now > last_start_time_ + kIdleTime) {
    bytes_per_second_ = kInitialRate;
    target_scale_ = 1;
    recent_delays_ = {};
    last_start_time_ = now - kIdleTime;
    probe_time_ = now - kMinProbeInterval;
  }
  while (!urgent_transfers_.empty() || !other_transfers_.empty()) {
    const bool is_urgent = !urgent_transfers_.empty();
    const double rate = is_urgent ? std::max(bytes_per_second_, kMinUrgentRate) : bytes_per_second_;
    const TimePoint start_time = last_start_time_ + from_seconds(static_cast<double>(last_byte_count_) / rate);
    if (start_time > now) {
      has_limited_ = true;
      return timer_.start_at(start_time);
    }
    IntrusiveList<WaitingTransfer>& transfers = is_urgent ? urgent_transfers_ : other_transfers_;
    last_start_time_ = std::max(start_time, now - kBurstTime);
    last_byte_count_ = 0;
    // Small transfers start together, and so share wake-ups, messages and commits.
    do {
      WaitingTransfer& transfer = transfers.front();
      last_byte_count_ += transfer.byte_count;
      transfer.unlink();
      transfer.started.notify_one();
    } while (!transfers.empty() && last_byte_count_ + transfers.front().byte_count <= get_max_transfer_bytes());
  }
}

Task<> TransferPacer::probe_link(rpc::LinkPtr link) {
  const TimePoint previous_time = std::exchange(probe_time_, scheduler_.get_time());
  const Duration delay = co_await link->measure_queueing_delay(kMaxMeasuredDelay);
  std::shift_right(recent_delays_.begin(), recent_delays_.end(), 1);
  recent_delays_.front() = std::max<Duration>(0s, delay - kSchedulingDelayCount * scheduler_.get_scheduling_delay());
  adjust_rate(probe_time_ - previous_time);
}

void TransferPacer::adjust_rate(Duration elapsed_time) {
  const double seconds = std::min(to_seconds(elapsed_time), kFastGrowthSeconds);
  const double delay = to_seconds(std::ranges::min(recent_delays_));
  const double target = to_seconds(get_target_delay());
  if (delay > target) {
    bytes_per_second_ *= 1 - kMaxDecrease * (1 - target / delay);
    decrease_time_ = probe_time_;
  } else if (has_limited_) {
    const bool is_near_limit = probe_time_ < decrease_time_ + kSlowGrowthDuration;
    bytes_per_second_ *= 1 + seconds / (is_near_limit ? kSlowGrowthSeconds : kFastGrowthSeconds);
  }
  has_limited_ = false;
  double exponent = 0;
  if (bytes_per_second_ < kMinRate) exponent = seconds / kScaleDoublingSeconds;
  if (delay < target / 2) exponent = -seconds / kScaleHalvingSeconds;
  target_scale_ = std::clamp(target_scale_ * std::exp2(exponent), 1.0, kMaxTargetScale);
  bytes_per_second_ = std::max(bytes_per_second_, kMinRate);
}

}  // namespace fedpool::shaper
