#include "pool/manager/capacity_admission.h"

#include "market/bid.h"
#include "pool/state/catalog_commands.h"
#include "runtime/parallel.h"

namespace fedpool::pool {
namespace {

constexpr Duration kBidTimeout = 500ms;

// Judges a silent server by its last gossiped offer. A repair replaces one that has none.
Task<bool> has_free_bytes(const ServerContext& local, proto::ServerRef server, uint64_t byte_count,
                          bool may_use_reserve) {
  const auto response = co_await local.endpoint.call(server.address(), proto::BidRequest(), kBidTimeout);
  if (response.ok()) {
    const proto::Bid& bid = response->bid();
    co_return bid.granted_bytes() + byte_count <= market::get_capacity_limit(bid, may_use_reserve);
  }
  const auto record = co_await local.membership.locate_server(server);
  co_return !record.ok() ||
      static_cast<double>(record->offer().granted_capacity_bytes() + byte_count) <=
          static_cast<double>(record->offer().advertised_capacity_bytes()) * (1 - market::kCapacityReserve);
}

}  // namespace

Task<bool> can_acquire_excess_bytes(const ManagerContext& context, proto::PoolCommand command, bool may_use_reserve) {
  std::map<ServerId, std::pair<proto::ServerRef, uint64_t>> demands;
  for (const auto& [shard_index, excess_bytes] : compute_excess_bytes(context.state, command)) {
    for (const proto::GrantRecord* replica : list_final_replicas(context.state.get_shards()[shard_index])) {
      auto& [server, byte_count] = demands[get_server_id(replica->server())];
      server = replica->server();
      byte_count += excess_bytes;
    }
  }
  bool can_acquire = true;
  auto next_demand = demands.begin();
  co_await run_in_parallel(context.server.runtime, demands.size(), demands.size(), [&](size_t /*index*/) -> Task<> {
    const auto demand = next_demand++->second;
    if (!co_await has_free_bytes(context.server, demand.first, demand.second, may_use_reserve)) can_acquire = false;
  });
  co_return can_acquire;
}

}  // namespace fedpool::pool
