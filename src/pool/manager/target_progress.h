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

 private:
  ShardSet short_shards_;
  std::map<uint32_t, std::vector<ProvisionalAmounts>> provisional_by_shard_;
};

}  // namespace fedpool::pool
