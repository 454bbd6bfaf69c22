#include "runtime/linux/file_device.h"

#include <liburing.h>

#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstring>
#include <deque>

#include "base/check.h"
#include "base/log.h"
#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {
namespace {

constexpr unsigned kSubmissionQueueEntries = 64;
constexpr unsigned kMaxOperationsInFlight = 256;
// Per loop iteration, so that a task that reads in a loop does not block the others.
constexpr size_t kMaxImmediateReadBytes = 256 * kKiB;
constexpr Duration kRetryDelay = 1ms;

enum class OperationType { kRead, kWrite, kSync };

// Shared by the awaiting task and the device, because the kernel may use `data` after the task is cancelled.
struct Operation : boost::intrusive_ref_counter<Operation, boost::thread_unsafe_counter>, CacheAllocated {
  explicit Operation(Scheduler& scheduler) : completed(scheduler) {}

  OperationType type{};
  uint64_t offset = 0;
  Buffer data;  // The part that is not yet transferred.
  int write_flags = 0;
  Status status;
  Condition completed;
};

using OperationPtr = boost::intrusive_ptr<Operation>;

// Whether the negated errno `result` means that the kernel lacked a resource, and not that the device has failed.
// io_uring cancels a request for which it cannot start a worker thread.
bool is_transient_error(ssize_t result) {
  return result == -EAGAIN || result == -EINTR || result == -ENOMEM || result == -ECANCELED;
}

class FileDevice final : public Device {
 public:
  FileDevice(EventLoop& loop, DeviceFile file)
      : loop_(loop),
        file_(std::move(file)),
        flush_(loop, BatchedFlush::Phase::kDevice, [this] { ring_watch_ ? submit_to_ring() : execute_blocking(); }) {
    if (file_.is_in_memory) return;
    create_ring();
    enable_huge_pages();
  }

  ~FileDevice() override {
    if (!ring_watch_) return;
    while (in_flight_count_ > 0) {
      io_uring_submit_and_wait(&ring_, 1);
      reap_completions();
    }
    ring_watch_.reset();
    io_uring_queue_exit(&ring_);
  }

  [[nodiscard]] uint64_t get_size_bytes() const override { return file_.size_bytes; }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    Buffer data = Buffer::allocate(length);
    if (try_read_from_memory(offset, data)) co_return data;
    const OperationPtr operation = start_operation(OperationType::kRead, offset, data);
    co_await operation->completed.wait();
    if (!operation->status.ok()) co_return operation->status;
    co_return data;
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    const OperationPtr operation = start_operation(OperationType::kWrite, offset, std::move(data));
    operation->write_flags = durability == Durability::kOnCompletion ? RWF_DSYNC : 0;
    co_await operation->completed.wait();
    co_return operation->status;
  }

  Task<Status> sync() override {
    const OperationPtr operation = start_operation(OperationType::kSync, 0, {});
    co_await operation->completed.wait();
    co_return operation->status;
  }

 private:
  void create_ring() {
    io_uring_params parameters{.cq_entries = kMaxOperationsInFlight,
                               .flags = IORING_SETUP_CQSIZE | IORING_SETUP_COOP_TASKRUN};
    if (const int result = io_uring_queue_init_params(kSubmissionQueueEntries, &ring_, &parameters); result < 0) {
      return log_warning("io_uring (Linux 5.19) is unavailable, so I/O on {} is slow: {}", file_.path,
                         std::strerror(-result));
    }
    ring_watch_.emplace(loop_, ring_.ring_fd, [this](uint32_t) { reap_completions(); });
    ring_watch_->set_events(EPOLLIN);
  }

  void check_range(uint64_t offset, const Buffer& data) const {
    FEDPOOL_CHECK((offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) % kBlockBytes == 0,
                  "unaligned device operation: offset={} length={}", offset, data.size());
    FEDPOOL_CHECK(offset <= file_.size_bytes && data.size() <= file_.size_bytes - offset,
                  "offset={} length={} device_bytes={}", offset, data.size(), file_.size_bytes);
  }

  // A request that completes without a suspension leaves its coroutine frames in the processor's cache for the next.
  // A failure is left to the queued read, which reports it.
  bool try_read_from_memory(uint64_t offset, Buffer& data) {
    if (!file_.is_in_memory || immediate_read_bytes_ + data.size() > kMaxImmediateReadBytes) return false;
    check_range(offset, data);
    immediate_read_bytes_ += data.size();
    flush_.schedule();
    return pread(file_.descriptor.get(), data.data(), data.size(), offset) == std::ssize(data);
  }

  OperationPtr start_operation(OperationType type, uint64_t offset, Buffer data) {
    check_range(offset, data);
    OperationPtr operation = new Operation(loop_);
    operation->type = type;
    operation->offset = offset;
    operation->data = std::move(data);
    enqueue_operation(operation);
    return operation;
  }

