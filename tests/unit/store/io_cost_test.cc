#include "store/io_cost.h"

#include <numeric>

#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

enum class History { kFresh, kAged, kFragmented };
// A busy device has at least so many small writes in a commit.
constexpr uint64_t kBatchWrites = 3;

// Writes are reversible and released by the next batch, like those of a replica.
class CostHarness : public StoreHarness {
 public:
  CostHarness(uint64_t fill_percent, History history, StoreOptions options = {}, uint64_t log_device_bytes = 0) {
    add_log_device(log_device_bytes);
    options.uses_write_back = history != History::kFragmented;
    EXPECT_OK(open(std::move(options)));
    block_count_ = round_up(store->get_capacity_bytes() / kBlockBytes * fill_percent / 100, kCellBlocks);
    if (history == History::kFresh) {
      EXPECT_OK(fill_blocks(block_count_, {1, 1}));
      return;
    }
    std::vector<uint64_t> order(block_count_);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, simulation.get_random());
    for (const uint64_t index : order) EXPECT_OK(write(make_write({index, index + 1}, {1, 1})));
    for (const uint64_t size : {1, 4, 16, 7, 1}) measure_writes(size, block_count_ / size / 4, /*batch_writes=*/2);
    if (history == History::kAged) return;
    EXPECT_OK(restart());
    converge_under_load();
  }

  void converge_under_load() {
    for (int second = 0; second < 300; ++second) {
      measure_writes(1 + second % 4, 30, kBatchWrites);
      simulation.advance_time(1s);
    }
  }

  // Returns the units per write.
  double measure_writes(uint64_t size, uint64_t write_count, uint64_t batch_writes, uint64_t alignment = 1) {
    device.get_counters() = {};
    for (uint64_t count = 0; count < write_count; count += batch_writes) {
      const Version watermark = version_;
      simulation.run_task(run_in_parallel(process, batch_writes, batch_writes, [&](size_t /*index*/) -> Task<> {
        ++version_.sequence;
        BlockWrite block_write = make_write(draw_range(size, alignment), version_);
        block_write.is_reversible = true;
        if (!retains_versions) block_write.watermark = watermark;
        EXPECT_OK(co_await store->write_blocks(block_write));
        if (snapshot_blocks_left_ > 0) co_await link_replaced_blocks({block_write.version, block_write.blocks});
      }));
    }
    return (device.get_counters().write_units + device.get_counters().read_units) / round_up(write_count, batch_writes);
  }

  // Overwrites blocks until a snapshot retains `percent` of them.
  void fill_snapshot(uint64_t percent, uint64_t size) {
    snapshot_cut_ = version_;
    snapshot_blocks_left_ = static_cast<int64_t>(block_count_ * percent / 100);
    while (snapshot_blocks_left_ > 0) measure_writes(size, kBatchWrites, kBatchWrites);
  }

  // Returns the units per read, without the help of the cache.
  double measure_reads(uint64_t size) {
    constexpr int kReadCount = 20000;  // The bound for 16 KiB is only 1% above the mean.
    simulation.advance_time(5s);
    device.get_counters() = {};
    for (int count = 0; count < kReadCount; ++count) EXPECT_OK(read(draw_range(size, 1)));
    return device.get_counters().read_units / kReadCount;
  }

  // Checks the data of each block's highest version up to `last_epoch`, as far as that is retained. Returns how many
  // of them are retained.
  uint64_t verify_blocks(uint64_t last_epoch) {
    const auto filter = [&](Version version, uint64_t /*block_index*/) {
      return version.epoch > last_epoch ? WriteVisibility::kSkipped : WriteVisibility::kVisible;
    };
    uint64_t retained_count = 0;
    for (BlockRange blocks{0, 1}; blocks.end <= block_count_; blocks = {blocks.end, blocks.end + 1}) {
      const BlockData block = simulation.run_task(store->read_prior_blocks(kObject, blocks, filter)).value();
      EXPECT_TRUE(to_text(block.data) == to_text(make_data(kObject, blocks, block.extents.at(0).version)));
      retained_count += block.extents == list_extents(kObject, blocks) ? 0 : 1;
    }
    return retained_count;
  }

  // Makes the present versions those of an earlier epoch, which no later watermark releases.
  void start_epoch() { version_ = {version_.epoch + 1, 0}; }

  bool retains_versions = false;

 private:
  // The next batch follows at once, and shares its commit with the links.
  Task<> link_replaced_blocks(VersionedRange write) {
    const auto skip_write = [&](Version version, uint64_t /*block_index*/) {
      return version < write.version ? WriteVisibility::kVisible : WriteVisibility::kSkipped;
    };
    const Result<ExtentList> replaced = co_await store->read_prior_extents(kObject, write.blocks, skip_write);
    for (const Extent& extent : replaced.value()) {
      if (extent.version > snapshot_cut_) continue;
      snapshot_blocks_left_ -= static_cast<int64_t>(extent.blocks.size());
      tasks.spawn(write_link({.object_id = kObject,
                              .blocks = {block_count_ + extent.blocks.begin, block_count_ + extent.blocks.end},
                              .version = {version_.epoch, ++version_.sequence},
                              .link_sources = {{extent.version, extent.blocks}},
                              .is_deferrable = true}));
    }
  }

  Task<> write_link(BlockWrite link) { EXPECT_OK(co_await store->write_blocks(std::move(link))); }

  BlockRange draw_range(uint64_t size, uint64_t alignment) {
    const uint64_t begin = simulation.get_random().draw_below((block_count_ - size) / alignment) * alignment;
    return {begin, begin + size};
  }

  uint64_t block_count_;
  Version version_{2, 0};
  Version snapshot_cut_;
  int64_t snapshot_blocks_left_ = 0;
};

