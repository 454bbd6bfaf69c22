#include "pool/manager/layout_collection.h"

#include <map>

#include "base/task_scope.h"
#include "base/test_hooks.h"
#include "pool/state/shard_queries.h"
#include "replication/quorum.h"
#include "replication/volume_layout.h"
#include "runtime/condition.h"
#include "runtime/mutex.h"

namespace fedpool::pool {
namespace {

class LayoutCollector {
 public:
  LayoutCollector(const ServerContext& server, Duration timeout, bool requests_reports, bool omits_records)
      : server_(server),
        requests_reports_(requests_reports),
        omits_records_(omits_records),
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

  void find_unlocated_shards() { result_.unlocated_shards = list_unlocated_shards(); }

  CollectedLayout take_result() {
    for (const auto& [server_id, server] : named_servers_) {
      if (!has_answered(server)) result_.silent_servers.push_back(server);
    }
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
    std::vector<bool> is_used;
    for (const proto::VolumeLayout& volume : result_.layout.volumes()) {
      for (const proto::VolumeSegment& segment : volume.segments()) {
        for (const uint32_t index : replication::list_shard_indices(segment)) {
          if (index >= is_used.size()) is_used.resize(index + 1);
          is_used[index] = true;
        }
      }
    }
    std::set<uint32_t> indices;
    for (uint32_t index = 0; index < is_used.size(); ++index) {
      if (is_used[index] && !located_shards_.contains(index)) indices.insert(index);
    }
    return indices;
  }

  void merge_member_part(const proto::ServerRef& member, const proto::LayoutPart& part) {
    if (part.catalog().revision() > result_.layout.revision()) {
      result_.layout = part.catalog();
      result_.catalog_source = member;
    }
    merge_part(part);
  }

  void merge_part(const proto::LayoutPart& part) {
    if (part.has_roster() && part.roster().term() >= result_.term) {
      result_.term = part.roster().term();
      voters_ = part.roster().voters();
    }
    if (!part.roster().members().empty()) merged_digests_.insert(part.roster().members_digest());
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
    const ServerId server_id = get_server_id(member);
    if (!named_servers_.try_emplace(server_id, member).second || server_.membership.is_fenced(server_id)) return;
    if (server_.runtime.get_time() < deadline_) calls_.spawn(ask_member(member));
  }

  Task<> ask_member(proto::ServerRef member) {
    const auto get_remaining_time = [&] { return deadline_ - server_.runtime.get_time(); };
    TaskScope hedge;
    // An inspection is not retried, and reports a late member as unreachable.
    if (requests_reports_) {
      hedge.spawn([&]() -> Task<> {
        co_await sleep_for(server_.runtime, get_remaining_time() / 4);
        const auto response =
            co_await server_.endpoint.repeat_call(member.address(), make_request(member), get_remaining_time());
        if (response.ok()) co_await merge_response(member, *response);
      });
    }
    if (!co_await fetch_part(member, get_remaining_time() * 3 / 4)) {
      const auto record = co_await server_.membership.locate_server(member);
      if (record.ok() && record->server().address() != member.address()) {
        co_await fetch_part(record->server(), get_remaining_time());
      }
    }
    call_finished_.notify_all();
  }

  [[nodiscard]] bool is_shard_member(const proto::ServerRef& server) const {
    return std::ranges::any_of(configs_, [&](const auto& entry) {
      return replication::ShardQuorum(entry.second)
          .select_members(
              [&](const proto::ShardMember& member) { return member.server().server_id() == server.server_id(); })
          .any();
    });
  }

  // As in the search for a group, a new disk answers for the former identities of its server, which an outdated roster
  // may name. It does not for a member of a shard, whose disk may only be unmounted.
  [[nodiscard]] bool has_answered(const proto::ServerRef& server) const {
    return answered_ids_.contains(get_server_id(server)) ||
           (replaced_ids_.contains(get_server_id(server)) && !is_shard_member(server));
  }

