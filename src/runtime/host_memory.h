#pragma once

#include <array>
#include <cstdint>
#include <memory>

namespace fedpool {

// One page of a host's memory. It starts as zeros and survives the end of a process, but not a reboot, and no copy
// of a disk contains it.
using HostMemory = std::array<uint64_t, 512>;
using HostMemoryPtr = std::shared_ptr<HostMemory>;

}  // namespace fedpool
