#include "client/snapshot/striped_snapshot.h"

#include <fmt/core.h>

#include <algorithm>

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
    if (snapshot.snapshot_id() < snapshot_id) earlier_snapshots_.push_back({snapshot.snapshot_id(), snapshot.name()});
  }
}

Status StripedSnapshot::check_range(uint64_t offset, uint64_t length) const {
  FEDPOOL_RETURN_IF_ERROR(volume_->check_range(offset, length));
  if (offset + length <= get_size_bytes()) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("offset={} length={} is outside the snapshot's size_bytes={}", offset, length, get_size_bytes()));
}

template <typename Value>
Task<Result<Value>> StripedSnapshot::run_reader(uint32_t shard_index, uint64_t reply_bytes,
                                                std::function<Task<Result<Value>>(SnapshotReader&)> operation) {
  const Result<ShardSession*> session = co_await volume_->open_session(shard_index);
  if (!session.ok()) co_return session.status();
  const auto permit = co_await acquire_read_permit(pool_, *session, reply_bytes);
  SnapshotReader reader(**session, controls_[shard_index], snapshot_id_, volume_->get_request_deadline());
  co_return co_await operation(reader);
}

Task<Result<Buffer>> StripedSnapshot::read(uint64_t offset, uint64_t length) {
  co_return join_buffers(co_await read_buffers(offset, length), length);
}

Task<Result<BufferList>> StripedSnapshot::read_buffers(uint64_t offset, uint64_t length) {
  if (std::optional<Task<>> wait = volume_->get_traffic().throttle_request(length)) co_await *wait;
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ScopedIncrement in_progress = volume_->count_request();
  const StripedVolume::PieceLayout layout = volume_->make_piece_layout(offset, length, /*is_write=*/false);
  BufferList buffers(layout.piece_count);
  const auto read_piece = [&](size_t index) -> Task<Status> {
    const StripedVolume::Piece piece = volume_->get_piece(layout, index);
    const Result<Buffer> data =
        co_await run_reader<Buffer>(piece.target.shard_index, piece.length,
                                    [&](SnapshotReader& reader) { return reader.read_blocks(piece.target.blocks); });
    if (!data.ok()) co_return data.status();
    buffers[index] = piece.extract_bytes(*data, cipher_);
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(pool_.get_runtime(), layout.piece_count, kMaxConcurrentPieces, read_piece));
  co_return buffers;
}

Task<Status> StripedSnapshot::write(uint64_t offset, Buffer data, const RequestOrigin& origin) {
  return write_zeroes(offset, data.size(), origin);
}

Task<Status> StripedSnapshot::write_zeroes(uint64_t /*offset*/, uint64_t /*length*/, const RequestOrigin& /*origin*/) {
  co_return absl::PermissionDeniedError("a snapshot is read-only");
}

Task<Result<std::vector<AllocationExtent>>> StripedSnapshot::describe_range(uint64_t offset, uint64_t length,
                                                                            EntryKind kind,
                                                                            LocationLister list_locations) {
  const ScopedIncrement in_progress = volume_->count_request();
  co_return co_await volume_->describe_range(offset, length, [&](ShardRange range) -> Task<Result<ExtentList>> {
    const Result<Locations> locations = co_await run_reader<Locations>(
        range.shard_index, std::min<uint64_t>(range.blocks.size(), replication::kMaxListedExtents) * sizeof(Extent),
        [&](SnapshotReader& reader) { return list_locations(reader, range.blocks); });
    if (!locations.ok()) co_return locations.status();
    ExtentList extents;
    for (const Location& location : *locations) extents.push_back({location.blocks, {}, location.kind == kind});
    co_return extents;
  });
}

Task<Result<std::vector<AllocationExtent>>> StripedSnapshot::get_allocation(uint64_t offset, uint64_t length) {
  FEDPOOL_CO_RETURN_IF_ERROR(check_range(offset, length));
  co_return co_await describe_range(offset, length, EntryKind::kZeros, &SnapshotReader::locate_blocks);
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
      offset, std::min(length, base_bytes - offset), EntryKind::kHole,
      [&](SnapshotReader& reader, BlockRange blocks) { return reader.list_changes(base_snapshot_id, blocks); });
  if (!extents.ok()) co_return extents.status();
  std::vector<ChangeExtent> changes;
  for (const AllocationExtent& extent : *extents) changes.push_back({extent.length, !extent.is_zero});
  co_return changes;
}

}  // namespace fedpool::client
