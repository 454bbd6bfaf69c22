#pragma once

#include <functional>

#include "runtime/linux_runtime.h"

namespace fedpool {

// Runs `function`, which may block, on a thread of its own. Fails if the process has reached its limit of tasks or
// descriptors. Cancellation does not stop the thread, so `function` must own what it uses.
Task<Status> run_on_thread(LinuxRuntime& runtime, std::function<Status()> function);

}  // namespace fedpool
