#pragma once

#include <functional>
#include <vector>

#include "base/task_scope.h"
#include "rpc/endpoint.h"
#include "runtime/condition.h"

namespace fedpool::rpc {

struct GatherOptions {
  Duration hedge_delay{};   // How long only the first address is called.
  Duration grace_period{};  // How long to wait for the others after the first successful response.
  Duration timeout{};
  Priority hedge_priority = Priority::kForeground;  // Of the calls after the first.
};

template <typename Response>
struct GatheredResponses {
  std::vector<std::pair<Address, Response>> responses;  // The successful ones, in order of arrival.
  Status last_error = absl::UnavailableError("no server answered");
};

// Sends `request` to all `addresses`. Returns early after a response for which `is_final(response)` is true. The
// grace period starts only with a response for which `starts_grace_period`, if given, is true.
template <typename Request, typename Predicate>
Task<GatheredResponses<typename Request::Response>> gather_responses(
    Scheduler& scheduler, Endpoint& endpoint, std::vector<Address> addresses, Request request, GatherOptions options,
    Predicate is_final, std::function<bool(const typename Request::Response&)> starts_grace_period = nullptr) {
  GatheredResponses<typename Request::Response> result;
  const RoundTripEstimator& round_trip = endpoint.get_round_trip();
  if (options.hedge_delay > 0s)
    options.hedge_delay = round_trip.extend_delay(options.hedge_delay, kHedgeRoundTripCount);
  options.timeout = round_trip.extend_delay(options.timeout, kTimeoutRoundTripCount);
  TimePoint deadline = scheduler.get_time() + options.timeout;
  Condition call_finished(scheduler);
  const auto call_address = [&](const Address& address) -> Task<> {
    auto response =
        co_await endpoint.call(address, request, options.timeout,
                               address == addresses.front() ? Priority::kForeground : options.hedge_priority);
    if (response.ok()) {
      if (is_final(*response)) {
        deadline = scheduler.get_time();
      } else if (!starts_grace_period || starts_grace_period(*response)) {
        deadline = std::min(deadline, scheduler.get_time() + options.grace_period);
      }
      result.responses.emplace_back(address, *std::move(response));
    } else {
      result.last_error = response.status();
    }
    call_finished.notify_all();
  };
  TaskScope calls;
  for (size_t index = 0; index < addresses.size() && scheduler.get_time() < deadline; ++index) {
    calls.spawn(call_address(addresses[index]));
    if (index == 0 && options.hedge_delay > 0s) co_await call_finished.wait_for(options.hedge_delay);
  }
  while (!calls.is_empty() && scheduler.get_time() < deadline) co_await call_finished.wait_until(deadline);
  co_return result;
}

}  // namespace fedpool::rpc
