#include "pool/manager/recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/replica_search.h"
#include "pool/manager/layout_collection.h"
#include "pool/state/shard_plan.h"
#include "pool/state/shard_queries.h"
#include "pool/state/volume_allocation.h"
#include "replication/config_transitions.h"
#include "replication/quorum.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

// Each exceeds what the lost commits can have used without any member storing it.
constexpr uint64_t kSkippedRevisionCount = uint64_t{1} << 32;
constexpr uint64_t kSkippedTermCount = uint64_t{1} << 32;
constexpr uint64_t kSkippedConfigCount = 1 << 10;

// The survivors of a rebuild may have missed any number of creations. This skips 67 million identifiers in
// the first rebuild, and still leaves some after hundreds of them.
uint32_t skip_volume_ids(uint32_t next_volume_id) { return next_volume_id + (UINT32_MAX - next_volume_id) / 64; }

// The grants of the lost commits are not known. The members report them, and release those that are not listed here.
proto::ShardRecord make_shard_record(const proto::ShardConfig& config, const proto::Grant& replica_grant) {
  proto::ShardRecord shard;
  shard.set_shard_index(config.shard_index());
  *shard.mutable_config() = replication::renew_config(config, kSkippedConfigCount);
  if (is_moving(shard)) shard.set_move_cause(proto::MOVE_CAUSE_LOST);
  const replication::ShardQuorum quorum(config);
  for (size_t index = 0; index < quorum.get_members().size(); ++index) {
    proto::GrantRecord& record = *shard.add_grants();
    record.set_state(proto::GrantRecord::ACTIVE);
    *record.mutable_server() = quorum.get_members()[index]->server();
    *record.mutable_grant() = replica_grant;
    record.mutable_grant()->set_grant_id(quorum.get_members()[index]->grant_id());
    record.mutable_grant()->set_is_standby(quorum.get_standbys()[index]);
  }
  return shard;
}

// Returns the smallest capacity that a replica of the shard has reported.
std::optional<uint64_t> find_held_bytes(const proto::ShardConfig& config,
                                        const std::map<ServerId, proto::MemberReport>& reports) {
  std::optional<uint64_t> held_bytes;
  for (const proto::ShardMember& replica : config.replicas()) {
    const auto report = reports.find(get_server_id(replica.server()));
    if (report == reports.end()) continue;
    for (const proto::GrantReport& entry : report->second.grants()) {
      if (entry.grant().grant_id() == replica.grant_id())
        held_bytes = std::min(held_bytes.value_or(UINT64_MAX), entry.grant().capacity_bytes());
    }
  }
  return held_bytes;
}

proto::ShardPlan plan_collected_shards(const ReplicatedState& state, const proto::PoolLayout& collected) {
  const size_t collected_count = collected.shards().empty() ? 1 : collected.shards().rbegin()->shard_index() + 1;
  std::vector<uint64_t> min_bytes(std::max<size_t>(collected_count, state.get_shards().size()));
  for (const proto::VolumeLayout& volume : collected.volumes()) {
    for (const proto::VolumeSegment& segment : volume.segments()) {
      min_bytes.resize(std::max<size_t>(min_bytes.size(), replication::list_shard_indices(segment).back() + 1));
    }
    add_allocated_bytes(volume, min_bytes);
  }
  for (const proto::ShardConfig& config : collected.shards()) {
    min_bytes[config.shard_index()] = std::max(min_bytes[config.shard_index()], kBlockBytes);
  }
  const size_t shard_count = min_bytes.size();
  return plan_shards(collected.target().capacity_bytes(), shard_count, std::move(min_bytes));
}

using ServerField = google::protobuf::RepeatedPtrField<proto::ServerRef>;

int64_t count_removed(const ServerContext& server, const ServerField& voters) {
  return std::ranges::count_if(
      voters, [&](const proto::ServerRef& voter) { return server.membership.is_removed(get_server_id(voter)); });
}

bool is_quorum_lost(const ServerContext& server, const ServerField& voters) {
  return !voters.empty() && 2 * count_removed(server, voters) >= voters.size();
}

