#pragma once

#include <utility>

#include "runtime/condition.h"

namespace fedpool {

// Adds to a counter for its lifetime, and notifies `decreased`, if given, when it ends.
class ScopedIncrement {
 public:
  ScopedIncrement() = default;
  explicit ScopedIncrement(size_t& counter, Condition* decreased = nullptr, size_t amount = 1)
      : counter_(&counter), decreased_(decreased), amount_(amount) {
    counter += amount;
  }
  ScopedIncrement(ScopedIncrement&& other) noexcept
      : counter_(std::exchange(other.counter_, nullptr)), decreased_(other.decreased_), amount_(other.amount_) {}
  ~ScopedIncrement() {
    if (counter_ == nullptr) return;
    *counter_ -= amount_;
    if (decreased_ != nullptr) decreased_->notify_all();
  }

 private:
  size_t* counter_ = nullptr;
  Condition* decreased_ = nullptr;
  size_t amount_ = 0;
};

}  // namespace fedpool
