#pragma once

// Each scenario starts and ends with all pools settled, and aborts the process if they do not settle.

#include "measurements.h"

namespace fedpool::scale {

// Starts the servers, creates the pools, and measures the idle fleet from 10 to 40 s later. With a longer `idle_delay`,
// it also measures until then, and for the next 30 s.
void run_setup(Fleet& fleet, Duration idle_delay, Report& report);

// Cuts the power of the last rack for good.
void run_rack_failure(Fleet& fleet, Report& report);

// Drains servers that hold 2 TB of the largest pool, and pauses its manager for a minute when half of it is copied.
void run_manager_pause(Fleet& fleet, Report& report);

// Applies 30 events an hour: restarts, pauses, permanent failures, drains, and a replacement for each of the last two.
// Only admin::RemovalPolicy acts as the operator. Prints the memory and metadata of a server every two hours.
void run_churn(Fleet& fleet, Duration duration, uint32_t speedup, Report& report);

// Cuts the power of every server and restores it. A gateway then fetches the layout of each pool.
void run_cold_start(Fleet& fleet, Report& report);

}  // namespace fedpool::scale
