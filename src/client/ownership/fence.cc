#include "client/ownership/fence.h"

#include <fmt/core.h>

#include <map>

#include "base/test_hooks.h"
#include "client/exclusive/writer_claim.h"
#include "client/quorum/quorum_write.h"
#include "replication/epoch.h"
#include "replication/member_calls.h"

namespace fedpool::client {
namespace {

constexpr Duration kHandoverWait = 50ms;
// A member that answers no ping for this long, beyond its overload, is absent and not slow.
constexpr Duration kSilentMemberTimeout = 200ms;
constexpr Duration kRecordPollInterval = 20ms;

// Returns the member's answer, and records its progress.
template <typename Request>
Task<Result<typename Request::Response>> call_member(const Ownership& ownership, size_t index, const Request& request) {
  const ShardRoute& route = ownership.get_route();
  const TimePoint start_time = ownership.get_runtime().get_time();
  auto response = co_await route.call_member(ownership.get_state().gateway.endpoint, index, request);
  if (response.ok()) {
    route.get_channel(index).record_reply();
    route.get_channel(index).record_progress(ownership.get_runtime().get_time() - start_time);
  }
  co_return response;
}

// Waits for the pending calls until `is_done()` or the timeout. A new round would abandon the calls to slow members, so
// the others among `get_missing()` are called again meanwhile.
Task<> wait_for_slow_members(Ownership& ownership, replication::MemberCalls& calls, std::function<bool()> is_done,
                             std::function<MemberSet()> get_missing) {
  Runtime& runtime = ownership.get_runtime();
  const TimePoint start_time = runtime.get_time();
  ShardLocator& locator = ownership.get_state().locator;
  while (true) {
    co_await calls.wait_until(is_done, runtime.get_time() + kTimeoutPollInterval);
    if (is_done() || calls.get_pending().none() || ownership.get_route().has_timed_out(start_time + kProgressTimeout)) {
      co_return;
    }
    locator.maybe_search_config(get_missing() & ~calls.get_pending(), runtime.get_time() - start_time);
    calls.start_calls(get_missing());
  }
}

proto::FenceRequest make_fence_request(const Ownership& ownership) {
  const OwnerState& state = ownership.get_state();
  proto::FenceRequest request;
  *request.mutable_config() = ownership.get_route().get_config();
  request.set_volume_id(to_number(state.volume_id));
  request.set_epoch(ownership.get_epoch());
  request.set_owner_id(state.owner_id);
  request.set_gateway_id(state.gateway.gateway_id);
  request.set_read_only_members(ownership.get_route().get_relocations().read_only.to_ulong());
  request.set_registers_writers(ownership.registers_writers());
  *request.mutable_resumptions() = state.resumptions;
  if (state.claim != nullptr) *request.mutable_writer() = state.claim->get_record();
  return request;
}

proto::SealRequest make_seal_request(const Ownership& ownership, const replication::CommitState& commit_state) {
  proto::SealRequest request;
  request.set_volume_id(to_number(ownership.get_state().volume_id));
  request.set_epoch(ownership.get_epoch());
  *request.mutable_commit_state() = commit_state.to_message();
  return request;
}

class FenceRound {
 public:
  FenceRound(Ownership& ownership, FenceOptions options)
      : ownership_(ownership), state_(ownership.get_state()), route_(ownership.get_route()), options_(options) {
    request_.set_wait_ms(ownership.get_runtime().get_random().add_jitter(kHandoverWait) / 1ms);
    request_.set_is_forced(options.is_forced);
    result_.tails.resize(route_.get_members().size());
  }