void expect_write_bounds(CostHarness& harness) {
  for (const uint64_t size : {1, 2, 4, 8, 16, 64}) {
    const double bound = bound_write_units(to_byte_count(size));
    const uint64_t write_count = 12000 / (size + 1);
    EXPECT_LE(harness.measure_writes(size, write_count, kBatchWrites), bound) << "size=" << size;
    EXPECT_LE(harness.measure_writes(size, write_count, 1), bound + kUnbatchedWriteUnits) << "size=" << size;
  }
}

class StoreCostTest : public testing::TestWithParam<std::tuple<uint64_t, History>> {};

TEST_P(StoreCostTest, StaysWithinItsBounds) {
  const auto [fill_percent, history] = GetParam();
  CostHarness harness(fill_percent, history);
  expect_write_bounds(harness);
  EXPECT_LE(harness.measure_writes(kCellBlocks, 2000, 2, kCellBlocks), 1.15 * 4);
  for (const uint64_t size : {1, 4, 16}) {
    const bool keeps_cells = fill_percent > 55;
    EXPECT_LE(harness.measure_reads(size), keeps_cells ? bound_read_units(to_byte_count(size)) : size)
        << "size=" << size;
  }
}

INSTANTIATE_TEST_SUITE_P(FillsAndAges, StoreCostTest,
                         testing::Combine(testing::Values(50, 60, 87, 95),
                                          testing::Values(History::kFresh, History::kAged, History::kFragmented)));

// The parameters are the fill without the snapshot, and the size of the first overwrites.
class SnapshotCostTest : public testing::TestWithParam<std::tuple<uint64_t, uint64_t>> {};

TEST_P(SnapshotCostTest, BoundsHoldAgainOnceTheCellsAreGathered) {
  const auto [fill_percent, size] = GetParam();
  CostHarness harness(fill_percent, History::kAged);
  harness.simulation.advance_time(200s);
  harness.fill_snapshot(/*percent=*/10, size);
  for (const uint64_t write_size : {1, 2, 4, 8, 16}) {
    EXPECT_LE(harness.measure_writes(write_size, 6000 / write_size, kBatchWrites),
              1.2 * bound_write_units(to_byte_count(write_size)))
        << "size=" << write_size;
  }
  harness.converge_under_load();
  expect_write_bounds(harness);
  EXPECT_LE(harness.measure_reads(kCellBlocks), bound_read_units(to_byte_count(kCellBlocks)));
}

