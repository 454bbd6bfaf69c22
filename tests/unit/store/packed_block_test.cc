#include "store/format/packed_block.h"

#include <lz4.h>
#include <lz4hc.h>

#include <filesystem>
#include <fstream>

#include "base/test_hooks.h"
#include "simulation/runtime/planted_bug.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kCompressibleEpoch = 1;
constexpr uint64_t kIncompressibleEpoch = 2;
constexpr uint64_t kBarelyCompressibleEpoch = 3;

uint64_t get_coverage_count(const std::string& name) { return test_hooks::get_coverage_counts().at(name); }

const KeyedChecksum kKeyedChecksum({1});

Buffer make_packed_block(const Buffer& data, uint32_t data_checksum) {
  Buffer block = start_packed_block(data, data_checksum, 6).value();
  finish_packed_block({.position = 9, .bytes = to_bytes("record")}, kKeyedChecksum, block);
  return block;
}

Buffer make_packed_block(const Buffer& data) { return make_packed_block(data, kKeyedChecksum.compute_checksum(data)); }

TEST(PackedBlockTest, ReturnsTheOriginalContentsOrAnErrorAfterAnyChangedByte) {
  const Buffer data = make_data(kObject, {0, 1}, {kBarelyCompressibleEpoch, 1});
  const Buffer packed = make_packed_block(data);
  size_t intact_count = 0;
  for (size_t offset = 0; offset < kBlockBytes; ++offset) {
    Buffer block = Buffer::copy_from(packed);
    block.data()[offset] ^= 0x81;
    const std::optional<JournalFragment> fragment = decode_fragment(block);
    ASSERT_TRUE(!fragment || (fragment->position == 9 && to_text(fragment->bytes) == "record"));
    ASSERT_EQ(verify_and_unpack_block(block, kKeyedChecksum.compute_checksum(data), kKeyedChecksum).has_value(),
              fragment.has_value());
    ASSERT_TRUE(!fragment || to_text(block) == to_text(data));
    intact_count += fragment ? 1 : 0;
  }
  EXPECT_THAT(intact_count, testing::AllOf(testing::Gt(0), testing::Lt(256))) << "only the padding is unprotected";
  EXPECT_FALSE(start_packed_block(make_data(kObject, {0, 1}, {kIncompressibleEpoch, 1}), 0, 6));
}

TEST(PackedBlockTest, NeverHasTheChecksumOfItsData) {
  const Buffer data = make_data(kObject, {0, 1}, {kCompressibleEpoch, 1});
  const Buffer packed = make_packed_block(data);
  for (const uint32_t colliding_checksum : {compute_crc32c(packed), kKeyedChecksum.compute_checksum(packed)}) {
    const Buffer block = make_packed_block(data, colliding_checksum);
    EXPECT_FALSE(kKeyedChecksum.verify_checksum(block, colliding_checksum));
    EXPECT_TRUE(decode_fragment(block));
  }
}

TEST(PackedBlockTest, DoesNotPassForOtherDataWithTheSameCrc) {
  const Buffer freed_data = make_data(kObject, {0, 1}, {kMaxPlainEpoch + kCompressibleEpoch, 1});
  const Buffer data = make_data(kObject, {0, 1}, {kMaxPlainEpoch + kCompressibleEpoch, 2});
  ASSERT_EQ(compute_crc32c(freed_data), compute_crc32c(data));
  Buffer block = make_packed_block(freed_data);
  EXPECT_FALSE(verify_and_unpack_block(block, kKeyedChecksum.compute_checksum(data), kKeyedChecksum));
}

// A device that is 85% full. The fixture file depends on this workload.
class PackedStoreTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr uint64_t kBlockCount = 593;
  static constexpr uint64_t kFixtureWriteCount = 2003;
  // The image of the device as one LZ4 block.
  static constexpr const char* kFixturePath = FEDPOOL_FIXTURE_DIRECTORY "/disk-format-3.lz4block";

  PackedStoreTest() : StoreHarness(kMinDeviceBytes) {}

  BlockWrite make_next_write() {
    const uint64_t index = random() % kBlockCount;
    versions[index] = {kCompressibleEpoch, ++sequence};
    return make_write({index, index + 1}, versions[index]);
  }

  void overwrite_blocks(uint64_t write_count) {
    for (; write_count > 0; --write_count) ASSERT_OK(write(make_next_write()));
  }

  void open_fragmented_store() {
    ASSERT_OK(open());
    ASSERT_OK(fill_blocks(kBlockCount, versions[0]));
    overwrite_blocks(kFixtureWriteCount);
  }

  void expect_current_blocks() {
    const Buffer data = read({0, kMaxTransferBlocks}).value().data;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      ASSERT_TRUE(has_data({index, index + 1}, versions[index])) << index;
      if (index >= kMaxTransferBlocks) continue;
      ASSERT_TRUE(to_text(data).substr(index * kBlockBytes, kBlockBytes) ==
                  to_text(make_data(kObject, {index, index + 1}, versions[index])));
    }
  }

  // Each commit overwrites one hot block and one other, whose data may take an address that the hot one has freed.
  // Returns after how many of the commits a power loss would lose an acknowledged write.
  int count_losses_with_a_hot_block() {
    StoreHarness restarted(kMinDeviceBytes);
    int loss_count = 0;
    for (int commit_index = 0; commit_index < 300; ++commit_index) {
      for (const BlockWrite& block_write : {make_write({0, 1}, {kCompressibleEpoch, ++sequence}), make_next_write()}) {
        tasks.spawn([this, block_write]() -> Task<> { EXPECT_OK(co_await store->write_blocks(block_write)); });
      }
      EXPECT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
      restarted.device.restore_image(device.get_image());
      EXPECT_OK(restarted.restart());
      loss_count += restarted.list_extents() == list_extents() ? 0 : 1;
    }
    return loss_count;
  }

  Random random{1};
  uint64_t sequence = 1;
  std::vector<Version> versions = std::vector<Version>(kBlockCount, {kCompressibleEpoch, 1});
};

