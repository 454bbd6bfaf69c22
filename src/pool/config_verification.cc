#include "pool/config_verification.h"

#include <set>

#include "base/test_hooks.h"
#include "consensus/raft_config.h"
#include "runtime/parallel.h"

namespace fedpool::pool {
namespace {

using ConfigBound = proto::GetConfigBoundRequest::Response;

Task<std::map<ServerId, ConfigBound>> collect_bounds(const ServerContext& server, std::vector<proto::ServerRef> voters,
                                                     proto::GetConfigBoundRequest request) {
  std::map<ServerId, ConfigBound> bounds;
  for (std::set<Address> called_addresses;;) {
    std::vector<Address> addresses;
    for (const proto::ServerRef& voter : std::exchange(voters, {})) {
      if (called_addresses.insert(voter.address()).second) addresses.push_back(voter.address());
    }
    if (addresses.empty()) co_return bounds;
    co_await run_in_parallel(server.runtime, addresses.size(), addresses.size(), [&](size_t index) -> Task<> {
      const Result<ConfigBound> bound =
          co_await server.endpoint.call(addresses[index], request, rpc::Priority::kBackground);
      if (!bound.ok()) co_return;
      voters.insert(voters.end(), bound->voters().begin(), bound->voters().end());
      bounds.try_emplace(ServerId{bound->server_id()}, *bound);
    });
  }
}

}  // namespace

Result<ConfigBound> get_config_bound(const consensus::Group& group, const ReplicatedState& state,
                                     uint32_t shard_index) {
  const std::optional<consensus::LogSummary> summary = group.summarize_log();
  if (!summary) return absl::UnavailableError("the voter's log is incomplete");
  ConfigBound bound;
  bound.set_server_id(group.get_local_server().server_id());
  *bound.mutable_position() = consensus::to_message(summary->position);
  *bound.mutable_raft_config() = summary->config;
  for (proto::ServerRef& voter : group.get_voters()) *bound.add_voters() = std::move(voter);
  if (std::cmp_less(shard_index, state.get_snapshot().shards_size())) {
    bound.set_config_number(state.get_snapshot().shards(static_cast<int>(shard_index)).config().number());
  }
  for (const std::string& bytes : summary->unapplied_commands) {
    proto::PoolCommand command;
    if (!command.ParseFromString(bytes)) continue;
    for (const proto::ShardRecord& shard : command.shards()) {
      if (shard.shard_index() == shard_index)
        bound.set_config_number(std::max(bound.config_number(), shard.config().number()));
    }
  }
  return bound;
}

Task<bool> verify_config(const ServerContext& server, std::vector<proto::ServerRef> voters, proto::ShardConfig config) {
  if (FEDPOOL_PLANTED_BUG("pool.resume_without_voters")) co_return true;
  proto::GetConfigBoundRequest request;
  request.set_pool_id(config.pool_id());
  request.set_shard_index(config.shard_index());
  std::map<ServerId, ConfigBound> bounds = co_await collect_bounds(server, std::move(voters), request);
  // The local disk is the one in doubt.
  const ServerId local_id = get_server_id(server.get_local_server());
  bounds.erase(local_id);
  consensus::LogPosition position;
  for (const auto& [server_id, bound] : bounds) position = std::max(position, consensus::to_position(bound.position()));
  const auto has_answered = [&](ServerId server_id) { return bounds.contains(server_id); };
  co_return std::ranges::any_of(bounds, [&](const auto& entry) {
    const ConfigBound& bound = entry.second;
    return consensus::to_position(bound.position()) == position && bound.config_number() == config.number() &&
           consensus::intersects_every_majority(bound.raft_config(), local_id, has_answered);
  });
}

}  // namespace fedpool::pool
