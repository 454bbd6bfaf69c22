#pragma once

#include <memory>
#include <optional>

#include "runtime/device.h"
#include "runtime/runtime.h"

namespace fedpool {

struct FileDeviceOptions {
  // How the space of a new file is obtained.
  enum class Allocation {
    kSparse,    // On first write, which fails if the file system is full by then.
    kReserved,  // At creation. The first write to each block still updates file system metadata.
    kZeroed,    // At creation, by writing the whole file. Slow to create; durable writes are fastest.
  };

  // A regular file, which is created if it is absent, or a block device.
  std::string path;
  // Size of a new file, or the part of a block device to use; rounded down to kBlockBytes. An existing file keeps its
  // size. Zero requires an existing file or block device, and uses all of it.
  uint64_t size_bytes = 0;
  Allocation allocation = Allocation::kReserved;
};

// The event loop of one thread. Create, use and destroy it on that thread.
class LinuxRuntime : public Runtime {
 public:
  // A busy loop polls for up to `busy_poll_duration` before it sleeps, which saves the wake-up of a CPU per message.
  // allow_offload() uses up to `io_thread_count` further threads.
  static Result<std::unique_ptr<LinuxRuntime>> create(Duration busy_poll_duration = Duration::zero(),
                                                      size_t io_thread_count = 0);

  // Opens and exclusively locks a device; blocks the thread meanwhile. Fails with kFailedPrecondition if it is in use.
  virtual Result<std::unique_ptr<Device>> open_device(const FileDeviceOptions& options) = 0;

  // From this call on, SIGTERM and SIGINT no longer end the process; the returned task completes once one has arrived.
  // SIGPIPE is ignored from then on. Call it before starting other threads.
  virtual Task<> wait_for_termination_signal() = 0;

  virtual Task<> wait_until_readable(int descriptor) = 0;

  // From now on, get_time() reads the clock about once per event. Only for a thread whose callbacks never block.
  virtual void enable_clock_cache() = 0;

  // Runs the event loop until `task` completes. Not reentrant.
  virtual void run(Task<> task) = 0;

  template <typename Value>
  Value run(Task<Value> task) {
    std::optional<Value> result;
    run(store_result(std::move(task), result));
    return *std::move(result);
  }

 private:
  template <typename Value>
  static Task<> store_result(Task<Value> task, std::optional<Value>& result) {
    result.emplace(co_await task);
  }
};

}  // namespace fedpool
