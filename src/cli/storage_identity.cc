#include "cli/storage_identity.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "cli/files.h"

namespace fedpool::cli {
namespace {

// Returns the WWID, UUID or serial number of a block device, or of the disk that has it as a partition.
std::string read_hardware_id(const std::filesystem::path& sysfs_directory, uint32_t major, uint32_t minor) {
  for (const char* name : {"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial"}) {
    for (const char* directory : {".", ".."}) {
      std::string text =
          read_small_file(sysfs_directory / fmt::format("{}:{}", major, minor) / directory / name).value_or("");
      absl::StripAsciiWhitespace(&text);
      if (!text.empty()) return text;
    }
  }
  return "";
}

}  // namespace

uint32_t compute_storage_checksum(const std::filesystem::path& device_path,
                                  const std::filesystem::path& sysfs_directory) {
  struct statx status{};
  if (statx(AT_FDCWD, device_path.c_str(), 0, STATX_TYPE | STATX_BTIME, &status) != 0) return 0;
  std::string identity;
  if (S_ISBLK(status.stx_mode)) {
    identity = read_hardware_id(sysfs_directory, status.stx_rdev_major, status.stx_rdev_minor);
  } else {
    // A file that is restored into its directory stays on its host. A container may recreate the directory of a file
    // that is mounted into it.
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
        statx(AT_FDCWD, device_path.parent_path().c_str(), 0, STATX_BTIME, &status) != 0) {
      return 0;
    }
    identity = read_hardware_id(sysfs_directory, status.stx_dev_major, status.stx_dev_minor);
    if ((status.stx_mask & STATX_BTIME) != 0) {
      identity += fmt::format(" {}.{}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
    }
  }
  return identity.empty() ? 0 : std::max(1U, compute_crc32c(to_bytes(identity)));
}

}  // namespace fedpool::cli
