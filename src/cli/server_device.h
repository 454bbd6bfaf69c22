#pragma once

#include <filesystem>

#include "cli/command.h"
#include "runtime/linux_runtime.h"

namespace fedpool::cli {

// Returns --iops, --bandwidth, --latency and --allocation. The arguments describe their defaults.
std::vector<Parameter> make_device_parameters(const std::string& profile_default,
                                              const std::string& allocation_default);

// Fails with a usage error if --capacity is present and outside the limits of the store.
Status validate_device_capacity(const Arguments& arguments);

// Returns --device, or else the data file in --data-dir.
std::filesystem::path get_device_path(const Arguments& arguments);

// Opens that device. A data file is created with the size --capacity if it is absent.
// A device with foreign data is refused before any write.
Result<std::unique_ptr<Device>> open_server_device(LinuxRuntime& runtime, const Arguments& arguments);

// Opens --log-device, or returns null without it. A device with foreign data is refused before any write.
Result<std::unique_ptr<Device>> open_log_device(LinuxRuntime& runtime, const Arguments& arguments);

// Returns --iops, --bandwidth and --latency. Absent values come from a measurement, which runs once, while the device
// holds no tenant data, and is saved in --data-dir with the identity of the device.
Task<Result<DeviceProfile>> resolve_device_profile(Runtime& runtime, Device& device, Device* log_device,
                                                   const Arguments& arguments);

}  // namespace fedpool::cli
