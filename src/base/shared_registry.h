#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace fedpool {

// Gives all users of a key the same value, on any thread. Copies of a registry refer to the same entries.
template <typename Key, typename Value>
class SharedRegistry {
 public:
  // Returns a default-constructed value if no earlier result for `key` is still referenced.
  std::shared_ptr<Value> acquire_value(const Key& key) const {
    const std::scoped_lock lock(state_->mutex);
    if (std::shared_ptr<Value> value = state_->values[key].lock()) return value;
    if (state_->values.size() > state_->sweep_size) {
      std::erase_if(state_->values, [](const auto& entry) { return entry.second.expired(); });
      state_->sweep_size = 2 * state_->values.size();
    }
    const auto value = std::make_shared<Value>();
    state_->values[key] = value;
    return value;
  }

 private:
  struct State {
    std::mutex mutex;
    std::map<Key, std::weak_ptr<Value>> values;
    size_t sweep_size = 0;  // Expired entries are erased when `values` exceeds this size.
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace fedpool
