#pragma once

#include "consensus/group_host.h"
#include "consensus/peer_monitor.h"
#include "market/auction.h"
#include "pool/pool.pb.h"
#include "rpc/method_set.h"

namespace fedpool::pool {

using rpc::ResponseTask;

// A shard record takes about 1 KiB. The rest is for the log and for other pools.
inline constexpr uint64_t kMetadataBytesPerShard = 8 * kKiB;
inline constexpr Duration kColdStartDuration = 90s;

// The methods of directory::DirectoryClient that pools need. The directory is a higher layer.
class PoolDirectory {
 public:
  virtual ~PoolDirectory() = default;

  virtual Task<Result<proto::PoolRef>> find_pool(std::string pool_name) = 0;
  virtual Task<Result<proto::PoolRef>> find_pool_by_id(PoolId pool_id) = 0;
  virtual Task<Status> register_pool(proto::PoolRef pool, uint64_t revision) = 0;
  virtual Task<Status> unregister_pool(PoolId pool_id) = 0;
};

// The modules of one server that its managers and its member agent share.
struct ServerContext {
  Runtime& runtime;
  rpc::Endpoint& endpoint;
  membership::Membership& membership;
  consensus::PeerMonitor& monitor;
  consensus::GroupHost& group_host;
  market::Auction& auction;
  PoolDirectory& directory;
  const proto::DiskEvidence& disk_evidence;
  uint64_t metadata_capacity_bytes;
  TimePoint restart_time;  // When this process started; TimePoint::min() if its disk was empty then.

  [[nodiscard]] const proto::ServerRef& get_local_server() const { return monitor.get_local_state().server; }

  // Whether a large fleet may be in a cold start. Its hosts are then busy with connections, so silence means little,
  // and work that would open further connections should wait.
  [[nodiscard]] bool is_fleet_starting() const {
    return membership.is_large_fleet() && runtime.get_time() < restart_time + kColdStartDuration;
  }

  // Returns the interval at which every server may call the directory for the fleet to make `calls_per_second`.
  [[nodiscard]] Duration get_directory_call_interval(double calls_per_second) const {
    double server_count = 0;
    for (const proto::RackSummary& rack : membership.get_rack_summaries())
      server_count += rack.up_count() + rack.down_count();
    return runtime.get_random().add_jitter(from_seconds(server_count / calls_per_second));
  }

  // Every voter stores the record of every shard, so a small metadata map limits the count.
  [[nodiscard]] uint32_t choose_shard_count(const proto::PoolTarget& target) const {
    return std::clamp<uint64_t>(metadata_capacity_bytes / kMetadataBytesPerShard, 1,
                                auction.choose_shard_count(target));
  }
};

inline consensus::GroupId get_group_id(PoolId pool_id) { return consensus::GroupId{to_number(pool_id)}; }

}  // namespace fedpool::pool
