#include "client/volume/shard_session.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/test_hooks.h"
#include "client/clone/inherited_blocks.h"
#include "client/exclusive/writer_claim.h"
#include "client/history/salvage_read.h"
#include "client/quorum/quorum_write.h"
#include "client/quorum/unwritten_probe.h"
#include "client/volume/mergeable_write.h"
#include "replication/epoch.h"
#include "replication/shaped_store.h"

namespace fedpool::client {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 50ms;
// A write whose client's host is silent for this long stops delaying the next epoch and the other writes of its blocks.
constexpr Duration kConfirmationTimeout = 1s;
// Replaces it for a write whose proof has once come after the end of the epoch. Well below a request's timeout.
constexpr Duration kExtendedConfirmationTimeout = 8s;
// Replaces that if it was too short. The requests of other gateways wait meanwhile, so it is still below their timeout.
constexpr Duration kMaxConfirmationTimeout = 20s;
// A write that cannot release its blocks then closes its connection, if another connection waits for them.
constexpr Duration kMaxLockedSilence = 10s;

// The time for the write that follows open_epoch() to pass the budget.
constexpr Duration kWriteArrivalDelay = 1s;

template <typename Value>
Task<Value> measure_failover(const RequestOptions& options, Task<Value> task) {
  const traffic::StageScope scope(options.trace, traffic::Stage::kFailover);
  co_return co_await task;
}

// A new admission lets the epoch be handed over in between.
bool should_repeat_read(const Status& status) { return absl::IsCancelled(status) || absl::IsUnavailable(status); }

bool can_send_again(const SentWrite& write, const Ownership& ownership) {
  const bool is_renewal =
      replication::get_config_number(write.version.epoch) != replication::get_config_number(ownership.get_epoch());
  return !write.has_conflict || FEDPOOL_PLANTED_BUG("restamp_after_fence") ||
         (FEDPOOL_PLANTED_BUG("unconditional_renewal") && is_renewal);
}

// Whether `blocks`, whose stored contents are `data` or else zeros, have the bytes that `write` has for them.
bool has_bytes_of(const ShardWrite& write, BlockRange blocks, Buffer data, uint32_t shard_index) {
  if (data.empty()) {
    data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
  } else if (write.cipher != nullptr) {
    data = write.cipher->decrypt_blocks(shard_index, blocks.begin, data);
  }
  const uint64_t write_begin = write.blocks.begin * kBlockBytes + write.first_byte;
  const uint64_t begin = std::max(write_begin, blocks.begin * kBlockBytes);
  const uint64_t length = std::min(write_begin + write.data.size(), blocks.end * kBlockBytes) - begin;
  return std::ranges::equal(write.data.get_slice(begin - write_begin, length),
                            data.get_slice(begin - blocks.begin * kBlockBytes, length));
}

bool may_have_migrated(const ShardWrite& write, const Ownership& ownership) {
  return write.request != nullptr &&
         write.request->may_have_migrated(ownership.get_route().get_config().shard_index(),
                                          ownership.get_state().commit_state.get_last_writer());
}

Status make_migration_error() {
  FEDPOOL_COVER("writer.migrated_write_refused");
  return absl::UnknownError(
      "a guest has migrated while this one had no gateway, and may have completed the same write");
}

Status make_snapshot_space_error(uint32_t shard_index) {
  return absl::ResourceExhaustedError(fmt::format("the snapshots of shard {} have no free space", shard_index));
}

Status make_replacement_error(const ShardWrite& write) {
  FEDPOOL_COVER("writer.replaced_write_refused");
  if (write.request == nullptr)
    return absl::AbortedError("the client has closed the connection, and another may have written the block since");
  return absl::UnknownError("another client may have replaced an earlier attempt of the write, so it is not repeated");
}

// Appends the extents of `part` to `whole`, and replaces their data. `whole.data` is empty or covers `blocks`.
void append_contents(BlockContents& whole, BlockRange blocks, const BlockContents& part) {
  whole.extents.insert(whole.extents.end(), part.extents.begin(), part.extents.end());
  if (whole.data.empty() && part.data.empty()) return;
  Buffer data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
  replication::copy_blocks(whole.data, data, 0);
  replication::copy_blocks(
      part.data.empty() ? Buffer::allocate_zeroed(part.get_blocks().size() * kBlockBytes) : part.data, data,
      part.get_blocks().begin - blocks.begin);
  whole.data = std::move(data);
}

}  // namespace

Task<Result<BlockContents>> ShardSession::read_blocks(BlockRange blocks, QuorumRead::Mode mode,
                                                      RequestOptions options) {
  bool has_fenced_again = false;
  while (true) {
    const Result<EpochController::Admission> admission =
        epochs_.can_start_request() ? epochs_.start_request()
                                    : co_await measure_failover(options, epochs_.admit_request(options.deadline));
    if (!admission.ok()) co_return admission.status();
    const Status status = check_rollback(*admission->ownership, options, has_fenced_again);
    if (absl::IsCancelled(status)) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(status);
    Result<BlockContents> contents = co_await read_in_epoch(*admission->ownership, blocks, mode, options);
    if (contents.ok()) record_success(options);
    if (!should_repeat_read(contents.status())) co_return contents;
  }
}

