#include "base/stop_point.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

namespace fedpool {

void check_stop_point([[maybe_unused]] std::string_view name) {
#ifdef FEDPOOL_TEST_HOOKS
  static const char* const directory = std::getenv("STOP_POINT_DIRECTORY");
  if (directory == nullptr) return;
  const std::string path = fmt::format("{}/{}", directory, name);
  if (std::rename(path.c_str(), fmt::format("{}.{}", path, getpid()).c_str()) == 0) std::raise(SIGSTOP);
#endif
}

}  // namespace fedpool
