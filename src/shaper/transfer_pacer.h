#pragma once

#include "base/task_scope.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"

namespace fedpool::shaper {

struct Transfer {
  rpc::LinkPtr link;
  uint64_t byte_count = 0;
  bool is_urgent = false;                 // Goes first, and has a higher minimum rate.
  TimePoint deadline = TimePoint::max();  // It starts then, whatever the rate.
};

// Limits the rate at which one server sends or receives repair data, so that it uses only the link and processor time
// that tenants leave. As in LEDBAT (RFC 6817), the rate falls while pings see more than a target queueing delay. It
// controls a rate and not a window, because a server's share of a rack's link can be below one transfer per round trip.
class TransferPacer {
 public:
  explicit TransferPacer(Scheduler& scheduler);

  // The target delay is a fraction of this.
  void set_lowest_p99(Duration p99) { lowest_p99_ = p99; }
  // Returns when `transfer` may start.
  Task<> wait_for_turn(Transfer transfer);
  // Returns a size, a multiple of kIoUnitBytes, at which one transfer causes no long queue by itself.
  [[nodiscard]] uint64_t get_max_transfer_bytes() const;

 private:
  struct WaitingTransfer : ListHook {
    uint64_t byte_count;
    Condition started;
  };

  void start_transfers();
  Task<> probe_link(rpc::LinkPtr link);
  void adjust_rate(Duration queueing_delay, Duration elapsed_time);

  Scheduler& scheduler_;
  Duration lowest_p99_ = Duration::max();
  IntrusiveList<WaitingTransfer> urgent_transfers_;
  IntrusiveList<WaitingTransfer> other_transfers_;
  double bytes_per_second_;
  TimePoint last_start_time_ = TimePoint::min();
  uint64_t last_byte_count_ = 0;
  bool has_limited_ = false;  // A transfer has had to wait since the last adjustment.
  TimePoint probe_time_;
  TimePoint decrease_time_ = TimePoint::min();
  // Raises the target while even the minimum rate does not meet it, because the delay then has another cause.
  double target_scale_ = 1;
  Duration previous_delay_{};
  bool is_probing_ = false;
  std::array<Duration, 8> recent_delays_{};
  Timer timer_;
  TaskScope probe_;
};

}  // namespace fedpool::shaper
