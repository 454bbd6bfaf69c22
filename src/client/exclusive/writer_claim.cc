#include "client/exclusive/writer_claim.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

using Request = proto::ChangeWriterRequest;

// The source of a live migration yields about when the destination starts to write.
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kMinClaimInterval = 10ms;
constexpr Duration kMaxClaimInterval = 500ms;
constexpr Duration kYieldTimeout = 10s;
constexpr Duration kYieldRetryDelay = 1s;

}  // namespace

void WriterClaim::merge_record(const proto::WriterRecord& reported) {
  replication::merge_writer_record(record_, reported);
  rollback_gate_.record_rollback(record_.rollback());
  has_written_ &= record_.has_holder();
}

Task<Status> WriterClaim::acquire_volume(TimePoint deadline) {
  const Mutex::Guard lock = co_await claim_queue_.lock();
  Status status = absl::UnavailableError("the pool's manager does not answer");
  for (Duration interval = kMinClaimInterval; !may_write(); interval = std::min(2 * interval, kMaxClaimInterval)) {
    // Another host may have written since, so the client's caches are outdated.
    if (has_written_ && !FEDPOOL_PLANTED_BUG("exclusive.claim_after_loss")) {
      co_return absl::PermissionDeniedError(
          fmt::format("gateway {} has lost the exclusive volume{}; stop its clients on this host", gateway_name_,
                      record_.holder().empty() ? "" : " to gateway " + record_.holder()));
    }
    if (runtime_.get_time() >= deadline) {
      co_return absl::DeadlineExceededError(fmt::format(
          "cannot claim the exclusive volume{}: {}",
          record_.holder().empty() ? "" : ", which gateway " + record_.holder() + " held last", get_message(status)));
    }
    status = co_await call_manager(Request::CLAIM, deadline - runtime_.get_time());
    if (status.ok()) {
      FEDPOOL_COVER("exclusive.claimed");
      may_have_yielded_ = false;
      refusal_time_.reset();
      if (may_write()) break;
    }
    if (absl::IsPermissionDenied(status) || absl::IsNotFound(status)) co_return status;
    if (absl::IsAlreadyExists(status)) {
      refusal_time_ = refusal_time_.value_or(runtime_.get_time());
      if (runtime_.get_time() >= *refusal_time_ + kHandoverTimeout)
        co_return absl::PermissionDeniedError(status.message());
    }
    co_await sleep_for(runtime_, interval);
  }
  co_return absl::OkStatus();
}

void WriterClaim::add_writer() {
  ++writer_count_;
  refusal_time_.reset();
  yield_.cancel_all();
}

void WriterClaim::remove_writer(bool has_finished) {
  if (--writer_count_ > 0 || !has_finished) return;
  has_written_ = false;
  if (record_.has_holder()) yield_.spawn(yield_volume());
}

// The QUERY keeps the volume writable for the next client on this host while no manager answers.
Task<> WriterClaim::yield_volume() {
  for (;; co_await sleep_for(runtime_, kYieldRetryDelay)) {
    Status status = co_await call_manager(Request::QUERY, kYieldTimeout);
    if (status.ok() && record_.holder() == gateway_name_) {
      FEDPOOL_COVER("exclusive.yielded");
      may_have_yielded_ = true;
      status = co_await call_manager(Request::YIELD, kYieldTimeout);
    }
    if (status.ok() || absl::IsNotFound(status) || pool_.is_unlisted()) co_return;
  }
}

Task<Status> WriterClaim::call_manager(Request::Action action, Duration timeout) {
  const proto::PoolLayout& layout = pool_.get_layout();
  const std::vector<proto::ServerRef> voters(layout.voters().begin(), layout.voters().end());
  if (!manager_) manager_.emplace(runtime_, pool_.get_endpoint(), consensus::GroupId{layout.pool_id()}, voters);
  manager_->add_voters(voters);
  Request request;
  request.set_pool_id(layout.pool_id());
  request.set_volume_id(to_number(volume_id_));
  request.set_action(action);
  request.set_known_revision(record_.revision());
  const Result<Request::Response> response = co_await manager_->call_leader(std::move(request), timeout);
  if (response.ok()) merge_record(response->writer());
  if (absl::IsUnavailable(response.status())) pool_.request_layout();  // The voters may have changed.
  co_return response.status();
}

}  // namespace fedpool::client
