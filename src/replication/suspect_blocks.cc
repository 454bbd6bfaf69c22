#include "replication/suspect_blocks.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr size_t kMaxBlockCount = 65536;
// A record with this many blocks stands for any number of further ones.
constexpr size_t kMaxPersistedCount = 256;

struct StoredBlockId {
  VolumeId volume_id;
  uint32_t block;
};

}  // namespace

SuspectBlocks::SuspectBlocks(store::MetadataStore& metadata, GrantId grant_id)
    : metadata_(metadata), key_(fmt::format("replication/suspects/{:016x}", to_number(grant_id))) {
  const std::string value = metadata_.get_metadata(key_).value_or("");
  for (const StoredBlockId& stored : decode_array<std::vector<StoredBlockId>>(to_bytes(value))) {
    blocks_.emplace(stored.volume_id, stored.block);
  }
  if (value.size() >= kMaxPersistedCount * sizeof(StoredBlockId)) scan_cursor_.emplace();
}

bool SuspectBlocks::is_full() const { return blocks_.size() >= kMaxBlockCount; }

bool SuspectBlocks::may_contain_any(VolumeId volume_id, BlockRange blocks) const {
  const auto contains_any = [&](const std::set<BlockId>& suspects) {
    return suspects.lower_bound({volume_id, blocks.begin}) != suspects.lower_bound({volume_id, blocks.end});
  };
  return scan_cursor_ || contains_any(blocks_) || contains_any(pending_markers_);
}

bool SuspectBlocks::add_blocks(VolumeId volume_id, BlockRange blocks) {
  const size_t previous_count = blocks_.size();
  if (is_full()) {
    scan_cursor_.emplace();
    return false;
  }
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) blocks_.emplace(volume_id, block);
  if (blocks_.size() == previous_count) return false;
  repair_result_.searched_grant_ids.clear();
  return true;
}

Task<Status> SuspectBlocks::persist_blocks() {
  std::vector<StoredBlockId> stored;
  for (const std::set<BlockId>* blocks : {&pending_markers_, &blocks_}) {
    for (auto entry = blocks->begin(); entry != blocks->end() && stored.size() < kMaxPersistedCount; ++entry) {
      stored.push_back({entry->first, static_cast<uint32_t>(entry->second)});
    }
  }
  if (scan_cursor_) stored.resize(kMaxPersistedCount);
  store::MetadataChange change{key_};
  if (!stored.empty()) change.value = to_text(get_array_bytes(stored));
  if (metadata_.get_metadata(key_) == change.value) co_return absl::OkStatus();
  co_return co_await metadata_.commit_metadata({std::move(change)});
}

Task<Status> SuspectBlocks::add_lost_block(BlockId block, Task<Status> write) {
  pending_markers_.insert(block);
  const absl::Cleanup add_block = [&] {
    pending_markers_.erase(block);
    add_blocks(block.first, {block.second, block.second + 1});
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await persist_blocks());
  co_return co_await write;
}

Task<Status> SuspectBlocks::delete_blocks() {
  if (std::exchange(blocks_, {}).empty() && !metadata_.get_metadata(key_)) co_return absl::OkStatus();
  co_return co_await metadata_.commit_metadata({store::MetadataChange{key_}});
}

void SuspectBlocks::set_repair_result(RepairResult result) {
  repair_result_ = std::move(result);
  // The attempt has missed a block that was added meanwhile.
  if (repair_result_.block_count != blocks_.size()) repair_result_.searched_grant_ids.clear();
}

void SuspectBlocks::fill_status(ReplicaStatus& status) const {
  status.corrupt_block_count = std::max<size_t>(blocks_.size(), scan_cursor_ ? 1 : 0);
  status.corrupt_ranges = repair_result_.ranges;
  // A peer may be able to repair the blocks that the scan has yet to find, also while it waits for memory.
  if (scan_cursor_) return;
  status.searched_grant_ids = repair_result_.searched_grant_ids;
  status.retained_grant_ids = repair_result_.retained_grant_ids;
}

}  // namespace fedpool::replication