TEST_F(PackedStoreTest, SingleUniformWritesCostAboutOneUnit) {
  open_fragmented_store();
  device.get_counters() = {};
  overwrite_blocks(5000);
  EXPECT_LT(device.get_counters().write_units, 1.15 * 5000);
}

TEST_F(PackedStoreTest, PowerLossKeepsEveryAcknowledgedWrite) {
  open_fragmented_store();
  for (uint64_t write_count = 1; write_count < 100; write_count += 3) {
    overwrite_blocks(write_count);
    ASSERT_OK(restart());
    expect_current_blocks();
  }
}

TEST_F(PackedStoreTest, ReusesNoBlockBeforeATailConfirmsItsReplacement) {
  open_fragmented_store();
  // A hot block is packed only if no two free blocks are adjacent.
  const uint64_t capacity_blocks = store->get_capacity_bytes() / kBlockBytes;
  ASSERT_OK(write(make_write({kBlockCount, capacity_blocks}, {kCompressibleEpoch, 1})));
  EXPECT_EQ(count_losses_with_a_hot_block(), 0);
  const auto bug = simulation::enable_planted_bug("store.packed_block_confirms");
  EXPECT_GT(count_losses_with_a_hot_block(), 0);
}

TEST_F(PackedStoreTest, DamageAfterTheConfirmationDelayIsReportedAsCorruption) {
  open_fragmented_store();
  const ExtentList extents = list_extents();
  simulation.advance_time(251ms);
  for (const uint64_t address : device.get_image().list_nonzero_blocks()) {
    if (address >= compute_geometry(kMinDeviceBytes).data.address) device.corrupt_bytes(to_byte_count(address), 100);
  }
  ASSERT_OK(restart());
  EXPECT_EQ(list_extents(), extents);
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_THAT(read({index, index + 1}), simulation::has_error(absl::StatusCode::kDataLoss, "checksum mismatch"));
  }
}

TEST_F(PackedStoreTest, ReturnsTenantDataThatLooksLikeAPackedBlockUnchanged) {
  ASSERT_OK(open());
  const Buffer data = make_packed_block(make_data(kObject, {0, 1}, versions[0]));
  ASSERT_OK(write({kObject, {0, 1}, {1, 1}, data, compute_block_checksums(data)}));
  ASSERT_OK(restart());
  EXPECT_TRUE(to_text(read({0, 1}).value().data) == to_text(data));
}

TEST_F(PackedStoreTest, OpensTheStoredDiskOfFormatVersion3) {
  std::ifstream file(kFixturePath, std::ios::binary);
  const std::string compressed(std::istreambuf_iterator<char>(file), {});
  std::string contents(kMinDeviceBytes, 0);
  ASSERT_EQ(LZ4_decompress_safe(compressed.data(), contents.data(), compressed.size(), kMinDeviceBytes),
            kMinDeviceBytes);
  simulation::DiskImage image;
  image.write_bytes(0, to_bytes(contents));
  device.restore_image(image);
  const uint64_t recovered_count = get_coverage_count("store.fragment_recovered");
  ASSERT_OK(open());
  EXPECT_GT(get_coverage_count("store.fragment_recovered"), recovered_count);
  for (uint64_t count = 0; count < kFixtureWriteCount; ++count) make_next_write();
  expect_current_blocks();
}

// Run with --gtest_also_run_disabled_tests and a new kFixturePath for a new format version.
TEST_F(PackedStoreTest, DISABLED_CreatesTheStoredDisk) {
  ASSERT_FALSE(std::filesystem::exists(kFixturePath)) << "the fixture of a format version never changes";
  open_fragmented_store();
  Buffer contents = Buffer::allocate(kMinDeviceBytes);
  device.get_image().read_bytes(0, contents);
  std::string compressed(kMinDeviceBytes, 0);
  compressed.resize(LZ4_compress_HC(reinterpret_cast<const char*>(contents.data()), compressed.data(), kMinDeviceBytes,
                                    kMinDeviceBytes, LZ4HC_CLEVEL_MAX));
  ASSERT_TRUE(std::ofstream(kFixturePath, std::ios::binary) << compressed << std::flush);
}

}  // namespace
}  // namespace fedpool::store
