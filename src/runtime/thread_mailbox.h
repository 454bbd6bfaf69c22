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
    std::unique_lock lock(mutex_);
    messages_.push_back(std::move(message));
    if (messages_.size() > 1) return;  // The sender of the first message signals.
    lock.unlock();
    eventfd_write(event_.get(), 1);
  }

  // Becomes readable when take_messages() has a message.
  [[nodiscard]] int get_descriptor() const { return event_.get(); }

  // The result may be empty, because a signal can follow the removal of its message.
  std::vector<Message> take_messages() {
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
    const std::scoped_lock lock(mutex_);
    return std::exchange(messages_, {});
  }

  // Waits for at least one message.
  Task<std::vector<Message>> receive_messages(LinuxRuntime& runtime) {
    while (true) {
      co_await runtime.wait_until_readable(event_.get());
      if (std::vector<Message> messages = take_messages(); !messages.empty()) co_return messages;
    }
  }

 private:
  FileDescriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<Message> messages_;
};

}  // namespace fedpool
