#include "client/quorum/quorum_read.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "client/ownership/fence.h"
#include "replication/shaped_store.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

using replication::find_extent;
using replication::FrameType;
using replication::MergedExtent;
using replication::ReplyStatus;

// A member with a stalled disk reports its versions from memory, but never their data.
constexpr Duration kHolderTimeout = 500ms;
constexpr Duration kAwaitedMemberTimeout = 100ms;
// A rewrite that does not fit stalls the shard, so reads request one that needs space no more often than this.
constexpr Duration kSpaceRetryInterval = 20s;
constexpr size_t kMaxConcurrentBlockReads = 16;
// A frame that joins others to the same server saves a message and a wake-up each way. That concentrates a burst on
// fewer devices, so only small data requests do it, and only if the device's latency is this many times below the hedge
// delay.
constexpr int kSharingDivisor = 32;

bool is_void_required(const MergedExtent& extent) { return (extent.holders & extent.void_holders).any(); }

}  // namespace

QuorumRead::QuorumRead(Ownership& ownership, BlockRange blocks, Mode mode, const RequestOptions& options,
                       MemberSet awaited_members)
    : QuorumOperation(ownership, options),
      blocks_(blocks),
      mode_(mode),
      awaited_members_(awaited_members),
      replies_(route_.get_members().size()),
      data_requests_(ownership, FrameType::kRead, blocks, options, *this, this),
      probes_(ownership, FrameType::kProbe, blocks, options, *this, this) {}

bool QuorumRead::advance_state() {
  if (is_delegated_) return result_.has_value();
  if (ownership_.has_ended()) return finish_read(make_epoch_ended_error());
  // A retry avoids a member that reports versions whose data it cannot supply.
  const MemberSet late = timer_.get_late_members() | ownership_.get_stalled_members() | unreadable_;
  if (awaited_members_.any()) update_awaited_members();
  if (required_.empty() && awaited_members_.none()) maybe_resolve_versions();
  if (required_.empty() && newly_informed_.any()) return delegate_read(read_again());
  // One bad block fails a member's read of the whole range, which must not expose void versions of the others.
  if (unreadable_.any() && blocks_.size() > 1 &&
      (needs_all_versions_ || std::ranges::any_of(required_, is_void_required))) {
    return delegate_read(read_single_blocks());
  }
  if (const auto* lost = std::ranges::find_if(required_, &MergedExtent::is_lost);
      lost != required_.end() && mode_ != Mode::kAnyVersions) {
    FEDPOOL_COVER("client.previous_contents_lost");
    return finish_read(
        absl::DataLossError(fmt::format("no member of shard {} has what a failed write has overwritten in [{}, {})",
                                        route_.get_config().shard_index(), lost->blocks.begin, lost->blocks.end)));
  }
  if (!required_.empty()) {
    if (std::optional<BlockContents> contents = assemble_contents()) return finish_read(*std::move(contents));
  }
  if (mode_ == Mode::kData) request_data(late);
  if (should_exclude_corrupt_holders(late)) {
    // The holders may have their bad blocks at different indices.
    if (blocks_.size() > 1) return delegate_read(read_single_blocks());
    FEDPOOL_COVER("client.all_holders_corrupt");
    // The holders of a deferred version restore the previous contents if a convergence shows that it had no majority.
    const bool may_be_undone = is_void_required(required_.front()) && (route_.get_replicas() & ~missing_holders_).any();
    excluded_ |= missing_holders_;
    required_.clear();
    if (route_.is_majority(~excluded_) || may_be_undone) return advance_state();
    return finish_read(absl::DataLossError(fmt::format("shard {} has no intact copy of a block in [{}, {})",
                                                       route_.get_config().shard_index(), blocks_.begin, blocks_.end)));
  }
  if (required_.empty()) request_versions(late);
  if (required_.empty() && needs_all_versions_ && timer_.get_elapsed_time() >= kHolderTimeout) {
    FEDPOOL_COVER("client.previous_contents_unreachable");
    return finish_read(absl::UnavailableError(
        fmt::format("no reachable member of shard {} can show what a failed write has overwritten in [{}, {})",
                    route_.get_config().shard_index(), blocks_.begin, blocks_.end)));
  }
  if (required_.empty() && excluded_.any() && timer_.get_elapsed_time() >= kHolderTimeout) {
    return finish_read(
        absl::UnavailableError(fmt::format("no reachable member of shard {} has an intact copy of block {}",
                                           route_.get_config().shard_index(), blocks_.begin)));
  }
  return false;
}

