#include "replication/write_history.h"

#include <algorithm>

#include "base/server_ref.h"
#include "base/test_hooks.h"

namespace fedpool::replication {

using proto::ShardMember;

WriteHistory::WriteHistory(const ShardQuorum& quorum, uint64_t last_config_number) : quorum_(quorum) {
  const proto::ShardConfig& config = quorum.get_config();
  const auto select_former = [&](ShardMember::FormerRole role) {
    return quorum.get_former_members() &
           quorum.select_members([&](const ShardMember& member) { return member.former_role() == role; });
  };
  replicas_ = quorum.get_replicas() | select_former(ShardMember::REPLICA);
  const MemberSet standbys = quorum.get_standbys() & ~replicas_ & ~select_former(ShardMember::DESTINATION);
  // A standby gains its vote only with a convergence, but may have lost it since.
  possible_voters_ = replicas_ | quorum.get_voters();
  const bool may_have_lost_vote = !config.is_standby_voter() && config.no_standby_number() != config.converged_number();
  if (replicas_.count() % 2 == 0 && may_have_lost_vote) possible_voters_ |= standbys;
  relocated_ = quorum.select_members(
      [&](const ShardMember& member) { return member.rack_change_number() > config.converged_number(); });

  rules_.push_back({replicas_ | standbys, config.copies()});
  if (config.move_start_number() <= last_config_number) {
    rules_.push_back({quorum.get_next_replicas() | standbys, get_required_copies(config)});
  }
  for (const proto::CancelledMove& move : config.cancelled_moves()) {
    if (move.cancelled_number() <= config.converged_number() || move.start_number() > last_config_number) continue;
    const MemberSet next_replicas = quorum.select_members([&](const ShardMember& member) {
      return std::ranges::count(move.next_replica_grant_ids(), member.grant_id()) > 0;
    });
    rules_.push_back({next_replicas | standbys, move.copies()});
  }
}

bool WriteHistory::may_be_majority(MemberSet members) const {
  const size_t replica_count = (members & replicas_).count();
  // Any of the replicas may have been the only survivor for a time.
  if (quorum_.get_config().has_lost_majority()) return replica_count > 0;
  const size_t standby_vote_count = (members & possible_voters_ & ~replicas_).any() ? 1 : 0;
  return 2 * replica_count + standby_vote_count > replicas_.count();
}

bool WriteHistory::may_form_majority(size_t member_index, MemberSet others) const {
  const MemberSet voters = select_server_members(member_index) & possible_voters_;
  return voters.any() && !may_be_majority(voters) && may_be_majority(voters | others);
}

bool WriteHistory::may_be_only_holders(MemberSet members) const {
  if ((replicas_ & ~members).none()) return true;
  if (!may_be_majority(members)) return false;
  return quorum_.get_config().has_dropped_member() || std::ranges::any_of(rules_, [&](const WriteRule& rule) {
           const MemberSet holders = members & rule.copy_holders;
           if (FEDPOOL_PLANTED_BUG("recovery_ignores_racks")) return holders.count() >= rule.copies;
           return count_possible_racks(holders) >= rule.copies;
         });
}

// A write quorum has two disks of one server only if that server returned from an empty disk to its former one. That is
// a second disk fault.
// NOLINTNEXTLINE(misc-no-recursion)
bool WriteHistory::may_be_only_holders_beside_old_disk(MemberSet members) const {
  if (!may_be_only_holders(members)) return false;
  for (const size_t index : MemberIndices(members)) {
    const proto::ServerRef& server = quorum_.get_members()[index]->server();
    const MemberSet other_disks = members & quorum_.select_members([&](const ShardMember& other) {
      return has_replaced_disk(other.server(), server) && other.server().address() == server.address();
    });
    if (other_disks.none()) continue;
    return may_be_only_holders_beside_old_disk(members & ~other_disks) ||
           may_be_only_holders_beside_old_disk(members & ~select_server_members(index));
  }
  return true;
}

// A server that has changed its rack may have been in any.
size_t WriteHistory::count_possible_racks(MemberSet members) const {
  size_t relocated_count = 0;
  for (; (members & relocated_).any(); ++relocated_count) {
    members &= ~select_server_members(*MemberIndices(members & relocated_));
  }
  return relocated_count + quorum_.count_racks(members);
}

MemberSet WriteHistory::select_server_members(size_t member_index) const {
  const uint64_t server_id = quorum_.get_members()[member_index]->server().server_id();
  return quorum_.select_members([&](const ShardMember& member) { return member.server().server_id() == server_id; });
}

MemberSet WriteHistory::select_intact_members(MemberSet merged, MemberSet current) const {
  return merged & (current | quorum_.select_by_disk_state(ShardMember::INTACT));
}

bool WriteHistory::intersects_every_write_quorum(MemberSet merged, MemberSet current) const {
  return !may_be_only_holders(~select_intact_members(merged, current));
}

bool WriteHistory::is_recovery_quorum(MemberSet merged, MemberSet current) const {
  const proto::ShardConfig& config = quorum_.get_config();
  const MemberSet missing = quorum_.get_all() & ~merged;
  const MemberSet old_disks = quorum_.select_by_disk_state(ShardMember::OLD) & ~current;
  if (may_be_only_holders(missing | old_disks)) return false;

  // A value that was read without a write quorum is only on a majority. If the known losses may have left it on absent
  // members alone, these must return or be removed.
  const MemberSet absent = missing & ~quorum_.select_by_disk_state(ShardMember::REMOVED);
  if (config.has_lost_majority() && absent.any()) return false;
  if (may_be_majority(missing | old_disks) && (absent & possible_voters_).any() &&
      !FEDPOOL_PLANTED_BUG("recovery_ignores_read_values")) {
    return false;
  }

  // A single copy has nothing to be compared with.
  if (config.copies() == 1) return true;
  // The config records no reboot of a removed server.
  const MemberSet unverified =
      quorum_.select_by_disk_state(ShardMember::UNVERIFIED) | quorum_.select_by_disk_state(ShardMember::REMOVED);
  for (const size_t index : MemberIndices(merged & ~current & unverified)) {
    if (may_be_only_holders_beside_old_disk(missing | select_server_members(index))) return false;
  }
  return true;
}

bool WriteHistory::intersects_every_majority(MemberSet merged, MemberSet current) const {
  if (quorum_.get_config().has_lost_majority() || quorum_.get_config().has_dropped_member()) return false;
  return !may_be_majority(~select_intact_members(merged, current));
}

}  // namespace fedpool::replication
