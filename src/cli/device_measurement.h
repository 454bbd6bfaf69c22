#pragma once

#include "runtime/device.h"
#include "runtime/runtime.h"

namespace fedpool::cli {

// Measures reads and durable writes for about three seconds, and returns the worse of the two with a safety margin.
// Rewrites a sample of the device with its present contents, so nothing else may use the device meanwhile.
Task<Result<DeviceProfile>> measure_device(Runtime& runtime, Device& device);

}  // namespace fedpool::cli
