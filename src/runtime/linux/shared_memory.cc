#include "runtime/linux/shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>

#include "base/file_descriptor.h"

namespace fedpool {
namespace {

Result<HostMemoryPtr> map_object(std::string_view label, bool is_exclusive) {
  // With the boot identifier in the name, an object that a backup restores after a reboot is ignored.
  std::string boot_id;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id)) {
    return absl::UnavailableError("cannot read /proc/sys/kernel/random/boot_id");
  }
  const std::string name = fmt::format("/fedpool-{}-{}", label, boot_id);
  const auto make_error = [&](int error_number) { return absl::ErrnoToStatus(error_number, "/dev/shm" + name); };
  const auto file = std::make_shared<FileDescriptor>(shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR));
  struct stat attributes{};
  if (!file->is_open() || fstat(file->get(), &attributes) != 0) return make_error(errno);
  if (attributes.st_uid != geteuid()) return make_error(EPERM);
  if (is_exclusive && flock(file->get(), LOCK_EX | LOCK_NB) != 0) return make_error(errno);
  // A store to an unallocated page of a full file system would raise SIGBUS.
  if (const int error = posix_fallocate(file->get(), 0, sizeof(HostMemory)); error != 0) return make_error(error);
  void* address = mmap(nullptr, sizeof(HostMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file->get(), 0);
  if (address == MAP_FAILED) return make_error(errno);
  return HostMemoryPtr(static_cast<HostMemory*>(address),
                       [file](HostMemory* memory) { munmap(memory, sizeof(HostMemory)); });
}

}  // namespace

Result<HostMemoryPtr> map_shared_memory(uint64_t key) {
  return map_object(fmt::format("{:016x}", key), /*is_exclusive=*/true);
}

Result<HostMemoryPtr> map_network_namespace_memory() {
  constexpr const char* kPath = "/proc/self/ns/net";
  struct stat attributes{};
  if (stat(kPath, &attributes) != 0) return absl::ErrnoToStatus(errno, kPath);
  return map_object(fmt::format("link-{}-{}", geteuid(), attributes.st_ino), /*is_exclusive=*/false);
}

Result<HostMemoryPtr> map_file_memory(int descriptor) {
  struct stat attributes{};
  if (fstat(descriptor, &attributes) != 0) return absl::ErrnoToStatus(errno, "fstat");
  return map_object(fmt::format("file-{}-{}-{}", geteuid(), attributes.st_dev, attributes.st_ino),
                    /*is_exclusive=*/false);
}

}  // namespace fedpool
