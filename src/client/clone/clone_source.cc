#include "client/clone/clone_source.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "client/clone/lost_range.h"
#include "client/snapshot/striped_snapshot.h"
#include "replication/shaped_store.h"

namespace fedpool::client {

Task<Status> CloneSource::ensure_open() {
  const Result<std::shared_ptr<StripedSnapshot>> snapshot = co_await open_snapshot_();
  if (snapshot.ok() && !snapshot_) snapshot_ = *snapshot;
  co_return snapshot.status();
}

Task<Result<Buffer>> CloneSource::read_blocks(BlockRange blocks, const RequestOptions& options) {
  FEDPOOL_COVER("clone.source_read");
  Result<Buffer> data = Buffer();
  if (!snapshot_) {
    if (const Status status = co_await ensure_open(); !status.ok()) data = status;
  }
  if (data.ok()) data = co_await snapshot_->read_for_clone(blocks, options);
  if (!absl::IsNotFound(data.status())) co_return data;
  const Status error =
      absl::DataLossError(fmt::format("block {} is inherited from snapshot {}@{}, which is gone: {}", blocks.begin,
                                      record_.volume_name(), record_.snapshot_name(), get_message(data.status())));
  const std::optional<BlockRange> lost = find_lost_range(data.status());
  co_return lost ? add_lost_range(error, *lost) : error;
}

Task<Status> CloneSource::check_blocks(BlockRange blocks) {
  blocks.end = std::min(blocks.end, get_size_bytes() / kBlockBytes);
  if (blocks.begin >= blocks.end) co_return absl::OkStatus();
  Status status;
  if (!snapshot_) status = co_await ensure_open();
  if (status.ok()) status = co_await snapshot_->check_blocks(blocks);
  if (!absl::IsNotFound(status)) co_return status;
  co_return absl::DataLossError(fmt::format("the snapshot inherits blocks that its source has lost, among {} to {}",
                                            blocks.begin, blocks.end - 1));
}

Task<Result<Buffer>> CloneSource::read_inherited(StoredBlocks stored, uint64_t first_volume_block,
                                                 RequestOptions options) {
  // The clone's budget buys nothing in another pool.
  if (record_.pool_id() != 0) options.is_above_budget = options.is_above_rate = true;
  BlockRanges ranges;  // In volume blocks.
  for (const auto [begin, end] : stored.inherited) {
    const BlockRange range{first_volume_block + begin - stored.blocks.begin,
                           std::min(first_volume_block + end - stored.blocks.begin, get_size_bytes() / kBlockBytes)};
    if (range.begin < range.end) ranges.push_back(range);
  }
  if (ranges.empty()) co_return std::move(stored.data);
  const BlockRange span{ranges.front().begin, ranges.back().end};
  const Result<Buffer> span_data = co_await read_blocks(span, options);
  if (ranges.size() == 1 && (!span_data.ok() || span.size() == stored.blocks.size())) co_return span_data;
  // The source may have lost only a block that the clone has replaced.
  if (!span_data.ok() && !absl::IsDataLoss(span_data.status())) co_return span_data;
  Buffer data = Buffer::allocate_zeroed(stored.blocks.size() * kBlockBytes);
  replication::copy_blocks(stored.data, data, 0);
  for (const BlockRange range : ranges) {
    Result<Buffer> part = span_data;
    if (!part.ok()) {
      part = co_await read_blocks(range, options);
    } else if (!part->empty()) {
      part = replication::slice_blocks(*span_data, span.begin, range);
    }
    if (!part.ok()) co_return part;
    replication::copy_blocks(*part, data, range.begin - first_volume_block);
  }
  co_return data;
}

Task<Result<std::vector<AllocationExtent>>> CloneSource::get_allocation(uint64_t offset, uint64_t length) {
  if (offset >= get_size_bytes()) co_return std::vector{AllocationExtent{length, /*is_zero=*/true}};
  length = std::min(length, get_size_bytes() - offset);
  Result<std::vector<AllocationExtent>> allocation = std::vector<AllocationExtent>();
  if (!snapshot_) {
    if (const Status status = co_await ensure_open(); !status.ok()) allocation = status;
  }
  if (allocation.ok()) allocation = co_await snapshot_->get_allocation(offset, length);
  if (absl::IsNotFound(allocation.status())) co_return std::vector{AllocationExtent{length, /*is_zero=*/false}};
  co_return allocation;
}

Task<Result<std::vector<KindExtent>>> CloneSource::resolve_kinds(uint64_t offset, std::vector<KindExtent> extents) {
  // One query covers all inherited extents.
  uint64_t span_offset = UINT64_MAX;
  uint64_t span_end = 0;
  for (uint64_t position = offset; const KindExtent& extent : extents) {
    position += extent.length;
    if (extent.kind != EntryKind::kInherited) continue;
    span_offset = std::min(span_offset, position - extent.length);
    span_end = position;
  }
  if (span_end == 0) co_return extents;
  const Result<std::vector<AllocationExtent>> allocation = co_await get_allocation(span_offset, span_end - span_offset);
  if (!allocation.ok()) co_return allocation.status();
  std::vector<KindExtent> resolved;
  auto source = allocation->begin();
  for (const KindExtent& extent : extents) {
    const uint64_t end = offset + extent.length;
    if (extent.kind != EntryKind::kInherited) resolved.push_back(extent);
    for (; extent.kind == EntryKind::kInherited && offset < end; offset += resolved.back().length) {
      while (source != allocation->end() && span_offset + source->length <= offset) span_offset += source++->length;
      if (source == allocation->end()) co_return resolved;
      resolved.push_back({std::min(end, span_offset + source->length) - offset,
                          source->is_zero ? EntryKind::kZeros : EntryKind::kData, /*is_inherited=*/true});
    }
    offset = end;
  }
  co_return resolved;
}

}  // namespace fedpool::client
