// The JSON document of `cluster recover`.

#include <absl/strings/ascii.h>

#include "admin/cluster_recovery.h"
#include "admin/json_views.h"
#include "base/credential_identity.h"
#include "base/server_ref.h"

namespace fedpool::admin {
namespace {

Json make_servers(const google::protobuf::RepeatedPtrField<proto::ServerRef>& servers) {
  Json array = Json::array();
  for (const proto::ServerRef& server : servers)
    array.push_back({{"name", server.name()}, {"rack", server.rack()}, {"id", format_server_id(server)}});
  return array;
}

Json make_group(const proto::GroupRecovery& group) {
  return {{"action", absl::AsciiStrToLower(proto::GroupRecovery::Action_Name(group.action()))},
          {"lost_voters", make_servers(group.lost_voters())},
          {"remaining_voters", make_servers(group.remaining_voters())}};
}

Json make_pool(const proto::PoolRecovery& pool) {
  Json document{{"name", pool.name()},      {"group", pool.has_group() ? make_group(pool.group()) : Json()},
                {"shards", Json::array()},  {"target", pool.has_target() ? make_json(pool.target()) : Json()},
                {"volumes", Json::array()}, {"credentials", Json::array()}};
  for (const proto::ShardRecovery& shard : pool.shards()) {
    document["shards"].push_back({{"index", shard.shard_index()},
                                  {"lost_members", make_servers(shard.lost_members())},
                                  {"lost_sources", make_servers(shard.lost_sources())},
                                  {"remaining_members", make_servers(shard.remaining_members())},
                                  {"may_lack_writes", shard.may_lack_writes()},
                                  {"may_lack_known_writes", shard.may_lack_known_writes()}});
  }
  for (const proto::VolumeStatus& volume : pool.volumes())
    document["volumes"].push_back(make_json(make_volume_info(pool, volume)));
  for (const std::string& identity : pool.credential_identities())
    document["credentials"].push_back(get_identity_label(identity));
  return document;
}

}  // namespace

Json make_json(const proto::RecoveryPlan& plan) {
  Json document{{"plan_id", plan.plan_id() != 0 ? Json(format_plan_id(plan.plan_id())) : Json()},
                {"lost_servers", make_servers(plan.lost_servers())},
                {"directory", plan.has_directory() ? make_group(plan.directory()) : Json()},
                {"pools", Json::array()},
                {"affected_pools", Json::array()},
                {"may_lose_unknown_pools", plan.may_lose_unknown_pools()},
                {"blocked", Json::array()},
                {"silent_servers", make_servers(plan.silent_servers())},
                {"warnings", list_plan_warnings(plan)}};
  for (const proto::PoolRecovery& pool : plan.pools()) document["pools"].push_back(make_pool(pool));
  for (const proto::PoolRecovery& pool : plan.affected_pools()) document["affected_pools"].push_back(make_pool(pool));
  for (const proto::BlockedRecovery& blocked : plan.blocked()) {
    document["blocked"].push_back(
        {{"pool", blocked.pool_name().empty() ? Json() : Json(blocked.pool_name())},
         {"servers", std::vector(blocked.server_names().begin(), blocked.server_names().end())}});
  }
  return document;
}

}  // namespace fedpool::admin
