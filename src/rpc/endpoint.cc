#include "rpc/endpoint.h"

namespace fedpool::rpc {

Task<Result<Buffer>> Endpoint::call_within_budget(Address address, uint32_t method_id, std::string body,
                                                  Duration timeout) {
  if (!has_link(address)) {
    const TimePoint now = get_scheduler().get_time();
    const std::optional<TimePoint> start_time = connection_budget_.reserve_connection(round_trip_, now, now + timeout);
    if (start_time != now) co_await sleep_until(get_scheduler(), start_time.value_or(now + timeout));
    if (!start_time) co_return absl::DeadlineExceededError(address + ": the connection budget is exhausted");
  }
  co_return co_await call_method(std::move(address), method_id, std::move(body), timeout);
}

}  // namespace fedpool::rpc
