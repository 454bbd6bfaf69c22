#include "store/format/journal_page.h"
#include "store/index/block_index.h"
#include "store/migration.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kTopAddress = kMaxDeviceBytes / kBlockBytes - 1;
constexpr std::array<BlockAddress, 5> kAddresses{kFirstWideAddress - 1, kFirstWideAddress, UINT32_MAX,
                                                 uint64_t{1} << 32, kTopAddress};

TEST(WideAddressTest, RecordsKeepEveryAddressWithinTheirSizeBound) {
  const Geometry geometry = compute_geometry(kMaxDeviceBytes);
  WriteRecord write{kObject, {0, kMaxTransferBlocks}, {UINT64_MAX, kMaxStoredSequence}};
  write.checksums.resize(kMaxTransferBlocks);
  for (uint64_t index = 0; index < kMaxTransferBlocks; ++index) {
    write.runs.push_back({kAddresses[index % kAddresses.size()], 1});
    write.previous.push_back({{index, index + 1}, {index + 1, kMaxStoredSequence}, kTopAddress - index});
  }
  ReclaimRecord reclaim;
  for (const BlockAddress address : kAddresses) reclaim.data_runs.push_back({address, 1});
  const auto encode_and_decode = [&]<typename Record>(const Record& record) {
    Encoder encoder;
    encode_journal_record(record, encoder);
    EXPECT_LE(encoder.size(), get_max_encoded_bytes(record));
    return std::get<Record>(decode_journal_record(encoder.get_bytes().subspan(sizeof(uint32_t)), geometry).value());
  };
  const WriteRecord decoded = encode_and_decode(write);
  EXPECT_EQ(decoded.runs, write.runs);
  EXPECT_TRUE(std::ranges::equal(decoded.previous, write.previous, {}, &StoredExtent::address, &StoredExtent::address));
  EXPECT_EQ(encode_and_decode(reclaim).data_runs, reclaim.data_runs);
}

TEST(WideAddressTest, ExtentTablesAndTailAreasKeepEveryAddress) {
  const uint32_t checksum = 0;
  std::vector<StoredExtent> extents;
  PageHeader header;
  for (uint64_t index = 0; index < kMaxTailAreas; ++index) {
    extents.push_back({{index, index + 1},
                       {1, kMaxStoredSequence},
                       kAddresses[index % kAddresses.size()],
                       get_object_bytes(checksum).data()});
    header.add_area(extents.back().get_run());
  }
  size_t visit_count = 0;
  const auto check_extent = [&](const StoredExtent& extent) {
    ++visit_count;
    EXPECT_EQ(extent.address, extents[extent.blocks.begin].address);
    EXPECT_EQ(extent.version, extents[extent.blocks.begin].version);
    EXPECT_EQ(header.get_area(extent.blocks.begin), extent.get_run());
    return true;
  };
  ExtentBuffer(extents).visit_extents(kAllBlocks, check_extent);
  ExtentPage::decode(ExtentPage::encode(extents).get_bytes(), compute_geometry(kMaxDeviceBytes).data)
      .value()
      .visit_extents(kAllBlocks, {}, check_extent);
  EXPECT_EQ(visit_count, 2 * extents.size());
}

// Short free runs are allocated first, and here all of them lie around address 2^32.
TEST(WideAddressTest, StoreUsesBlocksAbove16TiBAcrossCrashes) {
  constexpr uint64_t kBlockCount = 3000;
  StoreHarness harness(kMaxDeviceBytes);
  {
    StoreState state(compute_geometry(kMaxDeviceBytes), /*memory_limit_bytes=*/0);
    for (uint64_t index = 0; index < 8; ++index) {
      BitmapRecord chunk{(uint64_t{1} << 32) / BitmapRecord::kBlockCount - 1 + index};
      chunk.words.fill(0x0000'0000'0101'0109);
      if (index == 0) std::fill_n(chunk.words.begin(), BitmapRecord::kWordCount - 8, UINT64_MAX);
      ASSERT_TRUE(state.index.load_record(chunk));
    }
    Superblock superblock{.device_bytes = kMaxDeviceBytes};
    ASSERT_OK(harness.simulation.run_task(write_initial_checkpoint(harness.device, state, superblock)));
    ASSERT_OK(harness.simulation.run_task(write_superblock(harness.device, superblock)));
  }
  ASSERT_OK(harness.open());
  for (uint64_t index = 0; index < 5 * kBlockCount; ++index) {
    ASSERT_OK(harness.write(make_write({index % kBlockCount, index % kBlockCount + 1}, {2, index + 1})));
  }
  EXPECT_GT(std::ranges::count_if(harness.device.get_image().list_nonzero_blocks(),
                                  [](uint64_t address) { return address > UINT32_MAX; }),
            kBlockCount / 2);
  ASSERT_OK(harness.restart());
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_TRUE(harness.has_data({index, index + 1}, {2, 4 * kBlockCount + index + 1}));
  }
}

}  // namespace
}  // namespace fedpool::store
