#include "pool/reconciler/shard_availability.h"

#include "base/test_hooks.h"
#include "pool/reconciler/shard_rules.h"
#include "replication/write_history.h"

namespace fedpool::pool {
namespace {

using replication::MemberSet;
using replication::ShardQuorum;

// Whether `members` would reach a sync quorum, if the disks of `trusted` were intact unless they are known to be old.
bool could_recover(const ShardQuorum& quorum, const Observations& observations, MemberSet members, MemberSet trusted) {
  MemberSet current = observations.select_current(quorum);
  trusted = current | (trusted & members & ~quorum.select_by_disk_state(proto::ShardMember::OLD));
  if (!quorum.get_config().has_lost_majority()) current = trusted;
  if (replication::WriteHistory(quorum).is_recovery_quorum(members, trusted)) current |= members;
  return quorum.is_sync_quorum(current);
}

MemberSet select_survivors(const ShardQuorum& quorum) {
  return quorum.get_all() & ~quorum.select_by_disk_state(proto::ShardMember::REMOVED);
}

}  // namespace

ShardAvailability get_shard_availability(const ShardQuorum& quorum, const Observations& observations) {
  using enum ShardAvailability;
  const MemberSet usable = observations.select_usable(quorum);
  if (quorum.is_read_quorum(usable, observations.select_current(quorum))) {
    return quorum.is_write_quorum(usable) ? kWritable : kReadOnly;
  }
  if (!could_recover(quorum, observations, select_survivors(quorum), quorum.get_all())) return kLost;
  const bool needs_confirmation =
      could_recover(quorum, observations, usable, usable) && !could_recover(quorum, observations, usable, {});
  return needs_confirmation ? kUnconfirmed : kNoQuorum;
}

bool needs_loss_acceptance(const ShardQuorum& quorum, const Observations& observations) {
  return !could_recover(quorum, observations, select_survivors(quorum), ~observations.select_usable(quorum));
}

bool may_lack_writes(const ShardQuorum& quorum, MemberSet lost) {
  return replication::WriteHistory(quorum).may_be_only_holders(lost | (quorum.get_all() & ~select_survivors(quorum)) |
                                                               quorum.select_by_disk_state(proto::ShardMember::OLD));
}

proto::ShardConfig predict_config(proto::ShardConfig config, const Observations& observations) {
  if (FEDPOOL_PLANTED_BUG("recovery.plan_ignores_reports")) return config;
  const ShardQuorum quorum(config);
  for (const proto::ShardMember* member : quorum.get_members()) {
    const MemberView& view = observations.members.at(get_server_id(member->server()));
    if (view.is_reachable() && view.peer.incarnation != Incarnation{member->incarnation()})
      config = readmit_server(std::move(config), view);
  }
  for (const auto& [grant_id, state] : list_disk_changes(config, observations))
    config = replication::record_disk_state(std::move(config), grant_id, state);
  return config;
}

}  // namespace fedpool::pool
