#pragma once

#include "base/units.h"

namespace fedpool::traffic {

// The connection on which a write arrived, as far as its latency depends on it.
class WriteSource {
 public:
  virtual ~WriteSource() = default;

  // Returns the total time so far in which the gateway waited for a confirmation from the client's host.
  [[nodiscard]] virtual Duration get_confirmation_wait() const { return {}; }
};

}  // namespace fedpool::traffic
