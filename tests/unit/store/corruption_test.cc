#include "store/format/journal_page.h"
#include "store/journal/journal_writer.h"
#include "unit/store/scrambled_image.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using absl::StatusCode;
using simulation::has_error;

class StoreCorruptionTest : public testing::Test, public StoreHarness {
 protected:
  StoreCorruptionTest() : StoreHarness(kMinDeviceBytes) {}

  void expect_refusal(StatusCode code, const std::string& message_part) {
    device.get_counters() = {};
    EXPECT_THAT(restart(), has_error(code, message_part));
    EXPECT_EQ(device.get_counters().write_count, 0);
  }

  Superblock get_superblock() { return *simulation.run_task(read_superblock(device)).value(); }
};

TEST_F(StoreCorruptionTest, RefusesForeignData) {
  for (const uint64_t offset : {uint64_t{510}, 64 * kKiB}) {
    simulation::DiskImage image;
    image.write_bytes(offset, to_bytes("signature"));
    device.restore_image(image);
    expect_refusal(StatusCode::kFailedPrecondition, "foreign data");
  }
}

TEST_F(StoreCorruptionTest, RefusesUnknownFormatVersion) {
  ASSERT_OK(open());
  Superblock superblock = get_superblock();
  superblock.format_version = 99;
  ASSERT_OK(simulation.run_task(write_superblock(device, superblock)));
  expect_refusal(StatusCode::kFailedPrecondition, "format_version=99");
}

TEST_F(StoreCorruptionTest, RefusesPageNumberWhosePositionOverflows) {
  ASSERT_OK(open());
  Superblock superblock = get_superblock();
  superblock.first_page_number = uint64_t{1} << 60;
  ASSERT_OK(simulation.run_task(write_superblock(device, superblock)));
  expect_refusal(StatusCode::kDataLoss, "page_number");
}

TEST_F(StoreCorruptionTest, RefusesShrunkDevice) {
  device.get_options().size_bytes *= 2;
  ASSERT_OK(open());
  device.get_options().size_bytes -= kBlockBytes;
  expect_refusal(StatusCode::kFailedPrecondition, "formatted with size_bytes=8388608");
}

TEST_F(StoreCorruptionTest, KeepsItsDataAndCapacityOnAnEnlargedDevice) {
  ASSERT_OK(open());
  const uint64_t capacity_bytes = store->get_capacity_bytes();
  ASSERT_OK(write(make_write({0, 4}, {1, 1})));
  for (const uint64_t size_bytes : {2 * kMinDeviceBytes, 2 * kMaxDeviceBytes}) {
    device.get_options().size_bytes = size_bytes;
    ASSERT_OK(restart());
    EXPECT_EQ(store->get_capacity_bytes(), capacity_bytes);
    EXPECT_TRUE(has_data({0, 4}, {1, 1}));
  }
}

TEST_F(StoreCorruptionTest, RepairsOneSuperblockAndRefusesTwo) {
  ASSERT_OK(open());
  for (const uint64_t offset : {uint64_t{0}, kBlockBytes}) {
    device.corrupt_bytes(offset + 20, 100);
    ASSERT_OK(restart());
  }
  for (const uint64_t offset : {uint64_t{0}, kBlockBytes}) device.corrupt_bytes(offset + 20, 100);
  expect_refusal(StatusCode::kDataLoss, "superblock");
}

TEST_F(StoreCorruptionTest, RefusesDestroyedTailSlot) {
  ASSERT_OK(open());
  ASSERT_OK(commit({{"key", "value"}}));
  for (const uint64_t copy : {0, 1}) device.corrupt_bytes(to_byte_count(kTailSlots.address + copy), 100);
  expect_refusal(StatusCode::kDataLoss, "slot_index=0");
}

TEST_F(StoreCorruptionTest, RepairWriteReplacesCorruptBlock) {
  ASSERT_OK(open());
  BlockWrite block_write = make_write({0, 1}, {1, 1});
  ASSERT_OK(write(block_write));
  device.corrupt_bytes(to_byte_count(device.get_image().list_nonzero_blocks().back()), kBlockBytes);
  ASSERT_OK(write(block_write));
  EXPECT_THAT(read({0, 1}), has_error(StatusCode::kDataLoss, "block_index=0"));
  block_write.is_repair = true;
  ASSERT_OK(write(block_write));
  EXPECT_TRUE(has_data({0, 1}, {1, 1}));
}

