#include "replication/scrub.h"

namespace fedpool::replication {
namespace {

// Scrub pauses this many times as long as each read took, so it slows down on a busy device.
constexpr int kPauseFactor = 30;
constexpr Duration kMinPause = 100ms;
constexpr Duration kMaxPause = 5s;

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

}  // namespace fedpool::replication
