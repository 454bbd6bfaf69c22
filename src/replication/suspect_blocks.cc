#include "replication/suspect_blocks.h"

#include <fmt/core.h>

#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr size_t kMaxBlockCount = 65536;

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
}

bool SuspectBlocks::add_blocks(VolumeId volume_id, BlockRange blocks) {
  const size_t previous_count = blocks_.size();
  if (previous_count >= kMaxBlockCount) return false;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) blocks_.emplace(volume_id, block);
  if (blocks_.size() == previous_count) return false;
  repair_result_.searched_grant_ids.clear();
  return true;
}

Task<Status> SuspectBlocks::persist_blocks() {
  std::vector<StoredBlockId> stored;
  for (auto entry = blocks_.begin(); entry != blocks_.end() && stored.size() < kMaxPersistedCount; ++entry) {
    stored.push_back({entry->first, static_cast<uint32_t>(entry->second)});
  }
  store::MetadataChange change{key_};
  if (!stored.empty()) change.value = to_text(get_array_bytes(stored));
  if (metadata_.get_metadata(key_) == change.value) co_return absl::OkStatus();
  co_return co_await metadata_.commit_metadata({std::move(change)});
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
  status.corrupt_block_count = blocks_.size();
  status.corrupt_ranges = repair_result_.ranges;
  status.searched_grant_ids = repair_result_.searched_grant_ids;
}

}  // namespace fedpool::replication
