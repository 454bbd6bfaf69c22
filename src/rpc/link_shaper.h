#pragma once

#include <atomic>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/task.h"
#include "runtime/condition.h"

namespace fedpool::rpc {

// When each direction of a host's link will have carried all that its processes have recorded. Any value is harmless.
struct LinkIdleTimes {
  alignas(64) std::atomic<TimePoint> outgoing;
  alignas(64) std::atomic<TimePoint> incoming;
};

struct LinkOptions {
  double bytes_per_second = 0;  // Of the host's link, in each direction. 0 if it is not declared.
  // Shared by the processes and threads that use the link. Null: this endpoint is its only user.
  std::shared_ptr<LinkIdleTimes> idle_times;
  // The clock of `idle_times`, which must outlive the endpoint. Null: that of the endpoint.
  const Scheduler* host_clock = nullptr;
  // Replaces Stream::is_local(), which the simulator reports for all connections to avoid TLS.
  std::function<bool(const std::string& peer_address)> is_on_same_host;
};

// Keeps the queue of one direction of a host's link short, so that transfers wait here, where they have an order.
//
// Every endpoint of the host adds its frames to one idle time, which gives the link's backlog. A transfer starts
// when the backlog is within a limit that rises as its deadline approaches. A falling backlog reaches the highest limit
// first, so the earliest deadline goes first across processes too, without a shared queue or a lock. A transfer without
// a deadline has the lowest limit. See journal/link-rates.md.
class LinkShaper {
 public:
  // The deadline of repair and of requests above the budget.
  static constexpr TimePoint kBackground = TimePoint::max();

  // `idle_time` is in the time of `host_clock`. The references must outlive this object.
  LinkShaper(Scheduler& scheduler, const Scheduler& host_clock, std::atomic<TimePoint>& idle_time,
             double bytes_per_second);

  // Call for each frame that passes the link.
  void record_frame(size_t byte_count) {
    unpublished_bytes_ += byte_count + kFrameOverheadBytes;
    if (unpublished_bytes_ >= publication_bytes_) publish_bytes();
  }
  // Returns how long a frame that is sent now waits for the link.
  [[nodiscard]] Duration get_backlog() const;
  // Whether a transfer may start at once.
  [[nodiscard]] bool has_turn(TimePoint deadline) const;
  // The caller should send or record its frames before it next suspends, because the following transfer then gets its
  // turn. While others overload the link, overdue and background transfers still start at a low rate.
  Task<> wait_for_turn(TimePoint deadline);
  // Returns a power of two, at least kIoUnitBytes: the size of a transfer whose `copy_count` copies delay others
  // little.
  [[nodiscard]] uint64_t get_piece_bytes(uint32_t copy_count) const;

 private:
  // The headers of TLS, TCP, IP and Ethernet, and the acknowledgments of a frame in the other direction.
  static constexpr size_t kFrameOverheadBytes = 128;

  struct WaitingTransfer : TimerSetHook {
    TimePoint deadline;
    TimePoint order;  // The deadline, or later once the transfer is about to miss it.
    Condition started;
    friend bool operator<(const WaitingTransfer& left, const WaitingTransfer& right) {
      return left.order < right.order;
    }
  };

  void publish_bytes();
  void defer_late_transfers();
  void start_next_transfer();

  Scheduler& scheduler_;
  const Scheduler& host_clock_;
  double bytes_per_second_;
  std::atomic<TimePoint>& idle_time_;
  size_t publication_bytes_;  // Batches the writes to idle_time_, which other cores read.
  size_t unpublished_bytes_ = 0;
  boost::intrusive::multiset<WaitingTransfer, boost::intrusive::constant_time_size<false>> transfers_;
  TimePoint progress_time_;  // When a transfer last left the queue, or entered the empty one.
  Timer timer_;
};

// One endpoint's view of its host's link.
struct HostLink {
  // Requires a positive link_options.bytes_per_second.
  HostLink(Scheduler& scheduler, LinkOptions link_options);

  LinkOptions options;
  LinkShaper outgoing;
  // Only a transfer that this host requests can wait here. The responses to calls are not recorded on arrival, so a
  // caller records a large one before it asks.
  LinkShaper incoming;
};

}  // namespace fedpool::rpc
