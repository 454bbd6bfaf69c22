#pragma once

#include <poll.h>

#include <chrono>

#include "base/check.h"
#include "block_load/workload.h"

namespace fedpool::block_load {

inline constexpr double kReplyTimeoutSeconds = 60;

// A connection to one volume. Any error aborts the process.
class Client {
 public:
  virtual ~Client() = default;

  [[nodiscard]] virtual uint64_t get_volume_bytes() const = 0;
  virtual void run_workload(Workload& workload, uint32_t queue_depth) = 0;
};

// In seconds.
inline double get_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Without `deadline_s`, aborts after kReplyTimeoutSeconds.
inline void wait_for_descriptors(std::span<pollfd> descriptors, std::optional<double> deadline_s) {
  const int64_t timeout_ns = std::max(0.0, deadline_s ? *deadline_s - get_time() : kReplyTimeoutSeconds) * 1e9;
  const timespec timeout{timeout_ns / 1'000'000'000, timeout_ns % 1'000'000'000};
  FEDPOOL_CHECK(ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) != 0 || deadline_s,
                "no reply for {} s", kReplyTimeoutSeconds);
}

}  // namespace fedpool::block_load