bool QuorumRead::handle_timeout() {
  if (is_delegated_) {
    timer_.advance({}, /*has_reply=*/false);
  } else if (route_.has_timed_out(options_.deadline)) {
    return finish_read(
        absl::DeadlineExceededError(fmt::format("shard {} has no read quorum{}", route_.get_config().shard_index(),
                                                needs_all_versions_ ? " for a block that a failed write hides" : "")));
  } else {
    retry_members();
  }
  return false;
}

bool QuorumRead::finish_read(Result<BlockContents> result) {
  result_.emplace(std::move(result));
  return true;
}

bool QuorumRead::delegate_read(Task<Result<BlockContents>> read) {
  is_delegated_ = true;
  tasks_.spawn(store_result(std::move(read)));
  return result_.has_value();
}

Task<> QuorumRead::store_result(Task<Result<BlockContents>> read) {
  result_.emplace(co_await read);
  post_step();
}

Task<Result<BlockContents>> QuorumRead::read_single_blocks() {
  FEDPOOL_COVER("client.corrupt_range_split");
  BlockContents contents{ExtentList(blocks_.size()), Buffer::allocate_zeroed(blocks_.size() * kBlockBytes)};
  const auto read_block = [&](size_t index) -> Task<Status> {
    const BlockRange block{blocks_.begin + index, blocks_.begin + index + 1};
    const Result<BlockContents> part = co_await QuorumRead(ownership_, block, mode_, options_).read_contents();
    FEDPOOL_CO_RETURN_IF_ERROR(part.status());
    contents.extents[index] = part->extents.front();
    replication::copy_blocks(part->data, contents.data, index);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(ownership_.get_runtime(), blocks_.size(), kMaxConcurrentBlockReads, read_block));
  if (std::ranges::all_of(contents.extents, &Extent::is_zero)) contents.data = {};
  co_return contents;
}

// New request identifiers exclude the replies from before the members were informed.
Task<Result<BlockContents>> QuorumRead::read_again() {
  QuorumRead read(ownership_, blocks_, mode_, options_);
  read.informed_ = informed_ | newly_informed_;
  co_return co_await read.read_contents();
}

void QuorumRead::observe_reply(FrameType request_type, size_t member_index, replication::Reply& reply) {
  const bool has_data = request_type == FrameType::kRead;
  ReplyStatus& status = reply.header.status;
  if (status == ReplyStatus::kOk && has_data && !replication::is_intact(reply.blocks, blocks_)) {
    status = ReplyStatus::kFailed;
  }
  if (has_data && (status == ReplyStatus::kCorrupt || status == ReplyStatus::kFailed)) unreadable_.set(member_index);
  if (status == ReplyStatus::kCorrupt) corrupt_.set(member_index);
  if (status != ReplyStatus::kOk) return;
  for (const Extent& extent : reply.blocks.extents) {
    // A member that missed a later owner's fence can have that owner's writes from a peer.
    if (extent.version.epoch > ownership_.get_epoch() && !FEDPOOL_PLANTED_BUG("unowned_read")) ownership_.end_epoch();
  }
  if (!has_data && with_data_[member_index] && current_[member_index]) return;
  replies_[member_index] = std::move(reply.blocks);
  reported_.set(member_index);
  current_[member_index] = reply.header.is_current != 0;
  with_data_[member_index] = has_data;
}

void QuorumRead::maybe_resolve_versions() {
  const MemberSet members = reported_ & ~excluded_;
  const bool is_single_reply_enough = FEDPOOL_PLANTED_BUG("single_reply_read") && (members & with_data_).any();
  if (!route_.is_read_quorum(members, current_) && !is_single_reply_enough) return;
  replication::VersionReports reports;
  BlockRange covered = blocks_;
  for (const size_t index : MemberIndices(members)) {
    const ExtentList& extents = replies_[index].extents;
    reports.add_report(index, extents);
    if (extents.size() >= replication::kMaxListedExtents)
      covered.end = std::min(covered.end, extents.back().blocks.end);
  }
  required_ = resolve_versions(covered, reports, ownership_.get_state().commit_state, route_, current_, excluded_);
  if (mode_ == Mode::kAnyVersions) return;
  if (timer_.get_elapsed_time() >= kHolderTimeout ||
      (route_.get_all() & ~reported_ & ~ownership_.get_stalled_members()).none()) {
    for (MergedExtent& extent : required_) extent.is_undecided = extent.is_undecided && !can_store_again(extent);
  }
  const MemberSet uninformed = find_uninformed_holders();
  if (uninformed.none() && std::ranges::none_of(required_, &MergedExtent::is_undecided)) return;
  needs_all_versions_ = true;
  required_.clear();
  for (const size_t index : MemberIndices(uninformed & ~being_informed_)) tasks_.spawn(inform_member(index));
}

