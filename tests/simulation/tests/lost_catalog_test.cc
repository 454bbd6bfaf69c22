// A gateway that knows volumes or growths which a rebuild of the pool's group has lost.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class LostCatalog : public testing::Test {
 protected:
  LostCatalog() {
    cluster_.advance_time(5s);
    for (SimulatedServer* server : cluster_.list_rack_servers("rack-0")) server->crash();
    cluster_.advance_time(5s);
  }

  // Only rack-0 survives, which has missed every change since the set-up.
  void rebuild_group() {
    std::vector<std::string> lost_names;
    for (SimulatedServer& server : cluster_.get_servers()) {
      if (server.get_rack() == "rack-0") continue;
      server.crash();
      lost_names.push_back(server.get_name());
    }
    for (SimulatedServer* server : cluster_.list_rack_servers("rack-0")) server->start();
    cluster_.advance_time(10s);
    ASSERT_OK(remove_and_recover(cluster_, lost_names));
    for (const char* rack : {"rack-3", "rack-3", "rack-4", "rack-4"}) cluster_.add_server(rack);
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.is_pool_converged(pool_id_); }, 2min, 1s));
  }

  void resize_volume(uint64_t size_bytes) {
    ASSERT_OK(cluster_.run_task(admin_.resize_volume("db", "disk", size_bytes)));
  }
  client::Volume* open_volume(const std::string& name) {
    return cluster_.run_task(gateway_.open_volume("db", name)).value();
  }
  Status write_block(client::Volume& volume, uint64_t offset) {
    return cluster_.run_task(volume.write(offset, Buffer::copy_from(make_block(offset / kStepBytes)), connection_));
  }

  static constexpr uint64_t kStepBytes = 256 * kKiB;

  LoadedCluster cluster_{{.rack_count = 3}};
  PoolId pool_id_ = cluster_.create_pool({.capacity_bytes = 96 * kMiB, .iops = 4000, .volume_bytes = 16 * kMiB});
  admin::AdminClient& admin_ = cluster_.get_admin();
  SimulatedGateway& gateway_ = cluster_.get_gateways().front();
  TenantConnection connection_;
};

// The parameter says whether the client attaches again after the rebuild.
class LostGrowth : public LostCatalog, public testing::WithParamInterface<bool> {};

TEST_P(LostGrowth, DoesNotMisplaceLaterWrites) {
  resize_volume(20'000'000);
  resize_volume(32 * kMiB);
  client::Volume* volume = open_volume("disk");
  rebuild_group();
  ASSERT_EQ(cluster_.get_pool_layout(pool_id_).volumes(0).size_bytes(), 16 * kMiB);
  resize_volume(32 * kMiB);
  if (GetParam()) volume = open_volume("disk");
  // The request that reveals the rebuild to the gateway may fail.
  const uint64_t first_offset = GetParam() || write_block(*volume, 24 * kMiB).ok() ? 24 * kMiB : 25 * kMiB;
  cluster_.advance_time(1s);
  for (uint64_t offset = first_offset; offset < 30 * kMiB; offset += kStepBytes)
    ASSERT_OK(write_block(*volume, offset));
  cluster_.add_gateway();
  for (uint64_t offset = first_offset; offset < 30 * kMiB; offset += kStepBytes) {
    ASSERT_EQ(cluster_.read_block(pool_id_, offset / kBlockBytes, 1).value(), make_block(offset / kStepBytes));
  }
}

INSTANTIATE_TEST_SUITE_P(OpenOrNewConnection, LostGrowth, testing::Bool());

TEST_F(LostCatalog, IdentifierOfALostVolumeIsNotReused) {
  for (int index = 0; index < 1024; ++index) {
    ASSERT_OK(cluster_.run_task(admin_.create_volume("db", "temporary", kBlockBytes)));
    ASSERT_OK(cluster_.run_task(admin_.delete_volume("db", "temporary", /*is_forced=*/true)));
  }
  ASSERT_OK(cluster_.run_task(admin_.create_volume("db", "other", kMiB)));
  client::Volume* lost_volume = open_volume("other");
  rebuild_group();
  ASSERT_OK(cluster_.run_task(admin_.create_volume("db", "other", kMiB)));
  client::Volume* new_volume = open_volume("other");
  EXPECT_NE(new_volume->get_unique_id(), lost_volume->get_unique_id());
  EXPECT_OK(write_block(*new_volume, 0));
  EXPECT_FALSE(write_block(*lost_volume, 0).ok());
}

}  // namespace
}  // namespace fedpool::simulation
