#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using absl::StatusCode;
using simulation::has_error;

// A store whose object has about 40 index pages, none of which stays in memory. Background work gets no permit.
class IndexPageTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr uint64_t kBlockCount = 30000;
  static constexpr uint64_t kDataStride = 100;

  IndexPageTest() : StoreHarness(256 * kMiB) {}
  ~IndexPageTest() override { crash(); }

  void SetUp() override {
    ASSERT_OK(reopen());
    simulation.run_task(run_in_parallel(process, kBlockCount, 64, [&](size_t index) -> Task<> {
      const auto make_change = index % kDataStride == 0 ? make_write : make_zero_write;
      EXPECT_OK(co_await store->write_blocks(make_change({index, index + 1}, {1, index + 1}, kObject)));
    }));
    simulation.advance_time(5s);
    ASSERT_OK(reopen());
  }

  Status reopen() {
    crash();
    page_read_count = 0;
    const auto acquire_permit = [this](uint64_t, BackgroundPriority) -> Task<BackgroundPermit> {
      while (!are_permits_granted) co_await sleep_for(process, 100ms);
      co_return nullptr;
    };
    return open({.handle_fatal_error = [this](const Status& status) { fatal_error = status; },
                 .pacing = {.acquire_permit = acquire_permit},
                 .memory_limit_bytes = 1});
  }

  // Returns the first address that a read of the last block needs.
  uint64_t find_page_address() {
    EXPECT_OK(read({kBlockCount - 1, kBlockCount}));
    const uint64_t address = faults.last_read_address;
    EXPECT_OK(reopen());
    return address;
  }

  uint64_t& page_read_count = test_hooks::get_coverage_counts().at("store.page_loaded");
  bool are_permits_granted = false;
  Status fatal_error;
};

TEST_F(IndexPageTest, RestartAndQueriesReadOnlyThePagesThatTheyNeed) {
  for (uint64_t index = 0; index < kBlockCount; index += 1000) ASSERT_OK(write(make_write({index, index + 1}, {2, 1})));
  const uint64_t digest = store->get_summary(kObject).digest;
  ASSERT_OK(reopen());
  EXPECT_EQ(store->get_summary(kObject).digest, digest);
  EXPECT_EQ(store->get_used_bytes(), to_byte_count(kBlockCount / kDataStride));
  EXPECT_EQ(list_extents(kObject, kAllBlocks, {.after = {2, 0}}).size(), kBlockCount / 1000);
  EXPECT_EQ(page_read_count, 0);
  EXPECT_TRUE(has_data({15100, 15101}, {1, 15101}));
  EXPECT_EQ(page_read_count, 1);
  ASSERT_OK(simulation.run_task(store->read_digest(kObject, {1, kBlockCount - 1})));
  EXPECT_EQ(page_read_count, 3);
}

TEST_F(IndexPageTest, ConcurrentReadsShareOnePageRead) {
  simulation.run_task(run_in_parallel(process, 20, 20, [&](size_t index) -> Task<> {
    EXPECT_OK(co_await store->read_blocks(kObject, {index, index + 1}));
  }));
  EXPECT_EQ(page_read_count, 1);
}

TEST_F(IndexPageTest, TrimReadsOnlyThePagesAtItsEnds) {
  ASSERT_OK(write(make_zero_write({1, kBlockCount - 1}, {2, 1})));
  EXPECT_EQ(page_read_count, 2);
  EXPECT_EQ(store->get_used_bytes(), kBlockBytes);
  ASSERT_OK(reopen());
  EXPECT_EQ(list_extents().size(), 3);
}

TEST_F(IndexPageTest, DeletionIsOneCommitAndItsSpaceIsUsableWithoutPermits) {
  device.get_counters() = {};
  ASSERT_OK(discard(kMaxVersion));
  EXPECT_EQ(device.get_counters().write_count, 1);
  EXPECT_EQ(device.get_counters().read_count, 0);
  ASSERT_OK(reopen());
  EXPECT_EQ(store->get_used_bytes(), 0);
  EXPECT_THAT(store->list_grants(), testing::IsEmpty());
  EXPECT_OK(fill_blocks(store->get_capacity_bytes() / kBlockBytes, {1, 1}));
}

TEST_F(IndexPageTest, ReclamationResumesAfterARestart) {
  ASSERT_OK(discard(kMaxVersion));
  ASSERT_OK(reopen());
  are_permits_granted = true;
  simulation.advance_time(1s);
  EXPECT_GE(page_read_count, kBlockCount / 1024);
  ASSERT_OK(reopen());
  simulation.advance_time(1s);
  EXPECT_EQ(page_read_count, 0);
}

