// What a manager knows of attachments after failures, and when it deletes without force.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

using absl::StatusCode;

class DeleteGuard : public testing::Test {
 protected:
  void attach_volume() {
    volume_->add_connection();
    cluster_.advance_time(1s);
  }

  Status delete_volume() { return cluster_.run_task(cluster_.get_admin().delete_volume("db", kDefaultVolumeName)); }
  void expect_refusal() {
    EXPECT_THAT(delete_volume(), has_error(StatusCode::kFailedPrecondition, "attached on gateway-0"));
  }

  // Also ends their links, as a timeout would.
  void cut_off_gateway(const std::vector<SimulatedServer*>& servers) {
    for (const SimulatedServer* server : servers) {
      cluster_.get_network().partition({&gateway_.get_process()}, {&server->get_process()});
    }
    cluster_.get_network().reset_connections(gateway_.get_process());
  }

  LoadedCluster cluster_{{.rack_count = 6, .servers_per_rack = 3}};
  PoolId pool_id_ = cluster_.create_pool();
  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
  client::Volume* volume_ = cluster_.run_task(gateway_.get_open_volume("db", kDefaultVolumeName)).value();
};

TEST_F(DeleteGuard, OutlastsAGatewayThatDiesWithTheManager) {
  attach_volume();
  gateway_.crash();
  cluster_.find_manager(pool_id_)->crash();
  cluster_.advance_time(20s);
  expect_refusal();
  EXPECT_THAT(cluster_.run_task(cluster_.get_admin().delete_pool("db")), has_error(StatusCode::kFailedPrecondition));
  cluster_.advance_time(15s);
  EXPECT_OK(delete_volume());
}

// Assumption A4 of docs/guarantees.md.
TEST_F(DeleteGuard, ClientThatItMissesCannotUseTheDeletedVolumeOrItsSuccessor) {
  const TenantConnection connection;
  attach_volume();
  ASSERT_OK(cluster_.run_task(volume_->write(0, Buffer::allocate_zeroed(kBlockBytes), connection)));
  cluster_.get_network().isolate({&gateway_.get_process()});
  cluster_.get_network().reset_connections(gateway_.get_process());
  cluster_.advance_time(40s);
  ASSERT_OK(delete_volume());
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().create_volume("db", kDefaultVolumeName, kMiB)));
  cluster_.get_network().heal_all();
  EXPECT_FALSE(cluster_.run_task(volume_->write(0, Buffer::allocate_zeroed(kBlockBytes), connection)).ok());
  EXPECT_FALSE(cluster_.run_task(volume_->read(0, kBlockBytes)).ok());
}

TEST_F(DeleteGuard, EndsWithADetachmentDuringAnElection) {
  attach_volume();
  cluster_.find_manager(pool_id_)->crash();
  volume_->remove_connection();
  cluster_.advance_time(5s);
  EXPECT_OK(delete_volume());
}

TEST_F(DeleteGuard, CoversANewAttachmentWhoseGatewayKnowsOnlyASilentManager) {
  attach_volume();
  volume_->remove_connection();
  cluster_.advance_time(5s);
  cluster_.find_manager(pool_id_)->pause();
  cluster_.advance_time(30s);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().get_pool("db")));
  volume_->add_connection();
  cluster_.run_task(volume_->wait_for_attachment_report());
  expect_refusal();
}

TEST_F(DeleteGuard, CoversAGatewayThatCannotReachTheManager) {
  cut_off_gateway({cluster_.find_manager(pool_id_)});
  attach_volume();
  cluster_.advance_time(2min);
  expect_refusal();
}

TEST_F(DeleteGuard, CoversAGatewayThatReachesOnlyMembers) {
  attach_volume();
  cut_off_gateway(list_voters(cluster_, pool_id_));
  cluster_.advance_time(2min);
  expect_refusal();
}

TEST_F(DeleteGuard, CoversAPausedGateway) {
  attach_volume();
  gateway_.get_process().pause();
  cluster_.advance_time(5min);
  expect_refusal();
  gateway_.crash();
  cluster_.advance_time(25s);
  expect_refusal();
  cluster_.advance_time(10s);
  EXPECT_OK(delete_volume());
}

TEST_F(DeleteGuard, NewManagerListsAllAttachmentsOrNone) {
  SimulatedGateway& other_gateway = cluster_.add_gateway();
  client::Volume* other_volume = cluster_.run_task(other_gateway.get_open_volume("db", kDefaultVolumeName)).value();
  attach_volume();
  const PartitionId partition_id = cluster_.get_network().isolate({&other_gateway.get_process()});
  other_volume->add_connection();
  cluster_.find_manager(pool_id_)->crash();
  cluster_.advance_time(4s);
  const auto get_attachments = [&] {
    return cluster_.run_task(cluster_.get_admin().get_volume_details("db", kDefaultVolumeName)).value().attachments;
  };
  EXPECT_FALSE(get_attachments().has_value());
  cluster_.get_network().heal(partition_id);
  cluster_.advance_time(10s);
  EXPECT_EQ(get_attachments().value().size(), 2);
}

}  // namespace
}  // namespace fedpool::simulation
