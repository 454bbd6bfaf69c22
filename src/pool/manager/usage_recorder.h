#pragma once

#include <map>

#include "base/task_scope.h"
#include "pool/manager/manager_context.h"
#include "pool/usage.pb.h"

namespace fedpool::pool {

// Commits the gateways' usage batches. It keeps nothing that a gateway would not send again.
class UsageRecorder {
 public:
  explicit UsageRecorder(ManagerContext& context) : context_(context) {}

  // Returns the sequence of the session's last recorded batch.
  uint64_t add_batch(const proto::UsageBatch& batch);
  ResponseTask<proto::GetUsageRequest> get_usage(proto::GetUsageRequest request);

 private:
  Task<> commit_batches();
  proto::PoolCommand take_command();

  ManagerContext& context_;
  std::map<uint64_t, proto::UsageBatch> batches_;  // By session_id.
  TaskScope tasks_;
};

}  // namespace fedpool::pool
