#pragma once

#include "store/allocator/cell_layout.h"
#include "store/journal/change.h"
#include "store/write_back_controller.h"

namespace fedpool::store {

// Decides where the data of a commit goes, so that each cell of an object stays contiguous. Performs no I/O.
//
//  - A write of a whole cell takes a free cell, if there is one.
//  - A write of one I/O unit or more whose place in its cell is vacant goes there directly, and so does a shorter one
//    while the log is full.
//  - Any other goes to the log, and the WriteBackCache later returns it to its home.
//  - It becomes a stray instead if it has no contiguous home, or if the WriteBackController declines it.
class WritePlanner {
 public:
  WritePlanner(const BlockIndex& index, BlockAllocator& allocator, const WriteBackController& write_back)
      : index_(index), allocator_(allocator), write_back_(write_back) {}

  // Sets the runs and the logged blocks of the changes with data, which have `block_count` prepared blocks. Returns as
  // BlockAllocator::allocate_commit.
  BlockAddress place_commit(std::span<Change> changes, uint64_t block_count);
  // Returns the number of blocks that have become strays since the last call.
  uint64_t take_stray_count() { return std::exchange(stray_count_, 0); }

 private:
  // `adjacent_blocks` are those of all writes that continue each other, and include `blocks`. Returns nullopt for
  // strays.
  std::optional<Segment> plan_segment(Change& change, BlockRange blocks, BlockRange adjacent_blocks);
  [[nodiscard]] bool may_reserve_sparse_cell() const;
  // Returns the device cell whose vacant blocks `layout` may take, or kNoAddress.
  BlockAddress find_base(const CellLayout& layout, bool may_reserve);

  const BlockIndex& index_;
  BlockAllocator& allocator_;
  const WriteBackController& write_back_;
  bool may_take_blocks_ = false;   // Besides those of the commit.
  bool takes_cell_ = false;        // The latest segment, and the others in its cell.
  uint64_t cell_block_count_ = 0;  // Of the commit so far.
  uint64_t stray_count_ = 0;
  std::vector<Segment> segments_;  // Reused to avoid allocations.
};

}  // namespace fedpool::store
