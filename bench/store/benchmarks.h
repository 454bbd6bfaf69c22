#pragma once

#include <string>
#include <vector>

#include "store/store.h"

namespace fedpool::store {

struct IoUnitsOptions {
  uint64_t device_mib = 512;
  double fill_fraction = 0.85;
  double backfill_fraction = 0;
  double read_fraction = 0.3;
  double zipf_theta = 0;
  double compressible_share = 0;
  // The relative frequencies of requests of 1, 2, 3, ... blocks.
  std::vector<double> size_weights{1};
  uint64_t alignment_blocks = 1;
  bool starts_aged = false;
  double request_rate = 300;
  uint64_t request_count = 600'000;
  double device_iops = 1000;
  uint64_t device_latency_us = 700;
  uint64_t batch_interval_us = 0;
  uint64_t shaper_p99_ms = 0;  // 0: no shaper.
  bool starts_fragmented = false;
  bool has_log_device = false;  // Of 1% of the size, and the same speed.
  // From the second phase on, links keep what first overwrites replace, up to this share of the blocks.
  double snapshot_share = 0;
  uint64_t snapshot_interval_seconds = 0;  // After which a new snapshot replaces the last one; 0: never.
  uint64_t idle_seconds = 0;
  StoreOptions store;
};

struct LargeStoreOptions {
  std::string path;
  uint64_t data_gb = 1500;
  uint64_t memory_mib = 0;
  uint64_t write_count = 12'000'000;
  uint64_t idle_seconds = 0;
  double request_rate = 5000;
};

// Prints the restart time, memory, latency and event loop steps of a fully fragmented synthetic store, in real time.
void measure_large_store(const LargeStoreOptions& options);
// Prints the device cost and the latency of open-loop requests, and the time of a restart, in simulated time.
void measure_io_units(const IoUnitsOptions& options);
// Prints CPU times, index memory and restart time for `data_gib` of single-block extents, on a device in memory.
// Unless `restart_path` is empty, also restarts from a copy of the device in a new file there.
void measure_resources(uint64_t data_gib, const std::string& restart_path);
// Prints the throughput of the store and of the bare device, on a new file at `path`.
void measure_throughput(const std::string& path);

}  // namespace fedpool::store
