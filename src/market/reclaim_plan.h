#pragma once

#include <map>
#include <vector>

#include "market/demand.h"

namespace fedpool::market {

// Accumulates what the servers should free for replicas that do not fit yet. See proto::ReclaimRequest.
class ReclaimPlan {
 public:
  // A first attempt counts only on the shifts that probably succeed, and a retry on all.
  explicit ReclaimPlan(bool is_retry) : is_retry_(is_retry) {}

  // Call once for each bidder, before the methods below.
  void add_bidder(const proto::Bid& bid);

  // Whether the server can free `required` in addition to what is planned for it.
  [[nodiscard]] bool can_reclaim(const proto::Bid& bid, const proto::Grant& required) const;
  void add_reclaim(const proto::Bid& bid, const proto::Grant& required);
  // Records that a grant of `amounts` is added to the server's bid, and so needs no reclaim.
  void subtract_assigned(const proto::Bid& bid, const proto::Grant& amounts);

  [[nodiscard]] std::vector<Reclaim> list_reclaims() const;

 private:
  struct Entry {
    Reclaim reclaim;
    proto::Resources required;
  };

  // Returns what the server lacks for `required` and the planned replicas.
  [[nodiscard]] proto::Resources get_missing(const proto::Bid& bid, const proto::Grant& required) const;

  bool is_retry_;
  std::map<uint64_t, Entry> entries_;  // By server_id.
  double unsold_iops_ = 0;             // Of all bidders, less the planned shifts.
};

}  // namespace fedpool::market
