#include "runtime/linux/blocking_call.h"

#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "base/file_descriptor.h"

namespace fedpool {

Task<Status> run_on_thread(LinuxRuntime& runtime, std::function<Status()> function) {
  const auto event = std::make_shared<FileDescriptor>(eventfd(0, EFD_CLOEXEC));
  if (!event->is_open()) co_return absl::ErrnoToStatus(errno, "cannot create an eventfd");
  std::packaged_task<Status()> operation(std::move(function));
  std::future<Status> status = operation.get_future();
  try {
    std::thread([event, operation = std::move(operation)]() mutable {
      operation();
      eventfd_write(event->get(), 1);
    }).detach();
  } catch (const std::system_error& error) {
    co_return absl::ErrnoToStatus(error.code().value(), "cannot start a thread");
  }
  co_await runtime.wait_until_readable(event->get());
  co_return status.get();
}

}  // namespace fedpool
