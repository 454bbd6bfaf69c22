#include <absl/strings/match.h>
#include <gtest/gtest-spi.h>
#include <xxhash.h>

#include <deque>
#include <map>
#include <variant>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "unit/store/store_harness.h"

namespace fedpool::store {
namespace {

using simulation::CrashKind;

struct Discard {
  ObjectId object_id;
  Version through;
};
using Change = std::variant<BlockWrite, Discard, std::vector<MetadataChange>>;

struct BlockState {
  Version version;
  bool is_zero = false;

  bool operator==(const BlockState&) const = default;
};

constexpr std::array<ObjectId, 3> kObjects{
    {{GrantId{1}, VolumeId{1}}, {GrantId{1}, VolumeId{2}}, {GrantId{UINT64_MAX}, VolumeId{1}}}};

// Servers of different versions compare digests, so this function never changes.
uint64_t compute_model_digest(const std::vector<BlockState>& blocks, BlockRange range) {
  const auto hash_value = [](const auto& value) { return XXH3_64bits(&value, sizeof(value)); };
  uint64_t digest = 0;
  for (uint64_t index = range.begin; index < range.end; ++index) {
    const Version version = blocks[index].version;
    if (version != Version{}) digest += (hash_value(version) | 1) * (hash_value(index + 1) - hash_value(index));
  }
  return digest;
}

// The specification of a store, block by block.
struct Model {
  std::map<ObjectId, std::vector<BlockState>> objects;
  std::map<ObjectId, Version> watermarks;
  std::map<std::string, std::string> metadata;

  void apply_change(const Change& change) {
    if (const auto* write = std::get_if<BlockWrite>(&change)) {
      for (BlockState& block :
           std::span(objects[write->object_id]).subspan(write->blocks.begin, write->blocks.size())) {
        if (block.version > write->version || (block.version == write->version && !write->is_repair)) continue;
        block = {write->version, write->data.empty()};
        watermarks[write->object_id] = std::max(watermarks[write->object_id], write->watermark);
      }
    } else if (const auto* discard = std::get_if<Discard>(&change)) {
      for (BlockState& block : objects[discard->object_id]) {
        if (block.version <= discard->through) block = {};
      }
      if (discard->through == kMaxVersion) watermarks[discard->object_id] = {};
    } else {
      for (const auto& [key, value] : std::get<std::vector<MetadataChange>>(change)) {
        metadata.erase(key);
        if (value) metadata[key] = *value;
      }
    }
  }
};

// Runs random concurrent changes and reads, crashes at random instants, and compares the store with the model.
class CrashTester : StoreHarness {
 public:
  explicit CrashTester(uint64_t seed)
      : StoreHarness(seed % 5 == 0 ? kMirroredDeviceBytes : kMinDeviceBytes * (1 + seed % 3), seed),
        seed_(seed),
        random_(seed) {}
  ~CrashTester() { tasks.cancel_all(); }

  // Single-block writes to a nearly full device all pass through a small log.
  void run_fragmented() {
    is_fragmented_ = true;
    device.get_options().size_bytes = kMinDeviceBytes;
    run();
  }

  // Fragmented objects and little memory make the store flush, evict, read, split and reclaim index pages.
  void run_paged() {
    is_paged_ = true;
    device.get_options().size_bytes = draw_bool(0.3) ? 12 * kMiB : 64 * kMiB;
    run();
  }

  // The objects outnumber the pages that fit in their region, so that the store moves pages into shared blocks.
  void run_with_small_objects() {
    device.get_options().size_bytes = 12 * kMiB;
    for (uint32_t count = 20 + random_.draw_below(120); count > 0; --count) {
      objects_.push_back({GrantId{2}, VolumeId{count}});
    }
    is_paged_ = is_fragmented_ = true;
    run();
  }

  // Commits go to a log device, which is small enough to overflow.
  void run_with_log_device() {
    add_log_device(kMinLogDeviceBytes);
    log_device->get_options().max_latency = draw_bool(0.5) ? 200us : 2ms;
    seed_ % 3 == 0 ? run_paged() : run();
  }

