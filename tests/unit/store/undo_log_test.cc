#include <set>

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

TEST_F(UndoLogTest, FirstPriorExtentSpansTheHolesAndTombstonesBelowALongTrim) {
  constexpr uint64_t kStride = 10000;
  ExtentList expected;
  for (uint64_t index = 0; index < 3000; ++index) {
    const bool is_zero = index % 3 == 0;
    const Extent extent{{index * kStride, index * kStride + (is_zero ? 200 : 1)}, {1, index + 1}, is_zero};
    ASSERT_OK(
        write(is_zero ? make_zero_write(extent.blocks, extent.version) : make_write(extent.blocks, extent.version)));
    expected.push_back(extent);
  }
  ASSERT_OK(write_reversibly(make_zero_write(kAllBlocks, kFirst)));
  restart_from_checkpoint();
  ExtentList extents;
  BlockRange rest = kAllBlocks;
  for (size_t call_count = 0; !rest.empty(); ++call_count) {
    ASSERT_LT(call_count, 3 * expected.size());
    const Extent prior = simulation.run_task(store->read_first_prior_extent(kObject, rest, skip_from(kFirst))).value();
    if (prior.version != Version{}) extents.push_back(prior);
    rest.begin = prior.blocks.end;
  }
  EXPECT_TRUE(extents == expected);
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

TEST_F(UndoLogTest, FullDeviceRefusesWhatItCannotRetainUntilAWatermarkArrives) {
  constexpr BlockRange kBlocks{0, kUndoSpareBlocks};
  ASSERT_OK(fill_blocks(store->get_capacity_bytes() / kBlockBytes, kBase));
  ASSERT_OK(write_reversibly(make_write(kBlocks, kFirst)));
  EXPECT_OK(write_reversibly(make_write(kBlocks, kFirst)));
  EXPECT_TRUE(absl::IsResourceExhausted(write_reversibly(make_write(kBlocks, kSecond))));
  EXPECT_OK(write(make_write({1000, 1000 + kMaxTransferBlocks}, kSecond)));
  expect_prior_data(kBlocks, kFirst, kBase);
  EXPECT_OK(write_reversibly(make_write(kBlocks, kSecond), /*watermark=*/kFirst));
  expect_prior_data(kBlocks, kSecond, kFirst);
}

TEST_F(UndoLogTest, BlocksBelowATrimStayUntilItsRelease) {
  const uint64_t block_count = store->get_capacity_bytes() / kBlockBytes;
  ASSERT_OK(fill_blocks(block_count, kBase));
  ASSERT_OK(write_reversibly(make_zero_write(kAllBlocks, kFirst)));
  EXPECT_TRUE(absl::IsResourceExhausted(fill_blocks(block_count, {3, 1})));
  expect_prior_data({0, kMaxTransferBlocks}, kFirst, kBase);
  store->release_versions(kObject, {});
  EXPECT_OK(fill_blocks(block_count, {3, 1}));
}

TEST_F(UndoLogTest, CountsTheUsageOfEachGrantAcrossRestarts) {
  for (uint64_t block = 0; block < 2000; ++block) ASSERT_OK(write(make_write({block, block + 1}, {1, block + 1})));
  ASSERT_OK(write_reversibly(make_write({1998, 2003}, kFirst)));
  ASSERT_OK(write_reversibly(make_zero_write({0, 1500}, kSecond)));
  const GrantUsage expected{503 * kBlockBytes, 1502 * kBlockBytes,
                            store->get_usage(kObject.grant_id).uncommitted_bytes};
  EXPECT_GE(expected.uncommitted_bytes, 5 * kBlockBytes);
  EXPECT_EQ(store->get_usage(kObject.grant_id), expected);
  restart_from_checkpoint();
  EXPECT_EQ(store->get_usage(kObject.grant_id), expected);
  EXPECT_TRUE(store->release_versions(kObject, {}));
  ASSERT_OK(commit({}));
  EXPECT_EQ(store->get_usage(kObject.grant_id), GrantUsage{503 * kBlockBytes});
}

TEST_F(UndoLogTest, FullDeviceCountsTheBlocksOfRepeatedLinksOnce) {
  constexpr BlockRange kBlocks{0, kUndoSpareBlocks};
  constexpr uint64_t kByteCount = kUndoSpareBlocks * kBlockBytes;
  const uint64_t capacity_bytes = store->get_capacity_bytes();
  ASSERT_OK(fill_blocks(capacity_bytes / kBlockBytes, kBase));
  for (uint64_t epoch = 3; epoch <= 8; ++epoch) {
    BlockWrite link = make_zero_write(kBlocks, {epoch, 1});
    link.link_sources = {{kBase, kBlocks}};
    ASSERT_OK(write_reversibly(std::move(link)));
    EXPECT_EQ(store->get_usage(kObject.grant_id), (GrantUsage{capacity_bytes, kByteCount, kByteCount}));
    for (int count = 0; count < 16; ++count) ASSERT_OK(commit({{"key", std::string(32 * kKiB, 'x')}}));
    ASSERT_OK(restart());
  }
  for (const uint64_t epoch : {5, 8, 3, 4, 7, 6}) {
    EXPECT_EQ(store->get_usage(kObject.grant_id), (GrantUsage{capacity_bytes, kByteCount, kByteCount}));
    store->release_versions(kObject, {{epoch, 0}, {epoch, 1}});
    ASSERT_OK(commit({}));
  }
  EXPECT_EQ(store->get_usage(kObject.grant_id), GrantUsage{capacity_bytes});
}

TEST_F(UndoLogTest, FullIndexRefusesEachPriorityBeforeTheNextAndReleasesNothing) {
  uint64_t write_count = 0;
  for (const auto priority : {WritePriority::kPipelined, WritePriority::kOldest, WritePriority::kRecovery}) {
    const uint64_t earlier_count = write_count;
    Status status;
    while (status.ok()) {
      BlockWrite block_write = make_write({0, 1}, {2, write_count + 1});
      block_write.priority = priority;
      status = write_reversibly(std::move(block_write));
      write_count += status.ok() ? 1 : 0;
    }
    EXPECT_THAT(status, simulation::has_error(absl::StatusCode::kResourceExhausted, "index is full"));
    EXPECT_GT(write_count, earlier_count * 19 / 10);
    EXPECT_EQ(store->list_reversible_writes(kObject).size(), write_count);
  }
  EXPECT_OK(write_reversibly(make_write({0, 1}, {2, write_count + 1}), /*watermark=*/{2, write_count}));
}

// A write to an unwritten block retains nothing, but each of its rewrites retains an extent.
TEST_F(UndoLogTest, IndexHoldsThreeRewritesOfPipelinedWritesToUnwrittenBlocks) {
  uint64_t block_count = 0;
  for (;; ++block_count) {
    BlockWrite block_write = make_write({block_count, block_count + 1}, {2, block_count + 1});
    block_write.priority = WritePriority::kPipelined;
    const Status status = write_reversibly(std::move(block_write));
    if (status.ok()) continue;
    ASSERT_THAT(status, simulation::has_error(absl::StatusCode::kResourceExhausted, "index is full"));
    break;
  }
  ASSERT_GT(block_count, 256);
  for (const uint64_t epoch : {3, 4, 5}) {
    for (uint64_t block = 0; block < block_count; ++block) {
      ASSERT_OK(write_reversibly(make_write({block, block + 1}, {epoch, block + 1})));
    }
  }
}

// Concurrent writes and trims in any order of versions, with crashes.
class UndoLogCrashTest : public testing::TestWithParam<uint64_t>, protected StoreHarness {
 protected:
  UndoLogCrashTest() : StoreHarness(GetParam() % 2 == 0 ? 8 * kMiB : 24 * kMiB, GetParam()) {}
  ~UndoLogCrashTest() override { tasks.cancel_all(); }

  void open_store() { ASSERT_OK(open({.memory_limit_bytes = GetParam() % 3 == 0 ? 1U : 0U})); }
  uint64_t draw_below(uint64_t limit) { return simulation.get_random().draw_below(limit); }
  Version draw_recent_version() { return {3, sequence_ - draw_below(20)}; }

  Task<> run_write() {
    const bool is_trim = draw_below(10) == 0;
    const uint64_t long_count = is_trim ? stored_versions.size() / 2 : kMaxTransferBlocks;
    const uint64_t begin = draw_below(draw_below(3) == 0 ? 16 : stored_versions.size());
    const BlockRange blocks{
        begin, std::min(stored_versions.size(), begin + 1 + draw_below(draw_below(60) == 0 ? long_count : 4))};
    sequence_ += 2;
    // The parity of a sequence tells whether its blocks are zeros.
    Version version = draw_below(5) == 0 ? draw_recent_version() : Version{3, sequence_};
    version.sequence = version.sequence / 2 * 2 + (is_trim ? 1 : 0);
    BlockWrite block_write = is_trim ? make_zero_write(blocks, version) : make_write(blocks, version);
    block_write.is_reversible = draw_below(10) != 0;
    block_write.watermark = {3, sequence_ - 20 - draw_below(20)};
    const Status status = co_await store->write_blocks(block_write);
    if (absl::IsResourceExhausted(status)) co_return;
    EXPECT_OK(status);
    for (uint64_t block = blocks.begin; block < blocks.end; ++block) stored_versions[block].insert(version);
  }

  // A block may keep a skipped version, but must not fall below a stored one that is not skipped.
  void check_prior_blocks() {
    const Version first_skipped = draw_recent_version();
    for (uint64_t begin = 0; begin < stored_versions.size(); begin += 64) {
      const BlockRange blocks{begin, std::min(begin + 64, stored_versions.size())};
      const Result<BlockData> prior =
          simulation.run_task(store->read_prior_blocks(kObject, blocks, skip_from(first_skipped)));
      ASSERT_OK(prior);
      skipped_count += prior->extents == list_extents(kObject, blocks) ? 0 : 1;
      uint64_t block = begin;
      for (const Extent& extent : prior->extents) {
        ASSERT_EQ(extent.blocks.begin, block);
        ASSERT_EQ(extent.is_zero, extent.version.sequence % 2 == 1);
        ASSERT_TRUE(extent.is_zero || to_text(prior->data)
                                          .substr((block - begin) * kBlockBytes)
                                          .starts_with(to_text(make_data(kObject, extent.blocks, extent.version))));
        for (; block < extent.blocks.end; ++block) {
          ASSERT_GE(extent.version, *std::prev(stored_versions[block].lower_bound(first_skipped)));
        }
      }
      ASSERT_EQ(block, blocks.end);
    }
  }

  std::vector<std::set<Version>> stored_versions;  // By block index.
  uint64_t skipped_count = 0;

 private:
  uint64_t sequence_ = 100;
};
INSTANTIATE_TEST_SUITE_P(Seeds, UndoLogCrashTest, testing::Range<uint64_t>(1, 31));

TEST_P(UndoLogCrashTest, RetainsEveryPriorVersionAndLeaksNoBlock) {
  open_store();
  const uint64_t capacity_blocks = store->get_capacity_bytes() / kBlockBytes;
  stored_versions.assign(capacity_blocks * std::array{50, 80, 90, 98, 100}.at(GetParam() % 5) / 100, {{3, 2}});
  ASSERT_OK(fill_blocks(stored_versions.size(), {3, 2}));
  for (int round = 0; round < 6; ++round) {
    for (uint64_t count = draw_below(1000); count > 0; --count) {
      tasks.spawn(run_write());
      simulation.advance_time(simulation.draw_duration(0s, 1ms));
    }
    if (round % 2 == 0) {
      ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
      simulation.advance_time(simulation.draw_duration(0s, 5s));
      ASSERT_NO_FATAL_FAILURE(check_prior_blocks());
    }
    crash();
    ASSERT_NO_FATAL_FAILURE(open_store());
    ASSERT_NO_FATAL_FAILURE(check_prior_blocks());
  }
  EXPECT_GT(skipped_count, 0);
  store->release_versions(kObject, {});
  EXPECT_OK(fill_blocks(capacity_blocks, {4, 2}));
  EXPECT_EQ(store->get_usage(kObject.grant_id), GrantUsage{capacity_blocks * kBlockBytes});
}

}  // namespace
}  // namespace fedpool::store
