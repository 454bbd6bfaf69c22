#include "base/test_hooks.h"
#include "store/format/checkpoint.h"
#include "store/format/record_fields.h"
#include "store/format/superblock.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

// A disk of format version 3 whose data, index and metadata are all full, with its checkpoint in the region GetParam().
class MigrationTest : public testing::TestWithParam<uint64_t>, public StoreHarness {
 protected:
  MigrationTest() : StoreHarness(32 * kMiB) {
    Encoder encoder;
    encode_extents(encoder);
    encode_record(MetadataRecord{{{"key", value_}}}, encoder);
    Buffer blocks = Buffer::allocate_zeroed(round_up(encoder.size(), kBlockBytes));
    std::ranges::copy(encoder.get_bytes(), blocks.begin());
    image_.write_bytes(to_byte_count(geometry_.checkpoints[GetParam()].address), blocks);
    const Superblock superblock{.format_version = 3,
                                .device_bytes = device.get_size_bytes(),
                                .checkpoint = {GetParam(), encoder.size(), extend_checkpoint_checksum(0, blocks)}};
    for (const uint64_t address : {0, 1}) image_.write_bytes(to_byte_count(address), encode_superblock(superblock));
  }

  // Returns the first failure of a start after a power loss at any write of the conversion.
  Status interrupt_each_write() {
    for (uint64_t write_count = 1;; ++write_count) {
      crash();
      device.restore_image(image_);
      device.get_counters() = {};
      tasks.spawn([&]() -> Task<> { EXPECT_OK((co_await open_store(process, device, {})).status()); });
      EXPECT_TRUE(simulation.wait_until(
          [&] { return tasks.is_empty() || device.get_counters().write_count == write_count; }, 10s));
      const bool is_finished = tasks.is_empty();
      FEDPOOL_RETURN_IF_ERROR(restart());
      EXPECT_TRUE(list_extents() == extents_);
      EXPECT_TRUE(store->get_metadata("key") == value_);
      EXPECT_EQ(store->get_used_bytes(), store->get_capacity_bytes());
      if (is_finished) return absl::OkStatus();
    }
  }

 private:
  // Each block is an extent of its own, of one of many epochs, with gaps and zeros in between.
  void encode_extents(Encoder& encoder) {
    std::optional<RecordFrame> frame;
    ExtentCodec codec(0);
    Random random(1);
    const uint32_t checksum = compute_crc32c(Buffer::allocate_zeroed(kBlockBytes));
    BlockRun unused{geometry_.data.address, geometry_.capacity_blocks};
    for (uint64_t index = 0; unused.block_count > 0; index += 1 + random.draw_below(2)) {
      if (extents_.size() % 300 == 0) {
        frame.emplace(encoder, RecordType::kLegacyExtents);
        put_object_id(kObject, encoder);
        put_version({}, encoder);
        codec = ExtentCodec(0);
      }
      const bool is_zero = index > 0 && random.draw_bool(0.14);
      const Version version{1 + random.draw_below(250), random.draw_below(uint64_t{1} << 32)};
      extents_.push_back({{index, index + 1}, version, is_zero});
      codec.put_extent({{index, index + 1}, version, is_zero ? kNoAddress : unused.remove_prefix(1).address}, encoder);
      if (!is_zero) encoder.put_fixed(checksum);
    }
  }

  const Geometry geometry_ = compute_geometry(device.get_size_bytes(), 3);
  const std::string value_ = std::string(geometry_.metadata_capacity_bytes - 100, 'v');
  simulation::DiskImage image_;
  ExtentList extents_;
};

TEST_P(MigrationTest, FullDiskSurvivesAPowerLossAtAnyWrite) {
  ASSERT_OK(interrupt_each_write());
  ASSERT_OK(write(make_write({0, 1}, {100, 1})));
  for (const Extent& extent : list_extents()) ASSERT_OK(read(extent.blocks));
}

TEST_P(MigrationTest, DetectsAnOverwrittenCheckpoint) {
  bool& is_enabled = test_hooks::get_planted_bugs().at("migration.overwrite_checkpoint");
  is_enabled = true;
  EXPECT_THAT(interrupt_each_write(), simulation::has_error(absl::StatusCode::kDataLoss, "checkpoint"));
  is_enabled = false;
}

INSTANTIATE_TEST_SUITE_P(CheckpointRegions, MigrationTest, testing::Values(0, 1));

}  // namespace
}  // namespace fedpool::store
