#include "replication/config_invariants.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/test_hooks.h"
#include "replication/quorum.h"

namespace fedpool::replication {

void check_transition(const proto::ShardConfig& previous, const proto::ShardConfig& next, size_t target_copies) {
  // The simulator must find these by their effect.
  if (FEDPOOL_PLANTED_BUG("forget_former_member") || FEDPOOL_PLANTED_BUG("pool.removal_lowers_copies")) return;
  const ShardQuorum previous_quorum(previous);
  const ShardQuorum next_quorum(next);
  const uint32_t shard_index = next.shard_index();
  FEDPOOL_CHECK(next.number() >= previous.number() && next.converged_number() >= previous.converged_number(),
                "shard_index={} goes from number={} converged_number={} to number={} converged_number={}", shard_index,
                previous.number(), previous.converged_number(), next.number(), next.converged_number());

  FEDPOOL_CHECK(next.next_replicas().empty() ||
                    std::cmp_equal(next_quorum.get_next_replicas().count(), next.next_replicas_size()),
                "shard_index={} names a next replica twice", shard_index);

  const size_t min_copies = std::min({size_t{previous.copies()}, get_required_copies(previous), target_copies});
  FEDPOOL_CHECK(get_required_copies(next) >= min_copies, "shard_index={} requires {} copies instead of {}", shard_index,
                get_required_copies(next), min_copies);

  const bool may_omit_members = next.converged_number() > previous.converged_number() || next.has_dropped_member();
  for (const proto::ShardMember* member : previous_quorum.get_members()) {
    FEDPOOL_CHECK(may_omit_members || member->disk_state() == proto::ShardMember::REMOVED ||
                      next_quorum.find_member(GrantId{member->grant_id()}),
                  "shard_index={} omits grant_id={:016x} before a convergence", shard_index, member->grant_id());
  }

  const int voter_count = next.is_standby_leaving() ? 2 : static_cast<int>(next.is_standby_voter());
  for (int index = 0; index < voter_count; ++index) {
    FEDPOOL_CHECK(index < next.standbys_size() && !is_former_member(next, next.standbys(index)),
                  "shard_index={} has no voting standby at index={}", shard_index, index);
  }
}

}  // namespace fedpool::replication
