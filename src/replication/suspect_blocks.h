#pragma once

#include <set>

#include "replication/replica_host.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// The blocks of one member that a failed read has covered, and that are not yet verified or repaired.
class SuspectBlocks {
 public:
  using BlockId = std::pair<VolumeId, uint64_t>;

  // Loads the persisted blocks.
  SuspectBlocks(store::MetadataStore& metadata, GrantId grant_id);

  [[nodiscard]] const std::set<BlockId>& get_blocks() const { return blocks_; }
  // Set while blocks from there on may be missing, because they exceeded the limit on memory or on persisted blocks.
  std::optional<BlockId>& get_scan_cursor() { return scan_cursor_; }
  // Whether the blocks have reached the limit on memory.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool may_contain_any(VolumeId volume_id, BlockRange blocks) const;
  // Returns whether any block is new.
  bool add_blocks(VolumeId volume_id, BlockRange blocks);
  void remove_block(BlockId block) { blocks_.erase(block); }
  Task<Status> persist_blocks();
  // Persists `block`, runs `write`, which stores its lost block marker, and adds the block.
  Task<Status> add_lost_block(BlockId block, Task<Status> write);
  // Forgets all blocks, durably.
  Task<Status> delete_blocks();

  // What one attempt to repair every block has left.
  struct RepairResult {
    size_t block_count = 0;
    std::vector<CorruptRange> ranges;
    std::vector<GrantId> searched_grant_ids;
    std::vector<GrantId> retained_grant_ids;
  };
  void set_repair_result(RepairResult result);
  void fill_status(ReplicaStatus& status) const;

 private:
  store::MetadataStore& metadata_;
  std::string key_;
  std::set<BlockId> blocks_;
  std::set<BlockId> pending_markers_;  // Not in blocks_ yet, because a verification would find them intact.
  std::optional<BlockId> scan_cursor_;
  RepairResult repair_result_;
};

}  // namespace fedpool::replication
