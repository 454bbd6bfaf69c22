#include <map>

#include "base/test_hooks.h"
#include "unit/store/scrambled_image.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

constexpr Version kOld{2, 1};
constexpr Version kNew{2, 2};
constexpr Version kLink{2, 3};
constexpr uint64_t kSlotBegin = 1'000'000;

BlockWrite make_link(uint64_t begin, Version version, LinkSources sources) {
  BlockWrite link{kObject, {begin, begin}, version};
  for (const VersionedRange& source : sources) link.blocks.end += source.blocks.size();
  link.link_sources = std::move(sources);
  link.is_reversible = true;
  return link;
}

class StoreLinkTest : public testing::Test, protected StoreHarness {
 protected:
  StoreLinkTest() : StoreHarness(32 * kMiB) {}
  ~StoreLinkTest() override { tasks.cancel_all(); }

  void SetUp() override {
    ASSERT_OK(open());
    ASSERT_OK(write(make_write({0, 8}, kOld)));
    BlockWrite overwrite = make_write({0, 4}, kNew);
    overwrite.is_reversible = true;
    ASSERT_OK(write(std::move(overwrite)));
  }

  void start_write(BlockWrite block_write, std::optional<Status>& status) {
    tasks.spawn([this, block_write, &status]() -> Task<> { status = co_await store->write_blocks(block_write); });
  }

  void expect_linked_data(uint64_t begin, VersionedRange source) {
    const Result<BlockData> result = read({begin, begin + source.blocks.size()});
    ASSERT_OK(result);
    EXPECT_TRUE(to_text(result->data) == to_text(make_data(kObject, source.blocks, source.version)));
  }
};

TEST_F(StoreLinkTest, KeepsRetainedAndPresentDataAfterTheSourcesAreGone) {
  ASSERT_OK(write(make_link(kSlotBegin, kLink, {{kOld, {0, 8}}, {kNew, {2, 4}}})));
  EXPECT_EQ(store->get_used_bytes(), 18 * kBlockBytes);
  ASSERT_OK(write(make_zero_write({0, 8}, {3, 1})));
  store->release_versions(kObject, {});
  ASSERT_OK(fill_blocks(store->get_capacity_bytes() / kBlockBytes - 10, {4, 1}));
  ASSERT_OK(restart());
  expect_linked_data(kSlotBegin, {kOld, {0, 8}});
  expect_linked_data(kSlotBegin + 8, {kNew, {2, 4}});
}

TEST_F(StoreLinkTest, FailsWithoutChangeUnlessEverySourceHasDataOfItsVersion) {
  ASSERT_OK(write(make_zero_write({8, 9}, kOld)));
  for (const VersionedRange source : {VersionedRange{kNew, {0, 5}}, {kOld, {7, 9}}, {kOld, {9, 10}}, {kLink, {0, 1}}}) {
    EXPECT_TRUE(absl::IsNotFound(write(make_link(kSlotBegin, kLink, {{kOld, {0, 1}}, source}))));
  }
  BlockWrite short_link = make_link(kSlotBegin, kLink, {{kOld, {0, 2}}});
  --short_link.blocks.end;
  EXPECT_TRUE(absl::IsInvalidArgument(write(short_link)));
  EXPECT_TRUE(list_extents(kObject, {kSlotBegin, kAllBlocks.end}).empty());
}

TEST_F(StoreLinkTest, FailsIfAnEarlierChangeOfItsCommitReleasesTheSource) {
  BlockWrite releasing_write = make_write({100, 101}, {2, 4});
  releasing_write.watermark = kNew;
  std::optional<Status> write_status;
  start_write(releasing_write, write_status);
  EXPECT_TRUE(absl::IsNotFound(write(make_link(kSlotBegin, kLink, {{kOld, {0, 4}}}))));
}

