// What a host finds when it probes the devices of a store, and the conversion of those that format 5 has left plain.

#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/joined_device.h"
#include "store/scrambled_device.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using simulation::CrashKind;
using simulation::DiskImage;

constexpr uint64_t kProbedBytes = 4 * kMiB;
// With this epoch, make_data() starts each sector with the object.
constexpr uint64_t kEpoch = 3;

// Returns the number of sectors in [begin, end) that make_data() has produced.
uint64_t count_plain_sectors(const DiskImage& image, uint64_t begin, uint64_t end) {
  const Buffer expected = make_data(kObject, {0, 1}, {kEpoch, 1});
  uint64_t sector_count = 0;
  for (uint64_t offset = begin; offset < end; offset += kBlockBytes) {
    std::array<uint8_t, kBlockBytes> block{};
    image.read_bytes(offset, block);
    for (size_t position = 0; position < kBlockBytes; position += kSectorBytes) {
      if (std::equal(expected.data(), expected.data() + 2 * sizeof(uint64_t), &block[position])) ++sector_count;
    }
  }
  return sector_count;
}

// A full store of 12 MiB, with blocks in its log device.
class ScramblingTest : public testing::Test, protected StoreHarness {
 protected:
  ScramblingTest() : StoreHarness(12 * kMiB) { add_log_device(2 * kMiB); }

  void SetUp() override {
    ASSERT_OK(open());
    versions_.assign(store->get_capacity_bytes() / kBlockBytes, {kEpoch, 1});
    ASSERT_OK(fill_blocks(versions_.size(), {kEpoch, 1}));
    for (uint64_t sequence = 2; sequence < 300; ++sequence) {
      const uint64_t index = simulation.get_random().draw_below(versions_.size());
      ASSERT_OK(write(make_write({index, index + 1}, versions_[index] = {kEpoch, sequence})));
    }
    crash();
  }

  Superblock get_superblock() { return *simulation.run_task(read_superblock(device)).value(); }

  // Rewrites the devices as release 0.5.0 has written them.
  void convert_to_format_5() {
    Superblock superblock = get_superblock();
    const Geometry geometry = superblock.compute_geometry();
    ScrambledDevices devices(device, get_log_device(), superblock);
    JoinedDevice source(devices.get_data_device(), devices.get_log_device(), geometry);
    JoinedDevice destination(device, get_log_device(), geometry);
    for (const BlockRun run : geometry.list_scrambling_chunks()) {
      const Buffer blocks = simulation.run_task(read_run(source, run)).value();
      ASSERT_OK(simulation.run_task(write_durably(destination, run.address, blocks)));
    }
    superblock.format_version = 5;
    superblock.scrambling_key = {};
    superblock.scrambling_progress = {};
    ASSERT_OK(simulation.run_task(write_superblock(device, superblock)));
    ASSERT_THAT(count_probed_plain_sectors(), testing::Each(testing::Gt(0)));
  }

  std::array<uint64_t, 3> count_probed_plain_sectors() {
    const uint64_t size_bytes = device.get_size_bytes();
    return {count_plain_sectors(device.get_image(), 0, kProbedBytes + kBlockBytes),
            count_plain_sectors(device.get_image(), size_bytes - kProbedBytes, size_bytes),
            count_plain_sectors(log_device->get_image(), 0, log_device->get_size_bytes())};
  }

  void expect_all_blocks() {
    EXPECT_EQ(store->get_capacity_bytes(), to_byte_count(versions_.size()));
    for (uint64_t index = 0; index < versions_.size(); ++index) {
      ASSERT_TRUE(has_data({index, index + 1}, versions_[index])) << index;
    }
  }

  void expect_whole_and_scrambled() {
    ASSERT_OK(open());
    expect_all_blocks();
    crash();
    EXPECT_THAT(count_probed_plain_sectors(), testing::Each(0));
  }

  uint64_t count_writes() { return device.get_counters().write_count + log_device->get_counters().write_count; }

