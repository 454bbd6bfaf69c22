#pragma once

#include "runtime/condition.h"
#include "store/allocator/block_mover.h"
#include "store/block_reader.h"
#include "store/write_back_controller.h"

namespace fedpool::store {

// Returns strays to their cells, with device time that nothing else uses. Strays come from a time at which the device
// was half empty, from the log at a crash, and from older format versions.
//
// A pass visits the cells of all objects. If a cell lacks a home, the pass moves it to a free one. It makes free cells
// by evacuating zones of the device into the holes elsewhere.
//
// It runs only where the result lasts: while overwrites use the log, or while there are none.
class Defragmenter {
 public:
  Defragmenter(Scheduler& scheduler, const BlockIndex& index, BlockAllocator& allocator, BlockReader& reader,
               PageLoader& loader, WriteBackController& write_back, const StoreOptions& options);

  // Call for each commit with data.
  void handle_commit(uint64_t stray_count);

 private:
  Task<> run_passes();
  Task<> run_pass();
  [[nodiscard]] bool is_pass_due() const;
  [[nodiscard]] bool may_run() const;
  // Returns the next cell with data for which `is_selected` is true. Pauses to limit its CPU time.
  Task<std::optional<CellLayout>> find_cell(IndexCursor& cursor, std::function<bool(const CellLayout&)> is_selected);
  // Evacuates zones until a cell is spare. Returns false if one round over the device does not achieve that.
  Task<bool> make_spare_cell();
  Task<> evacuate_zone(BlockRun zone);

  Scheduler& scheduler_;
  const BlockIndex& index_;
  BlockAllocator& allocator_;
  PageLoader& loader_;
  WriteBackController& write_back_;
  const BackgroundPacing& pacing_;
  BlockMover mover_;
  TimePoint last_write_time_;
  uint64_t stray_count_;             // Since the start of the last pass, at most.
  uint64_t scanned_cell_count_ = 0;  // Since the last pause.
  Condition pass_due_;
  TaskScope tasks_;
};

}  // namespace fedpool::store