  void run() {
    ASSERT_OK(open(draw_options()));
    // In some runs the objects together exceed the capacity.
    const uint64_t max_object_bytes = std::min(store->get_capacity_bytes(), 3 * kMinDeviceBytes);
    object_blocks_ = 4 + random_.draw_below(max_object_bytes / kBlockBytes / (draw_bool(0.3) ? 100 : 1));
    if (is_paged_) object_blocks_ = 300 + random_.draw_below(3000);
    is_nearly_full_ =
        is_fragmented_ || (!is_paged_ && draw_bool(0.6) && device.get_size_bytes() < kMirroredDeviceBytes);
    if (is_nearly_full_) {
      object_blocks_ =
          store->get_capacity_bytes() / kBlockBytes / objects_.size() * (85 + random_.draw_below(16)) / 100;
    }
    for (const ObjectId object_id : objects_) model_.objects[object_id].resize(object_blocks_);
    for (int round = 0; round < 12 && store && !testing::Test::HasFailure(); ++round) {
      run_workload();
      crash_and_recover();
    }
  }

 private:
  bool draw_bool(double probability) { return random_.draw_bool(probability); }
  ObjectId draw_object() { return objects_[random_.draw_below(objects_.size())]; }
  CrashKind draw_crash_kind() { return draw_bool(0.7) ? CrashKind::kPowerLoss : CrashKind::kKill; }

  Task<BackgroundPermit> delay_permit(Duration max_delay, uint64_t /*byte_count*/, BackgroundPriority /*priority*/) {
    co_await sleep_for(process, simulation.draw_duration(0s, max_delay));
    co_return nullptr;
  }

  StoreOptions draw_options() {
    StoreOptions options;
    if (draw_bool(0.5)) {
      options.pacing.acquire_permit = std::bind_front(&CrashTester::delay_permit, this, draw_bool(0.8) ? 2ms : 1h);
    }
    if (seed_ % 8 == 3) options.profile.iops = 1000;
    if (is_paged_ || seed_ % 4 == 0) options.memory_limit_bytes = 1 + random_.draw_below(64 * kKiB) * (seed_ % 3);
    return options;
  }

  BlockRange draw_range(uint64_t max_blocks) {
    const uint64_t begin = random_.draw_below(draw_bool(0.3) ? object_blocks_ / 16 + 1 : object_blocks_);
    if (is_fragmented_ && draw_bool(0.99)) return {begin, begin + 1};
    return {begin, std::min(object_blocks_, begin + 1 + random_.draw_below(draw_bool(large_share_) ? max_blocks : 4))};
  }

  Version draw_version() {
    ++clock_;
    const uint64_t time = draw_bool(0.8) ? clock_ : 1 + random_.draw_below(clock_);
    return {UINT64_MAX / 2 + time / 5, time};
  }

  Change draw_change() {
    if (draw_bool(metadata_share_)) {
      std::vector<MetadataChange> changes(1 + random_.draw_below(3));
      for (auto& [key, value] : changes) {
        key = "test/" + std::to_string(random_.draw_below(20));
        const size_t size = random_.draw_below(draw_bool(0.3) ? 60 * kKiB : 100);
        if (draw_bool(0.8)) value = std::to_string(++clock_) + std::string(size, 'v');
      }
      return changes;
    }
    if (draw_bool(is_fragmented_ ? 0.0002 : 0.005))
      return Discard{draw_object(), draw_bool(0.3) ? kMaxVersion : draw_version()};
    BlockWrite write = draw_bool(0.1) ? make_zero_write(draw_range(object_blocks_), draw_version(), draw_object())
                                      : make_write(draw_range(kMaxTransferBlocks), draw_version(), draw_object());
    write.watermark = draw_version();
    write.is_repair = draw_bool(0.1);
    write.is_deferrable = seed_ % 4 == 3 && clock_ % 8 != 0;
    return write;
  }

  Task<Status> submit_change(const Change& change) {
    if (const auto* write = std::get_if<BlockWrite>(&change)) return store->write_blocks(*write);
    if (const auto* discard = std::get_if<Discard>(&change)) {
      return store->discard_blocks(discard->object_id, discard->through);
    }
    return store->commit_metadata(std::get<std::vector<MetadataChange>>(change));
  }

