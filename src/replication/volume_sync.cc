#include "replication/volume_sync.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/stop_point.h"
#include "base/test_hooks.h"
#include "replication/lost_block.h"
#include "replication/write_history.h"

namespace fedpool::replication {
namespace {

constexpr uint64_t kRegionBlocks = store::kDigestRegionBlocks;
constexpr uint64_t kDigestFanout = 16;
constexpr size_t kMaxConcurrentBatches = 8;

BlockRange get_region_blocks(uint64_t region) { return {region * kRegionBlocks, (region + 1) * kRegionBlocks}; }

BlockRange get_batch_blocks(const MergedExtents& batch) {
  return {batch.front().blocks.begin, batch.back().blocks.end};
}

MemberSet get_common_holders(const MergedExtents& batch) {
  MemberSet holders = batch.front().holders;
  for (const MergedExtent& extent : batch) holders &= extent.holders;
  return holders;
}

// Whether the members other than the sources and this one could be a majority that holds a version.
bool may_have_majority(const SyncSources& sources) {
  const ShardQuorum& quorum = *sources.quorum;
  const MemberSet others = (quorum.get_all() & ~sources.members).reset(sources.own_index);
  std::set<uint64_t> server_ids;
  for (const size_t index : MemberIndices(others)) server_ids.insert(quorum.get_members()[index]->server().server_id());
  // One of two replicas and a standby on another server may have been a majority under an earlier config.
  return quorum.get_config().has_lost_majority() || quorum.is_sync_quorum(others) ||
         (quorum.get_replicas().count() == 2 && server_ids.size() >= 2);
}

// Groups extents into batches: one of all zero extents, and others that one read from one source can supply.
std::vector<MergedExtents> make_batches(const MergedExtents& extents, uint64_t max_batch_blocks) {
  std::vector<MergedExtents> batches;
  MergedExtents zero_extents;
  for (MergedExtent extent : extents) {
    if (extent.is_zero) {
      zero_extents.push_back(extent);
      continue;
    }
    for (BlockRange rest = extent.blocks; !rest.empty(); rest.begin = extent.blocks.end) {
      if (batches.empty() || rest.begin >= get_batch_blocks(batches.back()).begin + max_batch_blocks ||
          (get_common_holders(batches.back()) & extent.holders).none()) {
        batches.emplace_back();
      }
      const uint64_t batch_begin = batches.back().empty() ? rest.begin : get_batch_blocks(batches.back()).begin;
      extent.blocks = rest.intersect({batch_begin, batch_begin + max_batch_blocks});
      batches.back().push_back(extent);
    }
  }
  if (!zero_extents.empty()) batches.push_back(std::move(zero_extents));
  return batches;
}

}  // namespace

bool SyncSources::can_recover() const {
  if (current[own_index] || quorum->is_sync_quorum(members & current)) return true;
  if (!quorum->get_replicas()[own_index]) return false;
  if (FEDPOOL_PLANTED_BUG("restart_merge_from_one") && (members & quorum->get_replicas()).any()) return true;
  return WriteHistory(*quorum).is_recovery_quorum(MemberSet(members).set(own_index), current);
}

bool SyncSources::can_sync() const {
  if (FEDPOOL_PLANTED_BUG("backfill_from_one") && (members & current & quorum->get_replicas()).any()) return true;
  return can_recover() && quorum->is_sync_quorum((members & current).set(own_index));
}

VolumeSync::VolumeSync(Member& member, const SyncSources& sources, VolumeId volume_id)
    : member_(member),
      store_(member.get_context().store),
      sources_(sources),
      peers_(member.get_context().endpoint, sources.quorum),
      object_id_(member.get_object_id(volume_id)) {}

Task<Result<uint64_t>> VolumeSync::find_differences(uint64_t end_block) {
  uint64_t most_missing_bytes = 0;
  for (const size_t source_index : MemberIndices(sources_.members)) {
    uint64_t missing_bytes = 0;
    FEDPOOL_CO_RETURN_IF_ERROR(co_await compare_range(source_index, {0, end_block}, missing_bytes));
    most_missing_bytes = std::max(most_missing_bytes, missing_bytes);
  }
  co_return most_missing_bytes;
}

Task<Status> VolumeSync::compare_range(size_t source_index, BlockRange blocks, uint64_t& missing_bytes) {
  const Result<ExtentListing> listing =
      co_await peers_.list_extents(source_index, object_id_.volume_id, blocks, store_.get_digest(object_id_, blocks));
  if (!listing.ok()) co_return listing.status();
  for (const Extent& extent : listing->extents) record_missing_blocks(extent, missing_bytes);
  if (!listing->has_too_many_extents) co_return absl::OkStatus();
  const uint64_t step = round_up(divide_rounding_up(blocks.size(), kDigestFanout), kRegionBlocks);
  for (uint64_t begin = blocks.begin; begin < blocks.end; begin += step) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await compare_range(source_index, blocks.intersect({begin, begin + step}), missing_bytes));
  }
  co_return absl::OkStatus();
}

