#include "runtime/linux/host_load.h"

#include <unistd.h>

#include <fstream>

namespace fedpool {

double read_host_load() {
  static const auto processor_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  double average = 0;
  int runnable_thread_count = 0;
  std::ifstream("/proc/loadavg") >> average >> average >> average >> runnable_thread_count;
  return runnable_thread_count / processor_count;
}

}  // namespace fedpool
