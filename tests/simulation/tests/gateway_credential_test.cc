// What the holder of a gateway credential can make a member believe.

#include "replication/config_relay.h"
#include "replication/replication.pb.h"
#include "rpc/endpoint_factory.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

// The pool has no manager, and only replica 0 has the config `latest`.
class ConfigRelay : public testing::Test {
 protected:
  void SetUp() override {
    cluster.advance_time(5s);
    previous = cluster.get_pool_layout(pool_id).shards(0);
    for (SimulatedServer& server : cluster.get_servers()) {
      if (&server != &get_replica(0) && &server != &get_replica(1)) server.crash();
    }
    cluster.advance_time(20s);
    previous = fetch_config(1);
    latest = previous;
    latest.set_number(previous.number() + 1);
    latest.set_converged_number(previous.number());  // A synchronization would deliver it.
    latest.clear_signature();
    get_replica(0).get_instance()->get_replica_host().apply_config(latest);
  }

  SimulatedServer& get_replica(int index) { return cluster.get_server(previous.replicas(index).server().name()); }

  template <typename Request = proto::ExchangeConfigRequest>
  Result<typename Request::Response> send_config(int index, const proto::ShardConfig& config) {
    Request request;
    request.set_grant_id(previous.replicas(index).grant_id());
    *request.mutable_config() = config;
    return cluster.run_task(endpoint->call(previous.replicas(index).server().address(), request, 10s));
  }

  proto::ShardConfig fetch_config(int index) { return send_config(index, {}).value().newer_config(); }

  rpc::ClusterSecret make_credential() {
    return rpc::ClusterSecret(rpc::make_gateway_credential(secret.get_primary_key(), {"host"}));
  }

  SimulatedCluster cluster;
  PoolId pool_id = cluster.create_pool();
  rpc::ClusterSecret secret = cluster.get_servers().front().get_options().secret;
  SimulatedProcess& process = cluster.get_simulation().add_process("host");
  std::unique_ptr<rpc::Endpoint> endpoint = rpc::create_endpoint(process, {.secret = make_credential()}).value();
  proto::ShardConfig previous;
  proto::ShardConfig latest;
};

TEST_F(ConfigRelay, RefusesAConfigThatNoServerHasSent) {
  proto::ShardConfig forged = fetch_config(0);
  get_replica(0).crash();
  forged.set_copies(1);
  for (const proto::ShardConfig& config : {forged, latest}) {
    ASSERT_OK(send_config(1, config));
    send_config<proto::FenceRequest>(1, config).IgnoreError();
    EXPECT_EQ(fetch_config(1).number(), previous.number());
  }
}

TEST_F(ConfigRelay, DeliversTheConfigOfAFailedMember) {
  const proto::ShardConfig config = fetch_config(0);
  get_replica(0).crash();
  ASSERT_OK(send_config(1, config));
  EXPECT_EQ(fetch_config(1).number(), latest.number());
}

TEST_F(ConfigRelay, GetsSignedConfigsWithALayout) {
  proto::GetPoolLayoutRequest request;
  request.set_pool_id(to_number(pool_id));
  const auto response = cluster.run_task(endpoint->call(previous.replicas(1).server().address(), request, 10s));
  proto::ShardConfig expected = response.value().layout().shards(0);
  replication::sign_config(cluster.get_admin_endpoint(), expected);
  EXPECT_EQ(response->layout().shards(0).signature(), expected.signature());
}

TEST_F(ConfigRelay, ReplacesAnUnsignedConfigWithThatOfAPeer) {
  proto::ShardConfig forged = latest;
  forged.set_copies(1);
  ASSERT_OK(send_config(1, forged));
  EXPECT_EQ(fetch_config(1).number(), latest.number());
  EXPECT_EQ(fetch_config(1).copies(), latest.copies());
}

TEST_F(ConfigRelay, DeliversAConfigFromBeforeARotation) {
  const proto::ShardConfig config = fetch_config(0);
  secret.replace_keys(rpc::ClusterSecret("the next secret"));
  endpoint = rpc::create_endpoint(process, {.secret = make_credential()}).value();
  cluster.advance_time(5s);
  ASSERT_OK(send_config(1, config));
  EXPECT_EQ(fetch_config(1).number(), latest.number());
}

}  // namespace
}  // namespace fedpool::simulation
