#include "replication/tail.h"

#include <algorithm>

#include "replication/wire.h"

namespace fedpool::replication {

Task<Result<ExtentList>> read_tail(Member& member, VolumeId volume_id, uint64_t first_block) {
  const BlockRange blocks{std::min(first_block, kAllBlocks.end), kAllBlocks.end};
  const VolumeStatePtr state = member.get_volume_state(volume_id);
  const CommitState commit_state = state->commit_state;
  const uint64_t void_write_count = state->void_write_count;
  Result<ExtentList> tail =
      co_await member.read_stored_extents(volume_id, blocks, {.after = commit_state.get_watermark()});
  if (!tail.ok()) co_return tail;
  std::vector<VersionRange> empty_seals;
  for (const VersionRange seal : commit_state.get_seals()) {
    Result<ExtentList> extents = ExtentList();
    if (!std::ranges::binary_search(state->empty_seals, seal))
      extents = co_await member.read_stored_extents(volume_id, blocks, seal);
    if (!extents.ok()) co_return extents;
    if (extents->empty()) empty_seals.push_back(seal);
    std::ranges::copy_if(*extents, std::back_inserter(*tail),
                         [&](const Extent& extent) { return extent.version <= commit_state.get_watermark(); });
  }
  for (const Extent& incomplete : commit_state.get_incomplete_blocks()) {
    if (!incomplete.blocks.overlaps(blocks)) continue;
    const Result<ExtentList> extents = co_await member.read_stored_extents(
        volume_id, incomplete.blocks.intersect(blocks), {.through = commit_state.get_watermark()});
    if (!extents.ok()) co_return extents;
    std::ranges::copy_if(*extents, std::back_inserter(*tail),
                         [&](const Extent& extent) { return !commit_state.is_void(extent.version); });
  }
  if (blocks == kAllBlocks && state->void_write_count == void_write_count) state->empty_seals = std::move(empty_seals);
  std::ranges::sort(*tail, {}, &Extent::blocks);
  tail->resize(std::min(tail->size(), kMaxListedExtents));
  co_return tail;
}

}  // namespace fedpool::replication
