#include "pool/snapshots/snapshot_space.h"

#include <algorithm>

#include "base/units.h"
#include "pool/snapshots/clone_commands.h"
#include "pool/snapshots/rollback_commands.h"
#include "pool/state/volume_allocation.h"

namespace fedpool::pool {
namespace {

using proto::VolumeSnapshot;

constexpr uint64_t kMinHeadroomBytes = 16 * kMiB;
constexpr uint64_t kVolumeBytesPerHeadroomByte = 50;
// Half of it remains when an allowance starts to grow, and must outlast an election.
constexpr Duration kHeadroomDuration = 30s;

// Returns by how much a new allowance exceeds the slots. One snapshot cannot take more than its volume has.
uint64_t compute_headroom_bytes(const ReplicatedState& state, uint32_t shard_index) {
  const uint64_t volume_bytes = state.get_preserved_volume_bytes()[shard_index];
  if (volume_bytes == 0) return 0;
  const GrantAmounts amounts = get_amounts(state.make_required_grant(shard_index));
  const auto written_bytes = static_cast<uint64_t>(amounts.write_iops * to_seconds(kHeadroomDuration)) *
                             std::min(amounts.request_bytes, kIoUnitBytes);
  return std::min(volume_bytes,
                  std::max({kMinHeadroomBytes, volume_bytes / kVolumeBytesPerHeadroomByte, written_bytes}));
}

bool are_slots_counted(const Observations& observations, const proto::ShardRecord& shard) {
  return std::ranges::any_of(list_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    return report != nullptr && report->is_current() && !report->has_uncounted_slots();
  });
}

// See count_confirmed_slot_bytes(). `get_bytes` selects the amount of a report.
uint64_t find_confirmed_bytes(const Observations& observations, const proto::ShardRecord& shard, auto get_bytes) {
  const RecordList replicas = list_replicas(shard);
  uint64_t slot_bytes = UINT64_MAX;
  size_t current_count = 0;
  bool is_any_synchronized = false;
  for (const proto::GrantRecord* replica : replicas) {
    const proto::GrantReport* report = observations.find_report(*replica);
    if (report == nullptr || !report->is_current()) continue;
    slot_bytes = std::min(slot_bytes, std::invoke(get_bytes, *report));
    ++current_count;
    is_any_synchronized |= report->synced_number() == shard.config().number();
  }
  // Every majority of the replicas has one that has stored a given write.
  return is_any_synchronized || 2 * current_count > replicas.size() ? slot_bytes : 0;
}

// Whether the confirmed size alone needs a larger allowance than a replica has.
bool is_shortage_confirmed(const ReplicatedState& state, const Observations& observations,
                           const proto::ShardRecord& shard) {
  const uint64_t needed_bytes = find_confirmed_bytes(observations, shard, &proto::GrantReport::slot_bytes) +
                                compute_headroom_bytes(state, shard.shard_index()) / 2;
  return std::ranges::any_of(list_final_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    return report != nullptr && report->grant().snapshot_bytes() < needed_bytes;
  });
}

}  // namespace

uint64_t choose_allowance(const ReplicatedState& state, const Observations& observations,
                          const proto::ShardRecord& shard) {
  const uint64_t headroom_bytes = compute_headroom_bytes(state, shard.shard_index());
  const uint64_t reserved_bytes = observations.shards[shard.shard_index()].get_min_snapshot_bytes();
  const uint64_t slot_bytes = std::max(observations.estimate_slot_bytes(shard), reserved_bytes);
  const bool is_too_small = shard.snapshot_bytes() < slot_bytes + headroom_bytes / 2;
  // A refused allowance shrinks without hysteresis, because the smaller one may fit.
  const uint64_t max_bytes = slot_bytes + (is_allowance_refused(observations, shard) ? 1 : 2) * headroom_bytes;
  const bool is_too_large = shard.snapshot_bytes() > max_bytes && are_slots_counted(observations, shard);
  return is_too_small || is_too_large ? round_up(slot_bytes + headroom_bytes, kBlockBytes) : shard.snapshot_bytes();
}

bool has_snapshot_space(const Observations& observations, const proto::ShardRecord& shard) {
  return std::ranges::all_of(list_final_replicas(shard), [&](const proto::GrantRecord* replica) {
    const proto::GrantReport* report = observations.find_report(*replica);
    return report == nullptr || report->slot_bytes() < report->grant().snapshot_bytes();
  });
}

bool is_allowance_refused(const Observations& observations, const proto::ShardRecord& shard) {
  return shard.snapshot_bytes() > 0 &&
         std::ranges::any_of(list_final_replicas(shard), [&](const proto::GrantRecord* replica) {
           const proto::GrantReport* report = observations.find_report(*replica);
           return report != nullptr && report->grant().snapshot_bytes() < shard.snapshot_bytes() &&
                  observations.has_refused_allowance(*replica);
         });
}

bool is_allowance_blocked(const Observations& observations, const proto::ShardRecord& shard) {
  return is_allowance_refused(observations, shard) &&
         !observations.shards[shard.shard_index()].replica_auctions.reason.empty();
}

uint64_t count_confirmed_slot_bytes(const Observations& observations, const proto::ShardRecord& shard) {
  return find_confirmed_bytes(observations, shard, get_slot_data_bytes);
}

uint64_t sum_slot_bytes(const ReplicatedState& state, const Observations& observations) {
  uint64_t slot_bytes = 0;
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (shard.snapshot_bytes() > 0) slot_bytes += count_confirmed_slot_bytes(observations, shard);
  }
  return slot_bytes;
}

bool is_snapshot_limit_reached(const ReplicatedState& state, const Observations& observations) {
  return sum_slot_bytes(state, observations) >= get_snapshot_limit(state.get_target());
}

std::optional<SnapshotRef> find_expendable_snapshot(const ReplicatedState& state, std::optional<uint32_t> shard_index) {
  std::optional<SnapshotRef> oldest;
  std::optional<CloneSources> clone_sources;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    const auto first = std::ranges::find(volume.snapshots(), VolumeSnapshot::READY, &VolumeSnapshot::state);
    if (first == volume.snapshots().end() || !first->is_expendable() || first->is_held()) continue;
    if (is_rollback_target(volume, first->snapshot_id())) continue;
    if (oldest && oldest->snapshot_id <= first->snapshot_id()) continue;
    if (!clone_sources) clone_sources = list_clone_sources(state);
    if (clone_sources->contains({VolumeId{volume.volume_id()}, first->snapshot_id()})) continue;
    if (!shard_index || count_shard_blocks(volume, *shard_index) > 0)
      oldest = {VolumeId{volume.volume_id()}, first->snapshot_id()};
  }
  return oldest;
}

std::optional<SnapshotRef> choose_blocking_snapshot(const ReplicatedState& state, const Observations& observations) {
  for (const proto::ShardRecord& shard : state.get_shards()) {
    // No snapshot expires for the reservation of a rollback.
    if (!is_allowance_blocked(observations, shard) || !is_shortage_confirmed(state, observations, shard) ||
        (observations.shards[shard.shard_index()].rollback_bytes > 0 && has_snapshot_space(observations, shard))) {
      continue;
    }
    if (const auto snapshot = find_expendable_snapshot(state, shard.shard_index())) return snapshot;
  }
  return std::nullopt;
}

std::optional<SnapshotRef> choose_expiring_snapshot(const ReplicatedState& state, const Observations& observations) {
  return is_snapshot_limit_reached(state, observations) ? find_expendable_snapshot(state)
                                                        : choose_blocking_snapshot(state, observations);
}

}  // namespace fedpool::pool
