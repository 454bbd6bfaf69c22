#pragma once

#include <sys/eventfd.h>

#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/linux_runtime.h"

namespace fedpool {

// Passes messages from any thread to one event loop. A message must not contain a Buffer that is shared.
template <typename Message>
class ThreadMailbox {
 public:
  // False if the process has reached its limit of descriptors. The other methods require true.
  [[nodiscard]] bool is_open() const { return event_.is_open(); }

  void send_message(Message message) {
    const std::scoped_lock lock(mutex_);
    messages_.push_back(std::move(message));
    eventfd_write(event_.get(), 1);
  }

  // Waits for at least one message.
  Task<std::vector<Message>> receive_messages(LinuxRuntime& runtime) {
    co_await runtime.wait_until_readable(event_.get());
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
    co_return std::exchange(messages_, {});
  }

 private:
  FileDescriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<Message> messages_;
};

}  // namespace fedpool
