#include "membership/fleet_client.h"

#include <fmt/format.h>

#include <set>

#include "base/names.h"
#include "base/server_ref.h"
#include "membership/rack_mirror.h"
#include "membership/server_record.h"
#include "rpc/call_errors.h"
#include "rpc/hedged_call.h"
#include "runtime/parallel.h"

namespace fedpool::membership {
namespace {

using proto::GetClusterRecordRequest;
using proto::GetRacksRequest;
using proto::ListRackRequest;
using proto::ServerRecord;
using RackListings = std::vector<ListRackRequest::Response>;

constexpr rpc::HedgeOptions kJoinOptions = {.delay = 25ms, .timeout = 5s};
constexpr rpc::HedgeOptions kInitializedJoinOptions = {.delay = 25ms, .timeout = 250ms};
constexpr Duration kContactHedgeDelay = 100ms;
constexpr Duration kContactTimeout = 1200ms;
// The callee may take 600 ms to probe its rack.
constexpr rpc::HedgeOptions kRackOptions = {.delay = 700ms, .timeout = 1400ms};
constexpr Duration kMirrorTimeout = 300ms;
constexpr size_t kViewWindowSize = 32;
constexpr rpc::HedgeOptions kLocateOptions = {.delay = 100ms, .timeout = 500ms, .priority = rpc::Priority::kBackground};

std::vector<Address> add_known_servers(const rpc::Endpoint& endpoint, std::vector<Address> join_addresses) {
  if (const rpc::KnownServers* servers = endpoint.get_known_servers()) servers->append_addresses(join_addresses);
  return join_addresses;
}

template <typename Request>
Task<Result<typename Request::Response>> call_join_address(Runtime& runtime, rpc::Endpoint& endpoint,
                                                           std::vector<Address> addresses, Request request,
                                                           rpc::HedgeOptions options = kJoinOptions) {
  auto response = co_await rpc::call_any(runtime, endpoint, add_known_servers(endpoint, addresses), request, options);
  if constexpr (std::is_same_v<Request, GetRacksRequest>) {
    // A reinstalled server that has not joined knows only itself.
    const auto is_initialized = [](const auto& fleet) { return fleet.cluster().cluster_id() != 0; };
    if (response.ok() && !is_initialized(*response)) {
      auto initialized = co_await rpc::call_any(runtime, endpoint, add_known_servers(endpoint, addresses), request,
                                                kInitializedJoinOptions, is_initialized);
      if (initialized.ok()) co_return initialized;
    }
  }
  if (response.ok()) co_return response;
  co_return rpc::make_no_answer_error(addresses, response.status());
}

uint64_t count_fleet_servers(const GetRacksRequest::Response& fleet) {
  uint64_t count = 0;
  for (const GetRacksRequest::Rack& rack : fleet.racks()) count += count_servers(rack.summary());
  return count;
}

// Collects one listing per rack: from the rack itself or, if it is silent, the last known one.
class RackCollector {
 public:
  RackCollector(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> join_addresses, bool omits_records)
      : runtime_(runtime),
        endpoint_(endpoint),
        join_addresses_(std::move(join_addresses)),
        omits_records_(omits_records) {}

  Task<Result<RackListings>> collect_listings() {
    auto fleet = co_await call_join_address(runtime_, endpoint_, join_addresses_, GetRacksRequest());
    FEDPOOL_CO_RETURN_IF_ERROR(fleet.status());
    fleet_ = *std::move(fleet);
    const size_t rack_count = fleet_.racks_size();
    listings_.resize(rack_count);
    co_await run_in_parallel(runtime_, rack_count, rack_count,
                             [&](size_t index) { return fetch_current_listing(index); });
    co_await run_in_parallel(runtime_, silent_indices_.size(), rack_count,
                             [&](size_t index) { return fetch_last_listing(silent_indices_[index]); });
    co_return std::move(listings_);
  }

 private:
  [[nodiscard]] ListRackRequest make_request(size_t rack_index, bool is_current) const {
    ListRackRequest request;
    request.set_cluster_id(fleet_.cluster().cluster_id());
    request.set_rack(fleet_.racks(rack_index).summary().rack());
    request.set_is_current(is_current);
    request.set_omits_records(omits_records_ && is_current);
    request.set_includes_maintenance(true);
    return request;
  }

