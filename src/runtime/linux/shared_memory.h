#pragma once

#include "base/status.h"
#include "runtime/host_memory.h"

namespace fedpool {

// Maps and locks the POSIX shared memory object of this boot, user and `key`, and creates it if it is absent.
Result<HostMemoryPtr> map_shared_memory(uint64_t key);
// As map_shared_memory(), but without a lock, and with one object for each user and network namespace.
Result<HostMemoryPtr> map_network_namespace_memory();
// As map_shared_memory(), but without a lock, and with one object for each user and open file.
Result<HostMemoryPtr> map_file_memory(int descriptor);

}  // namespace fedpool
