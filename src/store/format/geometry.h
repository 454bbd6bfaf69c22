#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace fedpool::store {

// Version 2 keeps two copies of each journal page on all but small devices, version 3 adds packed blocks, version 4
// index pages, version 5 wide addresses, links and log devices, and version 6 scrambled blocks. Opening a device
// converts it to the latest version.
inline constexpr uint32_t kMinFormatVersion = 1;
inline constexpr uint32_t kMinPagedFormatVersion = 4;
inline constexpr uint32_t kMinLogDeviceFormatVersion = 5;
inline constexpr uint32_t kFormatVersion = 6;

// The index of a block on the device. Address 0 holds a superblock, so it also stands for "no data".
using BlockAddress = uint64_t;
inline constexpr BlockAddress kNoAddress = 0;
// No device of versions 1 to 4 reaches this address. Records need four more bytes from here on.
inline constexpr BlockAddress kFirstWideAddress = (uint64_t{1} << 32) - 256;

constexpr uint64_t to_byte_count(uint64_t block_count) { return block_count * kBlockBytes; }

// Consecutive device blocks.
struct BlockRun {
  BlockAddress address = kNoAddress;
  uint64_t block_count = 0;

  [[nodiscard]] uint64_t get_end() const { return address + block_count; }
  [[nodiscard]] bool contains(BlockRun other) const { return address <= other.address && other.get_end() <= get_end(); }
  // Removes and returns the first `max_blocks` at most.
  BlockRun remove_prefix(uint64_t max_blocks) {
    const BlockRun prefix{address, std::min(block_count, max_blocks)};
    *this = {address + prefix.block_count, block_count - prefix.block_count};
    return prefix;
  }
  auto operator<=>(const BlockRun&) const = default;
};

using RunList = absl::InlinedVector<BlockRun, 2>;

// Joins `run` with the last of `runs` if they are adjacent.
inline void append_run(BlockRun run, RunList& runs) {
  if (!runs.empty() && runs.back().get_end() == run.address) {
    runs.back().block_count += run.block_count;
  } else {
    runs.push_back(run);
  }
}

inline constexpr uint32_t kSuperblockCount = 2;
inline constexpr uint32_t kLogLabelCount = 2;
// Twice the largest write-back cache. Recovery scans all of them.
inline constexpr uint64_t kMaxLogBlocks = 32768;
inline constexpr uint32_t kMaxCommitsInFlight = 8;
// More than kMaxCommitsInFlight, so that no write in flight replaces the latest completed one.
inline constexpr uint32_t kTailSlotCount = 9;
inline constexpr uint32_t kTailSlotBlocks = 2;
inline constexpr BlockRun kTailSlots{kSuperblockCount, kTailSlotCount* kTailSlotBlocks};

// Upper bounds of encoded sizes in a checkpoint, apart from the further bytes of wide addresses.
inline constexpr uint64_t kEncodedExtentBytes = 24;
inline constexpr uint64_t kEncodedChecksumBytes = 4;
inline constexpr uint64_t kEncodedObjectBytes = 43;
inline constexpr uint64_t kEncodedLeafBytes = 96;
// A leaf without a page splits into parts of at least this size.
inline constexpr uint64_t kMinSplitLeafBytes = 2 * kKiB;
// A checkpoint has this much room above Geometry::index_capacity_bytes.
inline constexpr uint64_t kIndexReserveBytes = 7 * kKiB;

// libblkid reads up to the block at 4 MiB (LUKS2), and less than 2 MiB before the end (Promise RAID).
inline constexpr uint64_t kProbedBlocks = 4 * kMiB / kBlockBytes + 1;
inline constexpr uint64_t kScramblingChunkBlocks = 256;
inline constexpr size_t kMaxScramblingChunks =
    2 * divide_rounding_up(kProbedBlocks, kScramblingChunkBlocks) + kMaxLogBlocks / kScramblingChunkBlocks;

// A page takes two blocks at least. So many of the data region may hold pages if their own region has no free ones.
inline constexpr uint32_t kMinPageBlocks = 2;

// The regions and limits of a store. They are a function of the device sizes and the format version.
struct Geometry {
  BlockRun journal;
  uint32_t page_copy_count = 1;  // The copies of a journal page are adjacent.
  BlockRun checkpoints[2];
  BlockRun index_pages;  // Between the checkpoints.
  BlockRun data;
  BlockRun log;  // Empty without a log device. The addresses of that device follow `data`, and begin with its labels.
  // Less than data.block_count: the remainder lets overwrites proceed on a full device.
  uint64_t capacity_blocks = 0;
  uint64_t index_capacity_bytes = 0;  // For BlockIndex::get_encoded_bytes.
  uint64_t metadata_capacity_bytes = 0;

  [[nodiscard]] bool is_legacy() const { return index_pages.block_count == 0; }
  [[nodiscard]] bool has_log_device() const { return log.block_count > 0; }
  // Returns the addresses that can hold the blocks of objects.
  [[nodiscard]] BlockRun get_block_region() const {
    return {data.address, std::max(data.get_end(), log.get_end()) - data.address};
  }
  // Returns the blocks that a BlockScrambler changes, in ascending chunks of up to kScramblingChunkBlocks.
  [[nodiscard]] std::vector<BlockRun> list_scrambling_chunks() const;
  // Returns how many blocks stay free beside the capacity and the retained blocks.
  [[nodiscard]] uint64_t get_spare_blocks() const;
  [[nodiscard]] uint64_t get_page_count() const { return journal.block_count / page_copy_count; }
  [[nodiscard]] BlockAddress get_page_address(uint64_t page_number) const {
    return journal.address + page_number % get_page_count() * page_copy_count;
  }
};

// `device_bytes` must be in [kMinDeviceBytes, kMaxDeviceBytes].
Geometry compute_geometry(uint64_t device_bytes, uint32_t format_version = kFormatVersion,
                          uint64_t log_block_count = 0);

}  // namespace fedpool::store
