#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/holder_scan.h"
#include "membership/fleet_client.h"
#include "pool/pool.pb.h"

namespace fedpool::directory {

using LayoutAnswer = std::optional<proto::GetPoolLayoutRequest::Response>;

// A request in which only requires_confirmation, accepts_unverified and selection are set.
using LayoutQuery = proto::GetPoolLayoutRequest;

// Merges two answers about one pool. The manager's answer, or else the higher revision, supplies all but the configs.
// A revision does not order these, because a member reports only that of its catalog.
LayoutAnswer merge_answers(LayoutAnswer first, LayoutAnswer second);

// Asks servers for a pool's layout without the directory, and remembers the voters and members of each pool found.
// Each query returns the manager's answer if it is prompt, otherwise the merged answers, or nullopt.
class LayoutFinder {
 public:
  LayoutFinder(Runtime& runtime, rpc::Endpoint& endpoint) : runtime_(runtime), endpoint_(endpoint) {}

  // Asks the source and the voters of the last layout found under this name.
  Task<LayoutAnswer> query_known_servers(std::string pool_name, LayoutQuery query);
  // Asks some members of that layout, and the voters for which their racks report a new address.
  Task<LayoutAnswer> query_located_servers(membership::FleetClient fleet, std::string pool_name, LayoutQuery query);
  Task<LayoutAnswer> query_voters(proto::PoolRef pool, LayoutQuery query);
  // Merges the answers of one shard's members into `answer`. This client may reach a majority although no server does.
  Task<LayoutAnswer> query_shard_members(proto::GetPoolLayoutRequest::Response answer, LayoutQuery query);
  // Asks every server until one knows the pool. pool.pool_id() may be 0. Only its manager can then introduce a pool for
  // which may_have_name() is false.
  Task<LayoutAnswer> search_fleet(membership::FleetClient fleet, proto::PoolRef pool, LayoutQuery query,
                                  bool requires_majority = false);

  // Returns the pool that last had the name, or 0.
  [[nodiscard]] uint64_t get_pool_id(const std::string& pool_name) const;
  // Records that the name now belongs to `pool_id`, or with 0 to no known pool.
  void set_pool_id(const std::string& pool_name, uint64_t pool_id);
  // False if the pool has lost its name, or another pool is known under it.
  [[nodiscard]] bool may_have_name(const std::string& pool_name, uint64_t pool_id) const;

 private:
  struct Location {
    uint64_t pool_id = 0;
    std::vector<Address> addresses;  // The source of the layout, then the other voters.
    std::vector<proto::ServerRef> voters;
    std::vector<proto::ServerRef> members;  // A sample, from the latest configs received.
  };

  Task<LayoutAnswer> query_servers(std::string pool_name, Location location, LayoutQuery query);
  void cache_location(const std::string& pool_name, const proto::PoolLayout& layout, const Address& source_address);

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  std::weak_ptr<HolderScan> scan_;  // Owned by the searches in progress.
  std::map<std::string, Location> locations_by_name_;
  std::set<uint64_t> former_pool_ids_;  // Servers that missed the deletion of these pools still answer for them.
};

}  // namespace fedpool::directory
