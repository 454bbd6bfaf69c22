#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/types.pb.h"
#include "consensus/group_id.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::consensus {

// Calls the leader of one group, given voters that may be stale, dead or silent. It remembers the leader and learns the
// present voters. Calls may run concurrently; the client must outlive them.
class LeaderClient {
 public:
  // Only the address of each voter is required.
  LeaderClient(Runtime& runtime, rpc::Endpoint& endpoint, GroupId group_id, std::vector<proto::ServerRef> voters)
      : runtime_(runtime), endpoint_(endpoint), group_id_(group_id), voters_(std::move(voters)) {}

  // Sends `request`, which must be idempotent, again whenever the result is kUnavailable (the answer of a server that
  // does not lead) or another leader appears. Fails with kUnavailable after `timeout`; earlier if no voter can have the
  // group, because each refuses connections or does not know it.
  template <typename Request>
  Task<Result<typename Request::Response>> call_leader(Request request, Duration timeout) {
    Result<typename Request::Response> response;
    const Attempt attempt = [&](Address address, Duration remaining) -> Task<Status> {
      response = co_await endpoint_.call(address, request, remaining);
      co_return response.status();
    };
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_attempts(attempt, timeout));
    co_return response;
  }

  using Attempt = std::function<Task<Status>(Address, Duration)>;

  // As call_leader(), for an `attempt` that makes several calls to one leader.
  Task<Status> run_attempts(const Attempt& attempt, Duration timeout);

  // Adds servers to ask, such as the voters from a newer source.
  void add_voters(const std::vector<proto::ServerRef>& voters);
  [[nodiscard]] const std::vector<proto::ServerRef>& get_voters() const { return voters_; }

 private:
  Task<Status> run_until_leader_changes(const Attempt& attempt, Address address, TimePoint deadline);
  Task<Result<Address>> find_leader(TimePoint deadline, std::optional<Address> ignored_address);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  GroupId group_id_;
  std::vector<proto::ServerRef> voters_;
  std::optional<Address> leader_address_;
  TimePoint leader_expiry_time_;
};

// Returns `voters` and every identity that a reachable one of them, directly or not, has in its config. Without a
// leader, the voters may differ in their configs, and nothing else may know the latest.
Task<std::vector<proto::ServerRef>> collect_voters(Runtime& runtime, rpc::Endpoint& endpoint, GroupId group_id,
                                                   std::vector<proto::ServerRef> voters);

}  // namespace fedpool::consensus
