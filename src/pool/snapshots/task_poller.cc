#include "pool/snapshots/task_poller.h"

#include "pool/snapshots/task_dispatcher.h"

namespace fedpool::pool {
namespace {

constexpr Duration kPollRetryDelay = 1s;

}  // namespace

TaskPoller::TaskPoller(Runtime& runtime, rpc::Endpoint& endpoint, consensus::LeaderClient& manager, PoolId pool_id,
                       TaskRunner& runner, VolumeLister list_volumes)
    : runtime_(runtime),
      endpoint_(endpoint),
      manager_(manager),
      pool_id_(pool_id),
      runner_(runner),
      list_volumes_(std::move(list_volumes)) {
  restart_poll();
}

void TaskPoller::restart_poll() {
  poll_.cancel_all();
  poll_.spawn(poll_manager());
}

Task<> TaskPoller::poll_manager() {
  proto::PollTasksRequest request;
  request.set_pool_id(to_number(pool_id_));
  request.set_runner_id(runner_id_);
  while (true) {
    request.clear_volume_ids();
    for (const VolumeId volume_id : list_volumes_()) request.add_volume_ids(to_number(volume_id));
    request.mutable_running_task_ids()->Assign(running_task_ids_.begin(), running_task_ids_.end());
    const auto response = co_await send_poll(request);
    if (!response.ok()) {
      co_await sleep_for(runtime_, runtime_.get_random().add_jitter(kPollRetryDelay));
      continue;
    }
    for (const proto::SnapshotTask& task : response->tasks()) tasks_.spawn(run_task(task));
  }
}

// call_leader() would keep asking the other voters for a new leader while the manager holds the poll.
rpc::ResponseTask<proto::PollTasksRequest> TaskPoller::send_poll(const proto::PollTasksRequest& request) {
  Address manager_address;
  const consensus::LeaderClient::Attempt save_address = [&](Address address, Duration /*remaining*/) -> Task<Status> {
    manager_address = std::move(address);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await manager_.run_attempts(save_address, kAcceptanceTimeout));
  co_return co_await endpoint_.call(manager_address, request, kIdlePollDuration + kAcceptanceTimeout);
}

Task<> TaskPoller::run_task(proto::SnapshotTask task) {
  running_task_ids_.insert(task.task_id());
  const Status status = co_await runner_.run_task(task);
  proto::FinishTaskRequest request;
  request.set_pool_id(to_number(pool_id_));
  request.set_task_id(task.task_id());
  request.set_status_code(status.raw_code());
  request.set_status_message(get_message(status));
  // If the result is lost, the manager runs the task again.
  (co_await manager_.call_leader(std::move(request), kAcceptanceTimeout)).IgnoreError();
  running_task_ids_.erase(task.task_id());
}

}  // namespace fedpool::pool
