#include "cli/host_record_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "base/directory_sync.h"
#include "base/file_descriptor.h"
#include "runtime/linux/acquire_with_retry.h"
#include "runtime/linux/blocking_call.h"
#include "runtime/linux/group_sync.h"
#include "runtime/linux/shared_memory.h"
#include "server/host_record.h"

namespace fedpool::cli {
namespace {

using server::kHostRecordBytes;

constexpr const char* kSharedRecordFileName = "records";
// A region of the shared file has a block that starts with the name of the server's file, and the slots of the record.
constexpr uint64_t kRegionBytes = kBlockBytes + kHostRecordBytes;

// The node of a block device is on a tmpfs, but its contents are not.
bool is_volatile(const std::filesystem::path& path) {
  struct statfs file_system{};
  std::error_code error;
  return !is_block_file(path, error) && statfs(path.c_str(), &file_system) == 0 &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC ||
          file_system.f_type == OVERLAYFS_SUPER_MAGIC);
}

struct OpenFile {
  std::filesystem::path path;
  FileDescriptor descriptor{-1};

  Status open_file() {
    descriptor = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    return descriptor.is_open() ? absl::OkStatus() : make_error("open");
  }

  // Whether the file belongs to the effective user.
  [[nodiscard]] bool is_owned() const {
    struct stat attributes{};
    return fstat(descriptor.get(), &attributes) == 0 && attributes.st_uid == geteuid();
  }

  // Returns zeros beyond the end of the file.
  [[nodiscard]] Result<std::vector<uint8_t>> read_bytes(uint64_t offset, size_t length) const {
    std::vector<uint8_t> bytes(length);
    for (size_t read_length = 0; read_length < length;) {
      const ssize_t count = pread(descriptor.get(), &bytes[read_length], length - read_length, offset + read_length);
      if (count < 0) return make_error("read");
      if (count == 0) break;
      read_length += count;
    }
    return bytes;
  }

  [[nodiscard]] Status write_bytes(uint64_t offset, ByteSpan bytes) const {
    errno = EIO;  // For a short transfer.
    const bool is_written = pwrite(descriptor.get(), bytes.data(), bytes.size(), offset) == std::ssize(bytes);
    return is_written ? absl::OkStatus() : make_error("write");
  }

  // The writes then need no space, also if the file system has become full.
  [[nodiscard]] Status allocate_bytes(uint64_t offset, size_t length) const {
    errno = posix_fallocate(descriptor.get(), offset, length);
    return errno == 0 && sync_parent_directory(path) ? absl::OkStatus() : make_error("allocate");
  }

  [[nodiscard]] Status sync_file() const {
    return fdatasync(descriptor.get()) == 0 ? absl::OkStatus() : make_error("sync");
  }

