#include "replication/standby_hand_off.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/config_transitions.h"
#include "replication/space_reclaim.h"
#include "replication/sync_requests.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr Duration kMaxHoldTime = 5min;
// The last write to an idle shard stays above the watermark. So an attempt that leaves writes behind is repeated only
// after a delay that doubles, or once the standby holds this much.
constexpr uint64_t kMinPromptHandOffBytes = 128 * kKiB;
// The first attempt for a few small writes waits, because it often costs a handshake with each replica. In a repair,
// the convergence usually frees them sooner.
constexpr Duration kFirstAttemptDelay = 8s;
constexpr uint64_t kMaxDelayedBytes = 32 * kKiB;
constexpr Duration kMaxRetryDelay = 1min;

// Returns whether every replica stores `extents`. Also fetches their watermarks, which an idle standby gets from no
// gateway.
Task<bool> confirm_extents(Member& member, std::shared_ptr<const ShardQuorum> quorum, VolumeId volume_id,
                           const ExtentList& extents) {
  PeerMembers peers(member.get_context().endpoint, quorum);
  for (const size_t index : MemberIndices(quorum->get_replicas())) {
    const auto response = co_await peers.confirm_extents(index, volume_id, extents);
    if (!response.ok() || !response->is_confirmed()) co_return FEDPOOL_PLANTED_BUG("discard_unconfirmed_hedges");
    if (member.is_deleted(volume_id)) co_return false;
    member.get_volume_state(volume_id)->commit_state.advance_watermark(
        decode_object<Version>(to_bytes(response->watermark())));
  }
  co_return true;
}

// Discards the versions up to the watermark if all replicas store them, and returns whether they do. Such a version is
// committed, so a copy of it that arrives after the listing counts toward no quorum.
Task<bool> discard_replicated_writes(Member& member, std::shared_ptr<const ShardQuorum> quorum, VolumeId volume_id) {
  if (!member.has_extents(volume_id)) co_return true;
  const VolumeStatePtr state = member.get_volume_state(volume_id);
  const VersionRange versions{.through = state->commit_state.get_watermark()};
  // The watermark also covers the writes of a deposed owner, which can complete a quorum here until it is fenced.
  if (state->epoch < versions.through.epoch || member.is_any_write_running(state->earlier_write_count)) co_return false;
  BlockRange rest = kAllBlocks;
  Result<ExtentList> extents;
  do {
    extents = co_await member.read_extents(volume_id, rest, versions);
    if (!extents.ok() || !co_await confirm_extents(member, quorum, volume_id, *extents)) co_return false;
    if (member.get_quorum() != quorum) co_return false;
    if (!extents->empty()) rest.begin = extents->back().blocks.end;
  } while (extents->size() == kMaxListedExtents);
  if (rest == kAllBlocks) co_return true;
  FEDPOOL_COVER("replication.hedges_discarded");
  co_return (co_await discard_standby_blocks(member, volume_id, versions.through)).ok();
}

bool needs_hand_off(const Member& member) { return member.get_context().space.get_standby_space().needs_hand_off(); }

// The standby is then one of the copies that a write needs.
bool do_replicas_share_rack(const ShardQuorum& quorum) {
  return quorum.count_racks(quorum.get_replicas()) < quorum.get_replicas().count();
}

bool has_writes(const Member& member) {
  return std::ranges::any_of(member.get_context().store.list_volumes(member.get_grant_id()),
                             [&](VolumeId volume_id) { return member.has_extents(volume_id); });
}

}  // namespace

void StandbyHandOff::check_standby(Member& member) {
  if (!member.is_standby() || is_sync_pending(member.get_config()) || !has_writes(member) ||
      do_replicas_share_rack(*member.get_quorum())) {
    holding_since_ = TimePoint::max();
    retry_time_ = TimePoint::min();
  } else if (member.get_skipped_number() >= member.get_config().converged_number()) {
    member.request_sync();
  } else if (task_.is_empty()) {
    const MemberContext& context = member.get_context();
    if (retry_time_ == TimePoint::min() && context.store.get_used_bytes(member.get_grant_id()) <= kMaxDelayedBytes)
      retry_time_ = context.runtime.get_time() + kFirstAttemptDelay;
    if (is_attempt_due(member)) task_.spawn(hand_off_writes(member));
  }
}

bool StandbyHandOff::is_attempt_due(const Member& member) const {
  const MemberContext& context = member.get_context();
  // An overload causes hedges, and an attempt may cost a handshake with each replica.
  return (context.runtime.get_time() >= retry_time_ && !context.endpoint.get_round_trip().is_overloaded()) ||
         context.store.get_used_bytes(member.get_grant_id()) >= kMinPromptHandOffBytes || needs_hand_off(member);
}

Task<> StandbyHandOff::hand_off_writes(Member& member) {
  const MemberContext& context = member.get_context();
  const std::shared_ptr<const ShardQuorum> quorum = member.get_quorum();
  // Spreads the discards of one server's standbys.
  co_await sleep_for(context.runtime, from_seconds(context.runtime.get_random().draw_fraction()));
  if (member.get_quorum() != quorum) co_return;
  // A read could combine a voter's reply after the discard with a replica's reply from before the write.
  bool is_replicated = !member.is_voting_standby();
  for (const VolumeId volume_id : context.store.list_volumes(member.get_grant_id())) {
    is_replicated = is_replicated && co_await discard_replicated_writes(member, quorum, volume_id);
  }
  if (member.get_quorum() != quorum) co_return;
  const TimePoint now = context.runtime.get_time();
  holding_since_ = has_writes(member) ? std::min(holding_since_, now) : TimePoint::max();
  retry_time_ = has_writes(member) ? now + std::min(now - holding_since_, kMaxRetryDelay) : TimePoint::min();
  if (holding_since_ <= now - kMaxHoldTime || (!is_replicated && needs_hand_off(member))) {
    holding_since_ = TimePoint::max();
    member.request_sync();
  }
}

}  // namespace fedpool::replication
