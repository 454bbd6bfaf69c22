#include "client/snapshot/rollback_task.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/test_hooks.h"
#include "client/snapshot/striped_snapshot.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

using Mode = QuorumRead::Mode;
using CutVersions = std::map<uint32_t, Version>;  // By shard index.

constexpr size_t kMaxConcurrentParts = 16;
// The next task starts over, so this one outlasts a repair.
constexpr Duration kRetryTimeout = 1min;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

class RollbackOrigin final : public RequestOrigin {
 public:
  [[nodiscard]] bool is_disconnected() const override { return false; }
};

RequestOptions make_options(const StripedVolume& volume, uint64_t rollback_id) {
  return {.deadline = volume.get_request_deadline(),
          .is_above_budget = true,
          .is_above_rate = true,
          .rollback_id = rollback_id};
}

Task<Result<ExtentList>> list_live_extents(StripedVolume& volume, ShardRange range) {
  const Result<ShardSession*> session = co_await volume.open_session(range.shard_index);
  if (!session.ok()) co_return session.status();
  Result<BlockContents> contents = co_await (*session)->read_blocks(range.blocks, Mode::kVersionsOnly,
                                                                    make_options(volume, RequestOptions::kAnyRollback));
  if (!contents.ok()) co_return contents.status();
  co_return std::move(contents->extents);
}

Task<Result<Version>> read_cut(StripedVolume& volume, uint32_t shard_index, uint64_t snapshot_id) {
  const Result<ShardSession*> session = co_await volume.open_session(shard_index);
  if (!session.ok()) co_return session.status();
  const Result<BlockContents> contents = co_await (*session)->read_blocks(
      replication::kControlBlock, Mode::kData, make_options(volume, RequestOptions::kAnyRollback));
  if (!contents.ok()) co_return contents.status();
  Result<replication::ControlBlock> control = replication::ControlBlock();
  if (!contents->data.empty()) control = replication::ControlBlock::decode(contents->data);
  if (!control.ok()) co_return control.status();
  const std::span<const replication::Cut> cuts = control->list_read_cuts(snapshot_id);
  if (!cuts.empty()) co_return cuts.front().version;
  co_return absl::DataLossError(fmt::format("shard {} has lost snapshot_id={}", shard_index, snapshot_id));
}

Task<Result<CutVersions>> read_cuts(StripedVolume& volume, const proto::VolumeSnapshot& snapshot) {
  const std::vector<ShardRange> ranges = volume.get_map().map_range({0, snapshot.size_bytes() / kBlockBytes});
  CutVersions cuts;
  const auto add_cut = [&](size_t index) -> Task<Status> {
    const Result<Version> cut = co_await read_cut(volume, ranges[index].shard_index, snapshot.snapshot_id());
    if (cut.ok()) cuts[ranges[index].shard_index] = *cut;
    co_return cut.status();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(volume.get_pool().get_runtime(), ranges.size(), kMaxConcurrentProbes, add_cut));
  co_return cuts;
}

const proto::VolumeSnapshot& get_target(const proto::VolumeLayout& layout) {
  return *std::ranges::find(layout.snapshots(), layout.rollback().snapshot_id(), &proto::VolumeSnapshot::snapshot_id);
}

// Returns the bytes of `range` with a version from `first` up to, but excluding, `end`: those of zeros if `is_zero`,
// and otherwise those of data.
Task<Result<uint64_t>> count_bytes(StripedVolume& volume, ShardRange range, bool is_zero, Version first, Version end) {
  uint64_t byte_count = 0;
  while (!range.blocks.empty()) {
    const Result<ExtentList> extents = co_await list_live_extents(volume, range);
    if (!extents.ok()) co_return extents.status();
    for (const Extent& extent : *extents) {
      if (extent.is_zero == is_zero && extent.version >= first && extent.version < end)
        byte_count += extent.blocks.size() * kBlockBytes;
    }
    range.blocks.begin = extents->back().blocks.end;
  }
  co_return byte_count;
}

class RollbackTask {
 public:
  RollbackTask(std::shared_ptr<StripedVolume> volume, const proto::VolumeLayout& layout)
      : volume_(*volume), layout_(layout), snapshot_(std::move(volume), layout, layout.rollback().snapshot_id()) {}

