#include "pool/recovery/pool_rebuild.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "consensus/replica_search.h"
#include "pool/manager/layout_collection.h"
#include "pool/reconciler/reconciler.h"
#include "pool/state/shard_plan.h"
#include "pool/state/shard_queries.h"
#include "pool/state/volume_allocation.h"
#include "replication/config_transitions.h"
#include "replication/quorum.h"
#include "replication/volume_layout.h"

namespace fedpool::pool {
namespace {

// Each exceeds what the lost commits can have used without any member storing it.
constexpr uint64_t kSkippedRevisionCount = uint64_t{1} << 40;
constexpr uint64_t kSkippedTermCount = uint64_t{1} << 32;
constexpr uint64_t kSkippedConfigCount = 1 << 20;  // An epoch has 32 bits for the config number.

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

// Returns the smallest amounts that the replicas of the shard have reported.
std::optional<GrantAmounts> find_held_amounts(const proto::ShardConfig& config,
                                              const std::map<ServerId, proto::MemberReport>& reports) {
  std::optional<GrantAmounts> held;
  for (const proto::ShardMember& replica : config.replicas()) {
    const auto report = reports.find(get_server_id(replica.server()));
    if (report == reports.end()) continue;
    for (const proto::GrantReport& entry : report->second.grants()) {
      const GrantAmounts amounts = get_amounts(entry.grant());
      if (entry.grant().grant_id() == replica.grant_id()) held = get_lower_amounts(held.value_or(amounts), amounts);
    }
  }
  return held;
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

// The manager would place a shard without a config anew, and its blocks would read as zeros. A replica on a removed
// server makes it report the loss instead.
void add_lost_shards(const ServerContext& server, CollectedLayout& collected) {
  proto::ShardMember replica;
  replica.mutable_server()->set_server_id(to_number(server.runtime.get_random().draw_id<ServerId>()));
  replica.mutable_server()->set_name("unknown");
  replica.mutable_server()->set_rack("unknown");
  for (const proto::ServerRef& silent : collected.silent_servers) {
    if (server.membership.is_fenced(get_server_id(silent))) *replica.mutable_server() = silent;
  }
  replica.set_disk_state(proto::ShardMember::REMOVED);
  auto& shards = *collected.layout.mutable_shards();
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

proto::ShardConfig record_lost_members(proto::ShardConfig config, const std::set<ServerId>& lost_ids) {
  const replication::ShardQuorum quorum(config);
  for (const proto::ShardMember* member : quorum.get_members()) {
    if (member->disk_state() == proto::ShardMember::REMOVED || !lost_ids.contains(get_server_id(member->server())))
      continue;
    config =
        replication::record_disk_state(std::move(config), GrantId{member->grant_id()}, proto::ShardMember::REMOVED);
  }
  return config;
}

// A server that has fallen silent since the plan may be the only one that has a shard's latest config.
Task<Result<CollectedLayout>> collect_complete_layout(const ServerContext& server, const ReplicatedState& state,
                                                      const proto::PoolRecovery& recovery) {
  const PoolId pool_id{recovery.pool_id()};
  CollectedLayout collected = co_await collect_pool_layout(server, pool_id, state, recovery.holders());
  for (const proto::ServerRef& silent : collected.silent_servers) {
    if (!server.membership.is_removed(get_server_id(silent))) {
      co_return absl::UnavailableError(
          fmt::format("{} may hold a part of the pool, and does not answer", silent.name()));
    }
  }
  // The pool's next registration then fails, and its deletion runs again.
  if (collected.is_pool_deleted) FEDPOOL_CO_RETURN_IF_ERROR(co_await server.directory.unregister_pool(pool_id));
  add_lost_shards(server, collected);
  co_return collected;
}

}  // namespace

Task<CollectedLayout> collect_pool_layout(const ServerContext& server, PoolId pool_id, const ReplicatedState& state,
                                          const google::protobuf::RepeatedPtrField<proto::ServerRef>& holders) {
  proto::PoolLayout layout = state.get_pool_id() == pool_id ? make_trusted_layout(state) : proto::PoolLayout();
  layout.set_pool_id(to_number(pool_id));
  proto::PoolRoster roster;
  *roster.mutable_members() = holders;
  CollectedLayout collected =
      co_await collect_layout_and_reports(server, std::move(layout), std::move(roster), rpc::kCallTimeout);
  std::set<uint32_t> collected_indices;
  for (const proto::ShardConfig& config : collected.layout.shards()) collected_indices.insert(config.shard_index());
  for (const proto::ShardRecord& shard : state.get_shards()) {
    if (shard.has_config() && collected_indices.insert(shard.shard_index()).second)
      *collected.layout.add_shards() = shard.config();
  }
  for (const uint32_t shard_index : collected_indices) collected.unlocated_shards.erase(shard_index);
  co_return collected;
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
  header.clear_omits_credentials();
  // The end of the creation may be among the lost commits, and a failed creation would delete the data.
  if (header.phase() == proto::PoolHeader::CREATING) header.set_phase(proto::PoolHeader::ACTIVE);
  add_volume_changes(state, collected, command);

  const proto::ShardPlan& plan = *command.mutable_plan() = plan_collected_shards(state, collected);
  for (proto::ShardConfig config : collected.shards()) {
    const uint32_t index = config.shard_index();
    config.set_rebuild_revision(revision + command.skipped_revision_count() + 1);
    const GrantAmounts held = find_held_amounts(config, reports).value_or(GrantAmounts{plan.capacity_bytes(index)});
    // A previous target keeps this shard from shrinking before the others have grown.
    if (held.capacity_bytes > plan.capacity_bytes(index) && !header.has_previous_target())
      *header.mutable_previous_target() = header.target();
    proto::ShardRecord& shard = *command.add_shards() =
        make_shard_record(config, market::make_replica_grant(PoolId{header.pool_id()}, index, header.target(),
                                                             held.capacity_bytes, plan.traffic_fractions(index)));
    shard.set_snapshot_bytes(held.snapshot_bytes);
  }
  add_event(command, "group_rebuilt",
            "rebuilt the pool's group, and merged the layout that the members store; changes that only "
            "lost servers stored are lost, so check the volumes, their sizes, the credentials and the target");
  return command;
}

Task<Status> recreate_group(const ServerContext& server, proto::RecoverPoolRequest request) {
  FEDPOOL_CO_RETURN_IF_ERROR(server.membership.check_fenced(membership::to_server_ids(request.lost_server_ids())));
  const PoolId pool_id{request.pool_id()};
  // A directory that was created anew does not know the pool yet.
  const Result<proto::PoolRef> registered =
      co_await server.directory.find_pool_by_id(pool_id, /*was_registered=*/false, {});
  if (!absl::IsFailedPrecondition(registered.status())) FEDPOOL_CO_RETURN_IF_ERROR(registered.status());
  // The group may have moved while the plan was collected.
  consensus::ReplicaQuery query{.group_id = get_group_id(pool_id),
                                .local_address = server.get_local_server().address(),
                                .skipped_ids = membership::to_server_ids(request.skipped_server_ids()),
                                .handle_silence = [](const std::set<std::string>& /*names*/) {}};
  const std::vector<proto::ServerRef> replicas =
      co_await consensus::find_newer_replicas(server.runtime, server.endpoint, server.membership, std::move(query));
  ReplicatedState state;
  const Result<CollectedLayout> collected = co_await collect_complete_layout(server, state, request.recovery());
  FEDPOOL_CO_RETURN_IF_ERROR(collected.status());
  if (!replicas.empty() || collected->has_voter || collected->is_pool_deleted || collected->members.empty() ||
      *collected->members.begin() != get_server_id(server.get_local_server())) {
    co_return absl::FailedPreconditionError("the pool has a voter, is deleted, or has another founder");
  }
  FEDPOOL_COVER("pool.recreate_group");
  FEDPOOL_CO_RETURN_IF_ERROR(state.apply_command(make_recovery_command(state, collected->layout, collected->reports)));
  log_warning("pool {}: every voter is lost; creating a new group", collected->layout.name());
  co_return co_await server.group_host.create_group(
      get_group_id(pool_id), consensus::GroupKind::kPool, state.get_snapshot().SerializeAsString(),
      {server.get_local_server()}, {.first_position = collected->term + kSkippedTermCount});
}

Task<Status> merge_member_layouts(ManagerContext& context, proto::PoolRecovery recovery) {
  if (!recovery.has_group()) co_return absl::FailedPreconditionError("the plan does not list the pool's group");
  if (std::exchange(context.is_merging_layouts, true)) co_return absl::UnavailableError("another merge is in progress");
  const absl::Cleanup finish_merge = [&context] { context.is_merging_layouts = false; };
  const ReplicatedState& state = context.state;
  const Result<CollectedLayout> collected = co_await collect_complete_layout(context.server, state, recovery);
  FEDPOOL_CO_RETURN_IF_ERROR(collected.status());
  FEDPOOL_COVER("pool.recover_state");
  proto::PoolCommand command = make_recovery_command(state, collected->layout, collected->reports);
  google::protobuf::RepeatedPtrField<proto::ShardRecord> shards;
  shards.Swap(command.mutable_shards());
  // The shards may need several commands. The catalog is in the first, because after that one a successor prefers the
  // group's catalog to those of the members. The last ends the recovery.
  do {
    const uint64_t max_bytes = context.group.get_max_command_bytes() / 2;
    for (uint64_t byte_count = command.ByteSizeLong(); !shards.empty() && byte_count < max_bytes; shards.RemoveLast()) {
      byte_count += (*command.add_shards() = *shards.rbegin()).ByteSizeLong();
    }
    if (shards.empty()) {
      if (!command.has_header()) *command.mutable_header() = state.get_header();
      command.mutable_header()->set_rebuild_count(context.group.get_rebuild_count());
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context.log.commit_command([&] { return std::exchange(command, {}); }));
  } while (!shards.empty());
  co_return absl::OkStatus();
}

Task<Status> commit_lost_members(ManagerContext& context, proto::PoolRecovery recovery, std::set<ServerId> lost_ids) {
  auto& remaining = *recovery.mutable_shards();
  const uint64_t loss_revision = context.state.get_snapshot().revision();
  const auto make_command = [&] {
    proto::PoolCommand command;
    const auto& shards = context.state.get_shards();
    for (; !remaining.empty() && command.shards_size() < get_max_shards_per_command(context.observations);
         remaining.RemoveLast()) {
      const uint32_t index = remaining.rbegin()->shard_index();
      if (std::cmp_greater_equal(index, shards.size()) || !shards[index].has_config()) continue;
      proto::ShardRecord& shard = *command.add_shards() = shards[index];
      *shard.mutable_config() = record_lost_members(shard.config(), lost_ids);
      // The reader of a snapshot learns of its expiry from the config, before it can get a block without the writes.
      if (remaining.rbegin()->may_lack_known_writes()) {
        *shard.mutable_config() = replication::renew_config(shard.config());
        shard.mutable_config()->set_loss_revision(loss_revision);
        shard.set_is_loss_accepted(true);
      } else if (index < context.observations.shards.size()) {
        context.observations.shards[index].recovery_number = shard.config().number();
      }
    }
    return command;
  };
  while (!remaining.empty()) FEDPOOL_CO_RETURN_IF_ERROR(co_await context.log.commit_command(make_command));
  co_return absl::OkStatus();
}

Task<bool> restore_tombstone(const ServerContext& server, proto::LayoutPart part) {
  if (!part.has_catalog()) co_return false;
  part.mutable_roster()->mutable_members()->MergeFrom(part.roster().voters());
  const CollectedLayout collected = co_await collect_layout(server, part.catalog(), part.roster(), rpc::kCallTimeout);
  if (!collected.is_pool_deleted) co_return false;
  co_return (co_await server.directory.unregister_pool(PoolId{part.catalog().pool_id()})).ok();
}

}  // namespace fedpool::pool
