#pragma once

#include <span>

#include "base/random.h"
#include "runtime/host_memory.h"
#include "runtime/network.h"
#include "runtime/scheduler.h"

namespace fedpool {

// The only access of protocol code to the outside, besides a Device. Implemented for Linux and by the simulator.
// It must outlive every object that refers to it.
class Runtime : public Scheduler {
 public:
  virtual Network& get_network() = 0;
  virtual Random& get_random() = 0;
  virtual void fill_secure_random(std::span<uint8_t> output) = 0;
  // For display only: it may jump in either direction.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  // Returns an equivalent stream whose system calls and encryption may run on another thread while its payloads
  // saturate this one. The caller must set its handler before returning to the event loop.
  virtual std::unique_ptr<Stream> allow_offload(std::unique_ptr<Stream> stream) { return stream; }
  // Returns the memory with this key for exclusive use, or nullptr if it is in use or the host provides none.
  virtual HostMemoryPtr open_host_memory(uint64_t /*key*/) { return nullptr; }

  // Returns the deadline for work that repeats every `period`: a multiple of it, 0.5 to 1.5 periods from now. All
  // periods count from one random origin, so their timers share wake-ups, which are most of the cost of an idle
  // process.
  TimePoint get_next_tick(Duration period) {
    const TimePoint now = get_time();
    if (!tick_origin_) tick_origin_ = now - get_random().add_jitter(1h);
    const TimePoint latest = now + period * 3 / 2;
    return latest - (latest - *tick_origin_) % period;
  }

 private:
  std::optional<TimePoint> tick_origin_;
};

}  // namespace fedpool