  // The objects of a paged run can have more extents than the index holds. A change without data may then end early.
  void adopt_prefix(const Change& change) {
    const auto* write = std::get_if<BlockWrite>(&change);
    const ObjectId object_id = write != nullptr ? write->object_id : std::get<Discard>(change).object_id;
    Model complete = model_;
    complete.apply_change(change);
    std::vector<BlockState>& blocks = model_.objects[object_id];
    uint64_t digest = compute_model_digest(blocks, {0, blocks.size()});
    for (uint64_t index = 0; digest != store->get_summary(object_id).digest; ++index) {
      ASSERT_LT(index, blocks.size()) << "the store matches no prefix of the change";
      digest -= compute_model_digest(blocks, {index, index + 1});
      blocks[index] = complete.objects[object_id][index];
      digest += compute_model_digest(blocks, {index, index + 1});
    }
  }

  Task<> run_change(Change new_change) {
    const Change& change = pending_changes_.emplace_back(std::move(new_change));
    const Status status = co_await submit_change(change);
    EXPECT_EQ(&change, &pending_changes_.front()) << "changes must complete in order";
    const bool is_partly_applied = absl::IsAborted(status) && absl::StrContains(status.message(), "index is full");
    EXPECT_TRUE(status.ok() || absl::IsResourceExhausted(status) || (is_paged_ && is_partly_applied)) << status;
    if (is_partly_applied) adopt_prefix(change);
    if (status.ok()) model_.apply_change(change);
    pending_changes_.pop_front();
  }

  Task<> check_read(ObjectId object_id, BlockRange blocks) {
    const ExtentList extents = (co_await store->read_extents(object_id, blocks, {}, SIZE_MAX)).value_or(ExtentList());
    const Result<BlockData> result = co_await store->read_blocks(object_id, blocks);
    EXPECT_OK(result.status());
    if (!result.ok()) co_return;
    EXPECT_EQ(result->extents, extents);
    Buffer expected;
    for (const Extent& extent : extents) {
      if (extent.is_zero) continue;
      if (expected.empty()) expected = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
      const Buffer data = make_data(object_id, extent.blocks, extent.version);
      std::memcpy(expected.data() + (extent.blocks.begin - blocks.begin) * kBlockBytes, data.data(), data.size());
    }
    EXPECT_TRUE(to_text(result->data) == to_text(expected));
    EXPECT_EQ(result->checksums, compute_block_checksums(expected));
  }

  // Leaves the device nearly full and its free space contiguous, so that the store uses its write-back cache.
  void refill_objects() {
    const auto apply_change = [&](const Change& change) {
      EXPECT_OK(simulation.run_task(submit_change(change)));
      model_.apply_change(change);
    };
    for (const ObjectId object_id : objects_) apply_change(Discard{object_id, kMaxVersion});
    for (const ObjectId object_id : objects_) {
      for (uint64_t begin = 0; begin < object_blocks_; begin += 16) {
        apply_change(make_write({begin, std::min(object_blocks_, begin + 16)}, {1, 1}, object_id));
      }
    }
    for (uint64_t count = 0; is_fragmented_ && count < 3 * object_blocks_; ++count) {
      apply_change(make_write(draw_range(1), draw_version(), draw_object()));
    }
  }

  void fragment_object() {
    const ObjectId object_id = draw_object();
    for (uint64_t index = 0; index < object_blocks_; ++index) {
      const auto make_change = index % 4 == 0 ? make_write : make_zero_write;
      tasks.spawn(run_change(make_change({index, index + 1}, draw_version(), object_id)));
      if (index % 50 == 0) ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
    }
  }

  void run_workload() {
    if (is_paged_ && draw_bool(0.6)) fragment_object();
    if (is_nearly_full_ && store->get_used_bytes() < store->get_capacity_bytes() * 3 / 4) refill_objects();
    metadata_share_ = draw_bool(0.5) ? 0.01 : 0.3;
    large_share_ = draw_bool(0.7) ? 0.01 : 0.2;
    device.get_options().max_latency = draw_bool(0.5) ? 200us : 2ms;
    const Duration max_interval = draw_bool(0.5) ? 300us : 3ms;
    for (uint64_t count = random_.draw_below(draw_bool(0.3) ? 10 : 400); count > 0; --count) {
      tasks.spawn(draw_bool(0.8) ? run_change(draw_change())
                                 : check_read(draw_object(), draw_range(kMaxTransferBlocks)));
      if (draw_bool(0.8)) simulation.advance_time(simulation.draw_duration(0s, max_interval));
    }
    if (draw_bool(0.2)) {
      ASSERT_TRUE(simulation.wait_until([&] { return tasks.is_empty(); }, 10s));
      check_and_adopt_state();
      simulation.advance_time(simulation.draw_duration(0s, 3s));
    }
    if (draw_bool(0.3)) run_workload_during_defragmentation();
  }