bool are_all_removed(const ServerContext& server, const ServerField& voters) {
  return !voters.empty() && count_removed(server, voters) == voters.size();
}

// The manager would place a shard without a config anew, and its blocks would read as zeros. A replica on a removed
// server makes it report the loss instead.
void add_lost_shards(const ServerContext& server, CollectedLayout& collected) {
  proto::ShardMember replica;
  if (collected.removed_servers.empty()) {
    replica.mutable_server()->set_server_id(to_number(server.runtime.get_random().draw_id<ServerId>()));
    replica.mutable_server()->set_name("unknown");
    replica.mutable_server()->set_rack("unknown");
  } else {
    *replica.mutable_server() = collected.removed_servers.front();
  }
  replica.set_disk_state(proto::ShardMember::REMOVED);
  auto& shards = *collected.layout.mutable_shards();
  for (const proto::ShardConfig& config : shards) collected.unlocated_shards.erase(config.shard_index());
  for (const uint32_t shard_index : collected.unlocated_shards) {
    replica.set_grant_id(to_number(server.runtime.get_random().draw_id<GrantId>()));
    shards.Add(replication::make_initial_config(PoolId{collected.layout.pool_id()}, shard_index, {replica}, {}));
    shards.rbegin()->set_copies(collected.layout.target().copies());
  }
  std::sort(shards.pointer_begin(), shards.pointer_end(),
            [](const auto* first, const auto* second) { return first->shard_index() < second->shard_index(); });
}

// The whole catalog may exceed the limit of a command.
void add_volume_changes(const ReplicatedState& state, const proto::PoolLayout& collected, proto::PoolCommand& command) {
  std::set<uint32_t> retained_ids;
  // A command can add a volume only after the last one.
  bool is_appending = false;
  for (proto::VolumeLayout volume : collected.volumes()) {
    const proto::VolumeLayout* stored = state.find_volume(VolumeId{volume.volume_id()});
    is_appending = is_appending || stored == nullptr;
    if (!is_appending) retained_ids.insert(volume.volume_id());
    replication::compact_volume(volume);
    if (is_appending || stored->SerializeAsString() != volume.SerializeAsString())
      *command.add_volumes() = std::move(volume);
  }
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    if (!retained_ids.contains(volume.volume_id())) command.add_deleted_volume_ids(volume.volume_id());
  }
}

// Returns the number of racks in which removed servers may have stored writes under a config that a member with
// `removals` has missed. A server of unknown rack counts as one.
size_t count_removed_racks(const ServerContext& server, const CollectedLayout& collected,
                           const proto::RecentRemovals& removals) {
  std::set<std::string> racks;
  for (const proto::ServerRef& removed : collected.removed_servers) racks.insert(removed.rack());
  // The member may not know the latest removals yet.
  std::vector<proto::ServerRef> servers = server.membership.list_removals_after(removals.removal_count());
  servers.insert(servers.end(), removals.servers().begin(), removals.servers().end());
  std::set<ServerId> unlocated_ids;
  for (const proto::ServerRef& removed : servers) {
    if (removed.rack().empty()) {
      unlocated_ids.insert(get_server_id(removed));
    } else {
      racks.insert(removed.rack());
    }
  }
  for (const proto::ServerRef& removed : collected.removed_servers) unlocated_ids.erase(get_server_id(removed));
  return racks.size() + unlocated_ids.size();
}

// Removed servers that were a majority of the voters and of a shard may have changed its config unseen. If they also
// span a write quorum, writes may exist only on them, and the shard must report that instead of serving earlier data.
void mark_outdated_configs(const ServerContext& server, uint32_t min_target_copies, CollectedLayout& collected) {
  for (proto::ShardConfig& config : *collected.layout.mutable_shards()) {
    const replication::ShardQuorum quorum(config);
    const replication::MemberSet removed = quorum.select_members(
        [&](const proto::ShardMember& member) { return server.membership.is_removed(get_server_id(member.server())); });
    if (!quorum.is_sync_quorum(removed)) continue;
    const auto excludes_lost_writes = [&](const proto::ShardMember& member) {
      const ServerId server_id = get_server_id(member.server());
      const auto report = collected.reports.find(server_id);
      const bool is_witness =
          report != collected.reports.end() && collected.stored_shards.contains({server_id, config.shard_index()});
      return count_removed_racks(server, collected,
                                 is_witness ? report->second.recent_removals() : proto::RecentRemovals()) <
             std::min(config.copies(), min_target_copies);
    };
    if (quorum.select_members(excludes_lost_writes).any()) continue;
    config.set_has_dropped_member(true);
  }
}

}  // namespace

