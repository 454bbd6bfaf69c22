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
  TaskScope tasks_;
};

}  // namespace fedpool::pool
