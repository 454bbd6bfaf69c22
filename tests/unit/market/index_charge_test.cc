// Extents of zeros take no blocks, but a share of the index, which is charged to their grant.

#include "market/space_budget.h"
#include "unit/store/store_harness.h"

namespace fedpool::market {
namespace {

using store::kObject;
using store::make_zero_write;

class IndexChargeTest : public testing::Test, public store::StoreHarness {
 protected:
  IndexChargeTest() : StoreHarness(16 * kMiB) {}

  void SetUp() override { ASSERT_OK(open()); }
  uint64_t get_charge() { return store->get_index_charge(kObject.grant_id); }
  uint64_t count_charge(BlockRange blocks) {
    return simulation.run_task(store->count_index_charge(kObject, blocks)).value();
  }
};

TEST_F(IndexChargeTest, FollowsTheExtentsAcrossFlushesRestartsAndDiscards) {
  constexpr uint64_t kExtentCount = 10'000;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_OK(write(make_zero_write({2 * index, 2 * index + 1}, {1, index + 1})));
  }
  for (int start_index = 0; start_index < 2; ++start_index) {
    EXPECT_GT(get_charge(), kExtentCount * kKiB);
    EXPECT_LT(get_charge(), kExtentCount * kBlockBytes);
    EXPECT_EQ(count_charge(kAllBlocks), get_charge());
    EXPECT_EQ(count_charge({10, 30}), 10 * store::kExtentChargeBytes);
    ASSERT_OK(restart());
  }
  ASSERT_OK(discard({1, kExtentCount}));
  EXPECT_EQ(get_charge(), 0);
}

TEST_F(IndexChargeTest, FragmentedDataCoversItsOwnExtents) {
  constexpr uint64_t kBlockCount = 3001;
  for (uint64_t step = 1; step <= kBlockCount; ++step) {
    const uint64_t index = step * 1009 % kBlockCount;
    ASSERT_OK(write(store::make_write({index, index + 1}, {1, step})));
  }
  EXPECT_LE(get_charge(), store->get_used_bytes());
  ASSERT_OK(discard(kMaxVersion));
  EXPECT_EQ(get_charge(), 0);
}

TEST_F(IndexChargeTest, StandbyRefusesTrimsBeforeTheyFillTheIndex) {
  SpaceBudget budget(*store, *store);
  budget.set_grant(kObject.grant_id, 0);
  const auto trim_block = [&](uint64_t index, Version version) {
    const store::BlockWrite trim = make_zero_write({index, index + 1}, version);
    SpaceBudget::Reservation reservation;
    const Status status = simulation.run_task(budget.reserve_space(trim, reservation));
    if (status.ok()) EXPECT_OK(write(trim));
    return status.ok();
  };
  uint64_t trim_count = 0;
  while (!HasFailure() && trim_block(2 * trim_count, {1, trim_count + 1})) ++trim_count;
  EXPECT_GT(trim_count, store->get_capacity_bytes() / kBlockBytes);
  EXPECT_TRUE(budget.get_standby_space().needs_hand_off());
  EXPECT_TRUE(trim_block(2, {2, 1}));
  EXPECT_OK(write(store::make_write({0, 256}, {1, 1}, {GrantId{8}, VolumeId{1}})));
}

}  // namespace
}  // namespace fedpool::market
