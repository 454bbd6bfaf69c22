#include "replication/member.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/config_relay.h"
#include "replication/config_transitions.h"
#include "replication/epoch.h"
#include "replication/member_identity.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

// Covers all that a synchronization would take from the member, except the watermarks, which may always lag.
void compute_digests(Member& member, ReplicaStatus& status) {
  status.seal_digest = 1;
  for (const VolumeId volume_id : member.list_stored_volumes()) {
    if (member.is_deleted(volume_id)) continue;
    if (member.has_extents(volume_id)) {
      const uint64_t digest = member.get_context().store.get_summary(member.get_object_id(volume_id)).digest;
      status.block_digest += XXH3_64bits_withSeed(&digest, sizeof(digest), to_number(volume_id));
    }
    const CommitState& commit_state = member.get_volume_state(volume_id)->commit_state;
    if (commit_state.get_last_writer().exists()) {
      const std::string bytes = make_last_writer_message(commit_state.get_last_writer()).SerializeAsString();
      status.seal_digest += XXH3_64bits_withSeed(bytes.data(), bytes.size(), to_number(volume_id));
    }
    if (commit_state.get_seals().empty() && commit_state.get_incomplete_through() == Version{}) continue;
    // Equal aborted writes may have replaced different versions.
    if (member.get_view(volume_id).has_skipped_write()) status.seal_digest += to_number(member.get_grant_id());
    proto::CommitState message = commit_state.to_message();
    message.clear_watermark();
    const std::string bytes = message.SerializeAsString();
    status.seal_digest += XXH3_64bits_withSeed(bytes.data(), bytes.size(), to_number(volume_id));
  }
}

// Whether a synchronization with sources that have the member's digests, and also satisfy this, would do nothing: it
// would repeat no pass, store no commit state, and look below no write.
bool is_comparable(Member& member) {
  if (!member.is_current() || member.get_resumption_token() != 0 || !member.get_resumptions().entries().empty())
    return false;
  return std::ranges::all_of(member.list_stored_volumes(), [&](VolumeId volume_id) {
    if (member.is_deleted(volume_id)) return true;
    const CommitState& commit_state = member.get_volume_state(volume_id)->commit_state;
    return !member.needs_seal_record(commit_state) && member.get_view(volume_id).list_uncommitted_writes().empty() &&
           member.get_seal_space().load_record(volume_id) == member.make_seal_record(commit_state);
  });
}

// Whether the manager relies on a report of the config, which a reboot must then not undo. Equal digests end a
// comparison without any synchronization, and a possible clone is admitted once its original has no majority.
bool needs_durable_report(const ShardQuorum& quorum) {
  return is_comparing(quorum.get_config()) || quorum.select_members(is_suspended).any();
}

bool may_act_as(const MemberContext& context, const proto::ShardMember& member) {
  if (Incarnation{member.incarnation()} == context.incarnation) return true;
  if (!context.fences || !context.fences->may_resume(member)) return false;
  FEDPOOL_COVER("replication.resumed_without_manager");
  return true;
}

}  // namespace

Member::Member(MemberContext& context, PoolId pool_id, GrantId grant_id)
    : context_(context),
      pool_id_(pool_id),
      grant_id_(grant_id),
      shaped_store_(context.runtime, context.store, context.shaper, context.hot_blocks, pool_id),
      write_completed_(context.runtime),
      changed_(context.runtime),
      released_(context.runtime),
      epoch_record_(context.runtime, context.metadata, grant_id, [this] {
        if (is_active() &&
            (needs_durable_report(*quorum_) || (status_.seal_digest != 0 && !has_learners(get_config()))))
          notify_change();
      }) {}

