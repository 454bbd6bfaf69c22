#include "consensus/leader_client.h"

#include <set>

#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "consensus/consensus.pb.h"
#include "rpc/call_errors.h"
#include "rpc/gathered_call.h"
#include "rpc/retry_policy.h"
#include "runtime/condition.h"

namespace fedpool::consensus {
namespace {

// No new leader can be elected sooner.
constexpr Duration kLeaderCheckDelay = 500ms;
// Finding the leader again also refreshes the voters.
constexpr Duration kLeaderCacheDuration = 5s;
constexpr size_t kMaxKnownVoterCount = 12;

}  // namespace

void LeaderClient::add_voters(const std::vector<proto::ServerRef>& voters) {
  std::erase_if(voters_, [&](const proto::ServerRef& known) {
    return std::ranges::any_of(voters, [&](const auto& voter) { return voter.address() == known.address(); });
  });
  voters_.insert(voters_.begin(), voters.begin(), voters.end());
  voters_.resize(std::min(voters_.size(), std::max(voters.size(), kMaxKnownVoterCount)));
}

Task<Status> LeaderClient::run_attempts(const Attempt& attempt, Duration timeout) {
  const TimePoint deadline = runtime_.get_time() + timeout;
  for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kForeground);;) {
    if (!leader_address_ || runtime_.get_time() >= leader_expiry_time_) {
      const Result<Address> address = co_await find_leader(deadline, std::nullopt);
      FEDPOOL_CO_RETURN_IF_ERROR(address.status());
      leader_address_ = *address;
      leader_expiry_time_ = runtime_.get_time() + kLeaderCacheDuration;
    }
    const Address address = *leader_address_;
    const Status status = co_await run_until_leader_changes(attempt, address, deadline);
    if (!rpc::is_outcome_unknown(status)) co_return status;
    if (leader_address_ == address) leader_address_.reset();
    const Duration delay = retry.draw_delay();
    if (runtime_.get_time() + delay >= deadline) co_return absl::UnavailableError(status.message());
    if (!leader_address_) co_await sleep_for(runtime_, delay);
  }
}

Task<Status> LeaderClient::run_until_leader_changes(const Attempt& attempt, Address address, TimePoint deadline) {
  std::optional<Status> status;
  Condition finished(runtime_);
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    status = co_await attempt(address, deadline - runtime_.get_time());
    finished.notify_all();
  });
  scope.spawn([&]() -> Task<> {
    co_await sleep_for(runtime_,
                       endpoint_.get_round_trip().extend_delay(kLeaderCheckDelay, rpc::kTimeoutRoundTripCount));
    const Result<Address> successor = co_await find_leader(deadline, address);
    if (!successor.ok()) co_return;
    FEDPOOL_COVER("consensus.call_redirected");
    leader_address_ = *successor;
    finished.notify_all();
  });
  if (!status) co_await finished.wait();
  co_return status.value_or(absl::UnavailableError("the leader has changed"));
}

// Polls each known voter, and each server that one of them names, until one says that it leads.
Task<Result<Address>> LeaderClient::find_leader(TimePoint deadline, std::optional<Address> ignored_address) {
  proto::FindLeaderRequest request;
  request.set_group_id(to_number(group_id_));
  Result<Address> result = absl::UnavailableError("no voter answers");
  bool has_leaderless_voter = false;
  std::vector<Address> failed_addresses;
  std::set<Address> polled_addresses = {ignored_address.value_or(""), ""};
  Condition progress(runtime_);
  const auto poll_server = [&](Address address) -> Task<> {
    for (rpc::RetryPolicy retry(runtime_, endpoint_, rpc::Priority::kForeground); !result.ok();) {
      const auto response = co_await endpoint_.call(address, request, deadline - runtime_.get_time());
      progress.notify_all();
      if (result.ok()) co_return;
      if (!response.ok() && !has_leaderless_voter) co_return failed_addresses.push_back(address);
      if (response.ok()) {
        // A server that was still starting may win the election.
        for (const Address& failed : std::exchange(failed_addresses, {})) polled_addresses.erase(failed);
        add_voters({response->voters().begin(), response->voters().end()});
        has_leaderless_voter = true;
        result = response->is_leader()
                     ? Result<Address>(address)
                     : absl::UnavailableError("the voters have no leader; a majority must be running");
      }
      co_await retry.wait();
    }
  };
  TaskScope pollers;
  const auto start_pollers = [&](size_t voter_count) {
    for (size_t index = 0; index < std::min(voter_count, voters_.size()); ++index) {
      if (polled_addresses.insert(voters_[index].address()).second)
        pollers.spawn(poll_server(voters_[index].address()));
    }
  };
  start_pollers(1);
  if (!pollers.is_empty())
    co_await progress.wait_for(endpoint_.get_round_trip().extend_delay(rpc::kHedgeDelay, rpc::kHedgeRoundTripCount));
  while (!result.ok() && runtime_.get_time() < deadline) {
    start_pollers(voters_.size());
    if (pollers.is_empty()) break;
    co_await progress.wait_until(deadline);
  }
  co_return result;
}

Task<std::vector<proto::ServerRef>> collect_voters(Runtime& runtime, rpc::Endpoint& endpoint, GroupId group_id,
                                                   std::vector<proto::ServerRef> voters) {
  proto::FindLeaderRequest request;
  request.set_group_id(to_number(group_id));
  const auto is_leader = [](const proto::FindLeaderRequest::Response& response) { return response.is_leader(); };
  std::set<Address> asked_addresses;
  for (bool has_leader = false; !has_leader;) {
    std::vector<Address> addresses;
    for (const proto::ServerRef& voter : voters) {
      if (asked_addresses.insert(voter.address()).second) addresses.push_back(voter.address());
    }
    if (addresses.empty()) break;
    const auto result = co_await rpc::gather_responses(
        runtime, endpoint, std::move(addresses), request,
        {.hedge_delay = rpc::kHedgeDelay, .grace_period = rpc::kCallTimeout / 2, .timeout = rpc::kCallTimeout / 2},
        is_leader);
    for (const auto& [address, response] : result.responses) {
      has_leader |= response.is_leader();
      voters.insert(voters.end(), response.voters().begin(), response.voters().end());
    }
  }
  co_return voters;
}

}  // namespace fedpool::consensus
