#include "replication/space_reclaim.h"

#include "base/test_hooks.h"

namespace fedpool::replication {
namespace {

constexpr Duration kReclaimInterval = 10ms;

// Returns whether there was anything to free.
Task<bool> reclaim_space(Member& member) {
  bool has_reclaimed = false;
  for (const VolumeId volume_id : member.list_stored_volumes()) {
    const Version handed_off = member.get_handed_off_version();
    if (member.is_deleted(volume_id)) {
      co_await member.delete_volume(volume_id);
      has_reclaimed = true;
    } else if (member.uses_standby_space() && member.has_stored_blocks(volume_id, {.through = handed_off})) {
      FEDPOOL_COVER("replication.standby_hand_off");
      // Only a failed device makes this fail, and that stops the server.
      (co_await member.get_context().store.discard_blocks(member.get_object_id(volume_id), handed_off)).IgnoreError();
      has_reclaimed = true;
    }
  }
  co_return has_reclaimed;
}

}  // namespace

Task<> run_space_reclaim(Member& member) {
  while (true) {
    co_await member.get_change_condition().wait();
    while (co_await reclaim_space(member)) co_await sleep_for(member.get_context().runtime, kReclaimInterval);
  }
}

}  // namespace fedpool::replication
