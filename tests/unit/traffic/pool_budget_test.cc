#include "traffic/pool_budget.h"

#include <gtest/gtest.h>

#include "simulation/runtime/simulation.h"

namespace fedpool::traffic {
namespace {

// 100 IOPS with three copies and 50% writes: 200 device units per second.
class PoolBudgetTest : public testing::Test {
 protected:
  PoolBudgetTest() {
    target.set_iops(100);
    target.set_copies(3);
    target.set_write_percent(50);
    pool.set_target(target);
  }

  VolumeBudget::Ticket admit_write(double io_units) {
    return simulation.run_task(budget.admit_request(io_units, true));
  }

  int count_reads_within_budget(VolumeBudget& volume) {
    int count = 0;
    while (!simulation.run_task(volume.admit_request(1, false)).is_above_budget) ++count;
    return count;
  }

  simulation::Simulation simulation;
  proto::PoolTarget target;
  BudgetRegistry budgets;
  PoolBudget pool{budgets.acquire_value(PoolId{1})};
  VolumeBudget budget{simulation, pool, VolumeId{1}};
};

TEST_F(PoolBudgetTest, WritesSpendTheirCostOfABudgetThatIncludesIt) {
  const auto count_within_budget = [&](bool is_write, uint64_t request_bytes) {
    simulation.advance_time(10s);
    int count = 0;
    while (!simulation.run_task(budget.admit_request(1, is_write, request_bytes)).is_above_budget) ++count;
    return count;
  };
  pool.set_write_surcharge(1);
  EXPECT_NEAR(count_within_budget(false, kIoUnitBytes), 350, 1);
  EXPECT_NEAR(count_within_budget(true, kIoUnitBytes), 350.0 / 6, 1);
  EXPECT_GT(count_within_budget(true, kBlockBytes), 350 / 5);
}

TEST_F(PoolBudgetTest, AllowsABurstOfOneSecondAndChargesEachCopy) {
  EXPECT_FALSE(admit_write(66).is_above_budget);
  EXPECT_FALSE(admit_write(1).is_above_budget);
  EXPECT_TRUE(admit_write(1).is_above_budget);
  simulation.advance_time(10ms);
  EXPECT_FALSE(admit_write(1).is_above_budget);
}

TEST_F(PoolBudgetTest, PacesABurstButNotADebtAtThePromisedRate) {
  EXPECT_FALSE(admit_write(10).is_paced);
  const VolumeBudget::Ticket burst = admit_write(10);
  EXPECT_TRUE(burst.is_paced);
  EXPECT_FALSE(burst.is_above_budget);
  simulation.advance_time(50ms);
  for (int index = 0; index < 100; ++index) {
    simulation.advance_time(15ms);
    EXPECT_FALSE(admit_write(1).is_paced);
  }
  EXPECT_TRUE(budget.was_exceeded_since(simulation.get_time()));
}

TEST_F(PoolBudgetTest, PacesRequestsWithinTheBudgetWhileOthersAreAboveIt) {
  admit_write(67);
  const VolumeBudget::Ticket above_budget = admit_write(1);
  ASSERT_TRUE(above_budget.is_above_budget);
  simulation.advance_time(600ms);
  const VolumeBudget::Ticket within_budget = admit_write(1);
  EXPECT_FALSE(within_budget.is_above_budget);
  EXPECT_TRUE(within_budget.is_paced);
}

TEST_F(PoolBudgetTest, ThreadsShareTheTokensOfOnePoolButEachVolumeKeepsAnEqualPart) {
  admit_write(67);
  for (const PoolId pool_id : {PoolId{1}, PoolId{2}}) {
    PoolBudget other_pool(BudgetRegistry(budgets).acquire_value(pool_id));
    other_pool.set_target(target);
    VolumeBudget other_volume(simulation, other_pool, VolumeId{2});
    // The half includes an extra burst of 6 units.
    EXPECT_NEAR(count_reads_within_budget(other_volume), pool_id == PoolId{1} ? 106 : 200, 1);
  }
}

TEST_F(PoolBudgetTest, VolumeUsesThePartsThatOthersLeave) {
  VolumeBudget quiet_volume(simulation, pool, VolumeId{2});
  simulation.run_task(quiet_volume.admit_request(1, false));
  const TimePoint start_time = simulation.get_time();
  EXPECT_NEAR(count_reads_within_budget(budget), 199, 1);
  EXPECT_FALSE(simulation.run_task(quiet_volume.admit_request(1, false)).is_above_budget);
  EXPECT_TRUE(budget.was_exceeded_since(start_time));
  EXPECT_FALSE(quiet_volume.was_exceeded_since(start_time));
}

TEST_F(PoolBudgetTest, ShareReplacesTheTokensOfTheGatewayUntilItEnds) {
  budget.set_share(50);
  count_reads_within_budget(budget);
  simulation.advance_time(1s);
  EXPECT_NEAR(count_reads_within_budget(budget), 50, 1);
  proto::VolumeDemand demand;
  budget.take_demand(demand);
  EXPECT_TRUE(demand.budget().is_throttled());
  budget.set_share(0);
  simulation.advance_time(1s);
  EXPECT_NEAR(count_reads_within_budget(budget), 200, 1);
}

TEST_F(PoolBudgetTest, WaitsForTokensWhileARequestAboveTheBudgetIsOverdue) {
  admit_write(200);
  const VolumeBudget::Ticket overdue = admit_write(1);
  ASSERT_TRUE(overdue.is_above_budget);
  simulation.advance_time(1s);
  const TimePoint start_time = simulation.get_time();
  EXPECT_FALSE(admit_write(1).is_above_budget);
  EXPECT_NEAR(to_seconds(simulation.get_time() - start_time), 1, 0.01);
}

TEST_F(PoolBudgetTest, OverdueRequestReducesTheWindowAboveTheBudget) {
  admit_write(200);
  std::optional<VolumeBudget::Ticket> ticket = admit_write(2);
  EXPECT_TRUE(admit_write(1).is_above_budget);
  simulation.advance_time(200ms);
  admit_write(200);
  ticket.reset();
  ticket.emplace(admit_write(2));
  EXPECT_TRUE(ticket->is_above_budget);
  EXPECT_FALSE(admit_write(1).is_above_budget);
}

}  // namespace
}  // namespace fedpool::traffic
