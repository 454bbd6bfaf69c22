#pragma once

#include <span>

#include "base/random.h"
#include "runtime/network.h"
#include "runtime/scheduler.h"

namespace fedpool {

// The only access of protocol code to the outside, besides a Device. Implemented for Linux and by the simulator.
// It must outlive every object that refers to it.
class Runtime : public Scheduler {
 public:
  virtual Network& get_network() = 0;
  virtual Random& get_random() = 0;
  virtual void fill_secure_random(std::span<uint8_t> output) = 0;
  // For display only: it may jump in either direction.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
};

}  // namespace fedpool
