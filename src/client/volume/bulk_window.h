#pragma once

#include <memory>

#include "client/transport/delay_prober.h"
#include "runtime/mutex.h"

namespace fedpool::client {

// Limits the bytes that one pool's large or above-budget requests have on the links, so that they queue in the gateway
// instead of ahead of other pools' small requests. The limit follows the queueing delay that pings measure.
class BulkWindow final : public DelayListener {
 public:
  // Hold it until the transfer completes.
  class Permit : public ListHook {
   public:
    Permit(BulkWindow& window, uint64_t byte_count);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() { release(); }

   private:
    friend BulkWindow;
    void release();

    BulkWindow& window_;
    uint64_t byte_count_;
    TimePoint expiry_time_;
  };

  explicit BulkWindow(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_target_latency(Duration p99) { tolerated_delay_ = p99 / 4; }
  // Admits transfers in FIFO order.
  Task<std::unique_ptr<Permit>> acquire_permit(uint64_t byte_count);
  // Returns a power of two: the size into which to split a large request.
  [[nodiscard]] uint64_t get_piece_bytes() const;
  [[nodiscard]] Duration get_tolerated_delay() const override { return tolerated_delay_; }
  void handle_delay_sample(double ratio) override;

 private:
  static constexpr double kInitialLimitBytes = kMiB;

  Scheduler& scheduler_;
  Duration tolerated_delay_ = Duration::max();
  double limit_bytes_ = kInitialLimitBytes;
  uint64_t used_bytes_ = 0;
  TimePoint full_time_ = TimePoint::min();  // When a transfer last had to wait.
  TimePoint reduction_time_ = TimePoint::min();
  TimePoint sample_time_ = TimePoint::min();
  IntrusiveList<Permit> permits_;  // Oldest first.
  Mutex queue_{scheduler_};
  Condition released_{scheduler_};
};

}  // namespace fedpool::client
