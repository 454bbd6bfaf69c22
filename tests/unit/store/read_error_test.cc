#include "store/format/journal_page.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using absl::StatusCode;
using simulation::has_error;

// A store with a checkpoint of two parity groups, complete journal pages, and single writes with inline tails.
class StoreReadErrorTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr uint64_t kBlockCount = 6;

  StoreReadErrorTest() : StoreHarness(kMirroredDeviceBytes) {}

  void SetUp() override {
    ASSERT_OK(open());
    ASSERT_OK(commit({{"checkpointed", std::string(kMiB + kBlockBytes, 'c')}}));
    ASSERT_TRUE(simulation.wait_until([&] { return device.get_counters().written_bytes > 3 * kMiB; }, 1min));
    simulation.advance_time(1min);
    checkpoint = simulation.run_task(read_superblock(device)).value()->checkpoint;
    ASSERT_GT(checkpoint.byte_count, kMiB);
    ASSERT_OK(commit({{"journaled", std::string(8 * kPagePayloadBytes, 'j')}}));
    metadata = store->list_metadata("");
    for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_OK(write(make_write({index, index + 1}, {1, 1})));
    unconfirmed_image = device.get_image();
    simulation.advance_time(1s);
    confirmed_image = device.get_image();
  }

  Status restart_from(const simulation::DiskImage& image, std::set<uint64_t> unreadable_addresses) {
    device.restore_image(image);
    device.get_counters() = {};
    faults.read_count = 0;
    faults.unreadable_addresses = std::move(unreadable_addresses);
    return restart();
  }

  // Expects the first `block_count` blocks to exist, and returns the number of those whose read fails.
  uint64_t count_failing_reads(uint64_t block_count) {
    EXPECT_TRUE(store->list_metadata("") == metadata);
    uint64_t failure_count = 0;
    for (uint64_t index = 0; index < block_count; ++index) {
      if (absl::IsDataLoss(read({index, index + 1}).status())) {
        ++failure_count;
      } else {
        EXPECT_TRUE(has_data({index, index + 1}, {1, 1}));
      }
    }
    return failure_count;
  }

  [[nodiscard]] uint64_t get_checkpoint_address() const {
    return geometry.checkpoints[checkpoint.region_index].address;
  }
  [[nodiscard]] uint64_t get_inline_tail_address() const {
    return std::ranges::max(unconfirmed_image.list_nonzero_blocks(), {}, [&](uint64_t address) {
      Buffer block = Buffer::allocate(kBlockBytes);
      unconfirmed_image.read_bytes(to_byte_count(address), block);
      return decode_page(block).value_or(JournalPage{}).header.commit_number;
    });
  }
  [[nodiscard]] uint64_t get_journal_address() const {
    return geometry.get_page_address(checkpoint.start_position / kPagePayloadBytes + 1);
  }

  const Geometry geometry = compute_geometry(kMirroredDeviceBytes);
  CheckpointLocation checkpoint;
  std::vector<std::pair<std::string, std::string>> metadata;
  // Before and after the confirmation of the last write.
  simulation::DiskImage unconfirmed_image;
  simulation::DiskImage confirmed_image;
};

TEST_F(StoreReadErrorTest, OpensWithAnyOneUnreadableBlock) {
  std::set<uint64_t> addresses;
  for (const uint64_t address : confirmed_image.list_nonzero_blocks()) addresses.insert(address);
  // Recovery also reads the unused tail slots and the free blocks of the tail areas.
  for (uint64_t index = 0; index < 60; ++index) addresses.insert({index, geometry.data.address + index});
  uint64_t failure_count = 0;
  for (const uint64_t address : addresses) {
    SCOPED_TRACE(testing::Message() << "address=" << address);
    ASSERT_OK(restart_from(confirmed_image, {address}));
    failure_count += count_failing_reads(kBlockCount);
  }
  EXPECT_EQ(failure_count, kBlockCount);
}

