#include "simulation/seeded/availability.h"

#include <fmt/format.h>

#include "base/server_ref.h"
#include "base/test_hooks.h"
#include "simulation/seeded/convergence.h"

namespace fedpool::simulation {
namespace {

using MemberField = google::protobuf::RepeatedPtrField<proto::ShardMember>;

enum class Presence {
  kAbsent,    // Unreachable, or without its data.
  kRebooted,  // Nothing on the server shows that its disk is not an old copy.
  kPresent,
};

std::string_view get_name(Presence presence) {
  return std::array{"absent", "rebooted", "present"}.at(to_number(presence));
}

MemberField add_voting_standby(MemberField replicas, const proto::ShardConfig& config, int standby_index) {
  if (replicas.size() % 2 == 0) *replicas.Add() = config.standbys(standby_index);
  return replicas;
}

MemberField list_voters(const proto::ShardConfig& config) {
  return config.is_standby_voter() ? add_voting_standby(config.replicas(), config, 0) : config.replicas();
}

MemberField list_next_voters(const proto::ShardConfig& config) {
  const MemberField& replicas = config.next_replicas().empty() ? config.replicas() : config.next_replicas();
  if (config.is_standby_leaving()) return add_voting_standby(replicas, config, 1);
  return config.is_standby_voter() ? add_voting_standby(replicas, config, 0) : replicas;
}

bool is_majority(const auto& range, const auto& is_included) {
  return 2 * std::count_if(range.begin(), range.end(), is_included) > std::ssize(range);
}

// The servers as one process can reach them.
class ReachableFleet {
 public:
  ReachableFleet(RunContext& context, const SimulatedProcess& client,
                 std::vector<const SimulatedServer*> damaged_servers = {})
      : context_(context), client_(client), damaged_servers_(std::move(damaged_servers)) {}

  [[nodiscard]] Presence get_presence(const proto::ShardMember& member) const {
    const SimulatedServer* server = find_running_server(member.server());
    if (server == nullptr || !server->get_instance()->get_ledger().get_grants().contains(GrantId{member.grant_id()})) {
      return Presence::kAbsent;
    }
    const auto status = find_member_status(context_, member);
    const bool has_caught_up = status && status->is_current;
    if (std::ranges::count(damaged_servers_, server) > 0) return Presence::kAbsent;
    if (has_caught_up) return Presence::kPresent;
    // The disk is older than its grant, and so has no copy.
    if (member.disk_state() == proto::ShardMember::OLD && was_rolled_back(*server)) return Presence::kAbsent;
    return get_presence_before_catch_up(*server);
  }

  [[nodiscard]] Presence get_presence(const proto::ServerRef& voter, consensus::GroupId group_id) const {
    const SimulatedServer* server = find_running_server(voter);
    const consensus::Group* group = server == nullptr ? nullptr : server->find_group(group_id);
    if (group == nullptr) return Presence::kAbsent;
    return group->is_recovering() ? get_presence_before_catch_up(*server) : Presence::kPresent;
  }

  [[nodiscard]] bool has_majority(const MemberField& members) const {
    return is_majority(members, [&](const auto& member) { return get_presence(member) != Presence::kAbsent; });
  }

  // Half of the replicas are no majority. Beyond the promise, they must serve with a standby if none has rebooted.
  [[nodiscard]] bool has_majority_of_copies(const proto::ShardConfig& config) const {
    return has_majority(config.replicas()) || is_majority(list_voters(config), [&](const auto& voter) {
             return get_presence(voter) == Presence::kPresent;
           });
  }

  [[nodiscard]] bool lacks_member(const replication::ShardQuorum& placement) const {
    return std::ranges::any_of(placement.get_members(), [&](const proto::ShardMember* member) {
      return get_presence(*member) == Presence::kAbsent;
    });
  }

  // Whether a write may have been acknowledged by absent members and at most one rebooted server alone.
  [[nodiscard]] bool may_hide_write(const proto::ShardConfig& config) const {
    const auto configs = context_.control_plane.list_unconverged_configs(config);
    return std::ranges::any_of(configs.back()->get_members(), [&](const proto::ShardMember* member) {
      return get_presence(*member) != Presence::kPresent && std::ranges::any_of(configs, [&](const auto* earlier) {
               return may_have_acknowledged(*earlier, get_server_id(member->server()));
             });
    });
  }

