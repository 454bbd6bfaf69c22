#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/shared_registry.h"
#include "pool/snapshots/snapshots.pb.h"
#include "pool/snapshots/task_runner.h"
#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

// How long the manager holds a PollTasksRequest without, and with, running tasks.
inline constexpr Duration kIdlePollDuration = 5s;
inline constexpr Duration kBusyPollDuration = 1s;
// For a gateway to answer a poll's response with its next poll.
inline constexpr Duration kAcceptanceTimeout = 2s;

// Assigns the tasks of one manager to runners. It prefers a gateway that serves one of the task's volumes, because any
// other runner takes the ownership of the shards from that gateway. No timeout affects safety: see TaskRunner.
class TaskDispatcher {
 public:
  // The references must outlive the dispatcher, and the dispatcher its tasks.
  TaskDispatcher(Runtime& runtime, TaskRunner& local_runner) : runtime_(runtime), local_runner_(local_runner) {}

  // Returns the result of a gateway if `may_use_gateway`, and one accepts the task and keeps polling; otherwise that of
  // the local runner. Fails with kDeadlineExceeded after `timeout`.
  Task<Status> run_task(proto::SnapshotTask task, bool may_use_gateway, Duration timeout);

  Task<proto::PollTasksRequest::Response> poll_tasks(proto::PollTasksRequest request);
  void finish_task(const proto::FinishTaskRequest& request);

 private:
  struct Gateway {
    std::set<uint32_t> volume_ids;
    uint64_t poll_number = 0;  // Of its latest poll.
    TimePoint expiry_time;
  };

  struct Assignment {
    const proto::SnapshotTask& task;
    uint64_t runner_id;
    TimePoint expiry_time;
    Condition finished;
    bool is_delivered = false;
    std::optional<Status> result;
  };

  Task<Status> run_on_any_runner(const proto::SnapshotTask& task, bool may_use_gateway);
  // Returns nullopt if the gateway falls silent, or stops listing the task.
  Task<std::optional<Status>> run_on_gateway(const proto::SnapshotTask& task, uint64_t runner_id);
  void wake_poll(uint64_t runner_id);
  [[nodiscard]] std::optional<uint64_t> select_gateway(const proto::SnapshotTask& task) const;

  Runtime& runtime_;
  TaskRunner& local_runner_;
  std::map<uint64_t, Gateway> gateways_;         // By runner_id.
  std::map<uint64_t, Assignment*> assignments_;  // By task_id.
  uint64_t poll_count_ = 0;
  TimePoint next_prune_time_;
  SharedRegistry<uint64_t, std::optional<Condition>> poll_conditions_;  // By runner_id.
};

}  // namespace fedpool::pool
