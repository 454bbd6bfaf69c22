// What a recovery plan waits for if the catalog of the survivors does not name every shard.

#include "pool/recovery/recovery_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fedpool::pool {
namespace {

proto::ServerRef make_server(uint64_t server_id, const std::string& name) {
  proto::ServerRef server;
  server.set_server_id(server_id);
  server.set_name(name);
  server.set_rack(name);
  return server;
}

// The only voter is lost, and a survivor has the only replica of shard 0. No answer names the silent server.
proto::RecoveryPlan plan_with_stored_shard_count(uint32_t shard_count) {
  const proto::ServerRef survivor = make_server(1, "survivor");
  ClusterInspection cluster;
  cluster.answered_servers[ServerId{1}] = survivor;
  cluster.removed_ids = {ServerId{2}};
  cluster.silent_servers = {make_server(3, "silent")};
  PoolInspection& pool = cluster.pools[PoolId{1}];
  pool.entry.set_pool_id(1);
  pool.group.published_voters = {make_server(2, "voter")};
  pool.holders = {survivor};
  proto::PoolLayout& layout = *pool.state.emplace().mutable_layout();
  layout.set_revision(5);
  layout.set_shard_count(shard_count);
  proto::ShardConfig& config = *layout.add_shards();
  config.set_number(1);
  config.set_copies(1);
  *config.add_replicas()->mutable_server() = survivor;
  proto::MemberReport& report = *pool.state->add_reports();
  *report.mutable_server() = survivor;
  report.add_grants();
  return plan_recovery(cluster);
}

TEST(StoredShardCount, SilentServerDoesNotBlockIfEveryShardHasAConfig) {
  const proto::RecoveryPlan plan = plan_with_stored_shard_count(1);
  EXPECT_EQ(plan.pools_size(), 1);
  EXPECT_THAT(plan.blocked(), testing::IsEmpty());
}

TEST(StoredShardCount, SilentServerBlocksIfAShardHasNoConfig) {
  EXPECT_EQ(plan_with_stored_shard_count(2).blocked_size(), 1);
}

TEST(StoredShardCount, SilentServerBlocksIfAnEarlierReleaseHasStoredTheCatalog) {
  EXPECT_EQ(plan_with_stored_shard_count(0).blocked_size(), 1);
}

}  // namespace
}  // namespace fedpool::pool
