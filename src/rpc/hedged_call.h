#pragma once

#include <functional>
#include <vector>

#include "base/task_scope.h"
#include "rpc/call_errors.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"

namespace fedpool::rpc {

struct HedgeOptions {
  Duration delay{};    // The number of calls in progress doubles after each delay.
  Duration timeout{};  // For all calls together.
  Priority priority = Priority::kForeground;
};

// Sends an idempotent request to `addresses` in order, and returns the first successful response. A failed call is
// replaced at once. If all fail, returns a callee's refusal in preference to a connection failure or a timeout.
// A response for which `is_usable` returns false counts as a refusal.
template <typename Request>
Task<Result<typename Request::Response>> call_any(
    Scheduler& scheduler, Endpoint& endpoint, std::vector<Address> addresses, Request request, HedgeOptions options,
    std::function<bool(const typename Request::Response&)> is_usable = nullptr) {
  options.delay = endpoint.get_round_trip().extend_delay(options.delay, kHedgeRoundTripCount);
  options.timeout = endpoint.get_round_trip().extend_delay(options.timeout, kTimeoutRoundTripCount);
  const TimePoint deadline = scheduler.get_time() + options.timeout;
  Result<typename Request::Response> result = absl::UnavailableError("there is no address to call");
  const size_t address_count = addresses.size();
  size_t next_index = 0;
  Condition worker_finished(scheduler);
  const auto run_worker = [&]() -> Task<> {
    while (!result.ok() && next_index < addresses.size() && scheduler.get_time() < deadline) {
      const size_t index = next_index++;
      auto response =
          co_await endpoint.call(addresses[index], request, deadline - scheduler.get_time(), options.priority);
      if (response.ok() && is_usable && !is_usable(*response)) {
        response = absl::FailedPreconditionError("the response of " + addresses[index] + " is not usable");
      }
      // A link from before the callee's restart fails its first call, so each address gets a second attempt.
      if (absl::IsUnavailable(response.status()) && index < address_count) addresses.push_back(addresses[index]);
      if (!result.ok() && (response.ok() || is_outcome_unknown(result.status()))) result = std::move(response);
    }
    worker_finished.notify_all();
  };
  TaskScope workers;
  workers.spawn(run_worker());
  for (size_t worker_count = 1; !result.ok() && !workers.is_empty();) {
    if (next_index == addresses.size()) {
      co_await worker_finished.wait();
    } else if (!co_await worker_finished.wait_for(options.delay)) {
      for (size_t index = 0; index < worker_count; ++index) workers.spawn(run_worker());
      worker_count *= 2;
    }
  }
  co_return result;
}

}  // namespace fedpool::rpc
