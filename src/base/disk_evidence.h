#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/types.pb.h"

namespace fedpool {

// Whether the disk of the process that has `evidence` holds every commit that the incarnation `earlier` of its server
// completed. For the stored state, the restarts in between are then equivalent to a pause. False means unknown.
inline bool continues_incarnation(const proto::DiskEvidence& evidence, Incarnation earlier) {
  return std::ranges::any_of(evidence.continued_incarnations(),
                             [&](uint64_t number) { return number == 0 || number == to_number(earlier); });
}

}  // namespace fedpool
