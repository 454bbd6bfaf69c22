#include <numeric>

#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "store/format/geometry.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using absl::StatusCode;
using simulation::has_error;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST(StoreTest, KeepsIdentityAcrossRestarts) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  EXPECT_TRUE(harness.store->is_newly_formatted());
  const ServerId server_id = harness.store->get_server_id();
  ASSERT_OK(harness.restart());
  EXPECT_FALSE(harness.store->is_newly_formatted());
  EXPECT_EQ(harness.store->get_server_id(), server_id);

  harness.device.restore_image({});
  ASSERT_OK(harness.restart());
  EXPECT_NE(harness.store->get_server_id(), server_id);
}

TEST(StoreTest, FormatsAnySupportedSizeWithTwoBlocks) {
  for (const uint64_t size_bytes : {kMinDeviceBytes, kGiB, uint64_t{20'000'000'000'000}, kMaxDeviceBytes}) {
    StoreHarness harness(size_bytes);
    ASSERT_OK(harness.open());
    EXPECT_EQ(harness.device.get_counters().written_bytes, 2 * kBlockBytes);
    const BlockRange last_blocks{kAllBlocks.end - 3, kAllBlocks.end};
    ASSERT_OK(harness.write(make_write(last_blocks, {1, 1})));
    ASSERT_OK(harness.restart());
    EXPECT_TRUE(harness.has_data(last_blocks, {1, 1}));
  }
  for (const uint64_t size_bytes : {kMinDeviceBytes - kBlockBytes, kMaxDeviceBytes + kBlockBytes}) {
    EXPECT_THAT(StoreHarness(size_bytes).open(), has_error(StatusCode::kInvalidArgument, "size_bytes"));
  }
}

TEST(StoreTest, OffersMostOfTheDeviceAsCapacity) {
  for (uint64_t size_bytes = 320 * kMiB; size_bytes <= kMaxDeviceBytes; size_bytes *= 2) {
    const Geometry geometry = compute_geometry(size_bytes);
    EXPECT_GE(to_byte_count(geometry.capacity_blocks), size_bytes / 1000 * 968) << size_bytes;
    EXPECT_GE(geometry.metadata_capacity_bytes, 2 * kMiB);
    EXPECT_EQ(to_byte_count(geometry.data.get_end()), size_bytes);
  }
}

TEST(StoreTest, RejectsInvalidRequests) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  BlockWrite short_data = make_write({0, 1}, {1, 1});
  short_data.blocks.end = 2;
  for (const BlockWrite& write : {short_data, make_write({0, kMaxTransferBlocks + 1}, {1, 1}), make_write({0, 1}, {}),
                                  make_write({0, 1}, {1, uint64_t{1} << 40}), make_zero_write({5, 5}, {1, 1}),
                                  make_zero_write({0, kAllBlocks.end + 1}, {1, 1})}) {
    EXPECT_THAT(harness.write(write), has_error(StatusCode::kInvalidArgument));
  }
  EXPECT_THAT(harness.read({0, kMaxTransferBlocks + 1}), has_error(StatusCode::kInvalidArgument));
  EXPECT_THAT(harness.store->list_grants(), IsEmpty());
}

TEST(StoreTest, ListsObjectsAndTheirUsage) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  ASSERT_OK(harness.write(make_write({0, 2}, {1, 1})));
  ASSERT_OK(harness.write(make_write({0, 3}, {1, 1}, {kObject.grant_id, VolumeId{4}})));
  ASSERT_OK(harness.write(make_zero_write({0, 9}, {1, 1}, {GrantId{2}, VolumeId{1}})));
  EXPECT_THAT(harness.store->list_grants(), ElementsAre(GrantId{2}, kObject.grant_id));
  EXPECT_EQ(harness.store->get_used_bytes(kObject.grant_id), 5 * kBlockBytes);
  ASSERT_OK(harness.discard({1, 1}));
  EXPECT_THAT(harness.store->list_volumes(kObject.grant_id), ElementsAre(VolumeId{1}, VolumeId{4}));
  ASSERT_OK(harness.discard(kMaxVersion));
  EXPECT_THAT(harness.store->list_volumes(kObject.grant_id), ElementsAre(VolumeId{4}));
}

