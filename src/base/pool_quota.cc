#include "base/pool_quota.h"

#include <map>
#include <mutex>

namespace fedpool {

struct PoolQuota::State {
  std::mutex mutex;
  uint64_t free_amount = 0;
  std::map<std::string, uint64_t> amounts;  // By pool. None is 0.
};

PoolQuota::PoolQuota(uint64_t capacity) : state_(std::make_shared<State>()) { state_->free_amount = capacity; }

PoolQuota::Charge PoolQuota::try_charge(const std::string& pool_key, uint64_t amount) const {
  if (amount == 0) return state_;
  const std::scoped_lock lock(state_->mutex);
  const auto entry = state_->amounts.find(pool_key);
  const uint64_t held_amount = entry != state_->amounts.end() ? entry->second : 0;
  if (held_amount > state_->free_amount || amount > (state_->free_amount - held_amount) / 2) return nullptr;
  state_->free_amount -= amount;
  state_->amounts[pool_key] += amount;
  return {state_.get(), [state = state_, pool_key, amount](const void*) {
            const std::scoped_lock release_lock(state->mutex);
            state->free_amount += amount;
            state->amounts[pool_key] -= amount;
            if (state->amounts[pool_key] == 0) state->amounts.erase(pool_key);
          }};
}

}  // namespace fedpool
