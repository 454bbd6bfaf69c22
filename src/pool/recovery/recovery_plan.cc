#include "pool/recovery/recovery_plan.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "consensus/raft_config.h"
#include "pool/reconciler/shard_availability.h"
#include "replication/write_history.h"

namespace fedpool::pool {
namespace {

using proto::GroupRecovery;
using proto::ShardMember;
using replication::MemberSet;
using replication::ShardQuorum;
using PoolList = google::protobuf::RepeatedPtrField<proto::PoolRecovery>;
using ServerList = std::vector<proto::ServerRef>;
using ServerMap = std::map<ServerId, proto::ServerRef>;

// Returns the voters of the newest log.
ServerList list_config_voters(const GroupInspection& group) {
  return group.replicas.empty() ? ServerList() : consensus::list_voters(group.replicas.front().second.config());
}

// Whether every commit has reached a replica that has answered, and whose disk is known not to be old.
bool has_every_commit(const GroupInspection& group) {
  const auto is_verified = [&](ServerId server_id) {
    return std::ranges::any_of(group.replicas, [&](const auto& entry) {
      return get_server_id(entry.first) == server_id && !entry.second.is_recovering();
    });
  };
  return !group.replicas.empty() &&
         consensus::intersects_every_majority(group.replicas.front().second.config(), ServerId{}, is_verified);
}

bool has_damaged_blocks(const ShardQuorum& quorum, const Observations& observations) {
  return quorum
      .select_members([&](const ShardMember& member) {
        const proto::GrantReport* report = observations.find_report(member.server(), GrantId{member.grant_id()});
        return report != nullptr && (report->corrupt_block_count() > 0 || report->has_hidden_range());
      })
      .any();
}

// Returns what a manager observes once it has `report`.
MemberView make_member_view(const proto::MemberReport& report) {
  MemberView view{.has_report = true, .disk_evidence = report.disk_evidence()};
  view.peer.server = report.server();
  view.peer.incarnation = Incarnation{report.incarnation()};
  for (const proto::GrantReport& grant : report.grants()) view.grants[GrantId{grant.grant().grant_id()}] = grant;
  return view;
}

// Plans the recovery of the directory, or of one pool.
class Planner {
 public:
  explicit Planner(const ClusterInspection& cluster) : cluster_(cluster) {}

  std::optional<GroupRecovery> plan_directory() {
    if (!needs_rebuild(cluster_.directory)) return std::nullopt;
    if (cluster_.directory.replicas.empty()) await_fleet_majority();
    return plan_group(cluster_.directory, {});
  }

  [[nodiscard]] bool may_directory_lack_pools() const {
    return !has_every_commit(cluster_.directory) || has_lost_published_majority(cluster_.directory);
  }

  std::optional<proto::PoolRecovery> plan_pool(const PoolInspection& pool) {
    const proto::InspectPoolRequest::Response& state =
        pool.state ? *pool.state : proto::InspectPoolRequest::Response::default_instance();
    // The holders of a deleted pool drop it when they next reach the directory.
    if (state.is_intact() || (state.is_deleted() && pool.entry.voters().empty())) return std::nullopt;
    proto::PoolRecovery recovery;
    if (!pool.state && !pool.holders.empty()) {
      awaited_names_.insert(pool.holders.front().name());
      describe_pool(pool, state.layout(), recovery);
      return recovery;
    }
    for (const proto::MemberReport& report : state.reports()) {
      reported_ids_.insert(get_server_id(report.server()));
      observations_.members[get_server_id(report.server())] = make_member_view(report);
    }
    GroupInspection group = pool.group;
    if (group.published_voters.empty())
      group.published_voters.assign(state.layout().voters().begin(), state.layout().voters().end());
    const bool is_rebuilt =
        needs_rebuild(group) || (has_no_replica(group) && state.layout().revision() > 0 && !state.is_deleted());
    if (is_rebuilt || state.needs_layout_merge()) {
      *recovery.mutable_group() = plan_group(group, {state.layout().voters().begin(), state.layout().voters().end()});
      may_lack_commits_ = state.needs_layout_merge() || has_lost_published_majority(group) || !has_every_commit(group);
      if (!is_rebuilt) recovery.mutable_group()->set_action(GroupRecovery::MERGE_LAYOUT);
      if (group.replicas.empty() && (state.layout().revision() == 0 || state.is_deleted())) {
        recovery.mutable_group()->set_action(GroupRecovery::UNREGISTER);
      }
    }
    for (const proto::ShardConfig& config : state.layout().shards()) {
      const bool is_accepted = std::ranges::count(state.accepted_shard_indices(), config.shard_index()) > 0;
      plan_shard(config, is_accepted, recovery);
    }
    if (recovery.has_group()) {
      plan_lost_state(pool, state, recovery);
      await_directory_quorum();
    }
    if (!recovery.has_group() && recovery.shards().empty()) return std::nullopt;
    // The shards need a manager, and so an election that silent voters may prevent.
    if (!recovery.has_group() && (group.replicas.empty() || !group.replicas.front().second.is_leader())) {
      for (const proto::ServerRef& voter : group.replicas.empty() ? group.published_voters : list_config_voters(group))
        await_unless_settled(voter);
    }
    recovery.set_is_deleted(state.is_deleted());
    describe_pool(pool, state.layout(), recovery);
    return recovery;
  }

