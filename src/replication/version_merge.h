#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "replication/commit_state.h"
#include "replication/quorum.h"
#include "store/extent.h"

namespace fedpool::replication {

// The extents that members reported for one range. It refers to the lists and does not copy them.
class VersionReports {
 public:
  void add_report(size_t member_index, const ExtentList& extents) {
    members_.set(member_index);
    extents_.at(member_index) = &extents;
  }
  [[nodiscard]] MemberSet get_members() const { return members_; }
  [[nodiscard]] const ExtentList& get_extents(size_t member_index) const { return *extents_.at(member_index); }

 private:
  MemberSet members_;
  std::array<const ExtentList*, kMaxMembers> extents_{};
};

struct MergedExtent : Extent {
  MemberSet holders;  // The members that reported this version.
  // The members that reported a void version that is at least this one or, if `is_undecided`, above every version that
  // is not void.
  MemberSet void_holders;
  // This version is void, and further reports could show what it has overwritten. Or it is not settled, and a
  // read-only replica lacks it.
  bool is_undecided = false;
  // This version is aborted in one of the blocks, and no member can show what it has overwritten.
  bool is_lost = false;
};

// An old disk may then hide that the replica has stored the version, or has aborted it under a higher epoch.
[[nodiscard]] inline bool is_missing_on_read_only_replica(const MergedExtent& extent, const ShardQuorum& quorum) {
  return (quorum.get_read_only_replicas() & ~extent.holders).any();
}

// Covers a range completely. Never-written blocks appear as zero extents with the zero version.
using MergedExtents = absl::InlinedVector<MergedExtent, 4>;

// Returns the highest reported version of each block.
MergedExtents merge_highest_versions(BlockRange blocks, const VersionReports& reports);

// Returns the version that defines the contents of each block: the highest that is not void. A void version may hide
// what its holder had before, so if the other reports could miss an acknowledged write, the void version is returned
// instead. Unless it is then undecided or lost, it may have been acknowledged itself, and must be stored again.
// `unreadable` will never supply the blocks. See docs/internals/replication.md.
MergedExtents resolve_versions(BlockRange blocks, const VersionReports& reports, const CommitState& commit_state,
                               const ShardQuorum& quorum, MemberSet current, MemberSet unreadable = {});

// Returns the stored extent that contains `block`, or the never-written one that starts there.
Extent find_extent(const ExtentList& extents, uint64_t block);

}  // namespace fedpool::replication