  // Whether a replica has rebooted at a new address, and a host at its former one would be a majority of the replicas
  // with the absent ones.
  [[nodiscard]] bool may_hide_original(const proto::ShardConfig& config) const {
    const auto configs = context_.control_plane.list_unconverged_configs(config);
    return std::ranges::any_of(configs.back()->get_members(), [&](const proto::ShardMember* moved) {
      if (get_presence(*moved) != Presence::kRebooted ||
          find_running_server(moved->server())->get_instance()->get_ref().address() == moved->server().address()) {
        return false;
      }
      const auto is_moved = [&](const proto::ShardMember& member) {
        return member.server().server_id() == moved->server().server_id();
      };
      const auto is_hidden = [&](const proto::ShardMember& member) {
        return is_moved(member) || get_presence(member) == Presence::kAbsent;
      };
      return std::ranges::any_of(configs, [&](const auto* earlier) {
        const auto& replicas = earlier->get_config().replicas();
        return std::ranges::any_of(replicas, is_moved) && is_majority(replicas, is_hidden);
      });
    });
  }

  // Whether a write may have been acknowledged by absent members alone.
  [[nodiscard]] bool may_have_lost_write(const proto::ShardConfig& config) const {
    return std::ranges::any_of(context_.control_plane.list_unconverged_configs(config),
                               [&](const auto* earlier) { return may_have_acknowledged(*earlier, ServerId{}); });
  }

  // Whether absent servers and one rebooted replica may have moved the shard to servers that no other has heard of.
  [[nodiscard]] bool may_hide_move(const proto::ShardConfig& config) const {
    const auto& pool_voters = context_.control_plane.get_layouts().at(PoolId{config.pool_id()}).voters();
    const MemberField shard_voters = list_voters(config);
    return std::any_of(shard_voters.begin(), shard_voters.end(), [&](const proto::ShardMember& rebooted) {
      const auto is_hidden = [&](const proto::ServerRef& server, Presence presence) {
        return server.server_id() == rebooted.server().server_id() || presence == Presence::kAbsent;
      };
      const auto hidden_count = std::count_if(shard_voters.begin(), shard_voters.end(), [&](const auto& member) {
        return is_hidden(member.server(), get_presence(member));
      });
      // Half of the voters meet every majority, and so can be the source of a repair.
      return get_presence(rebooted) == Presence::kRebooted && 2 * hidden_count >= shard_voters.size() &&
             is_majority(pool_voters, [&](const auto& voter) {
               return is_hidden(voter, get_presence(voter, consensus::GroupId{config.pool_id()}));
             });
    });
  }

  // Judges each voter list that a reachable replica of the group has.
  [[nodiscard]] OperatorStep find_step_for_election(consensus::GroupId group_id) const {
    std::optional<OperatorStep> step;
    for (const SimulatedServer* server : context_.list_servers()) {
      const consensus::Group* group = is_reachable(*server) ? server->find_group(group_id) : nullptr;
      if (group == nullptr || group->get_voters().empty()) continue;
      step = std::max(step, std::optional(find_step_for_voters(group->get_voters(), group_id)));
    }
    return step.value_or(OperatorStep::kRemoval);
  }

  // Returns the newest config of the shard of `latest` that a reachable voter or member has.
  [[nodiscard]] const proto::ShardConfig& get_delivered_config(const replication::ShardQuorum& latest) const {
    const PoolId pool_id{latest.get_config().pool_id()};
    const uint32_t shard_index = latest.get_config().shard_index();
    uint64_t number = 0;
    for (const SimulatedServer* server : context_.list_servers()) {
      if (!is_reachable(*server)) continue;
      const proto::PoolLayout layout = server->get_instance()->get_pool_layout(pool_id).value_or(proto::PoolLayout());
      for (const proto::ShardConfig& applied : layout.shards()) {
        if (applied.shard_index() == shard_index) number = std::max(number, applied.number());
      }
    }
    for (const proto::ShardMember* member : latest.get_members()) {
      if (find_running_server(member->server()) == nullptr) continue;
      if (const auto status = find_member_status(context_, *member)) number = std::max(number, status->config_number);
    }
    const replication::ShardQuorum* delivered = context_.control_plane.find_config(pool_id, shard_index, number);
    return (delivered == nullptr ? latest : *delivered).get_config();
  }

 private:
  [[nodiscard]] bool is_reachable(const SimulatedServer& server) const {
    return context_.is_reachable(client_, server);
  }

