#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr Version kBase{2, 1};
constexpr Version kFirst{2, 2};
constexpr Version kSecond{2, 3};

WriteFilter skip_from(Version first_skipped, WriteVisibility visibility = WriteVisibility::kSkipped) {
  return [=](Version version, uint64_t /*block_index*/) {
    return version >= first_skipped ? visibility : WriteVisibility::kVisible;
  };
}

class UndoLogTest : public testing::Test, protected StoreHarness {
 protected:
  UndoLogTest() : StoreHarness(32 * kMiB) {}
  void SetUp() override { ASSERT_OK(open()); }

  Status write_reversibly(BlockWrite block_write, Version watermark = {}) {
    block_write.is_reversible = true;
    block_write.watermark = watermark;
    return write(std::move(block_write));
  }

  void expect_prior_data(BlockRange blocks, Version first_skipped, Version expected) {
    const Result<BlockData> prior =
        simulation.run_task(store->read_prior_blocks(kObject, blocks, skip_from(first_skipped)));
    ASSERT_OK(prior);
    EXPECT_EQ(prior->extents, (ExtentList{{blocks, expected}}));
    EXPECT_TRUE(to_text(prior->data) == to_text(make_data(kObject, blocks, expected)));
  }

  // Reuses the free blocks, and fills the journal several times.
  void restart_from_checkpoint() {
    for (uint64_t sequence = 1; sequence <= 64; ++sequence) {
      ASSERT_OK(write(make_write({0, kMaxTransferBlocks}, {2, sequence}, {GrantId{8}, VolumeId{1}})));
      ASSERT_OK(commit({{"key", std::string(32 * kKiB, 'x')}}));
    }
    ASSERT_OK(restart());
  }
};

TEST_F(UndoLogTest, RetainsEachReplacedVersionInTheJournalAndInACheckpoint) {
  ASSERT_OK(write(make_write({0, 4}, kBase)));
  ASSERT_OK(write_reversibly(make_write({0, 8}, kFirst)));
  ASSERT_OK(write_reversibly(make_zero_write({2, 6}, kSecond)));
  ASSERT_OK(restart());
  for (int round = 0; round < 2; ++round) {
    expect_prior_data({0, 8}, kSecond, kFirst);
    expect_prior_data({0, 4}, kFirst, kBase);
    EXPECT_TRUE(simulation.run_task(store->read_prior_extents(kObject, {4, 8}, skip_from(kFirst))).value().empty());
    restart_from_checkpoint();
  }
  EXPECT_EQ(store->get_used_bytes(kObject.grant_id), 4 * kBlockBytes);
}

TEST_F(UndoLogTest, RetainsALowerVersionThatArrivesLater) {
  ASSERT_OK(write(make_write({0, 4}, kBase)));
  ASSERT_OK(write_reversibly(make_write({0, 4}, kSecond)));
  ASSERT_OK(write_reversibly(make_write({0, 4}, kFirst)));
  restart_from_checkpoint();
  EXPECT_TRUE(has_data({0, 4}, kSecond));
  expect_prior_data({0, 4}, kSecond, kFirst);
  expect_prior_data({0, 4}, kFirst, kBase);
}

TEST_F(UndoLogTest, RetainsThePagesOfALongTrim) {
  constexpr uint64_t kBlockCount = 3000;
  for (uint64_t block = 0; block < kBlockCount; ++block)
    ASSERT_OK(write(make_write({block, block + 1}, {1, block + 1})));
  ASSERT_OK(write_reversibly(make_zero_write(kAllBlocks, kFirst)));
  EXPECT_EQ(store->get_used_bytes(), 0);
  restart_from_checkpoint();
  for (uint64_t block = 0; block < kBlockCount; ++block) expect_prior_data({block, block + 1}, kFirst, {1, block + 1});
}

TEST_F(UndoLogTest, LateDuplicateDoesNotMakeAWriteReversible) {
  ASSERT_OK(write(make_write({0, 4}, kBase)));
  ASSERT_OK(write(make_write({0, 4}, kFirst)));
  ASSERT_OK(write_reversibly(make_write({0, 2}, kSecond)));
  ASSERT_OK(write_reversibly(make_write({0, 4}, kFirst)));
  expect_prior_data({0, 4}, kFirst, kFirst);
  const WriteFilter filter = skip_from(kFirst, WriteVisibility::kAborted);
  EXPECT_EQ(simulation.run_task(store->read_prior_extents(kObject, {0, 4}, filter)).value(),
            (ExtentList{{{0, 2}, kSecond}, {{2, 4}, kFirst}}));
}

TEST_F(UndoLogTest, WatermarkReleasesOnlyItsOwnEpoch) {
  ASSERT_OK(write_reversibly(make_write({0, 1}, kFirst)));
  ASSERT_OK(write_reversibly(make_write({1, 2}, kSecond), kFirst));
  ASSERT_OK(write_reversibly(make_write({2, 3}, {3, 2}), {3, 1}));
  EXPECT_EQ(store->list_reversible_writes(kObject), (std::vector<VersionedRange>{{kSecond, {1, 2}}, {{3, 2}, {2, 3}}}));
  store->release_versions(kObject, {});
  simulation.advance_time(1s);
  ASSERT_OK(restart());
  EXPECT_TRUE(store->list_reversible_writes(kObject).empty());
}

TEST_F(UndoLogTest, IrreversibleCopyMakesItsBlocksFinal) {
  ASSERT_OK(write(make_write({0, 2}, kBase)));
  ASSERT_OK(write_reversibly(make_write({0, 2}, kFirst)));
  ASSERT_OK(write(make_write({1, 2}, kFirst)));
  restart_from_checkpoint();
  expect_prior_data({0, 1}, kFirst, kBase);
  expect_prior_data({1, 2}, kFirst, kFirst);
}

TEST_F(UndoLogTest, FullDeviceAcceptsOverwritesWithoutAWatermark) {
  const uint64_t block_count = store->get_capacity_bytes() / kBlockBytes;
  ASSERT_OK(fill_blocks(block_count, kBase));
  for (uint64_t sequence = 1; sequence <= 8; ++sequence) {
    ASSERT_OK(write_reversibly(make_write({0, kMaxTransferBlocks}, {3, sequence})));
  }
  ASSERT_OK(write_reversibly(make_zero_write(kAllBlocks, {4, 1})));
  EXPECT_OK(fill_blocks(block_count, {5, 1}));
}

}  // namespace
}  // namespace fedpool::store
