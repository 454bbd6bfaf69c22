#pragma once

#include <functional>

#include "base/task_scope.h"
#include "membership/membership.h"
#include "rpc/method_set.h"
#include "server/server.pb.h"

namespace fedpool::server {

struct NameGuardOptions {
  proto::ServerRef server;
  // Whether the server has neither grants nor groups.
  std::function<bool()> is_empty;
  // Called at most once, with kInvalidArgument. May destroy the guard.
  std::function<void(const Status&)> handle_conflict;
};

// Stops an empty server that was started under the name of a running one. A server that holds anything is never
// stopped, and gossip may not show the conflict in time, so nothing may rely on unique names.
class NameGuard {
 public:
  // The references must outlive the guard.
  NameGuard(Runtime& runtime, rpc::Endpoint& endpoint, const membership::Membership& membership,
            NameGuardOptions options);

 private:
  Task<> watch_for_conflict();
  rpc::ResponseTask<proto::ClaimNameRequest> handle_claim(proto::ClaimNameRequest request) const;
  [[nodiscard]] uint64_t get_uptime_ms() const { return (runtime_.get_time() - start_time_) / 1ms; }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  const membership::Membership& membership_;
  NameGuardOptions options_;
  TimePoint start_time_;
  Status conflict_;
  Timer conflict_timer_;
  rpc::Registration registration_;
  TaskScope tasks_;
};

}  // namespace fedpool::server
