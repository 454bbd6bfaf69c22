#pragma once

#include <memory>

#include "client/transport/shard_locator.h"
#include "replication/commit_state.h"
#include "replication/control_block.h"
#include "replication/resumption_record.h"
#include "replication/resumption_tokens.h"
#include "replication/version_ranges.h"
#include "runtime/scoped_increment.h"

namespace fedpool::client {

// The most tenant writes that an owner sends above its watermark. That bounds what members retain, and what the next
// settlement stores again and lists in its seal.
inline constexpr uint64_t kMaxTailWriteCount = 256;

class WriterClaim;

// What a gateway keeps about one volume within one shard, across its epochs.
struct OwnerState {
  ShardLocator& locator;
  VolumeId volume_id;
  WriterClaim* claim = nullptr;  // Without one, the volume must not be exclusive.
  bool is_clone = false;         // A live hole then differs from zeros, so each write needs the sequence of its kind.
  GatewayContext& gateway = locator.get_pool().gateway;
  uint64_t owner_id = gateway.runtime.get_random().draw_id<uint64_t>();
  // The highest epoch that this or another owner is known to have used.
  uint64_t highest_epoch = 0;
  Version last_write_version;                        // The highest that this owner has given to a write.
  TimePoint space_shortage_time = TimePoint::min();  // When a rewrite last failed for lack of space.
  replication::CommitState commit_state;
  replication::ResumptionTokens resumption_tokens;
  proto::Resumptions resumptions;
  // Notified when an epoch ends.
  Condition changed{gateway.runtime};
  // The versions above the watermark that this owner has committed in epochs in which a member was full. They need no
  // rewrite, for which the members may lack the space. Sorted and disjoint.
  std::vector<VersionRange> committed_versions;
  bool has_unregistered_writer = false;  // A write has arrived while the version gate was closed.
};

class Ownership;

// Waits for replies, and for the end of an epoch.
class EpochWaiter : public ListHook {
 public:
  explicit EpochWaiter(Ownership& ownership);
  virtual ~EpochWaiter() = default;

  // Makes the waiter examine its state again, from the event loop.
  virtual void post_step() = 0;
  // The same, but perhaps at once. That may destroy the waiter and whatever its request owns.
  virtual void run_step() { post_step(); }
  // Something waits for the watermark, so a deferrable write must be committed now.
  virtual void expedite_write() {}
};

// A write that has a version and no write quorum yet, or a hold that keeps the watermark below a version.
struct UncommittedWrite : ListHook {
  Version version;
  uint64_t earlier_write_count = 0;  // Of the writes that count toward the tail limit.
  bool is_hold = false;
  bool is_readable = false;              // A majority has it, and a write quorum is not expected soon.
  EpochWaiter* became_oldest = nullptr;  // If set, woken when the watermark is just below `version`.
};

// One epoch of a gateway, from the start of its fence. Once it has ended, its requests fail with kCancelled and must be
// repeated under a later epoch.
class Ownership : private RouteListener {
 public:
  // A condition that is also notified when the epoch ends.
  struct Wakeup final : EpochWaiter, Condition {
    explicit Wakeup(Ownership& ownership) : EpochWaiter(ownership), Condition(ownership.get_runtime()) {}
    void post_step() override { notify_all(); }
  };

  // Proposes the next epoch under the latest config.
  explicit Ownership(OwnerState& state);

