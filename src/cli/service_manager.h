#pragma once

#include <string>

namespace fedpool::cli {

// Sends `state`, such as "READY=1", by the protocol of sd_notify(3). Does nothing without $NOTIFY_SOCKET.
void notify_service_manager(const std::string& state);

}  // namespace fedpool::cli
