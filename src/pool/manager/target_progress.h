#pragma once

#include <map>
#include <vector>

#include "pool/reconciler/reconciler.h"

namespace fedpool::pool {

// Sums what the reconciler has found about each shard while a changed target is not met yet.
class TargetProgress {
 public:
  void record_visit(const ShardVisit& visit);

  // Whether each shard held its amounts at its last visit.
  [[nodiscard]] bool is_target_met() const { return short_shards_.empty(); }
  // See proto::UpdateMemberRequest.
  [[nodiscard]] std::map<ServerId, proto::Resources> sum_provisional_amounts() const;
  // Returns a plan to try instead of one whose auctions fail. Even shards need free capacity, and shards of the held
  // sizes need more IOPS on one server. Only auctions tell which the fleet has, so the two alternate.
  std::optional<proto::ShardPlan> choose_alternative_plan(const ReplicatedState& state,
                                                          const Observations& observations);

 private:
  uint64_t target_change_count_ = 0;  // Of the target to which the next two fields apply.
  TimePoint next_replan_time_ = TimePoint::min();
  Duration replan_interval_{};
  ShardSet short_shards_;
  std::map<uint32_t, std::vector<ProvisionalAmounts>> provisional_by_shard_;
};

}  // namespace fedpool::pool