  [[nodiscard]] OwnerState& get_state() const { return state_; }
  [[nodiscard]] Runtime& get_runtime() const { return state_.gateway.runtime; }
  [[nodiscard]] HedgePolicy& get_hedge_policy() const { return state_.locator.get_pool().hedge_policy; }
  [[nodiscard]] const ShardRoute& get_route() const { return *route_; }
  [[nodiscard]] uint64_t get_epoch() const { return epoch_; }
  // As its fence has told the members. Otherwise no write of the epoch needs a LastWriter, and none may rely on one.
  [[nodiscard]] bool registers_writers() const { return registers_writers_; }
  // The last writer of the commit state, or the one before the marks of gateways of 0.5.0 that have only read.
  [[nodiscard]] const replication::LastWriter& get_actual_writer() const {
    return unmarked_writer_ ? *unmarked_writer_ : state_.commit_state.get_last_writer();
  }
  // The latter holds from the fence until the first registration.
  void set_unmarked_writer(std::optional<replication::LastWriter> record) { unmarked_writer_ = record; }
  // The watermark is left to the sender.
  [[nodiscard]] replication::RequestHeader make_header(replication::FrameType type) const;
  // Returns the watermark that the member may be sent, which is zero while it is uninformed.
  [[nodiscard]] Version get_watermark(size_t member_index) const {
    return get_uninformed_members()[member_index] ? Version{} : state_.commit_state.get_watermark();
  }

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  void end_epoch();
  // Tells the members that another gateway may fence, and ends the epoch.
  void release_epoch();
  // Records that no earlier epoch has an unresolved write. From now on, the watermark follows the committed writes.
  // With `holds_tail`, it stays below the tail of those epochs until release_tail().
  void mark_settled(bool holds_tail = false);
  void release_tail();

  // The members last known to count in read quorums.
  [[nodiscard]] MemberSet get_current_members() const { return current_members_; }
  void set_current(size_t member_index, bool is_current) { current_members_[member_index] = is_current; }

  // Those whose requests need RequestHeader::kNeedsFence.
  [[nodiscard]] MemberSet get_resumed_members() const { return resumed_members_; }

  // The members that have answered neither the fence nor a later request. Such a member may still answer pings, while
  // its disk is stalled.
  [[nodiscard]] MemberSet get_stalled_members() const { return stalled_members_; }
  void set_stalled(size_t member_index, bool is_stalled) {
    stalled_members_[member_index] = is_stalled;
    if (!is_stalled && get_uninformed_members()[member_index]) uninformed_member_replied_.notify_all();
  }

  // The members that may lack the exceptions of the commit state, unless a write quorum has them. If a restored host
  // loses those, a fence must not learn the watermark from another member either.
  [[nodiscard]] MemberSet get_uninformed_members() const {
    return state_.commit_state.has_exceptions() ? uninformed_members_ : MemberSet();
  }
  void set_informed_members(MemberSet members);
  Condition& get_uninformed_reply_condition() { return uninformed_member_replied_; }

  // Records that a member has refused a write for lack of space.
  void record_full_member() { has_full_member_ = true; }
  [[nodiscard]] bool has_full_member() const { return has_full_member_; }

  // The members whose latest reply has ReplyHeader::lacks_snapshot_space.
  MemberSet& get_members_without_snapshot_space() { return members_without_snapshot_space_; }

  // Whether a rewrite has waited in vain for its write quorum. The later ones then do not wait.
  [[nodiscard]] bool has_delayed_rewrite() const { return has_delayed_rewrite_; }
  void record_delayed_rewrite() { has_delayed_rewrite_ = true; }

  // Records that a member considers the volume deleted. Ends the epoch once the other members are no majority.
  void record_deletion(size_t member_index);
  [[nodiscard]] bool is_volume_deleted() const { return !route_->is_majority(~deleting_members_); }

