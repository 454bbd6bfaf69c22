#pragma once

#include <functional>
#include <memory>

#include "base/task.h"
#include "base/units.h"

namespace fedpool::store {

// The right to make one background request. Start the request without delay, and hold the permit until it completes.
using BackgroundPermit = std::shared_ptr<void>;

enum class BackgroundPriority {
  kRequired,    // Later writes depend on the request.
  kDeferrable,  // A write-back whose delay makes strays, and delays no commit.
  kOptional,
};

// Lets the I/O scheduler of a device decide when and in which sizes the store makes requests that no caller awaits.
// The defaults impose no delay.
struct BackgroundPacing {
  std::function<Task<BackgroundPermit>(uint64_t byte_count, BackgroundPriority)> acquire_permit =
      [](uint64_t, BackgroundPriority) -> Task<BackgroundPermit> { co_return nullptr; };
  // Returns a multiple of kIoUnitBytes.
  std::function<uint64_t()> get_max_request_bytes = [] { return kMiB; };
};

}  // namespace fedpool::store
