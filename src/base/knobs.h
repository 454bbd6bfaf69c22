#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace fedpool {

// Experiment only: values that bench/experiment.py changes in a running cluster.
inline int get_knob(char name) {
  static const volatile int* const values = []() -> const volatile int* {
    static int zeros[128];
    const char* path = getenv("KNOBS");
    return path == nullptr ? zeros : static_cast<int*>(mmap(nullptr, 512, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return values[static_cast<int>(name)];
}

}  // namespace fedpool
