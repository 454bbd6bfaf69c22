#include "replication/control_block.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "replication/epoch.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::replication {
namespace {

using absl::StatusCode;
using simulation::has_error;

TEST(SlotAddresses, AreDisjointAndBelowTheControlBlock) {
  EXPECT_EQ(count_slots(choose_slot_blocks(1)), 291);
  EXPECT_EQ(count_slots(0), 0);
  Random random(1);
  for (int round = 0; round < 10'000; ++round) {
    const uint64_t part_blocks = 1 + random.draw_below(kAllBlocks.end >> random.draw_below(12));
    const uint64_t slot_blocks = choose_slot_blocks(part_blocks);
    const uint32_t slot_count = count_slots(slot_blocks);
    ASSERT_GE(slot_blocks, part_blocks);
    ASSERT_EQ(find_slot_address(slot_blocks, kControlBlockIndex), std::nullopt);
    ASSERT_GT((slot_count + 2) * slot_blocks, kControlBlockIndex);
    if (slot_count == 0) continue;
    ASSERT_LE(get_slot_blocks(slot_blocks, slot_count, {0, slot_blocks}).end, kControlBlockIndex);
    const SlotAddress address{static_cast<uint32_t>(1 + random.draw_below(slot_count)), random.draw_below(slot_blocks)};
    const BlockRange blocks = get_slot_blocks(slot_blocks, address.slot, {address.live_index, slot_blocks});
    ASSERT_EQ(find_slot_address(slot_blocks, blocks.begin), address);
    ASSERT_EQ(find_slot_address(slot_blocks, blocks.end - 1), (SlotAddress{address.slot, slot_blocks - 1}));
    ASSERT_EQ(find_slot_address(slot_blocks, address.live_index), (SlotAddress{0, address.live_index}));
  }
}

TEST(ControlBlock, RefusesOutdatedAndInconsistentCuts) {
  ControlBlock block;
  ASSERT_OK(block.add_cut(5, {2, 10}, kMinSlotBlocks, {5}));
  const ControlBlock original = block;
  EXPECT_FALSE(block.apply_catalog(5, {}));
  EXPECT_FALSE(block.remove_cut(5));
  EXPECT_THAT(block.add_cut(5, {3, 1}, kMinSlotBlocks, {}), has_error(StatusCode::kAborted, "applied revision=5"));
  EXPECT_THAT(block.add_cut(6, {2, 9}, kMinSlotBlocks, {}), has_error(StatusCode::kAborted, "is below"));
  EXPECT_THAT(block.add_cut(6, {3, 1}, 2 * kMinSlotBlocks, {}), has_error(StatusCode::kFailedPrecondition));
  EXPECT_EQ(block, original);
}

// Adds cuts until one is refused.
ControlBlock fill_block(uint64_t revision_step, uint64_t epoch_step, uint64_t sequence) {
  ControlBlock block;
  ControlBlock::SnapshotIds snapshot_ids;
  for (uint64_t number = 1;; ++number) {
    const Status status =
        block.add_cut(number * revision_step, {number * epoch_step, sequence}, kMinSlotBlocks, snapshot_ids);
    if (!status.ok()) {
      EXPECT_THAT(status, has_error(StatusCode::kResourceExhausted));
      return block;
    }
    snapshot_ids.insert(number * revision_step);
  }
}

TEST(ControlBlock, HoldsEverySlotOfDailySnapshotsWithAConfigChangeEach) {
  EXPECT_EQ(fill_block(1'000'000, get_base_epoch(1), 200'000'000).get_cuts().size(), 291);
}

TEST(ControlBlock, ThatIsFullAcceptsEveryOtherChange) {
  const ControlBlock full = fill_block(uint64_t{1} << 32, get_base_epoch(1024), kMaxSequence);
  EXPECT_EQ(full.get_cuts().size(), 205);
  ControlBlock::SnapshotIds snapshot_ids;
  for (const Cut& cut : full.get_cuts()) snapshot_ids.insert(cut.snapshot_id);
  for (const Cut& cut : full.get_cuts()) {
    ControlBlock block = full;
    ASSERT_TRUE(block.apply_catalog(UINT64_MAX, snapshot_ids) && block.hide_cut(cut.snapshot_id));
    ASSERT_EQ(ControlBlock::decode(block.encode()).value(), block);
    ASSERT_TRUE(block.remove_cut(cut.snapshot_id));
    ASSERT_EQ(ControlBlock::decode(block.encode()).value(), block);
  }
}

TEST(ControlBlock, HasAStableEncoding) {
  EXPECT_EQ(ControlBlock::decode(std::vector<uint8_t>(kBlockBytes)).value(), ControlBlock());
  ControlBlock block;
  ASSERT_OK(block.add_cut(5, {2, 10}, kMinSlotBlocks, {}));
  ASSERT_OK(block.add_cut(7, {2, 13}, kMinSlotBlocks, {}));
  std::vector<uint8_t> expected{1, 7, 0, 0, 0, 0, 0, 0, 0, 0x80, 0x80, 0x80, 7, 2, 5, 2, 10, 6, 2, 0, 3, 8};
  expected.resize(kBlockBytes);
  EXPECT_EQ(block.encode(), expected);
}

TEST(ControlBlock, DecodesOnlyWhatItEncodes) {
  Random random(1);
  const std::vector<uint8_t> original = fill_block(3, 1, 100).encode();
  EXPECT_THAT(ControlBlock::decode(ByteSpan(original).first(100)), has_error(StatusCode::kDataLoss));
  int refused_count = 0;
  for (int round = 0; round < 5000; ++round) {
    std::vector<uint8_t> bytes = original;
    const size_t begin = random.draw_below(round % 2 == 0 ? 32 : 2000);
    std::generate_n(&bytes[begin], 1 + random.draw_below(12), [&] { return round % 3 == 0 ? 0xff : random(); });
    const Result<ControlBlock> block = ControlBlock::decode(bytes);
    refused_count += block.ok() ? 0 : 1;
    ASSERT_TRUE(!block.ok() || block->encode() == bytes);
  }
  EXPECT_GT(refused_count, 4000);
}

// One shard that uses the control block as the data path must, with the expected contents of each snapshot.
class ShardModel {
 public:
  static constexpr uint64_t kBlockCount = 4;
  static constexpr uint64_t kSlotBlocks = kControlBlockIndex / 7;

