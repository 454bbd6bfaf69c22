#pragma once

#include "market/market.pb.h"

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

inline Resources get_resources(const proto::Grant& grant) {
  return {static_cast<double>(grant.capacity_bytes()), grant.iops()};
}

}  // namespace fedpool::market
