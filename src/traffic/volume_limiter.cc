#include "traffic/volume_limiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/test_hooks.h"
#include "runtime/scoped_increment.h"

namespace fedpool::traffic {
namespace {

constexpr Duration kBurstTime = 100ms;
constexpr Duration kMaxSleepTime = 1min;
constexpr double kMinUnstableChange = 0.25;
// A snapshot may take this part of a rate even from an empty bucket.
constexpr double kSnapshotRateFraction = 0.5;
// It takes more only from the tokens above this part of the burst, which stay for the volume's next requests.
constexpr double kReservedBurstFraction = 0.25;
constexpr Duration kMaxInstallmentDelay = 10ms;

double get_request_count(LimitCharge charge) { return charge.is_later_part ? 0 : 1; }

}  // namespace

bool VolumeLimiter::Limit::set_rate(double rate, TimePoint now) {
  const double previous_rate = std::exchange(rate_, rate);
  const double balance = bucket_.get_balance(now);
  const bool was_full = bucket_.is_full(now);
  burst_ = rate > 0 ? std::max(min_burst_, rate * to_seconds(kBurstTime)) : 0;
  bucket_ = {rate, burst_};
  // A full bucket would give each new volume a burst of the pool's limit.
  if (rate > 0 && (!was_full || previous_rate == 0)) bucket_.consume(std::max(0.0, burst_ - balance), now);
  return is_reported_throttled_ && std::abs(rate - previous_rate) > kMinUnstableChange * previous_rate;
}

TimePoint VolumeLimiter::Limit::get_ready_time(TimePoint now) const {
  if (rate_ == 0) return now;
  const double balance = bucket_.get_balance(now);
  return balance >= 0 ? now : now + from_seconds(std::min(-balance / rate_, to_seconds(kMaxSleepTime))) + 1us;
}

bool VolumeLimiter::Limit::consume_tokens(double amount, TimePoint now) {
  if (rate_ == 0) return false;
  bucket_.consume(amount, now);
  unreported_amount_ += amount;
  return unreported_amount_ > burst_ && std::exchange(is_reported_idle_, false);
}

bool VolumeLimiter::Limit::has_spare_tokens(double amount, TimePoint now) const {
  return amount == 0 || has_tokens(amount + kReservedBurstFraction * burst_, now);
}

Duration VolumeLimiter::Limit::get_installment_delay(double amount) const {
  if (rate_ == 0 || amount == 0) return {};
  return from_seconds(std::min(amount / (kSnapshotRateFraction * rate_), to_seconds(kMaxInstallmentDelay))) + 1us;
}

double VolumeLimiter::Limit::consume_installment(double amount, Duration delay, TimePoint now) {
  if (rate_ == 0) return 0;
  const double spare_amount = bucket_.get_balance(now) - kReservedBurstFraction * burst_;
  const double installment =
      std::min(amount, std::max(spare_amount, kSnapshotRateFraction * rate_ * to_seconds(delay)));
  bucket_.consume(installment, now);
  unreported_amount_ += installment;
  return amount - installment;
}

void VolumeLimiter::Limit::cancel_debt(TimePoint now) {
  const double debt = std::max(0.0, -bucket_.get_balance(now));
  bucket_.consume(-debt, now);
  unreported_amount_ = std::max(0.0, unreported_amount_ - debt);
}

// The debt of a large request is reported as it is repaid. Otherwise the manager would make up for it too.
std::optional<proto::RateUsage> VolumeLimiter::Limit::take_usage(TimePoint now) {
  const double balance = bucket_.get_balance(now);
  const double debt = std::max(0.0, -balance);
  const double amount = std::exchange(unreported_amount_, debt) - debt;
  is_reported_throttled_ = balance < burst_ / 2;
  is_reported_idle_ = amount <= 0 && !is_reported_throttled_;
  if (is_reported_idle_) return std::nullopt;
  proto::RateUsage usage;
  usage.set_amount(amount);
  usage.set_is_throttled(is_reported_throttled_);
  return usage;
}

std::optional<Task<>> VolumeLimiter::throttle_request(LimitCharge charge) {
  const TimePoint now = scheduler_.get_time();
  if (waiting_count_ > 0 || !requests_.has_tokens(get_request_count(charge), now) ||
      !bytes_.has_tokens(static_cast<double>(charge.payload_bytes), now))
    return wait_for_tokens(charge);
  charge_request(charge);
  return std::nullopt;
}

std::optional<Task<>> VolumeLimiter::throttle_snapshot_read(LimitCharge charge) {
  const TimePoint now = scheduler_.get_time();
  if (waiting_snapshot_count_ > 0 || !requests_.has_spare_tokens(get_request_count(charge), now) ||
      !bytes_.has_spare_tokens(static_cast<double>(charge.payload_bytes), now))
    return wait_for_installments(charge);
  charge_request(charge);
  return std::nullopt;
}

void VolumeLimiter::charge_request(LimitCharge charge) {
  const TimePoint now = scheduler_.get_time();
  bool needs_report = requests_.consume_tokens(get_request_count(charge), now);
  needs_report |= bytes_.consume_tokens(static_cast<double>(charge.payload_bytes), now);
  if (needs_report) request_report_();
}

Task<> VolumeLimiter::wait_for_tokens(LimitCharge charge) {
  FEDPOOL_COVER("traffic.throttled_request");
  const ScopedIncrement waiting(waiting_count_);
  const Mutex::Guard lock = co_await queue_.lock();
  charge_request(charge);
  // The debt is at most this request's, because snapshots take less than accrues. If cancelled, it transfers nothing.
  const absl::Cleanup cancel_debts = [this] {
    requests_.cancel_debt(scheduler_.get_time());
    bytes_.cancel_debt(scheduler_.get_time());
  };
  for (TimePoint now = scheduler_.get_time();; now = scheduler_.get_time()) {
    const TimePoint ready_time = std::max(requests_.get_ready_time(now), bytes_.get_ready_time(now));
    if (ready_time <= now) co_return;
    if (requests_.needs_report(now) || bytes_.needs_report(now)) request_report_();
    co_await rates_changed_.wait_until(ready_time);
  }
}

// A debt would delay the volume's requests until all tokens of a large read had accrued.
Task<> VolumeLimiter::wait_for_installments(LimitCharge charge) {
  const ScopedIncrement waiting(waiting_snapshot_count_);
  const Mutex::Guard lock = co_await snapshot_queue_.lock();
  double request_count = get_request_count(charge);
  auto byte_count = static_cast<double>(charge.payload_bytes);
  for (Duration delay{};; co_await sleep_for(scheduler_, delay)) {
    const TimePoint now = scheduler_.get_time();
    request_count = requests_.consume_installment(request_count, delay, now);
    byte_count = bytes_.consume_installment(byte_count, delay, now);
    if (request_count == 0 && byte_count == 0) co_return;
    if ((request_count > 0 && !requests_.is_reported_throttled()) ||
        (byte_count > 0 && !bytes_.is_reported_throttled()))
      request_report_();
    delay = std::max(requests_.get_installment_delay(request_count), bytes_.get_installment_delay(byte_count));
  }
}

void VolumeLimiter::take_demand(proto::VolumeDemand& demand) {
  const TimePoint now = scheduler_.get_time();
  if (const auto usage = requests_.take_usage(now)) *demand.mutable_requests() = *usage;
  if (const auto usage = bytes_.take_usage(now)) *demand.mutable_bytes() = *usage;
}

void VolumeLimiter::set_rates(double request_rate, double byte_rate) {
  const TimePoint now = scheduler_.get_time();
  bool is_unstable = requests_.set_rate(request_rate, now);
  is_unstable |= bytes_.set_rate(byte_rate, now);
  if (is_unstable) request_report_();
  rates_changed_.notify_all();
}

}  // namespace fedpool::traffic
