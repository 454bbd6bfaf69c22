#pragma once

#include <atomic>

#include "base/units.h"

namespace fedpool::nbd {

// Of one pool or of the whole gateway. All threads share it.
struct Usage {
  std::atomic<size_t> connection_count = 0;  // Of a pool, only its TLS connections.
  std::atomic<uint64_t> in_flight_bytes = 0;
  std::atomic<uint64_t> request_bytes = 0;  // Only of a pool: in_flight_bytes without the unsent replies.
};

// One connection's part of the gateway's memory for unanswered requests and unsent replies.
//
// A connection may always hold an even share of the free memory, so that none ever waits for another. It may hold more
// while the gateway uses less than half of its limit, and its pool leaves as much of that half free as it takes.
class MemoryAccount {
 public:
  MemoryAccount(uint64_t limit_bytes, Usage& gateway, Usage& pool);
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount();

  void set_held_bytes(uint64_t request_bytes, uint64_t unsent_bytes);
  [[nodiscard]] bool can_add_bytes(uint64_t byte_count) const;
  [[nodiscard]] uint64_t get_pool_request_bytes() const { return pool_.request_bytes; }
  // Returns what the connection may hold regardless of the others: a power of two, and at least kBlockBytes.
  [[nodiscard]] uint64_t get_guaranteed_bytes() const;

 private:
  uint64_t limit_bytes_;
  Usage& gateway_;
  Usage& pool_;
  uint64_t held_bytes_ = 0;
  uint64_t charged_bytes_ = 0;  // Its part of both totals.
  uint64_t charged_request_bytes_ = 0;
};

}  // namespace fedpool::nbd