INSTANTIATE_TEST_SUITE_P(FillsAndSizes, SnapshotCostTest,
                         testing::Combine(testing::Values(60, 77), testing::Values(1, 4)));

class LogDeviceCostTest : public StoreCostTest {};

TEST_P(LogDeviceCostTest, DataDevicePaysOnlyTheWriteBacks) {
  const auto [fill_percent, history] = GetParam();
  CostHarness harness(fill_percent, history, {}, /*log_device_bytes=*/kMiB);
  for (const uint64_t size : {1, 2, 4, 8, 16, 64}) {
    const double bound = kLogDeviceWriteCost * count_io_units(to_byte_count(size));
    const uint64_t write_count = 12000 / (size + 1);
    EXPECT_LE(harness.measure_writes(size, write_count, 1, std::min(size, kCellBlocks)), bound) << "size=" << size;
    // A write that crosses a cell boundary needs two write-backs.
    EXPECT_LE(harness.measure_writes(size, write_count, kBatchWrites), 1.1 * bound) << "size=" << size;
  }
  EXPECT_LE(harness.measure_reads(kCellBlocks), bound_read_units(to_byte_count(kCellBlocks)));
}

INSTANTIATE_TEST_SUITE_P(FillsAndAges, LogDeviceCostTest,
                         testing::Combine(testing::Values(30, 87, 95),
                                          testing::Values(History::kFresh, History::kAged)));

TEST(StoreCostTest, SaturatedOversoldDeviceSkipsWriteBacksUnlessNearlyFull) {
  const auto measure_saturated_writes = [](uint64_t fill_percent, bool is_oversold) {
    Scheduler* scheduler = nullptr;
    const auto delay_permit = [&](uint64_t, BackgroundPriority) -> Task<BackgroundPermit> {
      co_await sleep_for(*scheduler, 1h);
      co_return nullptr;
    };
    CostHarness harness(fill_percent, History::kFresh,
                        {.pacing = {.acquire_permit = delay_permit}, .is_oversold = [=] { return is_oversold; }});
    scheduler = &harness.process;
    const double write_units = harness.measure_writes(4, 1500, kBatchWrites, /*alignment=*/4);
    EXPECT_OK(harness.restart());
    EXPECT_EQ(harness.verify_blocks(UINT64_MAX), 0);
    return write_units;
  };
  EXPECT_LT(measure_saturated_writes(75, /*is_oversold=*/true), 0.8 * measure_saturated_writes(75, false));
  EXPECT_EQ(measure_saturated_writes(90, /*is_oversold=*/true), measure_saturated_writes(90, false));
}

TEST(StoreCostTest, OversoldDeviceWritesNothingBackWhileStraysCostLess) {
  const auto count_write_backs = [](bool is_oversold) {
    CostHarness harness(65, History::kFresh, {.is_oversold = [=] { return is_oversold; }});
    uint64_t& write_back_count = test_hooks::get_coverage_counts().at("store.write_back") = 0;
    harness.measure_writes(2, 6000, kBatchWrites);
    return write_back_count;
  };
  EXPECT_EQ(count_write_backs(/*is_oversold=*/true), 0);
  EXPECT_GT(count_write_backs(/*is_oversold=*/false), 3000);
}

TEST(StoreCostTest, WriteBacksShareTheirSyncs) {
  CostHarness harness(87, History::kFresh);
  harness.measure_writes(1, 3000, kBatchWrites);
  uint64_t& write_back_count = test_hooks::get_coverage_counts().at("store.write_back") = 0;
  harness.measure_writes(1, 3000, kBatchWrites);
  EXPECT_GT(write_back_count, 2500);
  EXPECT_LE(harness.device.get_counters().sync_count, write_back_count / 16);
}