Status ShardSession::check_rollback(Ownership& ownership, const RequestOptions& options, bool& has_fenced_again) {
  if (epochs_.get_claim() == nullptr) return absl::OkStatus();
  Status status = epochs_.get_claim()->get_rollback_gate().check_request(options.rollback_id);
  if (!absl::IsFailedPrecondition(status) || options.rollback_id != 0 || std::exchange(has_fenced_again, true))
    return status;
  // Only a fence can show that the rollback has ended, also without a manager.
  ownership.end_epoch();
  return make_epoch_ended_error();
}

void ShardSession::record_success(const RequestOptions& options) {
  if (epochs_.get_claim() != nullptr && options.rollback_id == 0)
    epochs_.get_claim()->get_rollback_gate().record_success();
}

Task<Result<BlockContents>> ShardSession::read_in_epoch(Ownership& ownership, BlockRange blocks, QuorumRead::Mode mode,
                                                        const RequestOptions& options) {
  // Neither a retained version nor the result of kAnyVersions needs a settlement.
  if (options.first_skipped != kMaxVersion || mode == QuorumRead::Mode::kAnyVersions)
    co_return co_await QuorumRead(ownership, blocks, mode, options).read_contents();
  while (!ownership.has_ended() && overtake_preceding_writes(ownership, blocks)) {
    FEDPOOL_COVER("client.read_waits_for_earlier_connection");
    co_await ownership.get_readable_condition().wait();
  }
  const replication::CommitState& commit_state = ownership.get_state().commit_state;
  Result<BlockContents> contents = co_await QuorumRead(ownership, blocks, mode, options).read_contents();
  if (!contents.ok()) co_return contents;
  for (const Extent& extent : contents->extents) {
    const std::optional<BlockRange> unsettled = commit_state.find_unreadable_blocks(extent);
    if (unsettled) {
      FEDPOOL_COVER("client.void_version_required");
      FEDPOOL_CO_RETURN_IF_ERROR(
          co_await epochs_.get_settlement().request_settlement(ownership, *unsettled, options.deadline));
      if (!ownership.has_ended()) co_return absl::UnavailableError("a block is not settled");
    }
    while (!ownership.has_ended() && !ownership.is_readable(extent.version)) {
      FEDPOOL_COVER("client.read_waits_for_write");
      co_await ownership.get_readable_condition().wait();
    }
  }
  const auto is_pending = [&](const Extent& extent) {
    return find_pending_write(ownership, extent.version) != nullptr;
  };
  if (std::ranges::any_of(contents->extents, is_pending) && !FEDPOOL_PLANTED_BUG("read_uncommitted_write")) {
    co_await skip_pending_writes(ownership, *contents, mode, options);
  }
  if (commit_state.has_aborted_writes() && !ownership.has_ended()) {
    if (const std::optional<replication::CommitState> sealed = plan_deferred_aborts(commit_state, contents->extents)) {
      FEDPOOL_COVER("client.deferred_write_aborted");
      FEDPOOL_CO_RETURN_IF_ERROR(co_await seal_members(ownership, *sealed));
    }
  }
  if (ownership.has_ended()) co_return make_epoch_ended_error();
  for (const Extent& extent : contents->extents) {
    FEDPOOL_CHECK(!commit_state.is_void(extent.version), "epoch={:x} would return the void version {:x}.{}",
                  ownership.get_epoch(), extent.version.epoch, extent.version.sequence);
  }
  co_return contents;
}

void ShardSession::record_new_connection() {
  fence_number_ = ++locator_.get_pool().gateway.fence_count;
  for (PendingWrite& write : pending_writes_) write.precedes_connection = true;
}

bool ShardSession::overtake_preceding_writes(const Ownership& ownership, BlockRange blocks) {
  bool is_any_in_flight = false;
  for (PendingWrite& write : pending_writes_) {
    if (!write.precedes_connection) break;
    if (!write.blocks.overlaps(blocks)) continue;
    write.is_overtaken = true;
    is_any_in_flight |= !ownership.is_readable(write.version);
  }
  return is_any_in_flight;
}

ShardSession::PendingWrite* ShardSession::find_pending_write(const Ownership& ownership, Version version) {
  // Another gateway may have read a version of an earlier epoch, also while a history holds the watermark below it.
  if (version.epoch != ownership.get_epoch() || version <= ownership.get_state().commit_state.get_watermark())
    return nullptr;
  const auto write =
      std::ranges::find_if(pending_writes_, [&](const PendingWrite& other) { return other.version == version; });
  return write == pending_writes_.end() ? nullptr : &*write;
}

Task<> ShardSession::skip_pending_writes(Ownership& ownership, BlockContents& contents, QuorumRead::Mode mode,
                                         RequestOptions options) {
  const BlockRange blocks = contents.get_blocks();
  for (const Extent& extent : std::exchange(contents.extents, {})) {
    const PendingWrite* write = find_pending_write(ownership, extent.version);
    // The write of a closed connection must not take effect after this read.
    if (write != nullptr && !write->may_be_read && write->origin.is_confirmed(fence_number_) &&
        !write->origin.is_disconnected()) {
      options.first_skipped = extent.version;
      const Result<BlockContents> prior = co_await QuorumRead(ownership, extent.blocks, mode, options).read_contents();
      const auto is_usable = [&](const Extent& other) {
        return other.version < extent.version && !ownership.get_state().commit_state.find_unreadable_blocks(other);
      };
      if (prior.ok() && prior->get_blocks() == extent.blocks && std::ranges::all_of(prior->extents, is_usable)) {
        append_contents(contents, blocks, *prior);
        continue;
      }
    }
    if (PendingWrite* returned = find_pending_write(ownership, extent.version)) returned->may_be_read = true;
    contents.extents.push_back(extent);
  }
  if (std::ranges::all_of(contents.extents, &Extent::is_zero)) contents.data = {};
}