TEST(StoreTest, WatermarkIgnoresWritesThatChangeNothing) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  BlockWrite write = make_write({0, 1}, {1, 9});
  for (const uint64_t sequence : {3, 5}) {
    write.watermark = {1, sequence};
    ASSERT_OK(harness.write(write));
  }
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.store->get_watermark(kObject), (Version{1, 3}));
}

TEST(StoreTest, FullDeviceAcceptsEverythingButNewData) {
  StoreHarness harness(kMinDeviceBytes);
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes;
  for (uint64_t index = 0; index < block_count; ++index) {
    ASSERT_OK(harness.write(make_write({index, index + 1}, {index + 1, 1})));
  }
  const BlockWrite new_block = make_write({block_count, block_count + 1}, {1, 1});
  EXPECT_THAT(harness.write(new_block), has_error(StatusCode::kResourceExhausted, "device is full"));
  ASSERT_OK(harness.fill_blocks(block_count, {block_count, 2}));
  EXPECT_TRUE(harness.has_data({0, kMaxTransferBlocks}, {block_count, 2}));
  ASSERT_OK(harness.commit({{"key", std::string(200 * kKiB, 'v')}}));
  ASSERT_OK(harness.write(make_zero_write({0, 1}, {block_count, 3})));
  ASSERT_OK(harness.write(new_block));
  ASSERT_OK(harness.discard(kMaxVersion));
  EXPECT_EQ(harness.store->get_used_bytes(), 0);
}

TEST(StoreTest, FullIndexAndFullMetadataFitInACheckpoint) {
  StoreHarness harness(kMinDeviceBytes);
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes;
  Status status;
  for (uint64_t index = 0; status.ok(); ++index) {
    const BlockRange blocks{index << 20, (index << 20) + 1};
    const Version version{index + 1, (uint64_t{1} << 40) - 1};
    status = harness.write(index < block_count ? make_write(blocks, version) : make_zero_write(blocks, version));
  }
  EXPECT_THAT(status, has_error(StatusCode::kResourceExhausted, "index is full"));
  const ExtentList extents = harness.list_extents();

  const size_t value_bytes = harness.store->get_metadata_capacity_bytes() - 20;
  ASSERT_OK(harness.commit({{"key", std::string(value_bytes, 'x')}}));
  // Grows "other" to the largest size that the map accepts.
  size_t other_bytes = 0;
  for (size_t step_bytes = size_t{1} << 16; step_bytes > 0; step_bytes /= 2) {
    while (harness.commit({{"other", std::string(other_bytes + step_bytes, 'x')}}).ok()) other_bytes += step_bytes;
  }
  for (const char letter : {'a', 'b', 'c'}) ASSERT_OK(harness.commit({{"key", std::string(value_bytes, letter)}}));
  EXPECT_THAT(harness.commit({{"empty", ""}}), has_error(StatusCode::kResourceExhausted, "metadata map is full"));
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.list_extents(), extents);
  EXPECT_TRUE(harness.store->get_metadata("key") == std::string(value_bytes, 'c'));
  EXPECT_OK(harness.write(make_zero_write(kAllBlocks, {UINT64_MAX, 1})));
  EXPECT_OK(harness.commit({{"key", std::nullopt}, {"other", std::nullopt}}));
  EXPECT_EQ(harness.store->get_metadata_used_bytes(), 0);
}

