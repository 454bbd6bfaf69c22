#include "client/quorum/unwritten_probe.h"

#include "base/test_hooks.h"
#include "client/quorum/member_requests.h"

namespace fedpool::client {
namespace {

struct VersionDetector final : ReplyObserver {
  void observe_reply(replication::FrameType /*request_type*/, size_t member_index, replication::Reply& reply) override {
    has_version |= !reply.blocks.extents.empty();
    current_members[member_index] = reply.header.is_current != 0;
  }

  bool has_version = false;
  MemberSet current_members;
};

}  // namespace

Task<bool> probe_unwritten_blocks(Ownership& ownership, BlockRange blocks, RequestOptions options) {
  const ShardRoute& route = ownership.get_route();
  const MemberSet members = route.get_all();
  const HedgePolicy& policy = ownership.get_hedge_policy();
  // A dropped member returns, with its failed writes, if the shard loses its majority before it converges.
  if (route.get_config().has_dropped_member()) co_return false;
  if (!route.is_write_quorum(members) || (members & policy.find_late_members(route, options, ownership.get_runtime().get_time())).any()) co_return false;
  const TimePoint deadline = ownership.get_runtime().get_time() + 2 * policy.get_hedge_delay();
  Ownership::Wakeup wakeup(ownership);
  VersionDetector detector;
  MemberRequests probes(ownership, replication::FrameType::kProbe, blocks, options, wakeup, &detector);
  // An aborted write reappears if its holder runs out of space.
  probes.get_header().probe_flags = replication::RequestHeader::kStoredVersions;
  // One replica suffices to show that the blocks are written.
  const MemberSet sharing = route.find_with_unsent_frames(route.get_replicas());
  probes.send_request(*MemberIndices(sharing.any() ? sharing : route.get_replicas()));
  while (!detector.has_version && !ownership.has_ended() && probes.get_failed().none()) {
    if (probes.get_pending().none() || FEDPOOL_PLANTED_BUG("probe_only_read_quorum")) {
      for (const size_t index : MemberIndices(probes.get_unsent())) probes.send_request(index);
      if (probes.get_failed().any()) break;
    }
    if (FEDPOOL_PLANTED_BUG("probe_only_read_quorum") &&
        route.is_read_quorum(probes.get_succeeded(), detector.current_members)) {
      co_return true;
    }
    if (probes.get_pending().none()) co_return route.is_read_quorum(members, detector.current_members);
    if (!co_await wakeup.wait_until(deadline)) break;
  }
  co_return false;
}

}  // namespace fedpool::client
