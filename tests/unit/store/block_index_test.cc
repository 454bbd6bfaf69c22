#include "store/index/block_index.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "store/index/flush_builder.h"

namespace fedpool::store {
namespace {

constexpr ObjectId kObject{GrantId{1}, VolumeId{1}};
constexpr BlockRun kPageRegion{1, 1000};
constexpr BlockRun kDataRegion{2000, 1 << 28};

struct Block {
  Version version;
  BlockAddress address = kNoAddress;
  uint32_t checksum = 0;

  bool operator==(const Block&) const = default;
};

// Applies random writes, discards and flushes to an index and to an array of blocks.
class IndexTester {
 public:
  explicit IndexTester(uint64_t epoch_count) : epoch_count_(epoch_count), random_(epoch_count) {}

  void run() {
    for (uint64_t step = 1; step <= 100000; ++step) {
      const BlockRange blocks = draw_range(random_.draw_bool(0.003) ? 600 : 3);
      const Version version{random_.draw_below(epoch_count_) + step / 1000 * epoch_count_, step << 20};
      random_.draw_bool(0.1) ? discard_blocks(blocks, version) : write_blocks(blocks, version);
      if (step % 300 == 0) flush_leaf();
      if (step % 200 != 0) continue;
      ASSERT_NO_FATAL_FAILURE(check_range(draw_range(model_.size()), random_.draw_bool(0.5) ? Version{} : version));
    }
    discard_blocks({0, model_.size()}, kMaxVersion);
    EXPECT_TRUE(get_leaves().get_summary().empty());
    EXPECT_EQ(get_leaves().get_summary().version_bound, Version{});
    EXPECT_FALSE(index_.take_block_conflict());
  }

 private:
  [[nodiscard]] const LeafDirectory& get_leaves() const { return index_.get_object(kObject).leaves; }

  BlockRange draw_range(uint64_t max_blocks) {
    const uint64_t begin = random_.draw_below(model_.size());
    return {begin, std::min(model_.size(), begin + 1 + random_.draw_below(max_blocks))};
  }

  void write_blocks(BlockRange blocks, Version version) {
    WriteRecord record{kObject, blocks, version};
    record.previous = remove_checksums(index_.list_extents({kObject, blocks}));
    const bool has_data = blocks.size() <= kMaxTransferBlocks && random_.draw_bool(0.8);
    if (has_data) record.runs = {{next_address_, static_cast<uint32_t>(blocks.size())}};
    for (Block& block : std::span(model_).subspan(blocks.begin, blocks.size())) {
      const Block written =
          has_data ? Block{version, next_address_++, record.checksums.emplace_back(random_())} : Block{version};
      if (block.version < version) block = written;
    }
    ASSERT_TRUE(index_.apply_record(record, freed_runs_));
  }

  void discard_blocks(BlockRange blocks, Version through) {
    const DiscardRecord record{kObject, blocks, through, remove_checksums(index_.list_extents({kObject, blocks}))};
    ASSERT_TRUE(index_.apply_record(record, freed_runs_));
    for (Block& block : std::span(model_).subspan(blocks.begin, blocks.size())) {
      if (block.version <= through) block = {};
    }
  }

  void flush_leaf() {
    const BlockRange leaf_blocks = get_leaves().find_leaf(draw_range(1).begin).blocks;
    FlushRecord record{kObject, plan_flush(get_leaves(), leaf_blocks, [](BlockRange) { return true; })};
    std::vector<DeviceWrite> writes;
    ASSERT_TRUE(build_pages(index_.list_extents({kObject, record.blocks}), page_space_, record, writes));
    for (FlushRecord::Page& page : record.pages) {
      page.contents = ExtentPage::decode(page.contents.value().get_bytes(), kDataRegion);
      ASSERT_TRUE(page.contents);
    }
    freed_runs_.clear();
    ASSERT_TRUE(index_.apply_record(record, freed_runs_));
    for (const BlockRun run : freed_runs_) page_space_.mark_free(run);
  }

  void check_range(BlockRange range, Version after) {
    std::vector<Block> expected(model_.size());
    ExtentSummary summary;
    for (uint64_t index = range.begin; index < range.end; ++index) {
      if (model_[index].version > after) expected[index] = model_[index];
      summary += ExtentSummary::from_extent({{index, index + 1}, model_[index].version, model_[index].address});
    }
    std::vector<Block> actual(model_.size());
    const auto store_blocks = [&](const StoredExtent& extent) {
      for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
        actual.at(index) = {extent.version, extent.clip_to({index, index + 1}).address,
                            extent.has_data() ? extent.get_checksum(index) : 0};
      }
      return true;
    };
    get_leaves().visit_leaves_above(range, after, [&](LeafView view) {
      return view.leaf->visit_extents(view.blocks.intersect(range), after, store_blocks);
    });
    ASSERT_TRUE(actual == expected);
    ASSERT_EQ(get_leaves().compute_summary(range).digest, summary.digest);
    ASSERT_EQ(get_leaves().compute_summary(range).data_block_count, summary.data_block_count);
  }

  const uint64_t epoch_count_;
  Random random_;
  BlockIndex index_{kDataRegion.get_end(), kGiB};
  FreeSpaceMap page_space_{kPageRegion};
  std::vector<Block> model_{8000};
  BlockAddress next_address_ = kDataRegion.address;
  std::vector<BlockRun> freed_runs_;
};

TEST(BlockIndexTest, MatchesBlockByBlockModel) {
  for (const uint64_t epoch_count : {1, 20, 1000000}) IndexTester(epoch_count).run();
}

TEST(BlockIndexTest, DigestDependsOnWhichBlockHasWhichVersion) {
  const auto compute_digest = [](Version first, Version second) {
    return ExtentSummary::from_extent({{0, 1}, first}).digest + ExtentSummary::from_extent({{1, 2}, second}).digest;
  };
  EXPECT_NE(compute_digest({1, 1}, {1, 2}), compute_digest({1, 2}, {1, 1}));
  EXPECT_NE(compute_digest({1, 1}, {1, 2}), compute_digest({1, 1}, {2, 1}));
}

}  // namespace
}  // namespace fedpool::store
