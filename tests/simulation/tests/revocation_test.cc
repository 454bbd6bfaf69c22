// The checks of pool credentials in a gateway.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runtime/status_matchers.h"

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

}  // namespace
}  // namespace fedpool::simulation
