#pragma once

#include <map>

#include "base/ids.h"
#include "pool/member.pb.h"

namespace fedpool::pool {

// Tracks in which report each grant of one pool last changed, so that a manager receives only the changes.
class ReportDelta {
 public:
  // Call with every complete report, in order. Omits the grants that are unchanged since the report `base_sequence`,
  // unless that is 0 or a grant was released since.
  void reduce_report(proto::MemberReport& report, uint64_t base_sequence);

 private:
  struct Entry {
    std::string encoding;
    uint64_t change_sequence = 0;
    uint64_t last_sequence = 0;
  };

  std::map<GrantId, Entry> entries_;
  uint64_t release_sequence_ = 0;
};

}  // namespace fedpool::pool
