#pragma once

#include <cerrno>
#include <thread>

#include "base/units.h"

namespace fedpool {

// Repeats the system call `acquire` while it fails with `busy_error`, for about two seconds, and returns 0 or its
// errno. A process that was just killed holds its ports and file locks until its exit and its device operations
// complete.
template <typename Function>
int acquire_with_retry(int busy_error, Function acquire) {
  constexpr int kMaxAttempts = 200;
  for (int attempt = 1; acquire() != 0; ++attempt) {
    if (errno != busy_error || attempt == kMaxAttempts) return errno;
    std::this_thread::sleep_for(10ms);
  }
  return 0;
}

}  // namespace fedpool
