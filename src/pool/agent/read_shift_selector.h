#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "base/units.h"
#include "market/market.pb.h"

namespace fedpool::pool {

// Chooses the replicas of one server that should give reads away. Only a manager can find out whether another replica
// has IOPS to spare, so the choice is random, and a request without an effect counts as a refusal. Performs no I/O.
class ReadShiftSelector {
 public:
  // Returns 0 if the replica has given reads away, or has refused lately.
  [[nodiscard]] double get_shiftable_iops(const proto::Grant& grant, TimePoint now) const;
  // Returns some of `grants` that free `iops` in all, or as much as they can, and records the requests.
  std::vector<proto::Grant> select_grants(std::vector<proto::Grant> grants, double iops, TimePoint now, Random& random);

 private:
  std::map<GrantId, TimePoint> request_times_;
};

}  // namespace fedpool::pool