Task<Status> ShardSession::write_blocks(ShardWrite write, RequestOptions options, const RequestOrigin& origin) {
  const GatewayContext& gateway = locator_.get_pool().gateway;
  const uint64_t begin_byte = write.blocks.begin * kBlockBytes + write.first_byte;
  const uint64_t end_byte = write.data.empty() ? write.blocks.end * kBlockBytes : begin_byte + write.data.size();
  const bool is_tenant_write = !write.is_flattening && options.rollback_id == 0;
  // The manager has reserved what a rollback adds to the slots.
  const bool needs_snapshot_space = !write.data.empty() && options.rollback_id == 0;
  const bool reads_blocks = write.is_partial() || write.is_flattening;
  PersistentWriter* const persistent = write.request != nullptr ? &write.request->get_writer() : nullptr;
  const uint64_t writer_id = get_writer_id(persistent);
  if (!write.is_flattening && !gateway.endpoint.is_version_gate_open()) epochs_.record_unregistered_writer();
  std::optional<RangeLock> lock;
  SentWrite sent{.blocks = write.blocks, .data = write.data};
  MergeableWrite mergeable(write.data, write.first_byte, sent, write.request);
  MergeableWrite* const merge_offer = write.is_partial() && write.blocks.size() == 1 ? &mergeable : nullptr;
  PendingWrite pending{.origin = origin, .version = sent.version, .blocks = write.blocks};
  OwnershipPtr attempt_ownership;
  std::optional<QuorumWrite> attempt;
  bool may_be_stored = false;
  bool was_proof_late = false;
  bool has_fenced_again = false;
  Duration confirmation_timeout = kConfirmationTimeout;
  while (true) {
    if (!lock && !lock.emplace(gateway.runtime, write_locks_, origin, begin_byte, end_byte, merge_offer).is_granted()) {
      co_await wait_for_lock(*lock, options);
      if (lock->is_overwritten()) co_return absl::OkStatus();
      if (!lock->is_granted()) co_return make_lock_error();
    }
    if (is_tenant_write && lacks_claim(origin))
      FEDPOOL_CO_RETURN_IF_ERROR(co_await epochs_.get_claim()->acquire_volume(origin, options.deadline));
    if (!is_write_quorum_reachable()) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await measure_failover(options, wait_for_write_quorum(options.deadline)));
    }
    if (needs_snapshot_space && has_snapshot_shortage_) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_snapshot_space(options.deadline));
    }
    if (!throttle_.has_capacity()) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_throttle(options.deadline));
    std::optional running_write = throttle_.start_write();
    options.deadline = throttle_.extend_deadline(options.deadline);
    Result<EpochController::Admission> admission =
        epochs_.can_start_request()
            ? epochs_.start_request()
            : co_await measure_failover(options,
                                        epochs_.admit_request(options.deadline, /*is_write=*/true, was_proof_late));
    if (!admission.ok()) co_return admission.status();
    std::optional<ScopedIncrement> extension;
    if (was_proof_late) extension.emplace(epochs_.extend_epoch());
    // Only the control block shows whether the shortage of a member concerns this volume.
    if (needs_snapshot_space && lacks_snapshot_space() &&
        absl::IsCancelled(co_await History::Turn(open_history(), /*is_exclusive=*/false).wait(options.deadline))) {
      continue;
    }
    // The source of a migration must not even register, because its destination would no longer be the only writer.
    if (may_have_migrated(write, *admission->ownership)) co_return make_migration_error();
    if (!write.is_flattening && needs_registration(*admission->ownership, persistent)) {
      const Status status =
          co_await measure_failover(options, store_registration(*admission->ownership, persistent, options.deadline));
      if (absl::IsCancelled(status)) continue;
      FEDPOOL_CO_RETURN_IF_ERROR(status);
    }
    const bool is_registered = !write.is_flattening && admission->ownership->registers_writers();
    // The settlement of a new epoch can change the rest of a block, so each attempt reads it again. The client may
    // reconnect during that read, so the checks of `origin` follow it.
    Result<Buffer> whole_blocks = Buffer();
    if (reads_blocks) {
      Task<Result<Buffer>> read = write.is_flattening ? verify_inherited_blocks(*admission->ownership, write, options)
                                                      : fill_partial_blocks(*admission->ownership, write, options);
      whole_blocks = co_await read;
      if (absl::IsCancelled(whole_blocks.status())) continue;
    }
    if (tail_waiter_count_ > 0 || !admission->ownership->has_tail_capacity()) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_tail_capacity(*admission->ownership, options));
      if (admission->ownership->has_ended()) continue;
    }
    may_be_stored |= mergeable.may_be_stored() || (attempt && attempt->may_be_stored());
    if (!pending.is_linked()) pending_writes_.push_back(pending);
    pending.is_overtaken = false;
    if (is_tenant_write) record_writer(origin, write.blocks);
    const uint64_t conflict_number = conflict_number_;
    const uint64_t fence_number = std::max(conflict_number, get_fence_number(*admission->ownership));
    if (!origin.is_confirmed(fence_number)) {
      Status status = co_await origin.wait_for_confirmation(fence_number, gateway.fence_count, confirmation_timeout);
      extension.reset();
      if (absl::IsDeadlineExceeded(status)) {
        admission = status;
        running_write.reset();
        confirmation_timeout = was_proof_late ? kMaxConfirmationTimeout : kExtendedConfirmationTimeout;
        // A later write must not pass one that may be stored, which would then take effect twice.
        if (!may_be_stored) lock.reset();
        status = co_await wait_for_silent_origin(origin, fence_number, lock, options);
      }
      FEDPOOL_CO_RETURN_IF_ERROR(status);
      was_proof_late |= !admission.ok();
      if (!admission.ok() || admission->ownership->has_ended() || pending.is_overtaken ||
          !admission->ownership->has_tail_capacity()) {
        continue;
      }
    }
    extension.reset();
    const std::optional<SuspectVersions> suspects =
        is_registered ? find_suspects(*admission->ownership, write, origin) : std::nullopt;
    if (suspects) {
      const Result<bool> is_replaced = co_await has_later_contents(*admission->ownership, write, *suspects, options);
      if (should_repeat_read(is_replaced.status())) continue;
      if (!is_replaced.ok()) co_return is_replaced.status();
      if (*is_replaced) co_return make_replacement_error(write);
      if (conflict_number != conflict_number_ || !origin.is_confirmed(fence_number) ||
          !admission->ownership->has_tail_capacity()) {
        continue;
      }
    }
    if (!write.is_flattening && needs_registration(*admission->ownership, persistent)) continue;
    if (may_have_migrated(write, *admission->ownership)) co_return make_migration_error();
    if (origin.is_superseded(conflict_number)) co_return absl::AbortedError("the client has connected again");
    if (origin.is_disconnected_after_fence(gateway.fence_count)) {
      co_await origin.wait_for_final_input();
      if (origin.is_disconnected()) co_return absl::AbortedError("the client disconnected");
      continue;
    }
    // A minority with an older record would store the write, and the next settlement would complete it.
    if (is_tenant_write && lacks_claim(origin)) continue;
    const Status rollback_status = check_rollback(*admission->ownership, options, has_fenced_again);
    if (absl::IsCancelled(rollback_status)) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(rollback_status);
    if (may_be_stored && !can_send_again(sent, *admission->ownership)) {
      FEDPOOL_COVER("client.write_conflict");
      co_return absl::AbortedError("another gateway wrote the same block; the outcome of the write is unknown");
    }
    if (needs_snapshot_space && lacks_snapshot_space()) {
      has_snapshot_shortage_ = true;
      continue;
    }
    if (may_be_stored) FEDPOOL_COVER("client.write_sent_again");
    if (reads_blocks) {
      if (should_repeat_read(whole_blocks.status())) continue;
      if (!whole_blocks.ok()) co_return whole_blocks.status();
      sent.data = *std::move(whole_blocks);
    }
    FEDPOOL_CHECK(lock->is_granted() && (sent.data.empty() || sent.data.size() == sent.blocks.size() * kBlockBytes),
                  "the write of [{}, {}) with size={} lacks its lock or whole blocks", sent.blocks.begin,
                  sent.blocks.end, sent.data.size());
    const RangeLock::MergeableWrites merged_writes =
        suspects ? RangeLock::MergeableWrites() : lock->list_mergeable_writes();
    for (const MergeableWrite* merged : merged_writes) merged->copy_bytes(sent.data);
    if (write.cipher != nullptr)
      sent.data = write.cipher->encrypt_blocks(get_shard_index(), sent.blocks.begin,
                                               write.is_partial() ? sent.data : write.data);
    attempt.reset();
    attempt_ownership = admission->ownership;
    if (attempt_ownership->get_state().is_clone && !FEDPOOL_PLANTED_BUG("clone.trim_ignores_kind"))
      attempt_ownership->skip_to_kind(sent.data.empty() ? EntryKind::kZeros : EntryKind::kData);
    sent.version = attempt.emplace(*attempt_ownership, sent.blocks, sent.data, options).get_version();
    sent.has_conflict = false;
    sent.writer_id = is_registered ? writer_id : replication::LastWriter::kShared;
    const Version sole_after = is_registered ? writers_.record_attempt(writer_id, origin, sent.version) : Version{};
    const auto record_attempt = [&](WriteRequest* request) {
      if (is_registered && request != nullptr) request->record_attempt(get_shard_index(), sent.version, sole_after);
    };
    record_attempt(write.request);
    for (MergeableWrite* merged : merged_writes) {
      merged->join_attempt(sent, attempt_ownership, epochs_.get_settlement());
      record_attempt(merged->get_request());
    }
    if (is_tenant_write) attempt->mark_tenant_write();
    const bool is_exclusive =
        is_tenant_write && epochs_.get_claim() != nullptr && epochs_.get_claim()->get_record().has_holder();
    History* const history = epochs_.find_history();
    std::unique_ptr<History::QueuedWrite> queued_write;
    if (history != nullptr && history->must_queue(sent.blocks)) {
      queued_write = std::make_unique<History::QueuedWrite>(*history, sent.blocks);
      attempt->request_prior_extents();
    }
    if (!sent.is_linked()) epochs_.get_settlement().track_write(sent);
    const TimePoint send_time = gateway.runtime.get_time();
    const ScopedIncrement sent_write = count_sent_write();
    Status status = co_await attempt->replicate(QuorumWrite::Goal::kWriteQuorum);
    if (status.ok()) {
      progress_.success_time = gateway.runtime.get_time();
      lock->mark_durable(progress_.success_time, sent.version);
      record_success(options);
      if (is_exclusive) epochs_.get_claim()->record_exclusive_write(origin);
      throttle_.record_success(progress_.success_time - send_time);
      if (queued_write) history->preserve_write(std::move(queued_write), attempt->resolve_prior_extents());
    }
    if (absl::IsDeadlineExceeded(status)) progress_.timeout_time = gateway.runtime.get_time();
    if (!absl::IsCancelled(status)) co_return status;
    if (locator_.get_route()->find_overloaded().any()) {
      throttle_.record_interruption(sent.version.epoch, gateway.runtime.get_time() - send_time);
    }
  }
}