  void enqueue_operation(OperationPtr operation) {
    queue_.push_back(std::move(operation));
    flush_.schedule();
  }

  void retry_operation(OperationPtr operation) {
    retries_.spawn([this, operation = std::move(operation)]() -> Task<> {
      co_await sleep_for(loop_, kRetryDelay);
      enqueue_operation(operation);
    });
  }

  OperationPtr dequeue_operation() {
    OperationPtr operation = std::move(queue_.front());
    queue_.pop_front();
    return operation;
  }

  void execute_blocking() {
    immediate_read_bytes_ = 0;
    while (!queue_.empty()) {
      OperationPtr operation = dequeue_operation();
      const ssize_t result = make_system_call(*operation);
      complete_operation(std::move(operation), result < 0 ? -errno : result);
    }
  }

  ssize_t make_system_call(Operation& operation) const {
    const int descriptor = file_.descriptor.get();
    const iovec vector{operation.data.data(), operation.data.size()};
    if (operation.type == OperationType::kSync) return fdatasync(descriptor);
    if (operation.type == OperationType::kRead)
      return pread(descriptor, vector.iov_base, vector.iov_len, operation.offset);
    return pwritev2(descriptor, &vector, 1, operation.offset, operation.write_flags);
  }

  void submit_to_ring() {
    while (!queue_.empty() && in_flight_count_ < kMaxOperationsInFlight && io_uring_sq_space_left(&ring_) > 0) {
      prepare_entry(*io_uring_get_sqe(&ring_), dequeue_operation());
      ++in_flight_count_;
    }
    const int result = io_uring_submit(&ring_);
    FEDPOOL_CHECK(result >= 0 || result == -EBUSY || is_transient_error(result), "io_uring_submit: {}",
                  std::strerror(-result));
    reap_completions();
  }

  void prepare_entry(io_uring_sqe& entry, OperationPtr operation) const {
    const int descriptor = file_.descriptor.get();
    Buffer& data = operation->data;
    if (operation->type == OperationType::kSync) {
      io_uring_prep_fsync(&entry, descriptor, IORING_FSYNC_DATASYNC);
    } else {
      const int opcode = operation->type == OperationType::kRead ? IORING_OP_READ : IORING_OP_WRITE;
      io_uring_prep_rw(opcode, &entry, descriptor, data.data(), data.size(), operation->offset);
      entry.rw_flags = operation->write_flags;
    }
    io_uring_sqe_set_data(&entry, operation.detach());
  }

  void reap_completions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; io_uring_cqe_seen(&ring_, entry)) {
      --in_flight_count_;
      complete_operation({static_cast<Operation*>(io_uring_cqe_get_data(entry)), /*add_ref=*/false}, entry->res);
    }
    loop_.get_polling_policy().set_device_busy(in_flight_count_ > 0);
    if (io_uring_sq_ready(&ring_) > 0 || (!queue_.empty() && in_flight_count_ < kMaxOperationsInFlight)) {
      flush_.schedule();
    }
  }

  // `result` is a byte count or a negated errno.
  void complete_operation(OperationPtr operation, ssize_t result) {
    const bool is_sync = operation->type == OperationType::kSync || operation->write_flags == RWF_DSYNC;
    // A sync also returns ENOMEM for a write-back that has failed with it, and a second sync would then succeed.
    const bool may_have_lost_writes = is_sync && result == -ENOMEM && !file_.is_in_memory;
    if (is_transient_error(result) && !may_have_lost_writes) return retry_operation(std::move(operation));
    if (result == 0 && !operation->data.empty()) result = -EIO;  // The file was truncated.
    if (result < 0) {
      static constexpr std::array kVerbs{"read", "write", "sync"};
      operation->status =
          absl::InternalError(fmt::format("cannot {} {} at offset {}: {}", kVerbs[static_cast<int>(operation->type)],
                                          file_.path, operation->offset, std::strerror(static_cast<int>(-result))));
    } else {
      operation->offset += result;
      operation->data.remove_prefix(result);
      if (!operation->data.empty()) return enqueue_operation(std::move(operation));
    }
    if (is_sync) {
      sync_status_.Update(operation->status);
      operation->status = sync_status_;
    }
    operation->completed.notify_one();
  }

  EventLoop& loop_;
  DeviceFile file_;
  std::deque<OperationPtr> queue_;
  BatchedFlush flush_;
  // The first failure of a sync. Linux reports it to only one caller, although it may lose the writes of all others.
  Status sync_status_;
  size_t immediate_read_bytes_ = 0;
  io_uring ring_{};
  unsigned in_flight_count_ = 0;
  std::optional<DescriptorWatch> ring_watch_;  // Set if ring_ is used.
  TaskScope retries_;
};

}  // namespace

std::unique_ptr<Device> create_file_device(EventLoop& loop, DeviceFile file) {
  return std::make_unique<FileDevice>(loop, std::move(file));
}

}  // namespace fedpool
