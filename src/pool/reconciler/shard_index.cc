#include "pool/reconciler/shard_index.h"

#include <algorithm>
#include <utility>

namespace fedpool::pool {
namespace {

void set_membership(ShardSet& shards, uint32_t shard_index, bool is_member) {
  if (is_member) {
    shards.insert(shard_index);
  } else {
    shards.erase(shard_index);
  }
}

}  // namespace

ShardIndex::ServerList ShardIndex::update_shard(const proto::ShardRecord& shard) {
  const uint32_t index = shard.shard_index();
  if (index >= servers_by_shard_.size()) servers_by_shard_.resize(index + 1);
  ServerList previous_servers = std::exchange(servers_by_shard_[index], {});
  for (const ServerId server_id : previous_servers) {
    ServerShards& shards = shards_by_server_[server_id];
    shards.erase(index);
    if (shards.empty()) shards_by_server_.erase(server_id);
  }
  for (const proto::GrantRecord& record : shard.grants()) {
    shards_by_server_[servers_by_shard_[index].emplace_back(get_server_id(record.server()))][index] = false;
  }
  for (const proto::ShardMember& replica : shard.config().replicas()) {
    shards_by_server_[get_server_id(replica.server())][index] = true;
  }
  set_membership(moving_shards_, index, is_moving(shard));
  set_membership(unplaced_shards_, index, !shard.has_config());
  set_membership(voluntary_shards_, index,
                 (is_moving(shard) && !is_repair(shard.move_cause())) ||
                     (shard.has_config() && !list_replica_intents(shard).empty()));
  return previous_servers;
}

const ShardIndex::ServerShards& ShardIndex::get_server_shards(ServerId server_id) const {
  static const ServerShards kNoShards;
  const auto entry = shards_by_server_.find(server_id);
  return entry == shards_by_server_.end() ? kNoShards : entry->second;
}

bool ShardIndex::has_replica(ServerId server_id) const {
  return std::ranges::any_of(get_server_shards(server_id), [](const auto& entry) { return entry.second; });
}

}  // namespace fedpool::pool
