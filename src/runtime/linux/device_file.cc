#include "runtime/linux/device_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>

#include <filesystem>
#include <ranges>

#include "base/directory_sync.h"
#include "runtime/linux/acquire_with_retry.h"

namespace fedpool {
namespace {

using Allocation = FileDeviceOptions::Allocation;

// The functions that return bool set errno when they return false.

bool write_zeros(int descriptor, uint64_t size_bytes) {
  const Buffer zeros = Buffer::allocate_zeroed(4 * kMiB);
  for (uint64_t offset = 0; offset < size_bytes;) {
    const ssize_t byte_count = pwrite(descriptor, zeros.data(), std::min(zeros.size(), size_bytes - offset), offset);
    if (byte_count < 0) return false;
    offset += byte_count;
  }
  return true;
}

// Sets the size first, so that a crash never leaves a short file.
bool allocate_file(const DeviceFile& file, Allocation allocation) {
  const int descriptor = file.descriptor.get();
  if (ftruncate(descriptor, file.size_bytes) != 0) return false;
  if (allocation != Allocation::kSparse && fallocate(descriptor, 0, 0, file.size_bytes) != 0 && errno != EOPNOTSUPP) {
    return false;
  }
  if (allocation == Allocation::kZeroed && !write_zeros(descriptor, file.size_bytes)) return false;
  return fsync(descriptor) == 0 && sync_parent_directory(file.path);
}

Result<FileDescriptor> open_locked(const FileDeviceOptions& options, bool is_block_device) {
  // O_EXCL refuses a block device that is mounted or claimed by another program.
  const int creation_flag = options.size_bytes > 0 ? O_CREAT : 0;
  const int flags = O_RDWR | O_CLOEXEC | (is_block_device ? O_EXCL : creation_flag);
  FileDescriptor descriptor;
  const int busy_error = is_block_device ? EBUSY : EWOULDBLOCK;
  // The lock belongs to the descriptor that does the I/O, so it outlasts the writes in flight of a killed process.
  const int error = acquire_with_retry(busy_error, [&] {
    descriptor = FileDescriptor(open(options.path.c_str(), flags, 0600));
    if (!descriptor.is_open()) return -1;
    return is_block_device ? 0 : flock(descriptor.get(), LOCK_EX | LOCK_NB);
  });
  if (error == busy_error) return absl::FailedPreconditionError(options.path + " is in use by another process");
  if (error != 0) return absl::ErrnoToStatus(error, "cannot open " + options.path);
  return descriptor;
}

}  // namespace

uint64_t DeviceFile::find_data_end() const {
  const auto may_precede_data = [&](uint64_t block_index) {
    return lseek(descriptor.get(), block_index * kBlockBytes, SEEK_DATA) >= 0 || errno != ENXIO;
  };
  const auto block_indices = std::views::iota(uint64_t{0}, size_bytes / kBlockBytes);
  return (std::ranges::partition_point(block_indices, may_precede_data) - block_indices.begin()) * kBlockBytes;
}

Result<DeviceFile> open_device_file(const FileDeviceOptions& options) {
  std::error_code ignored_error;
  const std::filesystem::file_status status = std::filesystem::status(options.path, ignored_error);
  const bool is_block_device = is_block_file(status);
  if (exists(status) && !is_block_device && !is_regular_file(status)) {
    return absl::InvalidArgumentError(options.path + " is neither a regular file nor a block device");
  }
  Result<FileDescriptor> descriptor = open_locked(options, is_block_device);
  if (!descriptor.ok()) return descriptor.status();
  DeviceFile file{*std::move(descriptor), options.path, options.size_bytes / kBlockBytes * kBlockBytes};

  struct statfs file_system{};
  const off_t existing_bytes = lseek(file.descriptor.get(), 0, SEEK_END);
  if (existing_bytes < 0 || fstatfs(file.descriptor.get(), &file_system) != 0) {
    return absl::ErrnoToStatus(errno, "cannot determine the size of " + file.path);
  }
  file.is_in_memory = !is_block_device && file_system.f_type == TMPFS_MAGIC;
  // Both flags only save time: a file system without direct I/O is still durable through its page cache.
  const int direct_flag = file.is_in_memory ? 0 : O_DIRECT;
  if (fcntl(file.descriptor.get(), F_SETFL, direct_flag | O_NOATIME) != 0) {
    fcntl(file.descriptor.get(), F_SETFL, direct_flag);
  }

  if (is_block_device && options.size_bytes > 0) {
    if (file.size_bytes <= static_cast<uint64_t>(existing_bytes)) return file;
    return absl::InvalidArgumentError(
        fmt::format("{} holds {} bytes, but {} were requested", file.path, existing_bytes, file.size_bytes));
  }
  if (existing_bytes > 0 || options.size_bytes == 0) {
    file.size_bytes = existing_bytes / kBlockBytes * kBlockBytes;
  } else if (!allocate_file(file, options.allocation)) {
    const int error = errno;
    unlink(file.path.c_str());
    return absl::ErrnoToStatus(error, fmt::format("cannot allocate {} bytes for {}", file.size_bytes, file.path));
  }
  return file;
}

}  // namespace fedpool
