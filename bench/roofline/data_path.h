#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace fedpool::roofline {

struct Options {
  bool is_write = false;
  uint32_t request_bytes = 4096;
  uint32_t queue_depth = 128;  // Per gateway.
  double request_rate = 0;     // Per gateway and second. Zero is a closed loop.
  uint32_t gateway_count = 1;
  uint32_t server_count = 6;
  uint32_t copy_count = 3;
  double duration_s = 2;
};

// What one process reports to its parent, in shared memory.
struct alignas(64) Counters {
  std::atomic<bool> is_ready;
  std::atomic<uint64_t> request_count;
  std::atomic<uint64_t> latency_ns;
};

int64_t get_time_ns();

// `sockets` lead to the gateways. The writes of one iteration reach the device in one commit, with a block of metadata.
[[noreturn]] void run_server(const Options& options, const std::vector<int>& sockets, Counters& counters);
// `sockets` lead to the servers. A write goes to every copy. A read asks one for the data and the rest of a majority
// for the version.
[[noreturn]] void run_gateway(const Options& options, const std::vector<int>& sockets, Counters& counters);

}  // namespace fedpool::roofline
