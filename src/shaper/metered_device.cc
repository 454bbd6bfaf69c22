#include "shaper/metered_device.h"

#include <cmath>

#include "runtime/condition.h"

#include "base/exp.h"
namespace fedpool::shaper {
namespace {

constexpr Duration kStallTimeout = 5s;
// Bounds how long work that the device has already finished delays background requests.
constexpr Duration kMaxDeclaredBacklog = 10ms;
constexpr double kFasterThroughputRatio = 1.3;
constexpr double kUtilizationSeconds = 0.4;
// The mean number of overdue operations that counts as full utilization.
constexpr double kSaturatingLateCount = 2;
constexpr Duration kMaxExcessLatency = 20ms;
constexpr int kExcessLatencyGain = 8;
constexpr double kMaxSlowdown = 100;
// An operation is late if it takes kSlowRatio times the sum of its declared latency, kLatencyTolerance and the
// scheduling delay. A period is slow if most are late: a throttled device still serves the first operation after a
// pause at once.
constexpr double kSlowOperationFraction = 0.7;
constexpr double kSlowRatio = 3;
constexpr Duration kLatencyTolerance = 300us;
constexpr Duration kSlowTimeLimit = 5s;
constexpr Duration kProbeInterval = 500ms;
// A probe of one block would show the latency, but not the throughput.
constexpr Duration kProbeServiceTime = 2ms;

}  // namespace

// Accounts for one operation from its submission to its completion or cancellation.
class MeteredDevice::Operation {
 public:
  // `byte_count` is 0 for a sync, which has no declared cost.
  Operation(MeteredDevice& meter, uint64_t byte_count, Duration& latest_latency)
      : meter_(meter),
        latest_latency_(latest_latency),
        start_time_(meter.scheduler_.get_time()),
        queued_time_(meter.pending_time_) {
    if (meter_.pending_count_++ == 0) meter_.progress_time_ = start_time_;
    if (byte_count == 0) return;
    service_time_ = meter_.profile_.get_service_time(byte_count);
    meter_.pending_time_ += service_time_;
    meter_.declared_idle_time_ = std::max(meter_.declared_idle_time_, start_time_) + service_time_;
    ++meter_.counters_.operation_count;
    meter_.counters_.io_units += count_io_units(byte_count);
    meter_.counters_.busy_time += service_time_;
  }
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;

  ~Operation() {
    const TimePoint now = meter_.scheduler_.get_time();
    --meter_.pending_count_;
    meter_.progress_time_ = now;
    latest_latency_ = now - start_time_;
    if (service_time_ == Duration::zero()) return;
    meter_.pending_time_ -= service_time_;
    meter_.declared_idle_time_ = std::min(meter_.declared_idle_time_, now + meter_.pending_time_ + kMaxDeclaredBacklog);
    meter_.record_latency(now - start_time_, service_time_, queued_time_);
    if (now - meter_.period_start_ >= kMeasurementPeriod) meter_.finish_period(now);
    meter_.on_completion_();
  }