  explicit ShardModel(uint64_t seed) : random_(seed) {}

  void run_random_step() {
    const uint64_t old_revision = control_.get_revision();
    if (random_.draw_bool(0.1)) version_ = {version_.epoch + 1 + random_.draw_below(get_base_epoch(2)), 0};
    ++version_.sequence;
    switch (random_.draw_below(8)) {
      case 0:
        catalogs_[++revision_] = get_snapshot_ids(), add_cut(revision_);
        break;
      case 1:
        delete_snapshot();
        break;
      case 2:
        replay_catalog();
        break;
      case 3:
      case 4:
        clear_entry();
        break;
      default:
        write_block(random_.draw_below(kBlockCount));
    }
    ASSERT_GE(control_.get_revision(), old_revision);
    ASSERT_EQ(ControlBlock::decode(control_.encode()).value(), control_);
    for (const auto& [snapshot_id, image] : images_) {
      for (uint64_t index = 0; index < kBlockCount; ++index) ASSERT_EQ(read_block(snapshot_id, index), image[index]);
    }
  }

  [[nodiscard]] size_t get_cut_count() const { return cut_count_; }

 private:
  using Image = std::array<Version, kBlockCount>;  // A block's contents are its version.

  static uint64_t get_address(const Cut& cut, uint64_t index) {
    return get_slot_blocks(kSlotBlocks, cut.slot, {index, index + 1}).begin;
  }

