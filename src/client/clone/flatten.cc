#include "client/clone/flatten.h"

#include <algorithm>
#include <map>

#include "base/test_hooks.h"
#include "client/clone/lost_range.h"
#include "pool/snapshots/task_runner.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentWrites = 16;
// Bounds the memory of one pass.
constexpr size_t kMaxPassWriteCount = 4096;
// Each repetition follows a tenant's write or a change of the owner.
constexpr Duration kRepetitionDelay = 10ms;

class FlattenOrigin final : public RequestOrigin {
 public:
  [[nodiscard]] bool is_disconnected() const override { return false; }
};

struct FlattenWrite {
  ShardRange target;
  std::optional<uint64_t> first_volume_block;  // Absent for zeros.
};

struct FlattenPlan {
  // Takes inherited blocks of the volume, in ascending order. Returns the end of those that it has added.
  uint64_t add_blocks(const VolumeMap& map, BlockRange blocks, bool is_zero) {
    if (is_zero) {
      for (const ShardRange& range : map.map_range(blocks)) add_zeros(range);
      return blocks.end;
    }
    for (; !blocks.empty() && !is_full(); blocks.begin += writes.back().target.blocks.size())
      writes.push_back({map.map_stripe(map.clip_to_stripe(blocks)), blocks.begin});
    return blocks.begin;
  }

  // Data in one shard does not divide the zeros of the others.
  void add_zeros(ShardRange range) {
    const auto last = last_zero_indices.find(range.shard_index);
    if (last != last_zero_indices.end() && writes[last->second].target.blocks.end == range.blocks.begin) {
      writes[last->second].target.blocks.end = range.blocks.end;
    } else {
      last_zero_indices[range.shard_index] = writes.size();
      writes.push_back({range});
    }
  }

  [[nodiscard]] bool is_full() const { return writes.size() >= kMaxPassWriteCount; }

  std::vector<FlattenWrite> writes;
  std::map<uint32_t, size_t> last_zero_indices;  // Into `writes`, by shard index.
};

Task<Status> run_write(StripedVolume& volume, const FlattenWrite& planned, const RequestOrigin& origin) {
  const auto [shard_index, blocks] = planned.target;
  const Result<ShardSession*> session = co_await volume.open_session(shard_index);
  if (!session.ok()) co_return session.status();
  ShardWrite write{.blocks = blocks, .is_flattening = true};
  // Zeros cost no more than a trim, and tenants may wait for their lock.
  const bool has_data = planned.first_volume_block.has_value();
  const auto make_options = [&] {
    return RequestOptions{
        .deadline = volume.get_request_deadline(), .is_above_budget = has_data, .is_above_rate = true};
  };
  std::unique_ptr<BulkWindow::Permit> permit;
  if (has_data) {
    PoolSession& pool = volume.get_pool();
    permit = co_await pool.get_bulk_window(/*is_write=*/true)
                 .acquire_permit(blocks.size() * kBlockBytes * pool.get_layout().target().copies());
    Result<Buffer> data = co_await volume.find_source()->read_inherited({blocks, {}, {blocks}},
                                                                        *planned.first_volume_block, make_options());
    if (!data.ok()) co_return data.status();
    write.data = *std::move(data);
  }
  FEDPOOL_COVER("clone.flatten_write");
  co_return co_await (*session)->write_blocks(std::move(write), make_options(), origin);
}

// A block that the source has lost stays a hole, and so keeps failing its reads.
Task<Status> write_remaining_blocks(StripedVolume& volume, FlattenWrite planned, const RequestOrigin& origin,
                                    bool& has_lost_blocks) {
  const Status status = co_await run_write(volume, planned, origin);
  const std::optional<BlockRange> lost = find_lost_range(status);
  if (!lost) co_return status;
  FEDPOOL_COVER("clone.flatten_skips_lost_blocks");
  has_lost_blocks = true;
  const BlockRange blocks{*planned.first_volume_block, *planned.first_volume_block + planned.target.blocks.size()};
  for (const BlockRange rest : {BlockRange{blocks.begin, lost->begin}, BlockRange{lost->end, blocks.end}}) {
    if (rest.begin >= rest.end) continue;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_remaining_blocks(volume, {volume.get_map().map_stripe(rest), rest.begin},
                                                               origin, has_lost_blocks));
  }
  co_return absl::OkStatus();
}

// Returns the end of a prefix of the range in which only lost blocks are inherited. It may be empty.
Task<Result<uint64_t>> run_pass(StripedVolume& volume, uint64_t offset, uint64_t length, const RequestOrigin& origin,
                                bool& has_lost_blocks) {
  const Result<std::vector<KindExtent>> extents = co_await volume.describe_live_range(offset, length);
  if (!extents.ok()) co_return extents.status();
  const Result<std::vector<KindExtent>> resolved = co_await volume.find_source()->resolve_kinds(offset, *extents);
  if (!resolved.ok()) co_return resolved.status();
  FlattenPlan plan;
  uint64_t end = offset;
  for (const KindExtent& extent : *resolved) {
    const BlockRange blocks{end / kBlockBytes, (end + extent.length) / kBlockBytes};
    const bool is_zero = extent.kind == EntryKind::kZeros;
    const bool is_skipped = !extent.is_inherited || (is_zero && FEDPOOL_PLANTED_BUG("clone.flatten_leaves_holes"));
    end = (is_skipped ? blocks.end : plan.add_blocks(volume.get_map(), blocks, is_zero)) * kBlockBytes;
    if (plan.is_full()) break;
  }
  const auto run_planned_write = [&](size_t index) -> Task<Status> {
    const Status status = co_await write_remaining_blocks(volume, plan.writes[index], origin, has_lost_blocks);
    if (status != make_inheritance_error() && !absl::IsAborted(status)) co_return status;
    FEDPOOL_COVER("clone.flatten_repeated");
    if (!FEDPOOL_PLANTED_BUG("clone.flatten_skips_conflict")) end = offset;
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(co_await run_until_failure(volume.get_pool().get_runtime(), plan.writes.size(),
                                                        kMaxConcurrentWrites, run_planned_write));
  co_return end;
}

}  // namespace

Task<Status> flatten_volume(StripedVolume& volume) {
  if (volume.find_source() == nullptr) co_return absl::FailedPreconditionError("the volume is no clone");
  const uint64_t size_bytes = volume.find_source()->get_size_bytes();
  const FlattenOrigin origin;
  bool has_lost_blocks = false;
  for (uint64_t offset = 0; offset < size_bytes;) {
    const Result<uint64_t> end = co_await run_pass(volume, offset, size_bytes - offset, origin, has_lost_blocks);
    if (!end.ok()) co_return end.status();
    if (std::exchange(offset, *end) == *end) co_await sleep_for(volume.get_pool().get_runtime(), kRepetitionDelay);
  }
  co_return has_lost_blocks ? pool::make_lost_blocks_error() : absl::OkStatus();
}

}  // namespace fedpool::client
