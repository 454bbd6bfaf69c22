#include "store/format/geometry.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using simulation::DiskImage;
using simulation::has_error;

constexpr auto kRefused = absl::StatusCode::kFailedPrecondition;
constexpr uint64_t kBlockCount = 2000;

class LogDeviceTest : public testing::Test, protected StoreHarness {
 protected:
  LogDeviceTest() : StoreHarness(16 * kMiB) { add_log_device(kMinLogDeviceBytes); }

  void open_and_fill(StoreOptions options = {}) {
    ASSERT_OK(open(std::move(options)));
    ASSERT_OK(fill_blocks(kBlockCount, {1, 1}));
  }

  void overwrite_blocks(int write_count) {
    for (; write_count > 0; --write_count) {
      const uint64_t index = simulation.get_random().draw_below(kBlockCount);
      versions[index] = {2, ++sequence_};
      ASSERT_OK(write(make_write({index, index + 1}, versions[index])));
    }
  }

  void expect_all_blocks() {
    for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_TRUE(has_data({index, index + 1}, versions[index]));
  }

  // Waits until the store is idle, and restarts it with a log device that has nothing but its labels.
  void restart_with_erased_log() {
    simulation.advance_time(10s);
    crash();
    DiskImage image = log_device->get_image();
    image.write_bytes(to_byte_count(kLogLabelCount),
                      Buffer::allocate_zeroed(kMinLogDeviceBytes - to_byte_count(kLogLabelCount)));
    log_device->restore_image(std::move(image));
    ASSERT_OK(open());
  }

  // A refusal must change neither device.
  Status open_refused() {
    const uint64_t write_count = device.get_counters().write_count + log_device->get_counters().write_count;
    Status status = open();
    EXPECT_EQ(device.get_counters().write_count + log_device->get_counters().write_count, write_count);
    return status;
  }

  std::vector<Version> versions{kBlockCount, {1, 1}};  // By block index.

 private:
  uint64_t sequence_ = 0;
};

TEST_F(LogDeviceTest, IsAddedToAStoreWithData) {
  log_device.reset();
  open_and_fill();
  crash();
  add_log_device(kMinLogDeviceBytes);
  ASSERT_OK(open());
  overwrite_blocks(500);
  EXPECT_GE(log_device->get_counters().write_count, 500);
  ASSERT_OK(restart());
  expect_all_blocks();
}

TEST_F(LogDeviceTest, CrashDuringTheFirstStartLeavesBothDevicesUsable) {
  for (Duration time = 0s; time < 3ms; time += 20us) {
    device.restore_image({});
    log_device->restore_image({});
    tasks.spawn([&]() -> Task<> { EXPECT_OK(co_await open_store(process, device, {.log_device = get_log_device()})); });
    simulation.advance_time(time);
    ASSERT_OK(restart());
    crash();
  }
}

// With no data to write again, the superblock is the first write of each start to the data device.
TEST_F(LogDeviceTest, FailedSuperblockWritesThatStayCachedLeaveBothDevicesUsable) {
  for (int round = 0; round < 30; ++round) {
    if (round % 2 == 0) {
      device.restore_image({});
      log_device->restore_image({});
    }
    device.get_options().fails_syncs = device.get_options().caches_failed_syncs = true;
    faults.ignores_syncs = true;
    for (int start_index = 0; start_index <= round % 3; ++start_index) ASSERT_FALSE(open().ok());
    device.get_options().fails_syncs = faults.ignores_syncs = false;
    ASSERT_OK(restart());
    crash();
  }
}

TEST_F(LogDeviceTest, RefusesAMissingEmptyForeignOrShortenedOne) {
  StoreHarness other(16 * kMiB, /*seed=*/2);
  other.add_log_device(kMinLogDeviceBytes);
  ASSERT_OK(other.open());
  log_device->get_options().size_bytes = 2 * kMinLogDeviceBytes;
  open_and_fill();
  crash();
  const DiskImage own_image = log_device->get_image();

  EXPECT_THAT(simulation.run_task(open_store(process, device, {})).status(),
              has_error(kRefused, "needs its --log-device"));
  log_device->restore_image({});
  EXPECT_THAT(open_refused(), has_error(kRefused, "has no label"));
  log_device->restore_image(other.log_device->get_image());
  EXPECT_THAT(open_refused(), has_error(kRefused, "belongs to the disk with server_id"));
  log_device->restore_image(own_image);
  log_device->get_options().size_bytes = kMinLogDeviceBytes;
  EXPECT_THAT(open_refused(), has_error(kRefused, "but the disk uses"));

  device.restore_image({});
  EXPECT_THAT(open_refused(), has_error(kRefused, "belongs to the disk with server_id"));
  log_device->restore_image(other.device.get_image());
  EXPECT_THAT(open_refused(), has_error(kRefused, "log device holds foreign data"));
}

