#pragma once

#include "base/units.h"
#include "simulation/seeded/scenario.h"

namespace fedpool::simulation {

struct SeedResult {
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
};

// Runs the scenario of `seed` with all checks. Aborts the process on a violation.
SeedResult run_seed(uint64_t seed, Focus focus);

}  // namespace fedpool::simulation
