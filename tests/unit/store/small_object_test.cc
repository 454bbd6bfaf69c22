#include "base/test_hooks.h"
#include "runtime/parallel.h"
#include "store/format/checkpoint.h"
#include "store/format/record_fields.h"
#include "store/index/flush_builder.h"
#include "store/migration.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kDeviceBytes = 64 * kMiB;
// The smallest stripe of a volume.
constexpr uint64_t kMinObjectBlocks = 16;

ObjectId get_object_id(uint64_t index) { return {GrantId{1 + index % 48}, static_cast<VolumeId>(1 + index / 48)}; }

// A full device whose objects have `object_blocks` each, with every block as an extent of its own.
class SmallObjectStore : public StoreHarness {
 public:
  explicit SmallObjectStore(uint64_t object_blocks, uint64_t seed = 1)
      : StoreHarness(kDeviceBytes, seed),
        object_blocks_(object_blocks),
        random_(seed),
        sequences_(geometry_.capacity_blocks / object_blocks * object_blocks) {}
  ~SmallObjectStore() { crash(); }

  void fill_device() {
    simulation.run_task(
        run_in_parallel(process, sequences_.size(), 16, [&](size_t index) { return write_block(index); }));
  }

  void start_overwrites(uint64_t write_count) {
    tasks.spawn(run_in_parallel(process, write_count, 16,
                                [&](size_t) { return write_block(random_.draw_below(sequences_.size())); }));
  }

  void overwrite_blocks(uint64_t write_count) {
    start_overwrites(write_count);
    ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10min));
  }

  void delete_random_object() {
    const uint64_t object_index = random_.draw_below(sequences_.size() / object_blocks_);
    ASSERT_OK(simulation.run_task(store->discard_blocks(get_object_id(object_index), kMaxVersion)));
    std::fill_n(&sequences_[object_index * object_blocks_], object_blocks_, 0);
  }

  // Each block must have its acknowledged write or a later one.
  void expect_contents() {
    for (uint64_t index = 0; index < sequences_.size(); ++index) {
      if (sequences_[index] == 0) continue;
      const auto [object_id, blocks] = locate_block(index);
      const Result<BlockData> actual = simulation.run_task(store->read_blocks(object_id, blocks));
      ASSERT_OK(actual);
      ASSERT_EQ(actual->extents.size(), 1);
      ASSERT_GE(actual->extents[0].version.sequence, sequences_[index]);
      ASSERT_TRUE(to_text(actual->data) == to_text(make_data(object_id, blocks, actual->extents[0].version)));
    }
  }

  void write_disk_of_format_3() {
    simulation::DiskImage image;
    Encoder encoder;
    for (uint64_t first_index = 0; first_index < sequences_.size(); first_index += object_blocks_) {
      const RecordFrame frame(encoder, RecordType::kLegacyExtents);
      put_object_id(locate_block(first_index).object_id, encoder);
      put_version({}, encoder);
      ExtentCodec codec(0);
      for (uint64_t index = first_index; index < first_index + object_blocks_; ++index) {
        const BlockWrite block_write = make_block_write(index);
        const auto address = static_cast<BlockAddress>(geometry_.data.address + index);
        image.write_bytes(to_byte_count(address), block_write.data);
        codec.put_extent({block_write.blocks, block_write.version, address}, encoder);
        encoder.put_fixed(block_write.checksums[0]);
        sequences_[index] = block_write.version.sequence;
      }
    }
    Buffer blocks = Buffer::allocate_zeroed(round_up(encoder.size(), kBlockBytes));
    std::ranges::copy(encoder.get_bytes(), blocks.begin());
    image.write_bytes(to_byte_count(compute_geometry(kDeviceBytes, 3).checkpoints[0].address), blocks);
    const Superblock superblock{.format_version = 3,
                                .device_bytes = kDeviceBytes,
                                .checkpoint = {0, encoder.size(), extend_checkpoint_checksum(0, blocks)}};
    image.write_bytes(0, encode_superblock(superblock));
    device.restore_image(image);
  }

  // As version 0.4.0 left it: the first objects have a page each, and these fill their region.
  void write_disk_with_full_page_region() {
    StoreState state(geometry_, /*memory_limit_bytes=*/0);
    FreeSpaceMap page_space(geometry_.index_pages);
    std::vector<DeviceWrite> writes;
    std::vector<BlockRun> freed_runs;
    for (uint64_t index = 0; page_space.get_free_block_count() > 0; ++index) {
      const BlockWrite block_write = make_block_write(index);
      const auto address = static_cast<BlockAddress>(geometry_.data.address + index);
      writes.push_back({address, block_write.data});
      const WriteRecord record{.object_id = block_write.object_id,
                               .blocks = block_write.blocks,
                               .version = block_write.version,
                               .runs = {{address, 1}},
                               .checksums = block_write.checksums};
      ASSERT_TRUE(state.index.apply_record(record, freed_runs));
      if (record.blocks.end < object_blocks_) continue;
      FlushRecord flush{record.object_id, kAllBlocks};
      ASSERT_TRUE(build_pages(state.index.list_extents({record.object_id, kAllBlocks}), page_space, flush, writes));
      ASSERT_TRUE(state.index.apply_record(flush, freed_runs));
    }
    Superblock superblock{.device_bytes = kDeviceBytes};
    ASSERT_OK(simulation.run_task(write_in_order(device, writes)));
    ASSERT_OK(simulation.run_task(write_initial_checkpoint(device, state, superblock)));
    ASSERT_OK(simulation.run_task(write_superblock(device, superblock)));
  }

 private:
  [[nodiscard]] ObjectRange locate_block(uint64_t index) const {
    return {get_object_id(index / object_blocks_), {index % object_blocks_, index % object_blocks_ + 1}};
  }

  BlockWrite make_block_write(uint64_t index) {
    const auto [object_id, blocks] = locate_block(index);
    return make_write(blocks, {2, ++sequence_}, object_id);
  }

  Task<> write_block(uint64_t index) {
    if (testing::Test::HasFailure()) co_return;
    const BlockWrite block_write = make_block_write(index);
    EXPECT_OK(co_await store->write_blocks(block_write));
    sequences_[index] = block_write.version.sequence;
  }

  const Geometry geometry_ = compute_geometry(kDeviceBytes);
  const uint64_t object_blocks_;
  Random random_;
  uint64_t sequence_ = 0;
  std::vector<uint64_t> sequences_;  // The acknowledged one of each block, or 0.
};

