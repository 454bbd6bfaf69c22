#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/units.h"
#include "simulation/seeded/scenario.h"

namespace fedpool::simulation {

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  // The seeds that one child process runs. A batch saves the page faults of a new process, but the limit on CPU time
  // and a report of LeakSanitizer then apply to all its seeds together.
  uint64_t batch_size = 1;
  // Each seed that is a multiple of this runs twice, and fails if the two traces differ.
  uint64_t replay_interval = 32;
  Focus focus = Focus::kNone;
};

struct RunTotals {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t replay_count = 0;
  uint64_t event_count = 0;
  uint64_t trace_hash = 0;  // Independent of the order in which the seeds ran.
  double simulated_seconds = 0;
  double cpu_seconds = 0;
  // Of the seeds that passed.
  std::map<std::string, uint64_t> coverage_counts;
};

// Receives the standard error of a failed seed, and returns whether to start further seeds.
using FailureHandler = std::function<bool(uint64_t seed, std::string_view output)>;

// Runs the seeds in child processes, so that a failed check, a crash or an endless loop fails only one seed.
RunTotals run_seeds(const RunnerOptions& options, const FailureHandler& handle_failure);

}  // namespace fedpool::simulation