  // The servers that the recovery gives up.
  [[nodiscard]] const ServerMap& get_lost_servers() const { return lost_servers_; }
  // The silent servers that may hold a part of the subject, and are not lost.
  [[nodiscard]] const std::set<std::string>& get_awaited_names() const { return awaited_names_; }

 private:
  [[nodiscard]] bool is_lost(ServerId server_id) const {
    return cluster_.removed_ids.contains(server_id) && !cluster_.answered_servers.contains(server_id) &&
           !reported_ids_.contains(server_id);
  }

  [[nodiscard]] bool is_replaced_disk(const proto::ServerRef& server) const {
    return std::ranges::any_of(cluster_.answered_servers,
                               [&](const auto& entry) { return has_replaced_disk(entry.second, server); });
  }

  // A new disk answers for the former identities of its server, which an outdated list may name.
  void await_unless_settled(const proto::ServerRef& server) {
    if (!cluster_.answered_servers.contains(get_server_id(server)) && !is_lost(get_server_id(server)) &&
        !is_replaced_disk(server)) {
      awaited_names_.insert(server.name());
    }
  }

  // A new directory needs a majority of the fleet, so that the two sides of a partition cannot both create one.
  void await_fleet_majority() {
    std::set<std::string> names;
    for (const proto::ServerRef& server : cluster_.silent_servers) {
      if (!is_lost(get_server_id(server)) && !is_replaced_disk(server)) names.insert(server.name());
    }
    if (names.size() >= cluster_.answered_servers.size()) awaited_names_.merge(names);
  }

  // The rebuild of a pool's group asks the directory for its latest voters.
  void await_directory_quorum() {
    const GroupInspection& directory = cluster_.directory;
    const auto has_answered = [&](ServerId server_id) { return cluster_.answered_servers.contains(server_id); };
    if (directory.replicas.empty() ||
        consensus::includes_majority(directory.replicas.front().second.config(), has_answered))
      return;
    for (const proto::ServerRef& voter : list_config_voters(directory)) await_unless_settled(voter);
  }

  [[nodiscard]] size_t count_lost(const ServerList& servers) const {
    return std::ranges::count_if(servers, [&](const auto& server) { return is_lost(get_server_id(server)); });
  }

  [[nodiscard]] bool has_lost_published_majority(const GroupInspection& group) const {
    return 2 * count_lost(group.published_voters) > group.published_voters.size();
  }

  // Whether every voter has answered without a replica.
  [[nodiscard]] bool has_no_replica(const GroupInspection& group) const {
    const auto has_answered = [&](const auto& voter) {
      return cluster_.answered_servers.contains(get_server_id(voter));
    };
    return group.replicas.empty() && !group.published_voters.empty() &&
           std::ranges::all_of(group.published_voters, has_answered);
  }

