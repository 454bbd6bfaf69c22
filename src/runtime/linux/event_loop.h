#pragma once

#include <sys/epoll.h>

#include <array>

#include "base/file_descriptor.h"
#include "runtime/linux/polling_policy.h"
#include "runtime/linux/receive_arena.h"
#include "runtime/linux/step_meter.h"
#include "runtime/linux_runtime.h"

namespace fedpool {

class EventLoop;

// Calls `callback` with the ready epoll events while a descriptor, which must outlive the watch, is ready.
// The callback may destroy any watch, this one included.
class DescriptorWatch {
 public:
  DescriptorWatch(EventLoop& loop, int descriptor, std::function<void(uint32_t events)> callback)
      : loop_(loop), descriptor_(descriptor), callback_(std::move(callback)) {}
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch() { set_events(0); }

  // Zero, the initial value, stops all callbacks.
  void set_events(uint32_t events);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  int descriptor_;
  uint32_t events_ = 0;
  std::function<void(uint32_t)> callback_;
};

// Runs `callback` once at the end of the loop iteration, so that one system call serves all of its requests.
// Those of kNetwork run in order, and may take several iterations, but the loop does not sleep before they have run.
class BatchedFlush : public ListHook {
 public:
  enum class Phase { kDevice, kNetwork, kLast };

  BatchedFlush(EventLoop& loop, Phase phase, std::function<void()> callback);

  void schedule() {
    if (!is_linked()) queue_.push_back(*this);
  }

 private:
  friend class EventLoop;

  IntrusiveList<BatchedFlush>& queue_;
  std::function<void()> callback_;
};

// One iteration waits for input and handles it, runs timers, submits device operations, and sends.
class EventLoop : public LinuxRuntime {
 public:
  EventLoop(FileDescriptor epoll, Duration busy_poll_duration)
      : epoll_(std::move(epoll)), polling_policy_(busy_poll_duration) {}
  ~EventLoop() override { release_memory_cache(); }

  [[nodiscard]] TimePoint get_time() const final {
    if (remaining_time_uses_ == 0) {
      cached_time_ = std::chrono::steady_clock::now();
      remaining_time_uses_ = max_time_uses_;
    }
    --remaining_time_uses_;
    return cached_time_;
  }
  void enable_clock_cache() final { max_time_uses_ = kMaxCachedTimeUses; }
  void poll_until(TimePoint deadline) final { polling_policy_.request_polling(deadline); }
  [[nodiscard]] bool is_polling_requested() const final { return polling_policy_.is_requested(get_time()); }
  void record_polled_request() final { polling_policy_.record_polled_request(get_time()); }
  [[nodiscard]] LongestStep get_longest_step() const final { return step_meter_.get_longest_step(); }
  void reset_longest_step() final { step_meter_ = StepMeter(); }
  void run(Task<> task) final;
  Task<> wait_until_readable(int descriptor) final { return wait_until_ready(descriptor, EPOLLIN); }
  Task<> wait_until_ready(int descriptor, uint32_t events);
  ReceiveArena& get_receive_arena() { return receive_arena_; }
  PollingPolicy& get_polling_policy() { return polling_policy_; }
  // Returns how long the loop has slept or polled without input.
  [[nodiscard]] Duration get_total_wait_time() const { return polling_policy_.get_total_wait_time(get_time()); }

 private:
  friend class BatchedFlush;
  friend class DescriptorWatch;

  // Bounds the age of the cached time within a long event.
  static constexpr uint32_t kMaxCachedTimeUses = 256;

  void discard_cached_time() const { remaining_time_uses_ = 0; }
  [[nodiscard]] TimePoint read_clock() const {
    discard_cached_time();
    return get_time();
  }
  // Returns a time up to which all input has been collected.
  TimePoint wait_for_events();
  // Returns false if events remain at `deadline`.
  bool dispatch_events(TimePoint deadline);
  void finish_iteration(TimePoint timer_cutoff);
  void run_flushes(BatchedFlush::Phase phase, size_t max_count = SIZE_MAX);

  uint32_t max_time_uses_ = 1;
  mutable uint32_t remaining_time_uses_ = 0;
  mutable TimePoint cached_time_;
  TimePoint next_cache_release_time_ = TimePoint::min();
  FileDescriptor epoll_;
  PollingPolicy polling_policy_;
  StepMeter step_meter_;
  std::array<epoll_event, 256> event_storage_{};
  std::span<epoll_event> ready_events_;
  std::array<IntrusiveList<BatchedFlush>, to_number(BatchedFlush::Phase::kLast) + 1> flushes_by_phase_;
  ReceiveArena receive_arena_;
};

}  // namespace fedpool
