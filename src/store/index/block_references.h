#pragma once

#include <absl/container/btree_map.h>

#include "store/index/block_bitmap.h"

namespace fedpool::store {

// Counts the references of the index to each device block. Only a link adds a second one, and its source usually
// disappears with the next watermark, so few blocks are shared.
class BlockReferences {
 public:
  // The references of each shared block beyond the first.
  using SharedBlockMap = absl::btree_map<BlockAddress, uint32_t>;

  explicit BlockReferences(uint64_t address_count) : used_blocks_(address_count) {}

  // Adds the first reference to each block of `run`.
  void use_run(BlockRun run) { has_conflict_ |= !used_blocks_.set_blocks(run, /*is_used=*/true); }
  // Adds a further one.
  void share_run(BlockRun run);
  // Removes one, and appends the blocks that have none left to `freed_runs`.
  void free_run(BlockRun run, std::vector<BlockRun>& freed_runs);

  void load_record(const BitmapRecord& record) { used_blocks_.set_chunk(record); }
  void load_record(const SharedBlockRecord& record) { shared_blocks_[record.address] = record.link_count; }

  [[nodiscard]] const BlockBitmap& get_used_blocks() const { return used_blocks_; }
  [[nodiscard]] const SharedBlockMap& get_shared_blocks() const { return shared_blocks_; }
  // Returns whether a free block was freed, or a used one taken, since the last call. That is normal during replay,
  // because a checkpoint has a later state of the bitmap than of the leaves.
  bool take_conflict() { return std::exchange(has_conflict_, false); }

 private:
  void free_unshared_run(BlockRun run, std::vector<BlockRun>& freed_runs);

  BlockBitmap used_blocks_;
  SharedBlockMap shared_blocks_;
  bool has_conflict_ = false;
};

}  // namespace fedpool::store
