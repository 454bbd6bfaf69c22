#include "consensus/replica_search.h"

#include <map>

#include "consensus/consensus.pb.h"
#include "consensus/raft_config.h"
#include "membership/server_record.h"
#include "runtime/parallel.h"

namespace fedpool::consensus {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr size_t kMaxConcurrentCallCount = 64;

using ServersByName = std::map<std::string, proto::ServerRef>;

class ReplicaSearch {
 public:
  ReplicaSearch(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership, ReplicaQuery query)
      : runtime_(runtime), endpoint_(endpoint), membership_(membership), query_(std::move(query)) {}

  // The servers that are likely to hold up the search come first, so that a repeated search stays cheap.
  Task<ReplicaSearchResult> run_search() {
    const bool allows_silence = query_.trusts_published_voters && membership_.is_large_fleet();
    ServersByName first_servers;
    ServersByName other_servers;
    for (const proto::ServerRef& voter : query_.published_voters) {
      if (!membership_.is_forgotten(get_server_id(voter))) first_servers[voter.name()] = voter;
    }
    const std::vector<proto::ServerRecord> records = membership_.list_known_servers();
    for (const proto::ServerRecord& record : records) {
      const std::string& name = record.server().name();
      const bool is_first = first_servers.contains(name) || (!allows_silence && !membership::is_alive(record));
      (is_first ? first_servers : other_servers)[name] = record.server();
    }
    co_await query_servers(std::move(first_servers));
    if (result_.silent_servers.empty()) {
      co_await query_servers(std::move(other_servers));
      if (allows_silence && 2 * result_.silent_servers.size() < records.size()) result_.silent_servers.clear();
    }
    co_return std::move(result_);
  }

 private:
  Task<> query_servers(ServersByName servers) {
    auto next = servers.begin();
    co_await run_in_parallel(runtime_, servers.size(), kMaxConcurrentCallCount, [&](size_t /*index*/) -> Task<> {
      const proto::ServerRef& server = next++->second;
      if (contains_server(query_.ignored_servers, get_server_id(server)) || co_await query_server(server)) co_return;
      const Result<proto::ServerRecord> record = co_await membership_.locate_server(server);
      const bool has_moved = record.ok() && record->server().address() != server.address();
      if (!has_moved || !co_await query_server(record->server())) result_.silent_servers.insert(server.name());
    });
  }

  // Returns whether the server has answered. A new disk answers for the former identities of its server.
  Task<bool> query_server(proto::ServerRef server) {
    const auto callee = co_await endpoint_.call(server.address(), proto::GetClusterRecordRequest(), kCallTimeout);
    if (!callee.ok() || callee->server().name() != server.name()) co_return false;
    // A server of another cluster has no replica.
    if (!membership_.publish_cluster_record(callee->cluster()).ok()) co_return true;
    proto::FindLeaderRequest request;
    request.set_group_id(to_number(query_.group_id));
    const Status status = (co_await endpoint_.call(server.address(), request, kCallTimeout)).status();
    if (status.ok()) result_.holders.push_back(callee->server());
    co_return status.ok() || absl::IsNotFound(status);
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  membership::Membership& membership_;
  ReplicaQuery query_;
  ReplicaSearchResult result_;
};

}  // namespace

Task<ReplicaSearchResult> search_replicas(Runtime& runtime, rpc::Endpoint& endpoint, membership::Membership& membership,
                                          ReplicaQuery query) {
  co_return co_await ReplicaSearch(runtime, endpoint, membership, std::move(query)).run_search();
}

}  // namespace fedpool::consensus