TEST(StoreTest, MetadataKeepsWhatItHasBorrowedFromTheIndex) {
  StoreHarness harness(kMinDeviceBytes);
  ASSERT_OK(harness.open());
  const std::string value(harness.store->get_metadata_space_bytes() - 20, 'a');
  ASSERT_GT(value.size(), harness.store->get_metadata_capacity_bytes());
  EXPECT_THAT(harness.simulation.run_task(harness.store->commit_metadata_for(MetadataUse::kOverflow, {{"key", value}})),
              has_error(StatusCode::kResourceExhausted, "metadata map is full"));
  ASSERT_OK(harness.commit({{"key", value}}));
  for (uint64_t index = 0; harness.write(make_zero_write({index << 16, (index << 16) + 1}, {index + 1, 1})).ok();)
    ++index;
  const ExtentList extents = harness.list_extents();
  // Each of these needs a checkpoint.
  for (int count = 0; count < 3; ++count) ASSERT_OK(harness.commit({{"key", value}}));
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.list_extents(), extents);
  EXPECT_TRUE(harness.store->get_metadata("key") == value);
  EXPECT_OK(harness.simulation.run_task(
      harness.store->commit_metadata_for(MetadataUse::kGrowth, {{"key", value.substr(1)}})));
}

TEST(StoreTest, ZeroesAndDiscardsAFragmentedObjectByVersion) {
  StoreHarness harness(kGiB);
  ASSERT_OK(harness.open());
  constexpr uint64_t kExtentCount = 20000;
  harness.simulation.run_task(run_in_parallel(harness.process, kExtentCount, 100, [&](size_t index) -> Task<> {
    EXPECT_OK(
        co_await harness.store->write_blocks(make_zero_write({3 * index, 3 * index + 1}, {1, 1 + index % 2 * 2})));
  }));
  ASSERT_OK(harness.write(make_zero_write(kAllBlocks, {1, 2})));
  EXPECT_EQ(harness.list_extents().size(), kExtentCount + 1);
  EXPECT_THAT(harness.list_extents(kObject, {4, 100}, {.after = {1, 2}}, 2),
              ElementsAre(Extent{{9, 10}, {1, 3}, true}, Extent{{15, 16}, {1, 3}, true}));
  EXPECT_THAT(harness.list_extents(kObject, {8, 12}, {.through = {1, 2}}, 9),
              ElementsAre(Extent{{8, 9}, {1, 2}, true}, Extent{{10, 12}, {1, 2}, true}));
  ASSERT_OK(harness.discard({1, 2}));
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.list_extents().size(), kExtentCount / 2);
  ASSERT_OK(harness.discard(kMaxVersion));
  EXPECT_THAT(harness.store->list_grants(), IsEmpty());
}

TEST(StoreTest, CancelledMetadataCommitsKeepTheirOrder) {
  StoreHarness harness(320 * kMiB);
  ASSERT_OK(harness.open());
  harness.tasks.spawn([&]() -> Task<> {
    std::vector<MetadataChange> changes{{"a/1", "old"}, {"a/2", "old"}};
    (co_await harness.store->commit_metadata(std::move(changes))).IgnoreError();
  });
  harness.tasks.cancel_all();
  ASSERT_OK(harness.commit({{"a/2", "new"}, {"b", std::string(kMiB, 'v')}}));
  EXPECT_THAT(harness.commit({{"b", std::string(3 * kMiB / 2, 'v')}}),
              has_error(StatusCode::kResourceExhausted, "commit_bytes"));
  ASSERT_OK(harness.restart());
  EXPECT_THAT(harness.store->list_metadata("a/"), ElementsAre(Pair("a/1", "old"), Pair("a/2", "new")));
}

TEST(StoreTest, SingleOverwritesAndCommitsCostAboutOneUnitAndOneLatency) {
  StoreHarness harness;
  harness.device.get_options().min_latency = harness.device.get_options().max_latency = 1ms;
  ASSERT_OK(harness.open());
  ASSERT_OK(harness.fill_blocks(2001, {0, 1}));
  harness.device.get_counters() = {};
  constexpr uint64_t kWriteCount = 5000;
  const TimePoint start_time = harness.simulation.get_time();
  for (uint64_t sequence = 1; sequence <= kWriteCount; ++sequence) {
    const uint64_t index = harness.simulation.get_random().draw_below(2000);
    ASSERT_OK(sequence % 10 == 0 ? harness.commit({{"key", "value"}})
                                 : harness.write(make_write({index, index + 1 + sequence % 2}, {1, sequence})));
  }
  EXPECT_EQ(harness.simulation.get_time() - start_time, kWriteCount * 1ms);
  EXPECT_LT(harness.device.get_counters().write_units, 1.05 * kWriteCount);
}