TEST_F(StoreLinkTest, DeferrableLinkJoinsTheNextCommitOrTheConfirmation) {
  std::optional<Status> status;
  uint64_t sequence = 10;
  const auto count_device_writes = [&](const std::function<void()>& trigger_commit) {
    const uint64_t write_count = device.get_counters().write_count;
    BlockWrite link = make_link(kSlotBegin, {2, ++sequence}, {{kOld, {0, 4}}});
    link.is_deferrable = true;
    status.reset();
    start_write(link, status);
    simulation.advance_time(100ms);
    EXPECT_FALSE(status);
    trigger_commit();
    EXPECT_TRUE(simulation.wait_until([&] { return status == absl::OkStatus(); }, 5ms));
    return device.get_counters().write_count - write_count;
  };
  EXPECT_EQ(count_device_writes([&] { EXPECT_OK(commit({{"key", "value"}})); }), 1);
  EXPECT_EQ(count_device_writes([&] { store->expedite_writes(); }), 1);
  EXPECT_EQ(count_device_writes([&] { simulation.advance_time(150ms); }), 1);
}

TEST_F(StoreLinkTest, CorruptSourceDoesNotPassForATornWrite) {
  std::optional<Status> status;
  start_write(make_link(kSlotBegin, kLink, {{kOld, {0, 1}}}), status);
  ASSERT_OK(commit({{"key", "value"}}));
  crash();
  const Buffer source = make_data(kObject, {0, 1}, kOld);
  Buffer block = Buffer::allocate(kBlockBytes);
  simulation::DiskImage image = toggle_scrambling(device.get_image());
  for (const uint64_t address : image.list_nonzero_blocks()) {
    image.read_bytes(address * kBlockBytes, {block.data(), block.size()});
    if (to_text(block) == to_text(source)) image.write_bytes(address * kBlockBytes, Buffer::allocate_zeroed(512));
  }
  device.restore_image(toggle_scrambling(image));
  ASSERT_OK(open());
  EXPECT_EQ(store->get_metadata("key"), "value");
  EXPECT_TRUE(absl::IsDataLoss(read({kSlotBegin, kSlotBegin + 1}).status()));
}

// Links between random addresses race with overwrites, trims, releases, write-backs, checkpoints and crashes.
class StoreLinkCrashTest : public testing::TestWithParam<uint64_t>, protected StoreHarness {
 protected:
  struct Origin {
    uint64_t block_index;
    Version version;
  };

  StoreLinkCrashTest() : StoreHarness(GetParam() % 2 == 0 ? 8 * kMiB : 24 * kMiB, GetParam()) {
    if (GetParam() % 4 == 1) add_log_device(kMinLogDeviceBytes);
  }
  ~StoreLinkCrashTest() override { tasks.cancel_all(); }

  void open_store() { ASSERT_OK(open({.memory_limit_bytes = GetParam() % 3 == 0 ? 1U : 0U})); }
  uint64_t draw_below(uint64_t limit) { return simulation.get_random().draw_below(limit); }

  BlockRange draw_blocks(uint64_t block_count) {
    const uint64_t begin = draw_below(draw_below(3) == 0 ? 32 : stored_versions.size() - block_count);
    return {begin, begin + block_count};
  }

  Origin get_origin(uint64_t block_index, Version version) const {
    const auto origin = origins_.find({version, block_index});
    return origin == origins_.end() ? Origin{block_index, version} : origin->second;
  }

  Task<> run_write(BlockWrite block_write) {
    block_write.is_reversible = draw_below(8) != 0;
    block_write.watermark = {3, sequence_ - draw_below(draw_below(10) == 0 ? 2 : 60)};
    const Status status = co_await store->write_blocks(block_write);
    const bool is_link = !block_write.link_sources.empty();
    if (absl::IsResourceExhausted(status) || (is_link && absl::IsNotFound(status))) co_return;
    EXPECT_OK(status);
    link_count += is_link ? 1 : 0;
    for (uint64_t index = block_write.blocks.begin; index < block_write.blocks.end; ++index) {
      stored_versions[index] = std::max(stored_versions[index], block_write.version);
    }
  }

  // Links what a write replaces, before, during or after its commit.
  Task<> run_write_and_link() {
    const bool is_trim = draw_below(20) == 0;
    const BlockRange blocks = draw_blocks(1 + draw_below(draw_below(50) == 0 ? kMaxTransferBlocks : 4));
    BlockWrite link{kObject, draw_blocks(blocks.size()), {3, ++sequence_}};
    for (uint64_t index = blocks.begin; index < blocks.end; ++index) {
      const Version version = stored_versions[index];
      if (link.link_sources.empty() || link.link_sources.back().version != version) {
        link.link_sources.push_back({version, {index, index}});
      }
      ++link.link_sources.back().blocks.end;
      origins_[{link.version, link.blocks.begin + index - blocks.begin}] = get_origin(index, version);
    }
    link.is_deferrable = draw_below(2) == 0;
    const Version version{3, ++sequence_};
    if (draw_below(4) != 0)
      tasks.spawn(run_write(is_trim ? make_zero_write(blocks, version) : make_write(blocks, version)));
    do {
      co_await sleep_for(process, simulation.draw_duration(0s, 2ms));
      co_await run_write(link);
    } while (draw_below(8) == 0);
  }

