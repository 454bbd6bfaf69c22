#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "pool/state/shard_queries.h"

namespace fedpool::pool {

using ShardSet = absl::btree_set<uint32_t>;

// Finds committed shard records by server and by condition, so that a manager need not scan them.
class ShardIndex {
 public:
  using ServerList = absl::InlinedVector<ServerId, 6>;
  // Maps the index of each shard in which a server has a grant record to whether it holds a replica there.
  using ServerShards = absl::btree_map<uint32_t, bool>;

  // Call with each committed record. Returns the servers of its previous version.
  ServerList update_shard(const proto::ShardRecord& shard);

  [[nodiscard]] const ServerShards& get_server_shards(ServerId server_id) const;
  [[nodiscard]] bool has_replica(ServerId server_id) const;
  [[nodiscard]] const ShardSet& get_moving_shards() const { return moving_shards_; }
  [[nodiscard]] const ShardSet& get_unplaced_shards() const { return unplaced_shards_; }
  // Counts the shards with a move other than a repair, or with the intent of any move.
  [[nodiscard]] size_t count_voluntary_moves() const { return voluntary_shards_.size(); }

 private:
  std::vector<ServerList> servers_by_shard_;
  std::map<ServerId, ServerShards> shards_by_server_;
  ShardSet moving_shards_;
  ShardSet unplaced_shards_;
  ShardSet voluntary_shards_;
};

}  // namespace fedpool::pool