  // Whether `server` has an old disk. With `is_detectable`, one that its host can tell from an intact one.
  [[nodiscard]] bool was_rolled_back(const SimulatedServer& server, bool is_detectable = false) const {
    return &server == context_.damaged_server && std::ranges::any_of(context_.rollbacks, [&](const Rollback& rollback) {
      return rollback.server == &server && rollback.time >= context_.convergence_time &&
             !(is_detectable && rollback.is_host_restore);
    });
  }

  [[nodiscard]] Presence get_presence_before_catch_up(const SimulatedServer& server) const {
    // A host that is restored with its record looks like any other after a reboot.
    if (was_rolled_back(server, /*is_detectable=*/true)) return Presence::kAbsent;
    if (context_.scenario.trusts_host_records) return Presence::kPresent;
    return context_.has_rebooted(server) ? Presence::kRebooted : Presence::kPresent;
  }

  [[nodiscard]] const SimulatedServer* find_running_server(const proto::ServerRef& identity) const {
    const SimulatedServer& server = context_.control_plane.get_server(identity);
    return is_reachable(server) && server.get_instance()->get_ref().server_id() == identity.server_id() ? &server
                                                                                                        : nullptr;
  }

  [[nodiscard]] bool may_have_acknowledged(const replication::ShardQuorum& placement, ServerId rebooted_id) const {
    const auto is_hidden = [&](const proto::ShardMember& member) {
      return get_server_id(member.server()) == rebooted_id || get_presence(member) == Presence::kAbsent;
    };
    const proto::ShardConfig& config = placement.get_config();
    std::set<std::string_view> racks;
    for (const MemberField* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
      for (const proto::ShardMember& member : *members) {
        const SimulatedServer& server = context_.control_plane.get_server(member.server());
        const bool has_moved = context_.control_plane.has_changed_rack(server);
        if (is_hidden(member)) racks.insert(has_moved ? server.get_name() : server.get_rack());
      }
    }
    return racks.size() >= std::min<size_t>(config.copies(), get_copy_count(config)) &&
           is_majority(list_voters(config), is_hidden);
  }

  [[nodiscard]] OperatorStep find_step_for_voters(const std::vector<proto::ServerRef>& voters,
                                                  consensus::GroupId group_id) const {
    std::map<Presence, size_t> counts;
    for (const proto::ServerRef& voter : voters) ++counts[get_presence(voter, group_id)];
    if (2 * counts[Presence::kAbsent] >= voters.size()) return OperatorStep::kRemoval;
    const bool may_hide_commit = counts[Presence::kRebooted] > 0 && 2 * (counts[Presence::kAbsent] + 1) > voters.size();
    return may_hide_commit ? OperatorStep::kConfirmation : OperatorStep::kNone;
  }

