#pragma once

#include <filesystem>
#include <memory>

#include "base/ids.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

inline constexpr const char* kDefaultHostRecordDirectory = "/var/lib/fedpool-host";

// Returns the host record of the disk at `device_path`. It is a region of a file that the servers with this `directory`
// share and sync together; see docs/internals/formats.md. The caller reads once, syncs once, and then only writes. The
// read locks the record, and fails if a reboot or a new container would erase it but not that disk. Operations run on
// another thread, so a stalled system disk blocks neither the event loop nor the exit. One operation may run at a time.
std::shared_ptr<Device> make_host_record_file(LinuxRuntime& runtime, const std::filesystem::path& directory,
                                              const std::filesystem::path& device_path, ServerId server_id);

}  // namespace fedpool::cli