void Member::apply_config(const proto::ShardConfig& config) {
  if (state_ == State::kDeactivated || PoolId{config.pool_id()} != pool_id_) return;
  if (quorum_ && (config.number() <= get_config().number() || config.shard_index() != get_config().shard_index())) {
    return;
  }
  if (get_config_start(config.number() + 1).epoch <= inherited_epoch_ || !validate_config(config).ok()) return;
  auto quorum = std::make_shared<const ShardQuorum>(config);
  if (!quorum_ && !quorum->find_member(grant_id_)) return;
  Buffer notice;
  for (const auto& [volume_id, state] : volumes_) {
    // A gateway that has not opened an epoch under the previous config is idle.
    if (!state->owner_link || replication::get_config_number(state->epoch) != config_number_) continue;
    if (notice.empty()) {
      proto::ShardConfig signed_config = config;
      sign_config(context_.endpoint, signed_config);
      notice = Buffer::copy_from(to_bytes(signed_config.SerializeAsString()));
    }
    notify_owner(FrameType::kConfigNotice, volume_id, *state, notice);
  }
  install_config(std::move(quorum), State::kAdmitted);
}

void Member::notify_owner(FrameType type, VolumeId volume_id, const VolumeState& state, const Buffer& payload) const {
  send_request(*state.owner_link,
               {.type = type,
                .volume_id = volume_id,
                .grant_id = grant_id_,
                .owner_id = state.owner_id,
                .version = get_epoch_start(state.epoch)},
               {}, payload);
}

// The tasks of the member detect a change by the address of the quorum.
void Member::resume_config(Relocations relocations, bool is_read_only) {
  if (state_ == State::kDeactivated) return;
  install_config(std::make_shared<const ShardQuorum>(get_config(), std::move(relocations)),
                 is_read_only ? State::kReadOnly : State::kResumed);
  if (FEDPOOL_PLANTED_BUG("resume_without_recovery") && !is_read_only) state_ = State::kAdmitted;
}

bool Member::merge_resumptions(const proto::Resumptions& reported) {
  const uint64_t own_epoch = get_resumption_epoch(get_resumptions(), grant_id_);
  if (state_ == State::kDeactivated || !quorum_ || !resumption_record_.merge_entries(reported, *quorum_)) return false;
  if (get_resumption_epoch(get_resumptions(), grant_id_) > own_epoch) {
    log_warning("another copy of this disk has served shard_index={} of pool_id={:016x}; catching up from the peers",
                get_config().shard_index(), to_number(pool_id_));
    state_ = State::kInactive;
    status_.synced_number = 0;
    install_config(std::make_shared<const ShardQuorum>(get_config()), State::kAdmitted);
  }
  return true;
}

bool Member::check_generation(uint64_t epoch) {
  const uint64_t first_epoch = get_generation_start(epoch);
  if (first_epoch <= std::max({min_epoch_, get_base_epoch(config_number_), checked_epoch_}) ||
      std::ranges::any_of(get_resumptions().entries(),
                          [&](const auto& entry) { return entry.epoch() >= first_epoch; })) {
    return true;
  }
  if (first_epoch > unchecked_epoch_) {
    unchecked_epoch_ = first_epoch;
    wake_waiters();
  }
  return false;
}

void Member::install_config(std::shared_ptr<const ShardQuorum> quorum, State state) {
  const proto::ShardConfig& config = quorum->get_config();
  const std::optional<size_t> index = quorum->find_member(grant_id_);
  const bool was_active = is_active();
  quorum_ = std::move(quorum);
  resumption_record_.drop_expired_entries(*quorum_);
  index_ = index.value_or(0);
  const bool may_act = index && (state != State::kAdmitted ||
                                 (may_act_as(context_, get_entry()) && !resumption_record_.is_superseded()));
  state_ = may_act ? state : State::kInactive;
  is_in_other_rack_ = is_active() && context_.fences && !context_.fences->has_rack_of(get_entry());
  const uint64_t first_epoch = std::max(min_epoch_, get_base_epoch(config.number()));
  if (is_active()) epoch_record_.raise_epoch(first_epoch);
  if (is_active() || was_active || inherited_epoch_ != 0) remember_epoch(first_epoch);
  config_number_ = config.number();
  converged_number_ = config.converged_number();
  if (index) {
    is_standby_ = quorum_->get_standbys()[*index];
    joined_number_ = get_entry().joined_number();
  }
  // A catch-up is short and frees a standby. A move that retains one replica is one failure away from data loss.
  shaped_store_.set_repair_urgent(config.next_replicas().empty() ||
                                  (quorum_->get_replicas() & quorum_->get_next_replicas()).count() <= 1);
  shaped_store_.set_relieves_standby(config.replicas_size() == 2 && !config.next_replicas().empty());
  status_.needs_sync = config.converged_number() < required_converged_number_;
  if (is_active() && !is_standby() && !is_read_only() && !is_sync_pending(config))
    status_.synced_number = config.number();
  status_.hidden_range.reset();
  if (!is_active()) unreadable_range_.reset();
  status_.block_digest = status_.seal_digest = 0;
  const bool can_compare = is_active() && running_writes_.empty();
  if (can_compare && is_comparing(config)) compute_digests(*this, status_);
  config_write_count_ = write_count_;
  const bool is_candidate = can_compare && is_comparing_replicas(config) && !is_standby() && is_current();
  comparison_state_ = is_candidate ? ComparisonState::kUndecided : ComparisonState::kNone;
  if (is_candidate) try_join_comparison();
  released_.notify_all();
  notify_change();
}