TEST_F(IndexPageTest, OtherWritesPassADiscardThatNeedsEveryPage) {
  for (uint64_t index = 0; index < kBlockCount; index += 200) ASSERT_OK(write(make_write({index, index + 1}, {2, 1})));
  tasks.spawn([&]() -> Task<> { EXPECT_OK(co_await store->discard_blocks(kObject, {2, 0})); });
  ASSERT_OK(write(make_write({0, 1}, {1, 1}, {GrantId{1}, VolumeId{1}})));
  EXPECT_GT(store->get_summary(kObject).data_bytes, to_byte_count(kBlockCount / kDataStride * 3 / 4));
  ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
  EXPECT_EQ(list_extents().size(), kBlockCount / 200);
}

TEST_F(IndexPageTest, RestoresAndRewritesAnyOneBlockOfAPage) {
  const ExtentList extents = list_extents();
  const uint64_t address = find_page_address();
  // The damage accumulates unless each block is rewritten.
  for (const uint64_t offset : {0, 1, 0}) {
    device.corrupt_bytes(to_byte_count(address + offset), 100);
    ASSERT_TRUE(list_extents() == extents);
    faults.unreadable_addresses = {address + 1 - offset};
    ASSERT_TRUE(list_extents() == extents);
    EXPECT_THAT(faults.unreadable_addresses, testing::IsEmpty());
  }
  EXPECT_OK(fatal_error);
}

TEST_F(IndexPageTest, ScrubRestoresADestroyedPageFromMemory) {
  const uint64_t address = find_page_address();
  ASSERT_OK(restart());
  simulation.advance_time(1min);
  faults.unreadable_addresses = {address, address + 1};
  simulation.advance_time(25h);
  ASSERT_OK(reopen());
  EXPECT_EQ(list_extents().size(), kBlockCount);
}

TEST_F(IndexPageTest, LostPageStopsTheStore) {
  const uint64_t address = find_page_address();
  for (const uint64_t offset : {0, 1}) device.corrupt_bytes(to_byte_count(address + offset), kBlockBytes);
  EXPECT_THAT(read({kBlockCount - 1, kBlockCount}), has_error(StatusCode::kDataLoss, "index page"));
  EXPECT_THAT(commit({{"key", "value"}}), has_error(StatusCode::kUnavailable));
  EXPECT_THAT(fatal_error, has_error(StatusCode::kUnavailable, "index page"));
}

TEST_F(IndexPageTest, OutageOfTheDeviceFailsOnlyTheRequestsDuringIt) {
  device.get_options().fails_reads = true;
  EXPECT_THAT(read({1, 2}), has_error(StatusCode::kInternal));
  EXPECT_THAT(write(make_write({0, 1}, {2, 1})), has_error(StatusCode::kInternal));
  device.get_options().fails_reads = false;
  EXPECT_TRUE(has_data({0, 1}, {1, 1}));
  EXPECT_OK(write(make_write({0, 1}, {2, 1})));
  EXPECT_OK(fatal_error);
}

TEST_F(IndexPageTest, PermanentReadFailureOfTheDeviceStopsTheStore) {
  device.get_options().fails_reads = true;
  for (Duration elapsed_time = 0s; elapsed_time <= 1min; elapsed_time += 10s) {
    EXPECT_OK(fatal_error);
    EXPECT_THAT(read({1, 2}), has_error(StatusCode::kInternal));
    simulation.advance_time(10s);
  }
  EXPECT_THAT(fatal_error, has_error(StatusCode::kUnavailable, "the store has stopped"));
  device.get_options().fails_reads = false;
  ASSERT_OK(reopen());
  EXPECT_EQ(list_extents().size(), kBlockCount);
}

TEST_F(IndexPageTest, RepeatedShortOutagesDoNotStopTheStore) {
  for (uint64_t index = 1; index < kBlockCount; index += 3000) {
    device.get_options().fails_reads = true;
    EXPECT_THAT(read({index, index + 1}), has_error(StatusCode::kInternal));
    device.get_options().fails_reads = false;
    EXPECT_OK(read({index, index + 1}));
    simulation.advance_time(20s);
  }
  EXPECT_OK(fatal_error);
}

}  // namespace
}  // namespace fedpool::store
