#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace fedpool::simulation {

// One direction of a link: a token bucket in front of an unbounded first-in-first-out queue.
class LinkQueue {
 public:
  explicit LinkQueue(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // Queues a segment or datagram, and returns when it has passed.
  TimePoint transmit_bytes(size_t payload_bytes, TimePoint now) {
    const size_t byte_count = payload_bytes + kHeaderBytes * divide_rounding_up(payload_bytes, kMaxPayloadBytes);
    byte_count_ += byte_count;
    ++segment_count_;
    idle_time_ = std::max(idle_time_, now - get_transmission_time(kBurstBytes)) + get_transmission_time(byte_count) +
                 segment_time_;
    return std::max(now, idle_time_);
  }

  // Sets the time that each segment takes in addition to its bytes, as in a tunnel that runs on one core.
  void set_segment_time(Duration segment_time) { segment_time_ = segment_time; }
  [[nodiscard]] Duration get_segment_time() const { return segment_time_; }
  [[nodiscard]] Duration get_backlog(TimePoint now) const { return std::max(now, idle_time_) - now; }
  [[nodiscard]] uint64_t get_segment_count() const { return segment_count_; }

  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  // Includes the packet headers.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr size_t kBurstBytes = 128 * kKiB;
  static constexpr size_t kMaxPayloadBytes = 1448;
  static constexpr size_t kHeaderBytes = 66;

  [[nodiscard]] Duration get_transmission_time(size_t byte_count) const {
    return from_seconds(static_cast<double>(byte_count) / bytes_per_second_);
  }

  double bytes_per_second_;
  Duration segment_time_{};
  uint64_t byte_count_ = 0;
  uint64_t segment_count_ = 0;
  TimePoint idle_time_;
};

// Connects the processes that share it to all others.
struct SharedLink {
  explicit SharedLink(double bytes_per_second) : outgoing(bytes_per_second), incoming(bytes_per_second) {}

  LinkQueue outgoing;
  LinkQueue incoming;
  Duration delay{};  // Added in each direction.
};

// Cores that run the event loop iterations of several processes in order of arrival.
class SharedProcessors {
 public:
  // With these, a sparse 4 KiB request costs about as much as on real processes with TLS.
  static constexpr Duration kWakeupCost = 20us;
  static constexpr Duration kSegmentCost = 20us;  // For the sender, and again for the receiver.
  static constexpr Duration kByteCost = 1ns;      // Likewise.

  explicit SharedProcessors(size_t core_count) : idle_times_(core_count) {}

  // Occupies the first idle core for `cost`, and returns when that ends.
  TimePoint reserve_core(Duration cost, TimePoint now) {
    busy_time_ += cost;
    TimePoint& idle_time = *std::ranges::min_element(idle_times_);
    return idle_time = std::max(idle_time, now) + cost;
  }

  [[nodiscard]] Duration get_busy_time() const { return busy_time_; }

 private:
  std::vector<TimePoint> idle_times_;
  Duration busy_time_{};
};

}  // namespace fedpool::simulation