  void run_workload_during_defragmentation() {
    const uint64_t read_count = device.get_counters().read_count + random_.draw_below(500);
    if (simulation.wait_until([&] { return device.get_counters().read_count > read_count; }, 70s)) run_workload();
  }

  void crash_and_recover() {
    crash(draw_crash_kind());
    while (draw_bool(0.4)) {
      tasks.spawn([&]() -> Task<> {
        EXPECT_OK((co_await open_store(process, device, {.log_device = get_log_device()})).status());
      });
      const uint64_t write_count = device.get_counters().write_count + random_.draw_below(3);
      ASSERT_TRUE(simulation.wait_until(
          [&] { return tasks.is_empty() || device.get_counters().write_count > write_count; }, 10s));
      crash(draw_crash_kind());
    }
    ASSERT_OK(open(draw_options()));
    check_and_adopt_state();
  }

  // Checks the queries that use summaries of the index instead of its extents.
  void check_queries(ObjectId object_id, const std::vector<BlockState>& blocks) {
    const ObjectSummary summary = store->get_summary(object_id);
    EXPECT_EQ(summary.digest, compute_model_digest(blocks, {0, blocks.size()}));
    const auto [begin, end] = std::minmax({random_.draw_below(blocks.size()), random_.draw_below(blocks.size())});
    EXPECT_EQ(simulation.run_task(store->read_digest(object_id, {begin, end})).value_or(1),
              compute_model_digest(blocks, {begin, end}));

    const VersionRange versions{.after = blocks[random_.draw_below(blocks.size())].version};
    std::vector<bool> is_listed(blocks.size());
    for (const Extent& extent : list_extents(object_id, kAllBlocks, versions)) {
      std::fill_n(is_listed.begin() + extent.blocks.begin, extent.blocks.size(), true);
    }
    uint64_t data_bytes = 0;
    for (uint64_t index = 0; index < blocks.size(); ++index) {
      ASSERT_EQ(is_listed[index], versions.contains(blocks[index].version));
      if (blocks[index].version == Version{}) continue;
      ASSERT_TRUE(blocks[index].version <= summary.version_bound && index < summary.end_block);
      if (!blocks[index].is_zero) data_bytes += kBlockBytes;
    }
    EXPECT_EQ(summary.data_bytes, data_bytes);
  }

  Model read_state() {
    Model actual;
    uint64_t used_bytes = 0;
    for (const ObjectId object_id : objects_) {
      std::vector<BlockState>& blocks = actual.objects[object_id];
      blocks.resize(object_blocks_);
      for (const Extent& extent : list_extents(object_id)) {
        std::fill_n(&blocks.at(extent.blocks.begin), extent.blocks.size(), BlockState{extent.version, extent.is_zero});
        if (!extent.is_zero) used_bytes += extent.blocks.size() * kBlockBytes;
      }
      actual.watermarks[object_id] = store->get_watermark(object_id);
      check_queries(object_id, blocks);
      for (uint64_t begin = 0; begin < object_blocks_; begin += 16) {
        simulation.run_task(check_read(object_id, {begin, begin + 16}));
      }
    }
    EXPECT_EQ(store->get_used_bytes(), used_bytes);
    EXPECT_LE(used_bytes, store->get_capacity_bytes());
    for (auto& entry : store->list_metadata("")) actual.metadata.insert(std::move(entry));
    return actual;
  }

  // The store must equal the model after a prefix of the pending changes; the last of them may be partly applied.
  void check_and_adopt_state() {
    Model actual = read_state();
    Model before = model_;
    while (!is_between(before, actual, model_)) {
      ASSERT_FALSE(pending_changes_.empty()) << "the store matches no prefix of the unacknowledged changes";
      before = model_;
      model_.apply_change(pending_changes_.front());
      pending_changes_.pop_front();
    }
    pending_changes_.clear();
    model_ = std::move(actual);
  }

  bool is_between(Model& before, Model& actual, Model& after) const {
    for (const ObjectId object_id : objects_) {
      if (actual.watermarks[object_id] < std::min(before.watermarks[object_id], after.watermarks[object_id])) {
        return false;
      }
      for (size_t index = 0; index < object_blocks_; ++index) {
        const BlockState block = actual.objects[object_id][index];
        if (block != before.objects[object_id][index] && block != after.objects[object_id][index]) return false;
      }
    }
    return actual.metadata == after.metadata;
  }