void account_for_lost_configs(const ServerContext& server, const ReplicatedState& state,
                              const Result<proto::PoolRef>& registered, CollectedLayout& collected) {
  std::set<uint32_t> collected_indices;
  for (const proto::ShardConfig& config : collected.layout.shards()) collected_indices.insert(config.shard_index());
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (shard.has_config() && !collected_indices.contains(shard.shard_index())) {
      *collected.layout.add_shards() = shard.config();
    }
  }
  uint32_t copies = collected.layout.target().copies();
  if (registered.ok() && registered->has_target()) {
    // `state` then has every config that was committed under the registered target, unless that still applies.
    const bool is_outdated =
        registered->state_revision() != 0 && registered->state_revision() < state.get_snapshot().revision();
    copies = std::min(copies, (is_outdated ? state.get_target() : registered->target()).copies());
  }
  mark_outdated_configs(server, copies, collected);
  add_lost_shards(server, collected);
}

proto::PoolLayout make_trusted_layout(const ReplicatedState& state) {
  proto::PoolLayout layout = state.make_layout();
  const uint64_t revision = state.get_snapshot().revision();
  layout.set_revision(std::min(layout.revision(), revision - 1));
  for (proto::ShardConfig& config : *layout.mutable_shards()) {
    if (state.get_shards()[config.shard_index()].config_revision() == revision) config.Clear();
  }
  return layout;
}

proto::PoolCommand make_recovery_command(const ReplicatedState& state, const proto::PoolLayout& collected,
                                         const std::map<ServerId, proto::MemberReport>& reports) {
  proto::PoolCommand command;
  const uint64_t revision = state.get_snapshot().revision();
  command.set_skipped_revision_count(std::max(revision, collected.revision()) - revision + kSkippedRevisionCount);
  proto::PoolHeader& header = *command.mutable_header() = state.get_header();
  header.set_pool_id(collected.pool_id());
  header.set_name(collected.name());
  header.set_next_volume_id(skip_volume_ids(collected.next_volume_id()));
  *header.mutable_target() = collected.target();
  if (collected.has_previous_target()) *header.mutable_previous_target() = collected.previous_target();
  if (collected.has_registered_position()) *header.mutable_registered_position() = collected.registered_position();
  *header.mutable_credentials() = collected.credentials();
  // The end of the creation may be among the lost commits, and a failed creation would delete the data.
  if (header.phase() == proto::PoolHeader::CREATING) header.set_phase(proto::PoolHeader::ACTIVE);
  add_volume_changes(state, collected, command);

  const proto::ShardPlan& plan = *command.mutable_plan() = plan_collected_shards(state, collected);
  for (proto::ShardConfig config : collected.shards()) {
    const uint32_t index = config.shard_index();
    config.set_rebuild_revision(revision + command.skipped_revision_count() + 1);
    const uint64_t held_bytes = find_held_bytes(config, reports).value_or(plan.capacity_bytes(index));
    // A previous target keeps this shard from shrinking before the others have grown.
    if (held_bytes > plan.capacity_bytes(index) && !header.has_previous_target())
      *header.mutable_previous_target() = header.target();
    *command.add_shards() =
        make_shard_record(config, market::make_replica_grant(PoolId{header.pool_id()}, index, header.target(),
                                                             held_bytes, plan.traffic_fractions(index)));
  }
  add_event(command, "group_rebuilt",
            "rebuilt the pool's group, and merged the layout that the members store; changes that only "
            "removed servers stored are lost, so check the volumes, their sizes, the credentials and the target");
  return command;
}