uint64_t ShardSession::get_writer_id(const PersistentWriter* writer) const {
  return writer != nullptr ? writer->get_id() : writers_.get_gateway_writer_id();
}

bool ShardSession::needs_registration(const Ownership& ownership, const PersistentWriter* writer) {
  const bool is_gate_open = locator_.get_pool().gateway.endpoint.is_version_gate_open();
  if (!ownership.registers_writers() || !is_gate_open) return ownership.registers_writers() != is_gate_open;
  writers_.observe_epoch(ownership);
  return !writers_.is_registered(ownership, get_writer_id(writer)) ||
         (writer != nullptr && !writer->is_registered(get_shard_index()));
}

Task<Status> ShardSession::store_registration(Ownership& ownership, PersistentWriter* writer, TimePoint deadline) {
  if (!ownership.registers_writers() || !locator_.get_pool().gateway.endpoint.is_version_gate_open())
    ownership.end_epoch();
  const ScopedIncrement sent_write = count_sent_write();
  Status status = co_await writers_.register_writer(ownership, get_writer_id(writer), writer, deadline);
  if (absl::IsDeadlineExceeded(status)) progress_.timeout_time = ownership.get_runtime().get_time();
  co_return status;
}

Task<> ShardSession::observe_writers(TimePoint deadline) {
  if (!is_write_quorum_reachable()) co_return;
  const Result<EpochController::Admission> admission = co_await epochs_.admit_request(deadline);
  if (admission.ok() && admission->ownership->registers_writers()) writers_.observe_epoch(*admission->ownership);
}