  const uint64_t seed_;
  Random random_;
  std::vector<ObjectId> objects_{kObjects.begin(), kObjects.end()};
  uint64_t object_blocks_ = 0;
  bool is_nearly_full_ = false;
  bool is_fragmented_ = false;
  bool is_paged_ = false;
  uint64_t clock_ = 0;
  double metadata_share_ = 0;
  double large_share_ = 0;
  Model model_;
  std::deque<Change> pending_changes_;
};

// `--gtest_repeat=N` continues with new seeds.
TEST(StoreCrashTest, MatchesModelAcrossCrashes) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  for (int count = 0; count < 60 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CrashTester(seed).run();
  }
  for (const std::string path :
       {"change_split", "checkpoint_written", "journal_full", "out_of_free_blocks", "torn_data_dropped", "write_back",
        "cell_gathered", "tail_omitted", "written_in_place", "zone_evacuated"}) {
    EXPECT_GT(test_hooks::get_coverage_counts().at("store." + path), 0) << path;
  }
}

TEST(StoreCrashTest, MatchesModelWithSingleBlockWrites) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  uint64_t& write_back_count = test_hooks::get_coverage_counts().at("store.write_back") = 0;
  for (int count = 0; count < 60 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CrashTester(seed).run_fragmented();
  }
  EXPECT_GT(write_back_count, 0);
}

TEST(StoreCrashTest, MatchesModelWithIndexPages) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  for (int count = 0; count < 40 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CrashTester(seed).run_paged();
  }
  for (const std::string path : {"leaf_flushed", "leaf_reclaimed", "page_loaded", "torn_page_dropped"}) {
    EXPECT_GT(test_hooks::get_coverage_counts().at("store." + path), 0) << path;
  }
}

TEST(StoreCrashTest, MatchesModelWithSharedPageBlocks) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  uint64_t& compaction_count = test_hooks::get_coverage_counts().at("store.pages_compacted") = 0;
  for (int count = 0; count < 15 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CrashTester(seed).run_with_small_objects();
  }
  EXPECT_GT(compaction_count, 0);
}

TEST(StoreCrashTest, MatchesModelWithALogDevice) {
  static uint64_t next_seed = GTEST_FLAG_GET(random_seed) * uint64_t{1000000};
  for (int count = 0; count < 60 && !HasFailure(); ++count) {
    const uint64_t seed = ++next_seed;
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    CrashTester(seed).run_with_log_device();
  }
  EXPECT_GT(test_hooks::get_coverage_counts().at("store.log_orphan_moved"), 0);
}

TEST(StoreCrashTest, MatchesModelWithAFullIndex) {
  uint64_t& full_count = test_hooks::get_coverage_counts().at("store.page_region_full") = 0;
  for (const uint64_t seed : {7000087, 7000161}) CrashTester(seed).run_paged();
  EXPECT_GT(full_count, 0);
}

TEST(StoreCrashTest, DetectsPlantedBugs) {
  std::vector<std::string> detected_names;
  for (auto& [name, is_enabled] : test_hooks::get_planted_bugs()) {
    if (!name.starts_with("store.")) continue;
    testing::TestPartResultArray failures;
    is_enabled = true;
    for (uint64_t seed = 1; seed <= 500 && failures.size() == 0; ++seed) {
      const testing::ScopedFakeTestPartResultReporter reporter(&failures);
      CrashTester tester(seed);
      if (name.starts_with("store.logged")) {
        tester.run_with_log_device();
      } else {
        name.starts_with("store.paged") ? tester.run_paged() : tester.run();
      }
    }
    is_enabled = false;
    EXPECT_GT(failures.size(), 0) << name;
    if (failures.size() > 0) detected_names.push_back(name);
  }
  EXPECT_THAT(
      detected_names,
      testing::IsSupersetOf({"store.accept_torn_data", "store.checkpoint_later_leaves", "store.logged_skip_scan",
                             "store.paged_accept_torn_page", "store.paged_clear_ignores_pending",
                             "store.paged_discard_keeps_page", "store.plain_checksums", "store.relocate_changed_blocks",
                             "store.relocate_unsynced_blocks", "store.reuse_unconfirmed_blocks"}));
}

}  // namespace
}  // namespace fedpool::store
