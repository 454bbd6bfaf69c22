#include "runtime/linux/blocking_call.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <csignal>
#include <future>
#include <mutex>
#include <queue>
#include <thread>

#include "base/file_descriptor.h"

namespace fedpool {

struct BlockingThread::Queue {
  using Operation = std::packaged_task<Status()>;  // An empty one ends the thread.

  void push_operation(Operation operation) {
    {
      const std::scoped_lock lock(mutex);
      operations.push(std::move(operation));
    }
    operation_added.notify_one();
  }

  Operation pop_operation() {
    std::unique_lock lock(mutex);
    operation_added.wait(lock, [&] { return !operations.empty(); });
    Operation operation = std::move(operations.front());
    operations.pop();
    return operation;
  }

  void run_operations() {
    while (true) {
      Operation operation = pop_operation();
      if (!operation.valid()) return;
      operation();
      eventfd_write(completion_event.get(), 1);
    }
  }

  std::mutex mutex;
  std::condition_variable operation_added;
  std::queue<Operation> operations;
  FileDescriptor completion_event{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

BlockingThread::~BlockingThread() {
  if (queue_) queue_->push_operation({});
}

Task<Status> BlockingThread::run_function(std::function<Status()> function) {
  if (!queue_) FEDPOOL_CO_RETURN_IF_ERROR(start_thread());
  Queue::Operation operation(std::move(function));
  std::future<Status> status = operation.get_future();
  queue_->push_operation(std::move(operation));
  do {
    co_await runtime_.wait_until_readable(queue_->completion_event.get());
    eventfd_t completion_count = 0;
    eventfd_read(queue_->completion_event.get(), &completion_count);
  } while (status.wait_for(0s) != std::future_status::ready);
  co_return status.get();
}

Status BlockingThread::start_thread() {
  auto queue = std::make_shared<Queue>();
  if (!queue->completion_event.is_open()) return absl::ErrnoToStatus(errno, "cannot create an eventfd");
  // The thread inherits this mask. It must not receive the signals that the process may wait for later.
  sigset_t signals;
  sigset_t previous_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  try {
    std::thread([queue] { queue->run_operations(); }).detach();
  } catch (const std::system_error& error) {
    return absl::ErrnoToStatus(error.code().value(), "cannot start a thread");
  }
  queue_ = std::move(queue);
  return absl::OkStatus();
}

Task<Status> run_on_thread(LinuxRuntime& runtime, std::function<Status()> function) {
  BlockingThread thread(runtime);
  co_return co_await thread.run_function(std::move(function));
}

}  // namespace fedpool
