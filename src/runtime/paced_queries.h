#pragma once

#include <functional>
#include <memory>

#include "runtime/parallel.h"

namespace fedpool {

// Awaits `query(index)` for each index in [0, count). The window keeps queries from timing out while they wait for this
// process's own CPU. A slow query leaves the window and continues, so that silent servers hardly delay the others.
inline Task<> run_paced_queries(Scheduler& scheduler, size_t count, size_t window_size,
                                std::function<Task<>(size_t)> query) {
  static constexpr Duration kSlowQueryDelay = 100ms;
  Condition any_finished(scheduler);
  TaskScope queries;
  co_await run_in_parallel(scheduler, count, window_size, [&](size_t index) -> Task<> {
    const auto finished = std::make_shared<Condition>(scheduler);
    queries.spawn([&, index, finished]() -> Task<> {
      co_await query(index);
      finished->notify_all();
      any_finished.notify_all();
    });
    co_await finished->wait_for(kSlowQueryDelay);
  });
  while (!queries.is_empty()) co_await any_finished.wait();
}

}  // namespace fedpool