void VolumeSync::record_missing_blocks(const Extent& remote, uint64_t& missing_bytes) {
  for (uint64_t region = remote.blocks.begin / kRegionBlocks; region * kRegionBlocks < remote.blocks.end; ++region) {
    const BlockRange blocks = remote.blocks.intersect(get_region_blocks(region));
    const uint64_t missing_count = member_.count_missing_blocks(object_id_.volume_id, blocks, remote.version);
    if (missing_count > 0) differing_regions_.insert(region);
    if (!remote.is_zero) missing_bytes += missing_count * kBlockBytes;
  }
}

Task<Status> VolumeSync::copy_differences() {
  for (const uint64_t region : differing_regions_) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_range(get_region_blocks(region), sources_));
  }
  co_return postponed_status_;
}

Task<Status> VolumeSync::copy_range(BlockRange blocks, SyncSources sources) {
  const Result<MergedExtents> missing = co_await list_missing_extents(blocks, sources);
  if (!missing.ok()) co_return missing.status();
  const std::vector<MergedExtents> batches =
      make_batches(*missing, member_.get_shaped_store().get_max_piece_blocks(shaper::IoClass::kRepair));
  co_return co_await run_until_failure(member_.get_context().runtime, batches.size(), kMaxConcurrentBatches,
                                       [&](size_t index) { return copy_batch(batches[index], sources); });
}

Task<Result<MergedExtents>> VolumeSync::list_missing_extents(BlockRange blocks, const SyncSources& sources) {
  const uint64_t digest = store_.get_digest(object_id_, blocks);
  std::vector<ExtentList> remote_extents(sources.quorum->get_members().size(),
                                         member_.list_extents(object_id_.volume_id, blocks));
  VersionReports reports;
  for (const size_t index : MemberIndices(sources.members)) {
    Result<ExtentListing> listing = co_await peers_.list_extents(index, object_id_.volume_id, blocks, digest);
    if (!listing.ok()) co_return listing.status();
    if (!listing->is_equal) remote_extents[index] = std::move(listing->extents);
    reports.add_report(index, remote_extents[index]);
  }
  // Listed last, so that it includes the tenant writes that the sources had already stored.
  const ExtentList local_extents = member_.list_extents(object_id_.volume_id, blocks);
  reports.add_report(sources.own_index, local_extents);
  const CommitState& commit_state = member_.get_volume_state(object_id_.volume_id).commit_state;
  MergedExtents missing;
  // A restarted replica must not wait, because its other blocks would be unreadable too.
  const bool can_wait = sources.current[sources.own_index] || !sources.quorum->get_replicas()[sources.own_index];
  for (const MergedExtent& extent : resolve_versions(blocks, reports, commit_state, *sources.quorum, sources.current,
                                                     sources_.members & ~sources.members)) {
    if (find_extent(local_extents, extent.blocks.begin).version >= extent.version) continue;
    if (extent.is_undecided && can_wait && !FEDPOOL_PLANTED_BUG("copy_undecided_version")) {
      postponed_status_ = absl::UnavailableError(fmt::format("a failed write hides block {} of volume_id={}",
                                                             extent.blocks.begin, to_number(object_id_.volume_id)));
    } else {
      missing.push_back(extent);
    }
  }
  co_return missing;
}