  // Returns the addresses of the rack, a responsive one first, or none. Hedging the listing itself would make many
  // servers probe the whole rack whenever one of its servers is silent.
  Task<std::vector<Address>> find_contacts(size_t rack_index) {
    const GetRacksRequest::Rack& rack = fleet_.racks(rack_index);
    std::vector<Address> addresses(rack.addresses().begin(), rack.addresses().end());
    // The mirrors of a rack have nearly the same summary, so a status waits less for it.
    const Duration timeout = omits_records_ ? kContactTimeout / 2 : kContactTimeout;
    const auto contact = co_await rpc::call_any(runtime_, endpoint_, addresses, GetClusterRecordRequest(),
                                                {.delay = kContactHedgeDelay, .timeout = timeout});
    if (!contact.ok()) co_return std::vector<Address>();
    std::ranges::partition(addresses, [&](const Address& address) { return address == contact->server().address(); });
    co_return addresses;
  }

  Task<> fetch_current_listing(size_t rack_index) {
    std::vector<Address> addresses = co_await find_contacts(rack_index);
    auto listing =
        co_await rpc::call_any(runtime_, endpoint_, std::move(addresses), make_request(rack_index, true), kRackOptions);
    if (listing.ok()) {
      listings_[rack_index] = *std::move(listing);
    } else {
      silent_indices_.push_back(rack_index);
    }
  }

  // Keeps the longest of the listings that the rack's mirrors and a join address hold.
  Task<> fetch_last_listing(size_t rack_index) {
    std::vector<std::vector<Address>> sources = {add_known_servers(endpoint_, join_addresses_)};
    for (size_t distance = 1; distance <= kMirrorRackCount; ++distance) {
      for (const Address& address : listings_[(rack_index + distance) % listings_.size()].mirror_addresses()) {
        sources.push_back({address});
      }
    }
    ListRackRequest::Response longest;
    co_await run_in_parallel(runtime_, sources.size(), sources.size(), [&](size_t index) -> Task<> {
      auto listing = co_await rpc::call_any(runtime_, endpoint_, sources[index], make_request(rack_index, false),
                                            {.delay = kJoinOptions.delay, .timeout = kMirrorTimeout});
      if (listing.ok() && count_servers(listing->summary()) > count_servers(longest.summary()))
        longest = *std::move(listing);
    });
    // This caller's timeout does not show that the servers are down, unless the gossip agrees.
    const proto::RackSummary& gossiped = fleet_.racks(rack_index).summary();
    const bool is_rack_down = count_live_servers(gossiped) + gossiped.unknown_count() == 0;
    RecordPointers records;
    for (ServerRecord& record : *longest.mutable_records()) {
      if (!is_down(record)) record.set_liveness(is_rack_down ? ServerRecord::DOWN : ServerRecord::SUSPECT);
      records.push_back(&record);
    }
    *longest.mutable_summary() = summarize_rack(gossiped.rack(), std::move(records));
    longest.clear_mirror_addresses();
    listings_[rack_index] = std::move(longest);
  }

