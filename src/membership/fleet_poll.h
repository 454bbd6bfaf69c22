#pragma once

#include <set>

#include "membership/membership.h"
#include "rpc/retry_policy.h"

namespace fedpool::membership {

// Asks one question of every server of the fleet that is not removed. Answers accumulate, so the servers need not all
// run at one time.
class FleetPoll {
 public:
  // Returns whether the server has answered.
  using Question = std::function<Task<bool>(proto::ServerRef)>;
  // Gets the names of the servers that the poll waits for.
  using SilenceListener = std::function<void(const std::set<std::string>&)>;

  FleetPoll(Runtime& runtime, rpc::Endpoint& endpoint, Membership& membership, Address local_address, Question question)
      : runtime_(runtime),
        endpoint_(endpoint),
        membership_(membership),
        local_address_(std::move(local_address)),
        question_(std::move(question)) {}

  // Makes the servers count as answered.
  void skip_servers(const std::set<ServerId>& server_ids) {
    answered_ids_.insert(server_ids.begin(), server_ids.end());
  }
  // Whether the server has answered or is fenced.
  [[nodiscard]] bool is_settled(const proto::ServerRef& server) const;

  // Asks those of `servers` that are not settled, and returns the names of the silent ones that are not removed.
  Task<std::set<std::string>> ask_servers(std::vector<proto::ServerRef> servers);
  // As ask_servers(), for the whole fleet. An old disk knows only a part of it, so another server lists it too. Waits
  // before it repeats an incomplete round.
  Task<std::set<std::string>> ask_fleet();

 private:
  Task<std::set<std::string>> ask_listed_servers(Address source);
  Task<> ask_successor(proto::ServerRef server);
  Task<bool> ask_server(proto::ServerRef server);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  Membership& membership_;
  Address local_address_;
  Question question_;
  std::set<ServerId> answered_ids_;
  std::vector<Address> remote_sources_;  // Of the other servers that have answered.
  bool has_asked_fleet_ = false;
  rpc::RetryPolicy retry_{runtime_, endpoint_, rpc::Priority::kBackground};
};

}  // namespace fedpool::membership
