#include "store/scrambled_device.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/joined_device.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

bool get_first_bit(ByteSpan sectors, size_t sector_index) { return (sectors[sector_index * kSectorBytes] & 1) != 0; }

// `blocks` is the present content of `progress.step`, in which a crash may have left any sectors scrambled.
Buffer complete_step(const BlockScrambler& scrambler, const ScramblingProgress& progress, ByteSpan blocks) {
  Buffer scrambled = scrambler.scramble_blocks(progress.step.address, blocks);
  for (size_t index = 0; index < blocks.size() / kSectorBytes; ++index) {
    if (get_first_bit(blocks, index) == progress.get_plain_bit(index)) continue;
    FEDPOOL_COVER("store.scrambling_resumed");
    std::ranges::copy(blocks.subspan(index * kSectorBytes, kSectorBytes), scrambled.data() + index * kSectorBytes);
  }
  return scrambled;
}

}  // namespace

BlockScrambler::BlockScrambler(const Superblock& superblock) {
  const SecretKey& key = superblock.scrambling_key;
  if (key == SecretKey{}) return;
  scrambled_runs_ = superblock.compute_geometry().list_scrambled_runs();
  XXH3_generateSecret(pad_.data(), pad_.size(), key.data(), key.size());
  pad_[0] |= 1;  // See ScramblingProgress::plain_bits.
}

bool BlockScrambler::has_scrambled_block(BlockRun run) const {
  return std::ranges::any_of(scrambled_runs_, [run](BlockRun other) {
    return run.address < other.get_end() && other.address < run.get_end();
  });
}

Buffer BlockScrambler::scramble_blocks(BlockAddress address, ByteSpan blocks) const {
  Buffer result = Buffer::allocate(blocks.size());
  for (size_t offset = 0; offset < blocks.size(); offset += kSectorBytes) {
    const ByteSpan sector = blocks.subspan(offset, kSectorBytes);
    // Zeros stay zeros, so a block that was never written needs no conversion. That makes the pad a fixed point too.
    if (has_scrambled_block({address + offset / kBlockBytes, 1}) && !is_all_zeros(sector) &&
        std::memcmp(sector.data(), pad_.data(), kSectorBytes) != 0) {
      std::ranges::transform(sector, pad_, result.data() + offset, std::bit_xor<uint8_t>());
    } else {
      std::ranges::copy(sector, result.data() + offset);
    }
  }
  return result;
}

Task<Result<Buffer>> ScrambledDevice::read(uint64_t offset, size_t length) {
  return scrambler_.has_scrambled_block({to_address(offset), length / kBlockBytes})
             ? read_scrambled_blocks(offset, length)
             : device_.read(offset, length);
}

Task<Result<Buffer>> ScrambledDevice::read_scrambled_blocks(uint64_t offset, size_t length) {
  const Result<Buffer> blocks = co_await device_.read(offset, length);
  FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
  co_return scrambler_.scramble_blocks(to_address(offset), *blocks);
}

Task<Status> ScrambledDevice::write(uint64_t offset, Buffer data, Durability durability) {
  if (scrambler_.has_scrambled_block({to_address(offset), data.size() / kBlockBytes})) {
    data = scrambler_.scramble_blocks(to_address(offset), data);
  }
  return device_.write(offset, std::move(data), durability);
}

ScrambledDevices::ScrambledDevices(Device& data_device, Device* log_device, const Superblock& superblock)
    : data_device_(data_device, superblock, 0) {
  if (log_device != nullptr) log_device_.emplace(*log_device, superblock, superblock.device_bytes / kBlockBytes);
}

Task<Status> scramble_plain_blocks(Device& data_device, Device* log_device, Superblock& superblock) {
  ScramblingProgress& progress = superblock.scrambling_progress;
  if (superblock.scrambling_key == SecretKey{} || progress.is_complete()) co_return absl::OkStatus();
  const Geometry geometry = superblock.compute_geometry();
  RecoveryDevice tolerant_data_device(data_device);
  std::optional<RecoveryDevice> tolerant_log_device;
  if (geometry.has_log_device()) tolerant_log_device.emplace(*log_device);
  JoinedDevice device(tolerant_data_device, tolerant_log_device ? &*tolerant_log_device : nullptr, geometry);
  const BlockScrambler scrambler(superblock);

  for (BlockRun remainder : geometry.list_scrambled_runs()) {
    remainder.remove_prefix(progress.step.address - std::min(progress.step.address, remainder.address));
    while (remainder.block_count > 0) {
      const bool is_resumed = progress.step.address == remainder.address && progress.step.block_count > 0;
      const BlockRun step = remainder.remove_prefix(ScramblingProgress::kMaxStepBlocks);
      const Result<Buffer> blocks = co_await read_run(device, step);
      FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
      if (is_all_zeros(*blocks)) continue;
      if (!is_resumed) {
        progress = {.step = step};
        for (size_t index = 0; index < blocks->size() / kSectorBytes; ++index) {
          if (get_first_bit(*blocks, index)) progress.set_plain_bit(index);
        }
      }
      // Also for a resumed step, because the superblock that was read may be a failed write in a cache.
      FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(data_device, superblock));
      FEDPOOL_CO_RETURN_IF_ERROR(
          co_await write_durably(device, step.address, complete_step(scrambler, progress, *blocks)));
    }
  }
  progress = ScramblingProgress::make_complete();
  co_return co_await write_superblock(data_device, superblock);
}

}  // namespace fedpool::store
