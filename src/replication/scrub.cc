#include "replication/scrub.h"

#include "base/log.h"
#include "base/test_hooks.h"
#include "replication/sync_requests.h"
#include "replication/version_merge.h"

namespace fedpool::replication {
namespace {

// Scrub pauses this many times as long as each read took, so it slows down on a busy device.
constexpr int kPauseFactor = 30;
constexpr Duration kMinPause = 100ms;
constexpr Duration kMaxPause = 5s;
constexpr Duration kRepairRetryDelay = 2s;

Version get_stored_version(const Member& member, VolumeId volume_id, uint64_t block) {
  return find_extent(member.list_extents(volume_id, {block, block + 1}), block).version;
}

Task<Status> store_replacement(Member& member, uint64_t config_number, store::BlockWrite write) {
  const VolumeId volume_id = write.object_id.volume_id;
  if (!member.has_config(config_number) || member.is_deleted(volume_id)) {
    co_return absl::AbortedError("the config or the volume changed");
  }
  write.is_repair = true;
  co_return co_await member.write_detached({std::move(write)});
}

// Returns whether the block is intact afterwards.
Task<bool> repair_block(Member& member, VolumeId volume_id, uint64_t block) {
  const BlockRange blocks{block, block + 1};
  const Status status = (co_await member.read_blocks(shaper::IoClass::kRepair, volume_id, blocks)).status();
  if (!absl::IsDataLoss(status) || !member.is_active()) co_return status.ok();
  const std::shared_ptr<const ShardQuorum> quorum = member.get_quorum();
  PeerMembers peers(member.get_context().endpoint, quorum);
  for (const size_t index : MemberIndices(quorum->get_all().reset(member.get_index()))) {
    const Result<store::BlockData> data = co_await peers.fetch_blocks(index, volume_id, blocks);
    if (!data.ok() || data->extents.empty()) continue;
    const Extent& extent = data->extents.front();
    const Version stored = get_stored_version(member, volume_id, block);
    if (extent.version < stored) continue;
    if (extent.version > stored && member.get_volume_state(volume_id).commit_state.is_void(extent.version)) continue;
    const Status write_status = co_await member.get_shaped_store().run_with_permit(
        shaper::IoClass::kRepair, true, kBlockBytes,
        store_replacement(member, quorum->get_config().number(),
                          make_extent_write(member.get_object_id(volume_id), *data, blocks, extent)));
    if (!write_status.ok()) break;
    FEDPOOL_COVER("replication.corrupt_block_repaired");
    log_warning("repaired corrupt block {} of volume_id={} shard_index={} from {}", block, to_number(volume_id),
                quorum->get_config().shard_index(), quorum->get_members()[index]->server().name());
    co_return true;
  }
  co_return false;
}

Task<> scrub_volume(Member& member, VolumeId volume_id) {
  const MemberContext& context = member.get_context();
  for (BlockRange rest = kAllBlocks; !rest.empty() && member.is_active();) {
    const ExtentList next = context.store.list_extents(member.get_object_id(volume_id), rest, {}, 1);
    if (next.empty()) break;
    rest.begin = next.front().is_zero ? next.front().blocks.end : next.front().blocks.begin;
    if (next.front().is_zero) continue;
    const uint64_t block_count = member.get_shaped_store().get_max_piece_blocks(shaper::IoClass::kScrub);
    const BlockRange blocks = rest.intersect({rest.begin, rest.begin + block_count});
    const TimePoint start = context.runtime.get_time();
    (co_await member.read_blocks(shaper::IoClass::kScrub, volume_id, blocks)).IgnoreError();
    rest.begin = blocks.end;
    const Duration pause = (context.runtime.get_time() - start) * kPauseFactor;
    co_await sleep_for(context.runtime, std::clamp(pause, kMinPause, kMaxPause));
  }
}

}  // namespace

Task<> scrub_member(Member& member) {
  for (const VolumeId volume_id : member.get_context().store.list_volumes(member.get_grant_id())) {
    co_await scrub_volume(member, volume_id);
  }
}

Task<> run_corruption_repair(Member& member) {
  auto& suspects = member.get_suspect_blocks();
  while (true) {
    while (suspects.empty()) co_await member.get_change_condition().wait();
    for (auto suspect = suspects.begin(); suspect != suspects.end();) {
      const bool is_intact = co_await repair_block(member, suspect->first, suspect->second);
      suspect = is_intact ? suspects.erase(suspect) : std::next(suspect);
    }
    member.notify_change();
    if (!suspects.empty()) co_await sleep_for(member.get_context().runtime, kRepairRetryDelay);
  }
}

}  // namespace fedpool::replication
