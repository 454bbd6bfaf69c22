#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <span>

#include "store/index/block_index.h"
#include "store/journal/tail_areas.h"
#include "store/store.h"

namespace fedpool::store {

// An object, and the index of the first block of one of its cells.
using CellId = std::pair<ObjectId, uint64_t>;

// The next blocks of a write, within one cell.
struct Segment {
  WriteRecord* write;
  uint64_t block_count;
  BlockUse use;
  BlockAddress address = kNoAddress;  // If set, the blocks are already allocated, and `use` does not apply.
};

// Owns the free space, and places the data and the journal tail of a commit in few device requests. Performs no I/O.
//
// A cell of an object that is only partly written has a reservation, which keeps the rest of its device cell free.
// A log device takes the log and the tails, unless it is full.
//
// Reservations are not stored, and yield to any commit that needs their blocks.
class BlockAllocator {
 public:
  BlockAllocator(const Geometry& geometry, const BlockIndex& index, const StoreOptions& options);

  // Returns whether a commit can have `block_count` blocks.
  bool prepare_blocks(uint64_t block_count);
  // The same for whole cells.
  bool prepare_cells(uint64_t block_count);
  // Appends the runs of `segments` to their writes, after a successful prepare_blocks() for those without an address.
  // Returns the address for an inline tail, or kNoAddress if the commit needs a tail slot.
  BlockAddress allocate_commit(std::span<const Segment> segments);
  // The current commit must then write a tail slot with list_tail_areas().
  void renew_tail_areas();

  // Whether a free cell is left beside those that the log needs.
  [[nodiscard]] bool has_spare_cell() const;
  // Reserves a free cell, unless the log needs the last ones, in place of the reservation that `cell_id` has.
  bool reserve_cell(CellId cell_id);
  void release_reservation(CellId cell_id);
  [[nodiscard]] std::optional<BlockAddress> find_reservation(CellId cell_id) const;
  // Whether block `offset` of the device cell at `base` is a hole, or reserved for `cell_id`.
  [[nodiscard]] bool is_vacant(CellId cell_id, BlockAddress base, uint64_t offset) const;
  void take_vacant_block(CellId cell_id, BlockAddress base, uint64_t offset);
  // Returns one run of up to `max_blocks`, or nullopt if no block is free.
  std::optional<BlockRun> allocate_stray_run(uint64_t max_blocks);

  void free_run(BlockRun run);
  FreeSpaceMap& get_page_space() { return page_space_; }
  FreeSpaceMap& get_data_space() { return free_space_; }
  void free_tail(BlockAddress tail_address);
  [[nodiscard]] std::vector<BlockRun> list_tail_areas() const { return tail_areas_.list_areas(); }
  // Returns the size of the free cells, those in tail areas included.
  [[nodiscard]] uint64_t count_cell_blocks() const;
  [[nodiscard]] bool has_log() const { return geometry_.has_log_device() || count_cell_blocks() >= kCellBlocks; }
  // Returns by how much the log can grow: the free blocks of the log device, or else the free cells.
  [[nodiscard]] uint64_t count_log_blocks() const {
    return geometry_.has_log_device() ? log_space_.get_free_block_count() : count_cell_blocks();
  }

 private:
  struct Reservation {
    BlockAddress base;
    std::bitset<kCellBlocks> is_vacant;
    uint64_t commit_count;  // At its creation.
  };

  [[nodiscard]] bool may_strays_take_cells() const;
  [[nodiscard]] TailAreas::StraySource get_stray_source() const;
  [[nodiscard]] bool is_abandoned(CellId cell_id, const Reservation& reservation) const;
  void close_stray_run();
  // Releases the next reservation in cyclic order if its cell has no data, or if `is_forced`.
  void sweep_reservation(bool is_forced);
  // Allocates the last blocks of `block_count` in a tail area, if that saves a request.
  std::optional<BlockRun> allocate_inline_run(BlockUse use, uint64_t block_count);
  void allocate_runs(BlockUse use, uint64_t block_count, RunList& runs);

  const Geometry& geometry_;
  const BlockIndex& index_;
  const StoreOptions& options_;
  const size_t max_reservation_count_;
  FreeSpaceMap free_space_;
  FreeSpaceMap page_space_;
  FreeSpaceMap log_space_;  // Of the log device. Recovery scans all of it, so a tail may be anywhere there.
  TailAreas tail_areas_;
  absl::btree_map<CellId, Reservation> reservations_;
  CellId swept_cell_id_;
  uint64_t commit_count_ = 0;
  BlockRun open_stray_run_;  // The remainder of the cells from which allocate_stray_run() takes.
};

}  // namespace fedpool::store
