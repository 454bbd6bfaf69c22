#include "client/transport/shard_route.h"

namespace fedpool::client {
namespace {

constexpr Duration kMaxWriteDelay = 15s;
constexpr Duration kOverloadedWriteTimeout = 20s;

}  // namespace

Duration ShardRoute::get_longest_ping_age() const {
  Duration age{};
  for (const std::shared_ptr<PeerChannel>& channel : channels_) age = std::max(age, channel->get_ping_age());
  return age;
}

MemberSet ShardRoute::find_slow(Duration latency) const {
  MemberSet members;
  for (size_t index = 0; index < channels_.size(); ++index)
    members[index] = channels_[index]->get_expected_latency() >= latency;
  return members;
}

MemberSet ShardRoute::find_overloaded() const {
  MemberSet members;
  for (size_t index = 0; index < channels_.size(); ++index) members[index] = channels_[index]->is_overloaded();
  return members;
}

MemberSet ShardRoute::find_congested() const {
  MemberSet members;
  for (size_t index = 0; index < channels_.size(); ++index) members[index] = channels_[index]->is_congested();
  return members;
}

MemberSet ShardRoute::find_unreachable(Duration timeout) const {
  MemberSet members = find_unresponsive(timeout);
  for (const size_t index : MemberIndices(members)) {
    const Duration latency = std::min(channels_[index]->get_overload_latency(), kMaxOverloadSilence);
    members[index] = channels_[index]->is_unresponsive(timeout + latency, scheduler_.get_time());
  }
  return members;
}

MemberSet ShardRoute::find_with_stalled_writes(Duration timeout) const {
  // A first write takes a starved server a dozen event loop iterations.
  const Duration overloaded_timeout =
      from_seconds(to_seconds(kOverloadedWriteTimeout) * (1 + 2 * round_trip_.get_saturation()));
  MemberSet members;
  for (size_t index = 0; index < channels_.size(); ++index) {
    const PeerChannel& channel = *channels_[index];
    members[index] =
        channel.is_disk_stalled() || channel.are_writes_stalled(channel.is_overloaded() ? overloaded_timeout : timeout);
  }
  return members;
}

Duration ShardRoute::estimate_write_delay() const {
  const MemberSet overloaded = find_overloaded();
  if (overloaded.none()) return 0s;
  const MemberSet reachable = get_all() & ~find_unreachable(kMinOverloadLatency);
  if (!is_write_quorum(reachable) || is_write_quorum(reachable & ~overloaded)) return 0s;
  return std::min(2 * get_overload_latency(reachable), kMaxWriteDelay);
}

Duration ShardRoute::get_overload_latency(MemberSet members) const {
  Duration latency{};
  for (const size_t index : MemberIndices(members))
    latency = std::max(latency, channels_[index]->get_overload_latency());
  return latency;
}

bool ShardRoute::has_timed_out(TimePoint deadline, bool needs_write_quorum) const {
  const TimePoint now = scheduler_.get_time();
  if (now < deadline) return false;
  if (now >= deadline + kMaxDeadlineExtension) return true;
  if (router_.has_recent_backlog()) return false;
  MemberSet progressing;
  for (size_t index = 0; index < channels_.size(); ++index) progressing[index] = channels_[index]->is_progressing();
  if (progressing.none()) return true;
  const MemberSet answering = progressing | ~find_unresponsive(kTimeoutPollInterval);
  if (!needs_write_quorum) return !is_majority(answering);
  return !is_write_quorum(answering & ~find_with_stalled_writes(kMaxOverloadSilence));
}

}  // namespace fedpool::client