Task<Status> ShardSession::register_writer(PersistentWriter& writer, TimePoint deadline) {
  if (!is_write_quorum_reachable()) co_return make_write_quorum_error(*locator_.get_route());
  const Result<EpochController::Admission> admission = co_await epochs_.admit_request(deadline, /*is_write=*/true);
  if (!admission.ok()) co_return admission.status();
  if (!needs_registration(*admission->ownership, &writer)) co_return absl::OkStatus();
  co_return co_await store_registration(*admission->ownership, &writer, deadline);
}

std::optional<SuspectVersions> ShardSession::find_suspects(const Ownership& ownership, const ShardWrite& write,
                                                           const RequestOrigin& origin) {
  if (write.request == nullptr) return writers_.find_later_writes(origin, conflict_number_);
  if (!write.request->is_repeated()) return std::nullopt;
  const std::optional<Version> floor =
      write.request->find_conflict_floor(get_shard_index(), ownership.get_state().commit_state.get_last_writer());
  return floor ? std::optional(SuspectVersions{*floor}) : std::nullopt;
}

Task<Result<bool>> ShardSession::has_later_contents(Ownership& ownership, const ShardWrite& write,
                                                    SuspectVersions suspects, const RequestOptions& options) {
  FEDPOOL_COVER("writer.contents_compared");
  for (BlockRange rest = write.blocks; !rest.empty();) {
    const Result<BlockContents> versions =
        co_await read_in_epoch(ownership, rest, QuorumRead::Mode::kVersionsOnly, options);
    if (absl::IsDataLoss(versions.status())) co_return true;
    if (!versions.ok()) co_return versions.status();
    rest.begin = versions->get_blocks().end;
    for (const Extent& extent : versions->extents) {
      if (!suspects.contains(extent.version) || (extent.is_zero && write.data.empty())) continue;
      if (write.data.empty()) co_return true;
      const Result<BlockContents> contents =
          co_await read_in_epoch(ownership, extent.blocks, QuorumRead::Mode::kData, options);
      if (absl::IsDataLoss(contents.status())) co_return true;
      if (!contents.ok()) co_return contents.status();
      if (!has_bytes_of(write, extent.blocks, contents->data, get_shard_index())) co_return true;
    }
  }
  co_return false;
}

