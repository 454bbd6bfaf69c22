#include "client/snapshot/striped_snapshot.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/clone/lost_range.h"
#include "replication/shaped_store.h"
#include "replication/wire.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentPieces = 64;

}  // namespace

StripedSnapshot::StripedSnapshot(std::shared_ptr<StripedVolume> volume, const proto::VolumeLayout& layout,
                                 uint64_t snapshot_id)
    : volume_(std::move(volume)), snapshot_id_(snapshot_id) {
  for (const proto::VolumeSnapshot& snapshot : layout.snapshots()) {
    if (snapshot.state() != proto::VolumeSnapshot::READY || snapshot.snapshot_id() > snapshot_id) continue;
    sizes_[snapshot.snapshot_id()] = snapshot.size_bytes();
    if (snapshot.snapshot_id() < snapshot_id && !snapshot.is_damaged())
      earlier_snapshots_.push_back({snapshot.snapshot_id(), snapshot.name()});
  }
}

Status StripedSnapshot::check_range(uint64_t offset, uint64_t length) const {
  FEDPOOL_RETURN_IF_ERROR(volume_->check_range(offset, length));
  if (offset + length <= get_size_bytes()) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("offset={} length={} is outside the snapshot's size_bytes={}", offset, length, get_size_bytes()));
}

RequestOptions StripedSnapshot::make_options() const {
  return {.deadline = volume_->get_request_deadline(), .is_above_budget = true, .is_above_rate = true};
}

Task<Result<std::unique_ptr<BulkWindow::Permit>>> StripedSnapshot::acquire_permit(uint32_t shard_index,
                                                                                  uint64_t reply_bytes) {
  const Result<ShardSession*> session = co_await volume_->open_session(shard_index);
  if (!session.ok()) co_return session.status();
  co_return co_await acquire_read_permit(pool_, *session, reply_bytes);
}

template <typename Value>
Task<Result<Value>> StripedSnapshot::run_reader(uint32_t shard_index, const RequestOptions& options,
                                                std::function<Task<Result<Value>>(SnapshotReader&)> operation) {
  const Result<ShardSession*> session = co_await volume_->open_session(shard_index);
  if (!session.ok()) co_return session.status();
  SnapshotReader reader(**session, controls_[shard_index], snapshot_id_, options);
  co_return co_await operation(reader);
}

Task<Result<Buffer>> StripedSnapshot::read_piece(StripedVolume::Piece piece, RequestOptions options,
                                                 LocationCache* locations) {
  Result<StoredBlocks> stored = co_await run_reader<StoredBlocks>(
      piece.target.shard_index, options,
      [&](SnapshotReader& reader) { return reader.read_blocks(piece.target.blocks, locations); });
  if (!stored.ok()) co_return stored.status();
  CloneSource* const source = volume_->find_source();
  if (source == nullptr) co_return std::move(stored->data);
  co_return co_await source->read_inherited(*std::move(stored), piece.first_volume_block, options);
}

Task<Result<Buffer>> StripedSnapshot::read_for_clone(BlockRange blocks, RequestOptions options) {
  const uint64_t length = blocks.size() * kBlockBytes;
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(blocks.begin * kBlockBytes, length));
  const ScopedIncrement in_progress = volume_->count_request();
  const StripedVolume::PieceLayout layout{blocks.begin * kBlockBytes, length,
                                          volume_->get_map().get_stripe_blocks() * kBlockBytes};
  const auto read_counted_piece = [&](StripedVolume::Piece piece) -> Task<Result<Buffer>> {
    // The manager divides the pool's IOPS by these counts.
    if (!options.is_above_budget)
      pool_.get_reporter().record_shard_units(piece.target.shard_index, count_io_units(piece.length));
    Result<Buffer> data = co_await read_piece(piece, options, &clone_locations_);
    if (!absl::IsNotFound(data.status())) co_return data;
    // The shard lacks the cut, or has a loss_revision.
    co_return add_lost_range(data.status(),
                             {piece.first_volume_block, piece.first_volume_block + piece.target.blocks.size()});
  };
  if (layout.piece_count == 1) co_return co_await read_counted_piece(volume_->get_piece(layout, 0));
  Buffer data = Buffer::allocate_zeroed(length);
  const auto copy_piece = [&](size_t index) -> Task<Status> {
    const StripedVolume::Piece piece = volume_->get_piece(layout, index);
    const Result<Buffer> part = co_await read_counted_piece(piece);
    if (part.ok()) replication::copy_blocks(*part, data, piece.request_offset / kBlockBytes);
    co_return part.status();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(pool_.get_runtime(), layout.piece_count, kMaxConcurrentPieces, copy_piece));
  co_return data;
}

