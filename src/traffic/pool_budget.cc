#include "traffic/pool_budget.h"

#include <cmath>

#include "shaper/write_cost.h"

namespace fedpool::traffic {
namespace {

constexpr Duration kBurstTime = 1s;
// The grants serve a larger burst only at the promised rate, so its requests do not count against the p99.
constexpr Duration kTimelyBurstTime = 100ms;
// Random arrivals at the promised rate may exceed that too, but rarely the peak rate, which is this multiple of it.
constexpr double kPeakRateFactor = 2;
constexpr Duration kPeakBurstTime = 50ms;
// A small part of the budget has a burst of at least this many requests, which absorbs random arrivals.
constexpr double kExtraBurstCount = 4;
// The window of requests above the budget is halved when one of them is older than kMaxAboveBudgetAge, which shows that
// a device has no idle time. A long queue there would hold block locks until the pool's other requests time out.
constexpr double kMinWindowUnits = 4;
constexpr double kMaxWindowUnits = 4096;
constexpr Duration kMaxAboveBudgetAge = 100ms;
constexpr double kWindowGrowthPerUnit = 0.1;

}  // namespace

void PoolBudget::set_target(const proto::PoolTarget& target) {
  target_ = target;
  set_write_surcharge(write_surcharge_);
}

void PoolBudget::set_write_surcharge(double write_surcharge) {
  if (shaper::is_valid_surcharge(write_surcharge)) write_surcharge_ = write_surcharge;
  units_per_second_ = std::max(1.0, shaper::compute_target_iops(target_, write_surcharge_));
}

double PoolBudget::compute_cost(double io_units, bool is_write, uint64_t request_bytes) const {
  if (!is_write) return io_units;
  return io_units * target_.copies() * shaper::get_write_cost(write_surcharge_, std::max(kBlockBytes, request_bytes));
}

std::optional<VolumeBudget::Ticket> VolumeBudget::try_admit_request(double io_units, bool is_write,
                                                                    uint64_t request_bytes) {
  if (!waiting_reads_.empty() || !waiting_writes_.empty()) return std::nullopt;
  return try_admit(pool_.compute_cost(io_units, is_write, request_bytes));
}

Task<VolumeBudget::Ticket> VolumeBudget::admit_request(double io_units, bool is_write, uint64_t request_bytes) {
  const double cost = pool_.compute_cost(io_units, is_write, request_bytes);
  IntrusiveList<WaitingRequest>& queue = is_write ? waiting_writes_ : waiting_reads_;
  const IntrusiveList<WaitingRequest>& other_queue = is_write ? waiting_reads_ : waiting_writes_;
  WaitingRequest request(*this, queue);
  while (&queue.front() != &request) co_await request.became_first.wait();
  while (true) {
    while (!other_queue.empty() && (is_write ? write_lead_units_ > 0 : write_lead_units_ < 0)) {
      co_await queue_advanced_.wait();
    }
    if (std::optional<Ticket> ticket = try_admit(cost)) {
      write_lead_units_ = other_queue.empty() ? 0 : write_lead_units_ + (is_write ? cost : -cost);
      co_return *std::move(ticket);
    }
    co_await capacity_freed_.wait_until(get_refill_time() - kBurstTime + 1us);
  }
}

void VolumeBudget::refund_ticket(Ticket ticket) {
  admitted_units_ -= ticket.cost;
  refill_time_ -= ticket.volume_time;
  std::atomic<TimePoint>& pool_refill_time = pool_.get_balance().refill_time;
  TimePoint refill_time = pool_refill_time.load();
  while (!pool_refill_time.compare_exchange_weak(refill_time, refill_time - ticket.pool_time)) {
  }
  capacity_freed_.notify_all();
}

void VolumeBudget::record_outcome(bool is_late) {
  ++within_budget_count_;
  late_count_ += is_late;
}

void VolumeBudget::take_demand(proto::VolumeDemand& demand) {
  const double units = std::exchange(admitted_units_, 0);
  const bool is_throttled =
      std::exchange(was_bucket_empty_, false) || !waiting_reads_.empty() || !waiting_writes_.empty();
  set_active(units > 0 || is_throttled);
  if (is_active_) {
    demand.mutable_budget()->set_amount(std::max(0.0, units));
    demand.mutable_budget()->set_is_throttled(is_throttled);
  }
  demand.set_within_budget_count(std::exchange(within_budget_count_, 0));
  demand.set_late_count(std::exchange(late_count_, 0));
}

void VolumeBudget::set_share(double units_per_second) {
  const double previous_rate = get_volume_rate();
  if (std::exchange(share_, units_per_second) == share_) return;
  // A higher rate also repays the present debt sooner.
  const TimePoint now = scheduler_.get_time();
  if (refill_time_ > now)
    refill_time_ =
        now + from_seconds(to_seconds(refill_time_ - now) * std::min(1.0, previous_rate / get_volume_rate()));
  capacity_freed_.notify_all();
}

void VolumeBudget::set_active(bool is_active) {
  if (std::exchange(is_active_, is_active) != is_active) pool_.get_balance().active_volume_count += is_active ? 1 : -1;
}

double VolumeBudget::get_volume_rate() const {
  if (share_ > 0) return share_;
  return pool_.get_units_per_second() / std::max<size_t>(1, pool_.get_balance().active_volume_count);
}

TimePoint VolumeBudget::get_volume_refill_time() const {
  const double rate = get_volume_rate();
  const double extra_seconds = kExtraBurstCount * pool_.compute_cost(1, /*is_write=*/true, kIoUnitBytes) *
                               (1 / rate - 1 / pool_.get_units_per_second());
  return refill_time_ - from_seconds(std::max(0.0, extra_seconds));
}

TimePoint VolumeBudget::get_refill_time() const {
  const TimePoint refill_time = get_volume_refill_time();
  return share_ > 0 ? refill_time : std::min(refill_time, pool_.get_balance().refill_time.load());
}

// A bucket is charged even if the other one has admitted the request, up to a bounded debt.
VolumeBudget::Ticket VolumeBudget::spend_tokens(double cost, TimePoint now) {
  Ticket ticket{.cost = cost};
  ticket.is_paced = (!try_spend_peak_tokens(cost, now) && exceeded_time_ == now) || above_budget_units_ > 0;
  if (get_volume_refill_time() < now + 2 * kBurstTime) {
    ticket.volume_time = from_seconds(cost / get_volume_rate());
    refill_time_ = std::max(refill_time_, now) + ticket.volume_time;
  }
  const Duration pool_time = from_seconds(cost / pool_.get_units_per_second());
  std::atomic<TimePoint>& pool_refill_time = pool_.get_balance().refill_time;
  for (TimePoint refill_time = pool_refill_time.load(); refill_time < now + 2 * kBurstTime;) {
    if (!pool_refill_time.compare_exchange_weak(refill_time, std::max(refill_time, now) + pool_time)) continue;
    ticket.pool_time = pool_time;
    break;
  }
  return ticket;
}

bool VolumeBudget::try_spend_peak_tokens(double cost, TimePoint now) {
  if (peak_refill_time_ > now + kPeakBurstTime) return false;
  peak_refill_time_ =
      std::max(peak_refill_time_, now) + from_seconds(cost / (kPeakRateFactor * pool_.get_units_per_second()));
  return true;
}

bool VolumeBudget::try_enter_window(double cost, TimePoint now) {
  if (!above_budget_requests_.empty() && now - above_budget_requests_.front().start_time > kMaxAboveBudgetAge) {
    if (now >= next_reduction_time_) {
      window_units_ = std::max(kMinWindowUnits, std::min<double>(window_units_, above_budget_units_) / 2);
      next_reduction_time_ = now + kMaxAboveBudgetAge;
    }
    return false;
  }
  if (above_budget_units_ >= window_units_) return false;
  if (2 * (above_budget_units_ + cost) > window_units_) {
    window_units_ = std::min(kMaxWindowUnits, window_units_ + kWindowGrowthPerUnit * cost);
  }
  return true;
}

std::optional<VolumeBudget::Ticket> VolumeBudget::try_admit(double cost) {
  const TimePoint now = scheduler_.get_time();
  set_active(true);
  const TimePoint refill_time = get_refill_time();
  if (refill_time > now + kTimelyBurstTime) exceeded_time_ = now;
  const bool is_within_budget = refill_time < now + kBurstTime;
  was_bucket_empty_ |= !is_within_budget;
  if (!is_within_budget && !try_enter_window(cost, now)) return std::nullopt;
  admitted_units_ += cost;
  if (is_within_budget) return spend_tokens(cost, now);
  auto request = std::make_unique<AboveBudgetRequest>(ListHook(), now);
  above_budget_requests_.push_back(*request);
  return Ticket{true, ScopedIncrement(above_budget_units_, &capacity_freed_, std::ceil(cost)), std::move(request),
                cost};
}

VolumeBudget::WaitingRequest::WaitingRequest(VolumeBudget& budget, IntrusiveList<WaitingRequest>& queue)
    : budget(budget), queue(queue), became_first(budget.scheduler_) {
  queue.push_back(*this);
}

VolumeBudget::WaitingRequest::~WaitingRequest() {
  unlink();
  budget.queue_advanced_.notify_all();
  if (!queue.empty()) queue.front().became_first.notify_all();
}

}  // namespace fedpool::traffic
