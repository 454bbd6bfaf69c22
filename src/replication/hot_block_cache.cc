#include "replication/hot_block_cache.h"

#include "base/test_hooks.h"
#include "replication/shaped_store.h"
#include "replication/version_merge.h"

namespace fedpool::replication {
namespace {

constexpr int kSlotBits = 10;
constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kMaxReadBlocks = 16;
constexpr int kMinCachedScore = 2;
constexpr int kMaxScore = 16;

}  // namespace

std::optional<store::BlockData> HotBlockCache::find_blocks(store::ObjectId object_id, BlockRange blocks,
                                                           const ExtentList& extents) {
  if (slots_.empty() || blocks.size() > kMaxReadBlocks) return std::nullopt;
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    const Slot& slot = get_slot(object_id, block);
    if (slot.data.empty() || slot.object_id != object_id || slot.block_index != block ||
        slot.version != find_extent(extents, block).version) {
      return std::nullopt;
    }
  }
  store::BlockData contents{.extents = extents, .data = Buffer::allocate(blocks.size() * kBlockBytes)};
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    Slot& slot = get_slot(object_id, block);
    slot.score = std::min(slot.score + 1, kMaxScore);
    copy_blocks(slot.data, contents.data, block - blocks.begin);
    contents.checksums.push_back(slot.checksum);
  }
  FEDPOOL_COVER("replication.hot_block_read");
  return contents;
}

void HotBlockCache::record_read(store::ObjectId object_id, BlockRange blocks, const store::BlockData& contents) {
  if (blocks.size() > kMaxReadBlocks || contents.data.empty()) return;
  slots_.resize(size_t{1} << kSlotBits);
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    Slot& slot = get_slot(object_id, block);
    if (slot.object_id != object_id || slot.block_index != block) {
      if (--slot.score > 0) continue;
      slot = {object_id, block};
    }
    slot.score = std::min(slot.score + 1, kMaxScore);
    if (slot.score < kMinCachedScore) continue;
    slot.version = find_extent(contents.extents, block).version;
    slot.checksum = contents.checksums[block - blocks.begin];
    slot.data = Buffer::copy_from(slice_blocks(contents.data, blocks.begin, {block, block + 1}));
  }
}

HotBlockCache::Slot& HotBlockCache::get_slot(store::ObjectId object_id, uint64_t block_index) {
  const uint64_t object_hash = (to_number(object_id.grant_id) + to_number(object_id.volume_id)) * kHashMultiplier;
  return slots_[(object_hash + block_index) * kHashMultiplier >> (64 - kSlotBits)];
}

}  // namespace fedpool::replication
