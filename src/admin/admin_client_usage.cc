// The usage of volumes, and the list of gateways.

#include <map>

#include "admin/admin_client.h"
#include "membership/server_record.h"
#include "replication/stored_bytes.pb.h"
#include "replication/volume_layout.h"
#include "rpc/hedged_call.h"
#include "runtime/parallel.h"
#include "server/server.pb.h"

namespace fedpool::admin {
namespace {

constexpr size_t kServerWindowSize = 256;
constexpr Duration kQueryTimeout = 2s;
// Bounds one step of a server.
constexpr size_t kMaxQueriedVolumeCount = 2048;

// Sorted by volume_id, and not empty.
using VolumeSpan = std::span<const proto::VolumeLayout* const>;

// Returns the identifier if there is only one volume, and otherwise 0.
uint32_t select_volumes(auto& request, VolumeSpan volumes) {
  request.set_first_volume_id(volumes.front()->volume_id());
  request.set_last_volume_id(volumes.back()->volume_id());
  return volumes.size() == 1 ? volumes.front()->volume_id() : 0;
}

struct StoredBytes {
  std::map<uint32_t, uint64_t> byte_counts;  // By volume_id.
  std::set<uint32_t> uncounted_shards;
};

// Asks one replica of each shard, and the next one for the shards that it has not counted.
Task<StoredBytes> count_stored_bytes(Runtime& runtime, rpc::Endpoint& endpoint, const proto::PoolLayout& layout,
                                     VolumeSpan volumes, std::set<Address>& silent_addresses) {
  StoredBytes stored;
  for (const proto::VolumeLayout* volume : volumes) {
    for (const uint32_t index : replication::list_volume_shards(*volume)) stored.uncounted_shards.insert(index);
  }
  for (int replica_index = 0;; ++replica_index) {
    std::map<Address, proto::GetStoredBytesRequest> requests;
    std::map<uint64_t, uint32_t> shard_by_grant;
    for (const proto::ShardConfig& config : layout.shards()) {
      if (!stored.uncounted_shards.contains(config.shard_index()) || replica_index >= config.replicas_size()) continue;
      const proto::ShardMember& replica = config.replicas(replica_index);
      requests[replica.server().address()].add_grant_ids(replica.grant_id());
      shard_by_grant[replica.grant_id()] = config.shard_index();
    }
    if (requests.empty()) co_return stored;
    std::vector<std::pair<Address, proto::GetStoredBytesRequest>> calls(requests.begin(), requests.end());
    co_await run_in_parallel(runtime, calls.size(), kServerWindowSize, [&](size_t index) -> Task<> {
      auto& [address, request] = calls[index];
      if (silent_addresses.contains(address)) co_return;
      request.set_volume_id(select_volumes(request, volumes));
      const auto response = co_await endpoint.call(address, request, kQueryTimeout);
      if (!response.ok()) {
        silent_addresses.insert(address);
        co_return;
      }
      for (const uint64_t grant_id : response->counted_grant_ids()) {
        if (shard_by_grant.contains(grant_id)) stored.uncounted_shards.erase(shard_by_grant[grant_id]);
      }
      for (const auto& [counted_id, byte_count] : response->byte_counts()) stored.byte_counts[counted_id] += byte_count;
    });
  }
}

// Returns the counters by volume_id. A volume without requests has no entry.
Task<Result<std::map<uint32_t, proto::VolumeUsage>>> fetch_request_counts(Runtime& runtime, rpc::Endpoint& endpoint,
                                                                          const proto::PoolLayout& layout,
                                                                          VolumeSpan volumes) {
  proto::GetUsageRequest request;
  request.set_pool_id(layout.pool_id());
  request.set_selected_volume_id(select_volumes(request, volumes));
  std::vector<Address> addresses;
  std::ranges::transform(layout.voters(), std::back_inserter(addresses), &proto::ServerRef::address);
  const auto response =
      co_await rpc::call_any(runtime, endpoint, addresses, request, {.delay = 200ms, .timeout = kQueryTimeout});
  FEDPOOL_CO_RETURN_IF_ERROR(response.status());
  std::map<uint32_t, proto::VolumeUsage> counts;
  for (const proto::VolumeUsage& volume : response->volumes()) counts[volume.volume_id()] = volume;
  co_return counts;
}

}  // namespace

Task<std::vector<VolumeUsage>> AdminClient::fetch_usage(const proto::PoolLayout& layout) {
  std::vector<const proto::VolumeLayout*> volumes(layout.volumes().pointer_begin(), layout.volumes().pointer_end());
  std::ranges::sort(volumes, {}, &proto::VolumeLayout::volume_id);
  std::vector<VolumeUsage> usages;
  std::set<Address> silent_addresses;
  Result<std::map<uint32_t, proto::VolumeUsage>> requests = std::map<uint32_t, proto::VolumeUsage>();
  for (size_t offset = 0; offset < volumes.size(); offset += kMaxQueriedVolumeCount) {
    const auto part = VolumeSpan(volumes).subspan(offset, std::min(kMaxQueriedVolumeCount, volumes.size() - offset));
    if (requests.ok()) requests = co_await fetch_request_counts(runtime_, endpoint_, layout, part);
    StoredBytes stored = co_await count_stored_bytes(runtime_, endpoint_, layout, part, silent_addresses);
    const auto is_uncounted = [&](uint32_t index) { return stored.uncounted_shards.contains(index); };
    for (const proto::VolumeLayout* volume : part) {
      VolumeUsage& usage = usages.emplace_back(make_volume_info(layout, *volume));
      if (stored.uncounted_shards.empty() ||
          std::ranges::none_of(replication::list_volume_shards(*volume), is_uncounted))
        usage.used_bytes = stored.byte_counts[volume->volume_id()];
      if (requests.ok()) usage.requests = (*requests)[volume->volume_id()];
    }
  }
  std::ranges::sort(usages, std::less(), &VolumeUsage::volume);
  co_return usages;
}

Task<Result<std::vector<VolumeUsage>>> AdminClient::list_volume_usage(std::string pool_name) {
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  const Result<proto::PoolLayout> layout = co_await fetch_current_layout(pool_name, selection);
  if (!layout.ok()) co_return layout.status();
  co_return co_await fetch_usage(*layout);
}

Task<Result<std::vector<GatewayInfo>>> AdminClient::list_gateways() {
  Result<std::vector<proto::ServerRecord>> servers = co_await fleet_.list_servers();
  if (!servers.ok()) co_return servers.status();
  std::erase_if(*servers, [](const proto::ServerRecord& record) { return !membership::is_alive(record); });
  const Result<std::vector<proto::PoolRef>> pools = co_await directory_.list_pools();
  if (!pools.ok()) co_return pools.status();
  std::map<std::string, GatewayInfo> gateways;
  const auto add_contact = [&](const proto::Attachment& contact) -> GatewayInfo& {
    GatewayInfo& gateway = gateways[contact.gateway_name()];
    if (gateway.name.empty() || contact.report_age_ms() < gateway.contact_age_ms) {
      gateway.name = contact.gateway_name();
      gateway.host = contact.address().substr(0, contact.address().rfind(':'));
      gateway.contact_age_ms = contact.report_age_ms();
    }
    return gateway;
  };
  co_await run_in_parallel(runtime_, servers->size(), kServerWindowSize, [&](size_t index) -> Task<> {
    const auto response =
        co_await endpoint_.call((*servers)[index].server().address(), proto::ListGatewaysRequest(), kQueryTimeout);
    if (response.ok()) std::ranges::for_each(response->contacts(), add_contact);
  });
  co_await run_in_parallel(runtime_, pools->size(), kServerWindowSize, [&](size_t index) -> Task<> {
    const proto::PoolRef& pool = (*pools)[index];
    proto::ListAttachmentsRequest request;
    request.set_pool_id(pool.pool_id());
    std::vector<Address> addresses;
    std::ranges::transform(pool.voters(), std::back_inserter(addresses), &proto::ServerRef::address);
    const auto response =
        co_await rpc::call_any(runtime_, endpoint_, addresses, request, {.delay = 200ms, .timeout = kQueryTimeout});
    if (!response.ok()) co_return;
    for (const proto::Attachment& attachment : response->attachments()) {
      GatewayInfo& gateway = add_contact(attachment);
      gateway.connection_count += attachment.connection_count();
      gateway.pool_names.insert(pool.name());
    }
  });
  std::vector<GatewayInfo> listing;
  listing.reserve(gateways.size());
  for (auto& [name, gateway] : gateways) listing.push_back(std::move(gateway));
  co_return listing;
}

}  // namespace fedpool::admin