TEST_F(StoreCorruptionTest, DamageToAnyBlockIsHarmlessOrReported) {
  constexpr uint64_t kBlockCount = 20;
  constexpr uint64_t kRoundCount = 30;
  ASSERT_OK(open());
  for (uint64_t round = 1; round <= kRoundCount; ++round) {
    ASSERT_OK(commit({{"key" + std::to_string(round % 8), std::string(10000 + round, 'v')}}));
    if (round == kRoundCount - 2) ASSERT_OK(restart());
    for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_OK(write(make_write({index, index + 1}, {1, round})));
  }
  simulation.advance_time(1s);
  const auto metadata = store->list_metadata("");
  ASSERT_GT(get_superblock().checkpoint.byte_count, 0);
  const simulation::DiskImage image = device.get_image();

  size_t corrupt_read_count = 0;
  for (const uint64_t address : image.list_nonzero_blocks()) {
    for (const uint64_t offset : {uint64_t{0}, uint64_t{sizeof(PageHeader)}}) {
      SCOPED_TRACE(testing::Message() << "address=" << address << " offset=" << offset);
      device.restore_image(image);
      device.corrupt_bytes(to_byte_count(address) + offset, 16);
      if (const Status status = restart(); !status.ok()) {
        ASSERT_THAT(status, has_error(StatusCode::kDataLoss, "corrupt"));
        continue;
      }
      ASSERT_TRUE(store->list_metadata("") == metadata);
      ASSERT_EQ(list_extents(), (ExtentList{{{0, kBlockCount}, {1, kRoundCount}}}));
      if (absl::IsDataLoss(read({0, kBlockCount}).status())) {
        ++corrupt_read_count;
      } else {
        ASSERT_TRUE(has_data({0, kBlockCount}, {1, kRoundCount}));
      }
    }
  }
  EXPECT_EQ(corrupt_read_count, 2 * kBlockCount);
}

TEST_F(StoreCorruptionTest, DamageRightAfterAnAcknowledgmentRollsBackNoOnlyCopyAndNoMetadata) {
  ASSERT_OK(open());
  for (uint64_t round = 1; round <= 6; ++round) {
    const bool ends_with_metadata = round % 2 == 0;
    BlockWrite block_write = make_write({0, 2}, {1, round});
    block_write.is_only_copy = !ends_with_metadata;
    if (ends_with_metadata) {
      tasks.spawn([&]() -> Task<> { (co_await store->write_blocks(block_write)).IgnoreError(); });
      ASSERT_OK(commit({{"key", std::to_string(round)}}));
      ASSERT_OK(simulation.run_task(store->confirm_commits()));
    } else {
      ASSERT_OK(write(block_write));
    }
    const auto metadata = store->list_metadata("");
    crash();
    const simulation::DiskImage image = device.get_image();
    for (const uint64_t address : image.list_nonzero_blocks()) {
      SCOPED_TRACE(testing::Message() << "round=" << round << " address=" << address);
      device.corrupt_bytes(to_byte_count(address), kBlockBytes);
      if (const Status status = open(); status.ok()) {
        EXPECT_TRUE(store->list_metadata("") == metadata);
        EXPECT_EQ(list_extents(), (ExtentList{{{0, 2}, {1, round}}}));
      } else {
        EXPECT_THAT(status, has_error(StatusCode::kDataLoss, "corrupt"));
      }
      crash();
      device.restore_image(image);
    }
    ASSERT_OK(open());
  }
}

TEST_F(StoreCorruptionTest, ConfirmationOfAnOnlyCopyDelaysNoOtherObject) {
  device.get_options().min_latency = device.get_options().max_latency = 1ms;
  ASSERT_OK(open());
  std::vector<uint64_t> finished_indices;
  for (uint64_t index = 0; index < 3; ++index) {
    tasks.spawn([&, index]() -> Task<> {
      BlockWrite block_write = make_write({2 * index, 2 * index + 2}, {1, index + 1});
      block_write.is_only_copy = index == 0;
      if (index == 2) block_write.object_id.grant_id = GrantId{to_number(block_write.object_id.grant_id) + 1};
      if ((co_await store->write_blocks(block_write)).ok()) finished_indices.push_back(index);
    });
  }
  ASSERT_OK(commit({{"key", "value"}}));
  EXPECT_EQ(finished_indices, (std::vector<uint64_t>{2, 0, 1}));
}

