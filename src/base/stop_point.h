#pragma once

#include <string_view>

namespace fedpool {

// Lets a test hold a real process at one step. If the directory $STOP_POINT_DIRECTORY has a file `name`, one process
// renames it to `name`.PID and sends itself SIGSTOP. Does nothing in a release build.
void check_stop_point(std::string_view name);

}  // namespace fedpool