TEST(StoreTest, HotBlocksStayCheapOnANearlyFullDevice) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes * 85 / 100;
  ASSERT_OK(harness.fill_blocks(block_count, {1, 1}));
  harness.device.get_counters() = {};
  Random& random = harness.simulation.get_random();
  constexpr uint64_t kWriteCount = 100000;
  for (uint64_t sequence = 1; sequence <= kWriteCount; ++sequence) {
    const uint64_t index = random.draw_below(random.draw_bool(0.9) ? block_count / 20 : block_count);
    ASSERT_OK(harness.write(make_write({index, index + 1}, {2, sequence})));
  }
  EXPECT_LT(harness.device.get_counters().write_units, 1.25 * kWriteCount);
}

TEST(StoreTest, MixedOverwritesKeepANearlyFullDeviceContiguous) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes * 90 / 100;
  ASSERT_OK(harness.fill_blocks(block_count, {1, 1}));
  Random& random = harness.simulation.get_random();
  for (uint64_t sequence = 1; sequence <= 20000; ++sequence) {
    const uint64_t index = random.draw_below(block_count - 4);
    ASSERT_OK(harness.write(make_write({index, index + 1 + sequence % 4}, {2, sequence})));
  }
  harness.simulation.advance_time(5s);
  ASSERT_OK(harness.restart());
  harness.device.get_counters() = {};
  for (uint64_t begin = 0; begin < block_count; begin += 64) ASSERT_OK(harness.read({begin, begin + 64}));
  EXPECT_LT(harness.device.get_counters().read_units, 1.05 * count_io_units(to_byte_count(block_count)));
}

TEST(StoreTest, IdleDeviceDefragmentsOnceAndKeepsEveryBlock) {
  for (const uint64_t fill_percent : {40, 85}) {
    StoreHarness harness(32 * kMiB);
    ASSERT_OK(harness.open());
    std::vector<uint64_t> order(round_up(harness.store->get_capacity_bytes() / kBlockBytes * fill_percent / 100, 16));
    std::iota(order.begin(), order.end(), 0);
    for (const uint64_t sequence : {1, 2}) {
      std::ranges::shuffle(order, harness.simulation.get_random());
      for (const uint64_t index : order) ASSERT_OK(harness.write(make_write({index, index + 1}, {1, sequence})));
    }
    harness.simulation.advance_time(10min);
    ASSERT_OK(harness.restart());
    harness.device.get_counters() = {};
    harness.simulation.advance_time(10min);
    EXPECT_EQ(harness.device.get_counters().write_count, 0);
    for (uint64_t begin = 0; begin < order.size(); begin += 16)
      ASSERT_TRUE(harness.has_data({begin, begin + 16}, {1, 2}));
    EXPECT_LT(harness.device.get_counters().read_units, 1.1 * count_io_units(to_byte_count(order.size())));
  }
}

TEST(StoreTest, WriteBacksWaitForAPermitUntilTheCacheIsFull) {
  StoreHarness harness;
  Condition permit_granted(harness.process);
  ASSERT_OK(harness.open({.pacing = {.acquire_permit = [&](uint64_t, BackgroundPriority) -> Task<BackgroundPermit> {
                            co_await permit_granted.wait();
                            co_return nullptr;
                          }}}));
  ASSERT_OK(harness.fill_blocks(harness.store->get_capacity_bytes() / kBlockBytes * 85 / 100, {1, 1}));
  const auto count_requests = [&](uint64_t write_count, Version version) {
    harness.device.get_counters() = {};
    for (uint64_t index = 0; index < write_count; ++index) {
      EXPECT_OK(harness.write(make_write({3 * index, 3 * index + 2}, version)));
    }
    harness.simulation.advance_time(5s);
    return harness.device.get_counters().write_count;
  };
  EXPECT_LT(count_requests(300, {1, 2}), 330);
  EXPECT_GT(count_requests(3000, {1, 3}), 5000);
}

