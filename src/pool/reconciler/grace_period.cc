#include "pool/reconciler/grace_period.h"

#include <algorithm>
#include <cmath>

namespace fedpool::pool {
namespace {

// Longer than the restart of a server process.
constexpr Duration kMinGracePeriod = 5s;
constexpr Duration kMaxGracePeriod = 10min;
constexpr int kOutageGraceFactor = 3;
// After a power loss of the whole cluster, the servers do not all start at once.
constexpr Duration kStartupGracePeriod = 20s;
// Servers of one rack that fall silent within this time have failed together. A new manager notices some of them late.
constexpr Duration kRackFailureWindow = 3s;
constexpr Duration kEmptyPoolBiddingDelay = 250ms;
constexpr Duration kBiddingSpreadPerServer = 6ms;
constexpr Duration kMaxBiddingSpread = 1500ms;

// Orders the pools whose grace periods end together. The last ones find room only on slow disks, so those should have
// the least data per granted byte. The spread lets most pools see the awards of the others in their bids.
Duration compute_bidding_delay(const ReplicatedState& state, const Observations& observations) {
  double used_bytes = 0;
  for (const proto::ShardRecord& shard : state.get_shards())
    used_bytes += static_cast<double>(observations.estimate_used_bytes(shard));
  const double used_fraction = std::min(1.0, used_bytes / static_cast<double>(state.get_target().capacity_bytes() + 1));
  const Duration spread = std::min(kMaxBiddingSpread, kBiddingSpreadPerServer * (observations.server_count + 1));
  return from_seconds(to_seconds(kEmptyPoolBiddingDelay) * (1 - used_fraction)) +
         Duration(to_number(state.get_pool_id()) % spread.count());
}

}  // namespace

Duration compute_grace_period(uint64_t stored_bytes, uint32_t outage_count) {
  // The factor is an integer, so that the size does not decide which of two similar pools bids first.
  const Duration period = kMinGracePeriod * static_cast<int64_t>(std::sqrt(1 + stored_bytes / kGiB));
  return std::min(kMaxGracePeriod, outage_count > 0 ? kOutageGraceFactor * period : period);
}

std::map<ServerId, Silence> find_silent_servers(const ReplicatedState& state, const Observations& observations) {
  std::map<ServerId, uint64_t> stored_bytes;
  std::map<std::string_view, Duration> rack_silences;
  const auto get_silence = [&](const MemberView& member) {
    return observations.now - member.peer.silent_since - member.unobserved_time;
  };
  for (const auto& [server_id, member] : observations.members) {
    if (!member.is_silent()) continue;
    stored_bytes[server_id] = 0;
    Duration& rack_silence = rack_silences[member.peer.server.rack()];
    rack_silence = std::max(rack_silence, get_silence(member));
  }
  if (stored_bytes.empty()) return {};
  for (const proto::ShardRecord& shard : state.get_shards()) {
    for (const proto::ShardMember& replica : shard.config().replicas()) {
      const auto entry = stored_bytes.find(get_server_id(replica.server()));
      if (entry != stored_bytes.end()) entry->second += observations.estimate_used_bytes(shard);
    }
  }
  const Duration bidding_delay = compute_bidding_delay(state, observations);
  std::map<ServerId, Silence> silences;
  for (const auto& [server_id, bytes] : stored_bytes) {
    const MemberView& member = observations.members.at(server_id);
    const Duration rack_silence = rack_silences.at(member.peer.server.rack());
    silences[server_id] = {
        .duration = rack_silence < get_silence(member) + kRackFailureWindow ? rack_silence : get_silence(member),
        .grace_period = compute_grace_period(bytes, member.outage_count) + bidding_delay,
        .may_be_starting =
            observations.is_fleet_starting || (member.peer.incarnation == Incarnation{} &&
                                               observations.now < observations.restart_time + kStartupGracePeriod)};
  }
  return silences;
}

}  // namespace fedpool::pool
