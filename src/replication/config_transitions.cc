#include "replication/config_transitions.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "replication/quorum.h"

namespace fedpool::replication {
namespace {

using MemberField = google::protobuf::RepeatedPtrField<proto::ShardMember>;

template <typename Members>
const proto::ShardMember* find_grant(const Members& members, uint64_t grant_id) {
  for (const proto::ShardMember& member : members) {
    if (member.grant_id() == grant_id) return &member;
  }
  return nullptr;
}

// Takes each requested member from `existing` if it is there; the others join at `joined_number`.
MemberField build_members(const MemberList& requested, const MemberField& existing, uint64_t joined_number) {
  MemberField members;
  for (const proto::ShardMember& member : requested) {
    const proto::ShardMember* retained = find_grant(existing, member.grant_id());
    proto::ShardMember& added = *members.Add() = retained != nullptr ? *retained : member;
    if (retained == nullptr) added.set_joined_number(joined_number);
  }
  return members;
}

void update_members(proto::ShardConfig& config, const std::function<void(proto::ShardMember&)>& update) {
  for (MemberField* members : {config.mutable_replicas(), config.mutable_next_replicas(), config.mutable_standbys()}) {
    std::for_each(members->begin(), members->end(), update);
  }
}

// With two replicas, a standby on the server of one of them would put a majority on one disk.
bool can_standby_vote(const proto::ShardConfig& config) {
  if (config.standbys().empty()) return false;
  return config.replicas_size() != 2 || std::ranges::none_of(config.replicas(), [&](const proto::ShardMember& replica) {
           return replica.server().server_id() == config.standbys(0).server().server_id();
         });
}

}  // namespace

proto::ShardConfig make_initial_config(PoolId pool_id, uint32_t shard_index, const MemberList& replicas,
                                       const MemberList& standbys) {
  proto::ShardConfig config;
  config.set_pool_id(to_number(pool_id));
  config.set_shard_index(shard_index);
  config.set_number(1);
  config.set_copies(replicas.size());
  *config.mutable_replicas() = build_members(replicas, {}, config.number());
  *config.mutable_standbys() = build_members(standbys, {}, config.number());
  return complete_sync(std::move(config));  // Empty replicas have converged.
}

proto::ShardConfig renew_config(proto::ShardConfig config, uint64_t increment) {
  config.set_number(config.number() + increment);
  return config;
}

proto::ShardConfig rejoin_server(proto::ShardConfig config, const proto::ServerRef& server, Incarnation incarnation) {
  config = renew_config(std::move(config));
  update_members(config, [&](proto::ShardMember& member) {
    if (member.server().server_id() != server.server_id()) return;
    *member.mutable_server() = server;
    member.set_incarnation(to_number(incarnation));
    member.set_joined_number(config.number());
  });
  return config;
}

proto::ShardConfig request_comparison(proto::ShardConfig config) {
  config.set_comparison_number(config.number());
  return config;
}

bool is_comparing(const proto::ShardConfig& config) { return config.comparison_number() == config.number(); }

proto::ShardConfig set_standbys(proto::ShardConfig config, const MemberList& standbys) {
  config = renew_config(std::move(config));
  for (const proto::ShardMember& standby : config.standbys()) {
    if (find_grant(standbys, standby.grant_id()) == nullptr) config.set_has_dropped_member(true);
  }
  const auto is_retained = [&](int index) {
    return index < std::ssize(standbys) && index < config.standbys_size() &&
           standbys[index].grant_id() == config.standbys(index).grant_id();
  };
  if (!is_retained(0)) config.set_is_standby_voter(false);
  if (!is_retained(0) || !is_retained(1)) config.set_is_standby_leaving(false);
  *config.mutable_standbys() = build_members(standbys, config.standbys(), config.number());
  return config;
}

proto::ShardConfig hand_over_vote(proto::ShardConfig config) {
  FEDPOOL_CHECK(config.standbys_size() >= 2, "shard_index={} has no second standby", config.shard_index());
  config.set_is_standby_leaving(true);
  return renew_config(std::move(config));
}

proto::ShardConfig demote_standby(proto::ShardConfig config) {
  config.set_is_standby_leaving(false);
  config.set_is_standby_voter(false);
  return renew_config(std::move(config));
}

proto::ShardConfig begin_move(proto::ShardConfig config, const MemberList& next_replicas) {
  FEDPOOL_CHECK(config.next_replicas().empty() && !next_replicas.empty(), "shard_index={} cannot begin a move",
                config.shard_index());
  config = renew_config(std::move(config));
  *config.mutable_next_replicas() = build_members(next_replicas, config.replicas(), config.number());
  return config;
}

proto::ShardConfig cancel_move(proto::ShardConfig config) {
  config.clear_next_replicas();
  config.set_has_dropped_member(true);
  return renew_config(std::move(config));
}

bool is_sync_pending(const proto::ShardConfig& config) { return config.number() != config.converged_number() + 1; }

bool can_complete_sync(const proto::ShardConfig& config, const SyncedNumberLookup& get_synced_number) {
  const MemberField& replicas = config.next_replicas().empty() ? config.replicas() : config.next_replicas();
  return is_sync_pending(config) && std::all_of(replicas.begin(), replicas.end(), [&](const auto& replica) {
           return get_synced_number(GrantId{replica.grant_id()}) == config.number();
         });
}

proto::ShardConfig complete_sync(proto::ShardConfig config) {
  if (!config.next_replicas().empty()) {
    config.mutable_replicas()->Swap(config.mutable_next_replicas());
    config.clear_next_replicas();
    config.set_copies(config.replicas_size());
  }
  if (config.is_standby_leaving()) config.mutable_standbys()->DeleteSubrange(0, 1);
  config.set_is_standby_leaving(false);
  config.set_converged_number(config.number());
  config.set_is_standby_voter(can_standby_vote(config));
  config.set_has_dropped_member(false);
  config.set_has_lost_majority(false);
  return renew_config(std::move(config));
}

Result<proto::ShardConfig> remove_lost_servers(proto::ShardConfig config, const std::vector<ServerId>& server_ids) {
  const ShardQuorum previous(config);
  config = renew_config(std::move(config));
  config.clear_replicas();
  config.clear_next_replicas();
  config.clear_standbys();
  for (const size_t index : MemberIndices(previous.get_all())) {
    const proto::ShardMember& member = *previous.get_members()[index];
    if (std::ranges::count(server_ids, ServerId{member.server().server_id()}) > 0) continue;
    // An incomplete new replica becomes a standby, so that the survivors merge its writes.
    *(previous.get_replicas()[index] ? config.add_replicas() : config.add_standbys()) = member;
  }
  if (config.replicas().empty()) {
    return absl::DataLossError(fmt::format("shard {} has no remaining replica", config.shard_index()));
  }
  update_members(config, [&](proto::ShardMember& member) { member.set_joined_number(config.number()); });
  config.set_is_standby_voter(false);
  config.set_is_standby_leaving(false);
  config.set_has_lost_majority(true);
  return config;
}

}  // namespace fedpool::replication