void Member::refuse_epochs_through(uint64_t epoch) {
  min_epoch_ = std::max(min_epoch_, epoch);
  if (is_active()) remember_epoch(epoch);
  for (auto& [volume_id, state] : volumes_) {
    if (state->epoch >= epoch) continue;
    state->epoch = epoch;
    state->owner_id = 0;
    state->owner_link = nullptr;
    state->earlier_write_count = write_count_;
  }
  released_.notify_all();
}

// An earlier incarnation may have renewed the token under this config.
uint64_t Member::get_resumption_token() const {
  const bool is_named = Incarnation{get_entry().incarnation()} == context_.incarnation;
  if (is_named && token_renewal_count_ == 0) return 0;
  return to_number(context_.incarnation) + token_renewal_count_;
}

// A comparison needs no synchronization. Another incarnation or a copy of this disk may have reported one.
bool Member::is_convergence_excluded() const {
  return state_ == State::kAdmitted && quorum_->get_next_replicas()[index_] &&
         ((status_.synced_number != config_number_ && status_.seal_digest == 0) || has_learners(get_config())) &&
         !is_comparing(get_config()) && Incarnation{get_entry().incarnation()} == context_.incarnation;
}

void Member::deactivate() { state_ = State::kDeactivated; }

bool Member::is_current() const {
  if (!is_active() || is_unverified()) return false;
  if (FEDPOOL_PLANTED_BUG("no_restart_merge") && quorum_->get_replicas()[index_]) return true;
  return std::max(converged_number_, recovered_number_) >= joined_number_ || is_verified_since_rejoin();
}

// A manager would record that, but the one that has readmitted the member may be gone.
bool Member::is_verified_since_rejoin() const {
  const proto::ShardMember& entry = get_entry();
  return context_.fences && verifies_member(context_.fences->get_evidence(), entry) &&
         get_disk_state(get_config(), entry) == proto::ShardMember::UNVERIFIED &&
         is_complete_if_intact(get_config(), grant_id_) && !resumption_record_.is_superseded() &&
         !FEDPOOL_PLANTED_BUG("verification_needs_manager");
}

void Member::mark_recovered() {
  recovered_number_ = get_config().number();
  if (state_ == State::kResumed) state_ = State::kAdmitted;
  resumption_record_.mark_recovered();
  notify_change();
}

void Member::cancel_comparison() {
  if (std::exchange(comparison_state_, ComparisonState::kNone) != ComparisonState::kNone) wake_waiters();
}

bool Member::try_join_comparison() {
  if (write_count_ != config_write_count_ || !is_comparable(*this)) return false;
  compute_digests(*this, status_);
  comparison_state_ = ComparisonState::kPending;
  return true;
}

void Member::decide_comparison() {
  if (comparison_state_ != ComparisonState::kUndecided) return;
  if (try_join_comparison()) return notify_change();
  comparison_state_ = ComparisonState::kNone;
}

void Member::report_hidden_blocks(VolumeId volume_id, BlockRange blocks) {
  if (status_.hidden_range) return;
  status_.hidden_range = {volume_id, blocks};
  notify_change();
}

