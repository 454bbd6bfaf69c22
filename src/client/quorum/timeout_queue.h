#pragma once

#include "base/intrusive_list.h"
#include "runtime/scheduler.h"

namespace fedpool::client {

// Timeouts of equal duration, most of which are cancelled. They share one Timer, and need no sorting.
class TimeoutQueue {
 public:
  class Entry : public ListHook {
   public:
    virtual ~Entry() = default;

    virtual void handle_expiry() = 0;

   private:
    friend TimeoutQueue;

    TimePoint expiry_time_;
  };

  explicit TimeoutQueue(Scheduler& scheduler)
      : scheduler_(scheduler), timer_(scheduler, [this] { expire_first_entry(); }) {}

  // An entry expires no sooner than those before it.
  void add_entry(Entry& entry, Duration timeout) {
    entry.expiry_time_ = scheduler_.get_time() + timeout;
    if (entries_.empty()) timer_.start_at(entry.expiry_time_);
    entries_.push_back(entry);
  }

  void remove_entry(Entry& entry) {
    entry.unlink();
    if (entries_.empty()) timer_.cancel();
  }

 private:
  void expire_first_entry() {
    if (entries_.empty()) return;
    Entry& entry = entries_.front();
    if (entry.expiry_time_ > scheduler_.get_time()) return timer_.start_at(entry.expiry_time_);
    entry.unlink();
    if (!entries_.empty()) timer_.start_at(entries_.front().expiry_time_);
    entry.handle_expiry();
  }

  Scheduler& scheduler_;
  IntrusiveList<Entry> entries_;
  Timer timer_;
};

}  // namespace fedpool::client