TEST_F(StoreCorruptionTest, OnlyCopiesUnderLoadNeedNoEmptyCommitAndSurviveDamage) {
  constexpr uint64_t kWriterCount = 6;
  device.get_options().min_latency = device.get_options().max_latency = 1ms;
  for (uint64_t round = 1; round <= 8; ++round) {
    const bool uses_write_back = round > 4;
    ASSERT_OK(open({.uses_write_back = uses_write_back}));
    std::array<Version, kWriterCount> acknowledged{};
    TaskScope writers;
    uint64_t pair_count = 0;
    const uint64_t writer_count = round % 2 == 0 ? 2 : kWriterCount;
    // Each pair of writes starts shortly after the commit of the previous pair has completed.
    Condition durable(process);
    const auto write_blocks = [&](uint64_t index, Version version) -> Task<> {
      BlockWrite block_write = make_write({2 * index, 2 * index + 2}, version);
      block_write.is_only_copy = true;
      block_write.handle_durable = [&] { durable.notify_all(); };
      if ((co_await store->write_blocks(block_write)).ok()) acknowledged.at(index) = version;
    };
    const auto write_pairs = [&]() -> Task<> {
      for (;; co_await sleep_for(process, 100us)) {
        const Version version{round, ++pair_count};
        for (const uint64_t offset : {0, 1})
          writers.spawn(write_blocks((2 * pair_count + offset) % writer_count, version));
        co_await durable.wait();
      }
    };
    device.get_counters() = {};
    writers.spawn(write_pairs());
    ASSERT_TRUE(simulation.wait_until([&] { return pair_count >= 40 + round; }, 1s));
    simulation.advance_time(500us);
    if (!uses_write_back) EXPECT_LT(device.get_counters().write_count, pair_count * 3 / 2);
    // The commit in flight is torn: it stores its data, but not its tail.
    simulation::DiskImage image = toggle_scrambling(device.get_image());
    const std::array expected = acknowledged;
    ASSERT_TRUE(simulation.wait_until([&] { return acknowledged != expected; }, 1s));
    crash();
    writers.cancel_all();
    const simulation::DiskImage later_image = toggle_scrambling(device.get_image());
    for (const uint64_t address : later_image.list_nonzero_blocks()) {
      Buffer block = Buffer::allocate(kBlockBytes);
      later_image.read_bytes(to_byte_count(address), {block.data(), block.size()});
      if (!decode_page(block)) image.write_bytes(to_byte_count(address), block);
    }
    image = toggle_scrambling(image);
    device.restore_image(image);
    for (const uint64_t address : image.list_nonzero_blocks()) {
      SCOPED_TRACE(testing::Message() << "round=" << round << " address=" << address);
      device.corrupt_bytes(to_byte_count(address), kBlockBytes);
      if (const Status status = open(); status.ok()) {
        for (const Extent& extent : list_extents()) {
          for (uint64_t block = extent.blocks.begin; block < extent.blocks.end; ++block) {
            ASSERT_GE(extent.version, expected.at(block / 2));
          }
        }
        ASSERT_EQ(store->get_used_bytes(), 2 * kWriterCount * kBlockBytes);
      } else {
        EXPECT_THAT(status, has_error(StatusCode::kDataLoss, "corrupt"));
      }
      crash();
      device.restore_image(image);
    }
  }
}

