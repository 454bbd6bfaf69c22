#include "store/scrambled_device.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <map>

#include "base/log.h"
#include "base/test_hooks.h"
#include "store/device_io.h"
#include "store/joined_device.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

bool get_first_bit(ByteSpan sectors, size_t sector_index) { return (sectors[sector_index * kSectorBytes] & 1) != 0; }

// Returns nullopt for each unreadable block.
Task<Result<std::vector<std::optional<Buffer>>>> read_pending_chunk(JoinedDevice& joined_device, BlockRun chunk) {
  const auto [device, offset] = joined_device.locate_offset(to_byte_count(chunk.address));
  std::vector<std::optional<Buffer>> blocks;
  const Result<Buffer> whole = co_await device.read(offset, to_byte_count(chunk.block_count));
  uint64_t failed_check_count = 0;
  for (uint64_t index = 0; index < chunk.block_count; ++index) {
    if (whole.ok()) {
      blocks.emplace_back(slice_blocks(*whole, index, 1));
      continue;
    }
    const BlockRun run{offset / kBlockBytes + index, 1};
    const Result<Buffer> first = co_await read_run(device, run);
    Result<std::optional<Buffer>> block = std::optional(first.value_or(Buffer()));
    if (!first.ok()) block = co_await retry_read(device, run, first.status(), failed_check_count);
    FEDPOOL_CO_RETURN_IF_ERROR(block.status());
    blocks.push_back(*std::move(block));
  }
  co_return blocks;
}

// Fails if two unreadable blocks share a hash, which could then identify neither of them.
Status check_skipped_blocks(const ScramblingProgress& progress, BlockAddress address,
                            const std::vector<std::optional<Buffer>>& blocks) {
  std::map<size_t, size_t> block_index_by_hash_index;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index]) continue;
    const auto [entry, is_new] = block_index_by_hash_index.emplace(progress.get_hash_index(index), index);
    if (is_new) continue;
    return absl::DataLossError(
        fmt::format("the interrupted conversion to format {} cannot read block_address={} and block_address={}; if "
                    "they stay unreadable, overwrite the unreadable blocks with zeros to give them up",
                    kFormatVersion, address + entry->second, address + index));
  }
  return absl::OkStatus();
}

// Stores the plain `blocks` of the pending chunk at `address` scrambled, except for blocks of zeros.
Task<Status> write_pending_chunk(JoinedDevice& device, Superblock& superblock, BlockAddress address, Buffer blocks) {
  const Buffer scrambled = BlockScrambler(superblock).scramble_blocks(address, blocks);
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
  co_return co_await device.sync();
}

}  // namespace

