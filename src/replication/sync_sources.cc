#include "replication/sync_sources.h"

#include <set>

#include "base/test_hooks.h"
#include "replication/config_transitions.h"
#include "replication/write_history.h"

namespace fedpool::replication {
namespace {

bool has_every_majority_write(const SyncSources& sources, MemberSet current) {
  const ShardQuorum& quorum = *sources.quorum;
  if (quorum.is_sync_quorum(current)) return true;
  const WriteHistory history(quorum);
  const MemberSet merged = sources.members | current;
  // A restarted standby does not catch up. It votes where a replica in its position would recover.
  const MemberSet standbys = sources.members & quorum.get_standbys() & ~sources.unverified;
  return history.intersects_every_majority(merged, current) ||
         (quorum.is_sync_quorum(current | standbys) && history.is_recovery_quorum(merged, current));
}

}  // namespace

void SyncSources::mark_unverified(size_t member_index) {
  unverified.set(member_index);
  const GrantId grant_id{quorum->get_members()[member_index]->grant_id()};
  quorum =
      std::make_shared<const ShardQuorum>(assume_reboot(quorum->get_config(), grant_id), quorum->get_relocations());
}

bool SyncSources::can_recover() const {
  if (current[own_index] || has_every_majority_write(*this, members & current)) return true;
  if (!quorum->get_replicas()[own_index]) return false;
  if (FEDPOOL_PLANTED_BUG("restart_merge_from_one") && (members & quorum->get_replicas()).any()) return true;
  return WriteHistory(*quorum).is_recovery_quorum(MemberSet(members).set(own_index), current);
}

bool SyncSources::can_sync() const {
  if (FEDPOOL_PLANTED_BUG("backfill_from_one") && (members & current & quorum->get_replicas()).any()) return true;
  return can_recover() && has_every_majority_write(*this, (members & current).set(own_index));
}

bool SyncSources::may_omit_majority() const {
  const MemberSet omitted = get_omitted_members();
  std::set<uint64_t> server_ids;
  for (const size_t index : MemberIndices(omitted))
    server_ids.insert(quorum->get_members()[index]->server().server_id());
  // One of two replicas and a standby on another server may have been a majority under an earlier config.
  return quorum->get_config().has_lost_majority() || quorum->is_sync_quorum(omitted) ||
         (quorum->get_replicas().count() == 2 && server_ids.size() >= 2);
}

SyncSources SyncSources::select_members(MemberSet selected) const {
  SyncSources sources = *this;
  sources.members &= selected;
  return sources;
}

}  // namespace fedpool::replication