void Member::set_unreadable_range(std::optional<CorruptRange> range) {
  if (std::exchange(unreadable_range_, range) != range) notify_change();
}

std::vector<VolumeId> Member::list_volumes_with_void_versions() const {
  std::vector<VolumeId> volume_ids;
  for (const auto& [volume_id, state] : volumes_) {
    if (!std::ranges::includes(state->empty_seals, state->commit_state.get_seals()) && !is_deleted(volume_id)) {
      volume_ids.push_back(volume_id);
    }
  }
  return volume_ids;
}

void Member::mark_synced() {
  status_.lacks_seal_space = false;
  status_.hidden_range.reset();
  status_.synced_number = get_config().number();
  mark_recovered();
}

const VolumeStatePtr& Member::get_volume_state(VolumeId volume_id) {
  const auto [entry, is_new] = volumes_.try_emplace(volume_id);
  if (is_new) {
    entry->second = std::make_shared<VolumeState>();
    entry->second->epoch = min_epoch_;
    CommitState& commit_state = entry->second->commit_state;
    commit_state.advance_watermark(context_.store.get_watermark(get_object_id(volume_id)));
    proto::CommitState stored;
    if (stored.ParseFromString(seal_space_.load_record(volume_id).value_or(""))) {
      commit_state.merge(stored);
      entry->second->stored_exception_digest = commit_state.compute_exception_digest();
    }
  }
  return entry->second;
}

std::set<VolumeId> Member::list_stored_volumes() const {
  const std::vector<VolumeId> with_blocks = context_.store.list_volumes(grant_id_);
  std::set<VolumeId> volume_ids(with_blocks.begin(), with_blocks.end());
  for (const VolumeId volume_id : seal_space_.list_volumes()) volume_ids.insert(volume_id);
  return volume_ids;
}

void Member::set_volumes(std::shared_ptr<const VolumeSet> volumes) {
  volume_set_ = std::move(volumes);
  slot_counter_.set_volumes(volume_set_);
  if (volume_set_->count_deleted() == deleted_volume_count_) return;
  deleted_volume_count_ = volume_set_->count_deleted();
  // This also drops the states that late requests have created since the previous deletion.
  std::erase_if(volumes_, [&](const auto& entry) { return is_deleted(entry.first); });
  wake_waiters();
}

bool Member::is_deleted(VolumeId volume_id) const { return volume_set_->is_deleted(volume_id); }

const proto::WriterRecord& Member::refresh_writer(VolumeId volume_id, VolumeState& state) const {
  if (state.writer.revision() >= volume_set_->revision) return state.writer;
  state.writer.Clear();
  state.writer.set_revision(volume_set_->revision);
  const auto holder = volume_set_->holders.find(volume_id);
  if (holder != volume_set_->holders.end()) state.writer.set_holder(holder->second);
  const auto identity = volume_set_->holder_identities.find(volume_id);
  if (identity != volume_set_->holder_identities.end()) *state.writer.mutable_identity() = identity->second;
  const auto rollback = volume_set_->rollbacks.find(volume_id);
  if (rollback != volume_set_->rollbacks.end()) *state.writer.mutable_rollback() = rollback->second;
  state.writer.set_is_retained(volume_set_->retained_ids.contains(volume_id));
  return state.writer;
}

Version Member::get_handed_off_version() const {
  return uses_standby_space() ? get_config_start(get_config().converged_number()) : Version{};
}

Task<Result<ExtentList>> Member::read_stored_extents(VolumeId volume_id, BlockRange blocks,
                                                     VersionRange versions) const {
  versions.after = std::max(versions.after, get_handed_off_version());
  return context_.store.read_extents(get_object_id(volume_id), blocks, versions, kMaxListedExtents);
}

VolumeView Member::get_view(VolumeId volume_id, Version first_skipped) {
  const VolumeStatePtr& state = get_volume_state(volume_id);
  return {context_.store, context_.sync_steps, {state, &state->commit_state}, get_object_id(volume_id), first_skipped};
}

