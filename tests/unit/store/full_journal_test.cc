#include "base/test_hooks.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

// Fills the write-back cache and then the journal while no checkpoint can finish, lets the cache drain, and restarts.
Status restart_after_write_backs_with_a_full_journal() {
  constexpr uint64_t kWriteCount = 600;
  StoreHarness harness(128 * kMiB);
  FEDPOOL_RETURN_IF_ERROR(harness.open());
  harness.faults.stalled_writes = compute_geometry(harness.device.get_size_bytes()).checkpoints[1];
  EXPECT_OK(harness.fill_blocks(harness.store->get_capacity_bytes() / kBlockBytes * 80 / 100, {1, 1}));
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    EXPECT_OK(harness.write(make_write({3 * index, 3 * index + 2}, {1, 2})));
  }
  for (uint64_t byte_count = 0; byte_count < harness.store->get_max_commit_bytes(); byte_count += 500) {
    harness.tasks.spawn([&]() -> Task<> {
      std::vector<MetadataChange> changes{{"key", std::string(500, 'v')}};
      EXPECT_OK(co_await harness.store->commit_metadata(std::move(changes)));
    });
  }
  harness.simulation.advance_time(3s);
  EXPECT_FALSE(harness.tasks.is_empty()) << "the last commits must wait for journal space";

  harness.faults.stalled_writes = {};
  FEDPOOL_RETURN_IF_ERROR(harness.restart());
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    EXPECT_TRUE(harness.has_data({3 * index, 3 * index + 2}, {1, 2}));
  }
  return harness.commit({{"key", std::string(500, 'w')}});
}

TEST(StoreFullJournalTest, RelocationRecordsWaitForJournalSpace) {
  EXPECT_OK(restart_after_write_backs_with_a_full_journal());
}

TEST(StoreFullJournalTest, DetectsAnOverrunByRelocationRecords) {
  bool& is_enabled = test_hooks::get_planted_bugs().at("journal.relocate_without_space");
  is_enabled = true;
  EXPECT_THAT(restart_after_write_backs_with_a_full_journal(),
              simulation::has_error(absl::StatusCode::kDataLoss, "the journal is corrupt"));
  is_enabled = false;
}

}  // namespace
}  // namespace fedpool::store