  Task<FenceResult> run_round() {
    Runtime& runtime = ownership_.get_runtime();
    const std::vector<VersionRange> sent_seals = state_.commit_state.get_seals();
    const TimePoint start_time = runtime.get_time();
    replication::MemberCalls calls(runtime, route_.get_all(), [this](size_t index) { return fence_member(index); });
    const auto has_quorum = [&] { return route_.is_read_quorum(result_.granted, result_.current); };
    const auto is_decided = [&] { return ownership_.has_ended() || has_quorum() || !route_.is_majority(~taken_); };
    co_await calls.wait_until(is_decided, start_time + options_.retry_delay);
    // A refusal needs a new round, which may be forced or propose another epoch.
    const auto needs_no_slow_member = [&, slow = calls.get_pending()] {
      const MemberSet awaited = slow & calls.get_pending() & ~route_.find_unreachable(kSilentMemberTimeout);
      return is_decided() || has_refusal_ || !route_.is_majority(result_.granted | awaited) || awaited.none();
    };
    if (!is_decided()) {
      co_await wait_for_slow_members(ownership_, calls, needs_no_slow_member,
                                     [&] { return route_.get_all() & ~(result_.granted & result_.current); });
    }
    if (has_quorum()) {
      // With an answer from every member, no seal is necessary.
      const Duration delay =
          state_.gateway.endpoint.get_round_trip().extend_delay(ownership_.get_hedge_policy().get_hedge_delay(), 2);
      const MemberSet unresponsive = route_.find_unresponsive(delay);
      co_await calls.wait_until([&] { return ownership_.has_ended() || (calls.get_pending() & ~unresponsive).none(); },
                                runtime.get_time() + delay);
    }
    for (const size_t index : MemberIndices(calls.get_pending())) {
      route_.get_channel(index).maybe_ping();
      ownership_.set_stalled(index, true);
    }
    result_.has_quorum = has_quorum() && !ownership_.has_ended();
    result_.has_all_void_versions = sent_seals == state_.commit_state.get_seals();
    MemberSet informed;
    for (const auto& [index, commit_state] : stored_states_)
      informed[index] = commit_state.has_same_exceptions(state_.commit_state);
    ownership_.set_informed_members(informed);
    if (result_.granted == route_.get_all() && route_.is_majority(marked_) && written_epoch_ < marked_epoch_) {
      ownership_.set_unmarked_writer(unmarked_state_.get_last_writer());
    }
    co_return std::move(result_);
  }

 private:
  Task<> fence_member(size_t index) {
    ExtentList tail;
    bool is_current = false;
    proto::FenceRequest request = request_;
    while (true) {
      *request.mutable_commit_state() = state_.commit_state.to_message();
      const auto response = co_await call_member(ownership_, index, request);
      if (absl::IsNotFound(response.status())) ownership_.record_deletion(index);
      if (!response.ok()) co_return ownership_.set_current(index, false);
      if (state_.claim != nullptr && response->has_writer()) state_.claim->merge_record(response->writer());
      if (replication::merge_resumptions(state_.resumptions, response->resumptions(), route_)) {
        // A member may have seen this epoch without the new entry, so it is not proposed again.
        state_.highest_epoch = std::max(state_.highest_epoch, ownership_.get_epoch());
        ownership_.end_epoch();
      }
      if (!response->is_granted()) co_return handle_refusal(index, *response);
      if (state_.resumption_tokens.update_token(route_.get_grant_id(index), response->resumption_token())) {
        co_return ownership_.end_epoch();
      }
      const std::optional<ExtentList> page = replication::decode_extents(to_bytes(response->tail()));
      if (!page) co_return;
      state_.commit_state.merge(response->commit_state());
      if (tail.empty() && !response->has_unstored_exceptions()) stored_states_[index].merge(response->commit_state());
      result_.has_control_block |= response->has_control_block();
      ownership_.get_members_without_snapshot_space()[index] = response->lacks_snapshot_space();
      if (tail.empty()) merge_fence_marks(index, *response);
      result_.owner_start_epochs[index] = response->owner_start_epoch();
      if (tail.empty()) is_current = response->is_current();
      tail.insert(tail.end(), page->begin(), page->end());
      if (page->size() < replication::kMaxListedExtents) break;
      request.set_first_tail_block(tail.back().blocks.end);
    }
    ownership_.set_current(index, is_current);
    result_.current[index] = is_current;
    result_.granted.set(index);
    result_.tails[index] = std::move(tail);
  }

