#include "store/format/packed_block.h"

#include <lz4.h>

#include <fstream>

#include "base/test_hooks.h"
#include "unit/store/packed_block_encoder.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kCompressibleEpoch = 1;
constexpr uint64_t kBarelyCompressibleEpoch = 3;

uint64_t get_coverage_count(const std::string& name) { return test_hooks::get_coverage_counts().at(name); }

const KeyedChecksum kKeyedChecksum({1});

Buffer make_packed_block(const Buffer& data) {
  return encode_packed_block(data, {.position = 9, .bytes = to_bytes("record")});
}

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

  Random random{1};
  uint64_t sequence = 1;
  std::vector<Version> versions = std::vector<Version>(kBlockCount, {kCompressibleEpoch, 1});
};

TEST_F(PackedStoreTest, PowerLossKeepsEveryAcknowledgedWrite) {
  open_fragmented_store();
  for (uint64_t write_count = 1; write_count < 100; write_count += 3) {
    overwrite_blocks(write_count);
    ASSERT_OK(restart());
    expect_current_blocks();
  }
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

  // The packed blocks are overwritten and defragmented.
  const uint64_t evacuated_count = get_coverage_count("store.zone_evacuated");
  for (const Duration duration : {0ms, 30010ms, 30100ms, 120000ms}) {
    simulation.advance_time(duration);
    overwrite_blocks(50);
    expect_current_blocks();
    ASSERT_OK(restart());
    expect_current_blocks();
  }
  EXPECT_GT(get_coverage_count("store.zone_evacuated"), evacuated_count);
}

}  // namespace
}  // namespace fedpool::store
