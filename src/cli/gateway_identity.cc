#include "cli/gateway_identity.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <csignal>

#include "base/checksum.h"
#include "base/directory_sync.h"
#include "cli/files.h"

namespace fedpool::cli {

// Gateways that share a name and a directory each take the first file that is not locked.
Result<GatewayIdentity> load_gateway_identity(const std::filesystem::path& state_directory, const std::string& name) {
  FEDPOOL_RETURN_IF_ERROR(make_directory(state_directory));
  for (size_t index = 0;; ++index) {
    const std::string path = state_directory / fmt::format("identity-{}-{}", name, index);
    FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file.is_open() || flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno == EWOULDBLOCK) continue;
      return absl::ErrnoToStatus(errno, "cannot lock " + path);
    }
    uint64_t id = 0;
    constexpr ssize_t kIdBytes = sizeof(id);
    if (pread(file.get(), &id, kIdBytes, 0) < 0) return absl::ErrnoToStatus(errno, "cannot read " + path);
    if (id == 0) {
      if (getrandom(&id, kIdBytes, 0) != kIdBytes || pwrite(file.get(), &id, kIdBytes, 0) != kIdBytes ||
          fsync(file.get()) != 0 || !sync_parent_directory(path)) {
        return absl::ErrnoToStatus(errno, "cannot write " + path);
      }
    }
    // Hosts that are installed from one image can have the same file.
    id ^= compute_crc32c(to_bytes(read_small_file("/etc/machine-id").value_or("")));
    return GatewayIdentity{id, std::move(file)};
  }
}

Result<std::shared_ptr<nbd::ShortNameTable>> load_short_names(const GatewayIdentity& identity) {
  using Entry = nbd::ShortNameTable::Entry;
  constexpr size_t kEntryCount = 32768;
  constexpr size_t kFileBytes = (1 + kEntryCount) * sizeof(Entry);
  if (const int error_number = posix_fallocate(identity.lock.get(), 0, kFileBytes); error_number != 0)
    return absl::ErrnoToStatus(error_number, "cannot extend the gateway's identity file");
  void* const mapping = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, identity.lock.get(), 0);
  if (mapping == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map the gateway's identity file");
  const std::span entries(static_cast<Entry*>(mapping) + 1, kEntryCount);
  for (Entry& entry : entries) {
    if (entry.process_id > 0 && kill(static_cast<pid_t>(entry.process_id), 0) != 0 && errno == ESRCH) entry = {};
  }
  return std::shared_ptr<nbd::ShortNameTable>(new nbd::ShortNameTable(entries), [mapping](nbd::ShortNameTable* table) {
    delete table;
    munmap(mapping, kFileBytes);
  });
}

}  // namespace fedpool::cli
