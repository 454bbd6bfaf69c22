#include "store/index/checkpoint_loader.h"

#include <fmt/core.h>

#include "base/log.h"
#include "store/format/checkpoint.h"
#include "store/format/parity_group.h"
#include "store/migration.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kGroupBytes = to_byte_count(ParityGroup::kMaxDataBlocks);

bool load_record(ByteSpan bytes, const Geometry& geometry, StoreState& state) {
  const auto load_alternative = [&]<typename Record>(Record& record) {
    if constexpr (std::is_same_v<Record, MetadataRecord>) {
      state.metadata.apply_changes(std::move(record));
      return true;
    } else if constexpr (std::is_same_v<Record, LegacyExtentsRecord>) {
      return geometry.is_legacy() && load_legacy_extents(record, geometry, state.index);
    } else {
      return !geometry.is_legacy() && state.index.load_record(record);
    }
  };
  std::optional<CheckpointRecord> record = decode_checkpoint_record(bytes, geometry);
  return record && std::visit(load_alternative, *record);
}

// Returns whether the checkpoint is intact. Uses the parity only if `repairs` is not null.
Task<Result<bool>> load_groups(Device& device, const Geometry& geometry, CheckpointLocation location, StoreState& state,
                               std::vector<DeviceWrite>* repairs) {
  if (location.region_index >= std::size(geometry.checkpoints)) co_return false;
  const BlockRun region = geometry.checkpoints[location.region_index];
  if (location.byte_count > to_byte_count(region.block_count)) co_return false;

  RecordSplitter splitter;
  uint64_t checksum = 0;
  BlockRun remainder = region;
  for (uint64_t offset = 0; offset < location.byte_count; offset += kGroupBytes) {
    const uint64_t byte_count = std::min(kGroupBytes, location.byte_count - offset);
    const BlockRun run = remainder.remove_prefix(divide_rounding_up(byte_count, kBlockBytes));
    Result<Buffer> blocks = co_await read_run(device, run);
    FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
    if (repairs != nullptr) {
      const Result<Buffer> parity = co_await read_run(device, get_parity_run(region, offset / kGroupBytes));
      FEDPOOL_CO_RETURN_IF_ERROR(parity.status());
      if (const std::optional<uint32_t> index = repair_block(*blocks, *parity)) {
        repairs->push_back({run.address + *index, Buffer::copy_from(slice_blocks(*blocks, *index, 1))});
      }
    }
    checksum = extend_checkpoint_checksum(checksum, *blocks);
    splitter.append_bytes(ByteSpan(*blocks).first(byte_count));
    while (const std::optional<ByteSpan> record = splitter.take_record()) {
      if (!load_record(*record, geometry, state)) co_return false;
    }
  }
  const bool is_intact = checksum == location.checksum && splitter.get_buffered_bytes() == 0;
  co_return is_intact;
}

}  // namespace

Task<Result<LoadedCheckpoint>> load_checkpoint(Device& device, const Geometry& geometry, CheckpointLocation location,
                                               uint64_t memory_limit_bytes) {
  for (const bool uses_parity : {false, true}) {
    LoadedCheckpoint checkpoint{std::make_unique<StoreState>(geometry, memory_limit_bytes)};
    const Result<bool> is_intact = co_await load_groups(device, geometry, location, *checkpoint.state,
                                                        uses_parity ? &checkpoint.repairs : nullptr);
    FEDPOOL_CO_RETURN_IF_ERROR(is_intact.status());
    if (!*is_intact) continue;
    if (uses_parity) log_warning("restored block_count={} of the checkpoint from parity", checkpoint.repairs.size());
    checkpoint.state->recovered_position = std::min(location.start_position, location.end_position);
    co_return checkpoint;
  }
  co_return absl::DataLossError(fmt::format("the checkpoint with region_index={} byte_count={} is corrupt",
                                            location.region_index, location.byte_count));
}

}  // namespace fedpool::store
