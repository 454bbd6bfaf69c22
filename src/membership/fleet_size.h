#pragma once

#include <algorithm>
#include <cstdint>

#include "base/test_hooks.h"
#include "base/units.h"

namespace fedpool::membership {

// The number of servers, as far as periods depend on it. No rule of the protocol does.
class FleetSize {
 public:
  FleetSize() = default;
  // A removed server may list nobody, not even itself.
  explicit FleetSize(uint64_t server_count)
      : server_count_(FEDPOOL_TEST_SWITCH("large_fleet") ? 1000 : std::max<uint64_t>(server_count, 1)) {}

  [[nodiscard]] uint64_t get_server_count() const { return server_count_; }

  // Lengthens the period of a routine message, up to fivefold. The larger the fleet, the fewer pools share a pair of
  // servers, and so the more peers a server has.
  [[nodiscard]] Duration scale_period(Duration period) const {
    constexpr double kServersPerStep = 200;
    return from_seconds(to_seconds(period) *
                        std::clamp(static_cast<double>(server_count_) / kServersPerStep, 1.0, 5.0));
  }

  // Returns the interval at which each server may act for the whole fleet to reach `actions_per_second`.
  [[nodiscard]] Duration get_shared_interval(double actions_per_second) const {
    return from_seconds(static_cast<double>(server_count_) / actions_per_second);
  }

 private:
  uint64_t server_count_ = 1;
};

}  // namespace fedpool::membership
