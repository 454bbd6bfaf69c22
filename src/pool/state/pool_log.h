#pragma once

#include <functional>

#include "consensus/group.h"
#include "pool/state/replicated_state.h"
#include "runtime/mutex.h"
#include "runtime/runtime.h"

namespace fedpool::pool {

// The manager's write access to the replicated state. Commits one command at a time, so that each is computed from the
// state to which it is applied.
class PoolLog {
 public:
  using CommandFactory = std::function<Result<proto::PoolCommand>()>;

  PoolLog(Runtime& runtime, consensus::Group& group, const ReplicatedState& state)
      : runtime_(runtime), group_(group), state_(state), mutex_(runtime) {}

  // Calls `make_command` once the earlier commits have ended, and returns once its command is applied. An empty command
  // is not proposed. The state does not change again before the caller's next suspension point.
  Task<Status> commit_command(CommandFactory make_command);

  [[nodiscard]] proto::ManagerStamp get_stamp() const;

 private:
  Runtime& runtime_;
  consensus::Group& group_;
  const ReplicatedState& state_;
  Mutex mutex_;
};

}  // namespace fedpool::pool
