#include <fmt/core.h>
#include <lz4hc.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "store/format/journal_page.h"
#include "unit/store/store_harness.h"

// Opens disks that the code of each format version wrote. Each has a checkpoint that was written during changes, and a
// journal with every kind of record, and ends with a power loss.

namespace fedpool::store {
namespace {

constexpr uint64_t kObjectBlocks = 1500;
constexpr uint64_t kStepCount = 3000;
constexpr uint32_t kVolumeCount = 3;
constexpr size_t kMaxFixtureBytes = 64 * kMiB;

struct StoredBlock {
  uint64_t address;
  std::array<uint8_t, kBlockBytes> contents;
};

ObjectId get_object_id(uint32_t volume_number) { return {kObject.grant_id, VolumeId{volume_number}}; }

// Unlike make_data(), this compresses to a few bytes per block.
Buffer make_sparse_data(BlockRange blocks, Version version) {
  Buffer data = Buffer::allocate_zeroed(to_byte_count(blocks.size()));
  for (uint64_t index = 0; index < blocks.size(); ++index) {
    data.data()[to_byte_count(index)] = (blocks.begin + index + version.sequence) % 4;
  }
  return data;
}

class StoredDiskTest : public testing::TestWithParam<uint32_t>, public StoreHarness {
 protected:
  // The journal of versions 1 and 2 differs only on a large device.
  StoredDiskTest() : StoreHarness(GetParam() <= 2 ? kMirroredDeviceBytes : 16 * kMiB) {}

  static std::string get_fixture_path() {
    return fmt::format("{}/store-format-{}.lz4block", FEDPOOL_FIXTURE_DIRECTORY, GetParam());
  }

  // Computes the expected contents, and applies the changes to the store if one is open.
  void run_workload() {
    std::mt19937 random(GetParam());
    for (uint64_t step = 1; step <= kStepCount; ++step) {
      const uint32_t volume_number = random() % 8 == 0 ? 1 + random() % (kVolumeCount - 1) : 0;
      if (step % 700 == 0) discard_blocks(1 + step / 700 % 2, step % 1400 == 0 ? kMaxVersion : Version{step / 500, 0});
      if (step % 50 == 0) set_metadata(std::to_string(step % 150), std::string(15000 + step, 'v'));
      const bool is_zero = random() % 10 == 0;
      const uint64_t begin = random() % (kObjectBlocks - 8);
      const uint64_t block_count = random() % 5 == 0 ? 1 + random() % 8 : 1;
      const uint64_t sequence = random() % 10 == 0 ? 1 + step / 2 : step;
      write_extent(volume_number, {{begin, begin + block_count}, {sequence / 400, sequence}, is_zero});
    }
  }

  void load_fixture() {
    run_workload();
    std::ifstream file(get_fixture_path(), std::ios::binary);
    const std::string compressed(std::istreambuf_iterator<char>(file), {});
    Buffer contents = Buffer::allocate(kMaxFixtureBytes);
    const int byte_count = LZ4_decompress_safe(compressed.data(), reinterpret_cast<char*>(contents.data()),
                                               compressed.size(), kMaxFixtureBytes);
    ASSERT_GT(byte_count, 0);
    simulation::DiskImage image;
    for (const StoredBlock& block :
         std::span(reinterpret_cast<const StoredBlock*>(contents.data()), byte_count / sizeof(StoredBlock))) {
      image.write_bytes(to_byte_count(block.address), block.contents);
    }
    device.restore_image(image);
    ASSERT_EQ(get_superblock().format_version, GetParam());
  }

  void save_fixture() {
    const simulation::DiskImage image = device.get_image();
    std::string contents;
    for (const uint64_t address : image.list_nonzero_blocks()) {
      StoredBlock block{address};
      image.read_bytes(to_byte_count(address), block.contents);
      contents += to_text(get_object_bytes(block));
    }
    std::string compressed(contents.size(), 0);
    compressed.resize(
        LZ4_compress_HC(contents.data(), compressed.data(), contents.size(), contents.size(), LZ4HC_CLEVEL_MAX));
    ASSERT_TRUE(std::ofstream(get_fixture_path(), std::ios::binary) << compressed << std::flush);
  }

