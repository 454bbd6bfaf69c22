#pragma once

#include <memory>
#include <utility>

#include "runtime/network.h"
#include "runtime/scheduler.h"

namespace fedpool {

// Returns the two ends of an in-process connection. Bytes count as pending writes until the other end has read them.
std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> create_stream_pair(Scheduler& scheduler);

}  // namespace fedpool
