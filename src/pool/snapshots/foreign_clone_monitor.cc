#include "pool/snapshots/foreign_clone_monitor.h"

#include "base/log.h"
#include "consensus/leader_client.h"
#include "pool/snapshots/clone_commands.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

constexpr Duration kPollInterval = 10s;
// A deletion waits this long for a pool that does not answer.
constexpr Duration kReleaseTimeout = 3s;
constexpr size_t kMaxConcurrentPools = 16;

// Returns the volume_ids of the clones in `pool_id` whose snapshot has lost blocks.
std::vector<uint32_t> list_damaged_clones(const ReplicatedState& state, PoolId pool_id) {
  std::vector<uint32_t> volume_ids;
  for (const proto::VolumeLayout& volume : state.get_snapshot().volumes()) {
    for (const proto::VolumeSnapshot& snapshot : volume.snapshots()) {
      if (snapshot.foreign_clones().empty() || check_complete(state, volume, snapshot).ok()) continue;
      for (const proto::ForeignClone& clone : snapshot.foreign_clones()) {
        if (PoolId{clone.pool_id()} == pool_id) volume_ids.push_back(clone.volume_id());
      }
    }
  }
  return volume_ids;
}

}  // namespace

ForeignCloneMonitor::ForeignCloneMonitor(ManagerContext& context) : context_(context) { tasks_.spawn(poll_pools()); }

std::map<PoolId, std::set<uint32_t>> ForeignCloneMonitor::list_clones() const {
  std::map<PoolId, std::set<uint32_t>> volume_ids;
  for (const proto::VolumeLayout& volume : context_.state.get_snapshot().volumes()) {
    for (const proto::VolumeSnapshot& snapshot : volume.snapshots()) {
      for (const proto::ForeignClone& clone : snapshot.foreign_clones())
        volume_ids[PoolId{clone.pool_id()}].insert(clone.volume_id());
    }
  }
  return volume_ids;
}

Task<> ForeignCloneMonitor::poll_pools() {
  while (true) {
    co_await sleep_for(context_.server.runtime, kPollInterval);
    if (context_.needs_recovery()) continue;
    if (list_clones().empty()) {
      co_await record_added_.wait();
    } else {
      co_await release_snapshots();
    }
  }
}

Task<> ForeignCloneMonitor::release_snapshots() {
  const std::map<PoolId, std::set<uint32_t>> clones = list_clones();
  if (clones.empty() || context_.needs_recovery()) co_return;
  co_await run_in_parallel(context_.server.runtime, clones.size(), kMaxConcurrentPools, [&](size_t index) -> Task<> {
    const auto& [pool_id, volume_ids] = *std::next(clones.begin(), static_cast<ptrdiff_t>(index));
    const Status status = co_await release_for_pool(pool_id, volume_ids);
    if (!status.ok())
      log_debug("cannot check the clones in pool_id={:016x}: {}", to_number(pool_id), get_message(status));
  });
}

Task<Status> ForeignCloneMonitor::release_for_pool(PoolId pool_id, std::set<uint32_t> volume_ids) {
  const ServerContext& server = context_.server;
  const Result<proto::PoolRef> pool =
      (co_await run_with_timeout(server.runtime, kReleaseTimeout,
                                 server.directory.find_pool_by_id(pool_id, /*was_registered=*/false, {})))
          .value_or(absl::DeadlineExceededError("the directory does not answer"));
  // kNotFound proves that the pool is deleted.
  if (!pool.ok() && !absl::IsNotFound(pool.status())) co_return pool.status();
  if (pool.ok()) {
    consensus::LeaderClient manager(server.runtime, server.endpoint, get_group_id(pool_id),
                                    {pool->voters().begin(), pool->voters().end()});
    proto::ListIndependentClonesRequest request;
    request.set_pool_id(to_number(pool_id));
    request.mutable_volume_ids()->Add(volume_ids.begin(), volume_ids.end());
    for (const uint32_t volume_id : list_damaged_clones(context_.state, pool_id))
      request.add_damaged_volume_ids(volume_id);
    const auto response = co_await manager.call_leader(std::move(request), kReleaseTimeout);
    if (!response.ok()) co_return response.status();
    volume_ids = {response->volume_ids().begin(), response->volume_ids().end()};
  }
  for (bool is_finished = volume_ids.empty(); !is_finished;) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await context_.log.commit_command([&] {
      proto::PoolCommand command = make_clone_release_command(context_.state, pool_id, volume_ids);
      is_finished = command.volumes().empty();
      return command;
    }));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::pool