Task<> maybe_recreate_group(const ServerContext& server, proto::LayoutPart part, Result<proto::PoolRef> registered) {
  // A roster may be a minute old, and name only former voters that still run.
  const ServerField voters = registered.ok() ? registered->voters() : part.roster().voters();
  if (!part.has_catalog() || count_removed(server, voters) == 0) co_return;
  const PoolId pool_id{part.catalog().pool_id()};
  if (registered.ok()) {
    if (!is_quorum_lost(server, registered->voters())) co_return;
    // The entry may lag behind the roster. Its other servers must then confirm that they are no voters.
    part.mutable_roster()->mutable_members()->MergeFrom(registered->voters());
  } else if (!absl::IsFailedPrecondition(registered.status())) {
    co_return;
  }
  CollectedLayout collected = co_await collect_layout(server, part.catalog(), part.roster(), rpc::kCallTimeout);
  const auto is_founder = [&] {
    return collected.silent_servers.empty() && !collected.has_voter && !collected.members.empty() &&
           (registered.ok() || is_quorum_lost(server, collected.layout.voters())) &&
           *collected.members.begin() == get_server_id(server.get_local_server());
  };
  if (!is_founder()) co_return;
  const auto handle_silence = [&](const std::set<std::string>& names) {
    if (names.empty()) return;
    log_warning("pool {}: a silent server may hold its group or a replica; restart or remove {}", part.catalog().name(),
                fmt::join(names, ", "));
  };
  // The members and the directory may all have missed a move of the group, or of a shard.
  consensus::ReplicaQuery query{
      .group_id = get_group_id(pool_id),
      .local_address = server.get_local_server().address(),
      .published_voters = {collected.layout.voters().begin(), collected.layout.voters().end()},
      .handle_silence = handle_silence};
  if (!(co_await consensus::find_newer_replicas(server.runtime, server.endpoint, server.membership, std::move(query)))
           .empty())
    co_return;
  collected =
      co_await collect_complete_layout(server, part.catalog(), part.roster(), rpc::kCallTimeout, handle_silence);
  if (collected.is_pool_deleted) co_return (co_await server.directory.unregister_pool(pool_id)).IgnoreError();
  if (!is_founder()) co_return;
  FEDPOOL_COVER("pool.recreate_group");
  ReplicatedState state;
  account_for_lost_configs(server, state, registered, collected);
  Status status = state.apply_command(make_recovery_command(state, collected.layout, collected.reports));
  if (status.ok()) {
    status = co_await server.group_host.create_group(
        get_group_id(pool_id), consensus::GroupKind::kPool, state.get_snapshot().SerializeAsString(),
        {server.get_local_server()}, {.first_position = collected.term + kSkippedTermCount});
  }
  log_warning("pool {}: every voter is removed; creating a new group: {}", collected.layout.name(), status.ToString());
}

Task<bool> restore_tombstone(const ServerContext& server, proto::LayoutPart part) {
  if (!part.has_catalog()) co_return false;
  part.mutable_roster()->mutable_members()->MergeFrom(part.roster().voters());
  const CollectedLayout collected = co_await collect_layout(server, part.catalog(), part.roster(), rpc::kCallTimeout);
  if (!collected.is_pool_deleted) co_return false;
  co_return (co_await server.directory.unregister_pool(PoolId{part.catalog().pool_id()})).ok();
}

ResponseTask<proto::DeleteVoterlessPoolRequest> delete_voterless_pool(const ServerContext& server,
                                                                      proto::DeleteVoterlessPoolRequest request) {
  const std::string& pool_name = request.name();
  if (!request.is_forced()) {
    co_return absl::FailedPreconditionError("deleting pool " + pool_name + " without its manager needs --force");
  }
  const Result<proto::PoolRef> pool = co_await server.directory.find_pool(pool_name);
  FEDPOOL_CO_RETURN_IF_ERROR(pool.status());
  if (pool->pool_id() != request.expected_pool_id()) co_return absl::NotFoundError("pool " + pool_name + " is deleted");
  if (!are_all_removed(server, pool->voters())) {
    co_return absl::FailedPreconditionError("pool " + pool_name + " has a voter that is not removed");
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await server.directory.unregister_pool(PoolId{pool->pool_id()}));
  co_return proto::DeleteVoterlessPoolRequest::Response();
}

}  // namespace fedpool::pool
