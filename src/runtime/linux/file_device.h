#pragma once

#include "runtime/linux/device_file.h"
#include "runtime/linux/event_loop.h"

namespace fedpool {

// Returns a device that submits the operations of each loop iteration to io_uring together. On tmpfs, where io_uring
// would hand every copy to a worker thread, and where io_uring is disabled, it makes blocking system calls instead.
// Its destructor waits for the operations that the kernel has started.
std::unique_ptr<Device> create_file_device(EventLoop& loop, DeviceFile file);

}  // namespace fedpool
