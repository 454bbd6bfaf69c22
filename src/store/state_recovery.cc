#include "store/state_recovery.h"

#include <fmt/core.h>

#include "store/index/checkpoint_loader.h"
#include "store/journal/journal_recovery.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

Status mark_used_blocks(const BlockIndex& index, FreeSpaceMap& free_space) {
  Status status;
  for (const auto& [object_id, object] : index.get_objects()) {
    object->extents.visit_extents(kAllBlocks, Version{}, [&](const StoredExtent& extent) {
      if (extent.has_data() && !free_space.mark_used(extent.get_run())) {
        status = absl::DataLossError(
            fmt::format("the block index is corrupt: the extent at block_address={} overlaps another", extent.address));
      }
      return status.ok();
    });
  }
  return status;
}

}  // namespace

Task<Status> recover_state(Scheduler& scheduler, Device& backing_device, Superblock& superblock, StoreState& state,
                           FreeSpaceMap& free_space) {
  RecoveryDevice device(backing_device);
  // A killed process may have left writes in the device's volatile cache.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await device.sync());
  const Geometry geometry = compute_geometry(superblock.device_bytes, superblock.format_version);
  Result<std::vector<DeviceWrite>> writes = co_await load_checkpoint(device, geometry, superblock.checkpoint, state);
  FEDPOOL_CO_RETURN_IF_ERROR(writes.status());
  const Result<JournalEnd> end = co_await replay_journal(scheduler, device, geometry, superblock, state);
  FEDPOOL_CO_RETURN_IF_ERROR(end.status());
  FEDPOOL_CO_RETURN_IF_ERROR(mark_used_blocks(state.index, free_space));
  superblock.first_page_number = end->next_page_number;
  std::ranges::copy(end->pages, std::back_inserter(*writes));
  for (const DeviceWrite& write : *writes) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device, write.address, write.data));
  }
  co_return absl::OkStatus();
}

}  // namespace fedpool::store
