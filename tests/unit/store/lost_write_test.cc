#include "store/format/journal_page.h"
#include "unit/store/scrambled_image.h"
#include "unit/store/store_harness.h"

// Writes that are missing on the device, although its contents suggest otherwise.

namespace fedpool::store {
namespace {

using simulation::CrashKind;

// All blocks of this epoch have the same CRC-32C.
constexpr uint64_t kEpoch = kMaxPlainEpoch + 2;

class StoreLostWriteTest : public testing::Test, public StoreHarness {
 protected:
  StoreLostWriteTest() : StoreHarness(kMinDeviceBytes) {}

  // Writes block 0, and replaces it on the device with the data of a deleted volume.
  void write_stale_block() {
    ASSERT_OK(open());
    const BlockWrite block_write = make_write({0, 1}, {kEpoch, 1});
    const Buffer stale_data = make_data({kObject.grant_id, VolumeId{9}}, {5, 6}, {kEpoch, 7});
    ASSERT_EQ(compute_crc32c(stale_data), block_write.checksums[0]);
    ASSERT_OK(write(block_write));
    simulation::DiskImage image = toggle_scrambling(device.get_image());
    for (const uint64_t address : image.list_nonzero_blocks()) {
      Buffer block = Buffer::allocate(kBlockBytes);
      image.read_bytes(to_byte_count(address), block);
      if (to_text(block) == to_text(block_write.data)) image.write_bytes(to_byte_count(address), stale_data);
    }
    device.restore_image(toggle_scrambling(image));
  }
};

TEST_F(StoreLostWriteTest, RecoveryDropsAWriteWhoseAddressHasOtherDataWithTheSameCrc) {
  write_stale_block();
  ASSERT_OK(restart());
  EXPECT_THAT(list_extents(), testing::IsEmpty());
}

TEST_F(StoreLostWriteTest, ReadRejectsOtherDataWithTheSameCrc) {
  write_stale_block();
  EXPECT_THAT(read({0, 1}), simulation::has_error(absl::StatusCode::kDataLoss, "checksum mismatch"));
}

TEST(JournalPageTest, RejectsAnotherPayloadWithTheSameCrc) {
  const auto make_payload = [](uint64_t sequence) {
    return make_data(kObject, {0, 1}, {kEpoch, sequence}).get_slice(0, 1024);
  };
  PageHeader header{.key = {1}};
  Buffer block = Buffer::allocate(kBlockBytes);
  encode_page(header, make_payload(1), block.data());
  ASSERT_TRUE(decode_page(block).value().payload);
  std::ranges::copy(make_payload(2), block.data() + sizeof(header));
  EXPECT_FALSE(decode_page(block).value().payload);
}

// Syncs fail at a random instant, and in some runs again during the next start. What a start then finds must survive
// the loss of the cache. The workload has data, full journal pages, index pages and checkpoints.
void check_recovery_after_failed_syncs(uint64_t seed) {
  constexpr uint64_t kBlockCount = 1200;
  StoreHarness harness(16 * kMiB, seed);
  Random random(seed);
  simulation::DeviceOptions& options = harness.device.get_options();
  options.caches_failed_syncs = true;
  ASSERT_OK(harness.open({.memory_limit_bytes = 1}));
  const uint64_t step_count = 1 + random.draw_below(600);
  for (uint64_t step = 1; step <= step_count; ++step) {
    options.fails_syncs = step + 3 > step_count;
    harness.tasks.spawn([&, step]() -> Task<> {
      const uint64_t begin = random.draw_below(kBlockCount - 4);
      std::vector<MetadataChange> changes{{"key", std::to_string(step) + std::string(random.draw_below(20000), 'v')}};
      Task<Status> change =
          step % 3 == 0 ? harness.store->commit_metadata(std::move(changes))
                        : harness.store->write_blocks(make_write({begin, begin + 1 + step % 4}, {kEpoch, step}));
      (co_await std::move(change)).IgnoreError();
    });
    harness.simulation.advance_time(harness.simulation.draw_duration(0s, 100us));
  }
  harness.simulation.advance_time(10ms);
  while (true) {
    harness.crash(CrashKind::kKill);
    options.fails_syncs = false;
    if (random.draw_bool(0.5)) break;
    const uint64_t write_count = harness.device.get_counters().write_count + random.draw_below(6);
    harness.tasks.spawn(
        [&]() -> Task<> { (co_await open_store(harness.process, harness.device, {})).status().IgnoreError(); });
    ASSERT_TRUE(harness.simulation.wait_until(
        [&] {
          options.fails_syncs = harness.device.get_counters().write_count > write_count;
          return harness.tasks.is_empty();
        },
        10s));
  }
  ASSERT_OK(harness.open());
  const ExtentList extents = harness.list_extents();
  const std::optional<std::string> value = harness.store->get_metadata("key");
  ASSERT_OK(harness.restart());
  EXPECT_EQ(harness.list_extents(), extents);
  EXPECT_TRUE(harness.store->get_metadata("key") == value);
  for (const Extent& extent : extents) ASSERT_TRUE(harness.has_data(extent.blocks, extent.version));
}

TEST(StoreFailedSyncTest, RecoveredStateSurvivesTheLossOfTheCache) {
  for (uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    check_recovery_after_failed_syncs(seed);
  }
}

}  // namespace
}  // namespace fedpool::store
