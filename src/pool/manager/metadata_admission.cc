#include "pool/manager/metadata_admission.h"

#include <fmt/core.h>

#include "base/quantity.h"
#include "consensus/voter_maintainer.h"
#include "market/bid.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

// From the end of the last move. The pool may lack a voter or a standby meanwhile, and a later change evicts again.
constexpr Duration kEvictionDuration = 1min;

// A Raft snapshot is one message of at most 32 MiB. Creations and growth stop at the first limit. The second exceeds it
// by a claim, a release and a rollback of each of kMaxVolumeCount volumes, and leaves space for the usage and the log.
constexpr uint64_t kMaxCreatedRecordBytes = 24 * kMiB;
constexpr uint64_t kMaxRecordBytes = 29 * kMiB;

uint64_t sum_label_bytes(const proto::VolumeLayout& volume) {
  constexpr uint64_t kFramingBytes = 3;
  uint64_t byte_count = 0;
  for (const proto::Label& label : volume.labels()) byte_count += kFramingBytes + label.ByteSizeLong();
  return byte_count;
}

int count_foreign_clones(const proto::VolumeLayout& volume) {
  int clone_count = 0;
  for (const proto::VolumeSnapshot& snapshot : volume.snapshots()) clone_count += snapshot.foreign_clones_size();
  return clone_count;
}

// Whether `changed` extends one of the lists that a tenant can extend at will. A field that is not named here is never
// refused, so its size must be bounded.
bool is_growth(const proto::VolumeLayout& stored, const proto::VolumeLayout& changed) {
  // The release of a holder only moves its name, and the first other release is as small as a claim.
  const int free_release_count =
      std::max(1, stored.exclusive().released_gateways_size() + (stored.exclusive().holder().empty() ? 0 : 1));
  return changed.size_bytes() > stored.size_bytes() || changed.segments_size() > stored.segments_size() ||
         changed.snapshots_size() > stored.snapshots_size() || sum_label_bytes(changed) > sum_label_bytes(stored) ||
         count_foreign_clones(changed) > count_foreign_clones(stored) ||
         changed.exclusive().released_gateways_size() > free_release_count;
}

bool is_creation_or_growth(const ReplicatedState& state, const proto::PoolCommand& command) {
  return !command.credentials().empty() || std::ranges::any_of(command.volumes(), [&](const auto& volume) {
    const proto::VolumeLayout* stored = state.find_volume(VolumeId{volume.volume_id()});
    return stored == nullptr || is_growth(*stored, volume);
  });
}

uint64_t compute_catalog_growth(const ReplicatedState& state, const proto::PoolCommand& command) {
  uint64_t old_bytes = 0;
  uint64_t new_bytes = 0;
  for (proto::VolumeLayout volume : command.volumes()) {
    replication::compact_volume(volume);
    new_bytes += volume.ByteSizeLong();
    if (const auto* stored = state.find_volume(VolumeId{volume.volume_id()})) old_bytes += stored->ByteSizeLong();
  }
  for (const proto::PoolCredential& credential : command.credentials()) new_bytes += credential.ByteSizeLong();
  return new_bytes - std::min(new_bytes, old_bytes);
}

// Returns, for each server, the space for the seals of the objects that `command` adds to its grants.
std::map<ServerId, uint64_t> compute_seal_growth(const ReplicatedState& state, const proto::PoolCommand& command) {
  std::map<ServerId, uint64_t> byte_counts;
  for (const proto::VolumeLayout& volume : command.volumes()) {
    const proto::VolumeLayout* stored = state.find_volume(VolumeId{volume.volume_id()});
    const auto stored_indices = stored != nullptr ? replication::list_volume_shards(*stored) : std::vector<uint32_t>();
    for (const uint32_t index : replication::list_volume_shards(volume)) {
      if (std::ranges::binary_search(stored_indices, index)) continue;
      for (const proto::GrantRecord& record : state.get_shards().at(static_cast<int>(index)).grants())
        byte_counts[get_server_id(record.server())] += 2 * market::kSealBytesPerObject;
    }
  }
  return byte_counts;
}

using ServerRacks = std::map<ServerId, std::string>;

// Whether `full_servers` are exceptions, and the other servers span enough racks for the copies and the votes.
bool can_leave_servers(const ManagerContext& context, const ServerRacks& full_servers) {
  size_t other_count = 0;
  size_t rack_count = 0;
  for (const proto::RackSummary& rack : context.server.membership.get_rack_summaries()) {
    const size_t full_count = std::ranges::count(full_servers, rack.rack(), &ServerRacks::value_type::second);
    if (rack.up_count() <= full_count) continue;
    other_count += rack.up_count() - full_count;
    ++rack_count;
  }
  const size_t vote_count =
      std::max<size_t>(consensus::kMinFaultTolerantVoterCount, context.state.get_target().copies() / 2 * 2 + 1);
  return other_count >= std::max(vote_count, full_servers.size() + 1) &&
         rack_count >= std::min(vote_count, context.observations.rack_count);
}