BlockScrambler::BlockScrambler(const Superblock& superblock) : progress_(superblock.scrambling_progress) {
  const SecretKey& key = superblock.scrambling_key;
  if (key == SecretKey{}) return;
  for (size_t index = 0; const BlockRun chunk : superblock.compute_geometry().list_scrambling_chunks()) {
    if (!progress_.plain_chunks.get_bit(index++)) append_run(chunk, scrambled_runs_);
    if (index == progress_.pending_chunk_number) pending_chunk_ = chunk;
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

Buffer BlockScrambler::unscramble_blocks(BlockAddress address, ByteSpan blocks) const {
  Buffer result = scramble_blocks(address, blocks);
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes, ++address) {
    if (!pending_chunk_.contains({address, 1})) continue;
    const std::optional<Buffer> plain =
        restore_skipped_block(address - pending_chunk_.address, blocks.subspan(offset, kBlockBytes));
    if (plain) std::ranges::copy(*plain, result.data() + offset);
  }
  return result;
}

Buffer BlockScrambler::restore_pending_block(size_t block_index, ByteSpan stored) const {
  constexpr size_t kSectorCount = kBlockBytes / kSectorBytes;
  Buffer plain = scramble_blocks(pending_chunk_.address + block_index, stored);
  for (size_t index = 0; index < kSectorCount; ++index) {
    if (get_first_bit(stored, index) == progress_.first_bits.get_bit(block_index * kSectorCount + index)) {
      std::ranges::copy(stored.subspan(index * kSectorBytes, kSectorBytes), plain.data() + index * kSectorBytes);
    } else {
      FEDPOOL_COVER("store.scrambling_resumed");
    }
  }
  return plain;
}

std::optional<Buffer> BlockScrambler::restore_skipped_block(size_t block_index, ByteSpan stored) const {
  Buffer plain = restore_pending_block(block_index, stored);
  if (hash_block(block_index, plain) != progress_.block_hashes[progress_.get_hash_index(block_index)])
    return std::nullopt;
  return plain;
}

uint32_t BlockScrambler::hash_block(size_t block_index, ByteSpan plain) const {
  return XXH3_64bits_withSeed(plain.data(), plain.size(), XXH3_64bits_withSeed(pad_.data(), pad_.size(), block_index));
}

Task<Result<Buffer>> ScrambledDevice::read(uint64_t offset, size_t length) {
  return scrambler_.has_scrambled_block({to_address(offset), length / kBlockBytes})
             ? read_scrambled_blocks(offset, length)
             : device_.read(offset, length);
}

Task<Result<Buffer>> ScrambledDevice::read_scrambled_blocks(uint64_t offset, size_t length) {
  const Result<Buffer> blocks = co_await device_.read(offset, length);
  FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
  co_return scrambler_.unscramble_blocks(to_address(offset), *blocks);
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
  if (progress.pending_chunk_number != 0) co_return absl::OkStatus();
  const Geometry geometry = superblock.compute_geometry();
  const std::vector<BlockRun> chunks = geometry.list_scrambling_chunks();
  JoinedDevice device(data_device, log_device, geometry);
  const BlockScrambler scrambler(superblock);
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
    progress.block_hashes = {};
    for (size_t index = 0; index < chunks[chunk_index].block_count; ++index) {
      progress.block_hashes[progress.get_hash_index(index)] ^=
          scrambler.hash_block(index, slice_blocks(*blocks, index, 1));
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_pending_chunk(device, superblock, chunks[chunk_index].address, *blocks));
    progress.pending_chunk_number = 0;
  }
  co_return has_progress ? co_await write_superblock(data_device, superblock) : absl::OkStatus();
}

Task<Status> scramble_pending_chunk(Device& data_device, Device* log_device, Superblock& superblock) {
  ScramblingProgress& progress = superblock.scrambling_progress;
  const uint64_t chunk_number = progress.pending_chunk_number;
  if (chunk_number == 0) co_return absl::OkStatus();
  const Geometry geometry = superblock.compute_geometry();
  const std::vector<BlockRun> chunks = geometry.list_scrambling_chunks();
  if (chunk_number > chunks.size()) {
    co_return absl::DataLossError(fmt::format("the superblock is corrupt: it names chunk_number={}", chunk_number));
  }
  JoinedDevice device(data_device, log_device, geometry);
  const BlockRun chunk = chunks[chunk_number - 1];
  const Result<std::vector<std::optional<Buffer>>> blocks = co_await read_pending_chunk(device, chunk);
  FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
  const bool has_skipped_blocks = progress.has_skipped_blocks != 0;
  if (!has_skipped_blocks) FEDPOOL_CO_RETURN_IF_ERROR(check_skipped_blocks(progress, chunk.address, *blocks));
  const BlockScrambler scrambler(superblock);
  Buffer plain_blocks = Buffer::allocate_zeroed(to_byte_count(chunk.block_count));
  auto skipped_hashes = progress.block_hashes;
  for (size_t index = 0; index < chunk.block_count; ++index) {
    const std::optional<Buffer>& stored = (*blocks)[index];
    if (!stored) continue;
    const std::optional<Buffer> plain = has_skipped_blocks ? scrambler.restore_skipped_block(index, *stored)
                                                           : scrambler.restore_pending_block(index, *stored);
    if (!plain) continue;
    std::ranges::copy(*plain, plain_blocks.data() + to_byte_count(index));
    skipped_hashes[progress.get_hash_index(index)] ^= scrambler.hash_block(index, *plain);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_pending_chunk(device, superblock, chunk.address, plain_blocks));
  progress.block_hashes = skipped_hashes;
  progress.has_skipped_blocks = std::ranges::all_of(*blocks, &std::optional<Buffer>::has_value) ? 0 : 1;
  if (progress.has_skipped_blocks == 0) {
    progress.pending_chunk_number = 0;
  } else {
    log_warning("the conversion to format {} waits until a later start can read the blocks from block_address={}",
                kFormatVersion, chunk.address);
  }
  // The recovery may write to the chunk.
  co_return co_await write_superblock(data_device, superblock);
}

}  // namespace fedpool::store