  // Whether lost servers keep the group from electing a leader.
  [[nodiscard]] bool needs_rebuild(const GroupInspection& group) const {
    if (group.replicas.empty()) return count_lost(group.published_voters) > 0;
    const proto::GroupReplicaState& newest = group.replicas.front().second;
    if (newest.is_leader()) return false;
    // A voter that has rebooted or has no replica needs the reports of further voters than an election does.
    const auto lacks_replica = [&](const proto::ServerRef& voter) {
      const auto is_of_voter = [&](const auto& entry) { return entry.first.server_id() == voter.server_id(); };
      return cluster_.answered_servers.contains(get_server_id(voter)) &&
             std::ranges::none_of(group.replicas, is_of_voter);
    };
    const bool is_recovering =
        std::ranges::any_of(list_config_voters(group), lacks_replica) ||
        std::ranges::any_of(group.replicas, [](const auto& entry) { return entry.second.is_recovering(); });
    return !consensus::includes_majority(newest.config(), [&](ServerId server_id) { return !is_lost(server_id); }) ||
           (is_recovering && count_lost(list_config_voters(group)) > 0) || has_lost_published_majority(group);
  }

  GroupRecovery plan_group(const GroupInspection& group, ServerList other_voters) {
    GroupRecovery recovery;
    recovery.set_group_id(group.group_id);
    recovery.set_action(group.replicas.empty() ? GroupRecovery::RECREATE : GroupRecovery::REBUILD);
    for (const proto::ServerRef& voter : list_config_voters(group)) {
      if (const auto answered = cluster_.answered_servers.find(get_server_id(voter));
          answered != cluster_.answered_servers.end()) {
        *recovery.add_remaining_voters() = answered->second;
      } else if (!is_lost(get_server_id(voter))) {
        awaited_names_.insert(voter.name());
      }
      other_voters.push_back(voter);
    }
    std::ranges::copy(group.published_voters, std::back_inserter(other_voters));
    for (const proto::ServerRef& voter : other_voters) {
      await_unless_settled(voter);
      if (is_lost(get_server_id(voter)) && lost_servers_.emplace(get_server_id(voter), voter).second)
        *recovery.add_lost_voters() = voter;
    }
    return recovery;
  }

  // A read of a corrupt block waits for each salvage source that is not fenced.
  ServerList list_lost_sources(const proto::ShardConfig& config) const {
    ServerList sources;
    for (const ShardMember& source : config.salvage_sources()) {
      const ServerId server_id = get_server_id(source.server());
      if (is_lost(server_id) && cluster_.unfenced_servers.contains(server_id)) sources.push_back(source.server());
    }
    return sources;
  }

  void plan_shard(const proto::ShardConfig& config, bool is_accepted, proto::PoolRecovery& recovery) {
    const ShardQuorum recorded(config);
    for (const ShardMember* member : recorded.get_members())
      observations_.members.try_emplace(get_server_id(member->server()));
    const ShardQuorum quorum(predict_config(config, observations_));
    const MemberSet removed = quorum.select_by_disk_state(ShardMember::REMOVED);
    const MemberSet lost = ~removed & quorum.select_members([&](const ShardMember& member) {
      return is_lost(get_server_id(member.server()));
    });
    const bool is_readable = get_shard_availability(quorum, observations_) <= ShardAvailability::kReadOnly;
    // The repair of a damaged block waits for every member that may have an intact copy.
    const bool awaits_lost_members = lost.any() && (!is_readable || has_damaged_blocks(quorum, observations_));
    const ServerList lost_sources = list_lost_sources(config);
    if (!awaits_lost_members && lost_sources.empty() && (is_accepted || !needs_loss_acceptance(quorum, observations_)))
      return;

    proto::ShardRecovery& shard = *recovery.add_shards();
    shard.set_shard_index(config.shard_index());
    shard.set_converged_number(config.converged_number());
    const MemberSet old_disks = quorum.select_by_disk_state(ShardMember::OLD);
    shard.set_may_lack_known_writes(may_lack_writes(quorum, lost));
    // A majority of the voters and a majority of the shard can change its config, unseen by all other servers.
    const bool may_have_moved =
        may_lack_commits_ && replication::WriteHistory(quorum).may_be_majority(lost | removed | old_disks);
    may_have_unnamed_holders_ |= may_have_moved;
    shard.set_may_lack_writes(shard.may_lack_known_writes() || may_have_moved);
    for (const proto::ServerRef& source : lost_sources)
      lost_servers_.emplace(get_server_id(source), *shard.add_lost_sources() = source);
    for (size_t index = 0; index < quorum.get_members().size(); ++index) {
      const proto::ServerRef& server = quorum.get_members()[index]->server();
      // The destination of a move may also be a standby.
      auto& members = *((lost | removed)[index] ? shard.mutable_lost_members() : shard.mutable_remaining_members());
      if (std::ranges::count(members, server.server_id(), &proto::ServerRef::server_id) == 0) *members.Add() = server;
      if (lost[index]) lost_servers_.emplace(get_server_id(server), server);
      if (!(lost | removed)[index] && !reported_ids_.contains(get_server_id(server)))
        awaited_names_.insert(server.name());
    }
  }