  Task<Status> restore_volume() {
    // No tenant may still read one shard while another has changed.
    const std::vector<ShardRange> ranges = volume_.get_map().map_range({0, layout_.size_bytes() / kBlockBytes});
    FEDPOOL_CO_RETURN_IF_ERROR(co_await run_parts(ranges.size(), [&](size_t index) -> Task<Status> {
      co_return (co_await list_live_extents(volume_, {ranges[index].shard_index, {0, 1}})).status();
    }));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await repeat_until_success([this]() -> Task<Status> {
      const Result<CutVersions> cuts = co_await read_cuts(volume_, get_target(layout_));
      if (cuts.ok()) cuts_ = *cuts;
      co_return cuts.status();
    }));
    for (uint64_t offset = 0; offset < layout_.size_bytes();) {
      std::vector<BlockRange> changes;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await repeat_until_success([&] { return list_changes(offset, changes); }));
      FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(
          runtime_, changes.size(), kMaxConcurrentParts, [&](size_t index) { return restore_range(changes[index]); }));
    }
    co_return absl::OkStatus();
  }

  // Writes nothing.
  Task<Status> check_changed_blocks(CutVersions cuts) {
    cuts_ = std::move(cuts);
    for (uint64_t offset = 0; offset < snapshot_.get_size_bytes();) {
      std::vector<BlockRange> changes;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await list_changes(offset, changes));
      FEDPOOL_CO_RETURN_IF_ERROR(
          co_await run_until_failure(runtime_, changes.size(), kMaxConcurrentParts,
                                     [&](size_t index) { return snapshot_.check_blocks(changes[index]); }));
    }
    co_return absl::OkStatus();
  }

 private:
  Task<Status> repeat_until_success(std::function<Task<Status>()> operation) {
    const TimePoint deadline = runtime_.get_time() + kRetryTimeout;
    for (int failure_count = 0;; ++failure_count) {
      Status status = co_await operation();
      const bool is_transient =
          absl::IsAborted(status) || absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
      if (!is_transient || runtime_.get_time() >= deadline) co_return status;
      co_await sleep_for(runtime_, compute_backoff(kMinRetryDelay, kMaxRetryDelay, failure_count));
    }
  }

  Task<Status> run_parts(size_t count, std::function<Task<Status>(size_t)> run_part) {
    co_return co_await run_until_failure(runtime_, count, kMaxConcurrentParts, [&](size_t index) {
      return repeat_until_success([&run_part, index] { return run_part(index); });
    });
  }

  // Appends the changed blocks of the volume from `offset` on, and advances that. Each is either within the snapshot's
  // size, or beyond it.
  Task<Status> list_changes(uint64_t& offset, std::vector<BlockRange>& changes) {
    const bool is_growth = offset >= snapshot_.get_size_bytes();
    const uint64_t end = is_growth ? layout_.size_bytes() : snapshot_.get_size_bytes();
    const auto list_locations = [&](ShardRange range) -> Task<Result<Locations>> {
      const Result<ExtentList> extents = co_await list_live_extents(volume_, range);
      if (!extents.ok()) co_return extents.status();
      Locations locations;
      for (const Extent& extent : *extents) {
        const bool is_changed = is_growth ? !extent.is_zero : extent.version >= cuts_.at(range.shard_index);
        const bool is_skipped = extent.is_zero && FEDPOOL_PLANTED_BUG("rollback.skip_trimmed_blocks");
        locations.push_back({extent.blocks, is_changed && !is_skipped ? EntryKind::kData : EntryKind::kHole});
      }
      co_return locations;
    };
    const Result<std::vector<KindExtent>> extents =
        co_await volume_.describe_range(offset, end - offset, list_locations);
    if (!extents.ok()) co_return extents.status();
    for (const KindExtent& extent : *extents) {
      const BlockRange blocks{offset / kBlockBytes, (offset + extent.length) / kBlockBytes};
      if (extent.kind == EntryKind::kData) changes.push_back(blocks);
      offset += extent.length;
    }
    co_return absl::OkStatus();
  }

  Task<Status> restore_range(BlockRange blocks) {
    if (blocks.begin * kBlockBytes >= snapshot_.get_size_bytes()) co_return co_await write_zeroes(blocks);
    while (!blocks.empty()) {
      Result<std::vector<AllocationExtent>> extents;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await repeat_until_success([&]() -> Task<Status> {
        extents = co_await snapshot_.get_allocation(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes);
        co_return extents.status();
      }));
      for (const AllocationExtent& extent : *extents) {
        const BlockRange part{blocks.begin, blocks.begin + extent.length / kBlockBytes};
        Task<Status> write = extent.is_zero ? write_zeroes(part) : copy_blocks(part);
        FEDPOOL_CO_RETURN_IF_ERROR(co_await write);
        blocks.begin = part.end;
      }
    }
    co_return absl::OkStatus();
  }

  Task<Status> write_zeroes(BlockRange blocks) {
    const std::vector<ShardRange> ranges = volume_.get_map().map_range(blocks);
    co_return co_await run_parts(ranges.size(), [&](size_t index) { return write_blocks(ranges[index], {}); });
  }

  Task<Status> copy_blocks(BlockRange blocks) {
    const StripedVolume::PieceLayout pieces =
        volume_.make_piece_layout(blocks.begin * kBlockBytes, blocks.size() * kBlockBytes, /*is_write=*/true);
    co_return co_await run_parts(pieces.piece_count, [&](size_t index) -> Task<Status> {
      const StripedVolume::Piece piece = volume_.get_piece(pieces, index);
      PoolSession& pool = volume_.get_pool();
      const auto permit = co_await pool.get_bulk_window(/*is_write=*/true)
                              .acquire_permit(piece.length * pool.get_layout().target().copies());
      Result<Buffer> data = co_await snapshot_.read(piece.first_volume_block * kBlockBytes, piece.length);
      if (!data.ok()) co_return data.status();
      co_return co_await write_blocks(piece.target, *std::move(data));
    });
  }

  // An empty buffer stands for zeros.
  Task<Status> write_blocks(ShardRange range, Buffer data) {
    FEDPOOL_COVER("rollback.write");
    const Result<ShardSession*> session = co_await volume_.open_session(range.shard_index);
    if (!session.ok()) co_return session.status();
    const RequestOptions options = make_options(volume_, layout_.rollback().rollback_id());
    if (data.empty()) co_return co_await (*session)->write_zeroes(range.blocks, options, origin_);
    co_return co_await (*session)->write_blocks({range.blocks, std::move(data)}, options, origin_);
  }

  StripedVolume& volume_;
  Runtime& runtime_ = volume_.get_pool().get_runtime();
  const proto::VolumeLayout& layout_;
  StripedSnapshot snapshot_;  // Owns volume_.
  RollbackOrigin origin_;
  CutVersions cuts_;
};

}  // namespace

