// What the holder of a gateway credential can make a member believe.

#include <gtest/gtest-spi.h>

#include "replication/config_relay.h"
#include "replication/epoch.h"
#include "replication/replication.pb.h"
#include "replication/wire.h"
#include "rpc/endpoint_factory.h"
#include "server/unnamed_gateway_record.h"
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

// A server before version 0.4.1 signs nothing.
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

// Version 0.3.0 holds the cluster secret, and declares no name.
class UnnamedGateway : public ConfigRelay, private rpc::FrameHandler {
 protected:
  void SetUp() override {
    ConfigRelay::SetUp();
    endpoint = rpc::create_endpoint(process, {.secret = secret}).value();
    endpoint->set_frame_handler(this);
  }

  Result<proto::FenceRequest::Response> send_fence(const proto::ShardConfig& config) {
    proto::FenceRequest request;
    request.set_grant_id(config.replicas(0).grant_id());
    *request.mutable_config() = config;
    request.set_volume_id(1);
    request.set_epoch(epoch = std::max(epoch, replication::get_base_epoch(config.number())) + 1);
    return cluster.run_task(endpoint->call(config.replicas(0).server().address(), request));
  }

  replication::ReplyStatus send_trim() {
    replication::send_request(*endpoint->get_link(latest.replicas(0).server().address()),
                              {.type = replication::FrameType::kWrite,
                               .volume_id = VolumeId{1},
                               .grant_id = GrantId{latest.replicas(0).grant_id()},
                               .version = {epoch, 1},
                               .blocks = {0, 1}});
    cluster.advance_time(1s);
    return std::exchange(reply_status, std::nullopt).value();
  }

  void handle_frame(const rpc::LinkPtr& /*link*/, ByteSpan header, Buffer /*payload*/) override {
    reply_status = replication::ReplyStatus{header[offsetof(replication::ReplyHeader, status)]};
  }
  void handle_link_close(const rpc::LinkPtr& /*link*/) override {}

  uint64_t epoch = 0;
  std::optional<replication::ReplyStatus> reply_status;
};

TEST_F(UnnamedGateway, CannotWriteDuringAMoveToTooFewReplicas) {
  ASSERT_OK(send_fence(latest));
  EXPECT_EQ(send_trim(), replication::ReplyStatus::kOk);
  latest.set_number(latest.number() + 1);
  *latest.add_next_replicas() = latest.replicas(0);
  latest.set_next_copies(3);
  ASSERT_OK(send_fence(latest));
  EXPECT_EQ(send_trim(), replication::ReplyStatus::kUnavailable);
}

TEST_F(UnnamedGateway, CannotFenceUnderAConfigThatSpansAReboot) {
  ASSERT_OK(send_fence(latest));
  proto::ExchangeEpochRequest poll;
  poll.set_grant_id(latest.replicas(0).grant_id());
  *poll.mutable_config() = latest;
  ASSERT_OK(cluster.run_task(endpoint->call(latest.replicas(0).server().address(), poll)));
  EXPECT_THAT(send_fence(latest), has_error(absl::StatusCode::kUnavailable));
  latest.set_number(latest.number() + 1);
  EXPECT_TRUE(send_fence(latest).value().is_granted());
}

TEST_F(UnnamedGateway, FencesOnlyAboveTheFirstEpochOfAResumption) {
  ASSERT_OK(send_fence(latest));
  const Address address = latest.replicas(0).server().address();
  proto::ExchangeEpochRequest request;
  request.set_grant_id(latest.replicas(0).grant_id());
  *request.mutable_config() = latest;
  for (int reboot_count = 0; reboot_count < 2; ++reboot_count) {
    request.clear_min_epoch();
    ASSERT_OK(cluster.run_task(endpoint->call(address, request)));
    EXPECT_THAT(send_fence(latest), has_error(absl::StatusCode::kUnavailable));
    request.set_min_epoch(replication::get_next_generation(epoch));
    ASSERT_OK(cluster.run_task(endpoint->call(address, request)));
    const auto refusal = send_fence(latest).value();
    EXPECT_FALSE(refusal.is_granted());
    epoch = refusal.epoch();
    const auto response = send_fence(latest);
    ASSERT_OK(response);
    EXPECT_TRUE(response->is_granted());
  }
}

TEST_F(UnnamedGateway, MakesItsRevocationFail) {
  ASSERT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("other")));
  ASSERT_OK(send_fence(latest));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().revoke_gateway("host")),
              has_error(absl::StatusCode::kFailedPrecondition, "0.3.0 at host"));
}

TEST_F(UnnamedGateway, MakesItsRevocationFailAfterRestartsUntilTheSecretChanges) {
  const auto restart_and_revoke = [&] {
    cluster.advance_time(1s);
    for (SimulatedServer& server : cluster.get_servers()) server.crash();
    for (SimulatedServer& server : cluster.get_servers()) server.start();
    cluster.advance_time(10s);
    return cluster.run_task(cluster.get_admin().revoke_gateway("host"));
  };
  ASSERT_OK(restart_and_revoke());
  ASSERT_OK(send_fence(latest));
  EXPECT_THAT(restart_and_revoke(), has_error(absl::StatusCode::kFailedPrecondition, "secret rotate"));

  store::Store& store = cluster.get_server(latest.replicas(0).server().name()).get_instance()->get_store();
  EXPECT_TRUE(server::UnnamedGatewayRecord(store, secret, false).has_accepted_key());
  EXPECT_FALSE(server::UnnamedGatewayRecord(store, rpc::ClusterSecret("rotated"), false).has_accepted_key());
}