  // The group may have lost commits, of which any server that the pool names may be the last witness.
  void plan_lost_state(const PoolInspection& pool, const proto::InspectPoolRequest::Response& state,
                       proto::PoolRecovery& recovery) {
    for (const uint32_t shard_index : state.unlocated_shard_indices()) {
      proto::ShardRecovery& shard = *recovery.add_shards();
      shard.set_shard_index(shard_index);
      shard.set_may_lack_writes(true);
      shard.set_may_lack_known_writes(true);
      may_have_unnamed_holders_ = true;
    }
    for (const proto::ServerRef& server : state.silent_servers()) {
      if (!is_lost(get_server_id(server))) awaited_names_.insert(server.name());
    }
    // The lost commits may have created a volume on shards of which no answering server has a config.
    const proto::PoolLayout& layout = state.layout();
    const bool lacks_shard_count = layout.revision() > 0 && layout.shard_count() == 0;  // Stored by 0.4.1 or earlier.
    may_have_unnamed_holders_ |=
        may_lack_commits_ && (lacks_shard_count || std::cmp_less(layout.shards_size(), layout.shard_count()));
    if (recovery.group().action() == GroupRecovery::UNREGISTER)
      may_have_unnamed_holders_ |= !state.is_deleted() || pool.entry.members().empty();
    if (may_have_unnamed_holders_ && !FEDPOOL_PLANTED_BUG("recovery.ignore_unnamed_holders"))
      return plan_unnamed_holders();
    for (const proto::ServerRef& server : cluster_.silent_servers) {
      if (std::ranges::count(pool.entry.members(), server.name()) > 0) await_unless_settled(server);
    }
  }

  // Any disk that has not answered may hold acknowledged writes, also one that its server has replaced. The survivors'
  // copy count and racks cannot exclude that, because they may be outdated too.
  void plan_unnamed_holders() {
    for (const proto::ServerRef& server : cluster_.silent_servers) {
      if (is_lost(get_server_id(server))) continue;
      awaited_names_.insert(is_replaced_disk(server)
                                ? fmt::format("{} (former disk {})", server.name(), format_server_id(server))
                                : server.name());
    }
    for (const auto& [server_id, server] : cluster_.unfenced_servers) {
      if (is_lost(server_id)) lost_servers_.emplace(server_id, server);
    }
  }

  static void describe_pool(const PoolInspection& pool, const proto::PoolLayout& layout,
                            proto::PoolRecovery& recovery) {
    recovery.set_pool_id(pool.entry.pool_id());
    recovery.set_name(pool.entry.name());
    recovery.mutable_holders()->Assign(pool.holders.begin(), pool.holders.end());
    if (recovery.group().action() == GroupRecovery::UNREGISTER) return;
    *recovery.mutable_target() = layout.target();
    for (const proto::VolumeLayout& volume : layout.volumes()) {
      proto::VolumeStatus& entry = *recovery.add_volumes();
      entry.set_name(volume.name());
      entry.set_size_bytes(volume.size_bytes());
      entry.set_volume_id(volume.volume_id());
      if (volume.has_retention()) *entry.mutable_retention() = volume.retention();
    }
    for (const proto::PoolCredential& credential : layout.credentials())
      recovery.add_credential_identities(credential.identity());
  }