TEST(StoreCostTest, SingleFirstWritesStayWithinTheBoundOfOverwrites) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  std::vector<uint64_t> order(5000);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, harness.simulation.get_random());
  harness.device.get_counters() = {};
  for (const uint64_t index : order) ASSERT_OK(harness.write(make_write({index, index + 1}, {1, 1})));
  harness.simulation.advance_time(5s);
  EXPECT_LE(harness.device.get_counters().write_units / order.size(),
            bound_write_units(kBlockBytes) + kUnbatchedWriteUnits);
}

TEST(StoreCostTest, DeferrablePiecesOfACopyShareTheirTails) {
  constexpr uint64_t kPieceBlocks = kIoUnitBytes / kBlockBytes;
  constexpr size_t kPieceCount = 2000;
  StoreHarness harness;
  ASSERT_OK(harness.open({.profile = {600, 40 * kMiB, 3500us}}));
  harness.device.get_counters() = {};
  size_t early_release_count = 0;
  for (uint64_t index = 0; index < kPieceCount; ++index) {
    harness.tasks.spawn([&, index]() -> Task<> {
      BlockWrite piece = make_write({index * kPieceBlocks, (index + 1) * kPieceBlocks}, {1, 1});
      piece.is_deferrable = true;
      piece.handle_durable = [&] { ++early_release_count; };
      EXPECT_OK(co_await harness.store->write_blocks(std::move(piece)));
    });
    harness.simulation.advance_time(1600us);
  }
  ASSERT_TRUE(harness.simulation.wait_until([&] { return harness.tasks.is_empty(); }, 11ms));
  EXPECT_LE(harness.device.get_counters().write_units / kPieceCount, 1.2);
  EXPECT_GT(early_release_count, kPieceCount * 3 / 4);
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.list_extents(), (ExtentList{{{0, kPieceCount * kPieceBlocks}, {1, 1}}}));
}

TEST(StoreCostTest, RetainedBlocksStayWhereTheyAreAndAddLittleCost) {
  uint64_t& replaced_count = test_hooks::get_coverage_counts().at("store.retained_home_replaced") = 0;
  CostHarness harness(80, History::kAged);
  harness.simulation.advance_time(5s);
  harness.retains_versions = true;
  EXPECT_LE(harness.measure_writes(4, 300, kBatchWrites), bound_write_units(kIoUnitBytes));
  harness.retains_versions = false;
  harness.start_epoch();
  // A tenth of the blocks is now apart from its cell, and takes further requests.
  EXPECT_LE(harness.measure_writes(1, 6000, kBatchWrites), bound_write_units(kBlockBytes));
  for (const uint64_t size : {2, 4, 16}) {
    EXPECT_LE(harness.measure_writes(size, 12000 / size, kBatchWrites), 1.2 * bound_write_units(to_byte_count(size)))
        << "size=" << size;
  }
  EXPECT_GT(replaced_count, 0);
  EXPECT_GT(harness.store->get_usage(kObject.grant_id).retained_bytes, to_byte_count(1100));
}

TEST(StoreCostTest, WriteBacksOverwriteNoRetainedBlockAcrossPowerLosses) {
  CostHarness harness(80, History::kAged);
  harness.start_epoch();
  harness.retains_versions = true;
  uint64_t& replaced_count = test_hooks::get_coverage_counts().at("store.retained_home_replaced") = 0;
  harness.measure_writes(4, 330, kBatchWrites);
  EXPECT_GT(replaced_count, 0);
  for (int round = 0; round < 5; ++round) {
    const ExtentList extents = harness.list_extents();
    ASSERT_OK(harness.restart());
    EXPECT_TRUE(harness.list_extents() == extents);
    EXPECT_EQ(harness.verify_blocks(UINT64_MAX), 0);
    EXPECT_GT(harness.verify_blocks(/*last_epoch=*/2), 1100);
    harness.simulation.advance_time(30s + round * 20ms);  // Defragmentation starts.
    harness.measure_writes(2, 20, kBatchWrites);
  }
}

}  // namespace
}  // namespace fedpool::store