  // Whether a further tenant write stays within the tail limit. The oldest uncommitted write has been sent, so it
  // never waits for that.
  [[nodiscard]] bool has_tail_capacity() const { return static_cast<double>(get_tail_length() + 1) <= tail_limit_; }
  // Halves the limit, once per tail, after a replica has lacked the undo space for the write `sequence`. Commits raise
  // it again.
  void reduce_tail_limit(uint64_t sequence);
  // Leaves half of the limit to the writes of the history, which count toward no limit.
  void reserve_tail_for_history();
  // Whether a tenant write may soon wait for the watermark.
  [[nodiscard]] bool is_tail_congested() const { return static_cast<double>(2 * get_tail_length()) >= tail_limit_; }
  // Makes the deferrable writes in progress urgent.
  void expedite_writes();
  [[nodiscard]] ScopedIncrement count_deferrable_write() { return ScopedIncrement(deferrable_write_count_); }
  Condition& get_watermark_condition() { return watermark_advanced_; }
  // Assigns the next version. The caller must either commit the write or end the epoch.
  void start_write(UncommittedWrite& write);
  // As start_write(), for a write of the history.
  void start_history_write(UncommittedWrite& write);
  // Skips sequences until the next write is of `kind`. One with data gets the sequence of a hole.
  void skip_to_kind(replication::EntryKind kind);
  // Returns a version that no write will have.
  Version skip_version() { return {epoch_, ++last_sequence_}; }
  // Returns a version that no earlier write exceeds, and that every later write does. It is a new one unless it is
  // above `previous`.
  Version choose_record_version(Version previous);
  // Keeps the watermark below the write that has just started. The caller must either release it or end the epoch.
  void hold_watermark(UncommittedWrite& hold);
  void release_watermark(UncommittedWrite& hold);
  [[nodiscard]] Version get_next_version() const { return {epoch_, last_sequence_ + 1}; }
  // Includes the skipped sequences.
  [[nodiscard]] uint64_t get_write_count() const { return last_sequence_; }
  void mark_readable(UncommittedWrite& write);
  void commit_write(UncommittedWrite& write);
  // Call after commit_write(). Unless a further write carries the watermark, it is sent to `members`: the sooner, the
  // larger `block_count` is, and without deferral if that is 0.
  void schedule_watermark(MemberSet members, uint64_t block_count);
  void send_watermark(Duration max_delay = 0s);
  // Whether a read may return `version`, which is of this epoch or settled.
  [[nodiscard]] bool is_readable(Version version) const;
  Condition& get_readable_condition() { return became_readable_; }

 private:
  friend EpochWaiter;

  void handle_route_change() override { end_epoch(); }
  [[nodiscard]] uint64_t get_tail_length() const {
    if (is_tail_held_) return limited_write_count_;
    return uncommitted_writes_.empty() ? 0 : limited_write_count_ - uncommitted_writes_.front().earlier_write_count;
  }
  // Whether the watermark has passed every write.
  [[nodiscard]] bool is_tail_empty() const { return is_settled_ && !is_tail_held_ && uncommitted_writes_.empty(); }
  void advance_watermark();
  void send_release(MemberSet members, uint16_t probe_flags, Duration max_delay) const;
  void handle_watermark_timeout();
  void record_committed_versions();

  OwnerState& state_;
  RoutePtr route_;
  uint64_t epoch_;
  MemberSet current_members_;
  MemberSet resumed_members_ = replication::select_resumed_members(state_.resumptions, *route_);
  MemberSet stalled_members_;
  MemberSet uninformed_members_ = route_->get_all();
  MemberSet deleting_members_;
  MemberSet members_without_snapshot_space_;
  std::optional<replication::LastWriter> unmarked_writer_;
  bool registers_writers_ = !state_.has_unregistered_writer || state_.gateway.endpoint.is_version_gate_open();
  bool has_ended_ = false;
  bool is_settled_ = false;
  bool is_tail_held_ = false;
  bool has_full_member_ = false;
  bool has_delayed_rewrite_ = false;
  uint64_t last_sequence_ = 0;
  uint64_t limited_write_count_ = 0;  // The writes that count toward the tail limit.
  size_t deferrable_write_count_ = 0;
  double max_tail_limit_ = kMaxTailWriteCount;
  double tail_limit_ = kMaxTailWriteCount;
  uint64_t reduction_sequence_ = 0;  // last_sequence_ at the last reduction of tail_limit_.
  // What was written since send_watermark().
  uint64_t unreleased_block_count_ = 0;
  MemberSet unreleased_members_;
  bool is_watermark_urgent_ = false;
  MemberSet deferred_members_;  // Whose links may still hold a watermark.
  Timer watermark_timer_{get_runtime(), [this] { handle_watermark_timeout(); }};
  IntrusiveList<UncommittedWrite> uncommitted_writes_;
  IntrusiveList<EpochWaiter> waiters_;
  Wakeup became_readable_{*this};
  Wakeup watermark_advanced_{*this};
  Wakeup uninformed_member_replied_{*this};
};

inline EpochWaiter::EpochWaiter(Ownership& ownership) { ownership.waiters_.push_back(*this); }

using OwnershipPtr = std::shared_ptr<Ownership>;

inline Status make_epoch_ended_error() { return absl::CancelledError(); }

}  // namespace fedpool::client
