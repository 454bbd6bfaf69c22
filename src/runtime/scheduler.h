#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <optional>

#include "base/intrusive_list.h"
#include "base/units.h"

namespace fedpool {

class Scheduler;

using TimerSetHook = boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// Runs a callback from the event loop, once per start. Starting a pending timer reschedules it; destruction cancels it.
// The callback may destroy the timer, provided that it uses none of its captures afterwards.
class Timer : public ListHook, public TimerSetHook {
 public:
  Timer(Scheduler& scheduler, std::function<void()> callback) : scheduler_(scheduler), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  void start_at(TimePoint deadline);
  void start_after(Duration delay);
  // Runs the callback before the event loop next waits for I/O, in the order of the post() calls.
  void post();
  void cancel();
  [[nodiscard]] bool is_pending() const { return ListHook::is_linked() || TimerSetHook::is_linked(); }

  friend bool operator<(const Timer& left, const Timer& right) { return left.deadline_ < right.deadline_; }

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  std::function<void()> callback_;
  TimePoint deadline_;
};

// The maxima over the steps of an event loop in the last one to two minutes.
struct LongestStep {
  Duration elapsed_time{};  // Includes blocking system calls and waits for a processor.
  Duration cpu_time{};
};

// The clock and the timer queue of one single-threaded event loop.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Asks the event loop not to sleep before `deadline`, because input is imminent. Only a hint.
  virtual void poll_until(TimePoint /*deadline*/) {}
  // Whether the deadline of poll_until() lies ahead.
  [[nodiscard]] virtual bool is_polling_requested() const { return false; }
  // Records a request whose sender polls for the reply. The event loop may poll too while such requests are frequent.
  virtual void record_polled_request() {}
  // Zero in simulated time.
  [[nodiscard]] virtual LongestStep get_longest_step() const { return {}; }
  // Forgets all steps up to the present one.
  virtual void reset_longest_step() {}
  // Returns how late the recent timers have run on average, which shows how long this thread waits for a processor.
  // A single pause hardly raises it.
  [[nodiscard]] Duration get_scheduling_delay() const { return scheduling_delay_; }
  // The latest sample of it. A starved thread takes too few samples for the average to follow.
  [[nodiscard]] Duration get_latest_lateness() const { return latest_lateness_; }

 protected:
  // Runs posted and expired timers until none remains.
  void run_due_timers() { run_timers_due_by(get_time()); }
  void run_timers_due_by(TimePoint time);
  // Returns when run_due_timers() next has work: TimePoint::min() if a timer is posted, nullopt if none is pending.
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;
  // Called when get_next_deadline() may have decreased.
  virtual void handle_earlier_deadline() {}

 private:
  friend class Timer;

  void sample_scheduling_delay(TimePoint time);

  Duration scheduling_delay_{};
  Duration latest_lateness_{};
  TimePoint last_run_time_;
  IntrusiveList<Timer> posted_timers_;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> scheduled_timers_;
};

}  // namespace fedpool
