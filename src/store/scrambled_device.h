#pragma once

#include "store/format/superblock.h"

// A host searches both ends of each block device for the signatures of file systems, RAID members and partition tables,
// and acts on what it finds. The store therefore scrambles the blocks of objects there with a key that no tenant knows.

namespace fedpool::store {

// Scrambles the blocks of Geometry::list_scrambling_chunks(), except the chunks that the superblock lists as plain. Has
// no effect if the scrambling key is zero.
class BlockScrambler {
 public:
  explicit BlockScrambler(const Superblock& superblock);

  [[nodiscard]] bool has_scrambled_block(BlockRun run) const;
  // Returns a copy of the blocks at `address`, scrambled if they are plain, and plain if they are scrambled.
  [[nodiscard]] Buffer scramble_blocks(BlockAddress address, ByteSpan blocks) const;
  // Returns the plain contents of the stored `blocks`, among which the conversion may have skipped some.
  [[nodiscard]] Buffer unscramble_blocks(BlockAddress address, ByteSpan blocks) const;

  // These take a block of the pending chunk, and its index there.
  // Returns the plain contents of a block that nothing but the conversion has written.
  [[nodiscard]] Buffer restore_pending_block(size_t block_index, ByteSpan stored) const;
  // Returns those contents if the conversion has skipped the block, and nothing has overwritten it.
  [[nodiscard]] std::optional<Buffer> restore_skipped_block(size_t block_index, ByteSpan stored) const;
  [[nodiscard]] uint32_t hash_block(size_t block_index, ByteSpan plain) const;

 private:
  ScramblingProgress progress_;
  BlockRun pending_chunk_;
  RunList scrambled_runs_;
  std::array<uint8_t, kSectorBytes> pad_{};
};

// Applies a BlockScrambler to one device of a store.
class ScrambledDevice final : public Device {
 public:
  // `first_address` is the address of the first block of `device` in the store.
  ScrambledDevice(Device& device, const Superblock& superblock, BlockAddress first_address)
      : device_(device), scrambler_(superblock), first_address_(first_address) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override { return device_.sync(); }

 private:
  [[nodiscard]] BlockAddress to_address(uint64_t offset) const { return first_address_ + offset / kBlockBytes; }
  Task<Result<Buffer>> read_scrambled_blocks(uint64_t offset, size_t length);

  Device& device_;
  const BlockScrambler scrambler_;
  const BlockAddress first_address_;
};

// The devices of a store as its other parts see them.
class ScrambledDevices {
 public:
  // `log_device` may be null unless `superblock` names one.
  ScrambledDevices(Device& data_device, Device* log_device, const Superblock& superblock);

  Device& get_data_device() { return data_device_; }
  Device* get_log_device() { return log_device_ ? &*log_device_ : nullptr; }

 private:
  ScrambledDevice data_device_;
  std::optional<ScrambledDevice> log_device_;
};

// Gives the superblock of an existing store its scrambling key. All its chunks are then plain.
void start_scrambling(Superblock& superblock);
// Scrambles the plain chunks in place, and records that in `superblock`. A chunk that cannot be read stays plain, and
// so do all of them while the pending chunk has skipped blocks.
Task<Status> scramble_plain_chunks(Device& data_device, Device* log_device, Superblock& superblock);
// Completes the chunk at which that function was interrupted, if any, except for unreadable blocks. Call it before any
// other read of a chunk.
Task<Status> scramble_pending_chunk(Device& data_device, Device* log_device, Superblock& superblock);

}  // namespace fedpool::store