  const ClusterInspection& cluster_;
  std::set<ServerId> reported_ids_;
  Observations observations_;
  ServerMap lost_servers_;
  std::set<std::string> awaited_names_;
  bool may_lack_commits_ = false;
  bool may_have_unnamed_holders_ = false;
};

// Omits what changes by itself while the operator reads the plan, such as the destinations of repairs.
uint64_t compute_plan_id(const proto::RecoveryPlan& plan) {
  std::string contents;
  for (const proto::PoolRecovery& pool : plan.pools()) {
    contents += pool.target().SerializeAsString();
    for (proto::VolumeStatus volume : pool.volumes()) {
      if (volume.has_retention()) volume.mutable_retention()->Clear();
      contents += volume.SerializeAsString();
    }
    contents += fmt::to_string(fmt::join(pool.credential_identities(), " "));
    for (const proto::ShardRecovery& shard : pool.shards()) contents += fmt::format(" {}", shard.converged_number());
  }
  const std::string scope = reduce_to_scope(plan).SerializeAsString();
  return std::max<uint64_t>(1, uint64_t{compute_crc32c(to_bytes(scope))} << 32 | compute_crc32c(to_bytes(contents)));
}

bool is_pool_covered(const proto::PoolRecovery& pool, const proto::PoolRecovery& confirmed) {
  const auto is_unregistered = [](const proto::PoolRecovery& recovery) {
    return recovery.group().action() == GroupRecovery::UNREGISTER;
  };
  // A holder may learn of a deletion only from the rebuilt directory.
  if (is_unregistered(pool) && pool.is_deleted()) return true;
  return (!pool.has_group() || confirmed.has_group()) && is_unregistered(pool) == is_unregistered(confirmed) &&
         std::ranges::all_of(pool.shards(), [&](const proto::ShardRecovery& shard) {
           const auto listed =
               std::ranges::find(confirmed.shards(), shard.shard_index(), &proto::ShardRecovery::shard_index);
           return listed != confirmed.shards().end() && (listed->may_lack_writes() || !shard.may_lack_writes()) &&
                  (listed->may_lack_known_writes() || !shard.may_lack_known_writes());
         });
}

bool is_pool_listed(const proto::PoolRecovery& pool, const PoolList& confirmed) {
  const auto listed = std::ranges::find(confirmed, pool.pool_id(), &proto::PoolRecovery::pool_id);
  return listed != confirmed.end() && is_pool_covered(pool, *listed);
}

PoolList reduce_pools_to_scope(const PoolList& pools) {
  PoolList scope;
  for (const proto::PoolRecovery& pool : pools) {
    proto::PoolRecovery& entry = *scope.Add();
    entry.set_pool_id(pool.pool_id());
    if (pool.has_group()) entry.mutable_group()->set_action(pool.group().action());
    for (const proto::ShardRecovery& shard : pool.shards()) {
      proto::ShardRecovery& shard_entry = *entry.add_shards();
      shard_entry.set_shard_index(shard.shard_index());
      shard_entry.set_may_lack_writes(shard.may_lack_writes());
      shard_entry.set_may_lack_known_writes(shard.may_lack_known_writes());
    }
  }
  return scope;
}

}  // namespace

std::vector<proto::ServerRef> list_named_servers(const ClusterInspection& cluster) {
  ServerList servers;
  const auto add_servers = [&](const auto& more_servers) {
    servers.insert(servers.end(), more_servers.begin(), more_servers.end());
  };
  add_servers(cluster.silent_servers);
  add_servers(cluster.directory.published_voters);
  add_servers(list_config_voters(cluster.directory));
  for (const auto& [pool_id, pool] : cluster.pools) {
    add_servers(pool.group.published_voters);
    add_servers(list_config_voters(pool.group));
    if (!pool.state) continue;
    add_servers(pool.state->silent_servers());
    add_servers(pool.state->layout().voters());
    for (const proto::ShardConfig& config : pool.state->layout().shards()) {
      for (const ShardMember& source : config.salvage_sources()) servers.push_back(source.server());
    }
    // A removed server is in no listing, but may hold a replica of a group.
    for (const proto::MemberReport& report : pool.state->reports()) servers.push_back(report.server());
  }
  return servers;
}

proto::RecoveryPlan plan_recovery(const ClusterInspection& cluster) {
  proto::RecoveryPlan plan;
  ServerMap lost_servers;
  // Returns false if silent servers block the subject of `planner`.
  const auto admit_subject = [&](const Planner& planner, const std::string& pool_name) {
    const std::set<std::string>& names = planner.get_awaited_names();
    if (names.empty()) {
      lost_servers.insert(planner.get_lost_servers().begin(), planner.get_lost_servers().end());
      return true;
    }
    proto::BlockedRecovery& blocked = *plan.add_blocked();
    blocked.set_pool_name(pool_name);
    blocked.mutable_server_names()->Assign(names.begin(), names.end());
    return false;
  };
  Planner directory_planner(cluster);
  std::optional<GroupRecovery> directory = directory_planner.plan_directory();
  if (directory && admit_subject(directory_planner, "")) *plan.mutable_directory() = *std::move(directory);
  std::vector<std::pair<proto::PoolRecovery, ServerMap>> omitted_pools;
  for (const auto& [pool_id, pool] : cluster.pools) {
    Planner planner(cluster);
    std::optional<proto::PoolRecovery> recovery = planner.plan_pool(pool);
    if (!recovery) continue;
    const bool is_selected = cluster.selected_pool_name.empty() || pool.entry.name() == cluster.selected_pool_name;
    if (is_selected && admit_subject(planner, pool.entry.name())) {
      *plan.add_pools() = *std::move(recovery);
    } else {
      // Without its state, a pool may need any server.
      omitted_pools.emplace_back(*std::move(recovery),
                                 pool.state ? planner.get_lost_servers() : cluster.unfenced_servers);
    }
  }
  // A fence applies to every pool.
  const auto is_fenced_by_plan = [&](const ServerMap::value_type& entry) {
    return lost_servers.contains(entry.first) && cluster.unfenced_servers.contains(entry.first);
  };
  for (auto& [recovery, needed_servers] : omitted_pools) {
    if (std::ranges::any_of(needed_servers, is_fenced_by_plan)) *plan.add_affected_pools() = std::move(recovery);
  }
  plan.set_may_lose_unknown_pools(std::ranges::any_of(lost_servers, is_fenced_by_plan) &&
                                  directory_planner.may_directory_lack_pools());
  for (const auto& [server_id, server] : lost_servers) *plan.add_lost_servers() = server;
  for (const proto::ServerRef& server : cluster.silent_servers) {
    if (!cluster.removed_ids.contains(get_server_id(server))) *plan.add_silent_servers() = server;
  }
  if (plan.has_directory() || !plan.pools().empty()) plan.set_plan_id(compute_plan_id(plan));
  return plan;
}

bool is_plan_covered(const proto::RecoveryPlan& plan, const proto::RecoveryPlan& confirmed) {
  if (FEDPOOL_PLANTED_BUG("recovery.plan_covers_later_losses")) return true;
  return (!plan.has_directory() || confirmed.has_directory()) &&
         std::ranges::includes(confirmed.lost_servers(), plan.lost_servers(), {}, &proto::ServerRef::server_id,
                               &proto::ServerRef::server_id) &&
         (!plan.may_lose_unknown_pools() || confirmed.may_lose_unknown_pools()) &&
         std::ranges::all_of(plan.pools(), [&](const auto& pool) { return is_pool_listed(pool, confirmed.pools()); }) &&
         std::ranges::all_of(plan.affected_pools(), [&](const proto::PoolRecovery& pool) {
           return is_pool_listed(pool, confirmed.affected_pools()) || is_pool_listed(pool, confirmed.pools());
         });
}

proto::RecoveryPlan reduce_to_scope(const proto::RecoveryPlan& plan) {
  proto::RecoveryPlan scope;
  scope.set_plan_id(plan.plan_id());
  for (const proto::ServerRef& server : plan.lost_servers())
    scope.add_lost_servers()->set_server_id(server.server_id());
  if (plan.has_directory()) scope.mutable_directory()->set_group_id(plan.directory().group_id());
  *scope.mutable_pools() = reduce_pools_to_scope(plan.pools());
  *scope.mutable_affected_pools() = reduce_pools_to_scope(plan.affected_pools());
  scope.set_may_lose_unknown_pools(plan.may_lose_unknown_pools());
  return scope;
}

}  // namespace fedpool::pool