TEST_F(UnnamedGateway, IsAssumedAfterAnUpgradeUnlessTheNameIsKnown) {
  SimulatedServer& server = cluster.get_server(latest.replicas(0).server().name());
  std::vector<store::MetadataChange> changes = {{"server/unnamed_gateway_keys"}};
  ASSERT_OK(cluster.run_task(server.get_instance()->get_store().commit_metadata(changes)));
  server.crash();
  server.start();
  cluster.advance_time(5s);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().revoke_gateway("other")),
              has_error(absl::StatusCode::kFailedPrecondition, "secret rotate"));
  endpoint =
      rpc::create_endpoint(process, {.secret = secret, .identity = {.name = "named", .is_gateway = true}}).value();
  ASSERT_OK(cluster.run_task(endpoint->call(server.get_options().listen_address, proto::GetClusterRecordRequest())));
  EXPECT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("named")));
}

TEST_F(UnnamedGateway, FailsTheRevocationOfANamedOneOnItsHostUntilItStops) {
  ASSERT_OK(send_fence(latest));
  auto unnamed_endpoint = std::exchange(
      endpoint,
      rpc::create_endpoint(process, {.secret = secret, .identity = {.name = "named", .is_gateway = true}}).value());
  ASSERT_OK(send_fence(latest));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().revoke_gateway("named")),
              has_error(absl::StatusCode::kFailedPrecondition, "0.3.0 at host"));
  unnamed_endpoint.reset();
  cluster.advance_time(1s);
  EXPECT_OK(cluster.run_task(cluster.get_admin().revoke_gateway("named")));
}

TEST_F(UnnamedGateway, FailsTheRevocationOfANamedOneOnItsHostAfterARestartUnlessItHadStopped) {
  const auto named_endpoint =
      rpc::create_endpoint(process, {.secret = secret, .identity = {.name = "named", .is_gateway = true}}).value();
  SimulatedServer& server = cluster.get_server(latest.replicas(0).server().name());
  const auto restart_and_revoke = [&] {
    cluster.advance_time(3s);
    server.crash();
    server.start();
    cluster.advance_time(5s);
    EXPECT_OK(
        cluster.run_task(named_endpoint->call(server.get_options().listen_address, proto::GetClusterRecordRequest())));
    return cluster.run_task(cluster.get_admin().revoke_gateway("named"));
  };
  const auto report_traffic = [&](rpc::Endpoint& gateway) {
    cluster.run_task(gateway.call(server.get_options().listen_address, proto::ReportTrafficRequest())).IgnoreError();
    cluster.advance_time(3s);
  };
  report_traffic(*rpc::create_endpoint(process, {.secret = secret}).value());
  ASSERT_OK(restart_and_revoke());
  ASSERT_OK(cluster.run_task(cluster.get_admin().issue_gateway_credential("named", secret)));
  report_traffic(*endpoint);
  EXPECT_THAT(restart_and_revoke(), has_error(absl::StatusCode::kFailedPrecondition, "secret rotate"));
}

TEST_F(UnnamedGateway, KnownIssueIsMissedBesideANamedOneIfItIsIdleSinceAnUpgrade) {
  ASSERT_OK(send_fence(latest));
  cluster.advance_time(3s);
  SimulatedServer& server = cluster.get_server(latest.replicas(0).server().name());
  std::vector<store::MetadataChange> changes = {{"server/unnamed_gateway_keys"}};
  ASSERT_OK(cluster.run_task(server.get_instance()->get_store().commit_metadata(changes)));
  server.crash();
  server.start();
  cluster.advance_time(5s);
  const auto named_endpoint =
      rpc::create_endpoint(process, {.secret = secret, .identity = {.name = "named", .is_gateway = true}}).value();
  ASSERT_OK(
      cluster.run_task(named_endpoint->call(server.get_options().listen_address, proto::GetClusterRecordRequest())));
  const bool is_successful = cluster.run_task(cluster.get_admin().revoke_gateway("named")).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_successful), "is_successful");
}

TEST_F(UnnamedGateway, FailsTheRevocationOfAnIdleNamedOneOnItsHost) {
  ASSERT_OK(send_fence(latest));
  const auto named_endpoint =
      rpc::create_endpoint(process, {.secret = secret, .identity = {.name = "named", .is_gateway = true}}).value();
  ASSERT_OK(
      cluster.run_task(named_endpoint->call(latest.replicas(1).server().address(), proto::GetClusterRecordRequest())));
  EXPECT_THAT(cluster.run_task(cluster.get_admin().revoke_gateway("named")),
              has_error(absl::StatusCode::kFailedPrecondition, "0.3.0 at host"));
}

}  // namespace
}  // namespace fedpool::simulation
