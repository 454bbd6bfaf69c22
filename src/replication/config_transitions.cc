#include "replication/config_transitions.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/member_identity.h"
#include "replication/quorum.h"

namespace fedpool::replication {
namespace {

using proto::ShardMember;
using MemberField = google::protobuf::RepeatedPtrField<ShardMember>;

constexpr int kMaxStandbyEntryCount = kMaxMembers - 2 * kMaxCopies;
constexpr int kMaxCancelledMoveCount = 16;

template <typename Members>
const ShardMember* find_grant(const Members& members, uint64_t grant_id) {
  for (const ShardMember& member : members) {
    if (member.grant_id() == grant_id) return &member;
  }
  return nullptr;
}

bool is_removed(const ShardMember& member) { return member.disk_state() == ShardMember::REMOVED; }

void erase_members(MemberField& members, const std::function<bool(const ShardMember&)>& predicate) {
  members.erase(std::remove_if(members.begin(), members.end(), predicate), members.end());
}

void update_members(proto::ShardConfig& config, const std::function<void(ShardMember&)>& update) {
  for (MemberField* members : {config.mutable_replicas(), config.mutable_next_replicas(), config.mutable_standbys()}) {
    std::for_each(members->begin(), members->end(), update);
  }
}

void set_disk_state(ShardMember& member, ShardMember::DiskState state) {
  if (is_removed(member)) return;
  member.set_disk_state(state);
  member.set_disk_state_incarnation(member.incarnation());
}

// The member's versions count again only after it has caught up under `config` or a later one.
void require_catch_up(const proto::ShardConfig& config, ShardMember& member, ShardMember::DiskState state) {
  member.set_joined_number(config.number());
  set_disk_state(member, state);
}

// Takes each requested member from `config` if it is there, as a former member too. The others have an empty grant.
MemberField build_members(const proto::ShardConfig& config, const MemberList& requested) {
  MemberField members;
  for (const ShardMember& member : requested) {
    const ShardMember* known = find_grant(config.replicas(), member.grant_id());
    if (known == nullptr) known = find_grant(config.standbys(), member.grant_id());
    ShardMember& added = *members.Add() = known != nullptr ? *known : member;
    if (known == nullptr) require_catch_up(config, added, ShardMember::INTACT);
    if (is_former_member(config, added)) require_catch_up(config, added, get_disk_state(config, added));
    added.clear_left_number();
    added.clear_former_role();
  }
  return members;
}

void add_former_member(proto::ShardConfig& config, ShardMember member, ShardMember::FormerRole role) {
  if (FEDPOOL_PLANTED_BUG("forget_former_member")) return;
  member.set_left_number(config.number());
  member.set_former_role(role);
  *config.add_standbys() = std::move(member);
}

// Makes each write quorum of `earlier` one of `later`.
void merge_cancelled_moves(const proto::CancelledMove& earlier, proto::CancelledMove& later) {
  later.set_copies(std::min(later.copies(), earlier.copies()));
  later.set_start_number(std::min(later.start_number(), earlier.start_number()));
  for (const uint64_t grant_id : earlier.next_replica_grant_ids()) {
    if (std::ranges::count(later.next_replica_grant_ids(), grant_id) == 0) later.add_next_replica_grant_ids(grant_id);
  }
}

// Bounds the size of a config that does not converge. The oldest former members give way to has_dropped_member.
void limit_history(proto::ShardConfig& config) {
  while (config.standbys_size() > kMaxStandbyEntryCount) {
    const auto oldest = std::ranges::find_if(config.standbys(), [&](const ShardMember& member) {
      return is_former_member(config, member) && member.former_role() != ShardMember::REPLICA;
    });
    if (oldest == config.standbys().end()) break;
    config.mutable_standbys()->erase(oldest);
    config.set_has_dropped_member(true);
  }
  if (config.cancelled_moves_size() > kMaxCancelledMoveCount) {
    // A partial history has no use for the entry, whose list would then grow without bound.
    if (!config.has_dropped_member())
      merge_cancelled_moves(config.cancelled_moves(0), *config.mutable_cancelled_moves(1));
    config.mutable_cancelled_moves()->DeleteSubrange(0, 1);
  }
}

// Ends the move in progress, if any, without a new number.
void record_cancelled_move(proto::ShardConfig& config) {
  if (config.next_replicas().empty()) return;
  proto::CancelledMove& move = *config.add_cancelled_moves();
  move.set_copies(get_required_copies(config));
  move.set_cancelled_number(config.number());
  move.set_start_number(config.move_start_number());
  for (const ShardMember& replica : config.next_replicas()) {
    move.add_next_replica_grant_ids(replica.grant_id());
    if (find_grant(config.replicas(), replica.grant_id()) != nullptr) continue;
    add_former_member(config, replica, ShardMember::DESTINATION);
  }
  config.clear_next_replicas();
  config.clear_next_copies();
  config.clear_move_start_number();
  config.clear_learning_number();
}

// No majority of the previous voters remains, so each replica must merge all other members.
void require_merge_of_survivors(proto::ShardConfig& config) {
  update_members(config,
                 [&](ShardMember& member) { require_catch_up(config, member, get_disk_state(config, member)); });
  config.set_is_standby_voter(false);
  config.set_is_standby_leaving(false);
  config.set_has_lost_majority(true);
}

// With two replicas, a standby on the server of one of them would put a majority on one disk.
bool can_standby_vote(const proto::ShardConfig& config) {
  if (config.standbys().empty()) return false;
  return config.replicas_size() != 2 || std::ranges::none_of(config.replicas(), [&](const ShardMember& replica) {
           return replica.server().server_id() == config.standbys(0).server().server_id();
         });
}

}  // namespace

proto::ShardConfig make_initial_config(PoolId pool_id, uint32_t shard_index, const MemberList& replicas,
                                       const MemberList& standbys) {
  proto::ShardConfig config;
  config.set_pool_id(to_number(pool_id));
  config.set_shard_index(shard_index);
  config.set_number(1);
  config.set_copies(replicas.size());
  *config.mutable_replicas() = build_members(config, replicas);
  *config.mutable_standbys() = build_members(config, standbys);
  return complete_sync(std::move(config));  // Empty replicas have converged.
}

proto::ShardConfig renew_config(proto::ShardConfig config, uint64_t increment) {
  if (has_learners(config)) config.set_learning_number(config.number() + increment);
  config.set_number(config.number() + increment);
  return config;
}

proto::ShardConfig rejoin_server(proto::ShardConfig config, const proto::ServerRef& server, Incarnation incarnation,
                                 const std::function<bool(const ShardMember&)>& has_writes_of,
                                 const proto::DiskEvidence& evidence) {
  config = renew_config(std::move(config));
  update_members(config, [&](ShardMember& member) {
    if (member.server().server_id() != server.server_id()) return;
    const ShardMember::DiskState state = get_disk_state(config, member);
    const bool is_pause = Incarnation{member.incarnation()} == incarnation || (has_writes_of && has_writes_of(member));
    // A match continues the previous incarnation, and so does not repair what that one has lacked.
    const bool was_matched = state == ShardMember::INTACT || member.matches_host_record() ||
                             FEDPOOL_PLANTED_BUG("host_record_repairs_unverified_disk");
    const bool is_matched = was_matched && matches_member(evidence, member);
    const bool is_confirmed = is_confirmed_since_suspension(evidence, member);
    if (member.server().rack() != server.rack()) member.set_rack_change_number(config.number());
    *member.mutable_server() = server;
    member.set_incarnation(to_number(incarnation));
    if (is_pause) return set_disk_state(member, state);
    require_catch_up(config, member, state == ShardMember::OLD ? state : ShardMember::UNVERIFIED);
    if (!is_confirmed) member.set_outdated_confirmation_id(get_confirmation_id(evidence));
    member.set_matches_host_record(is_matched);
  });
  return config;
}

proto::ShardConfig suspend_server(proto::ShardConfig config, const proto::ServerRef& server,
                                  const proto::DiskEvidence& evidence) {
  config = rejoin_server(std::move(config), server, Incarnation{});
  update_members(config, [&](ShardMember& member) {
    if (member.server().server_id() == server.server_id())
      member.set_outdated_confirmation_id(get_confirmation_counter(evidence));
  });
  return config;
}

proto::ShardConfig record_replacement(proto::ShardConfig config, GrantId grant_id, bool is_replaced) {
  config = renew_config(std::move(config));
  update_members(config, [&](ShardMember& member) {
    if (GrantId{member.grant_id()} == grant_id) member.set_is_replaced(is_replaced);
  });
  return config;
}

bool is_complete_if_intact(const proto::ShardConfig& config, GrantId grant_id) {
  return !config.has_lost_majority() &&
         (find_grant(config.replicas(), to_number(grant_id)) != nullptr ||
          (config.is_standby_voter() && GrantId{config.standbys(0).grant_id()} == grant_id));
}

proto::ShardConfig record_disk_state(proto::ShardConfig config, GrantId grant_id, ShardMember::DiskState state) {
  config = renew_config(std::move(config));
  const bool was_complete = is_complete_if_intact(config, grant_id);
  update_members(config, [&](ShardMember& member) {
    if (GrantId{member.grant_id()} != grant_id) return;
    set_disk_state(member, state);
    if (state == ShardMember::OLD) member.set_joined_number(config.number());
    if (state == ShardMember::INTACT && was_complete) member.set_joined_number(config.converged_number());
  });
  return config;
}

proto::ShardConfig assume_reboot(proto::ShardConfig config, GrantId grant_id) {
  update_members(config, [&](ShardMember& member) {
    if (GrantId{member.grant_id()} == grant_id && get_disk_state(config, member) == ShardMember::INTACT) {
      require_catch_up(config, member, ShardMember::UNVERIFIED);
    }
  });
  return config;
}

proto::ShardConfig request_comparison(proto::ShardConfig config) {
  config.set_comparison_number(config.number());
  return config;
}

bool is_comparing(const proto::ShardConfig& config) { return config.comparison_number() == config.number(); }

proto::ShardConfig request_replica_comparison(proto::ShardConfig config) {
  const ShardQuorum quorum(config);
  const MemberSet retained = quorum.get_replicas() & quorum.get_next_replicas();
  const MemberSet rejoined = quorum.select_members(
      [&](const ShardMember& member) { return member.joined_number() > config.converged_number(); });
  // If a move only drops replicas, the remaining ones must read their blocks.
  const bool only_drops_replicas = retained == quorum.get_next_replicas() && retained != quorum.get_replicas();
  if (quorum.is_sync_quorum(retained) && (retained & rejoined).none() && !only_drops_replicas &&
      !config.is_standby_leaving())
    config.set_replica_comparison_number(config.number());
  return config;
}

bool is_comparing_replicas(const proto::ShardConfig& config) {
  return config.replica_comparison_number() == config.number();
}

MemberSet select_compared_members(const ShardQuorum& quorum) {
  const proto::ShardConfig& config = quorum.get_config();
  if (is_comparing(config)) return quorum.get_all();
  if (!is_comparing_replicas(config)) return {};
  return has_learners(config) ? quorum.get_next_replicas() & quorum.get_replicas() : quorum.get_next_replicas();
}

proto::ShardConfig set_standbys(proto::ShardConfig config, const MemberList& standbys) {
  config = renew_config(std::move(config));
  const auto is_retained = [&](int index) {
    return index < std::ssize(standbys) && index < config.standbys_size() &&
           standbys[index].grant_id() == config.standbys(index).grant_id();
  };
  if (!is_retained(0)) config.set_is_standby_voter(false);
  if (!is_retained(0) || !is_retained(1)) config.set_is_standby_leaving(false);
  for (const ShardMember& previous : std::exchange(*config.mutable_standbys(), build_members(config, standbys))) {
    if (find_grant(standbys, previous.grant_id()) != nullptr) continue;
    add_former_member(config, previous,
                      is_former_member(config, previous) ? previous.former_role() : ShardMember::STANDBY);
  }
  limit_history(config);
  return config;
}

proto::ShardConfig hand_over_vote(proto::ShardConfig config) {
  FEDPOOL_CHECK(config.standbys_size() >= 2 && !is_former_member(config, config.standbys(1)),
                "shard_index={} has no second standby", config.shard_index());
  config.set_is_standby_leaving(true);
  return renew_config(std::move(config));
}

proto::ShardConfig begin_move(proto::ShardConfig config, const MemberList& next_replicas, size_t min_copies) {
  FEDPOOL_CHECK(!next_replicas.empty(), "shard_index={} cannot move to no replica", config.shard_index());
  config = renew_config(std::move(config));
  record_cancelled_move(config);
  config.set_move_start_number(config.number());
  *config.mutable_next_replicas() = build_members(config, next_replicas);
  erase_members(*config.mutable_standbys(),
                [&](const ShardMember& member) { return find_grant(next_replicas, member.grant_id()) != nullptr; });
  config.set_next_copies(next_replicas.size() < min_copies ? min_copies : 0);
  limit_history(config);
  return config;
}

proto::ShardConfig make_learners(proto::ShardConfig config) {
  config.set_learning_number(config.number());
  return config;
}

proto::ShardConfig promote_learners(proto::ShardConfig config) {
  config.clear_learning_number();
  return renew_config(std::move(config));
}

proto::ShardConfig cancel_move(proto::ShardConfig config) {
  config = renew_config(std::move(config));
  record_cancelled_move(config);
  limit_history(config);
  return config;
}

bool is_sync_pending(const proto::ShardConfig& config) { return config.number() != config.converged_number() + 1; }

bool keeps_copies_after_sync(const proto::ShardConfig& config) {
  const ShardQuorum quorum(config);
  const MemberSet survivors = quorum.get_all() & ~quorum.select_by_disk_state(ShardMember::REMOVED);
  const MemberSet next_replicas = quorum.get_next_replicas();
  const size_t next_rack_count = quorum.count_racks(next_replicas);
  // Any other member may have restarted in a further rack that `config` does not show yet.
  const MemberSet others = survivors & ~next_replicas;
  if (next_rack_count < next_replicas.count() && others.any()) return false;
  // A repair must end nevertheless, and cannot wait until no server might restart.
  const MemberSet replicas = survivors & quorum.get_replicas();
  std::set<uint64_t> server_ids;
  if (others.any() && next_replicas.count() <= replicas.count()) {
    for (const size_t index : MemberIndices(others | replicas))
      server_ids.insert(quorum.get_members()[index]->server().server_id());
  }
  const size_t possible_rack_count = std::max(quorum.count_racks(survivors), server_ids.size());
  return next_rack_count >= std::min(possible_rack_count, get_required_copies(config));
}

bool can_complete_sync(const proto::ShardConfig& config, const SyncedNumberLookup& get_synced_number) {
  const MemberField& replicas = config.next_replicas().empty() ? config.replicas() : config.next_replicas();
  const auto is_synced = [&](const ShardMember& replica) {
    return get_synced_number(GrantId{replica.grant_id()}) == config.number();
  };
  return is_sync_pending(config) && std::ranges::all_of(replicas, is_synced) && keeps_copies_after_sync(config);
}

proto::ShardConfig complete_sync(proto::ShardConfig config) {
  FEDPOOL_CHECK(!has_learners(config), "shard_index={} cannot converge with learners", config.shard_index());
  config.set_copies(get_required_copies(config));
  if (!config.next_replicas().empty()) *config.mutable_replicas() = std::exchange(*config.mutable_next_replicas(), {});
  config.clear_next_copies();
  config.clear_move_start_number();
  if (config.is_standby_leaving()) config.mutable_standbys()->DeleteSubrange(0, 1);
  config.set_is_standby_leaving(false);

  config.set_has_dropped_member(false);
  erase_members(*config.mutable_standbys(),
                [&](const ShardMember& member) { return is_former_member(config, member); });
  config.clear_cancelled_moves();
  config.set_has_lost_majority(false);
  update_members(config, [](ShardMember& member) {
    if (!is_removed(member)) member.clear_disk_state();
    member.clear_disk_state_incarnation();
    member.clear_rack_change_number();
  });

  config.set_converged_number(config.number());
  config.set_no_standby_number(config.standbys().empty() ? config.number() : 0);
  config.set_is_standby_voter(can_standby_vote(config));
  return renew_config(std::move(config));
}

proto::ShardConfig drop_removed_replicas(proto::ShardConfig config) {
  FEDPOOL_CHECK(!std::ranges::all_of(config.replicas(), is_removed), "shard_index={} has no remaining replica",
                config.shard_index());
  MemberList next_replicas(config.next_replicas().begin(), config.next_replicas().end());
  const size_t copies = get_required_copies(config);
  config = renew_config(std::move(config));
  if (std::erase_if(next_replicas, is_removed) > 0) {
    config =
        next_replicas.empty() ? cancel_move(std::move(config)) : begin_move(std::move(config), next_replicas, copies);
  }
  for (const ShardMember& replica : config.replicas()) {
    if (is_removed(replica)) add_former_member(config, replica, ShardMember::REPLICA);
  }
  erase_members(*config.mutable_replicas(), is_removed);
  require_merge_of_survivors(config);
  limit_history(config);
  return config;
}

std::optional<proto::ShardConfig> accept_loss(proto::ShardConfig config) {
  config = renew_config(std::move(config));
  if (std::ranges::all_of(config.replicas(), is_removed)) *config.mutable_replicas() = config.next_replicas();
  erase_members(*config.mutable_replicas(), is_removed);
  if (config.replicas().empty()) return std::nullopt;
  record_cancelled_move(config);
  erase_members(*config.mutable_standbys(), is_removed);
  update_members(config, [](ShardMember& member) { set_disk_state(member, ShardMember::INTACT); });
  require_merge_of_survivors(config);
  limit_history(config);
  return config;
}

}  // namespace fedpool::replication
