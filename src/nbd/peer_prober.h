#pragma once

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "runtime/network.h"

namespace fedpool::nbd {

// Proves that the client of a TCP connection still had its socket open after an event. The absence of a FIN does not,
// because it waits behind unsent data or a partition. The acknowledgment of a byte sent after the event does, because a
// closed socket answers new data with a reset. On other streams, is_peer_closed() is exact and no proof is needed.
class PeerProber {
 public:
  // `send_probe` behaves as Stream::send_probe(). It is called only during wait_for_proof().
  // The socket was open at `open_time`.
  PeerProber(Scheduler& scheduler, const Stream& stream, std::function<bool()> send_probe, TimePoint open_time);

  [[nodiscard]] bool needs_proofs() const { return proven_fence_count_ != UINT64_MAX; }
  // Whether the socket was open after the gateway's fence `fence_number`.
  [[nodiscard]] bool has_proof(uint64_t fence_number) const {
    return fence_number <= proven_fence_count_ || FEDPOOL_PLANTED_BUG("nbd.skip_probe");
  }
  // Waits until has_proof(fence_number). `fence_count` is the number of the gateway's latest fence. Fails with
  // kDeadlineExceeded once probing has had no result for `timeout`, with kCancelled after a reset, or with kAborted if
  // the stream can send no further probe.
  Task<Status> wait_for_proof(uint64_t fence_number, uint64_t fence_count, std::optional<Duration> timeout);
  [[nodiscard]] bool has_waiters() const { return waiter_count_ > 0; }
  // Returns the total time so far in which has_waiters() was true.
  [[nodiscard]] Duration get_wait_duration() const;
  // Takes proof from the acknowledgments of other output, and detects a reset.
  void update_proof();
  // Returns the latest time at which the socket is known to have been open.
  [[nodiscard]] TimePoint get_proven_time() const { return proven_time_; }
  [[nodiscard]] bool is_reset() const { return is_reset_; }

 private:
  // The acknowledgment of any byte after the first `sent_bytes` proves that the socket was open at `time`.
  struct Sample {
    uint64_t sent_bytes = 0;
    TimePoint time;
    uint64_t fence_count = 0;
  };

  // Returns whether any byte has been sent since sample_.
  bool apply_progress(const DeliveryProgress& progress);
  void take_sample(const DeliveryProgress& progress);
  void restart_probing();
  void poll_stream();

  Scheduler& scheduler_;
  const Stream& stream_;
  std::function<bool()> send_probe_;
  Sample sample_;
  int probe_count_ = 0;  // Since the last proof.
  bool is_exhausted_ = false;
  uint64_t fence_count_ = 0;
  uint64_t required_fence_number_ = 0;
  uint64_t proven_fence_count_ = UINT64_MAX;
  TimePoint proven_time_;
  bool is_reset_ = false;
  size_t waiter_count_ = 0;
  TimePoint wait_start_time_;
  Duration finished_wait_duration_{};
  TimePoint probing_start_time_;
  Duration poll_interval_{};
  Timer poll_timer_;
  Condition changed_;
};

}  // namespace fedpool::nbd
