#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/task_scope.h"
#include "market/space_budget.h"
#include "replication/commit_state.h"
#include "replication/epoch.h"
#include "replication/epoch_record.h"
#include "replication/quorum.h"
#include "replication/replica_host.h"
#include "replication/resumption_record.h"
#include "replication/resumption_tokens.h"
#include "replication/seal_space.h"
#include "replication/shaped_store.h"
#include "replication/slot_counter.h"
#include "replication/suspect_blocks.h"
#include "replication/turn_queue.h"
#include "replication/volume_set.h"
#include "replication/wire.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "runtime/step_queue.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// What the members on one server share.
struct MemberContext {
  Runtime& runtime;
  rpc::Endpoint& endpoint;
  store::BlockStore& store;
  store::MetadataStore& metadata;
  shaper::Shaper& shaper;
  Incarnation incarnation;
  market::SpaceBudget space{store, metadata};
  std::function<void(PoolId, GrantId)> status_listener;
  HotBlockCache hot_blocks;
  LayoutRecorder record_layout;
  std::unique_ptr<FenceMemory> fences;
  ResumptionHooks resumption_hooks;
  HostRecordSync sync_host_record = []() -> Task<> { co_return; };
  StepQueue sync_steps{runtime};
};

// A member's state for one volume. Only the seals, the last writer and, with each write, the watermark are durable.
struct VolumeState {
  uint64_t epoch = 0;
  uint64_t owner_id = 0;
  uint64_t owner_start_epoch = 0;    // The epoch in which owner_id last changed.
  uint64_t owner_gateway_id = 0;     // 0 unless the member has granted the owner's fence.
  rpc::LinkPtr owner_link;           // Null once the owner has released the epoch.
  uint64_t earlier_write_count = 0;  // Member::get_write_count() when the epoch began.
  // The (epoch, owner_id) of the latest fence with Resumptions, granted or not, and of the latest one that I/O
  // followed.
  std::pair<uint64_t, uint64_t> requested_fence;
  std::pair<uint64_t, uint64_t> followed_fence;
  TurnQueue turns;
  proto::WriterRecord writer;          // From the fences, and from the catalog at the last Member::refresh_writer().
  VolumeAddresses recorded_addresses;  // The latest result of the LayoutRecorder.
  CommitState commit_state;
  uint64_t stored_exception_digest = 0;
  std::vector<VersionRange> empty_seals;  // Sorted. The member stores no version within these.
  uint64_t void_write_count = 0;
  uint64_t written_epoch = 0;  // See proto::FenceRequest::Response.
  // The last writer before the consecutive fences of gateways that do not register, and the mark of the latest one.
  struct FenceMarks {
    LastWriter previous;
    uint64_t first_epoch = 0;
    Version version;
    std::set<GrantId> grant_ids;  // Of the members in their configs.
  };
  std::unique_ptr<FenceMarks> fence_marks;
  uint64_t released_epoch = 0;  // The member has released the reversible writes of the lower epochs.

  [[nodiscard]] bool has_unstored_exceptions() const {
    return commit_state.has_exceptions() && commit_state.compute_exception_digest() != stored_exception_digest;
  }
};

using VolumeStatePtr = std::shared_ptr<VolumeState>;

// The state of one replica or standby, and its only path for changing the store.
class Member {
 public:
  // Each config decides anew between kInactive and kAdmitted. The states from kAdmitted on are active.
  enum class State : uint8_t {
    kDeactivated,  // The grant is released. Final.
    kInactive,     // The latest config names no process that this one may act as.
    kAdmitted,     // It names this process or one that it continues, or the member has recovered after a resumption.
    kResumed,      // The member acts under a config from before a reboot, and has not recovered yet.
    kReadOnly,     // As kResumed, but without a bound on its earlier epochs. It recovers only after another resumption.
  };

  // Under a config with is_comparing_replicas().
  enum class ComparisonState : uint8_t {
    kNone,       // The replica synchronizes.
    kUndecided,  // It cannot be compared yet, perhaps only for lack of a watermark.
    kPending,    // It reports digests, and postpones its synchronization.
  };

  Member(MemberContext& context, PoolId pool_id, GrantId grant_id);