 private:
  MeteredDevice& meter_;
  Duration& latest_latency_;
  TimePoint start_time_;
  Duration queued_time_;
  Duration service_time_{};
};

MeteredDevice::MeteredDevice(Scheduler& scheduler, Device& device, const DeviceProfile& profile,
                             std::function<void()> on_completion)
    : scheduler_(scheduler),
      device_(device),
      profile_(profile),
      on_completion_(std::move(on_completion)),
      period_start_(scheduler.get_time()),
      period_min_slowdown_(kMaxSlowdown),
      probe_timer_(scheduler, [this] {
        if (probes_.is_empty()) probes_.spawn(probe_while_slow());
      }) {}

Task<Result<Buffer>> MeteredDevice::read(uint64_t offset, size_t length) {
  if (ex::tracing && EXP(DEV, 0) && profile_.iops <= 1000) fmt::print("DEV {} t={:.1f} R {} off={} pend={:.1f}\n", (void*)this, ex::now_ms(), length / 1024, offset / 4096, to_seconds(pending_time_) * 1000);
  const Operation operation(*this, length, counters_.latest_read_latency);
  co_return co_await device_.read(offset, length);
}

Task<Status> MeteredDevice::write(uint64_t offset, Buffer data, Durability durability) {
  if (ex::tracing && EXP(DEV, 0) && profile_.iops <= 1000) fmt::print("DEV {} t={:.1f} W {} off={} pend={:.1f}\n", (void*)this, ex::now_ms(), data.size() / 1024, offset / 4096, to_seconds(pending_time_) * 1000);
  const Operation operation(*this, data.size(), counters_.latest_write_latency);
  co_return co_await device_.write(offset, std::move(data), durability);
}

Task<Status> MeteredDevice::sync() {
  const Operation operation(*this, 0, counters_.latest_write_latency);
  co_return co_await device_.sync();
}

Duration MeteredDevice::get_idle_latency() const { return profile_.latency + excess_latency_; }

Duration MeteredDevice::get_stall_time() const {
  return pending_count_ > 0 ? scheduler_.get_time() - progress_time_ : Duration::zero();
}

DeviceHealth MeteredDevice::get_health() const {
  return {.slowdown = slowdown_,
          .is_slow = is_slow_,
          .is_stalled = get_stall_time() > kStallTimeout,
          .declared_iops = profile_.iops,
          .stall_duration = get_stall_time()};
}

void MeteredDevice::record_latency(Duration latency, Duration service_time, Duration queued_time) {
  const Duration declared_latency = std::max(profile_.latency, queued_time + service_time);
  const double ratio = std::min(kMaxSlowdown, to_seconds(latency) / to_seconds(declared_latency));
  recent_slowdown_ = std::lerp(recent_slowdown_, ratio, 1.0 / 16);
  const Duration excess = std::clamp(latency - declared_latency, Duration::zero(), kMaxExcessLatency);
  // The estimate rises while operations are late, until a deeper queue explains their latency.
  excess_latency_ =
      std::min(kMaxExcessLatency,
               excess_latency_ + (kExcessLatencyGain * std::min(excess, declared_latency) - excess_latency_) / 64);
  period_excess_time_ += excess;
  period_service_time_ += service_time;
  period_min_slowdown_ =
      std::min(period_min_slowdown_, to_seconds(latency) / to_seconds(declared_latency + kLatencyTolerance));
  ++period_operation_count_;
  const Duration scheduling_delay = std::max(scheduler_.get_scheduling_delay(), scheduler_.get_latest_lateness());
  if (latency > kSlowRatio * (declared_latency + kLatencyTolerance + scheduling_delay)) {
    ++period_late_count_;
  }
}

Task<> MeteredDevice::probe_while_slow() {
  uint64_t probe_bytes = kBlockBytes;
  while (profile_.get_service_time(probe_bytes) < kProbeServiceTime && probe_bytes < kMiB) probe_bytes *= 2;
  while (is_slow_) {
    co_await sleep_for(scheduler_, kProbeInterval);
    (co_await read(0, probe_bytes)).IgnoreError();
  }
}

void MeteredDevice::update_slow_state(TimePoint now) {
  const bool is_period_slow =
      std::exchange(period_late_count_, 0) > kSlowOperationFraction * std::exchange(period_operation_count_, 0);
  const Duration change = is_period_slow ? std::min(now - period_start_, 2 * kMeasurementPeriod) : -kMeasurementPeriod;
  slow_time_ = std::clamp(slow_time_ + change, Duration::zero(), kSlowTimeLimit);
  if (slow_time_ == kSlowTimeLimit) is_slow_ = true;
  if (slow_time_ == Duration::zero()) is_slow_ = false;
  if (is_slow_) probe_timer_.post();
}

void MeteredDevice::finish_period(TimePoint now) {
  const double period_seconds = to_seconds(now - period_start_);
  const double utilization = to_seconds(period_service_time_) / period_seconds;
  is_faster_than_declared_ = utilization > kFasterThroughputRatio;
  utilization_ = std::lerp(
      utilization_, std::max(utilization, to_seconds(period_excess_time_) / period_seconds / kSaturatingLateCount),
      std::min(1.0, period_seconds / kUtilizationSeconds));
  sustained_slowdown_ = period_min_slowdown_;
  slowdown_ = std::lerp(slowdown_, period_min_slowdown_, 1.0 / 16);
  update_slow_state(now);
  period_start_ = now;
  period_service_time_ = {};
  period_excess_time_ = {};
  period_min_slowdown_ = kMaxSlowdown;
}

}  // namespace fedpool::shaper
