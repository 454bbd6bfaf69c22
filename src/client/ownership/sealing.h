#pragma once

#include "client/ownership/fence.h"

namespace fedpool::client {

// What a settlement has done before it updates the seals.
struct SealPlan {
  VersionRange complete_versions;       // From find_complete_versions(), before the first rewrite.
  std::vector<BlockRange> tail_ranges;  // Sorted and disjoint.
  // A part of those. Their unsettled versions may have been acknowledged or read, and are not stored again.
  std::vector<BlockRange> deferred_ranges;
  bool are_void_versions_replaced = false;
};

// Returns versions of earlier epochs among which every settled one has a write quorum.
VersionRange find_complete_versions(const Ownership& ownership);

// Adds or drops seals, so that the watermark may pass the earlier epochs. Fails as seal_members().
Task<Status> update_seals(Ownership& ownership, const FenceResult& fence, const SealPlan& plan);

// Call before a read returns `extents`. Aborts the higher deferred versions of their blocks on a majority, if that has
// the space. Fails with kUnavailable.
Task<Status> abort_deferred_writes(Ownership& ownership, const ExtentList& extents);

}  // namespace fedpool::client