// Assumption A2 of docs/guarantees.md. See journal/bugs/corruption/damaged-confirmation-rolls-back.md.
TEST_F(StoreCorruptionTest, DamageToAnOnlyCopyAndItsInlineConfirmationRollsBack) {
  device.get_options().min_latency = device.get_options().max_latency = 1ms;
  ASSERT_OK(open({.uses_write_back = false}));
  Version acknowledged;
  Buffer acknowledged_data;
  Condition durable(process);
  TaskScope writers;
  const auto write_block = [&](Version version) -> Task<> {
    BlockWrite block_write = make_write({version.sequence, version.sequence + 1}, version);
    block_write.is_only_copy = true;
    block_write.handle_durable = [&] { durable.notify_all(); };
    EXPECT_OK(co_await store->write_blocks(block_write));
    acknowledged = version;
    acknowledged_data = block_write.data;
  };
  const auto write_continuously = [&]() -> Task<> {
    for (uint64_t sequence = 1;; co_await sleep_for(process, 100us)) {
      writers.spawn(write_block({1, sequence++}));
      co_await durable.wait();
    }
  };
  writers.spawn(write_continuously());
  ASSERT_TRUE(simulation.wait_until([&] { return acknowledged.sequence >= 10; }, 1s));
  const simulation::DiskImage image = toggle_scrambling(device.get_image());
  writers.cancel_all();
  crash();
  device.restore_image(toggle_scrambling(image));
  std::map<uint64_t, std::vector<uint64_t>> tails_by_durable_position;
  for (const uint64_t address : image.list_nonzero_blocks()) {
    Buffer block = Buffer::allocate(kBlockBytes);
    image.read_bytes(to_byte_count(address), {block.data(), block.size()});
    if (const auto page = decode_page(block))
      tails_by_durable_position[page->header.durable_position].push_back(address);
    if (to_text(block) == to_text(acknowledged_data)) device.corrupt_bytes(to_byte_count(address), kBlockBytes);
  }
  const std::vector<uint64_t>& last_tails = tails_by_durable_position.rbegin()->second;
  ASSERT_EQ(last_tails.size(), 1);
  device.corrupt_bytes(to_byte_count(last_tails[0]), sizeof(PageHeader));
  ASSERT_OK(open());
  EXPECT_LT(store->get_used_bytes(), to_byte_count(acknowledged.sequence));
}

TEST_F(StoreCorruptionTest, RepairsAnyOneJournalOrCheckpointBlock) {
  device.get_options().size_bytes = kMirroredDeviceBytes;
  ASSERT_OK(open());
  for (int index = 0; index < 30; ++index) {
    ASSERT_OK(commit({{"key" + std::to_string(index % 3), std::string(20000 + index, 'v')}}));
  }
  ASSERT_OK(write(make_write({0, 4}, {1, 1})));
  simulation.advance_time(5s);
  const auto metadata = store->list_metadata("");
  ASSERT_GT(get_superblock().checkpoint.byte_count, 0);
  const simulation::DiskImage image = device.get_image();
  for (const uint64_t address : image.list_nonzero_blocks()) {
    if (address >= compute_geometry(kMirroredDeviceBytes).data.address) break;
    SCOPED_TRACE(testing::Message() << "address=" << address);
    device.restore_image(image);
    device.corrupt_bytes(to_byte_count(address), kBlockBytes);
    ASSERT_OK(restart());
    ASSERT_TRUE(store->list_metadata("") == metadata);
    ASSERT_TRUE(has_data({0, 4}, {1, 1}));
  }

  // Each restart restores the redundancy.
  device.restore_image(image);
  const Geometry geometry = compute_geometry(kMirroredDeviceBytes);
  const CheckpointLocation checkpoint = get_superblock().checkpoint;
  for (const uint32_t index : {0, 1}) {
    device.corrupt_bytes(to_byte_count(geometry.checkpoints[checkpoint.region_index].address + index), kBlockBytes);
    device.corrupt_bytes(
        to_byte_count(geometry.get_page_address(checkpoint.start_position / kPagePayloadBytes) + index), 100);
    ASSERT_OK(restart());
    ASSERT_TRUE(store->list_metadata("") == metadata);
  }
}

TEST_F(StoreCorruptionTest, IgnoresDataThatLooksLikeAJournalTail) {
  ASSERT_OK(open());
  ASSERT_OK(write(make_write({0, 1}, {1, 1})));
  Superblock superblock = get_superblock();
  superblock.journal_key[0] ^= 1;
  const Geometry geometry = compute_geometry(kMinDeviceBytes);
  JournalWriter journal(geometry, superblock);
  journal.append_record(MetadataRecord{{{"key", std::string(1000, 'v')}}});
  std::vector<DeviceWrite> pages;
  journal.commit_inline(geometry.data.address, pages);
  const Buffer tail = pages.at(0).data;

  ASSERT_OK(write({kObject, {1, 2}, {1, 2}, tail, compute_block_checksums(tail)}));
  ASSERT_OK(restart());
  EXPECT_EQ(store->get_metadata("key"), std::nullopt);
  EXPECT_TRUE(to_text(read({1, 2}).value().data) == to_text(tail));
}

}  // namespace
}  // namespace fedpool::store