  RunContext& context_;
  const SimulatedProcess& client_;
  std::vector<const SimulatedServer*> damaged_servers_;
};

bool is_disk_erased(const RunContext& context, const proto::ShardMember& member) {
  const SimulatedServer& server = context.control_plane.get_server(member.server());
  return context.erased_server_names.contains(server.get_name()) && server.is_serving() &&
         server.get_instance()->get_ref().server_id() != member.server().server_id();
}

// Whether erased disks are a majority of the replicas in a shard of a scratch pool, and so block its deletion.
bool does_erased_disk_block_deletion(const RunContext& context, const SimulatedServer& voter, PoolId pool_id) {
  if (context.pools.contains(pool_id)) return false;
  const proto::PoolLayout layout = voter.get_instance()->get_pool_layout(pool_id).value_or(proto::PoolLayout());
  return std::ranges::any_of(layout.shards(), [&](const proto::ShardConfig& config) {
    return 2 * std::ranges::count_if(config.replicas(), std::bind_front(is_disk_erased, std::cref(context))) >
           config.replicas_size();
  });
}

// Whether the scenario has erased one voter of the shard and destroyed others, so that the rest are no majority.
bool does_erased_disk_block_repair(const RunContext& context, const proto::ShardConfig& config) {
  const MemberField voters = list_voters(config);
  int destroyed_count = 0;
  int erased_count = 0;
  for (const proto::ShardMember& voter : voters) {
    const SimulatedServer& server = context.control_plane.get_server(voter.server());
    if (context.removed_server_names.contains(server.get_name())) {
      ++destroyed_count;
    } else if (is_disk_erased(context, voter)) {
      ++erased_count;
    }
  }
  return destroyed_count > 0 && erased_count > 0 && 2 * (destroyed_count + erased_count) >= voters.size();
}

}  // namespace

bool must_serve_reads(RunContext& context, const SimulatedGateway& gateway, PoolId pool_id, uint32_t shard_index,
                      std::vector<const SimulatedServer*> damaged_servers) {
  const ReachableFleet fleet(context, gateway.get_process(), std::move(damaged_servers));
  const replication::ShardQuorum& latest = context.control_plane.get_latest_config(pool_id, shard_index);
  if (!fleet.has_majority_of_copies(latest.get_config())) return false;
  // The survivors of a removed majority are no majority of the copies, and any of them may have the only copy.
  if (latest.get_config().has_lost_majority() && fleet.lacks_member(latest)) return false;
  if (fleet.may_hide_write(latest.get_config())) {
    FEDPOOL_COVER("exception.write_hidden_by_reboot");
    return false;
  }
  if (fleet.may_hide_original(latest.get_config())) {
    FEDPOOL_COVER("exception.reboot_at_new_address");
    return false;
  }
  if (fleet.find_step_for_election(consensus::GroupId{to_number(pool_id)}) == OperatorStep::kNone) return true;
  if (fleet.may_hide_move(latest.get_config())) {
    FEDPOOL_COVER("exception.move_hidden_by_reboot");
    return false;
  }
  for (const proto::ShardConfig* config : {&latest.get_config(), &fleet.get_delivered_config(latest)}) {
    if (!fleet.has_majority_of_copies(*config) || fleet.may_hide_write(*config) ||
        (!fleet.has_majority(list_next_voters(*config)) && context.copy_counts.is_move_copied(*config))) {
      FEDPOOL_COVER("exception.unknown_end_of_move");
      return false;
    }
  }
  return true;
}

std::string describe_servers(RunContext& context, const SimulatedGateway& gateway, PoolId pool_id,
                             uint32_t shard_index) {
  const ReachableFleet fleet(context, gateway.get_process());
  const consensus::GroupId group_id{to_number(pool_id)};
  std::string text = context.cluster.find_manager(pool_id) != nullptr                ? "manager"
                     : fleet.find_step_for_election(group_id) == OperatorStep::kNone ? "no manager"
                                                                                     : "no voter quorum";
  text += ": members";
  for (const proto::ShardMember* member : context.control_plane.get_latest_config(pool_id, shard_index).get_members()) {
    const SimulatedServer& server = context.control_plane.get_server(member->server());
    const bool is_admitted = !server.is_serving() || find_member_status(context, *member);
    text += fmt::format(" {}/{}={}{}", server.get_name(), server.get_rack(), get_name(fleet.get_presence(*member)),
                        is_admitted ? "" : ",unadmitted");
  }
  text += "; voters";
  for (const proto::ServerRef& voter : context.control_plane.get_layouts().at(pool_id).voters()) {
    text += fmt::format(" {}={}", voter.name(), get_name(fleet.get_presence(voter, group_id)));
  }
  return text;
}

ShardSet list_shards_with_lost_quorum(RunContext& context) {
  const ReachableFleet fleet(context, context.cluster.get_admin_process());
  ShardSet shards;
  for (const auto& [pool_id, pool] : context.pools) {
    for (const proto::ShardConfig& config : context.control_plane.get_layouts().at(pool_id).shards()) {
      if (fleet.may_have_lost_write(config)) shards.emplace(pool_id, config.shard_index());
    }
  }
  return shards;
}

OperatorStep find_permitted_operator_step(RunContext& context) {
  if (!list_shards_with_lost_quorum(context).empty()) return OperatorStep::kRemoval;
  const ReachableFleet fleet(context, context.cluster.get_admin_process());
  OperatorStep step = OperatorStep::kNone;
  for (const consensus::GroupId group_id : context.cluster.get_log_monitor().list_groups()) {
    if (std::ranges::any_of(context.list_servers(), [&](auto* server) { return server->find_group(group_id); })) {
      step = std::max(step, fleet.find_step_for_election(group_id));
    }
    const SimulatedServer* leader = context.cluster.find_leader(group_id);
    if (leader != nullptr && does_erased_disk_block_deletion(context, *leader, PoolId{to_number(group_id)})) {
      step = std::max(step, OperatorStep::kRemoval);
    }
  }
  for (const auto& [pool_id, pool] : context.pools) {
    for (const proto::ShardConfig& config : context.control_plane.get_layouts().at(pool_id).shards()) {
      if (fleet.may_hide_write(config) || fleet.may_hide_original(config))
        step = std::max(step, OperatorStep::kConfirmation);
      if (does_erased_disk_block_repair(context, config)) step = std::max(step, OperatorStep::kRemoval);
    }
  }
  return step;
}

}  // namespace fedpool::simulation