TEST(StoreTest, OverlappingWritesShareOneWriteBack) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  ASSERT_OK(harness.fill_blocks(harness.store->get_capacity_bytes() / kBlockBytes * 85 / 100, {1, 1}));
  constexpr uint64_t kPairCount = 100;
  for (uint64_t begin = 0; begin < 8 * kPairCount; begin += 8) {
    ASSERT_OK(harness.write(make_write({begin, begin + 3}, {1, 2})));
    ASSERT_OK(harness.write(make_write({begin + 2, begin + 5}, {1, 3})));
  }
  harness.device.get_counters() = {};
  harness.simulation.advance_time(5s);
  EXPECT_NEAR(harness.device.get_counters().write_count, kPairCount, 15);
}

TEST(StoreTest, ConcurrentWritesShareOneRequest) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  ASSERT_OK(harness.write(make_write({0, 1}, {1, 1})));
  harness.device.get_counters() = {};
  harness.simulation.run_task(run_in_parallel(harness.process, 12, 12, [&](size_t index) -> Task<> {
    EXPECT_OK(co_await harness.store->write_blocks(make_write({7 * index, 7 * index + 1}, {1, 2})));
  }));
  EXPECT_EQ(harness.device.get_counters().write_count, 1);
}

TEST(StoreTest, SlowReadDelaysTheReuseOfItsBlocks) {
  StoreHarness harness(kMinDeviceBytes);
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes;
  ASSERT_OK(harness.fill_blocks(block_count, {1, 1}));
  const simulation::DeviceOptions fast_options = harness.device.get_options();
  harness.device.get_options().min_latency = harness.device.get_options().max_latency = 10s;
  Result<BlockData> result;
  harness.tasks.spawn([&]() -> Task<> { result = co_await harness.store->read_blocks(kObject, {0, 8}); });
  harness.device.get_options() = fast_options;
  ASSERT_OK(harness.fill_blocks(block_count, {1, 2}));
  ASSERT_OK(result);
  EXPECT_TRUE(to_text(result->data) == to_text(make_data(kObject, {0, 8}, {1, 1})));
}

TEST(StoreTest, SteadyWritesCauseNoWakeUpForAConfirmation) {
  StoreHarness harness;
  ASSERT_OK(harness.open());
  uint64_t& wake_up_count = test_hooks::get_coverage_counts().at("store.confirmation_postponed") = 0;
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    ASSERT_OK(harness.write(make_write({0, 1}, {1, sequence})));
    harness.simulation.advance_time(40ms);
  }
  EXPECT_EQ(wake_up_count, 0);
  harness.device.get_counters() = {};
  harness.simulation.advance_time(220ms);
  EXPECT_EQ(harness.device.get_counters().write_count, 1);
}

TEST(StoreTest, FailedSyncStopsAllChanges) {
  StoreHarness harness;
  int callback_count = 0;
  ASSERT_OK(harness.open({.handle_fatal_error = [&](const Status& /*status*/) { ++callback_count; }}));
  ASSERT_OK(harness.write(make_write({0, 1}, {1, 1})));
  harness.device.get_options().fails_syncs = true;
  EXPECT_THAT(harness.write(make_write({1, 2}, {1, 2})), has_error(StatusCode::kUnavailable));
  harness.device.get_options().fails_syncs = false;
  EXPECT_THAT(harness.commit({{"key", "value"}}), has_error(StatusCode::kUnavailable));
  EXPECT_EQ(callback_count, 1);
  EXPECT_EQ(harness.list_extents().size(), 1);
  ASSERT_OK(harness.restart());
  EXPECT_TRUE(harness.has_data({0, 1}, {1, 1}));
}

}  // namespace
}  // namespace fedpool::store
