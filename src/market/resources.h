#pragma once

#include "market/bid.h"

namespace fedpool::market {

// Capacity and IOPS, or a difference of them.
struct Resources {
  double bytes = 0;
  double iops = 0;

  Resources operator+(const Resources& other) const { return {bytes + other.bytes, iops + other.iops}; }
  Resources operator-(const Resources& other) const { return {bytes - other.bytes, iops - other.iops}; }
  Resources operator*(double factor) const { return {bytes * factor, iops * factor}; }
  [[nodiscard]] bool is_within(const Resources& limit) const { return bytes <= limit.bytes && iops <= limit.iops; }
};

// A search that moves `grant` assumes that its destination has the same write cost. The ledger there decides.
inline Resources get_resources(const proto::Bid& bid, const proto::Grant& grant) {
  return {static_cast<double>(grant.capacity_bytes()), get_charged_iops(bid, grant)};
}

}  // namespace fedpool::market