  Runtime& runtime_;
  rpc::Endpoint& endpoint_;
  std::vector<Address> join_addresses_;
  bool omits_records_;
  GetRacksRequest::Response fleet_;
  RackListings listings_;
  std::vector<size_t> silent_indices_;
};

RecordPointers list_all_records(const RackListings& listings) {
  RecordPointers records;
  for (const ListRackRequest::Response& listing : listings) {
    for (const ServerRecord& record : listing.records()) records.push_back(&record);
  }
  // The former rack of a server may still list it.
  std::ranges::sort(records, [](const ServerRecord* left, const ServerRecord* right) {
    return get_server_id(*left) != get_server_id(*right) ? get_server_id(*left) < get_server_id(*right)
                                                         : is_newer_identity(*left, *right);
  });
  const auto duplicates =
      std::ranges::unique(records, {}, [](const ServerRecord* record) { return get_server_id(*record); });
  records.erase(duplicates.begin(), duplicates.end());
  return records;
}

std::vector<Address> draw_live_addresses(Runtime& runtime, const RecordPointers& servers) {
  constexpr size_t kMaxViewCount = 256;
  std::vector<Address> addresses;
  for (const ServerRecord* record : servers) {
    if (is_alive(*record)) addresses.push_back(record->server().address());
  }
  std::ranges::shuffle(addresses, runtime.get_random());
  addresses.resize(std::min(addresses.size(), kMaxViewCount));
  return addresses;
}

struct ViewAnswers {
  std::vector<ServerRecord> records;
  size_t view_count = 0;
};

Task<ViewAnswers> query_views(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> addresses,
                              std::string name_or_id) {
  GetRacksRequest request;
  request.set_server_name(std::move(name_or_id));
  ViewAnswers answers;
  co_await run_in_parallel(runtime, addresses.size(), kViewWindowSize, [&](size_t index) -> Task<> {
    const auto view = co_await endpoint.call(addresses[index], request, kContactTimeout);
    if (!view.ok()) co_return;
    ++answers.view_count;
    answers.records.insert(answers.records.end(), view->records().begin(), view->records().end());
  });
  co_return answers;
}

// Gossip does not spread the records of a dead rack, so a FleetPoll may wait for a server that few others know.
Task<std::vector<ServerRecord>> search_views(Runtime& runtime, rpc::Endpoint& endpoint, std::vector<Address> addresses,
                                             std::string name) {
  GetRacksRequest request;
  request.set_server_name(std::move(name));
  const auto view = co_await rpc::call_any(runtime, endpoint, std::move(addresses), request,
                                           {.delay = 1ms, .timeout = kMirrorTimeout},
                                           [](const auto& response) { return !response.records().empty(); });
  if (!view.ok()) co_return std::vector<ServerRecord>();
  co_return std::vector(view->records().begin(), view->records().end());
}

}  // namespace

std::string_view get_condition_name(proto::DiskCondition condition) {
  if (condition == proto::DISK_CONDITION_SLOW) return "slow";
  if (condition == proto::DISK_CONDITION_STALLED) return "stalled";
  return condition == proto::DISK_CONDITION_CLONED ? "cloned" : "normal";
}

std::string_view get_state_name(const ServerRecord& record) {
  const proto::ServerOffer& offer = record.offer();
  if (is_unknown(record)) return "unknown";
  if (!is_alive(record)) return record.maintenance_ms() > 0 ? "maintenance" : "down";
  if (offer.state() == proto::ServerOffer::DRAINING) return "draining";
  if (offer.state() == proto::ServerOffer::DRAINED) return "drained";
  return offer.disk_condition() == proto::DISK_CONDITION_NORMAL ? "up" : get_condition_name(offer.disk_condition());
}

Task<Result<GetClusterRecordRequest::Response>> FleetClient::get_cluster_record() {
  using Response = GetClusterRecordRequest::Response;
  GetClusterRecordRequest request;
  Result<Response> response = co_await call_join_address(runtime_, endpoint_, join_addresses_, request);
  if (response.ok() && response->cluster().cluster_id() == 0) {
    request.set_requires_initialized(true);
    Result<Response> initialized =
        co_await call_join_address(runtime_, endpoint_, join_addresses_, request, kInitializedJoinOptions);
    if (initialized.ok()) response = std::move(initialized);
  }
  if (response.ok()) endpoint_.raise_cluster_protocol_version(response->cluster().protocol_version());
  co_return response;
}

Task<> FleetClient::search_protocol_version(uint64_t cluster_id) {
  constexpr size_t kMaxViewCount = 4;
  constexpr size_t kMaxServerCount = 32;  // Per view.
  constexpr Duration kTimeout = 500ms;
  const uint32_t known_version = endpoint_.get_cluster_protocol_version();
  std::set<Address> asked_addresses;
  const auto search_view = [&](size_t join_index) -> Task<> {
    const auto fleet = co_await endpoint_.call(join_addresses_[join_index], GetRacksRequest(), kTimeout);
    if (!fleet.ok() || fleet->cluster().cluster_id() != cluster_id) co_return;
    std::vector<std::pair<int64_t, Address>> candidates;  // The servers that are down end each rack's list.
    for (const GetRacksRequest::Rack& rack : fleet->racks()) {
      int64_t rank = int64_t{rack.addresses_size()} - rack.summary().down_count();
      for (const Address& address : rack.addresses()) candidates.emplace_back(rank--, address);
    }
    std::ranges::sort(candidates);
    candidates.resize(std::min(candidates.size(), kMaxServerCount));
    co_await run_in_parallel(runtime_, candidates.size(), kMaxServerCount, [&](size_t index) -> Task<> {
      if (!asked_addresses.insert(candidates[index].second).second) co_return;
      const auto response = co_await endpoint_.call(candidates[index].second, GetClusterRecordRequest(), kTimeout);
      if (response.ok() && response->cluster().cluster_id() == cluster_id)
        endpoint_.raise_cluster_protocol_version(response->cluster().protocol_version());
    });
  };
  co_await run_in_parallel(runtime_, std::min(join_addresses_.size(), kMaxViewCount), kMaxViewCount, search_view);
  if (endpoint_.get_cluster_protocol_version() > known_version) endpoint_.review_links();
}

Task<Result<std::vector<ServerRecord>>> FleetClient::list_servers(bool includes_replaced) {
  const auto listings = co_await RackCollector(runtime_, endpoint_, join_addresses_, false).collect_listings();
  FEDPOOL_CO_RETURN_IF_ERROR(listings.status());
  std::vector<ServerRecord> servers;
  const RecordPointers records = list_all_records(*listings);
  for (const ServerRecord* record : includes_replaced ? records : select_newest_identities(records))
    servers.push_back(*record);
  co_return servers;
}

Task<Result<std::vector<proto::RackSummary>>> FleetClient::list_racks() {
  const auto listings = co_await RackCollector(runtime_, endpoint_, join_addresses_, true).collect_listings();
  FEDPOOL_CO_RETURN_IF_ERROR(listings.status());
  std::vector<proto::RackSummary> summaries;
  for (const ListRackRequest::Response& listing : *listings) {
    if (count_servers(listing.summary()) > 0) summaries.push_back(listing.summary());
  }
  co_return summaries;
}

Task<Result<std::vector<proto::RackSummary>>> FleetClient::list_gossiped_racks() {
  const auto fleet = co_await call_join_address(runtime_, endpoint_, join_addresses_, GetRacksRequest());
  FEDPOOL_CO_RETURN_IF_ERROR(fleet.status());
  std::vector<proto::RackSummary> summaries;
  std::ranges::transform(fleet->racks(), std::back_inserter(summaries), &GetRacksRequest::Rack::summary);
  co_return summaries;
}

Task<Result<std::vector<ServerRecord>>> FleetClient::find_servers_by_name(std::string name, bool finds_replaced_disks) {
  const auto listings = co_await RackCollector(runtime_, endpoint_, join_addresses_, false).collect_listings();
  FEDPOOL_CO_RETURN_IF_ERROR(listings.status());
  std::vector<ServerRecord> identities;
  for (const ServerRecord* record : list_all_records(*listings)) {
    if (has_name_or_id(record->server(), name)) identities.push_back(*record);
  }
  if (identities.empty())
    identities =
        co_await search_views(runtime_, endpoint_, draw_live_addresses(runtime_, list_all_records(*listings)), name);
  // The listings may come from a returned server that knows no running one yet.
  if (identities.empty()) identities = co_await search_views(runtime_, endpoint_, join_addresses_, name);
  if (identities.empty()) co_return absl::NotFoundError(fmt::format("server {} does not exist", quote_text(name)));
  if (finds_replaced_disks) {
    // A server that has just joined lists only the latest disks of its rack.
    const ViewAnswers answers =
        co_await query_views(runtime_, endpoint_, draw_live_addresses(runtime_, list_all_records(*listings)), name);
    for (const ServerRecord& record : answers.records) {
      const auto has_address = [&](const auto& known) { return known.server().address() == record.server().address(); };
      const auto has_id = [&](const auto& known) { return get_server_id(known) == get_server_id(record); };
      if (std::ranges::any_of(identities, has_address) && std::ranges::none_of(identities, has_id))
        identities.push_back(record);
    }
  }
  std::ranges::sort(identities, is_newer_identity);
  co_return identities;
}

Task<Result<std::vector<ServerRecord>>> FleetClient::find_live_records(proto::ServerRef server) {
  const auto listings = co_await RackCollector(runtime_, endpoint_, join_addresses_, false).collect_listings();
  FEDPOOL_CO_RETURN_IF_ERROR(listings.status());
  const RecordPointers listed = list_all_records(*listings);
  const std::vector<Address> addresses = draw_live_addresses(runtime_, listed);
  auto [records, view_count] = co_await query_views(runtime_, endpoint_, addresses, format_server_id(server));
  if (2 * view_count <= addresses.size()) {
    co_return absl::UnavailableError(fmt::format("too few servers answer to tell whether '{}' runs", server.name()));
  }
  const auto listed_record = std::ranges::find(listed, ServerId{server.server_id()},
                                               [](const auto* record) { return get_server_id(*record); });
  if (listed_record != listed.end()) records.push_back(**listed_record);
  if (records.empty())
    records = (co_await query_views(runtime_, endpoint_, join_addresses_, format_server_id(server))).records;
  std::erase_if(records, [&](const ServerRecord& record) {
    return !is_alive(record) || record.server().server_id() != server.server_id();
  });
  co_return records;
}

Task<std::vector<Address>> FleetClient::locate_servers(std::vector<proto::ServerRef> servers) {
  const auto fleet =
      (co_await call_join_address(runtime_, endpoint_, join_addresses_, GetRacksRequest(), kLocateOptions))
          .value_or(GetRacksRequest::Response());
  std::vector<Address> addresses(servers.size());
  co_await run_in_parallel(runtime_, servers.size(), servers.size(), [&](size_t index) -> Task<> {
    ListRackRequest request;
    request.set_cluster_id(fleet.cluster().cluster_id());
    request.set_rack(servers[index].rack());
    request.set_server_id(servers[index].server_id());
    std::vector<Address> contacts;
    for (const GetRacksRequest::Rack& rack : fleet.racks()) {
      if (rack.summary().rack() == request.rack()) contacts.assign(rack.addresses().begin(), rack.addresses().end());
    }
    const auto listing = co_await rpc::call_any(runtime_, endpoint_, std::move(contacts), request, kLocateOptions);
    const bool is_found = listing.ok() && !listing->records().empty();
    addresses[index] = (is_found ? listing->records(0).server() : servers[index]).address();
    if (is_found) co_return;
    // The server may have changed its rack too.
    GetRacksRequest lookup;
    lookup.set_server_name(format_server_id(servers[index]));
    const auto view = co_await call_join_address(runtime_, endpoint_, join_addresses_, lookup, kLocateOptions);
    if (view.ok() && !view->records().empty() && is_alive(view->records(0))) {
      addresses[index] = view->records(0).server().address();
    }
  });
  co_return addresses;
}

Task<Result<uint64_t>> FleetClient::estimate_server_count() {
  const auto fleet = co_await call_join_address(runtime_, endpoint_, join_addresses_, GetRacksRequest());
  FEDPOOL_CO_RETURN_IF_ERROR(fleet.status());
  co_return count_fleet_servers(*fleet);
}

Task<Status> FleetClient::remove_servers(std::vector<ServerId> server_ids) {
  proto::ForgetServersRequest request;
  for (const ServerId server_id : server_ids) request.add_server_ids(to_number(server_id));
  FEDPOOL_CO_RETURN_IF_ERROR((co_await call_join_address(runtime_, endpoint_, join_addresses_, request)).status());
  const auto fleet = co_await call_join_address(runtime_, endpoint_, join_addresses_, GetRacksRequest());
  FEDPOOL_CO_RETURN_IF_ERROR(fleet.status());
  // Each half of a rack gets a copy, so that a single rack has two.
  std::vector<std::vector<Address>> groups(2 * static_cast<size_t>(fleet->racks_size()));
  uint64_t live_count = 0;
  for (int rack_index = 0; rack_index < fleet->racks_size(); ++rack_index) {
    const GetRacksRequest::Rack& rack = fleet->racks(rack_index);
    live_count += count_live_servers(rack.summary());
    for (int index = 0; index < rack.addresses_size(); ++index)
      groups[2 * rack_index + index % 2].push_back(rack.addresses(index));
  }
  uint64_t copy_count = 0;
  co_await run_in_parallel(runtime_, groups.size(), groups.size(), [&](size_t index) -> Task<> {
    const auto response = co_await rpc::call_any(runtime_, endpoint_, groups[index], request,
                                                 {.delay = kContactHedgeDelay, .timeout = kContactTimeout});
    copy_count += response.ok() ? 1 : 0;
  });
  if (copy_count >= std::min<uint64_t>(live_count, 2)) co_return absl::OkStatus();
  co_return absl::UnavailableError("only one server has stored the removal, which may still take effect; repeat it");
}

}  // namespace fedpool::membership
