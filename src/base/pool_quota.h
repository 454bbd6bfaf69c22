#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace fedpool {

// Divides a finite resource of one process among pools, on any thread. A pool may hold as much as stays free, so it is
// refused while pools that hold less are still served. Copies of a quota refer to the same amounts.
class PoolQuota {
 public:
  // Returns its amount when its last copy is destroyed.
  using Charge = std::shared_ptr<const void>;

  // Refuses nothing.
  PoolQuota() : PoolQuota(UINT64_MAX) {}
  explicit PoolQuota(uint64_t capacity);

  // Returns null if `amount` would leave less free than the pool then holds.
  [[nodiscard]] Charge try_charge(const std::string& pool_key, uint64_t amount) const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace fedpool
