#pragma once

#include "base/file_descriptor.h"
#include "runtime/linux_runtime.h"

namespace fedpool {

// An open, exclusively locked file or block device.
struct DeviceFile {
  FileDescriptor descriptor;
  std::string path;
  uint64_t size_bytes = 0;
  bool is_in_memory = false;  // On tmpfs.

  // Returns an offset from which the rest of the file is a hole or has never been written; size_bytes if unknown.
  [[nodiscard]] uint64_t find_data_end() const;
};

// Removes a new file again if its space cannot be allocated.
Result<DeviceFile> open_device_file(const FileDeviceOptions& options);

}  // namespace fedpool
