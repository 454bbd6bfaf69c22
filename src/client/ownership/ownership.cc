#include "client/ownership/ownership.h"
#include "client/trial.h"  // TRIAL

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/epoch.h"

namespace fedpool::client {
namespace {

// Members retain what a write has replaced until they get a later watermark. It is queued about this long after a
// write, or sent at once after this many blocks.
constexpr Duration kWatermarkDelay = 100ms;
constexpr uint64_t kMinReleasedBlockCount = 256;
// The watermark of fewer blocks is queued this much later, so that one frame serves several writes of a quiet shard.
constexpr uint64_t kMinPromptBlockCount = 16;
constexpr Duration kSparseWatermarkDelay = 2s;
// The watermark of one block waits this long for another frame on its link, and that of n blocks 1/n as long. A packet
// of its own costs a member as much as a request. See journal/sparse-traffic.md.
constexpr Duration kMaxBlockDeferral = 8s;

uint64_t choose_epoch(const ShardRoute& route, uint64_t highest_epoch) {
  const uint64_t epoch = std::max(highest_epoch, replication::get_base_epoch(route.get_config().number()));
  if (!route.is_read_only()) return epoch + 1;
  return replication::get_next_read_only_epoch(epoch, route.get_relocations().arbiter_index);
}

// Members that have resumed fully would grant a read-only epoch beyond the limit.
RoutePtr choose_route(OwnerState& state) {
  const RoutePtr route = state.locator.get_route();
  if (route->is_read_only() && !replication::is_below_read_only_limit(choose_epoch(*route, state.highest_epoch)))
    state.locator.clear_read_only_members();
  return state.locator.get_route();
}

}  // namespace

Ownership::Ownership(OwnerState& state)
    : state_(state),
      route_(choose_route(state)),
      epoch_(choose_epoch(*route_, state.highest_epoch)),
      current_members_(route_->select_members([this](const proto::ShardMember& member) {
        return member.joined_number() <= route_->get_config().converged_number();
      })) {
  state.locator.add_listener(*this);
}

replication::RequestHeader Ownership::make_header(replication::FrameType type) const {
  return {.type = type,
          .flags = state_.commit_state.has_aborted_writes() ? replication::RequestHeader::kAbortedWrites : uint8_t{0},
          .volume_id = state_.volume_id,
          .owner_id = state_.owner_id,
          .version = replication::get_epoch_start(epoch_)};
}

void Ownership::set_informed_members(MemberSet members) {
  const bool is_safe = route_->is_write_quorum(members) || FEDPOOL_PLANTED_BUG("watermark_without_seal");
  uninformed_members_ = is_safe ? MemberSet() : route_->get_all() & ~members;
}

void Ownership::end_epoch() {
  if (std::exchange(has_ended_, true)) return;
  if (has_full_member_) record_committed_versions();
  send_watermark();
  for (EpochWaiter& waiter : waiters_) waiter.post_step();
  state_.changed.notify_all();
}

void Ownership::release_epoch() {
  // The next read-only epoch is not adjacent, and needs a seal anyway. Without a gap, that extends the previous seal.
  if (is_tail_empty() && !has_ended_ && !route_->is_read_only()) {
    state_.commit_state.advance_watermark(replication::get_epoch_end(epoch_));
  }
  unreleased_members_.reset();
  deferred_members_.reset();
  end_epoch();
  send_release(route_->get_all(), /*probe_flags=*/0, /*max_delay=*/0s);
}

void Ownership::send_release(MemberSet members, uint16_t probe_flags, Duration max_delay) const {
  replication::RequestHeader header = make_header(replication::FrameType::kRelease);
  header.probe_flags = probe_flags;
  for (const size_t index : MemberIndices(members)) {
    header.grant_id = route_->get_grant_id(index);
    header.watermark = get_watermark(index);
    tcount(12);  // TRIAL
    // A standby would repeat its hand-off until it has the watermark.
    route_->get_channel(index).get_link().defer_frame(get_object_bytes(header),
                                                      route_->get_standbys()[index] ? 0s : max_delay);
  }
}

void Ownership::record_deletion(size_t member_index) {
  deleting_members_.set(member_index);
  if (is_volume_deleted()) end_epoch();
}

void Ownership::mark_settled(bool holds_tail) {
  FEDPOOL_CHECK(!is_settled_ && uncommitted_writes_.empty(), "epoch={:x} is settled twice or during a rewrite", epoch_);
  is_settled_ = true;
  is_tail_held_ = holds_tail;
  limited_write_count_ = 0;
  advance_watermark();
  if (!has_ended_) state_.committed_versions.clear();
  if (unreleased_members_.any()) schedule_watermark({}, 0);
  // Only a search ends a read-only route, and requests that succeed start none.
  if ((route_->get_read_only_replicas() & current_members_).any() && !FEDPOOL_PLANTED_BUG("keep_read_only_route"))
    state_.locator.search_config();
}

void Ownership::release_tail() {
  if (!std::exchange(is_tail_held_, false)) return;
  advance_watermark();
  schedule_watermark(route_->get_all(), 0);
}

void Ownership::start_write(UncommittedWrite& write) {
  FEDPOOL_CHECK(!is_settled_ || has_tail_capacity(), "the tail of epoch={:x} is full at sequence={}", epoch_,
                last_sequence_);
  start_history_write(write);
  ++limited_write_count_;
  if (deferrable_write_count_ > 0 && is_tail_congested()) expedite_writes();
}

void Ownership::start_history_write(UncommittedWrite& write) {
  write.version = state_.last_write_version = {epoch_, ++last_sequence_};
  write.earlier_write_count = limited_write_count_;
  uncommitted_writes_.push_back(write);
  if (last_sequence_ >= replication::kMaxSequence - 2 * replication::kZeroKindCount) end_epoch();
}

void Ownership::skip_to_kind(replication::EntryKind kind) {
  // The repair of a corrupt write that was never acknowledged gives its version the previous contents, often a hole.
  if (kind == replication::EntryKind::kData) kind = replication::EntryKind::kHole;
  while (replication::get_entry_kind({{}, get_next_version(), /*is_zero=*/true}) != kind) skip_version();
  // Members keep their last undo space for the write just above the watermark.
  if (uncommitted_writes_.empty()) advance_watermark();
}

Version Ownership::choose_record_version(Version previous) {
  if (previous >= Version{epoch_, last_sequence_}) {
    skip_version();
    if (uncommitted_writes_.empty()) advance_watermark();
  }
  return {epoch_, last_sequence_};
}

void Ownership::hold_watermark(UncommittedWrite& hold) {
  hold = uncommitted_writes_.back();
  hold.is_hold = hold.is_readable = true;
  uncommitted_writes_.push_back(hold);
}

void Ownership::release_watermark(UncommittedWrite& hold) {
  hold.unlink();
  advance_watermark();
  schedule_watermark({}, 0);
}

void Ownership::reserve_tail_for_history() {
  max_tail_limit_ = kMaxTailWriteCount / 2.0;
  tail_limit_ = std::min(tail_limit_, max_tail_limit_);
}

void Ownership::expedite_writes() {
  if (deferrable_write_count_ == 0) return;
  for (EpochWaiter& waiter : waiters_) waiter.expedite_write();
}

void Ownership::reduce_tail_limit(uint64_t sequence) {
  if (sequence <= reduction_sequence_) return;
  reduction_sequence_ = last_sequence_;
  tail_limit_ = std::max(1.0, std::min<double>(tail_limit_, get_tail_length()) / 2);
  expedite_writes();
}

void Ownership::mark_readable(UncommittedWrite& write) {
  if (!std::exchange(write.is_readable, true)) became_readable_.notify_all();
}

void Ownership::commit_write(UncommittedWrite& write) {
  FEDPOOL_CHECK(write.is_linked() && write.version.epoch == epoch_, "sequence={} is no uncommitted write of epoch={:x}",
                write.version.sequence, epoch_);
  write.unlink();
  tail_limit_ = std::min(max_tail_limit_, tail_limit_ + 1 / tail_limit_);
  mark_readable(write);
  advance_watermark();
}

void Ownership::schedule_watermark(MemberSet members, uint64_t block_count) {
  // A standby gets no further write that could carry the watermark.
  const auto is_due = [this] {
    return is_watermark_urgent_ || unreleased_block_count_ >= kMinPromptBlockCount ||
           (unreleased_members_ & route_->get_standbys()).any();
  };
  const bool was_due = is_due();
  unreleased_members_ |= members;
  unreleased_block_count_ += block_count;
  is_watermark_urgent_ |= block_count == 0;
  if (unreleased_block_count_ >= kMinReleasedBlockCount && is_tail_empty()) {
    send_watermark();
  } else if (!watermark_timer_.is_pending() || is_due() != was_due) {
    watermark_timer_.start_at(get_runtime().get_next_tick(kWatermarkDelay) + (is_due() || trial(5) ? 0s : kSparseWatermarkDelay));
  }
}

void Ownership::handle_watermark_timeout() {
  const bool is_urgent = is_watermark_urgent_ || unreleased_block_count_ == 0;
  send_watermark(is_urgent ? 0s : kMaxBlockDeferral / static_cast<int64_t>(unreleased_block_count_));
}

void Ownership::send_watermark(Duration max_delay) {
  if (!is_settled_) return;
  deferred_members_ |= unreleased_members_;
  send_release(max_delay > 0s ? unreleased_members_ : std::exchange(deferred_members_, {}),
               replication::RequestHeader::kIdle, max_delay);
  // The watermark has not passed the committed writes above an uncommitted one.
  if (!is_tail_empty()) return;
  unreleased_members_.reset();
  unreleased_block_count_ = 0;
  is_watermark_urgent_ = false;
}

bool Ownership::is_readable(Version version) const {
  if (FEDPOOL_PLANTED_BUG("read_uncommitted_write")) return true;
  for (const UncommittedWrite& write : uncommitted_writes_) {
    if (write.version >= version) return write.version > version || write.is_readable;
  }
  return true;
}

void Ownership::record_committed_versions() {
  Version after = replication::get_epoch_start(epoch_);
  for (const UncommittedWrite& write : uncommitted_writes_) {
    if (write.is_hold) continue;  // The next history preserves the whole tail, rewritten or not.
    state_.committed_versions.push_back({after, {epoch_, write.version.sequence - 1}});
    after = write.version;
  }
  state_.committed_versions.push_back({after, {epoch_, last_sequence_}});
  replication::merge_ranges(state_.committed_versions);
}

void Ownership::advance_watermark() {
  // After the end of the epoch, abandoned writes are missing from the list.
  if (!is_settled_ || is_tail_held_ || has_ended_) return;
  state_.commit_state.advance_watermark(
      {epoch_, uncommitted_writes_.empty() ? last_sequence_ : uncommitted_writes_.front().version.sequence - 1});
  if (!uncommitted_writes_.empty() && uncommitted_writes_.front().became_oldest != nullptr) {
    uncommitted_writes_.front().became_oldest->post_step();
  }
  watermark_advanced_.notify_all();
}

}  // namespace fedpool::client