  // Returns whether `member` has answered.
  Task<bool> fetch_part(proto::ServerRef member, Duration timeout) {
    const auto response =
        co_await server_.endpoint.call(member.address(), make_request(member), timeout, rpc::Priority::kBackground);
    if (response.ok()) co_await merge_response(member, *response);
    if (absl::IsNotFound(response.status())) {
      const auto callee = co_await server_.endpoint.call(member.address(), proto::GetClusterRecordRequest());
      if (callee.ok() && has_replaced_disk(callee->server(), member)) replaced_ids_.insert(get_server_id(member));
    }
    co_return has_answered(member);
  }

  [[nodiscard]] proto::GetLayoutPartRequest make_request(const proto::ServerRef& member) const {
    proto::GetLayoutPartRequest request;
    request.set_pool_id(result_.layout.pool_id());
    request.set_server_id(member.server_id());
    request.set_requests_report(requests_reports_);
    request.set_known_revision(result_.layout.revision());
    if (omits_records_) request.mutable_selection()->set_omits_shards(true);
    return request;
  }

  // One server supplies each distinct list of members. The others with that list wait, in case it fails. Returns
  // whether the list is merged.
  Task<bool> fetch_roster_members(proto::ServerRef member, uint64_t members_digest) {
    const Mutex::Guard lock = co_await roster_locks_.try_emplace(members_digest, server_.runtime).first->second.lock();
    if (merged_digests_.contains(members_digest)) co_return true;
    proto::GetLayoutPartRequest request = make_request(member);
    request.set_requests_roster_members(true);
    const auto response =
        co_await server_.endpoint.call(member.address(), request, (deadline_ - server_.runtime.get_time()) * 2 / 3);
    if (response.ok()) merge_member_part(member, response->part());
    co_return response.ok();
  }

  Task<> merge_response(const proto::ServerRef& member, const proto::GetLayoutPartRequest::Response& response) {
    result_.has_voter |= response.is_voter();
    result_.is_pool_deleted |= response.is_pool_deleted();
    if (response.has_report()) result_.reports[get_server_id(member)] = response.report();
    if (response.has_part()) result_.members.insert(get_server_id(member));
    for (const proto::ShardConfig& config : response.part().configs()) {
      located_shards_.insert(config.shard_index());
      result_.stored_shards.emplace(get_server_id(member), config.shard_index());
    }
    merge_member_part(member, response.part());
    if (co_await fetch_roster_members(member, response.part().roster().members_digest()))
      answered_ids_.insert(get_server_id(member));
  }

  const ServerContext& server_;
  bool requests_reports_;
  bool omits_records_;
  TimePoint deadline_;
  CollectedLayout result_;
  std::map<uint32_t, proto::ShardConfig> configs_;
  google::protobuf::RepeatedPtrField<proto::ServerRef> voters_;
  std::set<uint32_t> located_shards_;
  std::map<ServerId, proto::ServerRef> named_servers_;  // In a roster or a config.
  std::set<ServerId> answered_ids_;
  std::set<ServerId> replaced_ids_;
  std::set<uint64_t> merged_digests_ = {0};  // Of the members of rosters.
  std::map<uint64_t, Mutex> roster_locks_;   // By that digest.
  Condition call_finished_;
  TaskScope calls_;
};

}  // namespace

bool CollectedLayout::has_majority() const {
  return layout.shards().empty() || std::ranges::any_of(layout.shards(), [&](const proto::ShardConfig& config) {
           const replication::ShardQuorum quorum(config);
           return quorum.is_majority(quorum.select_members([&](const proto::ShardMember& member) {
             return stored_shards.contains({get_server_id(member.server()), config.shard_index()});
           }));
         });
}

Task<CollectedLayout> collect_layout(const ServerContext& server, proto::PoolLayout layout, proto::PoolRoster roster,
                                     Duration timeout) {
  LayoutCollector collector(server, timeout, /*requests_reports=*/false, /*omits_records=*/true);
  co_await collector.collect_parts(std::move(layout), std::move(roster));
  co_return collector.take_result();
}

Task<CollectedLayout> collect_layout_and_reports(const ServerContext& server, proto::PoolLayout layout,
                                                 proto::PoolRoster roster, Duration timeout, bool omits_records) {
  LayoutCollector collector(server, timeout, /*requests_reports=*/true, omits_records);
  co_await collector.collect_parts(std::move(layout), std::move(roster));
  collector.find_unlocated_shards();
  co_return collector.take_result();
}

}  // namespace fedpool::pool