TEST_F(LogDeviceTest, RefusesEitherDeviceFromAnEarlierStart) {
  open_and_fill();
  for (simulation::SimulatedDevice* stale_device : {&device, &*log_device}) {
    const DiskImage old_image = stale_device->get_image();
    ASSERT_OK(restart());
    crash();
    const DiskImage present_image = stale_device->get_image();
    stale_device->restore_image(old_image);
    EXPECT_THAT(open_refused(), has_error(kRefused, "different starts"));
    stale_device->restore_image(present_image);
    ASSERT_OK(open());
  }
}

// The server detects a lower position as it does for a disk from a backup.
TEST_F(LogDeviceTest, StaleDeviceOfTheSameStartGivesALowerPositionOrChecksumErrors) {
  int opened_count = 0;
  for (int round = 0; round < 40; ++round) {
    device.restore_image({});
    log_device->restore_image({});
    std::ranges::fill(versions, Version{1, 1});
    open_and_fill();
    uint64_t position = 0;
    store->mirror_position(&position);
    overwrite_blocks(300);
    simulation::SimulatedDevice& stale_device = round % 2 == 0 ? device : *log_device;
    const DiskImage old_image = stale_device.get_image();
    overwrite_blocks(1 + round * round / 4);
    if (round % 4 < 2) simulation.advance_time(300ms);
    crash();
    stale_device.restore_image(old_image);
    if (absl::IsDataLoss(open())) continue;
    ++opened_count;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      const BlockRange block{index, index + 1};
      const Version version = list_extents(kObject, block).at(0).version;
      ASSERT_TRUE(version == versions[index] || store->get_recovered_position() < position);
      ASSERT_TRUE(has_data(block, version) || absl::IsDataLoss(read(block).status()));
    }
    crash();
  }
  EXPECT_GT(opened_count, 10);
}

TEST_F(LogDeviceTest, FailedReadsOfTheWholeDeviceLoseNothing) {
  open_and_fill();
  overwrite_blocks(300);
  crash();
  log_device->get_options().fails_reads = true;
  EXPECT_FALSE(open_refused().ok());
  log_device->get_options().fails_reads = false;
  ASSERT_OK(open());
  log_device->get_options().fails_reads = true;
  int failure_count = 0;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    const Status status = read({index, index + 1}).status();
    EXPECT_FALSE(absl::IsDataLoss(status));
    failure_count += status.ok() ? 0 : 1;
  }
  EXPECT_GT(failure_count, 0);
  log_device->get_options().fails_reads = false;
  expect_all_blocks();
}

TEST_F(LogDeviceTest, BlocksThatACrashLeftInTheLogReturnToTheDataDevice) {
  open_and_fill({.memory_limit_bytes = 1});
  for (int round = 0; round < 10; ++round) {
    overwrite_blocks(400);
    crash();
    ASSERT_OK(open({.memory_limit_bytes = round % 2 == 0 ? 1U : 0U}));
    overwrite_blocks(round);
    restart_with_erased_log();
    expect_all_blocks();
  }
}

TEST_F(LogDeviceTest, LinkedBlocksLeaveTheLog) {
  constexpr BlockRange kSource{3, 5};
  constexpr BlockRange kTarget{kBlockCount, kBlockCount + 2};
  open_and_fill();
  ASSERT_OK(write(make_write(kSource, {2, 1})));
  ASSERT_OK(write({.object_id = kObject, .blocks = kTarget, .version = {2, 2}, .link_sources = {{{2, 1}, kSource}}}));
  restart_with_erased_log();
  EXPECT_TRUE(has_data(kSource, {2, 1}));
  EXPECT_TRUE(to_text(read(kTarget).value().data) == to_text(make_data(kObject, kSource, {2, 1})));
}

}  // namespace
}  // namespace fedpool::store
