#pragma once

#include <absl/container/inlined_vector.h>

#include "replication/quorum.h"

namespace fedpool::replication {

// The sets of members that may be the only holders of an acknowledged write: the replicas, for a write from before the
// last convergence, and each write quorum since. docs/internals/replication.md derives the rules.
class WriteHistory {
 public:
  // `quorum` must outlive this object.
  explicit WriteHistory(const ShardQuorum& quorum) : WriteHistory(quorum, quorum.get_config().number()) {}
  // Covers only the writes under config numbers up to `last_config_number`.
  WriteHistory(const ShardQuorum& quorum, uint64_t last_config_number);

  // Whether an acknowledged write may exist only on `members`.
  [[nodiscard]] bool may_be_only_holders(MemberSet members) const;

  // Whether each acknowledged write is on a member of `merged` that is intact or `current`.
  [[nodiscard]] bool intersects_every_write_quorum(MemberSet merged, MemberSet current) const;

  // Whether the disks of `merged` together have every acknowledged write, even if any one unverified disk is old. The
  // disks of `current` count as intact, because those members have caught up since their restart.
  [[nodiscard]] bool is_recovery_quorum(MemberSet merged, MemberSet current) const;

  // Whether the members of `merged` that are intact or `current` intersect every majority since the last convergence.
  // With an even number of voters, that takes less than a majority.
  [[nodiscard]] bool intersects_every_majority(MemberSet merged, MemberSet current) const;

  // Whether the server of that member may have had a vote since the last convergence, and a majority together with
  // `others`, but not alone.
  [[nodiscard]] bool may_form_majority(size_t member_index, MemberSet others) const;

  // Whether `members` may include a majority of a config since the last convergence.
  [[nodiscard]] bool may_be_majority(MemberSet members) const;

 private:
  // A write was acknowledged once `copies` racks of `copy_holders`, and a majority, had it.
  struct WriteRule {
    MemberSet copy_holders;
    size_t copies = 0;
  };

  [[nodiscard]] bool may_be_only_holders_beside_old_disk(MemberSet members) const;
  [[nodiscard]] size_t count_possible_racks(MemberSet members) const;
  [[nodiscard]] MemberSet select_intact_members(MemberSet merged, MemberSet current) const;
  [[nodiscard]] MemberSet select_server_members(size_t member_index) const;

  const ShardQuorum& quorum_;
  MemberSet replicas_;  // As of the last convergence.
  MemberSet possible_voters_;
  MemberSet relocated_;  // Has changed its rack.
  absl::InlinedVector<WriteRule, 2> rules_;
};

}  // namespace fedpool::replication
