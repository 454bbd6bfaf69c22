#pragma once

#include <cstdint>

namespace fedpool::simulation {

// Returns the bytes that operator new has allocated so far, plus 64 for each call. Unlike CPU time, this measure of
// work is the same in each run.
uint64_t get_allocation_cost();

}  // namespace fedpool::simulation
