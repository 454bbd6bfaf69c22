#pragma once

#include <array>
#include <optional>

#include "base/ids.h"
#include "runtime/device.h"
#include "store/format/geometry.h"
#include "store/format/keyed_checksum.h"

namespace fedpool::store {

// A secret that is drawn each time the store is opened and that marks the journal pages of that run. It never leaves
// the device, so tenant data cannot contain it.
using JournalKey = SecretKey;

// The bits of Superblock::required_features.
inline constexpr uint64_t kKeyedChecksumsFeature = 1;
inline constexpr uint64_t kSharedPageBlocksFeature = 2;
inline constexpr uint64_t kUndoLogFeature = 4;
inline constexpr uint64_t kSupportedFeatures = kKeyedChecksumsFeature | kSharedPageBlocksFeature | kUndoLogFeature;

struct CheckpointLocation {
  uint64_t region_index = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  // Replay starts at the first of these journal positions, and must reach the second. After a conversion from an
  // older format, the second is lower: it is the end of the last record in that format.
  uint64_t start_position = 0;
  uint64_t end_position = 0;
};

// The unit that a device writes atomically.
inline constexpr size_t kSectorBytes = 512;

// Bit i is bit i % 8 of byte i / 8.
template <size_t kBitCount>
struct StoredBits {
  std::array<uint8_t, round_up(kBitCount, 64) / 8> bytes{};

  [[nodiscard]] bool get_bit(size_t index) const { return (bytes[index / 8] >> index % 8 & 1) != 0; }
  void set_bit(size_t index, bool is_set) {
    if (get_bit(index) != is_set) bytes[index / 8] ^= 1 << index % 8;
  }
};

// The state of the conversion of an older format, by the indices of Geometry::list_scrambling_chunks().
struct ScramblingProgress {
  StoredBits<kMaxScramblingChunks> plain_chunks;
  // 1 plus the index of the chunk that may have both plain and scrambled sectors, or 0.
  uint32_t pending_chunk_number = 0;
  // 1 if a start has skipped unreadable blocks of that chunk. The store may have overwritten any block of it since.
  uint32_t has_skipped_blocks = 0;
  // The lowest bit of each plain sector of that chunk. Scrambling inverts it in each sector that it changes.
  StoredBits<kScramblingChunkBlocks * kBlockBytes / kSectorBytes> first_bits;
  // Element i is the XOR of the hashes of the plain blocks whose index in that chunk is i modulo the size. With
  // has_skipped_blocks, it is the hash of the skipped one among them, if any.
  std::array<uint32_t, 16> block_hashes{};

  [[nodiscard]] size_t get_hash_index(size_t block_index) const { return block_index % block_hashes.size(); }
};

// The root of the on-disk state. It lies within one sector, so a write of it cannot be torn.
struct Superblock {
  std::array<char, 16> magic{};
  uint32_t format_version = kFormatVersion;
  uint32_t checksum = 0;  // Of the whole block, with this field as zero.
  uint64_t revision = 0;
  ServerId server_id{};
  uint64_t device_bytes = 0;
  CheckpointLocation checkpoint;
  JournalKey journal_key{};
  // The first journal page with journal_key. All earlier pages are complete and in the journal region.
  uint64_t first_page_number = 0;
  // One bit for each extension of the format that the device uses.
  uint64_t required_features = 0;
  // For the checksums of data blocks. It is the journal key of the run that has set kKeyedChecksumsFeature.
  SecretKey checksum_key{};
  uint64_t log_block_count = 0;  // See Geometry::log.
  // See BlockScrambler. It is the journal key of the first run with format 6, and zero before that.
  SecretKey scrambling_key{};
  ScramblingProgress scrambling_progress;

  [[nodiscard]] Geometry compute_geometry() const {
    return store::compute_geometry(device_bytes, format_version, log_block_count);
  }
};
static_assert(sizeof(Superblock) <= kSectorBytes);

// Returns the latest intact copy, or nullopt if the device is empty. Fails as open_store() does.
// Sets `*intact_copy_count` unless it is null.
Task<Result<std::optional<Superblock>>> read_superblock(Device& device, uint32_t* intact_copy_count = nullptr);
// Fails with kFailedPrecondition unless `device`, which has no `label_name`, starts with zeros.
Task<Status> check_empty_prefix(Device& device, std::string device_name, std::string label_name);
// Increments the revision, and durably writes one copy after the other.
Task<Status> write_superblock(Device& device, Superblock& superblock);

// Returns the block that holds `superblock`, with its magic and checksum.
Buffer encode_superblock(Superblock superblock);

}  // namespace fedpool::store