  [[nodiscard]] ControlBlock::SnapshotIds get_snapshot_ids() const {
    ControlBlock::SnapshotIds snapshot_ids;
    for (const auto& [snapshot_id, image] : images_) snapshot_ids.insert(snapshot_id);
    return snapshot_ids;
  }

  [[nodiscard]] std::optional<Version> find_entry(std::span<const Cut> cuts, uint64_t index) const {
    for (const Cut& cut : cuts) {
      if (const auto entry = entries_.find(get_address(cut, index)); entry != entries_.end()) return entry->second;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Version> read_block(uint64_t snapshot_id, uint64_t index) const {
    const std::span<const Cut> cuts = control_.list_read_cuts(snapshot_id);
    if (cuts.empty()) return std::nullopt;
    return live_[index] < cuts.front().version ? live_[index] : find_entry(cuts, index);
  }

  void write_block(uint64_t index) {
    const std::span<const Cut> cuts = control_.list_write_cuts();
    if (!cuts.empty() && !find_entry(cuts, index)) entries_[get_address(cuts.front(), index)] = live_[index];
    live_[index] = version_;
  }

  void add_cut(uint64_t snapshot_id) {
    const size_t listed_count = control_.get_cuts().size();
    const Status status = control_.add_cut(snapshot_id, version_, kSlotBlocks, catalogs_.at(snapshot_id));
    ASSERT_EQ(status.ok(), listed_count < count_slots(kSlotBlocks));
    if (!status.ok()) return;
    catalogs_.at(snapshot_id).insert(snapshot_id);
    images_[snapshot_id] = live_;
    ++cut_count_;
  }

  void delete_snapshot() {
    if (images_.size() < 3) return;
    const auto entry =
        images_.extract(std::next(images_.begin(), static_cast<int>(random_.draw_below(images_.size()))));
    catalogs_[++revision_] = get_snapshot_ids();
    if (random_.draw_bool(0.5)) return;
    ASSERT_TRUE(random_.draw_bool(0.5) ? control_.hide_cut(entry.key())
                                       : control_.apply_catalog(revision_, get_snapshot_ids()));
    ASSERT_TRUE(control_.list_read_cuts(entry.key()).empty());
  }

  void replay_catalog() {
    const uint64_t revision = revision_ - random_.draw_below(std::min<uint64_t>(revision_ + 1, 5));
    control_.apply_catalog(revision, catalogs_[revision]);
  }

  // Moves one entry of a deleted snapshot to its predecessor, or removes the cut if it has none.
  void clear_entry() {
    const std::span<const Cut> cuts = control_.get_cuts();
    if (cuts.empty()) return;
    const size_t position = random_.draw_below(cuts.size());
    const Cut cut = cuts[position];
    if (cut.state == CutState::kVisible) return;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      const auto entry = entries_.extract(get_address(cut, index));
      if (entry.empty()) continue;
      if (cut.state == CutState::kHidden) entries_.try_emplace(get_address(cuts[position - 1], index), entry.mapped());
      return;
    }
    ASSERT_TRUE(control_.remove_cut(cut.snapshot_id));
  }

  Random random_;
  ControlBlock control_;
  Version version_;
  uint64_t revision_ = 0;
  size_t cut_count_ = 0;
  Image live_{};
  std::map<uint64_t, Version> entries_;                     // By address.
  std::map<uint64_t, Image> images_;                        // By snapshot_id.
  std::map<uint64_t, ControlBlock::SnapshotIds> catalogs_;  // By revision.
};

TEST(ControlBlock, KeepsEverySnapshotWhileSlotsAreMergedAndReused) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    ShardModel shard(seed);
    for (int step = 0; step < 1000; ++step) ASSERT_NO_FATAL_FAILURE(shard.run_random_step()) << "seed=" << seed;
    EXPECT_GT(shard.get_cut_count(), 2 * count_slots(ShardModel::kSlotBlocks));
  }
}

}  // namespace
}  // namespace fedpool::replication