  void expect_contents() {
    const auto metadata = store->list_metadata("");
    EXPECT_TRUE(std::map(metadata.begin(), metadata.end()) == metadata_);
    uint64_t data_block_count = 0;
    for (uint32_t volume_number = 0; volume_number < kVolumeCount; ++volume_number) {
      EXPECT_EQ(store->get_watermark(get_object_id(volume_number)), watermarks_[volume_number]);
      for (uint64_t index = 0; index < kObjectBlocks; ++index) {
        const BlockRange blocks{index, index + 1};
        const auto [version, has_data] = blocks_[volume_number][index];
        const Result<BlockData> actual = simulation.run_task(store->read_blocks(get_object_id(volume_number), blocks));
        ASSERT_OK(actual);
        ASSERT_EQ(actual->extents, ExtentList(version == Version{} ? 0 : 1, {blocks, version, !has_data}));
        ASSERT_TRUE(to_text(actual->data) == to_text(has_data ? make_sparse_data(blocks, version) : Buffer()));
        data_block_count += has_data ? 1 : 0;
      }
    }
    EXPECT_EQ(store->get_used_bytes(), to_byte_count(data_block_count));
  }

  Superblock get_superblock() { return *simulation.run_task(read_superblock(device)).value(); }

 private:
  struct BlockState {
    Version version;
    bool has_data = false;
  };

  void write_extent(uint32_t volume_number, const Extent& extent) {
    const Version watermark{extent.version.epoch, extent.version.sequence - 1};
    for (BlockState& block : std::span(blocks_[volume_number]).subspan(extent.blocks.begin, extent.blocks.size())) {
      if (block.version >= extent.version) continue;
      block = {extent.version, !extent.is_zero};
      watermarks_[volume_number] = std::max(watermarks_[volume_number], watermark);
    }
    if (!store) return;
    const Buffer data = extent.is_zero ? Buffer() : make_sparse_data(extent.blocks, extent.version);
    ASSERT_OK(write(
        {get_object_id(volume_number), extent.blocks, extent.version, data, compute_block_checksums(data), watermark}));
  }

  void discard_blocks(uint32_t volume_number, Version through) {
    std::ranges::replace_if(
        blocks_[volume_number], [&](const BlockState& block) { return block.version <= through; }, BlockState{});
    if (through == kMaxVersion) watermarks_[volume_number] = {};
    if (store) ASSERT_OK(simulation.run_task(store->discard_blocks(get_object_id(volume_number), through)));
  }

  void set_metadata(const std::string& key, const std::string& value) {
    metadata_[key] = value;
    if (store) ASSERT_OK(commit({{key, value}}));
  }

  std::array<std::array<BlockState, kObjectBlocks>, kVolumeCount> blocks_;
  std::array<Version, kVolumeCount> watermarks_;
  std::map<std::string, std::string> metadata_;
};

TEST_P(StoredDiskTest, OpensWhole) {
  ASSERT_NO_FATAL_FAILURE(load_fixture());
  ASSERT_OK(open());
  const uint64_t position = store->get_recovered_position();
  ASSERT_OK(restart());
  EXPECT_EQ(store->get_recovered_position(), position);
  EXPECT_EQ(get_superblock().format_version, kFormatVersion);
  expect_contents();
  // New data must take only free blocks.
  for (uint64_t index = 0; index < kObjectBlocks; ++index) {
    ASSERT_OK(write(make_write({index, index + 1}, {1, 1}, get_object_id(kVolumeCount))));
  }
  ASSERT_OK(simulation.run_task(store->discard_blocks(get_object_id(kVolumeCount), kMaxVersion)));
  ASSERT_OK(restart());
  expect_contents();
}

// Run with --gtest_also_run_disabled_tests for a new format version.
TEST_P(StoredDiskTest, DISABLED_CreatesTheFixture) {
  if (std::filesystem::exists(get_fixture_path())) GTEST_SKIP() << "the fixture of a format version never changes";
  Superblock superblock{.format_version = GetParam(), .device_bytes = device.get_size_bytes()};
  ASSERT_OK(simulation.run_task(write_superblock(device, superblock)));
  ASSERT_OK(open({.memory_limit_bytes = 16 * kKiB}));
  run_workload();
  crash();
  const CheckpointLocation checkpoint = get_superblock().checkpoint;
  ASSERT_LT(checkpoint.start_position, checkpoint.end_position);
  save_fixture();
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, StoredDiskTest, testing::Range(kMinFormatVersion, kFormatVersion + 1));

}  // namespace
}  // namespace fedpool::store
