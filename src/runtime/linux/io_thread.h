#pragma once

#include <thread>

#include "runtime/condition.h"
#include "runtime/linux/thread_channel.h"

namespace fedpool {

// A thread whose event loop runs the calls of one other loop. Destruction runs the queued calls and joins it.
class IoThread {
 public:
  // Returns null if the process has reached its limit of threads or descriptors.
  static std::unique_ptr<IoThread> start(EventLoop& owner_loop);

  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread();

  // Returns the end of the owner's loop.
  ThreadChannel& get_channel() { return *channel_; }

 private:
  IoThread() = default;

  void run_loop(std::unique_ptr<LinuxRuntime> runtime);

  ThreadChannel::Mailbox requests_;
  ThreadChannel::Mailbox responses_;
  std::shared_ptr<ThreadChannel> channel_;
  Condition* stop_condition_ = nullptr;  // Used only by thread_.
  std::thread thread_;
};

}  // namespace fedpool
