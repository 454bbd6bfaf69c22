#include "directory/name_scan.h"

#include "base/server_ref.h"
#include "pool/pool.pb.h"

namespace fedpool::directory {
namespace {

constexpr Duration kRecheckInterval = 5s;

}  // namespace

Task<Result<std::set<std::string>>> fetch_pool_names(rpc::Endpoint& endpoint, Address address, rpc::Priority priority) {
  const auto status = co_await endpoint.call(address, proto::GetDrainStatusRequest(), rpc::kCallTimeout, priority);
  FEDPOOL_CO_RETURN_IF_ERROR(status.status());
  std::set<std::string> names;
  for (const proto::DrainingPool& pool : status->pools()) names.insert(pool.pool_name());
  names.erase("");  // A new member has no catalog yet.
  co_return names;
}

NameScan::NameScan(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership, Address local_address,
                   Callbacks callbacks)
    : runtime_(runtime),
      endpoint_(endpoint),
      membership_(membership),
      local_address_(std::move(local_address)),
      callbacks_(std::move(callbacks)) {
  tasks_.spawn(query_fleet());
  tasks_.spawn(recheck_holders());
}

membership::FleetPoll NameScan::make_poll() {
  return {runtime_, endpoint_, membership_, local_address_, std::bind_front(&NameScan::query_server, this)};
}

Task<> NameScan::query_fleet() {
  for (membership::FleetPoll poll = make_poll(); !has_all_answers();) silent_names_ = co_await poll.ask_fleet();
}

// A name is also released if its holder learns that the pool is deleted.
Task<> NameScan::recheck_holders() {
  while (true) {
    if (has_all_answers() && holders_by_name_.empty()) {
      if ((co_await callbacks_.commit_completion()).ok()) co_return;
    }
    co_await sleep_for(runtime_, kRecheckInterval);
    std::map<ServerId, proto::ServerRef> holders;
    for (const auto& [pool_name, servers] : holders_by_name_) holders.insert(servers.begin(), servers.end());
    std::vector<proto::ServerRef> servers;
    for (const auto& [server_id, server] : holders) {
      if (membership_.is_removed(server_id)) erase_holder(server_id);
      servers.push_back(server);
    }
    membership::FleetPoll poll = make_poll();
    co_await poll.ask_servers(std::move(servers));
  }
}

void NameScan::erase_holder(ServerId server_id) {
  for (auto& [pool_name, servers] : holders_by_name_) servers.erase(server_id);
  std::erase_if(holders_by_name_, [](const auto& entry) { return entry.second.empty(); });
}

Task<bool> NameScan::query_server(proto::ServerRef server) {
  const auto callee = co_await endpoint_.call(server.address(), proto::GetClusterRecordRequest());
  if (!callee.ok()) co_return false;
  if (callee->server().server_id() != server.server_id() && !has_replaced_disk(callee->server(), server))
    co_return false;
  Result<std::set<std::string>> names = co_await fetch_pool_names(endpoint_, server.address());
  if (!names.ok()) co_return false;
  erase_holder(get_server_id(server));
  for (const std::string& name : *names) {
    if (!callbacks_.is_registered(name)) holders_by_name_[name][get_server_id(server)] = server;
  }
  co_return true;
}

}  // namespace fedpool::directory
