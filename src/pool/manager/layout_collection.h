#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "pool/member.pb.h"
#include "pool/server_context.h"

namespace fedpool::pool {

struct CollectedLayout {
  // Has the newest catalog, the newest config of each shard, and the voters of the newest roster.
  proto::PoolLayout layout;
  std::optional<proto::ServerRef> catalog_source;   // Absent if the initial layout had the newest catalog.
  uint64_t term = 0;                                // Of the newest roster.
  std::set<ServerId> members;                       // The servers that store a part.
  std::vector<proto::ServerRef> silent_servers;     // Those that a roster or a config names, and that did not answer.
  bool has_voter = false;                           // A server that answered has a replica of the pool's group.
  bool is_pool_deleted = false;                     // A server that answered has a tombstone of the pool.
  std::map<ServerId, proto::MemberReport> reports;  // Not from collect_layout().
  // Indices that a volume uses, and for which no part has a config. Not from collect_layout().
  std::set<uint32_t> unlocated_shards;

  // The shard indices of which each server stores a config. A former member of a shard may store only others.
  std::set<std::pair<ServerId, uint32_t>> stored_shards;

  // Whether `stored_shards` has a majority of any shard. Its roster then names the present members of all.
  [[nodiscard]] bool has_majority() const;
};

// Merges `layout` with the parts that the pool's servers store: those in `roster`, and all that their parts name.
// Needs no manager. Returns once all have answered or failed, at the latest after `timeout`. Requests only the headers
// of their catalogs.
Task<CollectedLayout> collect_layout(const ServerContext& server, proto::PoolLayout layout, proto::PoolRoster roster,
                                     Duration timeout);

// Requests the records of a newer catalog too, unless `omits_records`.
Task<CollectedLayout> collect_layout_and_reports(const ServerContext& server, proto::PoolLayout layout,
                                                 proto::PoolRoster roster, Duration timeout,
                                                 bool omits_records = false);

}  // namespace fedpool::pool