  [[nodiscard]] Status make_error(std::string_view verb) const {
    const int error_number = errno;
    return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", verb, path.string()));
  }
};

// The lock ends with the descriptor.
int lock_region(const OpenFile& file, uint64_t offset, int16_t lock_type = F_WRLCK) {
  const struct flock range{
      .l_type = lock_type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
  return fcntl(file.descriptor.get(), F_OFD_SETLK, &range);
}

// Locks the region of the shared file that starts with `owner`, or else a free one, and returns its offset.
Result<uint64_t> acquire_region(const OpenFile& file, const std::vector<uint8_t>& owner) {
  struct stat attributes{};
  if (fstat(file.descriptor.get(), &attributes) != 0) return file.make_error("read");
  const std::vector<uint8_t> no_owner(owner.size());
  uint64_t offset = 0;
  for (; std::cmp_less(offset, attributes.st_size); offset += kRegionBytes) {
    const Result<std::vector<uint8_t>> stored_owner = file.read_bytes(offset, owner.size());
    FEDPOOL_RETURN_IF_ERROR(stored_owner.status());
    if (*stored_owner != owner) continue;
    if (acquire_with_retry(EAGAIN, [&] { return lock_region(file, offset); }) != 0) return file.make_error("lock");
    return offset;
  }
  for (;; offset += kRegionBytes) {
    if (lock_region(file, offset) != 0) {
      if (errno == EAGAIN) continue;
      return file.make_error("lock");
    }
    // Another process may have allocated the region and exited since the fstat.
    const Result<std::vector<uint8_t>> stored_owner = file.read_bytes(offset, owner.size());
    FEDPOOL_RETURN_IF_ERROR(stored_owner.status());
    if (*stored_owner == no_owner) break;
    if (lock_region(file, offset, F_UNLCK) != 0) return file.make_error("unlock");
  }
  FEDPOOL_RETURN_IF_ERROR(file.allocate_bytes(offset, kRegionBytes));
  FEDPOOL_RETURN_IF_ERROR(file.write_bytes(offset, owner));
  return offset;
}

// Returns what replaces `record` in the server's file once the shared file has it. Version 0.5.0 reads it as a record
// that every disk is behind. That is true, because it can open only a copy from before the conversion to format 6.
std::string make_forwarding_record(const std::string& record) {
  proto::HostRecord original;
  proto::HostRecord forwarding;
  if (original.ParseFromString(record)) forwarding.set_record_id(original.record_id());
  forwarding.set_position(std::numeric_limits<uint64_t>::max());
  return forwarding.SerializeAsString();
}

// Shared with the thread of an operation, which may outlive the device. Its methods block.
class RecordStorage {
 public:
  RecordStorage(const std::filesystem::path& directory, std::filesystem::path device_path, ServerId server_id)
      : device_path_(std::move(device_path)),
        server_file_{directory / fmt::format("{:016x}", to_number(server_id))},
        shared_file_{directory / kSharedRecordFileName} {}

  // Needs neither free space nor a sync if the record exists.
  Result<std::vector<uint8_t>> read_bytes(uint64_t offset, size_t length) {
    if (!server_file_.descriptor.is_open()) FEDPOOL_RETURN_IF_ERROR(open_files());
    return file_->read_bytes(slots_offset_ + offset, length);
  }

  Status write_bytes(uint64_t offset, ByteSpan bytes) {
    FEDPOOL_RETURN_IF_ERROR(file_->write_bytes(slots_offset_ + offset, bytes));
    return sync_slots();
  }

  // Moves the record to the shared file, if possible. Call it once, before the first write.
  Status prepare_writes() {
    FEDPOOL_RETURN_IF_ERROR(server_file_.allocate_bytes(0, kHostRecordBytes));
    if (is_forwarded()) {
      FEDPOOL_RETURN_IF_ERROR(sync_slots());
    } else if (!try_copy_record()) {
      select_slots(server_file_, 0);
      return sync_slots();
    }
    return store_forwarding_records();
  }

 private:
  Status sync_slots() {
    FEDPOOL_RETURN_IF_ERROR(group_sync_->wait_for_sync(group_sync_->get_next_sync_number()));
    // A sync succeeds without the pages whose writeback has failed earlier. Linux reports that failure once to each
    // descriptor, also in this call, which starts no I/O.
    return sync_file_range(file_->descriptor.get(), slots_offset_, kHostRecordBytes, SYNC_FILE_RANGE_WAIT_BEFORE) == 0
               ? absl::OkStatus()
               : file_->make_error("write");
  }

  Status open_files() {
    FEDPOOL_RETURN_IF_ERROR(open_server_file());
    Result<std::vector<uint8_t>> slots = server_file_.read_bytes(0, kHostRecordBytes);
    FEDPOOL_RETURN_IF_ERROR(slots.status());
    server_slots_ = *std::move(slots);
    if (!is_forwarded()) return absl::OkStatus();
    FEDPOOL_RETURN_IF_ERROR(shared_file_.open_file());
    return select_region();
  }

  [[nodiscard]] bool is_forwarded() const {
    const std::string record = server::decode_latest_slot(server_slots_).record;
    return record == make_forwarding_record(record);
  }

  // A run as root must not put the record where the owner of the server's file cannot read it. The copy also erases the
  // record in the shared file if the operator has deleted the server's file.
  bool try_copy_record() {
    return server_file_.is_owned() && shared_file_.open_file().ok() && shared_file_.is_owned() &&
           select_region().ok() && write_bytes(0, server_slots_).ok();
  }

  Status select_region() {
    const std::string owner = server_file_.path.filename();
    const Result<uint64_t> region_offset = acquire_region(shared_file_, {owner.begin(), owner.end()});
    if (region_offset.ok()) select_slots(shared_file_, *region_offset + kBlockBytes);
    return region_offset.status();
  }

  void select_slots(const OpenFile& file, uint64_t offset) {
    file_ = &file;
    slots_offset_ = offset;
    // Without shared memory, this process is a group by itself.
    group_sync_.emplace(map_file_memory(file.descriptor.get()).value_or(std::make_shared<HostMemory>()),
                        [&file] { return file.sync_file(); });
  }

  Status open_server_file() {
    const std::filesystem::path directory = server_file_.path.parent_path();
    std::error_code error;
    if (create_directories(directory, error) && !sync_parent_directory(directory)) {
      return server_file_.make_error("create");
    }
    if (error) return absl::ErrnoToStatus(error.value(), "cannot create --host-record-dir " + directory.string());
    if (is_volatile(directory) && !is_volatile(device_path_)) {
      return absl::FailedPreconditionError(
          fmt::format("--host-record-dir {} is on tmpfs, ramfs or overlayfs", directory.string()));
    }
    FEDPOOL_RETURN_IF_ERROR(server_file_.open_file());
    if (acquire_with_retry(EWOULDBLOCK, [&] { return flock(server_file_.descriptor.get(), LOCK_EX | LOCK_NB); }) != 0) {
      return server_file_.make_error("lock");
    }
    return absl::OkStatus();
  }

  // Fills both slots, the older one first, so that later damage uncovers neither an outdated record nor none.
  [[nodiscard]] Status store_forwarding_records() const {
    const server::HostRecordSlot latest = server::decode_latest_slot(server_slots_);
    server::HostRecordSlot forwarding{latest.sequence, make_forwarding_record(latest.record)};
    for (int count = is_forwarded() ? 1 : 0; count < 2; ++count) {
      // The other slot may be only in the cache, also after a killed process.
      if (latest.sequence != 0) FEDPOOL_RETURN_IF_ERROR(server_file_.sync_file());
      ++forwarding.sequence;
      FEDPOOL_RETURN_IF_ERROR(server_file_.write_bytes(forwarding.get_offset(), server::encode_slot(forwarding)));
    }
    return server_file_.sync_file();
  }

  std::filesystem::path device_path_;
  OpenFile server_file_;
  OpenFile shared_file_;
  const OpenFile* file_ = &server_file_;  // The one with the record.
  uint64_t slots_offset_ = 0;
  std::vector<uint8_t> server_slots_;  // The contents of server_file_ at the start.
  std::optional<GroupSync> group_sync_;
};

// A Buffer belongs to one thread, so the operations copy their bytes.
class HostRecordFile final : public Device {
 public:
  HostRecordFile(LinuxRuntime& runtime, std::shared_ptr<RecordStorage> storage)
      : thread_(runtime), storage_(std::move(storage)) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return kHostRecordBytes; }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    const auto bytes = std::make_shared<Result<std::vector<uint8_t>>>();
    Task<Status> operation = thread_.run_function([storage = storage_, offset, length, bytes] {
      *bytes = storage->read_bytes(offset, length);
      return bytes->status();
    });
    FEDPOOL_CO_RETURN_IF_ERROR(co_await operation);
    co_return Buffer::copy_from(**bytes);
  }

  // Every write is durable on completion.
  Task<Status> write(uint64_t offset, Buffer data, Durability /*durability*/) override {
    return thread_.run_function([storage = storage_, offset, bytes = std::vector(data.begin(), data.end())] {
      return storage->write_bytes(offset, bytes);
    });
  }

  // Called once, between the first read and the first write.
  Task<Status> sync() override {
    return thread_.run_function([storage = storage_] { return storage->prepare_writes(); });
  }

 private:
  BlockingThread thread_;
  std::shared_ptr<RecordStorage> storage_;
};

}  // namespace

std::shared_ptr<Device> make_host_record_file(LinuxRuntime& runtime, const std::filesystem::path& directory,
                                              const std::filesystem::path& device_path, ServerId server_id) {
  return std::make_shared<HostRecordFile>(runtime, std::make_shared<RecordStorage>(directory, device_path, server_id));
}

}  // namespace fedpool::cli
