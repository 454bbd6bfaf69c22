#pragma once

#include "base/test_hooks.h"

namespace fedpool::simulation {

// While it exists, every process has the periods of a fleet of 1,000 servers.
struct LargeFleetMode {
  LargeFleetMode() { test_hooks::get_switches().at("large_fleet") = true; }
  LargeFleetMode(const LargeFleetMode&) = delete;
  LargeFleetMode& operator=(const LargeFleetMode&) = delete;
  ~LargeFleetMode() { test_hooks::get_switches().at("large_fleet") = false; }
};

}  // namespace fedpool::simulation
