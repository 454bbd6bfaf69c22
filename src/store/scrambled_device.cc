#include "store/scrambled_device.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/joined_device.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

bool get_first_bit(ByteSpan sectors, size_t sector_index) { return (sectors[sector_index * kSectorBytes] & 1) != 0; }

// Returns zeros for an unreadable block, which is then not written, and counts as corrupt unless it is scrambled.
Task<Result<Buffer>> read_pending_chunk(JoinedDevice& joined_device, BlockRun chunk) {
  const auto [device, offset] = joined_device.locate_offset(to_byte_count(chunk.address));
  if (Result<Buffer> whole = co_await device.read(offset, to_byte_count(chunk.block_count)); whole.ok())
    co_return whole;
  Buffer blocks = Buffer::allocate_zeroed(to_byte_count(chunk.block_count));
  uint64_t failed_check_count = 0;
  for (uint64_t index = 0; index < chunk.block_count; ++index) {
    const BlockRun run{offset / kBlockBytes + index, 1};
    const Result<Buffer> first = co_await read_run(device, run);
    Result<std::optional<Buffer>> block = std::optional(first.value_or(Buffer()));
    if (!first.ok()) block = co_await retry_read(device, run, first.status(), failed_check_count);
    FEDPOOL_CO_RETURN_IF_ERROR(block.status());
    if (*block) std::ranges::copy(**block, blocks.data() + to_byte_count(index));
  }
  co_return blocks;
}

// `blocks` is the present content of the pending chunk at `address`, in which a crash may have scrambled any sectors.
Task<Status> write_pending_chunk(JoinedDevice& device, Superblock& superblock, BlockAddress address, Buffer blocks) {
  Buffer scrambled = BlockScrambler(superblock).scramble_blocks(address, blocks);
  for (size_t index = 0; index < blocks.size() / kSectorBytes; ++index) {
    if (get_first_bit(blocks, index) == superblock.scrambling_progress.first_bits.get_bit(index)) continue;
    FEDPOOL_COVER("store.scrambling_resumed");
    std::ranges::copy(blocks.get_slice(index * kSectorBytes, kSectorBytes), scrambled.data() + index * kSectorBytes);
  }
  // Also after an interruption, because the superblock that was read may be a failed write in a cache.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(device.get_data_device(), superblock));
  // A block of zeros may be a hole of a sparse file, for which the file system has no space.
  RunList runs;
  for (uint64_t index = 0; index < blocks.size() / kBlockBytes; ++index) {
    if (!is_all_zeros(slice_blocks(blocks, index, 1))) append_run({address + index, 1}, runs);
  }
  for (const BlockRun run : runs) {
    const Buffer data = slice_blocks(scrambled, run.address - address, run.block_count);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await device.write(to_byte_count(run.address), data, Device::Durability::kAfterSync));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await device.sync());
  superblock.scrambling_progress.pending_chunk_number = 0;
  co_return absl::OkStatus();
}

}  // namespace

BlockScrambler::BlockScrambler(const Superblock& superblock) {
  const SecretKey& key = superblock.scrambling_key;
  if (key == SecretKey{}) return;
  for (size_t index = 0; const BlockRun chunk : superblock.compute_geometry().list_scrambling_chunks()) {
    if (!superblock.scrambling_progress.plain_chunks.get_bit(index++)) append_run(chunk, scrambled_runs_);
  }
  XXH3_generateSecret(pad_.data(), pad_.size(), key.data(), key.size());
  pad_[0] |= 1;  // See ScramblingProgress::first_bits.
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

void start_scrambling(Superblock& superblock) {
  superblock.scrambling_key = superblock.journal_key;
  const size_t chunk_count = superblock.compute_geometry().list_scrambling_chunks().size();
  for (size_t index = 0; index < chunk_count; ++index) superblock.scrambling_progress.plain_chunks.set_bit(index, true);
}

Task<Status> scramble_plain_chunks(Device& data_device, Device* log_device, Superblock& superblock) {
  ScramblingProgress& progress = superblock.scrambling_progress;
  const Geometry geometry = superblock.compute_geometry();
  const std::vector<BlockRun> chunks = geometry.list_scrambling_chunks();
  JoinedDevice device(data_device, log_device, geometry);
  bool has_progress = false;
  for (size_t chunk_index = 0; chunk_index < chunks.size(); ++chunk_index) {
    if (!progress.plain_chunks.get_bit(chunk_index)) continue;
    const Result<Buffer> blocks = co_await read_run(device, chunks[chunk_index]);
    if (!blocks.ok()) {
      log_warning("the blocks from block_address={} stay unscrambled until a later start can read them: {}",
                  chunks[chunk_index].address, get_message(blocks.status()));
      continue;
    }
    has_progress = true;
    progress.plain_chunks.set_bit(chunk_index, false);
    if (is_all_zeros(*blocks)) continue;
    progress.pending_chunk_number = chunk_index + 1;
    for (size_t index = 0; index < blocks->size() / kSectorBytes; ++index) {
      progress.first_bits.set_bit(index, get_first_bit(*blocks, index));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_pending_chunk(device, superblock, chunks[chunk_index].address, *blocks));
  }
  co_return has_progress ? co_await write_superblock(data_device, superblock) : absl::OkStatus();
}

Task<Status> scramble_pending_chunk(Device& data_device, Device* log_device, Superblock& superblock) {
  const uint64_t chunk_number = superblock.scrambling_progress.pending_chunk_number;
  if (chunk_number == 0) co_return absl::OkStatus();
  const Geometry geometry = superblock.compute_geometry();
  const std::vector<BlockRun> chunks = geometry.list_scrambling_chunks();
  if (chunk_number > chunks.size()) {
    co_return absl::DataLossError(fmt::format("the superblock is corrupt: it names chunk_number={}", chunk_number));
  }
  JoinedDevice device(data_device, log_device, geometry);
  const Result<Buffer> blocks = co_await read_pending_chunk(device, chunks[chunk_number - 1]);
  FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await write_pending_chunk(device, superblock, chunks[chunk_number - 1].address, *blocks));
  // The recovery may write to the chunk.
  co_return co_await write_superblock(data_device, superblock);
}

}  // namespace fedpool::store