Task<Status> ShardSession::write_zeroes(BlockRange blocks, RequestOptions options, const RequestOrigin& origin,
                                        WriteRequest* request) {
  const Runtime& runtime = locator_.get_pool().gateway.runtime;
  const Duration timeout = options.deadline - runtime.get_time();
  const uint64_t max_undivided_blocks = FEDPOOL_TEST_SWITCH("small_history_batches") ? 3 : store::kMaxTransferBlocks;
  while (blocks.size() > max_undivided_blocks && epochs_.has_had_history()) {
    const Result<BlockRange> prefix = co_await find_trim_prefix(blocks, options.deadline);
    if (should_repeat_read(prefix.status())) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(prefix.status());
    if (*prefix == blocks) break;
    FEDPOOL_COVER("snapshot.trim_divided");
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_blocks({.blocks = *prefix, .request = request}, options, origin));
    blocks.begin = prefix->end;
    options.deadline = std::max(options.deadline, runtime.get_time() + timeout);
  }
  co_return co_await write_blocks({.blocks = blocks, .request = request}, options, origin);
}

Task<Result<BlockRange>> ShardSession::find_trim_prefix(BlockRange blocks, TimePoint deadline) {
  const Result<EpochController::Admission> admission = co_await admit_history_change(deadline);
  if (!admission.ok()) co_return admission.status();
  co_return co_await open_history().find_trim_prefix(blocks, deadline);
}

Task<Result<EpochController::Admission>> ShardSession::admit_history_change(TimePoint deadline) {
  if (!is_write_quorum_reachable()) FEDPOOL_CO_RETURN_IF_ERROR(co_await wait_for_write_quorum(deadline));
  co_return co_await epochs_.admit_request(deadline, /*is_write=*/true);
}

Task<Result<EpochController::Admission>> ShardSession::prepare_cut(TimePoint deadline) {
  while (true) {
    Result<EpochController::Admission> admission = co_await admit_history_change(deadline);
    if (!admission.ok()) co_return admission;
    const Status status = co_await decide_deferred_blocks(*admission->ownership, deadline);
    if (status.ok()) co_return admission;
    if (!should_repeat_read(status)) co_return status;
  }
}

// The first read of a deferred version stores it again or aborts it. After a cut, that would change the snapshot.
Task<Status> ShardSession::decide_deferred_blocks(Ownership& ownership, TimePoint deadline) {
  for (BlockRange rest : merge_overlapping_ranges(ownership.get_state().commit_state.list_deferred_ranges())) {
    while (!rest.empty()) {
      FEDPOOL_COVER("snapshot.deferred_block_decided");
      const auto mode = rest.size() == 1 ? QuorumRead::Mode::kData : QuorumRead::Mode::kVersionsOnly;
      const Result<BlockContents> contents = co_await read_in_epoch(ownership, rest, mode, {deadline});
      if (!contents.ok()) co_return contents.status();
      rest.begin = contents->get_blocks().end;
    }
  }
  co_return absl::OkStatus();
}

Task<> ShardSession::wait_for_lock(RangeLock& lock, RequestOptions& options) {
  TimePoint progress_time = locator_.get_pool().gateway.runtime.get_time();
  while (true) {
    co_await lock.wait_until(locator_.get_route()->get_check_time(options.deadline));
    if (lock.get_progress_time() > progress_time) {
      options.deadline += lock.get_progress_time() - std::exchange(progress_time, lock.get_progress_time());
    }
    if (lock.is_granted() || lock.is_overwritten() || has_write_timed_out(options.deadline)) co_return;
  }
}

ScopedIncrement ShardSession::count_sent_write() {
  if (progress_.sent_write_count == 0) progress_.busy_time = locator_.get_pool().gateway.runtime.get_time();
  return ScopedIncrement(progress_.sent_write_count);
}

Task<Status> ShardSession::wait_for_throttle(TimePoint deadline) {
  const auto has_timed_out = [&] { return has_write_timed_out(deadline); };
  const Runtime& runtime = locator_.get_pool().gateway.runtime;
  // The write counts as sent, so that those behind it in the budget's queue notice an outage.
  const ScopedIncrement sent_write = count_sent_write();
  if (co_await throttle_.wait_for_capacity(has_timed_out)) co_return absl::OkStatus();
  progress_.timeout_time = runtime.get_time();
  co_return make_write_quorum_error(*locator_.get_route());
}

bool ShardSession::lacks_claim(const RequestOrigin& origin) const {
  return epochs_.get_claim() != nullptr && !epochs_.get_claim()->may_write(origin);
}

bool ShardSession::lacks_snapshot_space() const {
  const History* history = epochs_.find_history();
  return history != nullptr && history->lacks_space();
}

Task<Status> ShardSession::wait_for_snapshot_space(TimePoint deadline) {
  FEDPOOL_COVER("snapshot.allowance_exhausted");
  const Runtime& runtime = locator_.get_pool().gateway.runtime;
  const Mutex::Guard lock = co_await snapshot_space_queue_.lock();
  while (has_snapshot_shortage_) {
    const Result<EpochController::Admission> admission = co_await epochs_.admit_request(deadline, /*is_write=*/true);
    if (absl::IsDeadlineExceeded(admission.status())) break;
    if (!admission.ok()) co_return admission.status();
    History& history = open_history();
    if ((co_await History::Turn(history, /*is_exclusive=*/false).wait(deadline + kSpacePollInterval)).ok())
      has_snapshot_shortage_ = history.lacks_space();
    if (runtime.get_time() >= deadline) break;
    if (history.lacks_space()) co_await history.poll_space();
  }
  co_return has_snapshot_shortage_ ? make_snapshot_space_error(get_shard_index()) : absl::OkStatus();
}

