#include "directory/layout_finder.h"

#include <set>

#include "base/test_hooks.h"
#include "replication/quorum.h"
#include "rpc/gathered_call.h"
#include "rpc/hedged_call.h"

namespace fedpool::directory {
namespace {

// A member, or a voter without a leader, may first collect the parts of the layout from all members.
constexpr rpc::GatherOptions kQueryOptions = {.hedge_delay = rpc::kHedgeDelay,
                                              .grace_period = 50ms,
                                              .timeout = rpc::kCallTimeout,
                                              .hedge_priority = rpc::Priority::kBackground};
constexpr rpc::GatherOptions kMemberQueryOptions = {.grace_period = 500ms, .timeout = 1s};
constexpr rpc::HedgeOptions kSearchOptions = {.delay = 5ms, .timeout = 1s, .priority = rpc::Priority::kBackground};
constexpr size_t kMaxKnownMemberCount = 3;

auto get_rank(const proto::GetPoolLayoutRequest::Response& response) {
  return std::tuple(response.is_from_manager(), response.layout().revision(), !response.is_from_restarted_server());
}

}  // namespace

LayoutAnswer merge_answers(LayoutAnswer first, LayoutAnswer second) {
  if (!first || (second && get_rank(*second) > get_rank(*first))) std::swap(first, second);
  if (!second || first->is_from_manager()) return first;
  std::map<uint32_t, proto::ShardConfig> configs;
  for (const proto::PoolLayout* layout : {&first->layout(), &second->layout()}) {
    for (const proto::ShardConfig& config : layout->shards()) {
      if (config.number() > configs[config.shard_index()].number()) configs[config.shard_index()] = config;
    }
  }
  first->mutable_layout()->clear_shards();
  for (auto& [shard_index, config] : configs) *first->mutable_layout()->add_shards() = std::move(config);
  const auto is_verified = [](const auto& answer) { return !answer.is_unverified() && !answer.lacks_majority(); };
  first->set_is_unverified((first->is_unverified() || second->is_unverified()) && !is_verified(*first) &&
                           !is_verified(*second));
  first->set_lacks_majority(first->lacks_majority() && second->lacks_majority());
  return first;
}

Task<LayoutAnswer> LayoutFinder::query_known_servers(std::string pool_name, LayoutQuery query) {
  const auto entry = locations_by_name_.find(pool_name);
  if (entry == locations_by_name_.end()) co_return std::nullopt;
  co_return co_await query_servers(pool_name, {entry->second.pool_id, entry->second.addresses}, query);
}

Task<LayoutAnswer> LayoutFinder::query_located_servers(membership::FleetClient fleet, std::string pool_name,
                                                       LayoutQuery query) {
  const auto entry = locations_by_name_.find(pool_name);
  if (entry == locations_by_name_.end()) co_return std::nullopt;
  Location known = entry->second;
  std::ranges::copy(known.members, std::back_inserter(known.voters));
  std::vector<Address> addresses = co_await fleet.locate_servers(known.voters);
  for (const Address& address : known.addresses) std::erase(addresses, address);
  co_return co_await query_servers(pool_name, {known.pool_id, std::move(addresses)}, query);
}

Task<LayoutAnswer> LayoutFinder::query_voters(proto::PoolRef pool, LayoutQuery query) {
  Location location{.pool_id = pool.pool_id()};
  for (const proto::ServerRef& voter : pool.voters()) location.addresses.push_back(voter.address());
  return query_servers(pool.name(), std::move(location), query);
}

Task<LayoutAnswer> LayoutFinder::query_shard_members(proto::GetPoolLayoutRequest::Response answer, LayoutQuery query) {
  if (!replication::validate_config(answer.sample_config()).ok()) co_return answer;
  const replication::ShardQuorum quorum(answer.sample_config());
  std::set<Address> silent_addresses;
  for (const proto::ShardMember* member : quorum.get_members()) silent_addresses.insert(member->server().address());
  query.set_pool_id(answer.layout().pool_id());
  query.set_required_shard_index(answer.sample_config().shard_index());
  auto result = co_await rpc::gather_responses(runtime_, endpoint_, {silent_addresses.begin(), silent_addresses.end()},
                                               query, kMemberQueryOptions,
                                               [](const auto& response) { return !response.lacks_majority(); });
  LayoutAnswer merged = std::move(answer);
  for (auto& [address, response] : result.responses) {
    silent_addresses.erase(address);
    merged = merge_answers(std::move(merged), std::move(response));
  }
  const auto has_answered = [&](const auto& member) { return !silent_addresses.contains(member.server().address()); };
  if (quorum.is_majority(quorum.select_members(has_answered))) merged->clear_lacks_majority();
  co_return merged;
}

Task<LayoutAnswer> LayoutFinder::search_fleet(membership::FleetClient fleet, proto::PoolRef pool, LayoutQuery query,
                                              bool requires_majority) {
  FEDPOOL_COVER("directory.fleet_searched");
  std::shared_ptr<HolderScan> scan = scan_.lock();
  if (!scan || scan->is_complete()) scan_ = scan = std::make_shared<HolderScan>(runtime_, endpoint_, std::move(fleet));
  proto::GetPoolLayoutRequest request = query;
  request.set_pool_id(pool.pool_id());
  request.set_name(pool.name());
  request.set_requires_majority(requires_majority);
  const auto is_usable = [&](const proto::GetPoolLayoutRequest::Response& response) {
    return response.is_from_manager() || may_have_name(pool.name(), response.layout().pool_id());
  };
  for (size_t asked_count = 0;;) {
    std::vector<Address> batch = co_await scan->find_candidates(pool.name(), asked_count);
    if (batch.empty()) break;
    asked_count += batch.size();
    auto response = co_await rpc::call_any(runtime_, endpoint_, std::move(batch), request, kSearchOptions, is_usable);
    if (!response.ok() || !response->has_layout()) continue;
    cache_location(pool.name(), response->layout(), {});
    LayoutAnswer answer = co_await query_known_servers(pool.name(), query);
    co_return merge_answers(std::move(answer), *std::move(response));
  }
  co_return std::nullopt;
}

Task<LayoutAnswer> LayoutFinder::query_servers(std::string pool_name, Location location, LayoutQuery query) {
  query.set_pool_id(location.pool_id);
  rpc::GatherOptions options = kQueryOptions;
  // The callee may wait for the voters or the members.
  options.timeout = endpoint_.get_round_trip().extend_delay(options.timeout, 4 * rpc::kTimeoutRoundTripCount);
  auto result = co_await rpc::gather_responses(
      runtime_, endpoint_, std::move(location.addresses), query, options,
      [](const auto& response) { return response.is_from_manager(); },
      // A voter that declines to ask the members has a manager, which would do the work of an abandoned call too.
      [&](const auto& response) { return query.accepts_unverified() || !response.is_unverified(); });
  const auto best =
      std::ranges::max_element(result.responses, {}, [](const auto& entry) { return get_rank(entry.second); });
  if (best == result.responses.end() || !best->second.has_layout()) co_return std::nullopt;
  // A concurrent lookup may have found a later pool.
  if (!best->second.is_from_manager() && !may_have_name(pool_name, location.pool_id)) co_return std::nullopt;
  cache_location(pool_name, best->second.layout(), best->first);
  LayoutAnswer answer;
  for (auto& [address, response] : result.responses) answer = merge_answers(std::move(answer), std::move(response));
  co_return answer;
}

uint64_t LayoutFinder::get_pool_id(const std::string& pool_name) const {
  const auto entry = locations_by_name_.find(pool_name);
  return entry != locations_by_name_.end() ? entry->second.pool_id : 0;
}

void LayoutFinder::set_pool_id(const std::string& pool_name, uint64_t pool_id) {
  if (get_pool_id(pool_name) == pool_id) return;
  if (const auto former = locations_by_name_.extract(pool_name)) former_pool_ids_.insert(former.mapped().pool_id);
  if (pool_id == 0) return;
  // A directory that was created anew lacks a pool until its manager registers it.
  former_pool_ids_.erase(pool_id);
  locations_by_name_[pool_name].pool_id = pool_id;
}

bool LayoutFinder::may_have_name(const std::string& pool_name, uint64_t pool_id) const {
  const uint64_t known_id = get_pool_id(pool_name);
  return known_id != 0 ? known_id == pool_id : !former_pool_ids_.contains(pool_id);
}

void LayoutFinder::cache_location(const std::string& pool_name, const proto::PoolLayout& layout,
                                  const Address& source_address) {
  set_pool_id(pool_name, layout.pool_id());
  Location& location = locations_by_name_[pool_name];
  location = {.pool_id = layout.pool_id(), .members = std::move(location.members)};
  std::map<uint64_t, const proto::ServerRef*> members;
  for (const proto::ShardConfig& shard : layout.shards()) {
    for (const proto::ShardMember& replica : shard.replicas())
      members[replica.server().server_id()] = &replica.server();
  }
  if (!source_address.empty()) location.addresses.push_back(source_address);
  for (const proto::ServerRef& voter : layout.voters()) {
    if (voter.address() != source_address) location.addresses.push_back(voter.address());
    location.voters.push_back(voter);
    members.erase(voter.server_id());
  }
  std::vector<std::pair<uint64_t, const proto::ServerRef*>> sample;
  std::ranges::sample(members, std::back_inserter(sample), kMaxKnownMemberCount, runtime_.get_random());
  for (const auto& [server_id, member] : sample) {
    std::erase_if(location.members, [&](const proto::ServerRef& known) { return known.server_id() == server_id; });
    location.members.insert(location.members.begin(), *member);
  }
  location.members.resize(std::min(location.members.size(), kMaxKnownMemberCount));
}

}  // namespace fedpool::directory
