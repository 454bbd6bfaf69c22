#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/types.pb.h"

namespace fedpool {

// Whether the disk of the process that has `evidence` holds every commit that the incarnation `earlier` of its server
// completed. For the stored state, the restarts in between are then equivalent to a pause. False means unknown.
// Zero stands for the incarnations that ran before the disk had a history.
inline bool continues_incarnation(const proto::DiskEvidence& evidence, Incarnation earlier) {
  return std::ranges::count(evidence.continued_incarnations(), to_number(earlier)) > 0;
}

// Identifies the operator's latest confirmation of the disk. Returns 0 if there is none.
inline uint64_t get_confirmation_id(const proto::DiskEvidence& evidence) { return evidence.confirmation_id(); }

}  // namespace fedpool
