#include "client/volume/admission.h"

#include <fmt/core.h>

#include <algorithm>

#include "shaper/write_cost.h"

namespace fedpool::client {
namespace {

constexpr Duration kMinWriteTimeout = 5s;
// A paced write within the budget follows the writes that have a latency target, and precedes repair.
constexpr Duration kPacedLinkDelay = 100ms;

}  // namespace

Admission::Admission(VolumeRequest& request, uint32_t shard_index, double io_units)
    : request_(request),
      pool_(request.pool),
      shard_index_(shard_index),
      timeout_(request.timeout),
      options_{.io_units = io_units, .trace = &trace_} {
  request.pending.io_units += io_units;
}

std::optional<Task<>> Admission::advance_stage() {
  while (stage_ != Stage::kFinished && status_.ok()) {
    if (std::optional<Task<>> wait = run_stage()) return wait;
  }
  return std::nullopt;
}

std::optional<Task<>> Admission::run_stage() {
  switch (stage_) {
    case Stage::kSession:
      stage_ = Stage::kWriteQuorum;
      session_ = request_.sessions.find_session(shard_index_);
      if (session_ == nullptr) return wait_for_session();
      [[fallthrough]];
    case Stage::kWriteQuorum:
      // A write without a quorum waits outside the budget and the window, where it would delay the requests behind it.
      stage_ = Stage::kBudget;
      if (is_write() && (session_->has_queued_writes() || is_blocked())) return wait_for_write_quorum();
      [[fallthrough]];
    case Stage::kBudget:
      stage_ = Stage::kBulkWindow;
      if (auto ticket = request_.pending.budget.try_admit_request(options_.io_units, is_write(),
                                                                  request_.pending.payload_bytes)) {
        ticket_.emplace(*std::move(ticket));
      } else {
        return wait_for_budget();
      }
      [[fallthrough]];
    case Stage::kBulkWindow:
      stage_ = Stage::kCongestionWindow;
      // The window can also hold a request behind those that wait for a device, which only a scarce link justifies.
      options_.is_paced = ticket_->is_above_budget || (ticket_->is_paced && pool_.get_host_link() != nullptr);
      if ((request_.is_large || options_.is_paced) && !is_blocked()) return wait_for_bulk_window();
      [[fallthrough]];
    case Stage::kCongestionWindow:
      stage_ = Stage::kLink;
      if (pool_.get_congestion_window().is_active() && !permit_ && !is_blocked()) return wait_for_congestion_window();
      [[fallthrough]];
    case Stage::kLink:
      stage_ = Stage::kDeadline;
      if (rpc::HostLink* const link = pool_.get_host_link(); link != nullptr && is_write() && !is_blocked()) {
        const TimePoint deadline = get_link_deadline();
        options_.has_waited_for_link = !link->outgoing.has_turn(deadline);
        if (options_.has_waited_for_link) return link->outgoing.wait_for_turn(deadline);
      }
      [[fallthrough]];
    case Stage::kDeadline:
      stage_ = Stage::kFinished;
      choose_deadline();
      [[fallthrough]];
    case Stage::kFinished:
      return std::nullopt;
  }
}

Task<> Admission::wait_for_session() {
  const traffic::StageScope scope(&trace_, traffic::Stage::kFailover);
  const TimePoint deadline = get_time() + timeout_;
  const Result<ShardSession*> session = co_await request_.sessions.open_session(shard_index_, deadline);
  status_ = session.status();
  session_ = session.value_or(nullptr);
  timeout_ = deadline - get_time();
}

Task<> Admission::wait_for_write_quorum() {
  const traffic::StageScope scope(&trace_, traffic::Stage::kFailover);
  const TimePoint deadline = get_time() + timeout_;
  status_ = co_await session_->queue_for_write_quorum(deadline);
  timeout_ = deadline - get_time();
}

Task<> Admission::wait_for_budget() {
  const traffic::StageScope scope(&trace_, traffic::Stage::kBudget);
  ticket_.emplace(
      co_await request_.pending.budget.admit_request(options_.io_units, is_write(), request_.pending.payload_bytes));
}

Task<> Admission::wait_for_bulk_window() {
  const traffic::StageScope scope(&trace_, traffic::Stage::kLink);
  const double byte_count = options_.io_units * kIoUnitBytes;
  if (is_write()) {
    permit_ = co_await pool_.get_bulk_window(true).acquire_permit(byte_count * pool_.get_layout().target().copies());
  } else {
    permit_ = co_await acquire_read_permit(pool_, session_, byte_count);
  }
}

Task<> Admission::wait_for_congestion_window() {
  const traffic::StageScope scope(&trace_, traffic::Stage::kLink);
  congestion_permit_ = co_await pool_.get_congestion_window().acquire_permit();
}

// A request above the declared size gets more time, so that its pieces do not displace those of smaller requests.
TimePoint Admission::get_link_deadline() const {
  if (ticket_->is_above_budget) return rpc::LinkShaper::kBackground;
  const proto::PoolTarget& target = pool_.get_layout().target();
  const uint64_t size_factor = request_.is_large ? divide_rounding_up(request_.pending.payload_bytes,
                                                                      shaper::get_request_bytes(target.request_bytes()))
                                                 : 1;
  return (ticket_->is_paced ? get_time() + kPacedLinkDelay : request_.pending.start_time) +
         from_seconds(1e-6 * static_cast<double>(target.p99_us()) * static_cast<double>(size_factor));
}

void Admission::choose_deadline() {
  const TimePoint now = get_time();
  std::optional<TimePoint>& pool_outage_time = pool_.get_write_outage_time();
  // Members may answer and store nothing. The time in the queues then counts toward the timeout.
  if (const auto outage_time = is_write() ? session_->find_write_outage(request_.pending.start_time) : std::nullopt) {
    pool_outage_time = pool_outage_time.value_or(*outage_time);
    timeout_ = std::min(timeout_, *outage_time + request_.timeout - now);
    if (session_->has_write_timed_out(now + timeout_)) {
      status_ = absl::DeadlineExceededError(fmt::format("shard {} completes no write", shard_index_));
      return release_queues();
    }
  }
  if (is_blocked()) {
    stage_ = Stage::kWriteQuorum;
    timeout_ = request_.timeout;
    return release_queues();
  }
  // The other shards probably share the cause, but a healthy one must have time to answer.
  if (is_write() && pool_outage_time) {
    const TimePoint deadline = std::max(*pool_outage_time, request_.pending.start_time) + request_.timeout;
    timeout_ = std::min(timeout_, std::max(kMinWriteTimeout, deadline - now));
  }
  options_.deadline = now + timeout_;
  options_.is_above_budget = ticket_->is_above_budget;
  options_.is_above_rate = !request_.pending.is_within_budget();
}

void Admission::release_queues() {
  request_.pending.budget.refund_ticket(*std::move(ticket_));
  ticket_.reset();
  permit_.reset();
  congestion_permit_.reset();
}

Task<std::unique_ptr<BulkWindow::Permit>> acquire_read_permit(PoolSession& pool, const ShardSession* session,
                                                              uint64_t byte_count) {
  std::unique_ptr<BulkWindow::Permit> permit = co_await pool.get_bulk_window(false).acquire_permit(byte_count);
  if (session != nullptr && !session->is_read_quorum_reachable()) permit.reset();
  co_return permit;
}

}  // namespace fedpool::client
