#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include "base/intrusive_list.h"
#include "store/device_io.h"
#include "store/index/block_index.h"
#include "store/io_cost.h"
#include "store/journal/change.h"

namespace fedpool::store {

// Holds the data of the blocks in the log until they have returned to their homes. Performs no I/O.
//
// A write to the log is an ordinary commit. The cache then keeps a copy of its data, and reserves its home: a vacant
// block of its cell, or the block that it replaced, once that is freed. Further overwrites and reads hit the cache. The
// least recently written data is written to its home. After a sync, a relocation record frees its blocks in the log.
// The cache holds nothing that is not durable, so dropping an entry only costs contiguity. A clean entry only serves
// reads.
class WriteBackCache {
 public:
  struct WriteBack {
    ObjectId object_id;
    BlockRange blocks;
    DeviceWrite write;
  };

  struct Block {
    ObjectId object_id;
    uint64_t block_index;
    Version version;
    uint32_t checksum;
    Buffer data;
  };

  // Selects the entries to evict.
  struct Eviction {
    size_t max_blocks;  // The target for get_idle_block_count().
    bool includes_moves;
  };

  // No block of `log_device_region` becomes a home.
  WriteBackCache(const BlockIndex& index, BlockRun log_device_region)
      : index_(index), log_device_region_(log_device_region) {}

  // Is called for each block that loses its home before it is there.
  std::function<void(ObjectRange)> handle_orphan = [](ObjectRange) {};

  // Caches the logged blocks of `change`, which has just been applied, and the others if `caches_all`. Appends the
  // homes that are not used to `freed_runs`.
  void add_write(const Change& change, bool caches_all, std::vector<BlockRun>& freed_runs);
  // Removes the awaited homes from `freed_runs`, the blocks that the commit with `commit_number` has freed.
  void reserve_homes(uint64_t commit_number, std::vector<BlockRun>& freed_runs);
  // Both make entries homeless, because the blocks that they have replaced are retained: those that await a block of
  // `run`, and the oldest ones beyond `max_count`.
  void abandon_awaited_homes(BlockRun run);
  void abandon_awaited_homes(size_t max_count);
  // Gives the oldest adjacent homeless entries new homes, and returns their number. `allocate_run` takes a maximum
  // length.
  size_t assign_other_homes(absl::FunctionRef<std::optional<BlockRun>(uint64_t)> allocate_run);

  // Makes the allocated, reusable block at `home` the home of `block`, unless `block` has changed or is being written
  // back. Appends the home that is not used to `freed_runs`.
  void move_block(const Block& block, BlockAddress home, std::vector<BlockRun>& freed_runs);

  // Evicts entries until the next one needs a write, and appends unused homes
  // to `freed_runs`. Returns whether that write can start: its home was reserved up to commit `reusable_number`.
  bool prepare_write_back(Eviction eviction, uint64_t reusable_number, std::vector<BlockRun>& freed_runs);
  // Call directly after prepare_write_back() has returned true for the same arguments.
  WriteBack start_write_back(Eviction eviction, uint64_t reusable_number, size_t max_blocks);
  void finish_write_back(const WriteBack& write_back, Device::Durability durability);
  // Enclose a sync of the device, which covers the write-backs that have finished before it starts. One runs at a time.
  void start_sync() { move_entries(kUnsynced, kSyncing); }
  void finish_sync() { move_entries(kSyncing, kAtHome); }
  // Offers a relocation record for the synced write-backs. If `commit_record` returns true, the record owns the home,
  // and must be applied before any other change of its blocks. Otherwise the blocks stay cached.
  void take_relocations(absl::FunctionRef<bool(WriteRecord&)> commit_record);
  // Returns false if it has dropped many and must be called again.
  bool drop_clean_entries(size_t max_blocks);
  // Drops a bounded number of the entries with a home that have no write in flight.
  void drop_entries(std::vector<BlockRun>& freed_runs);

