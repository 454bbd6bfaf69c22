#pragma once

#include <map>
#include <set>

#include "base/check.h"
#include "client/volume.h"
#include "client/volume/recent_writers.h"
#include "runtime/condition.h"

namespace fedpool::nbd {

// Aborts on a request that violates the contract of client::Volume.
struct MemoryVolume final : client::Volume {
  MemoryVolume(Scheduler& scheduler, size_t size_bytes) : scheduler(scheduler), content(size_bytes, '\0') {}

  [[nodiscard]] std::string get_unique_id() const override { return make_unique_volume_id(pool_id, VolumeId{1}); }
  [[nodiscard]] uint64_t get_size_bytes() const override { return content.size(); }
  void add_connection() override { ++connection_count; }
  void remove_connection() override { --connection_count; }

  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    start_request(offset, length);
    co_await sleep_for(scheduler, read_latency);
    FEDPOOL_CO_RETURN_IF_ERROR(error);
    co_return Buffer::copy_from(to_bytes(content).subspan(offset, length));
  }

  Task<> acquire_range(uint64_t offset, uint64_t length, TimePoint /*deadline*/,
                       const client::RequestOrigin& /*origin*/) override {
    for (uint64_t index = offset / shard_bytes; index <= (offset + length - 1) / shard_bytes; ++index) {
      fence_count += acquired_shards.insert(index).second;
    }
    co_return;
  }

  Task<Status> write(uint64_t offset, Buffer data, const client::RequestOrigin& origin) override {
    start_request(offset, data.size());
    if (request_count % writes_per_fence == 0) ++fence_count;
    co_await acquire_range(offset, data.size(), TimePoint::max(), origin);
    co_await sleep_for(scheduler, write_latency);
    FEDPOOL_CO_RETURN_IF_ERROR(error);
    if (writers.record_write(origin, {offset / kBlockBytes, divide_rounding_up(offset + data.size(), kBlockBytes)})) {
      conflict_number = ++fence_count;
    }
    while (checks_origin && !origin.is_confirmed(fence_count)) {
      confirmed_fence_counts.insert(fence_count);
      Status status = co_await origin.wait_for_confirmation(fence_count, fence_count, takeover_delay);
      if (absl::IsDeadlineExceeded(status)) {
        status = co_await origin.wait_for_confirmation(fence_count, fence_count, std::nullopt);
        ++fence_count;
      }
      FEDPOOL_CO_RETURN_IF_ERROR(status);
    }
    if (checks_origin && origin.is_superseded(conflict_number)) co_return absl::AbortedError("superseded");
    if (checks_origin && origin.is_disconnected()) co_return absl::CancelledError("the client has disconnected");
    content.replace(offset, data.size(), to_text(data));
    co_return absl::OkStatus();
  }

  Task<Status> write_zeroes(uint64_t offset, uint64_t length, const client::RequestOrigin& origin) override {
    return write(offset, Buffer::allocate_zeroed(length), origin);
  }

  Task<Result<std::vector<client::AllocationExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    const Result<Buffer> data = co_await read(offset, length);
    FEDPOOL_CO_RETURN_IF_ERROR(data.status());
    std::vector<client::AllocationExtent> extents;
    for (const uint8_t byte : *data) {
      if (extents.empty() || extents.back().is_zero != (byte == 0)) extents.push_back({.is_zero = byte == 0});
      ++extents.back().length;
    }
    co_return extents;
  }

  void start_request(uint64_t offset, uint64_t length) {
    FEDPOOL_CHECK(length > 0 && offset < content.size() && length <= content.size() - offset, "offset={} length={}",
                  offset, length);
    ++request_count;
    requested_bytes += length;
    if (requested_bytes > max_requested_bytes) error = absl::UnavailableError("no quorum");
  }

  Scheduler& scheduler;
  int connection_count = 0;
  std::string content;
  PoolId pool_id{1};
  Duration read_latency = 100us;
  Duration write_latency = 200us;
  Status error;
  bool checks_origin = false;
  uint64_t fence_count = 1;
  uint64_t conflict_number = 0;
  uint64_t shard_bytes = UINT64_MAX;
  std::set<uint64_t> acquired_shards{0};
  std::set<uint64_t> confirmed_fence_counts;
  client::RecentWriters writers;
  std::optional<Duration> takeover_delay;  // A confirmation that takes longer is followed by another fence.
  uint64_t writes_per_fence = UINT64_MAX;
  size_t request_count = 0;
  uint64_t requested_bytes = 0;
  uint64_t max_requested_bytes = UINT64_MAX;  // Beyond it, `error` is set.
};

// The pools "a" and "b", each with the volume "disk".
struct MemoryCatalog final : client::VolumeCatalog {
  MemoryCatalog(Scheduler& scheduler, size_t volume_bytes) {
    for (const char* pool_name : {"a", "b"})
      volume_by_pool[pool_name] = std::make_shared<MemoryVolume>(scheduler, volume_bytes);
  }

  Task<Result<std::shared_ptr<client::Volume>>> open_volume(ExportName name) override {
    FEDPOOL_CO_RETURN_IF_ERROR(lookup_error);
    if (name.volume_name != "disk" || !volume_by_pool.contains(name.pool_name)) {
      co_return absl::NotFoundError("no such volume");
    }
    co_return volume_by_pool[name.pool_name];
  }

  Task<Result<std::shared_ptr<client::Snapshot>>> open_snapshot(ExportName name, std::string snapshot_name) override {
    if (!snapshot || name.to_short_string() != "a/disk" || snapshot_name != "new")
      co_return absl::NotFoundError("no such snapshot");
    co_return snapshot;
  }

  Task<Result<std::vector<std::string>>> list_pools() override { co_return std::vector<std::string>{"a", "b"}; }
  Task<Result<std::vector<std::string>>> list_volumes(std::string pool_name, std::optional<PoolId> pool_id) override {
    if (pool_id && *pool_id != volume_by_pool[pool_name]->pool_id) co_return absl::NotFoundError("no such pool");
    co_return std::vector<std::string>{"disk"};
  }

  Task<Result<client::CredentialKey>> get_credential_key(std::string pool_name, std::string identity) override {
    if (credential_delay > 0s) co_await sleep_for(volume_by_pool["a"]->scheduler, credential_delay);
    FEDPOOL_CO_RETURN_IF_ERROR(credential_error);
    const auto key = keys.find({pool_name, identity});
    if (key == keys.end()) co_return absl::NotFoundError("no such credential");
    co_return client::CredentialKey{key->second, volume_by_pool[pool_name]->pool_id};
  }

  std::map<std::string, std::shared_ptr<MemoryVolume>> volume_by_pool;
  std::map<std::pair<std::string, std::string>, std::string> keys;  // By pool and identity.
  std::shared_ptr<client::Snapshot> snapshot;                       // Of a/disk, with the name "new".
  Status credential_error;
  Duration credential_delay{};
  Status lookup_error;
};

}  // namespace fedpool::nbd
