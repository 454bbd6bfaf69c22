#include "pool/reconciler/repair_deadline.h"

#include <algorithm>
#include <cmath>

namespace fedpool::pool {
namespace {

constexpr Duration kMaxGracePeriod = 10min;
constexpr int kOutageGraceFactor = 3;
// Replacing a standby copies no data, so it only has to outlast the restart of a process.
constexpr Duration kStandbyGracePeriod = 3s;
// After a clean stop. Blocked writes wait about half as long.
constexpr Duration kRestartGracePeriod = 16s;
// Servers of one rack that fall silent within this time have failed together. A new manager notices some of them late.
constexpr Duration kRackFailureWindow = 3s;
constexpr Duration kEmptyPoolBiddingDelay = 250ms;
// Each start of a move costs commits, synchronizations and a fence per volume. All at once, they saturate the hosts.
constexpr Duration kBiddingSpread = 1500ms;
// Within a pool, they start in groups of consecutive shards, which share an auction and so pack well.
constexpr uint32_t kShardsPerGroup = 64;
constexpr Duration kGroupInterval = 640ms;
constexpr uint32_t kMaxGroupCount = 24;
constexpr Duration kMaintenanceCheckInterval = 2s;

// Orders the pools whose grace periods end together. The last ones find room only on slow disks, so those should have
// the least data per granted byte. The spread lets most pools see the awards of the others in their bids.
Duration compute_bidding_delay(const ReplicatedState& state, const Observations& observations) {
  // A rack of a large fleet has tens of thousands of replicas, and their copying takes far longer than this spread.
  const Duration spread = observations.fleet_size.scale_period(kBiddingSpread);
  const auto used_bytes = static_cast<double>(observations.used_bytes);
  const double used_fraction = std::min(1.0, used_bytes / static_cast<double>(state.get_target().capacity_bytes() + 1));
  return from_seconds(to_seconds(kEmptyPoolBiddingDelay) * (1 - used_fraction)) +
         Duration(to_number(state.get_pool_id()) % spread.count());
}

Duration compute_grace_period(const Silence& silence) {
  // The factor is an integer, so that the size does not decide which of two similar pools bids first.
  const Duration period = kMinGracePeriod * static_cast<int64_t>(std::sqrt(1 + silence.stored_bytes / kGiB));
  return std::max(silence.reboot_time,
                  std::min(kMaxGracePeriod, silence.outage_count > 0 ? kOutageGraceFactor * period : period));
}

}  // namespace

TimePoint compute_repair_deadline(const Silence& silence, const SilentRole& role) {
  const bool is_blocking = role.blocks_writes || role.is_reported;
  const Duration stagger =
      silence.bidding_delay + kGroupInterval * (role.shard_index / kShardsPerGroup % kMaxGroupCount);
  Duration delay = role.is_standby ? kStandbyGracePeriod + stagger / 2 : compute_grace_period(silence) + stagger;
  // After a stall or an overload, the answer may be queued just like the report.
  if (is_blocking || role.is_deciding_voter)
    delay = silence.is_partly_unobserved ? std::min(delay, kMinGracePeriod) : 0s;
  if (!role.is_reported && !role.is_deciding_voter && silence.queueing_allowance > 0s)
    delay = std::max(delay, silence.queueing_allowance + (is_blocking ? 0s : stagger));
  if (silence.is_announced && !role.is_standby) delay = std::max(delay, kRestartGracePeriod / (is_blocking ? 2 : 1));
  const bool is_needed = is_blocking || role.blocks_repair || role.is_standby;
  return std::max({silence.start_time + delay, role.is_reported ? TimePoint::min() : silence.startup_end_time,
                   is_needed ? TimePoint::min() : silence.maintenance_check_time});
}

std::map<ServerId, Silence> find_silent_servers(const ReplicatedState& state, const Observations& observations) {
  std::map<ServerId, uint64_t> stored_bytes;
  std::map<std::string_view, TimePoint> rack_start_times;
  const auto get_start_time = [](const MemberView& member) {
    return member.peer.silent_since + member.peer.unobserved_time;
  };
  for (const auto& [server_id, member] : observations.members) {
    if (!member.is_silent()) continue;
    stored_bytes[server_id] = 0;
    TimePoint& rack_time = rack_start_times.try_emplace(member.peer.server.rack(), TimePoint::max()).first->second;
    rack_time = std::min(rack_time, get_start_time(member));
  }
  if (stored_bytes.empty()) return {};
  for (auto& [server_id, bytes] : stored_bytes) {
    for (const auto& [shard_index, is_replica] : observations.shard_index.get_server_shards(server_id)) {
      if (is_replica) bytes += observations.shards[shard_index].used_bytes;
    }
  }
  // The rarer heartbeats of a large fleet miss the growth of a queue, and some host of it is always overloaded.
  const Duration queueing_allowance = observations.fleet_size.scale_period(kMinGracePeriod) - kMinGracePeriod;
  const Duration bidding_delay = compute_bidding_delay(state, observations);
  std::map<ServerId, Silence> silences;
  for (const auto& [server_id, bytes] : stored_bytes) {
    const MemberView& member = observations.members.at(server_id);
    const TimePoint rack_time = rack_start_times.at(member.peer.server.rack());
    silences[server_id] = {
        .start_time = get_start_time(member) < rack_time + kRackFailureWindow ? rack_time : get_start_time(member),
        .is_partly_unobserved = member.peer.unobserved_time >= 500ms,
        .is_announced = member.is_stopping,
        .startup_end_time =
            member.peer.incarnation == Incarnation{} ? observations.get_startup_end_time() : TimePoint::min(),
        .stored_bytes = bytes,
        .outage_count = member.outage_count,
        .reboot_time = std::chrono::seconds(member.peer.server.reboot_time_s()),
        .queueing_allowance = member.peer.is_refusing ? 0s : queueing_allowance,
        .bidding_delay = bidding_delay,
        .maintenance_check_time =
            member.is_in_maintenance ? observations.now + kMaintenanceCheckInterval : TimePoint::min()};
  }
  return silences;
}

}  // namespace fedpool::pool