class SmallObjectTest : public testing::TestWithParam<uint64_t>, public SmallObjectStore {
 protected:
  SmallObjectTest() : SmallObjectStore(GetParam()) {}

  void expect_usable_store() {
    overwrite_blocks(20000);
    ASSERT_OK(restart());
    expect_contents();
  }
};

TEST_P(SmallObjectTest, FullDeviceAcceptsOverwrites) {
  ASSERT_OK(open());
  fill_device();
  expect_usable_store();
}

TEST_P(SmallObjectTest, FullDiskOfFormat3Opens) {
  write_disk_of_format_3();
  ASSERT_OK(open());
  expect_contents();
  expect_usable_store();
}

TEST_P(SmallObjectTest, ConversionSurvivesPowerLosses) {
  write_disk_of_format_3();
  for (uint64_t write_count = 1; !store; write_count += 1 + write_count / 4) {
    tasks.spawn([&]() -> Task<> { store = (co_await open_store(process, device, {})).value(); });
    const uint64_t end_count = device.get_counters().write_count + write_count;
    ASSERT_TRUE(simulation.wait_until([&] { return store || device.get_counters().write_count >= end_count; }, 1min));
    if (!store) crash();
  }
  expect_contents();
}

INSTANTIATE_TEST_SUITE_P(ObjectBlocks, SmallObjectTest, testing::Values(kMinObjectBlocks, 45, 100, 180, 350, 520));

TEST(PageCompactionTest, StartsInARegionWithoutAFreeBlock) {
  SmallObjectStore harness(45);
  harness.write_disk_with_full_page_region();
  ASSERT_OK(harness.open());
  harness.fill_device();
  ASSERT_OK(harness.restart());
  harness.expect_contents();
}

// `--gtest_repeat=N` continues with new seeds.
TEST(PageCompactionTest, LosesNothingInCrashes) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  uint64_t& compaction_count = test_hooks::get_coverage_counts().at("store.pages_compacted");
  for (int count = 1; count <= 4 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SmallObjectStore harness(kMinObjectBlocks * count, seed);
    const StoreOptions options{.memory_limit_bytes = seed % 2};
    ASSERT_OK(harness.open(options));
    harness.fill_device();
    for (int round = 0; round < 30 && !HasFailure(); ++round) {
      harness.delete_random_object();
      harness.start_overwrites(100000);
      const uint64_t end_count = compaction_count + 5;
      ASSERT_TRUE(harness.simulation.wait_until([&] { return compaction_count >= end_count; }, 1min));
      harness.simulation.advance_time(harness.simulation.draw_duration(0s, 2ms));
      harness.crash(round % 4 == 0 ? simulation::CrashKind::kKill : simulation::CrashKind::kPowerLoss);
      ASSERT_OK(harness.open(options));
    }
    harness.expect_contents();
  }
}

}  // namespace
}  // namespace fedpool::store