  [[nodiscard]] MemberContext& get_context() const { return context_; }
  [[nodiscard]] PoolId get_pool_id() const { return pool_id_; }
  [[nodiscard]] GrantId get_grant_id() const { return grant_id_; }
  [[nodiscard]] store::ObjectId get_object_id(VolumeId volume_id) const { return {grant_id_, volume_id}; }
  ShapedStore& get_shaped_store() { return shaped_store_; }

  // Ignores a config that is invalid, of another shard, or not newer than the present one.
  void apply_config(const proto::ShardConfig& config);
  // Requires state.owner_link, and is_sent_to_owner(type).
  // The payload of a kConfigNotice is the signed config, which saves the owner a fence. 0.5.0 neither sends nor reads
  // it.
  void notify_owner(FrameType type, VolumeId volume_id, const VolumeState& state, const Buffer& payload = {}) const;
  // Call before the member acts under `epoch`.
  void remember_epoch(uint64_t epoch) const {
    if (context_.fences) context_.fences->raise_epoch(grant_id_, epoch);
  }
  // Must cover an epoch before the member grants it, and a config before the member takes part in its convergence.
  EpochRecord& get_epoch_record() { return epoch_record_; }
  // Deposes the owners of lower epochs in all volumes, and grants only higher ones.
  void refuse_epochs_through(uint64_t epoch);
  // Activates the member under its present config, which names an incarnation from before a reboot.
  void resume_config(Relocations relocations, bool is_read_only);
  // Whether it has done so with a disk that may be old, and has not caught up. It then serves only its peers, and
  // gateways with a read-only epoch.
  [[nodiscard]] bool is_unverified() const {
    return is_read_only() || (state_ == State::kResumed && !has_writes_of(get_entry()));
  }
  [[nodiscard]] bool is_read_only() const { return state_ == State::kReadOnly; }
  // As FenceMemory::has_writes_of(), unless a peer has refuted that.
  [[nodiscard]] bool has_writes_of(const proto::ShardMember& entry) const {
    return context_.fences->has_writes_of(entry) && !resumption_record_.is_superseded();
  }
  ResumptionRecord& get_resumption_record() { return resumption_record_; }
  [[nodiscard]] const proto::Resumptions& get_resumptions() const { return resumption_record_.get_resumptions(); }
  // Returns whether an entry was new. If one supersedes this disk, the member becomes inactive, as by a reboot.
  bool merge_resumptions(const proto::Resumptions& reported);
  // A copy of this disk may have started a generation that the member has missed. Returns false for an `epoch` of such
  // a generation, until run_resumption() has merged the records of a majority.
  bool check_generation(uint64_t epoch);
  // Returns 0 if no such check is pending.
  [[nodiscard]] uint64_t get_unchecked_epoch() const {
    return unchecked_epoch_ > checked_epoch_ ? unchecked_epoch_ : 0;
  }
  void mark_epoch_checked(uint64_t epoch) { checked_epoch_ = std::max(checked_epoch_, epoch); }
  [[nodiscard]] uint64_t get_resumption_token() const;
  void renew_resumption_token() { ++token_renewal_count_; }
  // See StartSyncRequest.min_epoch.
  [[nodiscard]] uint64_t get_recovery_epoch() const { return is_unverified() ? min_epoch_ : 0; }
  ResumptionTokens& get_peer_tokens() { return peer_tokens_; }
  // Refuses all further requests.
  void deactivate();
  // Whether the latest config names this member, and this incarnation or one that it resumes. The accessors of the
  // config require it.
  [[nodiscard]] bool is_active() const { return state_ >= State::kAdmitted; }
  [[nodiscard]] bool has_config(uint64_t number) const { return is_active() && config_number_ == number; }
  // Zero before the first config.
  [[nodiscard]] uint64_t get_config_number() const { return config_number_; }
  [[nodiscard]] const std::shared_ptr<const ShardQuorum>& get_quorum() const { return quorum_; }
  [[nodiscard]] const proto::ShardConfig& get_config() const { return quorum_->get_config(); }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] const proto::ShardMember& get_entry() const { return *quorum_->get_members()[index_]; }
  // Also true for a former member.
  [[nodiscard]] bool is_standby() const { return is_active() && is_standby_; }
  [[nodiscard]] bool is_former_member() const { return is_active() && quorum_->get_former_members()[index_]; }
  // The destination of a cancelled move has its own capacity, and keeps all its data.
  [[nodiscard]] bool uses_standby_space() const {
    return is_standby() && !(is_former_member() && get_entry().former_role() == proto::ShardMember::DESTINATION);
  }
  [[nodiscard]] bool is_voting_standby() const {
    return is_standby() && get_config().is_standby_voter() && get_config().replicas_size() % 2 == 0;
  }
  // The member has resumed outside the rack in its config, so it must count as no copy.
  [[nodiscard]] bool is_in_other_rack() const { return is_in_other_rack_; }
  [[nodiscard]] bool is_current() const;
  // Records that the replica has caught up under the present config, since its restart or creation.
  void mark_recovered();
  // Records that the replica has merged a sync quorum under the present config.
  void mark_synced();
  // Whether the convergence of the present config needs that of this replica, and no process can have reported it.
  [[nodiscard]] bool is_convergence_excluded() const;
  [[nodiscard]] ComparisonState get_comparison_state() const { return comparison_state_; }
  // Ends kUndecided. The replica takes part only with the blocks that it had when it received the config.
  void decide_comparison();
  void cancel_comparison();
  // Keeps the first range until the next config or mark_synced().
  void report_hidden_blocks(VolumeId volume_id, BlockRange blocks);
  // Takes precedence over that range, until the next call.
  void set_unreadable_range(std::optional<CorruptRange> range);

  // The member drops the state of a deleted volume, so copy the pointer to use it after a suspension point.
  const VolumeStatePtr& get_volume_state(VolumeId volume_id);
  // Returns the volumes with stored blocks or seals, deleted ones included.
  [[nodiscard]] std::set<VolumeId> list_stored_volumes() const;
  // Of the volumes that were used since the start, those with a seal that read_tail() has not found empty.
  [[nodiscard]] std::vector<VolumeId> list_volumes_with_void_versions() const;
  // Notified when that list may have grown.
  Condition& get_void_condition() { return void_versions_added_; }
  void set_volumes(std::shared_ptr<const VolumeSet> volumes);
  [[nodiscard]] bool is_deleted(VolumeId volume_id) const;
  // Merges the catalog into state.writer, and returns that.
  const proto::WriterRecord& refresh_writer(VolumeId volume_id, VolumeState& state) const;

  // Returns the highest version that a standby has handed off and must no longer report; zero on a replica.
  [[nodiscard]] Version get_handed_off_version() const;
  // Returns the first kMaxListedExtents extents that are not handed off.
  [[nodiscard]] Task<Result<ExtentList>> read_stored_extents(VolumeId volume_id, BlockRange blocks,
                                                             VersionRange versions = {}) const;
  // Whether the volume has such an extent.
  [[nodiscard]] bool has_extents(VolumeId volume_id) const;
  VolumeView get_view(VolumeId volume_id, Version first_skipped = kMaxVersion);
  // As read_stored_extents(), but from that view.
  Task<Result<ExtentList>> read_extents(VolumeId volume_id, BlockRange blocks, VersionRange versions = {},
                                        Version first_skipped = kMaxVersion);

  // Requires a permit. The caller must not be cancelled while the member exists; see write_detached().
  // Reserves its space, unless the caller has. `write` must outlive the task.
  Task<Status> write_blocks(store::BlockWrite&& write, bool has_reservation = false);
  // Runs `writes` concurrently and to completion, even if the caller is cancelled.
  Task<Status> write_detached(std::vector<store::BlockWrite> writes);
  // Returns once the writes that have started are complete.
  Task<> wait_for_writes();
  [[nodiscard]] uint64_t get_write_count() const { return write_count_; }
  // Considers the first `write_count` writes that have started.
  [[nodiscard]] bool is_any_write_running(uint64_t write_count) const {
    return !running_writes_.empty() && running_writes_.front().number <= write_count;
  }
  Task<Status> persist_seals(VolumeId volume_id);
  // Whether more than the last writer of `commit_state` has to be durable.
  [[nodiscard]] bool needs_seal_record(const CommitState& commit_state) const;
  // Returns nullopt if nothing of `commit_state` has to be durable.
  [[nodiscard]] std::optional<std::string> make_seal_record(const CommitState& commit_state) const;
  SealSpace& get_seal_space() { return seal_space_; }
  SlotCounter& get_slot_counter() { return slot_counter_; }
  // See ReplyHeader::lacks_snapshot_space.
  [[nodiscard]] bool lacks_snapshot_space() const {
    return slot_counter_.is_allowance_exceeded() && is_active() && quorum_->get_next_replicas()[index_];
  }
  Task<> delete_volume(VolumeId volume_id);

  // Reads the view through the shaper, and records the range for repair if it is corrupt.
  Task<Result<store::BlockData>> read_blocks(shaper::IoClass io_class, VolumeId volume_id, BlockRange blocks,
                                             Version first_skipped = kMaxVersion,
                                             std::optional<TimePoint>* permit_time = nullptr);
  SuspectBlocks& get_suspect_blocks() { return suspect_blocks_; }

  // The latest config under which this standby stored a write that a replica did not receive.
  [[nodiscard]] uint64_t get_skipped_number() const { return skipped_number_; }
  void mark_replica_skipped() { skipped_number_ = get_config().number(); }

  [[nodiscard]] ReplicaStatus get_status() const;
  void request_sync();
  // Requests syncs until the replicas have converged under a later config than the present one.
  void mark_quorum_missed();
  void add_copied_bytes(uint64_t byte_count) { status_.copied_bytes += byte_count; }
  // Wakes the waiters of get_change_condition() and calls the status listener.
  void notify_change();
  Condition& get_change_condition() { return changed_; }
  // Counts the notifications of that condition.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  // Notified when an owner releases its epoch or the config changes.
  Condition& get_release_condition() { return released_; }

 private:
  struct RunningWrite : ListHook {
    uint64_t number = 0;
  };

  // With kAdmitted, the member becomes inactive unless it may act under the config.
  void install_config(std::shared_ptr<const ShardQuorum> quorum, State state);
  [[nodiscard]] bool is_verified_since_rejoin() const;
  bool try_join_comparison();
  void wake_waiters();
  void notify_listener();

  MemberContext& context_;
  PoolId pool_id_;
  GrantId grant_id_;
  ShapedStore shaped_store_;
  std::shared_ptr<const ShardQuorum> quorum_;
  State state_ = State::kInactive;
  size_t index_ = 0;  // Valid while the member is active.
  // Copied from the config, because every request needs them and the config is rarely in the processor's cache.
  bool is_standby_ = false;
  bool is_in_other_rack_ = false;
  ComparisonState comparison_state_ = ComparisonState::kNone;
  uint64_t config_number_ = 0;
  uint64_t inherited_epoch_ = context_.fences ? context_.fences->get_epoch(grant_id_) : 0;
  uint64_t min_epoch_ = inherited_epoch_;
  uint64_t checked_epoch_ = 0;
  uint64_t unchecked_epoch_ = 0;
  uint64_t converged_number_ = 0;
  uint64_t joined_number_ = 0;
  uint64_t recovered_number_ = 0;
  uint64_t skipped_number_ = 0;
  uint64_t required_converged_number_ = 0;
  ReplicaStatus status_;
  std::optional<CorruptRange> unreadable_range_;
  std::map<VolumeId, VolumeStatePtr> volumes_;
  std::shared_ptr<const VolumeSet> volume_set_ = std::make_shared<VolumeSet>();
  size_t deleted_volume_count_ = 0;  // At the last set_volumes().
  SuspectBlocks suspect_blocks_{context_.metadata, grant_id_};
  SealSpace seal_space_{context_.metadata, grant_id_};
  SlotCounter slot_counter_{context_.runtime, context_.endpoint, context_.store, grant_id_,
                            [this] { notify_listener(); }};
  uint64_t write_count_ = 0;
  uint64_t config_write_count_ = 0;  // When the member received its config.
  IntrusiveList<RunningWrite> running_writes_;
  Condition write_completed_;
  uint64_t change_count_ = 0;
  Condition changed_;
  Condition released_;
  Condition void_versions_added_{context_.runtime};
  uint64_t token_renewal_count_ = 0;
  ResumptionTokens peer_tokens_;
  ResumptionRecord resumption_record_{context_.metadata, grant_id_};
  EpochRecord epoch_record_;
  TaskScope detached_writes_;
};

using MemberPtr = std::shared_ptr<Member>;

}  // namespace fedpool::replication
