#pragma once

#include <cstdint>
#include <filesystem>

namespace fedpool::cli {

// Returns a checksum of the properties of the data file or block device at `device_path` that a reboot, a rename and a
// new device number keep, but that a copy on another host lacks. Returns 0 if the system reports none.
[[nodiscard]] uint32_t compute_storage_checksum(const std::filesystem::path& device_path,
                                                const std::filesystem::path& sysfs_directory = "/sys/dev/block");

}  // namespace fedpool::cli
