#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/task_scope.h"
#include "consensus/leader_client.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/snapshots/task_runner.h"
#include "rpc/method_set.h"

namespace fedpool::pool {

// The gateway's side of TaskDispatcher: runs the tasks that one pool's manager assigns, until it is destroyed.
class TaskPoller {
 public:
  // Returns the volumes that the gateway serves. A change reaches the manager with the next poll.
  using VolumeLister = std::function<std::vector<VolumeId>()>;

  // The references must outlive the poller.
  TaskPoller(Runtime& runtime, rpc::Endpoint& endpoint, consensus::LeaderClient& manager, PoolId pool_id,
             TaskRunner& runner, VolumeLister list_volumes);

  // Abandons the present poll, so that the manager learns of a change of the volumes at once.
  void restart_poll();
  [[nodiscard]] bool has_running_tasks() const { return !running_task_ids_.empty(); }

 private:
  Task<> poll_manager();
  rpc::ResponseTask<proto::PollTasksRequest> send_poll(const proto::PollTasksRequest& request);
  Task<> run_task(proto::SnapshotTask task);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  consensus::LeaderClient& manager_;
  PoolId pool_id_;
  TaskRunner& runner_;
  VolumeLister list_volumes_;
  std::set<uint64_t> running_task_ids_;
  uint64_t runner_id_ = runtime_.get_random().draw_below(UINT64_MAX);
  TaskScope tasks_;
  TaskScope poll_;
};

}  // namespace fedpool::pool
