#include "simulation/seeded/convergence.h"

#include <fmt/format.h>

#include "base/log.h"
#include "consensus/raft_config.h"
#include "consensus/voter_maintainer.h"
#include "replication/config_transitions.h"

namespace fedpool::simulation {
namespace {

using consensus::GroupId;

template <typename... Arguments>
Status make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::UnavailableError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::vector<GroupId> list_groups(const RunContext& context) {
  std::vector<GroupId> group_ids{context.cluster.get_directory_group_id()};
  for (const auto& [pool_id, pool] : context.pools) group_ids.push_back(GroupId{to_number(pool_id)});
  return group_ids;
}

// Returns the other groups that still have a replica.
std::vector<GroupId> list_scratch_groups(RunContext& context) {
  std::vector<GroupId> group_ids = context.cluster.get_log_monitor().list_groups();
  for (const GroupId group_id : list_groups(context)) std::erase(group_ids, group_id);
  std::erase_if(group_ids, [&](GroupId group_id) {
    return std::ranges::none_of(context.list_servers(), [&](auto* server) { return server->find_group(group_id); });
  });
  return group_ids;
}

Status check_group(RunContext& context, GroupId group_id) {
  const SimulatedServer* leader = context.cluster.find_leader(group_id);
  if (leader == nullptr) return make_error("no leader: group_id={:x}", to_number(group_id));
  const consensus::Group& leader_group = *leader->find_group(group_id);
  if (leader_group.get_voters().size() < 3) return make_error("too few voters: group_id={:x}", to_number(group_id));
  for (const proto::ServerRef& voter : leader_group.get_voters()) {
    const SimulatedServer& server = context.control_plane.get_server(voter);
    const consensus::Group* group = server.find_group(group_id);
    if (group == nullptr || server.get_instance()->get_ref().server_id() != voter.server_id() ||
        group->is_recovering() || !group->get_leader() || group->get_term() != leader_group.get_term() ||
        group->get_applied_index() != leader_group.get_applied_index() ||
        !consensus::contains_server(group->get_voters(), get_server_id(voter))) {
      return make_error("lagging voter: {} in group_id={:x}", voter.name(), to_number(group_id));
    }
  }
  return absl::OkStatus();
}

Status check_shard(RunContext& context, const proto::ShardConfig& config) {
  if (replication::is_sync_pending(config) || std::cmp_not_equal(config.replicas_size(), config.copies())) {
    return make_error("unconverged shard: {}", describe_config(config));
  }
  for (const auto* members : {&config.replicas(), &config.standbys()}) {
    for (const proto::ShardMember& member : *members) {
      const std::optional<replication::ReplicaStatus> status = find_member_status(context, member);
      if (!status || status->config_number != config.number() || !status->is_current || status->needs_sync) {
        return make_error("stale member: {} of {}", member.server().name(), describe_config(config));
      }
    }
  }
  return absl::OkStatus();
}

Status check_pool_health(RunContext& context, PoolId pool_id, const PoolOptions& pool) {
  const proto::PoolStatus status = context.cluster.get_pool_status(pool_id);
  if (status.target().SerializeAsString() != pool.to_target().SerializeAsString()) {
    return make_error("stale target: {}", pool.name);
  }
  if (has_volume_limit(context, pool_id)) return make_error("stale volume limit: {}", pool.name);
  if (status.state() != proto::POOL_STATE_HEALTHY) {
    return make_error("unhealthy pool: {}: {}", pool.name, fmt::join(status.reasons(), "; "));
  }
  FEDPOOL_RETURN_IF_ERROR(
      context.copy_counts.check_stored_copies(pool_id, pool.copy_count, [](const SimulatedServer&) { return true; }));
  uint64_t granted_bytes = 0;
  for (const proto::ShardConfig& config : context.control_plane.get_layouts().at(pool_id).shards()) {
    if (config.copies() != pool.copy_count) return make_error("wrong copy count: {}", describe_config(config));
    for (const proto::ShardMember& replica : config.replicas()) {
      const auto& grants = context.control_plane.get_server(replica.server()).get_instance()->get_ledger().get_grants();
      const auto grant = grants.find(GrantId{replica.grant_id()});
      if (grant == grants.end()) return make_error("replica without a grant: {}", describe_config(config));
      granted_bytes += grant->second.capacity_bytes();
    }
  }
  if (granted_bytes >= pool.capacity_bytes * pool.copy_count) return absl::OkStatus();
  return make_error("insufficient grants: {} has granted_bytes={}", pool.name, granted_bytes);
}

// Returns the layout of the tested pool that has `grant` in the latest config of its shard.
const proto::PoolLayout* find_grant_user(const RunContext& context, const proto::Grant& grant) {
  const PoolId pool_id{grant.pool_id()};
  if (!context.pools.contains(pool_id)) return nullptr;
  const proto::PoolLayout& layout = context.control_plane.get_layouts().at(pool_id);
  for (const proto::ShardConfig& config : layout.shards()) {
    const replication::ShardQuorum& quorum = context.control_plane.get_latest_config(pool_id, config.shard_index());
    if (quorum.find_member(GrantId{grant.grant_id()})) return &layout;
  }
  return nullptr;
}

Status check_storage_leaks(const RunContext& context, const SimulatedServer& server) {
  const store::Store& store = server.get_instance()->get_store();
  uint64_t used_bytes = 0;
  for (const auto& [grant_id, grant] : server.get_instance()->get_ledger().get_grants()) {
    const proto::PoolLayout* layout = find_grant_user(context, grant);
    if (layout == nullptr) {
      return make_error("leaked grant: {} has grant_id={:016x} of pool_id={:016x} shard_index={}", server.get_name(),
                        grant.grant_id(), grant.pool_id(), grant.shard_index());
    }
    for (const VolumeId volume_id : store.list_volumes(grant_id)) {
      if (std::none_of(layout->volumes().begin(), layout->volumes().end(),
                       [&](const auto& volume) { return VolumeId{volume.volume_id()} == volume_id; })) {
        return make_error("leaked volume: {} has volume_id={}", server.get_name(), to_number(volume_id));
      }
    }
    used_bytes += store.get_used_bytes(grant_id);
  }
  for (const GrantId grant_id : store.list_grants()) {
    if (server.get_instance()->get_ledger().get_grants().contains(grant_id)) continue;
    return make_error("leaked object: {} has grant_id={:016x}", server.get_name(), to_number(grant_id));
  }
  if (store.get_used_bytes() == used_bytes) return absl::OkStatus();
  return make_error("leaked blocks: {} uses {} bytes instead of {}", server.get_name(), store.get_used_bytes(),
                    used_bytes);
}

// With three racks or more, no rack may have half of the votes. Two or five racks have an odd count.
size_t get_expected_voter_count(RunContext& context) {
  std::map<std::string, size_t> rack_sizes;
  for (const SimulatedServer* server : context.list_servers()) ++rack_sizes[server->get_rack()];
  size_t voter_count = std::min(consensus::kVoterCount - (rack_sizes.size() == 2 || rack_sizes.size() == 5 ? 1 : 0),
                                context.list_servers().size());
  for (; rack_sizes.size() > 2; --voter_count) {
    size_t eligible_count = 0;
    for (const auto& [rack, size] : rack_sizes) eligible_count += std::min(size, (voter_count - 1) / 2);
    if (eligible_count >= voter_count) break;
  }
  return voter_count;
}

Status check_voter_count(RunContext& context, GroupId group_id) {
  const size_t voter_count = context.cluster.find_leader(group_id)->find_group(group_id)->get_voters().size();
  if (voter_count == get_expected_voter_count(context)) return absl::OkStatus();
  return make_error("wrong voter count: group_id={:x} has {}", to_number(group_id), voter_count);
}

Status check_group_leaks(RunContext& context, const SimulatedServer& server) {
  size_t expected_count = 0;
  for (const GroupId group_id : list_groups(context)) {
    const auto voters = context.cluster.find_leader(group_id)->find_group(group_id)->get_voters();
    expected_count +=
        std::ranges::count(voters, server.get_instance()->get_ref().server_id(), &proto::ServerRef::server_id);
  }
  const size_t group_count = server.get_instance()->get_group_host().get_group_count();
  if (group_count == expected_count) return absl::OkStatus();
  return make_error("leaked group: {} has {} groups and votes in {}", server.get_name(), group_count, expected_count);
}

}  // namespace

std::optional<replication::ReplicaStatus> find_member_status(RunContext& context, const proto::ShardMember& member) {
  const SimulatedServer& server = context.control_plane.get_server(member.server());
  if (!server.is_serving() || server.get_instance()->get_incarnation() != Incarnation{member.incarnation()}) {
    return std::nullopt;
  }
  return server.get_instance()->get_replica_host().get_status(GrantId{member.grant_id()});
}

void log_cluster_state(RunContext& context) {
  for (const auto& [pool_id, pool] : context.pools) {
    log_info("state of {}: {}", pool.name, fmt::join(context.cluster.get_pool_status(pool_id).reasons(), "; "));
  }
  for (const SimulatedServer* server : context.list_servers()) {
    if (!server->is_serving()) continue;
    for (const GroupId group_id : context.cluster.get_log_monitor().list_groups()) {
      const consensus::Group* group = server->find_group(group_id);
      if (group == nullptr) continue;
      std::string voters;
      for (const auto& voter : group->get_voters())
        voters += fmt::format(" {}/{:x}", voter.name(), voter.server_id() >> 56);
      log_info("state of {}/{:x}: group_id={:016x} term={} applied_index={} leader={} voters:{}", server->get_name(),
               server->get_instance()->get_ref().server_id() >> 56, to_number(group_id), group->get_term(),
               group->get_applied_index(), group->get_leader().value_or(proto::ServerRef()).name(), voters);
      const auto layout = server->get_instance()->get_pool_layout(PoolId{to_number(group_id)});
      if (!layout || !group->is_leader()) continue;
      for (const proto::ShardConfig& config : layout->shards()) log_info("state of {}", describe_config(config));
    }
    for (const auto& [grant_id, grant] : server->get_instance()->get_ledger().get_grants()) {
      const auto status =
          server->get_instance()->get_replica_host().get_status(grant_id).value_or(replication::ReplicaStatus());
      log_info(
          "state of {}: pool_id={:016x} shard_index={} grant_id={:016x} config_number={} synced_number={} "
          "is_current={}",
          server->get_name(), grant.pool_id(), grant.shard_index(), grant.grant_id(), status.config_number,
          status.synced_number, status.is_current);
    }
  }
}

Status check_recovery(RunContext& context) {
  for (SimulatedServer* server : context.list_servers()) {
    if (!server->is_serving() || server->get_device().get_options().fails_reads ||
        (server->get_log_device() != nullptr && server->get_log_device()->get_options().fails_reads)) {
      return make_error("failed server: {}", server->get_name());
    }
  }
  for (const GroupId group_id : list_groups(context)) FEDPOOL_RETURN_IF_ERROR(check_group(context, group_id));
  for (const GroupId group_id : list_scratch_groups(context)) FEDPOOL_RETURN_IF_ERROR(check_group(context, group_id));
  for (const auto& [pool_id, pool] : context.pools) {
    for (const proto::ShardConfig& config : context.control_plane.get_layouts().at(pool_id).shards()) {
      FEDPOOL_RETURN_IF_ERROR(check_shard(context, config));
    }
  }
  return absl::OkStatus();
}

Task<> track_recovery(RunContext& context) {
  while (true) {
    co_await sleep_for(context.simulation, 250ms);
    if (!context.durability.get_lost_copies().empty() && check_recovery(context).ok()) {
      context.durability.clear_lost_copies();
    }
    for (const auto& [pool_id, pool] : context.pools) {
      CopyRequirement& requirement = context.copy_counts.get_requirement(pool_id);
      if (!requirement.is_raise_pending()) continue;
      const proto::PoolStatus status = context.cluster.get_pool_status(pool_id);
      if (status.state() == proto::POOL_STATE_HEALTHY) requirement.record_healthy_report(status.target().copies());
    }
  }
}

bool has_volume_limit(const RunContext& context, PoolId pool_id) {
  return std::ranges::any_of(context.control_plane.get_layouts().at(pool_id).volumes(),
                             [](const proto::VolumeLayout& volume) { return volume.max_iops() > 0; });
}

Status check_final_state(RunContext& context) {
  FEDPOOL_RETURN_IF_ERROR(check_recovery(context));
  for (const GroupId group_id : list_groups(context)) FEDPOOL_RETURN_IF_ERROR(check_voter_count(context, group_id));
  for (const auto& [pool_id, pool] : context.pools) FEDPOOL_RETURN_IF_ERROR(check_pool_health(context, pool_id, pool));
  for (const SimulatedServer* server : context.list_servers()) {
    FEDPOOL_RETURN_IF_ERROR(check_storage_leaks(context, *server));
    FEDPOOL_RETURN_IF_ERROR(check_group_leaks(context, *server));
  }
  return absl::OkStatus();
}

}  // namespace fedpool::simulation
