#include "admin/query_cache.h"

#include <gtest/gtest.h>

#include "runtime/parallel.h"
#include "simulation/runtime/simulation.h"

namespace fedpool::admin {
namespace {

// The value is the number of the query.
struct QueryCacheTest : testing::Test {
  Task<Result<int>> run_query() {
    const int number = ++query_count;
    co_await sleep_for(process, query_duration);
    FEDPOOL_CO_RETURN_IF_ERROR(query_status);
    co_return number;
  }

  Result<int> get_value() { return simulation.run_task(cache.get_entry())->result; }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  int query_count = 0;
  Duration query_duration = 100ms;
  Status query_status;
  QueryCache<int> cache{process, {[this] { return run_query(); }, [](int) { return 2s; }, 8s}};
};

TEST_F(QueryCacheTest, CallersShareOneQueryUntilItsValueExpires) {
  simulation.run_task(run_in_parallel(
      process, 100, 100, [&](size_t) -> Task<> { EXPECT_EQ((co_await cache.get_entry())->result.value(), 1); }));
  simulation.advance_time(1800ms);
  EXPECT_EQ(get_value().value(), 1);
  simulation.advance_time(200ms);
  EXPECT_EQ(get_value().value(), 2);
  simulation.advance_time(1h);
  EXPECT_EQ(query_count, 2);
}

TEST_F(QueryCacheTest, OnlyARecentEntrySubstitutesForALateOne) {
  EXPECT_EQ(get_value().value(), 1);
  query_duration = 20s;
  simulation.advance_time(3s);
  EXPECT_EQ(simulation.run_task(cache.get_entry(), 1100ms)->result.value(), 1);
  simulation.advance_time(5s);
  EXPECT_EQ(get_value().value(), 2);
}

TEST_F(QueryCacheTest, ErrorReplacesTheValueAndIsRetried) {
  EXPECT_EQ(get_value().value(), 1);
  simulation.advance_time(3s);
  query_status = absl::UnavailableError("no server answers");
  EXPECT_EQ(get_value().status(), query_status);
  query_status = absl::OkStatus();
  EXPECT_EQ(get_value().value(), 3);
}

TEST_F(QueryCacheTest, InvalidationDiscardsTheValueAndTheRunningQuery) {
  EXPECT_EQ(get_value().value(), 1);
  cache.invalidate();
  EXPECT_EQ(get_value().value(), 2);
  query_duration = 5s;
  simulation.advance_time(3s);
  EXPECT_EQ(get_value().value(), 2);
  cache.invalidate();
  EXPECT_EQ(get_value().value(), 4);
}

}  // namespace
}  // namespace fedpool::admin
