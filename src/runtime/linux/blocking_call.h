#pragma once

#include <functional>
#include <memory>

#include "runtime/linux_runtime.h"

namespace fedpool {

// Runs functions that may block, one at a time, on a thread that starts with the first of them. Neither cancellation
// nor the destructor stops or awaits a function, so it must own what it uses.
class BlockingThread {
 public:
  explicit BlockingThread(LinuxRuntime& runtime) : runtime_(runtime) {}
  BlockingThread(const BlockingThread&) = delete;
  BlockingThread& operator=(const BlockingThread&) = delete;
  ~BlockingThread();

  // Fails if the process has reached its limit of tasks or descriptors. One call may be awaited at a time.
  Task<Status> run_function(std::function<Status()> function);

 private:
  struct Queue;

  Status start_thread();

  LinuxRuntime& runtime_;
  std::shared_ptr<Queue> queue_;
};

// Runs `function` on a BlockingThread of its own.
Task<Status> run_on_thread(LinuxRuntime& runtime, std::function<Status()> function);

}  // namespace fedpool
