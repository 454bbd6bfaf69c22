#include "pool/manager/target_progress.h"

namespace fedpool::pool {

void TargetProgress::record_visit(const ShardVisit& visit) {
  short_shards_.erase(visit.shard_index);
  if (visit.is_short_of_new_target) short_shards_.insert(visit.shard_index);
  provisional_by_shard_.erase(visit.shard_index);
  if (!visit.provisional.empty()) provisional_by_shard_[visit.shard_index] = visit.provisional;
}

std::map<ServerId, proto::Resources> TargetProgress::sum_provisional_amounts() const {
  std::map<ServerId, proto::Resources> sums;
  for (const auto& [shard_index, replicas] : provisional_by_shard_) {
    for (const ProvisionalAmounts& amounts : replicas) {
      proto::Resources& sum = sums[amounts.server_id];
      sum.set_capacity_bytes(sum.capacity_bytes() + amounts.capacity_bytes);
      sum.set_iops(sum.iops() + amounts.iops);
    }
  }
  return sums;
}

}  // namespace fedpool::pool
