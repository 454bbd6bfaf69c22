#pragma once

#include <gtest/gtest.h>

#include <cstring>

#include "simulation/runtime/device.h"
#include "simulation/runtime/status_matchers.h"
#include "store/store.h"
#include "unit/store/faulty_device.h"

namespace fedpool::store {

inline constexpr ObjectId kObject{GrantId{7}, VolumeId{1}};
// Large enough for two copies of each journal page.
inline constexpr uint64_t kMirroredDeviceBytes = kGiB;
inline constexpr uint64_t kMaxPlainEpoch = UINT32_MAX;

// Returns data that differs for each object, block and version, in every sector. The epoch modulo 3 selects whether it
// is barely compressible (0), mostly zeros (1) or incompressible (2). Above kMaxPlainEpoch, each sector
// ends with its own CRC-32C, which gives the same one to all blocks and to their torn mixes.
inline Buffer make_data(ObjectId object_id, BlockRange blocks, Version version) {
  constexpr std::array<size_t, 3> kPlainBytesPerSector{32, 512, 0};
  Buffer data = Buffer::allocate_zeroed(blocks.size() * kBlockBytes);
  for (uint64_t offset = 0; offset < data.size(); offset += 512) {
    std::array<uint64_t, 64> words{to_number(object_id.grant_id), to_number(object_id.volume_id),
                                   blocks.begin * kBlockBytes + offset, version.epoch, version.sequence};
    uint64_t state = words[2] ^ version.sequence << 32;
    for (uint64_t& word : std::span(words).subspan(kPlainBytesPerSector.at(version.epoch % 3) / 8)) {
      state = state * 6364136223846793005 + 1442695040888963407;
      word ^= state;
    }
    std::memcpy(data.data() + offset, words.data(), sizeof(words));
    if (version.epoch <= kMaxPlainEpoch) continue;
    const uint32_t checksum = compute_crc32c(get_object_bytes(words).first(sizeof(words) - sizeof(checksum)));
    std::memcpy(data.data() + offset + sizeof(words) - sizeof(checksum), &checksum, sizeof(checksum));
  }
  return data;
}

inline BlockWrite make_write(BlockRange blocks, Version version, ObjectId object_id = kObject) {
  const Buffer data = make_data(object_id, blocks, version);
  return {object_id, blocks, version, data, compute_block_checksums(data)};
}

inline BlockWrite make_zero_write(BlockRange blocks, Version version, ObjectId object_id = kObject) {
  return {object_id, blocks, version};
}

// A store on a simulated device, with blocking calls.
struct StoreHarness {
  explicit StoreHarness(uint64_t size_bytes = 64 * kMiB, uint64_t seed = 1)
      : simulation(seed), process(simulation.add_process("server")), device(process, {.size_bytes = size_bytes}) {}

  // Adds none if `size_bytes` is 0.
  void add_log_device(uint64_t size_bytes) {
    if (size_bytes > 0) log_device.emplace(process, simulation::DeviceOptions{.size_bytes = size_bytes});
  }

  Device* get_log_device() { return log_device ? &*log_device : nullptr; }

  Status open(StoreOptions options = {}) {
    options.log_device = get_log_device();
    Result<std::unique_ptr<Store>> result = simulation.run_task(open_store(process, faults, std::move(options)));
    FEDPOOL_RETURN_IF_ERROR(result.status());
    store = *std::move(result);
    return absl::OkStatus();
  }

  void crash(simulation::CrashKind kind = simulation::CrashKind::kPowerLoss) {
    process.crash(kind);
    tasks.cancel_all();
    store.reset();
    process.restart();
  }

  Status restart() {
    crash();
    return open();
  }

  Status write(BlockWrite write) { return simulation.run_task(store->write_blocks(std::move(write))); }
  Result<BlockData> read(BlockRange blocks) { return simulation.run_task(store->read_blocks(kObject, blocks)); }
  Status discard(Version through) { return simulation.run_task(store->discard_blocks(kObject, through)); }
  Status commit(std::vector<MetadataChange> changes) {
    return simulation.run_task(store->commit_metadata(std::move(changes)));
  }

  Status fill_blocks(uint64_t block_count, Version version) {
    for (uint64_t begin = 0; begin < block_count; begin += kMaxTransferBlocks) {
      FEDPOOL_RETURN_IF_ERROR(write(make_write({begin, std::min(block_count, begin + kMaxTransferBlocks)}, version)));
    }
    return absl::OkStatus();
  }

  ExtentList list_extents(ObjectId object_id = kObject, BlockRange blocks = kAllBlocks, VersionRange versions = {},
                          size_t max_count = SIZE_MAX) {
    const Result<ExtentList> extents = simulation.run_task(store->read_extents(object_id, blocks, versions, max_count));
    EXPECT_OK(extents);
    return extents.value_or(ExtentList());
  }

  testing::AssertionResult has_data(BlockRange blocks, Version version) {
    const Result<BlockData> result = read(blocks);
    if (!result.ok()) return testing::AssertionFailure() << result.status();
    if (result->extents != ExtentList{{blocks, version}}) return testing::AssertionFailure() << "wrong extents";
    return testing::AssertionResult(to_text(result->data) == to_text(make_data(kObject, blocks, version)));
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& process;
  simulation::SimulatedDevice device;
  std::optional<simulation::SimulatedDevice> log_device;
  FaultyDevice faults{process, device};
  std::unique_ptr<Store> store;
  TaskScope tasks;
};

}  // namespace fedpool::store