Status ShardSession::make_lock_error() const {
  if (has_snapshot_shortage_) return make_snapshot_space_error(get_shard_index());
  return absl::DeadlineExceededError("an earlier write of the same block has not completed");
}

Task<Status> ShardSession::wait_for_tail_capacity(Ownership& ownership, RequestOptions& options) {
  FEDPOOL_COVER("client.tail_full");
  const TimePoint start_time = ownership.get_runtime().get_time();
  const ScopedIncrement waiting(tail_waiter_count_);
  const Mutex::Guard lock = co_await tail_queue_.lock();
  // As for a lock, the wait does not count toward the timeout while earlier writes succeed.
  const auto get_deadline = [&] {
    return options.deadline + (std::max(progress_.success_time, start_time) - start_time);
  };
  // The oldest write commits or ends the epoch within its own timeout, but a history may wait for longer.
  while (!ownership.has_ended() && !ownership.has_tail_capacity() &&
         !(epochs_.has_had_history() && has_write_timed_out(get_deadline()))) {
    co_await ownership.get_watermark_condition().wait_until(ownership.get_route().get_check_time(get_deadline()));
  }
  options.deadline = get_deadline();
  if (!has_write_timed_out(options.deadline)) co_return absl::OkStatus();
  const proto::ShardConfig& config = ownership.get_route().get_config();
  const proto::ShardMember* source = find_awaited_salvage_source(config);
  if (epochs_.has_had_history() && source != nullptr && is_write_quorum_reachable()) {
    co_return absl::DeadlineExceededError(
        fmt::format("a snapshot in shard {} may need a block that is corrupt on the replicas; restart {} or, if it is "
                    "gone for good, run `fedpool server remove` and `fedpool cluster recover`",
                    config.shard_index(), source->server().name()));
  }
  if (const History* history = epochs_.find_history(); history != nullptr && history->is_control_lost()) {
    co_return absl::DeadlineExceededError(fmt::format(
        "the list of snapshots in shard {} has no intact copy; see `fedpool pool show`", config.shard_index()));
  }
  if (!epochs_.has_had_history() || !ownership.has_full_member())
    co_return make_write_quorum_error(ownership.get_route());
  co_return absl::ResourceExhaustedError(fmt::format("shard {} has no space for the blocks of a snapshot",
                                                     ownership.get_route().get_config().shard_index()));
}

Task<Result<bool>> ShardSession::is_unwritten(BlockRange blocks, RequestOptions options, PersistentWriter* writer) {
  const auto is_overlapping = [&](const RangeLock& lock) { return lock.get_blocks().overlaps(blocks); };
  if (!is_write_quorum_reachable() || std::ranges::any_of(write_locks_, is_overlapping)) co_return false;
  const Result<EpochController::Admission> admission = co_await epochs_.admit_request(options.deadline);
  if (!admission.ok()) co_return admission.status();
  if (epochs_.get_claim() != nullptr && !epochs_.get_claim()->get_rollback_gate().check_request(0).ok())
    co_return false;
  const Result<bool> is_unwritten = co_await probe_unwritten_blocks(*admission->ownership, blocks, options);
  if (!is_unwritten.value_or(false) || !locator_.get_pool().gateway.endpoint.is_version_gate_open())
    co_return is_unwritten;
  // No version changes, so only the record can stop the earlier write of an abandoned connection.
  if (needs_registration(*admission->ownership, writer))
    FEDPOOL_CO_RETURN_IF_ERROR(co_await store_registration(*admission->ownership, writer, options.deadline));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await writers_.record_skipped_zeroing(*admission->ownership, options.deadline));
  co_return true;
}

absl::InlinedVector<BlockRange, 2> ShardWrite::list_edges() const {
  absl::InlinedVector<BlockRange, 2> edges;
  if (first_byte != 0) edges.push_back({blocks.begin, blocks.begin + 1});
  if ((first_byte + data.size()) % kBlockBytes != 0) edges.push_back({blocks.end - 1, blocks.end});
  // A block between the edges may be unreadable.
  if (edges.size() == 2 && blocks.size() <= 2) edges = {blocks};
  return edges;
}

Task<Result<Buffer>> ShardSession::fill_partial_blocks(Ownership& ownership, const ShardWrite& write,
                                                       const RequestOptions& options) {
  const BlockRange blocks = write.blocks;
  Buffer data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
  for (const BlockRange edge : write.list_edges()) {
    const Result<BlockContents> contents = co_await read_in_epoch(ownership, edge, QuorumRead::Mode::kData, options);
    if (!contents.ok()) co_return contents.status();
    replication::copy_blocks(contents->data, data, edge.begin - blocks.begin);
    if (!ownership.get_state().is_clone || FEDPOOL_PLANTED_BUG("clone.partial_write_ignores_source")) continue;
    for (const BlockRange inherited : list_inherited_ranges(contents->extents)) {
      const auto is_overlapping = [&](BlockRange unread) { return unread.overlaps(inherited); };
      if (write.source_data.empty() || std::ranges::any_of(write.unread_source_blocks, is_overlapping))
        co_return make_inheritance_error();
      replication::copy_blocks(replication::slice_blocks(write.source_data, blocks.begin, inherited), data,
                               inherited.begin - blocks.begin);
    }
  }
  if (write.cipher != nullptr) data = write.cipher->decrypt_blocks(get_shard_index(), blocks.begin, data);
  std::copy(write.data.begin(), write.data.end(), data.data() + write.first_byte);
  co_return data;
}