Task<Status> VolumeSync::copy_batch(MergedExtents batch, SyncSources sources) {
  if (batch.front().is_zero) co_return co_await store_batch(batch, {ExtentList(batch.begin(), batch.end())});
  std::vector<size_t> holders;
  for (const size_t index : MemberIndices(get_common_holders(batch))) holders.push_back(index);
  std::ranges::shuffle(holders, member_.get_context().runtime.get_random());
  // A source that answers sooner than its weight suggests has fewer pending fetches. The square spares
  // slow devices, which need their time as destinations of the same repair.
  const bool has_weights = std::ranges::all_of(holders, [&](size_t index) { return sources.fetch_weights[index] > 0; });
  std::ranges::sort(holders, {}, [&](size_t index) {
    const double weight = has_weights ? sources.fetch_weights[index] : 1;
    return (pending_fetch_counts_[index] + 1.0) / (weight * weight);
  });
  for (const size_t index : holders) {
    ++pending_fetch_counts_[index];
    const Result<store::BlockData> data =
        co_await peers_.fetch_blocks(index, object_id_.volume_id, get_batch_blocks(batch));
    --pending_fetch_counts_[index];
    if (data.ok()) co_return co_await store_batch(batch, *data);
    if (!absl::IsDataLoss(data.status())) co_return data.status();
  }
  co_return co_await copy_corrupt_batch(batch, std::move(sources));
}

// Every common holder has a corrupt block within the batch. Copies block by block, without the holders of a block that
// has no intact copy; if the other sources suffice, that version never reached a majority.
Task<Status> VolumeSync::copy_corrupt_batch(const MergedExtents& batch, SyncSources sources) {
  FEDPOOL_COVER("replication.sync_source_corrupt");
  const BlockRange blocks = get_batch_blocks(batch);
  if (blocks.size() == 1) {
    sources.members &= ~get_common_holders(batch);
    if (may_have_majority(sources) && (!sources.can_recover() || sources.can_sync() != sources_.can_sync())) {
      co_return co_await mark_block_lost(batch.front());
    }
  }
  for (uint64_t block = blocks.begin; block < blocks.end; ++block) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_range({block, block + 1}, sources));
  }
  co_return absl::OkStatus();
}

Task<Status> VolumeSync::mark_block_lost(const MergedExtent& extent) {
  if (FEDPOOL_PLANTED_BUG("skip_lost_block")) co_return absl::OkStatus();
  const uint64_t block = extent.blocks.begin;
  if ((sources_.quorum->get_all() & ~sources_.members).reset(sources_.own_index).any() &&
      !FEDPOOL_PLANTED_BUG("lose_block_of_silent_member")) {
    postponed_status_ = absl::DataLossError(
        fmt::format("block {} of volume_id={} has no reachable intact copy", block, to_number(object_id_.volume_id)));
    co_return absl::OkStatus();
  }
  FEDPOOL_COVER("replication.block_lost");
  const Buffer marker = make_lost_block_marker(object_id_, block, extent.version);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await store_batch({extent}, {{extent}, marker, compute_block_checksums(marker)}));
  member_.add_suspect_blocks(object_id_.volume_id, extent.blocks);
  co_return absl::OkStatus();
}

Task<Status> VolumeSync::store_batch(const MergedExtents& batch, const store::BlockData& data) {
  uint64_t byte_count = 0;
  for (const MergedExtent& extent : batch) byte_count += extent.is_zero ? 0 : extent.blocks.size() * kBlockBytes;
  FEDPOOL_CO_RETURN_IF_ERROR(co_await member_.get_shaped_store().run_with_permit(shaper::IoClass::kRepair, true,
                                                                                 byte_count, write_batch(batch, data)));
  member_.add_copied_bytes(byte_count);
  if (!sources_.quorum->get_replicas()[sources_.own_index]) check_stop_point("batch_copied");
  co_return absl::OkStatus();
}

Task<Status> VolumeSync::write_batch(const MergedExtents& batch, const store::BlockData& data) {
  if (!member_.has_config(sources_.quorum->get_config().number()) || member_.is_deleted(object_id_.volume_id)) {
    co_return absl::AbortedError("the config or the volume changed");
  }
  const CommitState& commit_state = member_.get_volume_state(object_id_.volume_id).commit_state;
  std::vector<store::BlockWrite> writes;
  for (const MergedExtent& expected : batch) {
    for (uint64_t block = expected.blocks.begin; block < expected.blocks.end; block = writes.back().blocks.end) {
      Extent fetched = find_extent(data.extents, block);
      fetched.blocks = fetched.blocks.intersect({block, expected.blocks.end});
      const bool is_void_expected = (expected.holders & expected.void_holders).any();
      if (fetched.version < expected.version || (commit_state.is_void(fetched.version) && !is_void_expected)) {
        co_return absl::AbortedError("a source's versions changed");
      }
      writes.push_back(make_extent_write(object_id_, data, get_batch_blocks(batch), fetched));
    }
  }
  co_return co_await member_.write_detached(std::move(writes));
}

}  // namespace fedpool::replication
