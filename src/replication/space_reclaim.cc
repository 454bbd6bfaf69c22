#include "replication/space_reclaim.h"

#include "base/test_hooks.h"

namespace fedpool::replication {
namespace {

constexpr Duration kReclaimInterval = 10ms;

// Both return whether there was anything to free.
Task<bool> discard_handed_off_blocks(Member& member, VolumeId volume_id) {
  store::BlockStore& store = member.get_context().store;
  const store::ObjectId object_id = member.get_object_id(volume_id);
  const Version handed_off = member.get_handed_off_version();
  const Result<ExtentList> extents = co_await store.read_extents(object_id, kAllBlocks, {.through = handed_off}, 1);
  if (extents.ok() && extents->empty()) co_return false;
  FEDPOOL_COVER("replication.standby_hand_off");
  // Only a failed device makes this fail, and that stops the server.
  (co_await discard_standby_blocks(member, volume_id, handed_off)).IgnoreError();
  co_return true;
}

Task<bool> reclaim_space(Member& member) {
  bool has_reclaimed = false;
  for (const VolumeId volume_id : member.list_stored_volumes()) {
    if (member.is_deleted(volume_id)) {
      co_await member.delete_volume(volume_id);
      has_reclaimed = true;
    } else if (member.uses_standby_space() && co_await discard_handed_off_blocks(member, volume_id)) {
      has_reclaimed = true;
    }
  }
  co_return has_reclaimed;
}

}  // namespace

Task<Status> discard_standby_blocks(Member& member, VolumeId volume_id, Version through) {
  store::BlockStore& store = member.get_context().store;
  const store::ObjectId object_id = member.get_object_id(volume_id);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await store.discard_blocks(object_id, through));
  if (store.get_summary(object_id).version_bound != Version{} || member.is_any_write_running(member.get_write_count()))
    co_return absl::OkStatus();
  co_return co_await store.discard_blocks(object_id, kMaxVersion);
}

Task<> run_space_reclaim(Member& member) {
  for (uint64_t handled_count = member.get_change_count();;) {
    while (member.get_change_count() == handled_count) co_await member.get_change_condition().wait();
    handled_count = member.get_change_count();
    while (co_await reclaim_space(member)) co_await sleep_for(member.get_context().runtime, kReclaimInterval);
  }
}

}  // namespace fedpool::replication