bool has_absent_member(const Observations& observations) {
  return std::ranges::any_of(observations.members,
                             [](const auto& entry) { return entry.second.is_silent() || entry.second.is_draining; });
}

void set_evicted_servers(ManagerContext& context, const std::set<ServerId>& server_ids) {
  if (std::exchange(context.observations.evicted_servers, server_ids) == server_ids) return;
  context.group.set_evicted_voters(server_ids);
  for (ShardProgress& shard : context.observations.shards) shard.standby_auctions = {};
  context.notify_pool_change();
}

void evict_servers(ManagerContext& context, ServerRacks full_servers) {
  for (const ServerId server_id : context.observations.evicted_servers) {
    if (const auto record = context.server.membership.find_server(server_id))
      full_servers.emplace(server_id, record->server().rack());
  }
  std::set<ServerId> server_ids;
  if (can_leave_servers(context, full_servers) && !has_absent_member(context.observations)) {
    for (const auto& [server_id, rack] : full_servers) server_ids.insert(server_id);
  }
  context.observations.eviction_end_time = context.get_time() + kEvictionDuration;
  set_evicted_servers(context, server_ids);
}

}  // namespace

void review_evicted_servers(ManagerContext& context) {
  Observations& observations = context.observations;
  if (observations.evicted_servers.empty()) return;
  if (!observations.shard_index.get_moving_shards().empty())
    observations.eviction_end_time = context.get_time() + kEvictionDuration;
  if (context.get_time() >= observations.eviction_end_time || has_absent_member(observations))
    set_evicted_servers(context, {});
}

uint64_t get_free_record_bytes(const ReplicatedState& state) {
  return kMaxCreatedRecordBytes - std::min(kMaxCreatedRecordBytes, state.get_record_bytes());
}

Status check_metadata_space(ManagerContext& context, const proto::PoolCommand& command,
                            absl::FunctionRef<void(ServerId)> handle_shortage) {
  const uint64_t added_bytes = compute_catalog_growth(context.state, command);
  std::map<ServerId, uint64_t> seal_bytes = compute_seal_growth(context.state, command);
  const bool is_refusable = !seal_bytes.empty() || is_creation_or_growth(context.state, command);
  const uint64_t max_bytes = is_refusable ? kMaxCreatedRecordBytes : kMaxRecordBytes;
  if (added_bytes > 0 && context.state.get_record_bytes() + added_bytes > max_bytes) {
    return absl::ResourceExhaustedError(
        fmt::format("the catalog of pool {} has the maximum of {}; delete volumes, snapshots, labels or credentials",
                    context.state.get_header().name(), format_size(max_bytes)));
  }
  if (!is_refusable) return absl::OkStatus();
  const auto make_error = [&](const std::string& server_name, uint64_t needed_bytes, uint64_t free_bytes) {
    return absl::ResourceExhaustedError(fmt::format(
        "the change to pool {} needs {} of metadata space on {}, which has {} for it; delete "
        "volumes or pools, or add servers or larger disks",
        context.state.get_header().name(), format_size(needed_bytes), server_name, format_size(free_bytes)));
  };
  Status status;
  ServerRacks full_servers;
  for (const auto& [server_id, member] : context.observations.members) {
    const uint64_t needed_bytes = added_bytes + seal_bytes[server_id];
    if (member.is_silent() || member.free_metadata_bytes >= needed_bytes) continue;
    status.Update(make_error(member.peer.server.name(), needed_bytes, member.free_metadata_bytes));
    full_servers.emplace(server_id, member.peer.server.rack());
    handle_shortage(server_id);
  }
  if (const uint64_t free_bytes = context.group.get_free_bytes(); free_bytes < added_bytes) {
    status.Update(make_error("a voter", added_bytes, free_bytes));
  }
  if (status.ok()) return status;
  for (const proto::ServerRef& voter : context.group.list_full_voters(added_bytes))
    full_servers.emplace(get_server_id(voter), voter.rack());
  evict_servers(context, std::move(full_servers));
  if (context.observations.evicted_servers.empty()) return status;
  return absl::ResourceExhaustedError(get_message(status) + ", or retry once the pool has moved off that server");
}

}  // namespace fedpool::pool
