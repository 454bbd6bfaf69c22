#include "client/ownership/epoch_controller.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"
#include "base/log.h"
#include "base/test_hooks.h"

namespace fedpool::client {
namespace {

constexpr Duration kMinFenceDelay = 100ms;
constexpr Duration kMaxFenceDelay = 2s;
constexpr int kFenceRoundTripCount = 8;
constexpr Duration kMinRetryDelay = 250us;
constexpr Duration kMaxRetryDelay = 100ms;
// Each settlement that fails for lack of space may store the tail again, which takes more.
constexpr Duration kMaxSpaceRetryDelay = 1s;
// From then on a fence waits for its turn. The first fence of a new session fails without any competitor, because it
// does not know the epoch.
constexpr int kMinConflictsForTurn = 2;
constexpr Duration kMinSealCleanupDelay = 2s;
constexpr Duration kMaxSealCleanupDelay = 60s;
// For this long after a request, a new config gets its epoch at once, so that the next request need not wait for it.
constexpr Duration kActiveTime = 10s;

}  // namespace

EpochController::EpochController(ShardLocator& locator, VolumeId volume_id, WriterClaim* claim, bool is_clone,
                                 SettledReader read_settled)
    : state_{locator, volume_id, claim, is_clone},
      read_settled_(std::move(read_settled)),
      epoch_opened_(state_.gateway.runtime),
      requests_finished_(state_.gateway.runtime) {
  state_.gateway.router.add_owner(state_.owner_id, [this](replication::FrameType type, uint64_t epoch, const Buffer& payload) {
    return type == replication::FrameType::kReleaseRequest ? handle_release_request(epoch)
                                                           : handle_config_notice(epoch, payload);
  });
  tasks_.spawn(run_epochs());
}

EpochController::~EpochController() {
  if (ownership_) ownership_->send_watermark();
  state_.gateway.router.remove_owner(state_.owner_id);
}

Task<Result<EpochController::Admission>> EpochController::admit_request(TimePoint deadline, bool is_write,
                                                                        bool will_extend) {
  // An epoch serves the requests that waited for it even if another gateway waits too, so that both make progress.
  const uint64_t arrival_epoch_count = served_epoch_count_;
  while (!has_open_epoch() || (is_release_requested_ && served_epoch_count_ == arrival_epoch_count)) {
    const ScopedIncrement waiting(waiting_count_);
    is_extension_expected_ |= will_extend;
    state_.changed.notify_all();
    if (state_.locator.get_route()->has_timed_out(deadline, is_write)) {
      co_return absl::DeadlineExceededError(
          fmt::format("shard {} is unavailable: {}", state_.locator.get_route()->get_config().shard_index(),
                      last_failure_.ok() ? "its fence is being renewed" : get_message(last_failure_)));
    }
    if (!co_await epoch_opened_.wait_until(state_.locator.get_route()->get_check_time(deadline))) continue;
    if (absl::IsNotFound(last_failure_)) co_return last_failure_;
  }
  co_return start_request();
}

ScopedIncrement EpochController::extend_epoch() {
  ScopedIncrement extension(extension_count_, &requests_finished_);
  if (turn_renewal_.is_empty()) turn_renewal_.spawn(turn_.hold_while([this] { return extension_count_ > 0; }));
  return extension;
}

History& EpochController::open_history() {
  if (!history_) history_ = std::make_unique<History>(ownership_, read_settled_, requests_finished_);
  has_had_history_ = true;
  return *history_;
}

Task<> EpochController::run_epochs() {
  Runtime& runtime = state_.gateway.runtime;
  while (true) {
    if (waiting_count_ == 0 && !is_renewal_due_) {
      if (is_release_requested_) release_epoch();
      turn_.release();
      failure_count_ = 0;
      takeover_timer_.reset();
      co_await state_.changed.wait();
      continue;
    }
    if ((conflict_count_ >= kMinConflictsForTurn || is_extension_expected_) && !co_await turn_.try_acquire()) {
      if (ownership_) release_epoch();
      continue;
    }
    const RoutePtr route = state_.locator.get_route();
    const bool is_acquired = co_await acquire_epoch();
    // A fence under an outdated config only learns the new one.
    if (is_acquired || route == state_.locator.get_route()) is_renewal_due_ = false;
    if (is_acquired) {
      if (!std::exchange(is_extension_expected_, false)) turn_.release();
      failure_count_ = conflict_count_ = 0;
      takeover_timer_.reset();
      co_await serve_epoch();
    } else if (absl::IsNotFound(last_failure_)) {
      epoch_opened_.notify_all();
      co_await sleep_for(runtime, kMinRetryDelay);  // The notified requests fail first.
    } else if (route == state_.locator.get_route() && failure_count_++ > 0) {
      const Duration max_delay = absl::IsResourceExhausted(last_failure_) ? kMaxSpaceRetryDelay : kMaxRetryDelay;
      const Duration delay = compute_backoff(kMinRetryDelay, max_delay, failure_count_ - 2);
      co_await sleep_for(runtime, runtime.get_random().add_jitter(delay));
    }
  }
}

Task<bool> EpochController::acquire_epoch() {
  FEDPOOL_CHECK(active_count_ == 0, "active_count={} requests run during a fence", active_count_);
  const std::vector<VersionRange> known_seals = state_.commit_state.get_seals();
  ownership_ = std::make_shared<Ownership>(state_);
  // The holders may have lost these seals or left, and another owner may have found the sealed versions valid.
  if (ownership_->get_epoch() != fenced_epoch_ + 1) state_.commit_state.discard_unconfirmed_seals();
  const bool has_discarded_seals = state_.commit_state.get_seals() != known_seals;
  const bool is_forced = takeover_timer_.has_expired(ownership_->get_route().estimate_write_delay());
  const Duration retry_delay = state_.gateway.endpoint.get_round_trip().extend_delay(
      compute_backoff(kMinFenceDelay, kMaxFenceDelay, failure_count_ / 2), kFenceRoundTripCount);
  FenceResult fence = co_await fence_members(*ownership_, {retry_delay, is_forced});
  // A seal that does not fit on a majority blocks the shard, until a fence delivers it to every member and drops it.
  if (has_discarded_seals && fence.has_quorum && fence.granted == ownership_->get_route().get_all() &&
      !fence.has_all_void_versions) {
    fence = co_await fence_members(*ownership_, {retry_delay, is_forced});
  }
  takeover_timer_.record_fence(fence, is_forced);
  if (!fence.has_quorum) {
    handle_failed_fence(fence);
    co_return false;
  }
  state_.highest_epoch = fenced_epoch_ = ownership_->get_epoch();
  ++state_.gateway.fence_count;
  last_failure_ = co_await settlement_.settle_epochs(ownership_, fence);
  if (absl::IsCancelled(last_failure_) && &ownership_->get_route() == state_.locator.get_route().get()) {
    takeover_timer_.record_interrupted_settlement();
  }
  log_debug("epoch={:x} of shard_index={} volume_id={} granted={:b}: {}", ownership_->get_epoch(),
            ownership_->get_route().get_config().shard_index(), to_number(state_.volume_id), fence.granted.to_ulong(),
            last_failure_.ToString());
  if (last_failure_.ok() && fence.has_control_block) open_history().resume_history(settlement_.take_held_tail());
  co_return last_failure_.ok();
}

void EpochController::handle_failed_fence(const FenceResult& fence) {
  last_failure_ = absl::UnavailableError(fmt::format("{} of {} members granted the fence, and they are no read quorum",
                                                     fence.granted.count(), fence.tails.size()));
  if (ownership_->is_volume_deleted()) {
    last_failure_ = absl::NotFoundError("the volume is deleted");
  } else if (fence.is_blocked || state_.highest_epoch >= ownership_->get_epoch()) {
    ++conflict_count_;
  } else if (!ownership_->has_ended()) {
    // Another gateway may reach more members.
    turn_.release();
    state_.locator.search_config();
    if (state_.locator.get_pool().is_unlisted && fence.granted.none()) {
      last_failure_ = absl::NotFoundError("the pool is deleted");
    }
  }
  // Two gateways that each hold a minority would otherwise wait for each other.
  if (is_release_requested_ && !ownership_->has_ended()) release_epoch();
}

Task<> EpochController::serve_epoch() {
  Runtime& runtime = state_.gateway.runtime;
  is_serving_ = true;
  ++served_epoch_count_;
  epoch_opened_.notify_all();
  co_await sleep_for(runtime, 0s);  // The notified requests are admitted first.
  TaskScope informer;
  if (state_.commit_state.has_exceptions()) informer.spawn(inform_members(*ownership_));

  // A fence that reaches every member overwrites the void versions and drops the seals.
  const bool has_seals = !state_.commit_state.get_seals().empty();
  if (!has_seals || settlement_.is_cleanup_unfinished()) seal_cleanup_delay_ = 0s;
  const Duration cleanup_delay = std::clamp(seal_cleanup_delay_, kMinSealCleanupDelay, kMaxSealCleanupDelay);
  TimePoint cleanup_time = has_seals ? runtime.get_time() + cleanup_delay : TimePoint::max();
  while (!ownership_->has_ended() && !is_release_requested_ && !is_renewal_due_) {
    if (co_await state_.changed.wait_until(cleanup_time)) continue;
    is_renewal_due_ = ownership_->get_route().find_unresponsive(kHandoverTimeout).none();
    if (is_renewal_due_) {
      seal_cleanup_delay_ = 2 * cleanup_delay;
    } else {
      state_.locator.get_pool().request_layout();
    }
    cleanup_time = runtime.get_time() + cleanup_delay;
  }
  is_serving_ = false;
  // After an interruption, this gateway completes its sent writes under another epoch before it hands over.
  const bool should_release = is_release_requested_ && !ownership_->has_ended();
  co_await wait_for_requests();
  turn_renewal_.cancel_all();
  turn_.release();
  if (should_release) {
    FEDPOOL_COVER("client.handover");
    conflict_count_ = kMinConflictsForTurn;
    release_epoch();
  } else if ((has_seals || is_active()) && &ownership_->get_route() != state_.locator.get_route().get()) {
    is_renewal_due_ = true;
  }
  apply_announced_config();
}

Task<> EpochController::wait_for_requests() {
  while (extension_count_ > 0) co_await requests_finished_.wait();
  // Writes that wait for a write quorum must not keep new reads waiting; they continue under the next epoch.
  Timer timeout(state_.gateway.runtime, [this] { ownership_->end_epoch(); });
  timeout.start_after(kHandoverTimeout + ownership_->get_route().estimate_write_delay());
  if (history_) history_->start_draining();
  while (active_count_ > 0 || (history_ && history_->is_busy())) co_await requests_finished_.wait();
  history_.reset();
}

// An earlier call would end the epoch, and repeat the writes that the members have accepted.
void EpochController::apply_announced_config() {
  const std::string bytes = std::exchange(announced_config_, {});
  if (proto::ShardConfig config; !bytes.empty() && config.ParseFromString(bytes)) state_.locator.apply_config(config);
}

void EpochController::release_epoch() {
  is_release_requested_ = is_renewal_due_ = false;
  released_epoch_ = ownership_->get_epoch();
  std::exchange(ownership_, nullptr)->release_epoch();
}

bool EpochController::is_active() const {
  return state_.gateway.runtime.get_time() < request_time_ + kActiveTime &&
         !state_.gateway.endpoint.get_round_trip().is_overloaded();
}

bool EpochController::handle_config_notice(uint64_t epoch, const Buffer& config) {
  if (!has_open_epoch() || epoch != ownership_->get_epoch() || !is_active()) return false;
  FEDPOOL_COVER("client.epoch_renewed_after_notice");
  if (announced_config_.empty()) announced_config_ = to_text(config);
  is_renewal_due_ = true;
  state_.changed.notify_all();
  return true;
}

bool EpochController::handle_release_request(uint64_t epoch) {
  if (!ownership_ || (epoch <= released_epoch_ && epoch != ownership_->get_epoch())) return false;
  is_release_requested_ = true;
  state_.changed.notify_all();
  return true;
}

}  // namespace fedpool::client
