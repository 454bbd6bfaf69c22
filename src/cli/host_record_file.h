#pragma once

#include <filesystem>
#include <memory>

#include "base/ids.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

inline constexpr const char* kDefaultHostRecordDirectory = "/var/lib/fedpool-host";

// Returns the file in `directory` with the host record of the disk at `device_path`. The first read creates and locks
// it, and fails if a reboot or a new container would erase the file but not that disk. Each operation runs on a thread
// of its own, so a stalled system disk blocks neither the event loop nor the exit. One operation may run at a time.
std::shared_ptr<Device> make_host_record_file(LinuxRuntime& runtime, const std::filesystem::path& directory,
                                              const std::filesystem::path& device_path, ServerId server_id);

}  // namespace fedpool::cli
