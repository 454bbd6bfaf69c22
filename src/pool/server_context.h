#pragma once

#include "consensus/group_host.h"
#include "health/peer_monitor.h"
#include "market/auction.h"
#include "pool/pool.pb.h"
#include "pool/snapshots/task_runner.h"
#include "pool/stop_announcements.h"
#include "rpc/method_set.h"
#include "rpc/retry_policy.h"

namespace fedpool::pool {

using rpc::ResponseTask;

// A shard record takes about 1 KiB. The rest is for the log and for other pools.
inline constexpr uint64_t kMetadataBytesPerShard = 8 * kKiB;

// The methods of directory::DirectoryClient that pools need. The directory is a higher layer.
class PoolDirectory {
 public:
  virtual ~PoolDirectory() = default;

  virtual Task<Result<proto::PoolRef>> find_pool(std::string pool_name) = 0;
  virtual Task<Result<proto::PoolRef>> find_pool_by_id(PoolId pool_id, bool was_registered,
                                                       proto::DirectoryPosition registered_position) = 0;
  // Has the pool's identifier and voters, and neither shards nor volumes. Needs no quorum of the directory.
  virtual Task<Result<proto::PoolLayout>> fetch_layout(std::string pool_name) = 0;
  virtual Task<Status> register_pool(proto::PoolRef pool, uint64_t revision, bool was_registered,
                                     proto::DirectoryPosition* position) = 0;
  virtual Task<Status> unregister_pool(PoolId pool_id) = 0;
};

// The modules of one server that its managers and its member agent share.
struct ServerContext {
  Runtime& runtime;
  rpc::Endpoint& endpoint;
  membership::Membership& membership;
  health::PeerMonitor& monitor;
  consensus::GroupHost& group_host;
  market::Auction& auction;
  PoolDirectory& directory;
  const proto::DiskEvidence& disk_evidence;
  uint64_t metadata_capacity_bytes;
  TimePoint restart_time;  // When this process started; TimePoint::min() if its disk was empty then.
  StopAnnouncements stop_announcements = {};
  TaskRunner* task_runner = nullptr;  // Without one, the managers refuse snapshots.

  [[nodiscard]] const proto::ServerRef& get_local_server() const { return monitor.get_local_state().server; }

  // Returns the interval at which every server may call the directory for the fleet to make `calls_per_second`.
  [[nodiscard]] Duration get_directory_call_interval(double calls_per_second) const {
    return runtime.get_random().add_jitter(membership.get_fleet_size().get_shared_interval(calls_per_second));
  }

  [[nodiscard]] rpc::RetryPolicy make_retry_policy(rpc::Priority priority) const {
    return {runtime, endpoint, priority};
  }

  // Every voter stores the record of every shard, so a small metadata map limits the count.
  [[nodiscard]] uint32_t choose_shard_count(const proto::PoolTarget& target) const {
    return std::clamp<uint64_t>(metadata_capacity_bytes / kMetadataBytesPerShard, 1,
                                auction.choose_shard_count(target));
  }
};

inline consensus::GroupId get_group_id(PoolId pool_id) { return consensus::GroupId{to_number(pool_id)}; }

}  // namespace fedpool::pool