  // Returns false if the start has ended before its write with `write_index`.
  bool start_until_write(uint64_t write_index) {
    const uint64_t write_count = count_writes() + write_index;
    tasks.spawn([&]() -> Task<> {
      (co_await open_store(process, device, {.log_device = get_log_device()})).status().IgnoreError();
    });
    EXPECT_TRUE(simulation.wait_until([&] { return tasks.is_empty() || count_writes() > write_count; }, 10s, 10us));
    return !tasks.is_empty();
  }

  // Leaves every other sector of that chunk scrambled, and returns the chunk.
  BlockRun interrupt_second_chunk() {
    convert_to_format_5();
    const BlockRun chunk = get_superblock().compute_geometry().list_scrambling_chunks().at(1);
    const DiskImage image = device.get_image();
    const DiskImage log_image = log_device->get_image();
    for (uint64_t write_index = 0; get_superblock().scrambling_progress.pending_chunk_number != 2; ++write_index) {
      device.restore_image(image);
      log_device->restore_image(log_image);
      if (!start_until_write(write_index)) ADD_FAILURE() << "no write has interrupted the chunk";
      crash();
      if (HasFailure()) return chunk;
    }
    Buffer plain = Buffer::allocate(to_byte_count(chunk.block_count));
    image.read_bytes(to_byte_count(chunk.address), plain);
    Buffer torn = BlockScrambler(get_superblock()).scramble_blocks(chunk.address, plain);
    for (size_t offset = 0; offset < torn.size(); offset += 2 * kSectorBytes) {
      std::ranges::copy(plain.get_slice(offset, kSectorBytes), torn.data() + offset);
    }
    EXPECT_OK(simulation.run_task(write_durably(device, chunk.address, torn)));
    return chunk;
  }

  void overwrite_all_blocks() {
    for (uint64_t index = 0; index < versions_.size(); ++index) {
      ASSERT_OK(write(make_write({index, index + 1}, versions_[index] = {kEpoch, 1000 + index})));
    }
  }

  // From the write after `write_index` on, the writes of `failing_device` fail but stay readable.
  bool fail_start(uint64_t write_index, simulation::SimulatedDevice& failing_device) {
    const bool is_interrupted = start_until_write(write_index);
    simulation::DeviceOptions& options = failing_device.get_options();
    options.fails_syncs = options.caches_failed_syncs = true;
    EXPECT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
    options.fails_syncs = false;
    crash(CrashKind::kKill);
    return is_interrupted;
  }

  // Calls `interrupt_start` on the present contents with each write index until it returns false.
  void check_each_interruption(const std::function<bool(uint64_t write_index)>& interrupt_start) {
    const DiskImage image = device.get_image();
    const DiskImage log_image = log_device->get_image();
    for (uint64_t write_index = 0, is_interrupted = 1; is_interrupted != 0 && !HasFailure(); ++write_index) {
      SCOPED_TRACE(testing::Message() << "write_index=" << write_index);
      device.restore_image(image);
      log_device->restore_image(log_image);
      is_interrupted = interrupt_start(write_index) ? 1 : 0;
      crash();
      expect_whole_and_scrambled();
    }
    device.restore_image(image);
    log_device->restore_image(log_image);
  }

 private:
  std::vector<Version> versions_;  // By block index.
};

TEST_F(ScramblingTest, NoPlainSectorLiesWhereAHostProbes) { expect_whole_and_scrambled(); }

TEST_F(ScramblingTest, FullStoreOfFormat5IsConvertedAtItsFirstStart) {
  ASSERT_NO_FATAL_FAILURE(convert_to_format_5());
  expect_whole_and_scrambled();
  EXPECT_EQ(get_superblock().format_version, 6);
}

TEST_F(ScramblingTest, ConversionWritesNoBlockOfZeros) {
  ASSERT_NO_FATAL_FAILURE(convert_to_format_5());
  const uint64_t block_count = log_device->get_image().list_nonzero_blocks().size();
  ASSERT_LT(block_count % kScramblingChunkBlocks, kScramblingChunkBlocks - 32);
  log_device->get_counters() = {};
  tasks.spawn([&]() -> Task<> { EXPECT_OK(co_await open_store(process, device, {.log_device = get_log_device()})); });
  ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
  // The labels and the unconfirmed commits take the rest.
  EXPECT_LE(log_device->get_counters().written_bytes, to_byte_count(block_count + 16));
}

