#include "traffic/request_trace.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace fedpool::traffic {
namespace {

// A request that is sent later than this within its operation is a hedge or a retry.
constexpr Duration kMaxFirstSendDelay = 200us;

// Removes up to `amount` from `source`, and returns it.
Duration take_time(Duration& source, Duration amount) {
  amount = std::min(source, amount);
  source -= amount;
  return amount;
}

}  // namespace

void RequestPath::set_latency(Duration latency) {
  times.get_time(Stage::kGateway) = {};
  times.get_time(Stage::kGateway) = std::max(Duration(), latency - std::reduce(times.begin(), times.end()));
}

proto::LateCause RequestPath::find_late_cause() const {
  std::array<Duration, proto::LateCause_ARRAYSIZE> cause_times{};
  cause_times[proto::LATE_CAUSE_DEVICE_QUEUE] = times.get_time(Stage::kServerQueue) + times.get_time(Stage::kDevice);
  cause_times[proto::LATE_CAUSE_STORE] = times.get_time(Stage::kStore);
  cause_times[proto::LATE_CAUSE_LINK] = times.get_time(Stage::kLink);
  cause_times[proto::LATE_CAUSE_GATEWAY] = times.get_time(Stage::kGateway) + times.get_time(Stage::kBudget);
  cause_times[proto::LATE_CAUSE_FAILOVER] = times.get_time(Stage::kFailover);
  return static_cast<proto::LateCause>(std::ranges::max_element(cause_times) - cause_times.begin());
}

ServerId RequestPath::get_server(proto::LateCause cause) const {
  if (cause == proto::LATE_CAUSE_GATEWAY) return {};
  return cause == proto::LATE_CAUSE_FAILOVER ? late_server : replying_server;
}

void RequestTrace::finish_stage(Stage stage) {
  const TimePoint now = scheduler_.get_time();
  path_.times.get_time(stage) += now - std::exchange(accounted_time_, now);
}

void RequestTrace::record_due_timer(TimePoint deadline) {
  const TimePoint now = scheduler_.get_time();
  stall_ += std::max(Duration(), now - std::max(deadline, std::exchange(stall_end_time_, now)));
}

std::optional<size_t> RequestTrace::finish_operation() {
  const TimePoint now = scheduler_.get_time();
  const std::optional<Reply> reply = std::exchange(reply_, std::nullopt);
  const TimePoint start_time = std::exchange(accounted_time_, now);
  Duration stall = std::exchange(stall_, {});
  StageTimes& times = path_.times;
  const TimePoint send_time = reply ? std::max(start_time, reply->send_time) : now;
  if (reply) {
    Duration round_trip = now - send_time;
    times.get_time(Stage::kDevice) += take_time(round_trip, reply->service_times.device_us * 1us);
    times.get_time(Stage::kStore) += take_time(round_trip, reply->service_times.store_us * 1us);
    times.get_time(Stage::kServerQueue) += take_time(round_trip, reply->service_times.queue_us * 1us);
    stall -= take_time(round_trip, stall);
    times.get_time(Stage::kLink) += round_trip;
  }
  if (const Duration delay = send_time - start_time - stall; delay > kMaxFirstSendDelay) {
    times.get_time(Stage::kFailover) += delay;
  }
  return reply ? std::optional(reply->member_index) : std::nullopt;
}

}  // namespace fedpool::traffic