// The first read of a deferred version may let it take effect, which needs no answer from an absent member.
bool QuorumRead::can_store_again(const MergedExtent& extent) const {
  const OwnerState& state = ownership_.get_state();
  // A read quorum lacks a rewrite only if a restored host has lost it. The version is then as if it had been deferred.
  const VersionedRange write{extent.version, extent.blocks};
  const bool is_rewrite_lost = excluded_.none() && state.commit_state.has_incomplete_rewrite(write);
  if (!is_rewrite_lost && !state.commit_state.is_awaiting_read(write)) return false;
  if (replication::is_missing_on_read_only_replica(extent, route_)) return false;
  MemberSet with_space;  // A full member accepts zeros and overwrites.
  for (const size_t index : MemberIndices(reported_)) {
    with_space[index] = extent.is_zero || !find_extent(replies_[index].extents, extent.blocks.begin).is_zero;
  }
  return route_.is_majority(with_space) ||
         ownership_.get_runtime().get_time() >= state.space_shortage_time + kSpaceRetryInterval;
}

MemberSet QuorumRead::find_uninformed_holders() const {
  MemberSet holders;
  for (const MergedExtent& extent : required_) {
    if (ownership_.get_state().commit_state.aborts_any_block({extent.version, extent.blocks}))
      holders |= extent.holders;
  }
  return holders & ~informed_;
}

Task<> QuorumRead::inform_member(size_t member_index) {
  FEDPOOL_COVER("client.member_informed_of_seal");
  being_informed_.set(member_index);
  if (!co_await send_commit_state(ownership_, member_index)) co_return;
  newly_informed_.set(member_index);
  post_step();
}