  // Calls `visitor` in order with the block index and the current data of each cached block in `blocks`.
  void visit_blocks(ObjectId object_id, BlockRange blocks, absl::FunctionRef<void(uint64_t, ByteSpan)> visitor) const;
  [[nodiscard]] size_t get_block_count() const { return entries_.size(); }
  // Returns the reserved or awaited home of the block, if the cache has it at `version`.
  [[nodiscard]] std::optional<BlockAddress> find_home(ObjectId object_id, uint64_t block_index, Version version) const;
  [[nodiscard]] size_t get_home_count() const {
    return entries_.size() - counts_[kClean] - counts_[kAwaitingHome] - counts_[kHomeless];
  }
  [[nodiscard]] bool has_homeless_block() const { return counts_[kHomeless] > 0; }
  [[nodiscard]] size_t get_waiting_move_count() const { return counts_[kMoving]; }
  // Returns the number of blocks whose write-back has not started.
  [[nodiscard]] size_t get_idle_block_count() const { return counts_[kIdle]; }
  [[nodiscard]] size_t get_unsynced_block_count() const { return counts_[kUnsynced]; }
  [[nodiscard]] size_t get_relocation_count() const { return counts_[kAtHome]; }

 private:
  using Key = std::pair<ObjectId, uint64_t>;

  enum State : uint8_t {
    kAwaitingHome,
    kHomeless,
    kIdle,
    kMoving,
    kWritingBack,
    kWritingBackOldData,
    kUnsynced,
    kSyncing,
    kAtHome,
    kClean,
    kStateCount
  };

  struct Entry : ListHook {
    Key key;
    State state = kClean;
    BlockAddress home = kNoAddress;  // A clean entry keeps it, because its relocation may still be in flight.
    uint64_t reserving_commit_number = 0;
    Version version;
    uint32_t checksum = 0;
    PinnedPages pages;  // Of a move, which would fail without them.
    std::array<uint8_t, kBlockBytes> data;

    [[nodiscard]] bool has_home() const { return state != kClean && state != kHomeless; }
    [[nodiscard]] bool owns_home() const { return has_home() && state != kAwaitingHome; }
    [[nodiscard]] bool has_write_in_flight() const { return state == kWritingBack || state == kWritingBackOldData; }
  };

  // Moves `entry` to the end of the queue of `state`.
  void set_state(Entry& entry, State state);
  void move_entries(State source, State destination);
  // Returns nullptr if the eviction is complete.
  Entry* find_victim(Eviction eviction);
  void release_home(Entry& entry, std::vector<BlockRun>& freed_runs);
  void abandon_awaited_home(Entry& entry);
  void report_orphan(Key key);
  void erase_entry(Entry& entry);
  // Sets the home of `entry`, whose block had `previous` and is now in the log.
  void assign_home(Entry& entry, BlockAddress vacant_home, const StoredExtent& previous,
                   std::vector<BlockRun>& freed_runs);
  void drop_entry(Entry& entry, std::vector<BlockRun>& freed_runs);
  // Other changes than cached writes do not update the cache, so each use of an entry checks this. It is also false if
  // the index page of the block is not in memory.
  [[nodiscard]] bool is_current(const Entry& entry) const {
    return is_current(entry.key, entry.version, entry.checksum);
  }
  [[nodiscard]] bool is_current(Key key, Version version, uint32_t checksum) const;
  // Returns the current entry whose block index and home are both `step` away, if both are in the same state.
  Entry* find_neighbor(const Entry& entry, int step);

  const BlockIndex& index_;
  const BlockRun log_device_region_;
  std::array<IntrusiveList<Entry>, kStateCount> queues_;
  std::array<size_t, kStateCount> counts_{};
  // Never iterated, because its order differs between runs.
  absl::node_hash_map<Key, Entry> entries_;
  absl::btree_map<BlockAddress, Entry*> entries_by_awaited_home_;
};

}  // namespace fedpool::store
