#include "runtime/linux_runtime.h"

#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/log.h"
#include "runtime/linux/file_device.h"
#include "runtime/linux/shared_memory.h"
#include "runtime/linux/socket_network.h"
#include "runtime/linux/stream_offloader.h"
#include "runtime/prezeroing_device.h"

namespace fedpool {
namespace {

constexpr Duration kTimerSlack = 10us;

// A process may have a link to thousands of servers.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class SystemRuntime final : public EventLoop {
 public:
  SystemRuntime(FileDescriptor epoll, Duration busy_poll_duration, size_t io_thread_count)
      : EventLoop(std::move(epoll), busy_poll_duration),
        network_(*this),
        random_(draw_seed()),
        offloader_(*this, io_thread_count) {}

  Network& get_network() override { return network_; }
  Random& get_random() override { return random_; }
  [[nodiscard]] WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
  std::unique_ptr<Stream> allow_offload(std::unique_ptr<Stream> stream) override {
    return offloader_.wrap_stream(std::move(stream));
  }

  HostMemoryPtr open_host_memory(uint64_t key) override {
    const Result<HostMemoryPtr> memory = map_shared_memory(key);
    if (!memory.ok()) log_warning("cannot use shared memory: {}", get_message(memory.status()));
    return memory.value_or(nullptr);
  }

  void fill_secure_random(std::span<uint8_t> output) override {
    while (!output.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(getrandom(output.data(), output.size(), 0));
      FEDPOOL_CHECK(byte_count > 0, "getrandom: {}", std::strerror(errno));
      output = output.subspan(byte_count);
    }
  }

  Result<std::unique_ptr<Device>> open_device(const FileDeviceOptions& options) override {
    Result<DeviceFile> file = open_device_file(options);
    if (!file.ok()) return file.status();
    const uint64_t data_end = file->is_in_memory ? file->size_bytes : file->find_data_end();
    std::unique_ptr<Device> device = create_file_device(*this, *std::move(file));
    if (data_end == device->get_size_bytes()) return device;
    return std::make_unique<PrezeroingDevice>(*this, std::move(device), data_end);
  }

  Task<> wait_for_termination_signal() override {
    std::signal(SIGPIPE, SIG_IGN);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    return wait_for_signal(FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC)));
  }

 private:
  uint64_t draw_seed() {
    std::array<uint8_t, sizeof(uint64_t)> seed{};
    fill_secure_random(seed);
    return std::bit_cast<uint64_t>(seed);
  }

  // Leaves the signal pending, so that every waiter sees it.
  Task<> wait_for_signal(FileDescriptor signal_queue) { co_await wait_until_ready(signal_queue.get(), EPOLLIN); }

  SocketNetwork network_;
  Random random_;
  StreamOffloader offloader_;
};

}  // namespace

Result<std::unique_ptr<LinuxRuntime>> LinuxRuntime::create(Duration busy_poll_duration, size_t io_thread_count) {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return absl::ErrnoToStatus(errno, "cannot create an event loop");
  raise_descriptor_limit();
  // The kernel may write back an NBD device through this process, so its allocations must not wait for write-back.
  // Has no effect without CAP_SYS_RESOURCE.
  prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL);
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  return std::make_unique<SystemRuntime>(std::move(epoll), busy_poll_duration, io_thread_count);
}

}  // namespace fedpool
