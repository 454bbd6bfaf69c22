#include "vhost/mapped_file.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/units.h"

namespace fedpool::vhost {
namespace {

// SIGBUS interrupts the thread of the access, so its handler never sees this list during a change.
thread_local IntrusiveList<MappedFile> mapped_files;
struct sigaction previous_action;

void handle_bus_error(int /*signal*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code > 0) {
    for (MappedFile& file : mapped_files) {
      if (file.replace_page(information->si_addr)) return;
    }
  }
  sigaction(SIGBUS, &previous_action, nullptr);
  raise(SIGBUS);
}

void install_signal_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

Result<std::unique_ptr<MappedFile>> MappedFile::create(int descriptor, FileRange range, GuestMemory& memory) {
  static std::once_flag installation;
  std::call_once(installation, install_signal_handler);
  struct stat attributes{};
  if (fstat(descriptor, &attributes) != 0) return absl::ErrnoToStatus(errno, "cannot inspect a memory file");
  const uint64_t file_bytes = S_ISREG(attributes.st_mode) ? attributes.st_size : 0;
  if (range.size_bytes == 0 || range.offset > file_bytes || range.size_bytes > file_bytes - range.offset) {
    return absl::InvalidArgumentError(fmt::format("offset={} size_bytes={} is empty or outside a file of {} bytes",
                                                  range.offset, range.size_bytes, file_bytes));
  }
  // On hugetlbfs, the block size is that of a page.
  const size_t page_bytes = round_up(std::max<uint64_t>(attributes.st_blksize, 1), getpagesize());
  const size_t skipped_bytes = range.offset % page_bytes;
  const size_t length = round_up(skipped_bytes + range.size_bytes, page_bytes);
  void* const address = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor,
                             static_cast<off_t>(range.offset - skipped_bytes));
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, "cannot map a memory file");
  madvise(address, length, MADV_DONTDUMP);
  const std::span mapping(static_cast<uint8_t*>(address), length);
  return std::make_unique<MappedFile>(mapping, mapping.subspan(skipped_bytes, range.size_bytes), page_bytes, memory);
}

MappedFile::MappedFile(std::span<uint8_t> mapping, std::span<uint8_t> bytes, size_t page_bytes, GuestMemory& memory)
    : mapping_(mapping), bytes_(bytes), page_bytes_(page_bytes), memory_(memory) {
  mapped_files.push_back(*this);
}

MappedFile::~MappedFile() { munmap(mapping_.data(), mapping_.size()); }

bool MappedFile::replace_page(const void* address) {
  const size_t offset = reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(mapping_.data());
  if (offset >= mapping_.size()) return false;
  memory_.mark_damaged();
  return mmap(&mapping_[offset - offset % page_bytes_], page_bytes_, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

}  // namespace fedpool::vhost