TEST_F(ScramblingTest, ChunkWithAnUnreadableBlockStaysPlainUntilALaterStart) {
  ASSERT_NO_FATAL_FAILURE(convert_to_format_5());
  const BlockRun chunk = get_superblock().compute_geometry().list_scrambling_chunks().at(1);
  faults.unreadable_addresses = {chunk.address + 7};
  faults.stalled_writes = chunk;
  ASSERT_OK(open());
  faults.unreadable_addresses.clear();
  faults.stalled_writes = {};
  expect_all_blocks();
  crash();
  EXPECT_THAT(count_probed_plain_sectors(), testing::ElementsAre(testing::Gt(0), 0, 0));
  expect_whole_and_scrambled();
}

TEST_F(ScramblingTest, UnreadableBlockOfAnInterruptedChunkCostsOnlyItself) {
  const BlockRun chunk = interrupt_second_chunk();
  faults.unreadable_addresses = {chunk.address + 7};
  ASSERT_OK(open());
  uint64_t failure_count = 0;
  for (uint64_t index = 0; index < store->get_capacity_bytes() / kBlockBytes; ++index) {
    failure_count += read({index, index + 1}).ok() ? 0 : 1;
  }
  EXPECT_EQ(failure_count, 1);
}

TEST_F(ScramblingTest, UnreadableBlocksOfAnInterruptedChunkAreIntactWhenTheyReturn) {
  const BlockRun chunk = interrupt_second_chunk();
  for (const uint64_t block_count : {16, 3}) {
    for (uint64_t index = 0; index < block_count; ++index)
      faults.unreadable_addresses.insert(chunk.address + 7 + index);
    ASSERT_OK(open());
    faults.unreadable_addresses.clear();
    expect_all_blocks();
    crash();
  }
  check_each_interruption([&](uint64_t write_index) { return start_until_write(write_index); });
}

TEST_F(ScramblingTest, OverwrittenBlockOfAnInterruptedChunkIsNotConvertedAgain) {
  faults.unreadable_addresses = {interrupt_second_chunk().address + 7};
  ASSERT_OK(open());
  ASSERT_NO_FATAL_FAILURE(overwrite_all_blocks());
  ASSERT_THAT(faults.unreadable_addresses, testing::IsEmpty());
  expect_all_blocks();
  crash();
  expect_whole_and_scrambled();
}

TEST_F(ScramblingTest, InterruptedChunkWaitsForUnreadableBlocksThatShareAHash) {
  const BlockRun chunk = interrupt_second_chunk();
  faults.unreadable_addresses = {chunk.address + 7, chunk.address + 23};
  EXPECT_THAT(open(), simulation::has_error(absl::StatusCode::kDataLoss, "interrupted conversion"));
  faults.unreadable_addresses.clear();
  expect_whole_and_scrambled();
}

TEST_F(ScramblingTest, ConversionSurvivesPowerLossesAtEveryWrite) {
  ASSERT_NO_FATAL_FAILURE(convert_to_format_5());
  const uint64_t& resumed_count = test_hooks::get_coverage_counts().at("store.scrambling_resumed") = 0;
  check_each_interruption([&](uint64_t write_index) {
    const bool is_interrupted = start_until_write(write_index);
    crash();
    start_until_write(2);
    return is_interrupted;
  });
  EXPECT_GT(resumed_count, 0);
}

TEST_F(ScramblingTest, ConversionSurvivesFailedWritesThatStayCached) {
  ASSERT_NO_FATAL_FAILURE(convert_to_format_5());
  for (simulation::SimulatedDevice* failing_device : {&device, &*log_device}) {
    check_each_interruption([&](uint64_t write_index) {
      const bool is_interrupted = fail_start(write_index, *failing_device);
      start_until_write(write_index % 4);
      return is_interrupted;
    });
  }
}

}  // namespace
}  // namespace fedpool::store
