#include "pool/status_relay.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "membership/server_record.h"
#include "pool/catalog_pages.h"
#include "pool/pool_client.h"
#include "pool/state/layout_selection.h"
#include "pool/state/volume_status.h"
#include "rpc/hedged_call.h"
#include "rpc/method_set.h"
#include "runtime/paced_queries.h"
#include "runtime/parallel.h"
#include "runtime/timeout.h"

namespace fedpool::pool {
namespace {

using proto::RelayPoolStatusRequest;
using Statuses = std::vector<proto::PoolStatus>;

constexpr size_t kBatchSize = 32;
// Small on a server, whose event loop also serves block I/O.
constexpr size_t kRelayWindowSize = 8;
constexpr size_t kClientWindowSize = 64;
constexpr size_t kBatchWindowSize = 128;
constexpr rpc::HedgeOptions kContactOptions = {.delay = 100ms, .timeout = 1s};
constexpr rpc::HedgeOptions kRelayOptions = {.delay = 300ms, .timeout = 3s};
constexpr std::string_view kSilentVotersReason =
    "no voter of the pool answers: restart them or, if they are gone for good, run `fedpool server remove` and "
    "`fedpool cluster recover`";
// Each pool may need a search of the fleet.
constexpr size_t kMemberWindowSize = 8;
constexpr size_t kQueriedMemberCount = 4;
constexpr Duration kMemberQueryTimeout = 6s;

proto::PoolStatus make_silent_pool_status(const proto::PoolRef& pool) {
  proto::PoolStatus status;
  status.set_pool_id(pool.pool_id());
  status.set_name(pool.name());
  status.add_reasons(std::string(kSilentVotersReason));
  *status.mutable_voters() = pool.voters();
  *status.mutable_target() = pool.target();
  *status.mutable_members() = pool.members();
  if (pool.members().empty()) status.add_warnings("the members are unknown until a voter answers");
  return status;
}

void clear_lists(proto::PoolStatus& status) {
  status.clear_members();
  status.clear_standbys();
  status.clear_voters();
  status.clear_volumes();
}

Task<Statuses> fetch_from_voters(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<proto::PoolRef> pools,
                                 StatusOptions options, size_t window_size) {
  Statuses statuses(pools.size());
  co_await run_paced_queries(runtime, pools.size(), window_size, [&](size_t index) -> Task<> {
    Result<proto::PoolStatus> status = co_await fetch_pool_status(runtime, endpoint, pools[index], options);
    statuses[index] = status.ok() ? *std::move(status) : make_silent_pool_status(pools[index]);
  });
  co_return statuses;
}

// Returns one voter per rack, so that a silent rack costs one hedge delay.
std::vector<Address> list_relay_candidates(std::span<const proto::PoolRef> pools) {
  std::vector<Address> relays;
  std::set<std::string> racks;
  for (const proto::PoolRef& pool : pools) {
    for (const proto::ServerRef& voter : pool.voters()) {
      if (racks.insert(voter.rack()).second) relays.push_back(voter.address());
    }
  }
  return relays;
}

// Returns a responsive server, and a substitute. One silent manager delays the answer of every relay, so hedging the
// batch itself would make all candidates connect to all its managers.
Task<std::vector<Address>> find_relays(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> candidates) {
  const auto contact =
      co_await rpc::call_any(runtime, endpoint, candidates, proto::GetClusterRecordRequest(), kContactOptions);
  if (!contact.ok()) co_return std::vector<Address>();
  std::vector<Address> relays = {contact->server().address()};
  if (candidates.back() != relays.front()) relays.push_back(candidates.back());
  co_return relays;
}

Task<Statuses> fetch_through_relay(Runtime& runtime, rpc::Endpoint& endpoint, std::span<const proto::PoolRef> pools,
                                   StatusOptions options) {
  RelayPoolStatusRequest request;
  request.set_requests_confirmation(options.requests_confirmation);
  request.set_omits_lists(options.omits_lists);
  if (options.max_catalog_bytes) request.set_max_catalog_bytes(*options.max_catalog_bytes);
  if (options.planned_outage) *request.mutable_planned_outage() = *options.planned_outage;
  request.mutable_pools()->Add(pools.begin(), pools.end());
  std::vector<Address> relays = co_await find_relays(runtime, endpoint, list_relay_candidates(pools));
  const auto response = co_await rpc::call_any(runtime, endpoint, std::move(relays), std::move(request), kRelayOptions);
  if (response.ok() && response->statuses_size() == std::ssize(pools)) {
    co_return Statuses(response->statuses().begin(), response->statuses().end());
  }
  co_return co_await fetch_from_voters(runtime, endpoint, {pools.begin(), pools.end()}, options, kRelayWindowSize);
}

std::vector<std::string> list_other_members(const proto::PoolStatus& status) {
  std::vector<std::string> names;
  std::ranges::copy_if(status.members(), std::back_inserter(names), [&](const std::string& name) {
    return std::ranges::count(status.voters(), name, &proto::ServerRef::name) == 0;
  });
  return names;
}

// Returns the addresses of some members that are no voters.
Task<std::set<Address>> locate_members(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                                       membership::FleetClient& fleet, const proto::PoolStatus& status) {
  std::set<Address> addresses;
  std::vector<std::string> names = list_other_members(status);
  std::ranges::shuffle(names, runtime.get_random());
  const auto contact = co_await fleet.get_cluster_record();
  if (!contact.ok()) co_return addresses;
  size_t known_count = 0;
  co_await run_in_parallel(runtime, names.size(), kQueriedMemberCount, [&](size_t index) -> Task<> {
    if (addresses.size() >= kQueriedMemberCount) co_return;
    proto::GetRacksRequest request;
    request.set_server_name(names[index]);
    const auto view = co_await endpoint.call(contact->server().address(), request);
    if (!view.ok() || view->records().empty()) co_return;
    ++known_count;
    for (const proto::ServerRecord& record : view->records()) {
      if (!membership::is_down(record)) addresses.insert(record.server().address());
    }
  });
  if (!addresses.empty() || (known_count > 0 && known_count == names.size())) co_return addresses;
  // The directory lists no members of a wide pool, and the gossip of a large fleet has only a sample of the servers.
  const Result<proto::PoolLayout> layout = co_await directory.fetch_layout(status.name());
  if (!layout.ok()) co_return addresses;
  for (const proto::ShardConfig& config : layout->shards()) {
    for (const proto::ShardMember& replica : config.replicas()) addresses.insert(replica.server().address());
  }
  for (const proto::ServerRef& voter : status.voters()) addresses.erase(voter.address());
  co_return addresses;
}

// Without a quorum, the directory keeps the former addresses.
Task<std::set<Address>> locate_moved_voters(membership::FleetClient& fleet, const proto::PoolStatus& status) {
  const std::vector<proto::ServerRef> voters(status.voters().begin(), status.voters().end());
  const std::vector<Address> located = co_await fleet.locate_servers(voters);
  std::set<Address> addresses(located.begin(), located.end());
  for (const proto::ServerRef& voter : voters) addresses.erase(voter.address());
  co_return addresses;
}

Task<> fetch_from_members(Runtime& runtime, rpc::Endpoint& endpoint, std::set<Address> addresses,
                          proto::PoolStatus& status) {
  proto::GetPoolStatusRequest request;
  request.set_pool_id(status.pool_id());
  request.set_requests_inspection(true);
  request.set_accepts_member(true);
  const auto response = co_await rpc::call_any(runtime, endpoint, std::vector(addresses.begin(), addresses.end()),
                                               request, kRelayOptions);
  if (!response.ok()) co_return;
  // The member may be a voter that the directory does not list.
  if (!response->status().voters().empty()) status.Clear();
  status.MergeFrom(response->status());
}

Task<Statuses> fetch_in_batches(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<proto::PoolRef> pools,
                                StatusOptions options) {
  if (pools.size() <= 2 * kClientWindowSize) {
    co_return co_await fetch_from_voters(runtime, endpoint, std::move(pools), options, kClientWindowSize);
  }
  Statuses statuses(pools.size());
  co_await run_paced_queries(
      runtime, divide_rounding_up(pools.size(), kBatchSize), kBatchWindowSize, [&](size_t batch_index) -> Task<> {
        const size_t first_index = batch_index * kBatchSize;
        const auto batch = std::span(pools).subspan(first_index, std::min(kBatchSize, pools.size() - first_index));
        std::ranges::move(co_await fetch_through_relay(runtime, endpoint, batch, options),
                          statuses.begin() + first_index);
      });
  co_return statuses;
}

Task<> fetch_omitted_volumes(rpc::Endpoint& endpoint, proto::PoolStatus& status) {
  if (status.omitted_volumes_revision() == 0) co_return;
  std::vector<proto::ServerRef> voters(status.voters().begin(), status.voters().end());
  proto::LayoutSelection selection;
  selection.set_has_all_volumes(true);
  selection.set_omits_shards(true);
  const ShardMask unwritable_shards(status.unwritable_shard_indices());
  const auto add_volumes = [&](const proto::PoolLayout& page) {
    for (const proto::VolumeLayout& volume : page.volumes())
      *status.add_volumes() = make_volume_status(volume, unwritable_shards.has_blocks_of(volume));
  };
  const Status result = co_await visit_catalog_pages(
      endpoint,
      [&](proto::LayoutSelection page) {
        return fetch_catalog_page(endpoint, voters, status.pool_id(), status.omitted_volumes_revision(),
                                  std::move(page));
      },
      std::move(selection), add_volumes);
  auto& volumes = *status.mutable_volumes();
  std::sort(volumes.pointer_begin(), volumes.pointer_end(),
            [](const auto* first, const auto* second) { return first->volume_id() < second->volume_id(); });
  if (result.ok()) {
    status.clear_omitted_volumes_revision();
  } else {
    status.add_warnings("the list of volumes is incomplete: " + get_message(result));
  }
}

}  // namespace

bool has_only_silent_voters(const proto::PoolStatus& status) {
  return !status.reasons().empty() && status.reasons(0) == kSilentVotersReason;
}

Task<> inspect_pools_without_voters(Runtime& runtime, rpc::Endpoint& endpoint, directory::DirectoryClient& directory,
                                    membership::FleetClient& fleet, std::span<proto::PoolStatus> statuses) {
  std::vector<proto::PoolStatus*> selected;
  for (proto::PoolStatus& status : statuses) {
    if (has_only_silent_voters(status)) selected.push_back(&status);
  }
  const auto inspect_pools = [&]() -> Task<bool> {
    co_await run_paced_queries(runtime, selected.size(), kMemberWindowSize, [&](size_t index) -> Task<> {
      proto::PoolStatus& status = *selected[index];
      if (status.members().empty() || !list_other_members(status).empty()) {
        std::set<Address> addresses = co_await locate_members(runtime, endpoint, directory, fleet, status);
        co_await fetch_from_members(runtime, endpoint, std::move(addresses), status);
      }
      if (!has_only_silent_voters(status)) co_return;
      std::set<Address> addresses = co_await locate_moved_voters(fleet, status);
      if (!addresses.empty()) co_await fetch_from_members(runtime, endpoint, std::move(addresses), status);
    });
    co_return true;
  };
  if (!selected.empty()) co_await run_with_timeout(runtime, kMemberQueryTimeout, inspect_pools());
}

Task<Statuses> fetch_pool_statuses(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<proto::PoolRef> pools,
                                   StatusOptions options) {
  const bool omits_volumes = options.omits_lists || options.omits_volumes;
  options.max_catalog_bytes = omits_volumes ? 0 : kCatalogPageBytes;
  Statuses statuses = co_await fetch_in_batches(runtime, endpoint, std::move(pools), options);
  if (omits_volumes) co_return statuses;
  co_await run_in_parallel(runtime, statuses.size(), kClientWindowSize,
                           [&](size_t index) { return fetch_omitted_volumes(endpoint, statuses[index]); });
  co_return statuses;
}

rpc::Registration serve_status_relay(Runtime& runtime, rpc::Endpoint& endpoint) {
  return endpoint.serve<RelayPoolStatusRequest>(
      [&](RelayPoolStatusRequest request) -> rpc::ResponseTask<RelayPoolStatusRequest> {
        if (std::cmp_greater(request.pools_size(), kBatchSize)) {
          co_return absl::InvalidArgumentError(
              fmt::format("pool_count={} exceeds {}", request.pools_size(), kBatchSize));
        }
        FEDPOOL_COVER("pool.status_batch_relayed");
        StatusOptions options{.requests_confirmation = request.requests_confirmation()};
        if (request.has_max_catalog_bytes()) options.max_catalog_bytes = request.max_catalog_bytes();
        if (request.omits_lists()) options.max_catalog_bytes = 0;
        if (request.has_planned_outage()) options.planned_outage = request.planned_outage();
        const Statuses statuses = co_await fetch_from_voters(
            runtime, endpoint, {request.pools().begin(), request.pools().end()}, options, kRelayWindowSize);
        RelayPoolStatusRequest::Response response;
        response.mutable_statuses()->Add(statuses.begin(), statuses.end());
        if (request.omits_lists()) std::ranges::for_each(*response.mutable_statuses(), clear_lists);
        co_return response;
      });
}

}  // namespace fedpool::pool
