#include "runtime/linux/event_loop.h"

#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool {
namespace {

// A loop that has waited this long without input counts as idle.
constexpr Duration kIdleTime = 10ms;
// The loop may be idle after every request, and the next one would allocate everything again.
constexpr Duration kMinCacheReleaseInterval = 2s;
// The loop polls until a nearer deadline, because stopping and waking the CPU would take longer than that.
constexpr Duration kMinSleepTime = 20us;
// A send takes as long as handling several requests. So an iteration sends only on the streams that have waited
// longest, and the input that arrives meanwhile adds its frames to the messages of the others.
constexpr size_t kMinSendCount = 2;
constexpr size_t kSendCountDivisor = 3;
// Once the input of an iteration has taken this long, its work is finished before further input is handled. Otherwise
// the requests and their data would leave the processor's cache between their stages.
constexpr Duration kMaxDispatchTime = 100us;

}  // namespace

void DescriptorWatch::set_events(uint32_t events) {
  if (events == events_) return;
  int operation = events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) {
    operation = EPOLL_CTL_DEL;
    for (epoll_event& event : loop_.ready_events_) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }
  events_ = events;
  epoll_event event{.events = events, .data = {.ptr = this}};
  FEDPOOL_CHECK(epoll_ctl(loop_.epoll_.get(), operation, descriptor_, &event) == 0, "{}", std::strerror(errno));
}

BatchedFlush::BatchedFlush(EventLoop& loop, Phase phase, std::function<void()> callback)
    : queue_(loop.flushes_by_phase_[to_number(phase)]), callback_(std::move(callback)) {}

void EventLoop::run(Task<> task) {
  discard_cached_time();
  TaskScope scope;
  scope.spawn(std::move(task));
  TimePoint timer_cutoff = TimePoint::min();
  finish_iteration(timer_cutoff);
  while (!scope.is_empty()) {
    // A timeout fires only after the input that preceded it, even if the process was stopped meanwhile.
    const TimePoint previous_cutoff = std::exchange(timer_cutoff, wait_for_events());
    const TimePoint start_time = read_clock();
    if (!ready_events_.empty()) polling_policy_.record_input(start_time);
    for (TimePoint time = start_time; !dispatch_events(time + kMaxDispatchTime); time = read_clock()) {
      finish_iteration(previous_cutoff);
    }
    finish_iteration(timer_cutoff);
    step_meter_.record_step(start_time, read_clock());
  }
  run_flushes(BatchedFlush::Phase::kNetwork);
}

Task<> EventLoop::wait_until_ready(int descriptor, uint32_t events) {
  Condition ready(*this);
  DescriptorWatch watch(*this, descriptor, [&](uint32_t) { ready.notify_all(); });
  watch.set_events(events);
  co_await ready.wait();
}

TimePoint EventLoop::wait_for_events() {
  const TimePoint now = read_clock();
  const bool has_flushes = !std::ranges::all_of(flushes_by_phase_, &IntrusiveList<BatchedFlush>::empty);
  TimePoint deadline = has_flushes ? now : std::max(now, get_next_deadline().value_or(now + 1h));
  if (deadline < now + kMinSleepTime) deadline = now;
  if (deadline > now && polling_policy_.should_poll(now)) {
    // The kernel often wakes the receiver of a message on the sender's CPU, expecting the sender to sleep.
    std::this_thread::yield();
    polling_policy_.record_yield(now, read_clock());
    deadline = now;
  }
  const timespec timeout{.tv_sec = (deadline - now) / 1s, .tv_nsec = ((deadline - now) % 1s).count()};
  const int event_count = epoll_pwait2(epoll_.get(), event_storage_.data(), event_storage_.size(), &timeout, nullptr);
  FEDPOOL_CHECK(event_count >= 0 || errno == EINTR, "epoll_pwait2 (Linux 5.11) failed: {}", std::strerror(errno));
  ready_events_ = std::span(event_storage_).first(std::max(event_count, 0));
  if (event_count == 0 && deadline - now >= kIdleTime && deadline >= next_cache_release_time_) {
    next_cache_release_time_ = deadline + kMinCacheReleaseInterval;
    trim_memory_cache();
  }
  return event_count == 0 ? deadline : now;
}

bool EventLoop::dispatch_events(TimePoint deadline) {
  for (bool is_first = true; !ready_events_.empty(); is_first = false) {
    discard_cached_time();
    if (!is_first && get_time() > deadline) return false;
    const epoll_event event = ready_events_.front();
    ready_events_ = ready_events_.subspan(1);
    if (auto* watch = static_cast<DescriptorWatch*>(event.data.ptr)) watch->callback_(event.events);
  }
  return true;
}

void EventLoop::finish_iteration(TimePoint timer_cutoff) {
  discard_cached_time();
  run_timers_due_by(timer_cutoff);
  run_flushes(BatchedFlush::Phase::kDevice);
  run_timers_due_by(timer_cutoff);
  const size_t stream_count = flushes_by_phase_[to_number(BatchedFlush::Phase::kNetwork)].size();
  run_flushes(BatchedFlush::Phase::kNetwork, std::max(kMinSendCount, stream_count / kSendCountDivisor));
  run_flushes(BatchedFlush::Phase::kLast);
}

void EventLoop::run_flushes(BatchedFlush::Phase phase, size_t max_count) {
  IntrusiveList<BatchedFlush>& queue = flushes_by_phase_[to_number(phase)];
  IntrusiveList<BatchedFlush> batch;
  batch.swap(queue);
  for (size_t count = 0; count < max_count && !batch.empty(); ++count) {
    BatchedFlush& flush = batch.front();
    flush.unlink();
    flush.callback_();
    discard_cached_time();
  }
  queue.splice(queue.begin(), batch);
}

}  // namespace fedpool
