#include "traffic/pool_budget.h"

#include <cmath>

#include "shaper/write_cost.h"

namespace fedpool::traffic {
namespace {

constexpr Duration kBurstTime = 1s;
// The grants serve a larger burst only at the promised rate, so its requests do not count against the p99.
constexpr Duration kTimelyBurstTime = 100ms;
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

std::optional<PoolBudget::Ticket> PoolBudget::try_admit_request(double io_units, bool is_write,
                                                                uint64_t request_bytes) {
  if (!waiting_reads_.empty() || !waiting_writes_.empty()) return std::nullopt;
  return try_admit(compute_cost(io_units, is_write, request_bytes));
}

Task<PoolBudget::Ticket> PoolBudget::admit_request(double io_units, bool is_write, uint64_t request_bytes) {
  const double cost = compute_cost(io_units, is_write, request_bytes);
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
    co_await above_budget_finished_.wait_until(balance_->refill_time.load() - kBurstTime + 1us);
  }
}

void PoolBudget::refund_ticket(Ticket ticket) {
  const Duration cost_time = from_seconds(ticket.spent_units / units_per_second_);
  TimePoint refill_time = balance_->refill_time.load();
  while (!balance_->refill_time.compare_exchange_weak(refill_time, refill_time - cost_time)) {
  }
  above_budget_finished_.notify_all();
}

bool PoolBudget::try_spend_tokens(double cost, TimePoint now) {
  const Duration cost_time = from_seconds(cost / units_per_second_);
  TimePoint refill_time = balance_->refill_time.load();
  if (refill_time > now + kTimelyBurstTime) exceeded_time_ = now;
  while (refill_time < now + kBurstTime) {
    if (balance_->refill_time.compare_exchange_weak(refill_time, std::max(refill_time, now) + cost_time)) return true;
  }
  return false;
}

bool PoolBudget::try_enter_window(double cost, TimePoint now) {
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

std::optional<PoolBudget::Ticket> PoolBudget::try_admit(double cost) {
  const TimePoint now = scheduler_.get_time();
  if (try_spend_tokens(cost, now)) return Ticket{.spent_units = cost};
  if (!try_enter_window(cost, now)) return std::nullopt;
  auto request = std::make_unique<AboveBudgetRequest>(ListHook(), now);
  above_budget_requests_.push_back(*request);
  return Ticket{true, ScopedIncrement(above_budget_units_, &above_budget_finished_, std::ceil(cost)),
                std::move(request)};
}

PoolBudget::WaitingRequest::WaitingRequest(PoolBudget& budget, IntrusiveList<WaitingRequest>& queue)
    : budget(budget), queue(queue), became_first(budget.scheduler_) {
  queue.push_back(*this);
}

PoolBudget::WaitingRequest::~WaitingRequest() {
  unlink();
  budget.queue_advanced_.notify_all();
  if (!queue.empty()) queue.front().became_first.notify_all();
}

}  // namespace fedpool::traffic
