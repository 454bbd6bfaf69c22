#include "pool/reconciler/shard_availability.h"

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

}  // namespace fedpool::pool
