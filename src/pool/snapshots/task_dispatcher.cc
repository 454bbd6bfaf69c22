#include "pool/snapshots/task_dispatcher.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/quantity.h"
#include "base/task_scope.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

constexpr Duration kAttachmentPollInterval = 100ms;

}  // namespace

Task<Status> TaskDispatcher::run_task(proto::SnapshotTask task, bool may_use_gateway, Duration timeout) {
  // Random, so that the result of an earlier manager's task matches none.
  task.set_task_id(runtime_.get_random().draw_below(UINT64_MAX));
  const std::optional<Status> status =
      co_await run_with_timeout(runtime_, timeout, run_on_any_runner(task, may_use_gateway));
  co_return status.value_or(absl::DeadlineExceededError("the task has not ended within " + format_duration(timeout)));
}

Task<Status> TaskDispatcher::run_on_any_runner(const proto::SnapshotTask& task, bool may_use_gateway) {
  // These may run for long, and the next runner skips what is done.
  const bool can_move = task.kind() == proto::SnapshotTask::FLATTEN || task.kind() == proto::SnapshotTask::CLEANUP;
  while (true) {
    if (const std::optional<uint64_t> runner_id = may_use_gateway ? select_gateway(task) : std::nullopt) {
      if (const std::optional<Status> status = co_await run_on_gateway(task, *runner_id)) co_return *status;
    }
    if (!may_use_gateway || !can_move) co_return co_await local_runner_.run_task(task);
    std::optional<Status> result;
    Condition finished(runtime_);
    TaskScope local_task;
    local_task.spawn([&]() -> Task<> {
      result = co_await local_runner_.run_task(task);
      finished.notify_all();
    });
    while (!result && !select_gateway(task)) co_await finished.wait_for(kAttachmentPollInterval);
    if (result) co_return *result;
  }
}

std::optional<uint64_t> TaskDispatcher::select_gateway(const proto::SnapshotTask& task) const {
  std::optional<uint64_t> selected_id;
  ptrdiff_t max_volume_count = 0;
  for (const auto& [runner_id, gateway] : gateways_) {
    if (runtime_.get_time() >= gateway.expiry_time) continue;
    const ptrdiff_t volume_count = std::ranges::count_if(
        task.volumes(), [&](const auto& volume) { return gateway.volume_ids.contains(volume.volume_id()); });
    if (volume_count <= max_volume_count) continue;
    max_volume_count = volume_count;
    selected_id = runner_id;
  }
  return selected_id;
}

Task<std::optional<Status>> TaskDispatcher::run_on_gateway(const proto::SnapshotTask& task, uint64_t runner_id) {
  Assignment assignment{task, runner_id, runtime_.get_time() + kAcceptanceTimeout, Condition(runtime_)};
  assignments_[task.task_id()] = &assignment;
  const absl::Cleanup withdraw_assignment = [&] { assignments_.erase(task.task_id()); };
  wake_poll(runner_id);
  while (!assignment.result && runtime_.get_time() < assignment.expiry_time)
    co_await assignment.finished.wait_until(assignment.expiry_time);
  // Until its next poll, no further task waits for this gateway.
  if (!assignment.result) gateways_.erase(runner_id);
  co_return assignment.result;
}

void TaskDispatcher::wake_poll(uint64_t runner_id) {
  if (const auto condition = poll_conditions_.acquire_value(runner_id); *condition) (*condition)->notify_all();
}

Task<proto::PollTasksRequest::Response> TaskDispatcher::poll_tasks(proto::PollTasksRequest request) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_prune_time_) {
    next_prune_time_ = now + kIdlePollDuration;
    std::erase_if(gateways_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  }
  const uint64_t runner_id = request.runner_id();
  const uint64_t poll_number = ++poll_count_;
  const TimePoint deadline = now + (request.running_task_ids().empty() ? kIdlePollDuration : kBusyPollDuration);
  gateways_[runner_id] = {
      {request.volume_ids().begin(), request.volume_ids().end()}, poll_number, deadline + kAcceptanceTimeout};
  for (const uint64_t task_id : request.running_task_ids()) {
    if (const auto entry = assignments_.find(task_id); entry != assignments_.end())
      entry->second->expiry_time = deadline + kAcceptanceTimeout;
  }
  const auto condition = poll_conditions_.acquire_value(runner_id);
  if (!*condition) condition->emplace(runtime_);
  // The caller of an earlier poll has given up, and must get no task.
  const auto is_latest_poll = [&] {
    return gateways_.contains(runner_id) && gateways_.at(runner_id).poll_number == poll_number;
  };
  proto::PollTasksRequest::Response response;
  while (is_latest_poll()) {
    for (const auto& [task_id, assignment] : assignments_) {
      if (assignment->runner_id == runner_id && !std::exchange(assignment->is_delivered, true))
        *response.add_tasks() = assignment->task;
    }
    if (!response.tasks().empty() || !co_await (*condition)->wait_until(deadline)) break;
  }
  co_return response;
}

void TaskDispatcher::finish_task(const proto::FinishTaskRequest& request) {
  const auto entry = assignments_.find(request.task_id());
  if (entry == assignments_.end()) return;
  entry->second->result = Status(static_cast<absl::StatusCode>(request.status_code()), request.status_message());
  entry->second->finished.notify_all();
}

}  // namespace fedpool::pool
