#include "market/space_budget.h"

#include <deque>

#include "market/bid.h"
#include "unit/store/store_harness.h"

namespace fedpool::market {
namespace {

class SpaceBudgetTest : public testing::Test, public store::StoreHarness {
 protected:
  static constexpr uint64_t kGrantBytes = 64 * kBlockBytes;

  void SetUp() override {
    ASSERT_OK(open());
    budget_.emplace(*store, *store);
    budget_->set_grant(store::kObject.grant_id, kGrantBytes);
  }

  // Leaves about `byte_count` bytes of the store ungranted.
  void grant_all_but(uint64_t byte_count) {
    const double granted_bytes = static_cast<double>(store->get_capacity_bytes() - byte_count) / (1 + kUndoAllowance);
    budget_->set_grant(GrantId{1000}, static_cast<uint64_t>(granted_bytes) - kGrantBytes);
  }

  // Reserves pipelined writes of one new block, and returns how many fit, up to `max_count`.
  uint64_t reserve_writes(uint64_t max_count = UINT64_MAX) {
    store::BlockWrite write = store::make_write({0, 1}, {1, 1});
    write.is_reversible = true;
    write.priority = store::WritePriority::kPipelined;
    uint64_t count = 0;
    while (count < max_count && simulation.run_task(budget_->reserve_space(write, reservations_.emplace_back())).ok()) {
      ++count;
    }
    return count;
  }

  // A pipelined write needs its own block and three for rewrites.
  static uint64_t count_fitting_writes(uint64_t ungranted_bytes) {
    return ((kGrantBytes + ungranted_bytes) / kBlockBytes + store::kUndoSpareBlocks) / 4;
  }

  std::optional<SpaceBudget> budget_;
  std::deque<SpaceBudget::Reservation> reservations_;
};

TEST_F(SpaceBudgetTest, WritesBeyondTheGrantEndAtTheUngrantedSpace) {
  grant_all_but(8 * kMiB);
  EXPECT_EQ(reserve_writes(), count_fitting_writes(8 * kMiB));
}

TEST_F(SpaceBudgetTest, NewGrantTakesTheSpaceThatWasSpare) {
  ASSERT_EQ(reserve_writes(50), 50);
  grant_all_but(kMiB);
  EXPECT_EQ(50 + reserve_writes(), count_fitting_writes(kMiB));
}

}  // namespace
}  // namespace fedpool::market
