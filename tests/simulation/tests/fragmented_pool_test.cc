// Volumes whose sizes are no multiples of a stripe, up to the capacity of their pool.

#include "simulation/tests/pool_test_support.h"

namespace fedpool::simulation {
namespace {

class FragmentedPool : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeBytes = 2503 * kBlockBytes;

  void SetUp() override {
    for (int index = 0; index < 9; ++index) ASSERT_OK(create_volume(fmt::format("v{}", index)));
    ASSERT_TRUE(is_healthy());
  }

  Status create_volume(const std::string& name) {
    return cluster_.run_task(cluster_.get_admin().create_volume("db", name, kVolumeBytes)).status();
  }

  Status resize_volume(uint64_t size_bytes) {
    return cluster_.run_task(cluster_.get_admin().resize_volume("db", "v0", size_bytes));
  }

  void sell_free_capacity() {
    for (uint64_t index = 0, size_bytes = 256 * kMiB; size_bytes >= kBlockBytes; ++index) {
      const PoolOptions filler{.capacity_bytes = size_bytes, .iops = 10, .p99 = 1s};
      if (!cluster_.run_task(cluster_.get_admin().create_pool(fmt::format("f{}", index), filler.to_target())).ok())
        size_bytes /= 2;
    }
  }

  testing::AssertionResult is_healthy() {
    cluster_.advance_time(5s);
    return wait_for_state(cluster_, pool_id_, proto::POOL_STATE_HEALTHY, "", 30s);
  }

  LoadedCluster cluster_{{.rack_count = 3, .servers_per_rack = 1}};
  PoolId pool_id_ =
      cluster_.create_pool({.capacity_bytes = 10 * kVolumeBytes, .iops = 5000, .p99 = 2s, .volume_bytes = 0});
};

TEST_F(FragmentedPool, KeepsItsStripeSizeIfTheGrantsCanGrow) {
  ASSERT_OK(create_volume("last"));
  EXPECT_EQ(cluster_.get_pool_layout(pool_id_).volumes(9).stripe_blocks(), 16);
  EXPECT_TRUE(is_healthy());
}

TEST_F(FragmentedPool, IsFilledByAResizeIfTheGrantsCanGrow) {
  ASSERT_OK(resize_volume(2 * kVolumeBytes));
  EXPECT_TRUE(is_healthy());
}

TEST_F(FragmentedPool, IsFilledByANewVolumeOnSoldOutServers) {
  sell_free_capacity();
  ASSERT_OK(create_volume("last"));
  EXPECT_TRUE(is_healthy());
}

TEST_F(FragmentedPool, IsFilledByAResizeOnSoldOutServers) {
  sell_free_capacity();
  ASSERT_OK(resize_volume(2 * kVolumeBytes));
  EXPECT_TRUE(is_healthy());
}

TEST_F(FragmentedPool, RefusesOnlyAResizeThatExceedsAGrantIfRepairsHaveTakenTheReserve) {
  sell_free_capacity();
  for (const SimulatedServer& server : cluster_.get_servers()) {
    const proto::Bid bid = server.get_instance()->get_ledger().get_bid();
    proto::AwardRequest request;
    request.set_server_id(bid.server().server_id());
    request.set_pool_id(1);
    request.set_priority(proto::GRANT_PRIORITY_REPAIR);
    proto::Grant& grant = *request.add_grants();
    grant.set_grant_id(1);
    grant.set_pool_id(1);
    grant.set_p99_us(1'000'000);
    grant.set_may_borrow_capacity(true);
    grant.set_capacity_bytes(market::get_capacity_limit(bid, /*may_borrow_capacity=*/true) - bid.granted_bytes());
    ASSERT_OK(cluster_.run_task(cluster_.get_admin_endpoint().call(bid.server().address(), request, 1s)));
  }
  EXPECT_THAT(resize_volume(2 * kVolumeBytes), has_error(absl::StatusCode::kResourceExhausted, "sold out"));
  EXPECT_OK(resize_volume(2 * kVolumeBytes - kMiB));
  EXPECT_TRUE(is_healthy());
}

}  // namespace
}  // namespace fedpool::simulation
