#pragma once

#include <list>

#include "market_model/fleet.h"

namespace fedpool::market {

struct RepairReport {
  size_t affected_pool_count = 0;
  size_t lost_count = 0;  // Replicas, as are the other counts.
  size_t unplaced_count = 0;
  size_t reduced_count = 0;  // Placed with fewer IOPS.
  size_t rejected_count = 0;
  size_t released_unused_count = 0;
  size_t evicted_count = 0;
  uint64_t call_count = 0;
  Duration duration{};
  // The time that the busiest server needs for the copies of full replicas, over that if all took an equal time.
  double copy_time_over_bound = 0;
};

// Minimal pool managers: they keep layouts in memory, and drive the auction as the production manager does.
// A log commit takes 10 ms a move for a repair 1 s, and one for a new pool 50 ms.
class ModelPools {
 public:
  explicit ModelPools(Fleet& fleet);

  // Creates the pools in order, `concurrency` at a time. Returns the indices of those that were refused.
  std::vector<size_t> create_pools(const std::vector<proto::PoolTarget>& targets, size_t concurrency);
  // Fails `rack`, and lets all affected managers replace their replicas at the same instant.
  // With `are_bids_binding`, each candidate reserves the grant until the manager has chosen.
  RepairReport repair_rack(const std::string& rack, bool are_bids_binding = false);
  // Like RepairReport::copy_time_over_bound, but for the sources alone, and the mean over the failure of each rack.
  double estimate_source_time_over_bound();
  [[nodiscard]] uint64_t get_evicted_bytes() const { return evicted_bytes_; }

 private:
  struct Pool {
    proto::Grant grant;
    uint32_t copies = 0;
    std::vector<std::vector<Assignment>> shards;
    bool is_created = false;
    std::set<uint32_t> moving_shard_indices;
  };

  struct Copy {
    std::vector<const Assignment*> sources;
    const Assignment* destination = nullptr;
  };

  static PlacementRequest make_request(const Pool& pool, Purpose purpose);
  // Returns the assignments that the ledgers admitted.
  Task<std::vector<Assignment>> award_grants(Purpose purpose, std::vector<Assignment> assignments);
  Task<std::vector<Assignment>> reserve_and_choose(const ShardDemand& shard, uint32_t miss_count);
  Task<bool> fill_shards(Pool& pool, Purpose purpose, bool are_bids_binding);
  double estimate_copy_time_over_bound(const std::vector<Copy>& copies);
  bool describe_grant(proto::MovableGrant& listing) const;
  Task<> evict_replica(proto::Grant grant, std::optional<proto::ServerRef> destination);

  Fleet& fleet_;
  std::map<PoolId, Pool> pools_;
  RepairReport report_;
  uint64_t evicted_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace fedpool::market