TEST_F(StoreReadErrorTest, UnreadableDataOrTailOfAnUnconfirmedWriteDropsOnlyThatWrite) {
  for (const uint64_t address : {get_inline_tail_address() - 1, get_inline_tail_address()}) {
    ASSERT_OK(restart_from(unconfirmed_image, {address}));
    EXPECT_EQ(count_failing_reads(kBlockCount - 1), 0);
    EXPECT_EQ(list_extents(), (ExtentList{{{0, kBlockCount - 1}, {1, 1}}}));
  }
}

TEST_F(StoreReadErrorTest, RewritesOneBlockOfEachRedundantGroup) {
  ASSERT_OK(restart_from(confirmed_image, {0, get_checkpoint_address(), get_checkpoint_address() + 256,
                                           get_journal_address() + 1, get_journal_address() + 2}));
  EXPECT_EQ(count_failing_reads(kBlockCount), 0);
  EXPECT_THAT(faults.unreadable_addresses, testing::IsEmpty());
}

TEST_F(StoreReadErrorTest, NeedsNoParityOfAnIntactGroup) {
  const uint64_t first_parity_address = geometry.checkpoints[checkpoint.region_index].get_end() - 1;
  const uint64_t second_parity_address = first_parity_address - 2;
  ASSERT_OK(restart_from(confirmed_image, {first_parity_address, get_checkpoint_address() + 256}));
  EXPECT_EQ(count_failing_reads(kBlockCount), 0);
  ASSERT_OK(restart_from(confirmed_image, {second_parity_address, get_checkpoint_address()}));
  EXPECT_EQ(count_failing_reads(kBlockCount), 0);
}

TEST_F(StoreReadErrorTest, RefusesTwoUnreadableBlocksOfOneGroupAndWritesNothing) {
  for (const uint64_t address :
       {uint64_t{0}, uint64_t{kTailSlots.address}, get_journal_address(), get_checkpoint_address()}) {
    EXPECT_THAT(restart_from(confirmed_image, {address, address + 1}), has_error(StatusCode::kDataLoss)) << address;
    EXPECT_EQ(device.get_counters().write_count, 0);
  }
}

TEST_F(StoreReadErrorTest, OutageOfTheWholeDeviceStopsTheStoreAfterAMinuteAndIsNeverDataLoss) {
  crash();
  Status fatal_error;
  ASSERT_OK(open({.handle_fatal_error = [&](const Status& status) { fatal_error = status; }}));
  for (const Duration outage_duration : {1s, 1s, 1s, 55s, 55s, 90s}) {
    device.get_options().fails_reads = true;
    for (Duration elapsed_time = 0s; elapsed_time < outage_duration; elapsed_time += 7s) {
      EXPECT_THAT(read({0, 1}), has_error(StatusCode::kInternal));
      simulation.advance_time(7s);
      EXPECT_EQ(fatal_error.ok(), elapsed_time < 1min);
    }
    device.get_options().fails_reads = false;
    EXPECT_EQ(count_failing_reads(kBlockCount), 0);
    simulation.advance_time(30s);
  }
  ASSERT_OK(restart());
  EXPECT_EQ(count_failing_reads(kBlockCount), 0);
}

TEST_F(StoreReadErrorTest, FailuresThatAlternateWithSuccessfulReadsAreNoDataLoss) {
  for (uint64_t failure_count = 1; failure_count <= 6; ++failure_count) {
    for (uint64_t index = 0; index < failure_count; ++index) {
      faults.failing_read_indices.insert(faults.read_count + 3 * index);
    }
    EXPECT_TRUE(has_data({0, 1}, {1, 1})) << failure_count;
  }
}

