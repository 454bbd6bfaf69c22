#pragma once

#include <map>
#include <set>

#include "base/task_scope.h"
#include "membership/fleet_poll.h"

namespace fedpool::directory {

// Returns the names of the pools of which the server at `address` holds a grant.
Task<Result<std::set<std::string>>> fetch_pool_names(rpc::Endpoint& endpoint, Address address,
                                                     rpc::Priority priority = rpc::Priority::kForeground);

// A directory that was rebuilt or created anew lacks some pools until their managers register them again. This finds
// their names on every server, so that no new pool takes one.
class NameScan {
 public:
  struct Callbacks {
    std::function<bool(const std::string&)> is_registered;
    // Called once every name is registered, and again after a failure.
    std::function<Task<Status>()> commit_completion;
  };

  NameScan(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership, Address local_address,
           Callbacks callbacks);

  // Call when the pool has registered.
  void erase_name(const std::string& pool_name) { holders_by_name_.erase(pool_name); }
  [[nodiscard]] bool has_name(const std::string& pool_name) const { return holders_by_name_.contains(pool_name); }
  // Whether every server has answered or is removed.
  [[nodiscard]] bool has_all_answers() const { return silent_names_ && silent_names_->empty(); }
  // nullopt until every server has been asked.
  [[nodiscard]] const std::optional<std::set<std::string>>& get_silent_names() const { return silent_names_; }

 private:
  Task<> query_fleet();
  Task<> recheck_holders();
  void erase_holder(ServerId server_id);
  Task<bool> query_server(proto::ServerRef server);
  membership::FleetPoll make_poll();

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
  Address local_address_;
  Callbacks callbacks_;
  std::map<std::string, std::map<ServerId, proto::ServerRef>> holders_by_name_;  // Of the unregistered pools.
  std::optional<std::set<std::string>> silent_names_;
  TaskScope tasks_;
};

}  // namespace fedpool::directory
