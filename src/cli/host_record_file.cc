#include "cli/host_record_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>

#include "base/directory_sync.h"
#include "base/file_descriptor.h"
#include "runtime/linux/acquire_with_retry.h"
#include "runtime/linux/blocking_call.h"
#include "server/host_record.h"

namespace fedpool::cli {
namespace {

using server::kHostRecordBytes;

// The node of a block device is on a tmpfs, but its contents are not.
bool is_volatile(const std::filesystem::path& path) {
  struct statfs file_system{};
  std::error_code error;
  return !is_block_file(path, error) && statfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC ||
          file_system.f_type == OVERLAYFS_SUPER_MAGIC);
}

// Shared with the thread of an operation, which may outlive the device. Its methods block.
struct RecordFile {
  std::filesystem::path path;
  std::filesystem::path device_path;
  FileDescriptor descriptor{-1};

  Status open_file() {
    const std::filesystem::path directory = path.parent_path();
    std::error_code error;
    if (create_directories(directory, error) && !sync_parent_directory(directory)) return make_error("create");
    if (error) return absl::ErrnoToStatus(error.value(), "cannot create --host-record-dir " + directory.string());
    if (is_volatile(directory) && !is_volatile(device_path)) {
      return absl::FailedPreconditionError(
          fmt::format("--host-record-dir {} is on tmpfs, ramfs or overlayfs", directory.string()));
    }
    descriptor = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!descriptor.is_open()) return make_error("open");
    if (acquire_with_retry(EWOULDBLOCK, [&] { return flock(descriptor.get(), LOCK_EX | LOCK_NB); }) != 0) {
      return make_error("lock");
    }
    // The writes then need no space, also if the file system has become full.
    errno = posix_fallocate(descriptor.get(), 0, kHostRecordBytes);
    return errno == 0 && sync_parent_directory(path) ? absl::OkStatus() : make_error("allocate");
  }

  Status read_bytes(uint64_t offset, std::span<uint8_t> bytes) {
    if (!descriptor.is_open()) FEDPOOL_RETURN_IF_ERROR(open_file());
    errno = EIO;  // For a short transfer.
    const bool is_read = pread(descriptor.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes);
    return is_read ? absl::OkStatus() : make_error("read");
  }

  [[nodiscard]] Status write_bytes(uint64_t offset, ByteSpan bytes) const {
    errno = EIO;  // For a short transfer.
    const bool is_written = pwrite(descriptor.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes);
    return is_written ? sync_file() : make_error("write");
  }

  [[nodiscard]] Status sync_file() const {
    return fdatasync(descriptor.get()) == 0 ? absl::OkStatus() : make_error("sync");
  }

  [[nodiscard]] Status make_error(std::string_view verb) const {
    const int error_number = errno;
    return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", verb, path.string()));
  }
};

// A Buffer belongs to one thread, so the operations copy their bytes.
class HostRecordFile final : public Device {
 public:
  HostRecordFile(LinuxRuntime& runtime, RecordFile file)
      : runtime_(runtime), file_(std::make_shared<RecordFile>(std::move(file))) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return kHostRecordBytes; }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    const auto bytes = std::make_shared<std::vector<uint8_t>>(length);
    Task<Status> operation =
        run_on_thread(runtime_, [file = file_, offset, bytes] { return file->read_bytes(offset, *bytes); });
    FEDPOOL_CO_RETURN_IF_ERROR(co_await operation);
    co_return Buffer::copy_from(*bytes);
  }

  // Every write is durable on completion.
  Task<Status> write(uint64_t offset, Buffer data, Durability /*durability*/) override {
    return run_on_thread(runtime_, [file = file_, offset, bytes = std::vector(data.begin(), data.end())] {
      return file->write_bytes(offset, bytes);
    });
  }

  Task<Status> sync() override {
    return run_on_thread(runtime_, [file = file_] { return file->sync_file(); });
  }

 private:
  LinuxRuntime& runtime_;
  std::shared_ptr<RecordFile> file_;
};

}  // namespace

std::shared_ptr<Device> make_host_record_file(LinuxRuntime& runtime, const std::filesystem::path& directory,
                                              const std::filesystem::path& device_path, ServerId server_id) {
  return std::make_shared<HostRecordFile>(
      runtime, RecordFile{directory / fmt::format("{:016x}", to_number(server_id)), device_path});
}

}  // namespace fedpool::cli