Task<Result<Buffer>> ShardSession::verify_inherited_blocks(Ownership& ownership, const ShardWrite& write,
                                                           const RequestOptions& options) {
  if (FEDPOOL_PLANTED_BUG("clone.flatten_without_check")) co_return write.data;
  const Result<BlockContents> contents =
      co_await read_in_epoch(ownership, write.blocks, QuorumRead::Mode::kVersionsOnly, options);
  if (!contents.ok()) co_return contents.status();
  if (list_inherited_ranges(contents->extents) != BlockRanges{write.blocks}) co_return make_inheritance_error();
  co_return write.data;
}

Task<Status> ShardSession::wait_for_silent_origin(const RequestOrigin& origin, uint64_t fence_number,
                                                  const std::optional<RangeLock>& lock, RequestOptions& options) {
  const GatewayContext& gateway = locator_.get_pool().gateway;
  const TimePoint start_time = gateway.runtime.get_time();
  std::optional<Duration> timeout = lock ? std::optional(kMaxLockedSilence) : std::nullopt;
  Status status;
  while (true) {
    status = co_await origin.wait_for_confirmation(fence_number, gateway.fence_count, timeout);
    if (!absl::IsDeadlineExceeded(status) || !lock || lock->blocks_other_origin()) break;
    *timeout += kConfirmationTimeout;
  }
  options.deadline += gateway.runtime.get_time() - start_time + kConfirmationTimeout;
  co_return absl::IsDeadlineExceeded(status) ? absl::AbortedError(status.message()) : status;
}

Task<Status> ShardSession::open_epoch(TimePoint deadline) {
  // The caller reads no request meanwhile, so an outage may delay it only once while writes wait for this shard.
  const bool has_writes = has_queued_writes() || !write_locks_.empty() ||
                          locator_.get_pool().gateway.runtime.get_time() < open_failure_time_ + kWriteArrivalDelay;
  if (open_failure_time_ > progress_.success_time && has_writes)
    co_return absl::UnavailableError("the shard has opened no epoch");
  const Result<EpochController::Admission> admission = co_await epochs_.admit_request(deadline);
  if (!admission.ok()) open_failure_time_ = locator_.get_pool().gateway.runtime.get_time();
  // A number that is assigned later would include the fences of other shards since.
  if (admission.ok()) get_fence_number(*admission->ownership);
  co_return admission.status();
}

// A client may close one connection and resend its writes on another, so a conflict counts as a fence.
void ShardSession::record_writer(const RequestOrigin& origin, BlockRange blocks) {
  if (recent_writers_.record_write(origin, blocks)) conflict_number_ = ++locator_.get_pool().gateway.fence_count;
}

uint64_t ShardSession::get_fence_number(const Ownership& ownership) {
  if (std::exchange(numbered_epoch_, ownership.get_epoch()) != ownership.get_epoch()) {
    fence_number_ = locator_.get_pool().gateway.fence_count;
  }
  return fence_number_;
}

std::optional<TimePoint> ShardSession::find_write_outage(TimePoint time) const {
  const TimePoint start_time = std::max(time, progress_.success_time);
  if (progress_.timeout_time > start_time) return start_time;
  const TimePoint stall_time = std::max(progress_.busy_time, progress_.success_time);
  const TimePoint now = locator_.get_pool().gateway.runtime.get_time();
  if (progress_.sent_write_count == 0 || now < stall_time + kUnreachableSilence) return std::nullopt;
  return std::max(time, stall_time);
}

bool ShardSession::is_read_quorum_reachable() const {
  const ShardRoute& route = *locator_.get_route();
  return route.is_read_quorum(route.get_all() & ~route.find_unresponsive(kUnreachableSilence), route.get_all());
}

Task<Status> ShardSession::queue_for_write_quorum(TimePoint deadline) {
  const ScopedIncrement queued(queued_write_count_);
  const Mutex::Guard lock = co_await write_quorum_queue_.lock();
  if (is_write_quorum_reachable()) co_return absl::OkStatus();
  co_return co_await wait_for_write_quorum(deadline);
}

// A write that cannot be acknowledged is not sent, so that it leaves the stored data and the watermark alone.
Task<Status> ShardSession::wait_for_write_quorum(TimePoint deadline) {
  Runtime& runtime = locator_.get_pool().gateway.runtime;
  for (Duration interval = kMinPollInterval; !has_write_timed_out(deadline);
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(runtime, interval);
    if (is_write_quorum_reachable()) co_return absl::OkStatus();
    if (interval == kMaxPollInterval) locator_.handle_stalled_write();
  }
  co_return make_write_quorum_error(*locator_.get_route());
}

}  // namespace fedpool::client
