// The checks of pool credentials in a gateway.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/volume/volume_map.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

class PoolCredential : public testing::Test {
 protected:
  PoolCredential() { EXPECT_OK(cluster_.run_task(cluster_.get_admin().issue_credential("db", "host"))); }

  Result<client::CredentialKey> get_key() {
    return cluster_.run_task(cluster_.get_gateways().front().get_catalog().get_credential_key("db", "db+host"));
  }

  SimulatedCluster cluster_;
  PoolId pool_id_ = cluster_.create_pool();
};

TEST_F(PoolCredential, HandshakeUsesNoCachedKey) {
  ASSERT_OK(get_key());
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().revoke_credential("db", "host")));
  EXPECT_THAT(get_key(), has_error(StatusCode::kNotFound));
}

TEST_F(PoolCredential, CatalogWithEmptyCacheDetectsRevocationWithoutTheManager) {
  const Result<client::CredentialKey> key = get_key();
  ASSERT_OK(key);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().revoke_credential("db", "host")));
  SimulatedGateway& gateway = cluster_.add_gateway();
  cluster_.get_network().partition({&gateway.get_process()}, {&cluster_.find_manager(pool_id_)->get_process()});
  EXPECT_THAT(cluster_.run_task(gateway.get_catalog().refresh_credential_key("db", "db+host", *key)),
              has_error(StatusCode::kNotFound));
}

// Two replicas suffice for reads. The other servers, among them all voters, are unreachable, but a confirmed revocation
// is on every majority.
TEST(PoolCredentialInAWidePool, RevocationReachesAGatewayThatCanReadOnlyOneShard) {
  LoadedCluster cluster({.rack_count = 10, .servers_per_rack = 4});
  const PoolId pool_id = cluster.create_pool({.capacity_bytes = 256 * kMiB, .iops = 20000});
  ASSERT_OK(cluster.run_task(cluster.get_admin().issue_credential("db", "host")));
  SimulatedGateway& gateway = cluster.get_gateways().front();
  const Result<client::CredentialKey> key = cluster.run_task(gateway.get_catalog().get_credential_key("db", "db+host"));
  ASSERT_OK(key);
  ASSERT_OK(cluster.write_block(pool_id, 0, make_block(1)));
  cluster.advance_time(20s);
  const proto::PoolLayout layout = cluster.get_pool_layout(pool_id);
  const auto map = client::VolumeMap::create(layout.volumes(0));
  std::vector<SimulatedProcess*> side;
  uint64_t block_index = 0;
  for (; block_index < layout.volumes(0).size_bytes() / kBlockBytes; ++block_index) {
    side = {&gateway.get_process()};
    for (const auto& replica : layout.shards(map->map_stripe({block_index, block_index + 1}).shard_index).replicas()) {
      SimulatedServer& server = cluster.get_server(replica.server().name());
      if (side.size() < 3 && std::ranges::count(list_voters(cluster, pool_id), &server) == 0)
        side.push_back(&server.get_process());
    }
    if (side.size() == 3) break;
  }
  ASSERT_EQ(side.size(), 3);
  ASSERT_OK(cluster.run_task(cluster.get_admin().revoke_credential("db", "host")));
  cluster.get_network().isolate({side.begin(), side.end()});
  cluster.advance_time(5s);
  ASSERT_OK(cluster.read_block(pool_id, block_index));
  EXPECT_THAT(cluster.run_task(gateway.get_catalog().refresh_credential_key("db", "db+host", *key)),
              has_error(StatusCode::kNotFound));
}

}  // namespace
}  // namespace fedpool::simulation