// The newest snapshot needs an entry for each block that the rollback changes, unless it has one already.
Task<Result<pool::RollbackGrowth>> measure_rollback(std::shared_ptr<StripedVolume> shared_volume,
                                                    const proto::VolumeLayout& layout) {
  StripedVolume& volume = *shared_volume;
  const ScopedIncrement in_progress = volume.count_request();
  const proto::VolumeSnapshot& target = get_target(layout);
  const proto::VolumeSnapshot& newest = *std::ranges::find(layout.snapshots().rbegin(), layout.snapshots().rend(),
                                                           proto::VolumeSnapshot::READY, &proto::VolumeSnapshot::state);
  const Result<CutVersions> target_cuts = co_await read_cuts(volume, target);
  if (!target_cuts.ok()) co_return target_cuts.status();
  if (layout.has_source()) {
    RollbackTask task(shared_volume, layout);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await task.check_changed_blocks(*target_cuts));
  }
  pool::RollbackGrowth growth;
  const auto add_bytes = [&](BlockRange blocks, pool::ShardBytes& byte_counts, auto count_range) -> Task<Status> {
    if (blocks.empty()) co_return absl::OkStatus();
    const std::vector<ShardRange> ranges = volume.get_map().map_range(blocks);
    const auto measure_range = [&](size_t index) -> Task<Status> {
      const Result<uint64_t> count = co_await count_range(ranges[index]);
      if (count.value_or(0) > 0) byte_counts[ranges[index].shard_index] += *count;
      co_return count.status();
    };
    co_return co_await run_until_failure(volume.get_pool().get_runtime(), ranges.size(), kMaxConcurrentParts,
                                         measure_range);
  };
  const uint64_t target_end = target.size_bytes() / kBlockBytes;
  const auto count_trimmed = [&](ShardRange range) {
    return count_bytes(volume, range, /*is_zero=*/true, target_cuts->at(range.shard_index), kMaxVersion);
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await add_bytes({0, target_end}, growth.max_live_bytes, count_trimmed));
  if (&newest == &target) co_return growth;
  const Result<CutVersions> newest_cuts = co_await read_cuts(volume, newest);
  if (!newest_cuts.ok()) co_return newest_cuts.status();
  for (const BlockRange blocks : {BlockRange{0, target_end}, {target_end, newest.size_bytes() / kBlockBytes}}) {
    const auto count_unpreserved = [&](ShardRange range) {
      const Version first = blocks.begin == 0 ? target_cuts->at(range.shard_index) : Version{};
      return count_bytes(volume, range, /*is_zero=*/false, first, newest_cuts->at(range.shard_index));
    };
    FEDPOOL_CO_RETURN_IF_ERROR(co_await add_bytes(blocks, growth.slot_bytes, count_unpreserved));
  }
  co_return growth;
}

Task<Status> roll_back_volume(std::shared_ptr<StripedVolume> volume, const proto::VolumeLayout& layout) {
  RollbackTask task(std::move(volume), layout);
  co_return co_await task.restore_volume();
}

}  // namespace fedpool::client