TEST_F(StoreReadErrorTest, SlowErrorsAreRetriedOnceForAllRequests) {
  ASSERT_OK(read({0, 1}));
  faults.unreadable_addresses = {faults.last_read_address};
  faults.error_delay = 3s;
  tasks.spawn([&]() -> Task<> { (co_await store->read_blocks(kObject, {0, 1})).IgnoreError(); });
  simulation.advance_time(20s);
  const TimePoint deadline = simulation.get_time() + 2s;
  for (const uint64_t end : {1, 2}) EXPECT_THAT(read({0, end}), has_error(StatusCode::kDataLoss));
  EXPECT_LT(simulation.get_time(), deadline);
  EXPECT_TRUE(has_data({1, 2}, {1, 1}));
  faults.unreadable_addresses.clear();
  simulation.advance_time(5min);
  EXPECT_TRUE(has_data({0, 1}, {1, 1}));
}

TEST(StoreSlowErrorTest, ReusedAddressIsReadableAtOnce) {
  StoreHarness harness(kMinDeviceBytes);
  ASSERT_OK(harness.open());
  const uint64_t block_count = harness.store->get_capacity_bytes() / kBlockBytes;
  ASSERT_OK(harness.fill_blocks(block_count, {1, 1}));
  ASSERT_OK(harness.read({0, 1}));
  harness.faults.unreadable_addresses = {harness.faults.last_read_address};
  harness.faults.error_delay = 3s;
  EXPECT_THAT(harness.read({0, 1}), has_error(StatusCode::kDataLoss));
  for (uint64_t sequence = 2; sequence < 6; ++sequence) {
    ASSERT_OK(harness.fill_blocks(block_count, {1, sequence}));
    for (uint64_t index = 0; index < block_count; ++index) ASSERT_OK(harness.read({index, index + 1}));
  }
}

TEST_F(StoreReadErrorTest, OutageBehindACacheOfTheSuperblocksIsNoDataLoss) {
  for (uint64_t address = kSuperblockCount; address < geometry.data.get_end(); ++address) {
    device.make_block_unreadable(to_byte_count(address));
  }
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kInternal));
}

TEST_F(StoreReadErrorTest, UnreadableSuperblocksAreNoOutage) {
  for (const uint64_t address : confirmed_image.list_nonzero_blocks()) {
    if (address < kSuperblockCount || address >= geometry.data.address)
      device.make_block_unreadable(to_byte_count(address));
  }
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kDataLoss));
}

// The successful reads keep the store from stopping, so only a repair can end this state.
TEST_F(StoreReadErrorTest, UnreadableProbedBlocksAreNoLastingOutage) {
  ASSERT_OK(read({0, 1}));
  const uint64_t block_count = kMirroredDeviceBytes / kBlockBytes;
  for (const uint64_t address : {faults.last_read_address, block_count / 4 * 3, block_count - 1}) {
    device.make_block_unreadable(to_byte_count(address));
  }
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kInternal));
  EXPECT_TRUE(has_data({1, 2}, {1, 1}));
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kDataLoss));
}

TEST_F(StoreReadErrorTest, UnreadableFirstHalfIsNoOutage) {
  for (uint64_t address = 0; address < geometry.data.get_end() / 2; ++address) {
    device.make_block_unreadable(to_byte_count(address));
  }
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kDataLoss));
}

TEST_F(StoreReadErrorTest, OutageDuringRecoveryLosesNoAcknowledgedWrite) {
  ASSERT_OK(restart_from(unconfirmed_image, {}));
  const uint64_t read_count = faults.read_count;
  for (uint64_t first_index = 0; first_index < read_count; ++first_index) {
    for (const uint64_t length : {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 20, 200}) {
      SCOPED_TRACE(testing::Message() << "first_index=" << first_index << " length=" << length);
      for (uint64_t index = 0; index < length; ++index) faults.failing_read_indices.insert(first_index + index);
      const Status status = restart_from(unconfirmed_image, {});
      faults.failing_read_indices.clear();
      if (!status.ok()) ASSERT_OK(restart());
      ASSERT_EQ(count_failing_reads(kBlockCount), 0);
    }
  }
}

}  // namespace
}  // namespace fedpool::store