Task<Result<ExtentList>> Member::read_extents(VolumeId volume_id, BlockRange blocks, VersionRange versions,
                                              Version first_skipped) {
  versions.after = std::max(versions.after, get_handed_off_version());
  return get_view(volume_id, first_skipped).read_extents(blocks, versions);
}

bool Member::has_extents(VolumeId volume_id) const {
  const store::ObjectSummary summary = context_.store.get_summary(get_object_id(volume_id));
  return summary.digest != 0 && summary.version_bound > get_handed_off_version();
}

Task<Status> Member::write_blocks(store::BlockWrite&& write, bool has_reservation) {
  RunningWrite running{.number = ++write_count_};
  running_writes_.push_back(running);
  const VolumeId volume_id = write.object_id.volume_id;
  const VolumeStatePtr state = get_volume_state(volume_id);
  // A watermark that came with a seal must not outlast it. That of the request is safe without one.
  if (!state->has_unstored_exceptions() || FEDPOOL_PLANTED_BUG("store_watermark_without_seal"))
    write.watermark = state->commit_state.get_watermark();
  write.is_only_copy = quorum_ && (quorum_->get_replicas().count() == 1 || quorum_->get_next_replicas().count() == 1);
  const absl::Cleanup notify_completion = [this] { write_completed_.notify_all(); };
  const bool is_zero = write.data.empty() && write.link_sources.empty();
  if (!state->recorded_addresses.admits_write(write.blocks, is_zero) && context_.record_layout) {
    const Result<VolumeAddresses> addresses =
        co_await context_.record_layout(get_config(), volume_id, write.blocks, is_zero);
    FEDPOOL_CO_RETURN_IF_ERROR(addresses.status());
    state->recorded_addresses = *addresses;
    write.is_deferrable = false;  // A fence may have started to wait meanwhile.
  }
  market::SpaceBudget::Reservation reservation;
  if (!has_reservation) FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.space.reserve_space(write, reservation));
  const Version version = write.version;
  const BlockRange blocks = write.blocks;
  Status status = co_await context_.store.write_blocks(std::move(write));
  slot_counter_.record_write(volume_id, blocks);
  // The watermark may have passed the write meanwhile, and no later one need follow.
  const VersionRange committed = store::get_committed_versions(state->commit_state.get_watermark());
  if (committed.contains(version)) context_.store.release_versions(get_object_id(volume_id), committed);
  if (state->commit_state.is_void(version)) {
    state->empty_seals.clear();
    ++state->void_write_count;
    void_versions_added_.notify_all();
  }
  if (is_deleted(volume_id)) wake_waiters();  // The blocks must be reclaimed.
  co_return status;
}

Task<Status> Member::write_detached(std::vector<store::BlockWrite> writes) {
  struct Progress {
    size_t remaining_count;
    Condition completed;
    Status status;
  };
  const auto progress = std::make_shared<Progress>(writes.size(), Condition(context_.runtime));
  for (store::BlockWrite& write : writes) {
    detached_writes_.spawn([this, progress, write = std::move(write)]() mutable -> Task<> {
      progress->status.Update(co_await write_blocks(std::move(write)));
      if (--progress->remaining_count == 0) progress->completed.notify_all();
    });
  }
  while (progress->remaining_count > 0) co_await progress->completed.wait();
  co_return progress->status;
}

Task<> Member::wait_for_writes() {
  const uint64_t last_number = write_count_;
  while (!running_writes_.empty() && running_writes_.front().number <= last_number) {
    FEDPOOL_COVER("replication.wait_for_running_write");
    context_.store.expedite_writes();
    co_await write_completed_.wait();
  }
}

bool Member::needs_seal_record(const CommitState& commit_state) const {
  const Version converged_through = get_config_start(quorum_ ? get_config().converged_number() : 0);
  return commit_state.has_exceptions() || commit_state.get_incomplete_through() > converged_through;
}

