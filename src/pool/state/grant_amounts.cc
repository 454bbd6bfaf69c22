#include "pool/state/grant_amounts.h"

#include <algorithm>

#include "market/bid.h"
#include "market/read_shares.h"
#include "shaper/write_cost.h"

namespace fedpool::pool {

GrantAmounts get_amounts(const proto::Grant& grant) {
  return {market::get_volume_bytes(grant),
          grant.iops(),
          grant.write_iops(),
          grant.p99_us(),
          shaper::get_request_bytes(grant.request_bytes()),
          grant.snapshot_bytes()};
}

proto::Grant replace_amounts(proto::Grant grant, const GrantAmounts& amounts) {
  grant.set_capacity_bytes(amounts.capacity_bytes + amounts.snapshot_bytes);
  grant.set_snapshot_bytes(amounts.snapshot_bytes);
  grant.set_iops(amounts.iops);
  grant.set_write_iops(amounts.write_iops);
  grant.set_p99_us(amounts.p99_us);
  grant.set_request_bytes(shaper::encode_request_bytes(amounts.request_bytes));
  grant.clear_max_utilization();
  return grant;
}

GrantAmounts add_read_shares(GrantAmounts amounts, int32_t share_count) {
  amounts.iops += share_count * market::get_read_share_iops(amounts.iops, amounts.write_iops);
  return amounts;
}

GrantAmounts get_lower_amounts(const GrantAmounts& left, const GrantAmounts& right) {
  return {std::min(left.capacity_bytes, right.capacity_bytes), std::min(left.iops, right.iops),
          std::min(left.write_iops, right.write_iops),         std::max(left.p99_us, right.p99_us),
          std::min(left.request_bytes, right.request_bytes),   std::min(left.snapshot_bytes, right.snapshot_bytes)};
}

GrantAmounts get_higher_amounts(const GrantAmounts& left, const GrantAmounts& right) {
  return {std::max(left.capacity_bytes, right.capacity_bytes), std::max(left.iops, right.iops),
          std::max(left.write_iops, right.write_iops),         std::min(left.p99_us, right.p99_us),
          std::max(left.request_bytes, right.request_bytes),   std::max(left.snapshot_bytes, right.snapshot_bytes)};
}

bool covers_amounts(const GrantAmounts& held, const GrantAmounts& required) {
  return get_lower_amounts(held, required) == required;
}

}  // namespace fedpool::pool
