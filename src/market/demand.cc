#include "market/demand.h"

#include <algorithm>

#include "market/iops_rounding.h"
#include "shaper/write_cost.h"

namespace fedpool::market {
namespace {

proto::TailClass get_tail_class(const proto::PoolTarget& target) {
  constexpr double kWindowSeconds = 10;
  const double request_count = kWindowSeconds * static_cast<double>(target.iops()) /
                               count_io_units(shaper::get_request_bytes(target.request_bytes()));
  if (request_count >= 2000) return proto::TAIL_CLASS_LARGE_WINDOW;
  return request_count >= 1000 ? proto::TAIL_CLASS_MEDIUM_WINDOW : proto::TAIL_CLASS_SMALL_WINDOW;
}

}  // namespace

proto::Grant make_replica_grant(PoolId pool_id, uint32_t shard_index, const proto::PoolTarget& target,
                                uint64_t capacity_bytes, double traffic_fraction) {
  const double shard_iops = static_cast<double>(target.iops()) * traffic_fraction;
  const double write_iops = shard_iops * target.write_percent() / 100;
  proto::Grant grant;
  grant.set_pool_id(to_number(pool_id));
  grant.set_shard_index(shard_index);
  grant.set_capacity_bytes(capacity_bytes);
  grant.set_iops(round_iops_up(write_iops + (shard_iops - write_iops) / target.copies()));
  grant.set_write_iops(std::min(grant.iops(), round_iops_up(write_iops)));
  grant.set_p99_us(target.p99_us());
  grant.set_request_bytes(target.request_bytes());
  grant.set_tail_class(get_tail_class(target));
  return grant;
}

uint64_t get_backfill_bytes(const proto::Grant& grant) {
  return std::min(grant.capacity_bytes(), grant.has_backfill_bytes() ? grant.backfill_bytes() : UINT64_MAX);
}

size_t count_replicas(const PlacementRequest& request) {
  size_t count = 0;
  for (const ShardDemand& shard : request.shards) count += shard.replica_count;
  return count;
}

bool may_move_others(const PlacementRequest& request) {
  if (request.escalation == Escalation::kNone) return false;
  if (request.purpose != Purpose::kGrowth) {
    return request.purpose == Purpose::kRepair || request.purpose == Purpose::kDrain ||
           request.purpose == Purpose::kResize;
  }
  const auto is_replacement = [](const ShardDemand& shard) { return shard.leaving_server || shard.undersized_replica; };
  return request.escalation < Escalation::kExhausted && std::ranges::none_of(request.shards, is_replacement);
}

proto::GrantPriority get_priority(Purpose purpose) {
  const bool is_optional = purpose == Purpose::kGrowth || purpose == Purpose::kResize || purpose == Purpose::kRebalance;
  return is_optional ? proto::GRANT_PRIORITY_GROWTH : proto::GRANT_PRIORITY_REPAIR;
}

}  // namespace fedpool::market