  void check_blocks() {
    const uint64_t first_skipped = sequence_ - draw_below(60);
    const WriteFilter filter = [=](Version version, uint64_t /*block_index*/) {
      return version.sequence >= first_skipped ? WriteVisibility::kSkipped : WriteVisibility::kVisible;
    };
    for (uint64_t begin = 0; begin < stored_versions.size(); begin += 64) {
      const BlockRange blocks{begin, std::min(begin + 64, stored_versions.size())};
      const Result<BlockData> present = read(blocks);
      ASSERT_NO_FATAL_FAILURE(check_data(present, begin));
      ASSERT_NO_FATAL_FAILURE(
          check_data(simulation.run_task(store->read_prior_blocks(kObject, blocks, filter)), begin));
      for (const Extent& extent : present->extents) {
        for (uint64_t index = extent.blocks.begin; index < extent.blocks.end; ++index) {
          ASSERT_GE(extent.version, std::exchange(stored_versions[index], extent.version));
        }
      }
    }
  }

  void check_data(const Result<BlockData>& result, uint64_t begin) {
    ASSERT_OK(result);
    for (const Extent& extent : result->extents) {
      for (uint64_t index = extent.blocks.begin; index < extent.blocks.end && !extent.is_zero; ++index) {
        const auto [block_index, version] = get_origin(index, extent.version);
        ASSERT_TRUE(to_text(result->data).substr((index - begin) * kBlockBytes, kBlockBytes) ==
                    to_text(make_data(kObject, {block_index, block_index + 1}, version)));
      }
    }
  }

  std::vector<Version> stored_versions;  // By block index.
  uint64_t link_count = 0;

 private:
  uint64_t sequence_ = 100;
  std::map<std::pair<Version, uint64_t>, Origin> origins_;  // Of the data of each linked block.
};
INSTANTIATE_TEST_SUITE_P(Seeds, StoreLinkCrashTest, testing::Range<uint64_t>(1, 31));

TEST_P(StoreLinkCrashTest, KeepsTheDataOfEveryReferenceAndLeaksNoBlock) {
  uint64_t& delay_count = test_hooks::get_coverage_counts().at("store.link_delayed") = 0;
  open_store();
  const uint64_t capacity_blocks = store->get_capacity_bytes() / kBlockBytes;
  stored_versions.assign(capacity_blocks * std::array{30, 60, 80, 90, 97}.at(GetParam() % 5) / 100, {3, 2});
  ASSERT_OK(fill_blocks(stored_versions.size(), {3, 2}));
  for (int round = 0; round < 8; ++round) {
    for (uint64_t count = draw_below(1000); count > 0; --count) {
      tasks.spawn(run_write_and_link());
      if (draw_below(100) == 0) store->release_versions(kObject, {});
      simulation.advance_time(simulation.draw_duration(0s, 1ms));
    }
    if (round % 3 == 0) {
      ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
      simulation.advance_time(simulation.draw_duration(0s, 60s));
      ASSERT_NO_FATAL_FAILURE(check_blocks());
    }
    crash();
    ASSERT_NO_FATAL_FAILURE(open_store());
    ASSERT_NO_FATAL_FAILURE(check_blocks());
  }
  EXPECT_GT(link_count, 100);
  EXPECT_GT(delay_count, 0);
  ASSERT_OK(discard(kMaxVersion));
  // Leaked blocks beyond the few spare ones would make this wait without end.
  for (const uint64_t epoch : {4, 5}) ASSERT_OK(fill_blocks(capacity_blocks, {epoch, 2}));
  EXPECT_EQ(store->get_usage(kObject.grant_id), GrantUsage{capacity_blocks * kBlockBytes});
}

}  // namespace
}  // namespace fedpool::store