std::optional<size_t> QuorumRead::find_data_source(const MergedExtent& required, uint64_t block) const {
  for (const size_t index : MemberIndices(with_data_)) {
    const Version version = find_extent(replies_[index].extents, block).version;
    if (version == required.version ||
        (version > required.version && !ownership_.get_state().commit_state.is_void(version))) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<BlockContents> QuorumRead::assemble_contents() {
  BlockContents contents;
  absl::InlinedVector<std::pair<BlockRange, size_t>, 4> data_pieces;
  for (const MergedExtent& required : required_) {
    if (mode_ != Mode::kData || required.is_zero) {
      contents.extents.push_back(required);
      continue;
    }
    for (BlockRange rest = required.blocks; !rest.empty(); rest.begin = contents.extents.back().blocks.end) {
      const std::optional<size_t> source = find_data_source(required, rest.begin);
      if (!source) {
        missing_holders_ = required.holders;
        return std::nullopt;
      }
      Extent& extent = contents.extents.emplace_back(find_extent(replies_[*source].extents, rest.begin));
      extent.blocks = extent.blocks.intersect(rest);
      if (extent.is_zero) continue;
      if (data_pieces.empty() || data_pieces.back().second != *source || data_pieces.back().first.end != rest.begin) {
        data_pieces.emplace_back(extent.blocks, *source);
      }
      data_pieces.back().first.end = extent.blocks.end;
    }
  }
  FEDPOOL_CHECK(contents.get_blocks().begin == blocks_.begin && contents.get_blocks().end <= blocks_.end,
                "[{}, {}) is no prefix of [{}, {})", contents.get_blocks().begin, contents.get_blocks().end,
                blocks_.begin, blocks_.end);
  if (data_pieces.size() == 1 && data_pieces.front().first == blocks_) {
    contents.data = std::move(replies_[data_pieces.front().second].data);
  } else if (!data_pieces.empty()) {
    contents.data = Buffer::allocate_zeroed(blocks_.size() * kBlockBytes);
    for (const auto& [piece, source] : data_pieces) {
      replication::copy_blocks(replication::slice_blocks(replies_[source].data, blocks_.begin, piece), contents.data,
                               piece.begin - blocks_.begin);
    }
  }
  return contents;
}

void QuorumRead::request_data(MemberSet late) {
  while ((data_requests_.get_pending() & ~late).none()) {
    const MemberSet unsent = data_requests_.get_unsent() & ~timer_.find_saturated_members(data_requests_.get_pending());
    // Until the versions are resolved, data that has arrived is presumed to be the latest.
    if (required_.empty() && with_data_.any()) return;
    const MemberSet preferred =
        unsent & (required_.empty() ? route_.get_replicas() & ownership_.get_current_members() : missing_holders_);
    MemberSet candidates = preferred & ~late;
    if (candidates.none() && !required_.empty()) candidates = unsent & ~late & ~reported_;
    if (candidates.none() && (!required_.empty() || data_requests_.get_pending().none())) candidates = preferred;
    if (candidates.none() && !required_.empty()) candidates = unsent & ~reported_;
    if (candidates.none()) return;
    const MemberSet sharing =
        route_.find_with_unsent_frames(candidates, ownership_.get_hedge_policy().get_hedge_delay() / kSharingDivisor);
    if (sharing.any() && blocks_.size() * kBlockBytes <= kIoUnitBytes) candidates = sharing;
    data_requests_.send_request(
        HedgePolicy::choose_data_source(route_, candidates, ownership_.get_runtime().get_random()));
  }
}

void QuorumRead::request_versions(MemberSet late) {
  const MemberSet current = (ownership_.get_current_members() & ~reported_) | current_;
  const auto get_expected = [&] { return (reported_ | (get_pending() & ~late)) & ~excluded_; };
  const MemberSet sharing = route_.find_with_unsent_frames(current & ~late & route_.get_replicas());
  for (const MemberSet candidates : {sharing, current & ~late, ~late, late}) {
    for (const size_t index : MemberIndices(candidates & probes_.get_unsent() & ~excluded_)) {
      if (!needs_all_versions_ && route_.is_read_quorum(get_expected(), current)) return;
      if (needs_all_versions_ ? !reported_[index] : !get_expected()[index]) probes_.send_request(index);
    }
  }
}

void QuorumRead::update_awaited_members() {
  if (timer_.get_elapsed_time() >= kAwaitedMemberTimeout) awaited_members_.reset();
  awaited_members_ &= ~reported_ & ~route_.find_unresponsive(kAwaitedMemberTimeout);
  for (const size_t index : MemberIndices(awaited_members_ & probes_.get_unsent())) probes_.send_request(index);
  awaited_members_ &= probes_.get_pending();
}

bool QuorumRead::should_exclude_corrupt_holders(MemberSet late) const {
  return !required_.empty() && (missing_holders_ & ~corrupt_).none() && (data_requests_.get_pending() & ~late).none();
}

void QuorumRead::retry_members() {
  const MemberSet silent = timer_.advance(get_pending(), reported_.any());
  data_requests_.duplicate_requests(silent);
  probes_.duplicate_requests(silent);
  const MemberSet failed = data_requests_.get_failed() | probes_.get_failed();
  if (timer_.get_elapsed_time() < kStallTime || (failed | timer_.get_late_members()).none()) {
    if (get_pending().any()) return;
  } else if (ownership_.get_state().locator.is_stalled(timer_.get_elapsed_time())) {
    ownership_.get_state().locator.maybe_search_config(failed, timer_.get_elapsed_time());
  }
  // Starts over without the reports of failed members: a version that only they hold has no majority.
  MemberSet stale = failed | ~current_ | route_.find_unreachable(kStallTime);
  if (!required_.empty() && timer_.get_elapsed_time() >= kHolderTimeout) {
    stale |= missing_holders_ & data_requests_.get_pending() & timer_.get_late_members();
  }
  reported_ &= ~stale;
  current_ &= reported_;
  with_data_ &= reported_;
  data_requests_.reset_members(route_.get_all());
  probes_.reset_members(stale);
  corrupt_.reset();
  excluded_.reset();
  required_.clear();
}

}  // namespace fedpool::client
