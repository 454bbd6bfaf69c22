#pragma once

#include <optional>
#include <string>

#include "store/store_state.h"

namespace fedpool::store {

// Encodes a StoreState in pieces. The state may change between calls; see BlockIndex. Performs no I/O.
class CheckpointEncoder {
 public:
  explicit CheckpointEncoder(const StoreState& state) : state_(state) {}

  // Returns the next `max_bytes` at most, padded to whole blocks; empty at the end. `max_bytes` is a multiple of
  // kBlockBytes.
  Buffer encode_piece(size_t max_bytes);

  // Both describe the pieces so far.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }

 private:
  void encode_next_extents();
  void encode_next_metadata();

  enum class Phase { kExtents, kMetadata, kFinished };

  const StoreState& state_;
  Phase phase_ = Phase::kExtents;
  ObjectId object_id_;
  uint64_t next_block_index_ = 0;  // In object_id_.
  std::optional<std::string> last_key_;
  Encoder pending_;
  uint64_t byte_count_ = 0;
  uint64_t checksum_ = 0;
};

// Returns the checksum of a checkpoint after `blocks`, given the checksum before them, which is initially 0.
uint64_t extend_checkpoint_checksum(uint64_t checksum, ByteSpan blocks);

// Returns where the parity of a checkpoint's group with `group_index` is, unless the checkpoint extends that far.
BlockRun get_parity_run(BlockRun region, uint32_t group_index);

}  // namespace fedpool::store
