#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "client/transport/frame_router.h"
#include "replication/quorum.h"

namespace fedpool::client {

// A member that has not answered for this long counts as stalled.
inline constexpr Duration kStallTime = 50ms;

// A backlog may hide another obstacle, such as an unreadable block, so progress delays a timeout by at most this.
inline constexpr Duration kMaxDeadlineExtension = 10min;

// How often a request calls ShardRoute::has_timed_out() after its deadline.
inline constexpr Duration kTimeoutPollInterval = 250ms;

// A member that has not answered for this long, beyond its overload, counts toward no quorum.
inline constexpr Duration kUnreachableSilence = 500ms;

using replication::MemberIndices;
using replication::MemberSet;

// One config of a shard, with a channel to each member.
class ShardRoute : public replication::ShardQuorum {
 public:
  ShardRoute(FrameRouter& router, proto::ShardConfig config, replication::Relocations relocations = {})
      : ShardQuorum(std::move(config), std::move(relocations)),
        router_(router),
        scheduler_(router.get_scheduler()),
        round_trip_(router.get_round_trip()),
        host_link_(router.get_host_link()) {
    for (const size_t index : MemberIndices(get_all())) {
      channels_.push_back(router.get_channel(get_address(index)));
      grant_ids_.push_back(GrantId{get_members()[index]->grant_id()});
    }
  }

  [[nodiscard]] const rpc::RoundTripEstimator& get_round_trip() const { return round_trip_; }
  // Returns how long a frame that is sent now waits for the link of this host, or zero if that is unknown.
  [[nodiscard]] Duration get_link_backlog() const {
    return host_link_ != nullptr ? host_link_->outgoing.get_backlog() : 0s;
  }
  [[nodiscard]] PeerChannel& get_channel(size_t index) const { return *channels_[index]; }
  [[nodiscard]] GrantId get_grant_id(size_t index) const { return grant_ids_[index]; }

  [[nodiscard]] MemberSet find_unresponsive(Duration timeout) const {
    const TimePoint now = scheduler_.get_time();
    MemberSet members;
    for (size_t index = 0; index < channels_.size(); ++index) {
      members[index] = channels_[index]->is_unresponsive(timeout, now);
    }
    return members;
  }

  [[nodiscard]] Duration get_longest_ping_age() const;
  // Returns the members whose latest reply has reported an expected latency of at least `latency`.
  [[nodiscard]] MemberSet find_slow(Duration latency) const;
  [[nodiscard]] MemberSet find_overloaded() const;
  [[nodiscard]] MemberSet find_congested() const;
  // As find_unresponsive(), without the members whose overload explains their silence.
  [[nodiscard]] MemberSet find_unreachable(Duration timeout) const;
  [[nodiscard]] bool is_write_quorum_reachable() const {
    return is_write_quorum(~find_unreachable(kUnreachableSilence));
  }
  // Returns the members whose disk has stalled, or that have finished no write for `timeout`, or longer in an overload.
  [[nodiscard]] MemberSet find_with_stalled_writes(Duration timeout) const;
  // Returns how long an overload may delay a write quorum, up to a limit. Zero if the quorum is not delayed or
  // unreachable.
  [[nodiscard]] Duration estimate_write_delay() const;
  // Whether a request must fail. It outlives `deadline` while a member is progressing, and the members that are
  // progressing or answer promptly are a quorum, or while the gateway itself has a backlog.
  [[nodiscard]] bool has_timed_out(TimePoint deadline, bool needs_write_quorum = false) const;
  // Returns when has_timed_out(deadline) should be called next.
  [[nodiscard]] TimePoint get_check_time(TimePoint deadline) const {
    const TimePoint now = scheduler_.get_time();
    return now < deadline ? deadline : now + kTimeoutPollInterval;
  }

  // Returns those of `members` to which a message is about to be sent, and whose expected latency is within the limit.
  [[nodiscard]] MemberSet find_with_unsent_frames(MemberSet members, Duration max_latency = Duration::max()) const {
    for (const size_t index : MemberIndices(members)) {
      members[index] = channels_[index]->get_expected_latency() <= max_latency && channels_[index]->has_unsent_frames();
    }
    return members;
  }

  // Addresses `request` to one member and sends it. The caller cancels the call once has_timed_out().
  template <typename Request>
  Task<Result<typename Request::Response>> call_member(rpc::Endpoint& endpoint, size_t index, Request request,
                                                       Duration timeout = kMaxDeadlineExtension) const {
    request.set_grant_id(to_number(get_grant_id(index)));
    return endpoint.call(get_address(index), request, timeout);
  }

 private:
  [[nodiscard]] Duration get_overload_latency(MemberSet members) const;

  const FrameRouter& router_;
  const Scheduler& scheduler_;
  const rpc::RoundTripEstimator& round_trip_;
  const rpc::HostLink* host_link_;
  absl::InlinedVector<std::shared_ptr<PeerChannel>, 4> channels_;
  absl::InlinedVector<GrantId, 4> grant_ids_;  // Saves two cache misses per frame.
};

using RoutePtr = std::shared_ptr<const ShardRoute>;

}  // namespace fedpool::client
