#pragma once

#include <functional>
#include <memory>

#include "base/status.h"
#include "base/task_scope.h"
#include "runtime/condition.h"

namespace fedpool::admin {

// Shares the result of a query, also an error, between its callers. At most one query runs at a time, and none without
// a caller. A query continues if its callers are cancelled. The cache must outlive its callers.
template <typename Value>
class QueryCache {
 public:
  struct Entry {
    Result<Value> result;
    TimePoint start_time;
    TimePoint end_time;
  };
  using EntryPointer = std::shared_ptr<const Entry>;

  struct Options {
    std::function<Task<Result<Value>>()> run_query;
    // For how long after the start of its query a value is returned without a new query.
    std::function<Duration(const Value&)> get_lifetime;
    // For how long after the end of its query an entry substitutes for a new one that is late.
    Duration substitution_period{};
  };

  // A new entry is late after this time.
  static constexpr Duration kRefreshTimeout = 1s;

  QueryCache(Scheduler& scheduler, Options options) : scheduler_(scheduler), options_(std::move(options)) {}

  Task<EntryPointer> get_entry() {
    const TimePoint now = scheduler_.get_time();
    const EntryPointer previous = latest_;
    const uint64_t min_generation = generation_;
    TimePoint deadline = TimePoint::max();
    if (previous && latest_generation_ == min_generation) {
      if (previous->result.ok() && now < previous->start_time + options_.get_lifetime(*previous->result)) {
        co_return previous;
      }
      if (now - previous->end_time < options_.substitution_period) deadline = now + kRefreshTimeout;
    }
    while (latest_ == previous || latest_generation_ < min_generation) {
      if (query_.is_empty()) {
        query_.spawn(refresh_entry());
      } else if (!co_await refreshed_.wait_until(deadline)) {
        break;
      }
    }
    co_return latest_;
  }

  // Later callers get only the results of later queries.
  void invalidate() { ++generation_; }

 private:
  Task<> refresh_entry() {
    const TimePoint start_time = scheduler_.get_time();
    const uint64_t generation = generation_;
    Result<Value> result = co_await options_.run_query();
    latest_ = std::make_shared<const Entry>(std::move(result), start_time, scheduler_.get_time());
    latest_generation_ = generation;
    refreshed_.notify_all();
  }

  Scheduler& scheduler_;
  Options options_;
  EntryPointer latest_;
  uint64_t latest_generation_ = 0;  // The value of generation_ when the query of latest_ started.
  uint64_t generation_ = 0;
  Condition refreshed_{scheduler_};
  TaskScope query_;
};

}  // namespace fedpool::admin
