#pragma once

#include <map>
#include <string>

#include "market/bid.h"

namespace fedpool::market {

// Accumulates the replicas that a plan cannot assign in full, and explains them to the operator.
class Shortfall {
 public:
  void add_replicas(const proto::Grant& grant, size_t replica_count);
  [[nodiscard]] size_t get_replica_count() const { return replica_count_; }
  [[nodiscard]] bool has_cause() const { return !cause_.empty(); }
  void set_rack_shortage(size_t copy_count, size_t rack_count);
  // `server_counts` has the servers in permitted racks, by the reason for which they cannot admit the replica.
  // `admissible_p99` is the lowest with which one of them would, or Duration::max().
  void set_rejections(const std::map<Rejection, size_t>& server_counts, bool needs_faster_servers,
                      Duration admissible_p99);

  // Returns Placement::shortfall. `requested_count` includes the replicas that fit.
  [[nodiscard]] std::string format_message(size_t requested_count) const;

 private:
  size_t replica_count_ = 0;
  uint64_t capacity_bytes_ = 0;
  double iops_ = 0;
  std::string cause_;
};

}  // namespace fedpool::market
