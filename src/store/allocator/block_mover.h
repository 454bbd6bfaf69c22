#pragma once

#include "store/allocator/cell_layout.h"
#include "store/block_reader.h"
#include "store/write_back_controller.h"

namespace fedpool::store {

// Moves the stored blocks of one cell at a time: it reads them, and gives them new homes in the WriteBackCache. A move
// skips the blocks that are unreadable or change meanwhile.
class BlockMover {
 public:
  using OffsetFilter = std::function<bool(uint64_t offset)>;

  BlockMover(Scheduler& scheduler, BlockAllocator& allocator, BlockReader& reader, WriteBackController& write_back,
             const BackgroundPacing& pacing, BackgroundPriority priority)
      : scheduler_(scheduler),
        allocator_(allocator),
        reader_(reader),
        write_back_(write_back),
        pacing_(pacing),
        priority_(priority) {}

  // Whether the strays of `layout` can move to its present home.
  [[nodiscard]] bool is_home_vacant(const CellLayout& layout) const;
  // Moves the blocks of `layout` that are not yet in the device cell at `base`, or else in a new one. Returns their
  // number.
  Task<uint64_t> gather_cell(const CellLayout& layout, std::optional<BlockAddress> base);
  // Makes strays of the blocks whose offset `is_selected`.
  Task<> displace_blocks(const CellLayout& layout, OffsetFilter is_selected);

 private:
  using BlockList = std::vector<WriteBackCache::Block>;

  Task<BlockList> read_blocks(const CellLayout& layout, OffsetFilter is_selected);

  Scheduler& scheduler_;
  BlockAllocator& allocator_;
  BlockReader& reader_;
  WriteBackController& write_back_;
  const BackgroundPacing& pacing_;
  const BackgroundPriority priority_;  // Of the reads.
};

}  // namespace fedpool::store
