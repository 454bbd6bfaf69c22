#pragma once

#include <set>

#include "replication/replica_host.h"
#include "store/metadata_store.h"

namespace fedpool::replication {

// The blocks of one member that a failed read has covered, and that are not yet verified or repaired.
class SuspectBlocks {
 public:
  using BlockId = std::pair<VolumeId, uint64_t>;

  // After a restart, a read or the scrub must find further blocks again.
  static constexpr size_t kMaxPersistedCount = 256;

  // Loads the persisted blocks.
  SuspectBlocks(store::MetadataStore& metadata, GrantId grant_id);

  [[nodiscard]] const std::set<BlockId>& get_blocks() const { return blocks_; }
  // Returns whether any block is new. Ignores blocks beyond a limit on memory.
  bool add_blocks(VolumeId volume_id, BlockRange blocks);
  void remove_block(BlockId block) { blocks_.erase(block); }
  Task<Status> persist_blocks();
  // Forgets all blocks, durably.
  Task<Status> delete_blocks();

  // What one attempt to repair every block has left.
  struct RepairResult {
    size_t block_count = 0;
    std::vector<CorruptRange> ranges;
    std::vector<GrantId> searched_grant_ids;
  };
  void set_repair_result(RepairResult result);
  void fill_status(ReplicaStatus& status) const;

 private:
  store::MetadataStore& metadata_;
  std::string key_;
  std::set<BlockId> blocks_;
  RepairResult repair_result_;
};

}  // namespace fedpool::replication