Task<Result<Buffer>> StripedSnapshot::read(uint64_t offset, uint64_t length) {
  co_return join_buffers(co_await read_buffers(offset, length), length);
}

Task<Result<BufferList>> StripedSnapshot::read_part(uint64_t offset, uint64_t length, bool is_later_part) {
  if (std::optional<Task<>> wait = volume_->get_traffic().throttle_snapshot_read({length, is_later_part}))
    co_await *wait;
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement in_progress = volume_->count_request();
  const StripedVolume::PieceLayout layout = volume_->make_piece_layout(offset, length, /*is_write=*/false);
  BufferList buffers(layout.piece_count);
  const auto fill_buffer = [&](size_t index) -> Task<Status> {
    const StripedVolume::Piece piece = volume_->get_piece(layout, index);
    const auto permit = co_await acquire_permit(piece.target.shard_index, piece.length);
    if (!permit.ok()) co_return permit.status();
    const Result<Buffer> data = co_await read_piece(piece, make_options(), nullptr);
    if (!data.ok()) co_return data.status();
    buffers[index] = piece.extract_bytes(*data, cipher_);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(pool_.get_runtime(), layout.piece_count, kMaxConcurrentPieces, fill_buffer));
  co_return buffers;
}

Task<Status> StripedSnapshot::write(uint64_t offset, Buffer data, const RequestOrigin& origin) {
  return write_zeroes(offset, data.size(), origin);
}

Task<Status> StripedSnapshot::write_zeroes(uint64_t /*offset*/, uint64_t /*length*/, const RequestOrigin& /*origin*/) {
  co_return absl::PermissionDeniedError("a snapshot is read-only");
}

Task<Result<std::vector<KindExtent>>> StripedSnapshot::describe_range(uint64_t offset, uint64_t length,
                                                                      LocationLister list_locations) {
  const ScopedIncrement in_progress = volume_->count_request();
  co_return co_await volume_->describe_range(offset, length, [&](ShardRange range) -> Task<Result<Locations>> {
    const auto permit = co_await acquire_permit(
        range.shard_index, std::min<uint64_t>(range.blocks.size(), replication::kMaxListedExtents) * sizeof(Extent));
    if (!permit.ok()) co_return permit.status();
    co_return co_await run_reader<Locations>(range.shard_index, make_options(), [&](SnapshotReader& reader) {
      return list_locations(reader, range.blocks);
    });
  });
}

Task<Result<std::vector<AllocationExtent>>> StripedSnapshot::get_allocation(uint64_t offset, uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  co_return co_await volume_->resolve_allocation(
      offset, co_await describe_range(offset, length, &SnapshotReader::locate_blocks));
}

Task<Status> StripedSnapshot::check_blocks(BlockRange blocks) {
  while (!blocks.empty()) {
    const auto extents = co_await describe_range(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes,
                                                 &SnapshotReader::locate_blocks);
    if (!extents.ok()) co_return extents.status();
    for (const KindExtent& extent : *extents) {
      const BlockRange part{blocks.begin, blocks.begin + extent.length / kBlockBytes};
      if (extent.kind == EntryKind::kUnreadable)
        co_return absl::DataLossError(
            fmt::format("block {} of snapshot_id={} had no intact copy", part.begin, snapshot_id_));
      if (extent.kind == EntryKind::kInherited)
        FEDPOOL_CO_RETURN_IF_ERROR(co_await volume_->find_source()->check_blocks(part));
      blocks.begin = part.end;
    }
  }
  co_return absl::OkStatus();
}

Task<Result<std::vector<ChangeExtent>>> StripedSnapshot::get_changes(uint64_t base_snapshot_id, uint64_t offset,
                                                                     uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const auto base = sizes_.find(base_snapshot_id);
  if (base == sizes_.end()) {
    co_return absl::NotFoundError(fmt::format("base_snapshot_id={} is no earlier snapshot", base_snapshot_id));
  }
  // A shard that the volume has gained since lacks the earlier cut.
  const uint64_t base_bytes = base->second;
  if (offset >= base_bytes) co_return std::vector{ChangeExtent{length, /*is_changed=*/true}};
  const auto extents = co_await describe_range(
      offset, std::min(length, base_bytes - offset),
      [&](SnapshotReader& reader, BlockRange blocks) { return reader.list_changes(base_snapshot_id, blocks); });
  if (!extents.ok()) co_return extents.status();
  std::vector<ChangeExtent> changes;
  for (const KindExtent& extent : *extents) {
    const bool is_changed = extent.kind != EntryKind::kHole;
    if (changes.empty() || changes.back().is_changed != is_changed) changes.push_back({0, is_changed});
    changes.back().length += extent.length;
  }
  co_return changes;
}

}  // namespace fedpool::client