std::optional<std::string> Member::make_seal_record(const CommitState& commit_state) const {
  if (!needs_seal_record(commit_state)) {
    if (!commit_state.get_last_writer().exists()) return std::nullopt;
    return make_last_writer_message(commit_state.get_last_writer()).SerializeAsString();
  }
  proto::CommitState message = commit_state.to_message();
  message.clear_watermark();
  for (std::string* version :
       {message.mutable_seal_floor(), message.mutable_incomplete_through(), message.mutable_complete_through()}) {
    if (decode_object<Version>(to_bytes(*version)) == Version{}) version->clear();
  }
  return message.SerializeAsString();
}

Task<Status> Member::persist_seals(VolumeId volume_id) {
  void_versions_added_.notify_all();
  const VolumeStatePtr state = get_volume_state(volume_id);
  const uint64_t digest = state->commit_state.compute_exception_digest();
  Status status = co_await seal_space_.store_record(volume_id, make_seal_record(state->commit_state));
  if (status.ok()) state->stored_exception_digest = digest;
  const bool blocks_sync =
      absl::IsResourceExhausted(status) && !is_standby() && status_.synced_number != config_number_;
  if (blocks_sync && !std::exchange(status_.lacks_seal_space, true)) notify_change();
  co_return status;
}

Task<> Member::delete_volume(VolumeId volume_id) {
  const VolumeStatePtr state = get_volume_state(volume_id);
  state->commit_state = {};
  state->commit_state.drop_seals(kMaxVersion);
  Status status = co_await context_.store.discard_blocks(get_object_id(volume_id), kMaxVersion);
  // Another deletion may have dropped `state` meanwhile, and a new one would have the stored seals.
  volumes_[volume_id] = state;
  status.Update(co_await persist_seals(volume_id));
  volumes_.erase(volume_id);
  if (!status.ok()) log_warning("cannot delete volume_id={}: {}", to_number(volume_id), get_message(status));
}

Task<Result<store::BlockData>> Member::read_blocks(shaper::IoClass io_class, VolumeId volume_id, BlockRange blocks,
                                                   Version first_skipped, std::optional<TimePoint>* permit_time) {
  Result<store::BlockData> data =
      co_await shaped_store_.read_blocks(io_class, get_view(volume_id, first_skipped), blocks, permit_time);
  if (data.ok() && is_standby()) {
    const auto is_handed_off = [&](const Extent& extent) { return extent.version <= get_handed_off_version(); };
    data->extents.erase(std::remove_if(data->extents.begin(), data->extents.end(), is_handed_off), data->extents.end());
  }
  if (absl::IsDataLoss(data.status()) && suspect_blocks_.add_blocks(volume_id, blocks)) notify_change();
  co_return data;
}

ReplicaStatus Member::get_status() const {
  ReplicaStatus status = status_;
  status.config_number = is_active() && !is_read_only() ? get_config().number() : 0;
  if (is_active() && !epoch_record_.is_covered(get_base_epoch(config_number_))) {
    if (needs_durable_report(*quorum_)) status.config_number = 0;
    // Equal digests end a move with learners only in its promotion, which gives up nothing.
    if (!has_learners(get_config())) status.seal_digest = 0;
  }
  // A convergence would release copies in other racks.
  if (is_in_other_rack_) status.synced_number = status.seal_digest = 0;
  status.is_current = is_current();
  status.is_superseded = resumption_record_.is_superseded();
  status.used_bytes = context_.store.get_used_bytes(grant_id_);
  status.slot_bytes = slot_counter_.get_slot_bytes();
  status.slot_index_bytes = slot_counter_.get_index_bytes();
  status.has_uncounted_slots = slot_counter_.has_uncounted_slots();
  suspect_blocks_.fill_status(status);
  if (unreadable_range_) status.hidden_range = unreadable_range_;
  return status;
}

void Member::request_sync() {
  if (!std::exchange(status_.needs_sync, true)) notify_change();
}

void Member::mark_quorum_missed() {
  required_converged_number_ = get_config().number() + 1;
  request_sync();
}

void Member::wake_waiters() {
  ++change_count_;
  changed_.notify_all();
}

void Member::notify_change() {
  wake_waiters();
  notify_listener();
}

void Member::notify_listener() {
  if (context_.status_listener && state_ != State::kDeactivated) context_.status_listener(pool_id_, grant_id_);
}

}  // namespace fedpool::replication
