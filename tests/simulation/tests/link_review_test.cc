// A revocation takes effect while the grants of every server keep changing.

#include "rpc/endpoint_factory.h"
#include "server/server.pb.h"
#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class LinkReview : public testing::Test {
 protected:
  // Returns an established link to the first server.
  rpc::LinkPtr open_link(rpc::ClusterSecret secret) {
    endpoint_ = rpc::create_endpoint(process_, {.secret = std::move(secret)}).value();
    const Address address = server_.get_options().listen_address;
    EXPECT_OK(cluster_.run_task(endpoint_->call(address, proto::GetClusterRecordRequest())));
    return endpoint_->get_link(address);
  }

  // Each change of the target changes the grants on all servers.
  void change_grants_for(Duration duration) {
    PoolOptions options;
    for (const TimePoint end_time = process_.get_time() + duration; process_.get_time() < end_time;) {
      options.iops += 100;
      ASSERT_OK(set_target(cluster_, options));
      cluster_.advance_time(100ms);
    }
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ = cluster_.create_pool();
  SimulatedServer& server_ = cluster_.get_servers().front();
  SimulatedProcess& process_ = cluster_.get_simulation().add_process("host");
  std::unique_ptr<rpc::Endpoint> endpoint_;
};

TEST_F(LinkReview, ClosesTheLinkOfAGatewayWhoseRevocationArrivesByGossip) {
  const rpc::SecretKey key = server_.get_options().secret.get_primary_key();
  const rpc::LinkPtr link = open_link(rpc::ClusterSecret(rpc::make_gateway_credential(key, {"host"})));
  change_grants_for(1s);
  ASSERT_FALSE(link->is_closed());
  server_.get_instance()->get_membership().raise_gateway_generation("host", 1);
  change_grants_for(3s);
  EXPECT_TRUE(link->is_closed());
}

TEST_F(LinkReview, ClosesALinkWithARetiredSecret) {
  rpc::ClusterSecret old_secret("placeholder");
  old_secret.replace_keys(server_.get_options().secret);
  const rpc::LinkPtr link = open_link(old_secret);
  change_grants_for(1s);
  ASSERT_FALSE(link->is_closed());
  // All processes of the cluster share this object's keys.
  server_.get_options().secret.replace_keys(rpc::ClusterSecret("another secret"));
  change_grants_for(3s);
  EXPECT_TRUE(link->is_closed());
}

}  // namespace
}  // namespace fedpool::simulation
