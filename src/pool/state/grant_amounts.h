#pragma once

// The partial order of grants by their amounts. A lower p99 is a higher amount.

#include "base/units.h"
#include "market/market.pb.h"

namespace fedpool::pool {

struct GrantAmounts {
  uint64_t capacity_bytes = 0;  // Unlike that of a proto::Grant, it excludes snapshot_bytes.
  double iops = 0;
  double write_iops = 0;
  uint64_t p99_us = 0;
  uint64_t request_bytes = kIoUnitBytes;
  uint64_t snapshot_bytes = 0;

  bool operator==(const GrantAmounts&) const = default;
};

GrantAmounts get_amounts(const proto::Grant& grant);
proto::Grant replace_amounts(proto::Grant grant, const GrantAmounts& amounts);

// Returns the amounts of a replica with `share_count` (see proto::Grant), from those of one with 0.
GrantAmounts add_read_shares(GrantAmounts amounts, int32_t share_count);

GrantAmounts get_lower_amounts(const GrantAmounts& left, const GrantAmounts& right);
GrantAmounts get_higher_amounts(const GrantAmounts& left, const GrantAmounts& right);
bool covers_amounts(const GrantAmounts& held, const GrantAmounts& required);

}  // namespace fedpool::pool
