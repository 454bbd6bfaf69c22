#include "store/state_recovery.h"

#include <malloc.h>

#include "base/log.h"
#include "store/index/checkpoint_loader.h"
#include "store/joined_device.h"
#include "store/journal/journal_recovery.h"
#include "store/migration.h"
#include "store/recovery_device.h"

namespace fedpool::store {
namespace {

Task<Status> convert_format(Scheduler& scheduler, Device& device, Superblock& superblock) {
  log_info("converting the device from disk format {} to {}", superblock.format_version, kFormatVersion);
  const Geometry geometry = superblock.compute_geometry();
  const Result<LoadedCheckpoint> checkpoint =
      co_await load_checkpoint(device, geometry, superblock.checkpoint, UINT64_MAX);
  FEDPOOL_CO_RETURN_IF_ERROR(checkpoint.status());
  const Result<JournalEnd> end = co_await replay_journal(scheduler, device, geometry, superblock, *checkpoint->state);
  FEDPOOL_CO_RETURN_IF_ERROR(end.status());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_in_order(device, end->unconfirmed_blocks));
  co_return co_await migrate_state(device, superblock, *checkpoint->state, end->next_page_number);
}

}  // namespace

Task<Result<std::unique_ptr<StoreState>>> recover_state(Scheduler& scheduler, Device& data_device, Device* log_device,
                                                        Superblock& superblock, uint64_t memory_limit_bytes) {
  // Each device by itself tells whether it has an unreadable block or fails as a whole.
  RecoveryDevice tolerant_data_device(data_device);
  std::optional<RecoveryDevice> tolerant_log_device;
  if (superblock.log_block_count > 0) tolerant_log_device.emplace(*log_device);
  JoinedDevice device(tolerant_data_device, tolerant_log_device ? &*tolerant_log_device : nullptr,
                      superblock.compute_geometry());
  // A killed process may have left writes in the device's volatile cache.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await device.sync());
  const bool is_converted = superblock.format_version < kMinPagedFormatVersion;
  if (is_converted) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await convert_format(scheduler, device, superblock));
    malloc_trim(0);  // The conversion ignores `memory_limit_bytes`.
  }
  const Geometry geometry = compute_geometry(superblock.device_bytes, kFormatVersion, superblock.log_block_count);
  Result<LoadedCheckpoint> checkpoint =
      co_await load_checkpoint(device, geometry, superblock.checkpoint, memory_limit_bytes);
  FEDPOOL_CO_RETURN_IF_ERROR(checkpoint.status());
  auto& [state, writes] = *checkpoint;
  // The journal may still have torn records of the old format with the present key.
  if (is_converted) co_return std::move(state);

  const Result<JournalEnd> end = co_await replay_journal(scheduler, device, geometry, superblock, *state);
  FEDPOOL_CO_RETURN_IF_ERROR(end.status());
  superblock.first_page_number = end->next_page_number;
  state->index.take_block_conflict();
  std::ranges::copy(end->unconfirmed_blocks, std::back_inserter(writes));
  std::ranges::copy(end->pages, std::back_inserter(writes));
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_in_order(device, writes));
  co_return std::move(state);
}

}  // namespace fedpool::store
