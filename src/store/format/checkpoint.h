#pragma once

#include <deque>
#include <optional>
#include <string>

#include "store/index/object_snapshot.h"
#include "store/store_state.h"

namespace fedpool::store {

// Encodes the resident part of a StoreState in pieces, while the state changes. Performs no I/O.
//
// The objects, leaves and shared blocks are those at the construction of the encoder. The bitmap and the metadata may
// be later, which is harmless, because replaying a record overwrites the bits and keys that it changed.
class CheckpointEncoder {
 public:
  explicit CheckpointEncoder(const StoreState& state);

  // Returns the next `max_bytes` at most, padded to whole blocks; empty at the end. `max_bytes` is a multiple of
  // kBlockBytes.
  Buffer encode_piece(size_t max_bytes);

  // Both describe the pieces so far.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] uint64_t get_checksum() const { return checksum_; }

 private:
  // Each returns false if its part is complete.
  bool encode_next_object();
  bool encode_next_leaves();
  bool encode_next_shared_block();
  bool encode_next_bitmap_chunk();
  bool encode_next_metadata();
  void encode_leaves(std::span<const LeafDirectory::Slot> slots);

  const StoreState& state_;
  // What is encoded is released at once, so that freeing replaced leaves takes many short steps.
  ObjectSnapshot objects_;
  std::deque<std::shared_ptr<BlockIndex::Object>> garbage_;
  std::vector<std::shared_ptr<const LeafDirectory::BranchSlots>> branches_;  // Of the current object, in reverse order.
  UndoLog undo_log_;                                                         // Of the current object.
  BlockReferences::SharedBlockMap shared_blocks_;
  uint64_t next_chunk_index_ = 0;
  const uint64_t chunk_count_;
  std::optional<std::string> last_key_;
  bool is_finished_ = false;
  Encoder pending_;
  uint64_t byte_count_ = 0;
  uint64_t checksum_ = 0;
};

// Returns an upper bound of the size of a checkpoint of `state`.
uint64_t bound_checkpoint_bytes(const StoreState& state);

// Returns the checksum of a checkpoint after `blocks`, given the checksum before them, which is initially 0.
uint64_t extend_checkpoint_checksum(uint64_t checksum, ByteSpan blocks);

// Returns where the parity of a checkpoint's group with `group_index` is, unless the checkpoint extends that far.
BlockRun get_parity_run(BlockRun region, uint32_t group_index);

}  // namespace fedpool::store
