#include "pool/manager/layout_collection.h"

#include <map>

#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "membership/fleet_client.h"
#include "pool/state/shard_queries.h"
#include "replication/quorum.h"
#include "runtime/condition.h"

namespace fedpool::pool {
namespace {

constexpr size_t kSearchBatchSize = 128;

class LayoutCollector {
 public:
  LayoutCollector(const ServerContext& server, Duration timeout)
      : server_(server),
        timeout_(timeout),
        deadline_(server.runtime.get_time() + timeout),
        call_finished_(server.runtime) {}

  Task<> collect_parts(proto::PoolLayout layout, proto::PoolRoster roster) {
    proto::LayoutPart seed;
    seed.mutable_configs()->Swap(layout.mutable_shards());
    *seed.mutable_roster() = std::move(roster);
    result_.layout = std::move(layout);
    merge_part(seed);
    return wait_for_calls();
  }

  Task<> search_unlocated_shards() {
    if (!unanswered_servers_.empty() || list_unlocated_shards().empty()) co_return;
    FEDPOOL_COVER("pool.shard_searched");
    const proto::ServerRef local_server = server_.get_local_server();
    const auto records =
        co_await membership::FleetClient(server_.runtime, server_.endpoint, {local_server.address()}).list_servers();
    if (!records.ok()) {
      result_.silent_servers.insert(local_server.name());
      co_return;
    }
    for (size_t index = 0; index < records->size();) {
      deadline_ = server_.runtime.get_time() + timeout_;
      for (const size_t end = std::min(index + kSearchBatchSize, records->size()); index < end; ++index) {
        ask_server((*records)[index].server());
      }
      co_await wait_for_calls();
    }
    if (!list_unlocated_shards().empty()) co_return;
    std::erase_if(unanswered_servers_, [&](const auto& entry) { return !named_servers_.contains(entry.first); });
  }

  CollectedLayout take_result() {
    result_.unlocated_shards = list_unlocated_shards();
    for (const auto& [server_id, name] : unanswered_servers_) result_.silent_servers.insert(name);
    for (auto& [shard_index, config] : configs_) *result_.layout.add_shards() = std::move(config);
    *result_.layout.mutable_voters() = std::move(voters_);
    return std::move(result_);
  }

 private:
  Task<> wait_for_calls() {
    while (!calls_.is_empty() && server_.runtime.get_time() < deadline_) co_await call_finished_.wait_until(deadline_);
    calls_.cancel_all();
  }

  [[nodiscard]] std::set<uint32_t> list_unlocated_shards() const {
    std::set<uint32_t> indices;
    for (const proto::VolumeLayout& volume : result_.layout.volumes()) {
      for (const proto::VolumeSegment& segment : volume.segments()) {
        indices.insert(segment.shard_indices().begin(), segment.shard_indices().end());
      }
    }
    for (const uint32_t index : located_shards_) indices.erase(index);
    return indices;
  }

  void merge_part(const proto::LayoutPart& part) {
    if (part.catalog().revision() > result_.layout.revision()) result_.layout = part.catalog();
    if (part.has_roster() && part.roster().term() >= result_.term) {
      result_.term = part.roster().term();
      voters_ = part.roster().voters();
    }
    for (const proto::ServerRef& member : part.roster().members()) add_server(member);
    for (const proto::ShardConfig& config : part.configs()) {
      if (!replication::validate_config(config).ok()) continue;
      proto::ShardConfig& newest = configs_[config.shard_index()];
      if (config.number() <= newest.number()) continue;
      newest = config;
      for (const MemberField* members : {&config.replicas(), &config.next_replicas(), &config.standbys()}) {
        for (const proto::ShardMember& member : *members) add_server(member.server());
      }
    }
  }

  void add_server(const proto::ServerRef& member) {
    named_servers_.insert(get_server_id(member));
    ask_server(member);
  }

  void ask_server(const proto::ServerRef& member) {
    const ServerId server_id = get_server_id(member);
    if (server_.membership.is_forgotten(server_id) || !asked_servers_.insert(server_id).second) return;
    unanswered_servers_[server_id] = member.name();
    calls_.spawn(fetch_part(member));
  }

  Task<> fetch_part(proto::ServerRef member) {
    proto::GetLayoutPartRequest request;
    request.set_pool_id(result_.layout.pool_id());
    request.set_server_id(member.server_id());
    request.set_known_revision(result_.layout.revision());
    const auto get_remaining_time = [&] { return deadline_ - server_.runtime.get_time(); };
    auto response = co_await server_.endpoint.call(member.address(), request, get_remaining_time() * 3 / 4);
    if (!response.ok()) {
      const auto record = co_await server_.membership.locate_server(member);
      if (record.ok() && record->server().address() != member.address()) {
        response = co_await server_.endpoint.call(record->server().address(), request, get_remaining_time());
      }
    }
    call_finished_.notify_all();
    if (!response.ok()) co_return;
    unanswered_servers_.erase(get_server_id(member));
    result_.has_voter |= response->is_voter();
    if (response->has_part()) result_.members.insert(get_server_id(member));
    for (const proto::ShardConfig& config : response->part().configs()) located_shards_.insert(config.shard_index());
    merge_part(response->part());
  }

  const ServerContext& server_;
  Duration timeout_;
  TimePoint deadline_;
  CollectedLayout result_;
  std::map<uint32_t, proto::ShardConfig> configs_;
  google::protobuf::RepeatedPtrField<proto::ServerRef> voters_;
  std::set<uint32_t> located_shards_;
  std::set<ServerId> named_servers_;  // In a roster or a config.
  std::set<ServerId> asked_servers_;
  std::map<ServerId, std::string> unanswered_servers_;
  Condition call_finished_;
  TaskScope calls_;
};

}  // namespace

bool CollectedLayout::has_majority() const {
  return layout.shards().empty() || std::ranges::any_of(layout.shards(), [&](const proto::ShardConfig& config) {
           const replication::ShardQuorum quorum(config);
           return quorum.is_majority(quorum.select_members(
               [&](const proto::ShardMember& member) { return members.contains(get_server_id(member.server())); }));
         });
}

Task<CollectedLayout> collect_layout(const ServerContext& server, proto::PoolLayout layout, proto::PoolRoster roster,
                                     Duration timeout) {
  LayoutCollector collector(server, timeout);
  co_await collector.collect_parts(std::move(layout), std::move(roster));
  co_return collector.take_result();
}

Task<CollectedLayout> collect_complete_layout(const ServerContext& server, proto::PoolLayout layout,
                                              proto::PoolRoster roster, Duration call_timeout) {
  LayoutCollector collector(server, call_timeout);
  co_await collector.collect_parts(std::move(layout), std::move(roster));
  co_await collector.search_unlocated_shards();
  co_return collector.take_result();
}

}  // namespace fedpool::pool