  void merge_fence_marks(size_t index, const proto::FenceRequest::Response& response) {
    written_epoch_ = std::max(written_epoch_, response.written_epoch());
    if (response.marked_epoch() == 0) return;
    marked_.set(index);
    marked_epoch_ = std::min(marked_epoch_, response.marked_epoch());
    unmarked_state_.merge(response.unmarked_state());
  }

  void handle_refusal(size_t index, const proto::FenceRequest::Response& response) {
    if (response.has_newer_config()) return state_.locator.apply_config(response.newer_config());
    FEDPOOL_COVER("client.fence_refused");
    has_refusal_ = true;
    state_.highest_epoch = std::max(state_.highest_epoch, response.epoch());
    if (response.epoch() > ownership_.get_epoch()) ownership_.end_epoch();
    if (response.epoch() < ownership_.get_epoch()) result_.is_blocked = true;
    if (response.owner_gateway_id() != 0) result_.owner_gateway_id = response.owner_gateway_id();
    taken_[index] = response.epoch() == ownership_.get_epoch();
  }

  Ownership& ownership_;
  OwnerState& state_;
  const ShardRoute& route_;
  FenceOptions options_;
  proto::FenceRequest request_ = make_fence_request(ownership_);
  bool has_refusal_ = false;
  // See proto::FenceRequest::Response.
  uint64_t written_epoch_ = 0;
  MemberSet marked_;
  uint64_t marked_epoch_ = UINT64_MAX;
  replication::CommitState unmarked_state_;
  MemberSet taken_;                                           // Has granted the same epoch to another gateway.
  std::map<size_t, replication::CommitState> stored_states_;  // By member index.
  FenceResult result_;
};

}  // namespace

Task<FenceResult> fence_members(Ownership& ownership, FenceOptions options) {
  co_return co_await FenceRound(ownership, options).run_round();
}

// Unlike a SealRequest, a repeated fence needs no metadata space.
Task<bool> send_commit_state(Ownership& ownership, size_t member_index) {
  const OwnerState& state = ownership.get_state();
  proto::FenceRequest request = make_fence_request(ownership);
  *request.mutable_commit_state() = state.commit_state.to_message();
  request.set_first_tail_block(kAllBlocks.end - 1);
  const auto response = co_await call_member(ownership, member_index, request);
  co_return response.ok() && response->is_granted();
}

Task<Status> seal_members(Ownership& ownership, const replication::CommitState& commit_state,
                          uint64_t first_released_block) {
  OwnerState& state = ownership.get_state();
  const ShardRoute& route = ownership.get_route();
  proto::SealRequest request = make_seal_request(ownership, commit_state);
  request.set_first_released_block(first_released_block);
  proto::SealRequest sync_request = request;
  sync_request.set_syncs_host_record(!FEDPOOL_PLANTED_BUG("seal_without_host_record"));
  MemberSet sealed;
  MemberSet recorded;
  MemberSet failed;
  MemberSet full;
  // Without a write quorum, the seal survives an old disk only if that disk is detected.
  const auto is_stored = [&] { return route.is_write_quorum(sealed) || route.is_majority(recorded); };
  const auto expects_write_quorum = [&] {
    const MemberSet unavailable = failed | ownership.get_stalled_members() | route.find_unresponsive(kStallTime);
    return route.is_write_quorum(sealed | ~unavailable);
  };
  Runtime& runtime = ownership.get_runtime();
  const TimePoint sync_time =
      runtime.get_time() + route.get_round_trip().extend_delay(kStallTime, rpc::kHedgeRoundTripCount);
  Condition member_replied(runtime);
  replication::MemberCalls calls(runtime, route.get_all(), [&](size_t index) -> Task<> {
    Status status = (co_await call_member(ownership, index, request)).status();
    sealed[index] = sealed[index] || status.ok();
    failed[index] = !status.ok();
    full[index] = absl::IsResourceExhausted(status);
    member_replied.notify_all();
    while (status.ok() && !is_stored() && expects_write_quorum() && runtime.get_time() < sync_time) {
      co_await member_replied.wait_until(sync_time);
    }
    if (status.ok() && !is_stored()) {
      status = (co_await call_member(ownership, index, sync_request)).status();
      recorded[index] = status.ok();
    }
    if (absl::IsFailedPrecondition(status)) ownership.end_epoch();
  });
  const auto lacks_space = [&] {
    const MemberSet expected = calls.get_pending() & ~ownership.get_stalled_members();
    return !route.is_majority(sealed | expected) && route.is_majority(sealed | full);
  };
  co_await wait_for_slow_members(
      ownership, calls, [&] { return ownership.has_ended() || is_stored() || lacks_space(); },
      [&] { return route.get_all() & ~(recorded | full); });
  if (is_stored()) {
    state.commit_state.merge(request.commit_state());
    ownership.set_informed_members(sealed);
    co_return absl::OkStatus();
  }
  if (lacks_space())
    co_return absl::ResourceExhaustedError(fmt::format("{} members have no space for the seal", full.count()));
  co_return absl::UnavailableError(fmt::format("only {} members stored the seal", sealed.count()));
}

Task<Status> store_last_writer(Ownership& ownership, const replication::LastWriter& record, TimePoint deadline) {
  Runtime& runtime = ownership.get_runtime();
  const ShardRoute& route = ownership.get_route();
  ShardLocator& locator = ownership.get_state().locator;
  const TimePoint start_time = runtime.get_time();
  proto::SealRequest request = make_seal_request(ownership, {});
  *request.mutable_commit_state() = replication::make_last_writer_message(record);
  MemberSet stored;
  MemberSet failed;
  MemberSet full;
  Ownership::Wakeup changed(ownership);
  replication::MemberCalls calls(runtime, {}, [&](size_t index) -> Task<> {
    const Status status = (co_await call_member(ownership, index, request)).status();
    stored[index] = status.ok();
    failed[index] = !status.ok();
    full[index] = absl::IsResourceExhausted(status);
    if (absl::IsNotFound(status)) ownership.record_deletion(index);
    if (absl::IsFailedPrecondition(status)) ownership.end_epoch();
    changed.notify_all();
  });
  for (TimePoint retry_time = start_time; !route.is_write_quorum(stored); co_await changed.wait_until(retry_time)) {
    if (ownership.has_ended()) co_return make_epoch_ended_error();
    if (route.has_timed_out(deadline, /*needs_write_quorum=*/true)) {
      if (!route.is_write_quorum(stored | full)) co_return make_write_quorum_error(route);
      co_return absl::ResourceExhaustedError(fmt::format("{} members of shard {} have no free metadata space",
                                                         full.count(), route.get_config().shard_index()));
    }
    const TimePoint now = runtime.get_time();
    if (now < retry_time) continue;
    if (now > start_time) {
      for (const size_t index : MemberIndices(calls.get_pending())) route.get_channel(index).maybe_ping();
      if (locator.is_stalled(now - start_time)) locator.handle_stalled_write(failed, now - start_time);
    }
    retry_time = now + std::clamp(now - start_time, kRecordPollInterval, kTimeoutPollInterval);
    calls.start_calls(route.get_all() & ~route.get_former_members() & ~stored);
  }
  co_return absl::OkStatus();
}

Task<> inform_members(Ownership& ownership) {
  replication::MemberCalls calls(ownership.get_runtime(), {}, [&](size_t index) -> Task<> {
    const proto::SealRequest request = make_seal_request(ownership, ownership.get_state().commit_state);
    if ((co_await call_member(ownership, index, request)).ok())
      ownership.set_informed_members((~ownership.get_uninformed_members()).set(index));
  });
  while (!ownership.has_ended()) {
    calls.start_calls(ownership.get_uninformed_members() & ~ownership.get_stalled_members());
    co_await ownership.get_uninformed_reply_condition().wait();
  }
}

}  // namespace fedpool::client
