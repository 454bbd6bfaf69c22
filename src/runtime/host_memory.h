#pragma once

#include <array>
#include <cstdint>
#include <memory>

namespace fedpool {

// A few words of a host's memory. They start as zeros and survive the end of a process, but not a reboot, and no copy
// of a disk contains them.
using HostMemory = std::array<uint64_t, 8>;
using HostMemoryPtr = std::shared_ptr<HostMemory>;

}  // namespace fedpool
