#include "client/snapshot/volume_inspection.h"

#include <algorithm>

#include "replication/volume_layout.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

using Mode = QuorumRead::Mode;
using replication::ControlBlock;

Task<Result<BlockContents>> read_shard(StripedVolume& volume, ShardRange range, Mode mode) {
  const Result<ShardSession*> session = co_await volume.open_session(range.shard_index);
  if (!session.ok()) co_return session.status();
  const RequestOptions options{.deadline = volume.get_request_deadline(),
                               .is_above_budget = true,
                               .is_above_rate = true,
                               .rollback_id = RequestOptions::kAnyRollback};
  co_return co_await (*session)->read_blocks(range.blocks, mode, options);
}

Task<Status> inspect_control(StripedVolume& volume, uint32_t shard_index, pool::VolumeInspection& inspection) {
  const ShardRange range{shard_index, replication::kControlBlock};
  Result<BlockContents> contents = co_await read_shard(volume, range, Mode::kData);
  Result<ControlBlock> control = contents.ok() ? ControlBlock() : Result<ControlBlock>(contents.status());
  if (contents.ok() && !contents->data.empty()) control = ControlBlock::decode(contents->data);
  if (absl::IsDataLoss(control.status())) {
    contents = co_await read_shard(volume, range, Mode::kAnyVersions);
    if (contents.ok()) inspection.lost_controls[shard_index] = contents->extents.front().version;
    co_return contents.status();
  }
  if (!control.ok()) co_return control.status();
  std::set<uint64_t>& snapshot_ids = inspection.visible_cuts[shard_index];
  for (const replication::Cut& cut : control->get_cuts()) {
    if (cut.state == replication::CutState::kVisible) snapshot_ids.insert(cut.snapshot_id);
  }
  co_return absl::OkStatus();
}

Task<Status> find_inherited_block(StripedVolume& volume, ShardRange range, bool& is_found) {
  while (!range.blocks.empty() && !is_found) {
    const Result<BlockContents> contents = co_await read_shard(volume, range, Mode::kVersionsOnly);
    if (!contents.ok()) co_return contents.status();
    is_found |= !list_inherited_ranges(contents->extents).empty();
    range.blocks.begin = contents->get_blocks().end;
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<Result<pool::VolumeInspection>> inspect_volume(StripedVolume& volume, const proto::VolumeLayout& layout) {
  const ScopedIncrement in_progress = volume.count_request();
  Runtime& runtime = volume.get_pool().get_runtime();
  pool::VolumeInspection inspection;
  if (layout.slot_blocks() != 0) {
    const std::vector<uint32_t> indices = replication::list_volume_shards(layout);
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await run_until_failure(runtime, indices.size(), kMaxConcurrentProbes,
                                   [&](size_t index) { return inspect_control(volume, indices[index], inspection); }));
  }
  if (layout.source().state() == proto::VolumeSource::FLATTENED) {
    const std::vector<ShardRange> ranges = volume.get_map().map_range({0, layout.source().size_bytes() / kBlockBytes});
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(
        runtime, ranges.size(), kMaxConcurrentProbes,
        [&](size_t index) { return find_inherited_block(volume, ranges[index], inspection.inherits_blocks); }));
  }
  co_return inspection;
}

}  // namespace fedpool::client
