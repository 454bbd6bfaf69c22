#pragma once

#include <map>

#include "base/task_scope.h"
#include "membership/fleet_client.h"
#include "runtime/condition.h"

namespace fedpool::directory {

// Asks each server of the fleet once for the names of its pools, on behalf of any number of concurrent searches.
// It advances only while a search waits, and a silent server does not delay the calls to the others.
class HolderScan {
 public:
  HolderScan(Runtime& runtime, rpc::Endpoint& endpoint, membership::FleetClient fleet);

  // Returns servers that may know the pool, after the first `skipped_count` of them. Returns none once the scan is
  // complete. A small fleet is not scanned, and all its servers are returned.
  Task<std::vector<Address>> find_candidates(std::string pool_name, size_t skipped_count);
  [[nodiscard]] bool is_complete() const { return is_listed_ && next_index_ == addresses_.size() && call_count_ == 0; }

 private:
  Task<> list_addresses(membership::FleetClient fleet);
  void start_batch();
  Task<> query_server(Address address);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  bool is_listed_ = false;
  std::vector<Address> addresses_;  // Live servers first.
  size_t next_index_ = 0;
  size_t call_count_ = 0;
  TimePoint next_batch_time_ = TimePoint::min();
  std::map<std::string, std::vector<Address>> holders_by_name_;
  Condition changed_{runtime_};
  TaskScope tasks_;
};

}  // namespace fedpool::directory
