#include "membership/fleet_poll.h"

#include <map>

#include "base/server_ref.h"
#include "membership/fleet_client.h"
#include "membership/server_record.h"
#include "runtime/parallel.h"

namespace fedpool::membership {

bool FleetPoll::is_settled(const proto::ServerRef& server) const {
  return answered_ids_.contains(fedpool::get_server_id(server)) ||
         membership_.is_fenced(fedpool::get_server_id(server));
}

Task<std::set<std::string>> FleetPoll::ask_servers(std::vector<proto::ServerRef> servers) {
  constexpr size_t kWindowSize = 64;
  co_await run_in_parallel(runtime_, servers.size(), kWindowSize, [&](size_t index) -> Task<> {
    const proto::ServerRef& server = servers[index];
    if (is_settled(server) || co_await ask_server(server)) co_return;
    const Result<proto::ServerRecord> record = co_await membership_.locate_server(server);
    if (record.ok() && record->server().address() != server.address()) co_await ask_server(record->server());
    if (!is_settled(server)) co_await ask_successor(server);
  });
  std::set<std::string> silent_names;
  for (const proto::ServerRef& server : servers) {
    if (!is_settled(server) && !membership_.is_removed(fedpool::get_server_id(server)))
      silent_names.insert(server.name());
  }
  co_return silent_names;
}

Task<std::set<std::string>> FleetPoll::ask_fleet() {
  if (std::exchange(has_asked_fleet_, true)) co_await retry_.wait();
  std::set<std::string> silent_names = co_await ask_listed_servers(local_address_);
  if (!silent_names.empty() || remote_sources_.empty()) co_return silent_names;
  co_return co_await ask_listed_servers(remote_sources_[runtime_.get_random().draw_below(remote_sources_.size())]);
}

Task<std::set<std::string>> FleetPoll::ask_listed_servers(Address source) {
  FleetClient client(runtime_, endpoint_, {source});
  const Result<std::vector<proto::ServerRecord>> records = co_await client.list_servers(/*includes_replaced=*/true);
  if (!records.ok()) co_return std::set{source};
  std::vector<proto::ServerRef> servers;
  std::multimap<std::string_view, const proto::ServerRecord*> records_by_name;
  for (const proto::ServerRecord& record : *records) records_by_name.emplace(record.server().name(), &record);
  for (const proto::ServerRecord& record : *records) {
    const auto [first, last] = records_by_name.equal_range(record.server().name());
    const auto is_successor = [&](const auto& entry) {
      return is_newer_identity(*entry.second, record) && has_replaced_disk(entry.second->server(), record.server());
    };
    if (is_alive(record) || std::none_of(first, last, is_successor)) servers.push_back(record.server());
  }
  co_return co_await ask_servers(std::move(servers));
}

// The server may have both a new disk and a new address. The question decides whether that disk answers for `server`.
Task<> FleetPoll::ask_successor(proto::ServerRef server) {
  const std::optional<proto::ServerRecord> record = membership_.find_server_by_name(server.name());
  if (!record || record->server().server_id() == server.server_id() || record->server().rack() != server.rack() ||
      record->server().address() == server.address()) {
    co_return;
  }
  server.set_address(record->server().address());
  co_await ask_server(std::move(server));
}

Task<bool> FleetPoll::ask_server(proto::ServerRef server) {
  if (!co_await question_(server)) co_return false;
  answered_ids_.insert(fedpool::get_server_id(server));
  if (server.address() != local_address_) remote_sources_.push_back(server.address());
  co_return true;
}

}  // namespace fedpool::membership
