#include "replication/extent_copier.h"

#include <algorithm>

#include "base/stop_point.h"
#include "base/test_hooks.h"
#include "replication/lost_block.h"

namespace fedpool::replication {
namespace {

// Of small batches, more of which share a message and a commit.
constexpr uint64_t kMaxConcurrentBatches = 16;
// Each extent may take one request of the source's device, and takes one write at the replica.
constexpr size_t kMaxBatchExtents = 64;
// A fetch includes the blocks between the extents of its batch.
constexpr uint64_t kMaxGapBlocks = kIoUnitBytes / kBlockBytes - 1;

BlockRange get_batch_blocks(const MergedExtents& batch) {
  return {batch.front().blocks.begin, batch.back().blocks.end};
}

MemberSet get_common_holders(const MergedExtents& batch) {
  MemberSet holders = batch.front().holders;
  for (const MergedExtent& extent : batch) holders &= extent.holders;
  return holders;
}

uint64_t count_data_blocks(const MergedExtents& extents) {
  uint64_t block_count = 0;
  for (const MergedExtent& extent : extents) block_count += extent.is_zero ? 0 : extent.blocks.size();
  return block_count;
}

// A batch that can hold whole cells of the store ends at a cell boundary, so that the next one starts at one.
uint64_t get_batch_limit(uint64_t first_block, uint64_t max_batch_blocks) {
  const uint64_t limit = first_block + max_batch_blocks;
  return max_batch_blocks < store::kCellBlocks ? limit : limit - limit % store::kCellBlocks;
}

// Groups extents into batches: some of zero extents, and others that one read from one source can supply.
std::vector<MergedExtents> make_batches(const MergedExtents& extents, uint64_t max_batch_blocks) {
  std::vector<MergedExtents> batches;
  std::vector<MergedExtents> zero_batches;
  for (MergedExtent extent : extents) {
    if (extent.is_zero) {
      if (zero_batches.empty() || zero_batches.back().size() == kMaxBatchExtents) zero_batches.emplace_back();
      zero_batches.back().push_back(extent);
      continue;
    }
    for (BlockRange rest = extent.blocks; !rest.empty(); rest.begin = extent.blocks.end) {
      if (batches.empty() || batches.back().size() == kMaxBatchExtents ||
          rest.begin >= get_batch_limit(get_batch_blocks(batches.back()).begin, max_batch_blocks) ||
          rest.begin > get_batch_blocks(batches.back()).end + kMaxGapBlocks ||
          (get_common_holders(batches.back()) & extent.holders).none()) {
        batches.emplace_back();
      }
      const uint64_t batch_begin = batches.back().empty() ? rest.begin : get_batch_blocks(batches.back()).begin;
      extent.blocks = rest.intersect({batch_begin, get_batch_limit(batch_begin, max_batch_blocks)});
      batches.back().push_back(extent);
    }
  }
  std::ranges::move(zero_batches, std::back_inserter(batches));
  return batches;
}

}  // namespace

ExtentCopier::ExtentCopier(Member& member, const SyncSources& sources, VolumeId volume_id, Version first_skipped)
    : member_(member),
      sources_(sources),
      peers_(member.get_context().endpoint, sources.quorum, sources.unverified, first_skipped),
      object_id_(member.get_object_id(volume_id)),
      first_skipped_(first_skipped) {}

Task<Result<MergedExtents>> ExtentCopier::copy_extents(MergedExtents extents) {
  const uint64_t max_batch_blocks = member_.get_shaped_store().get_max_fetch_blocks();
  const std::vector<MergedExtents> batches = make_batches(extents, max_batch_blocks);
  const uint64_t concurrency =
      kConcurrentFetchCount * max_batch_blocks * batches.size() / (count_data_blocks(extents) + 1);
  MergedExtents unreadable;
  const auto copy = [&](size_t index) -> Task<Status> {
    Status status = co_await copy_batch(batches[index]);
    if (!absl::IsDataLoss(status)) co_return status;
    std::ranges::copy(batches[index], std::back_inserter(unreadable));
    co_return absl::OkStatus();
  };
  FEDPOOL_CO_RETURN_IF_ERROR(
      co_await run_until_failure(member_.get_context().runtime, batches.size(),
                                 std::clamp(concurrency, kConcurrentFetchCount, kMaxConcurrentBatches), copy));
  co_return unreadable;
}

Task<Status> ExtentCopier::store_lost_block(MergedExtent extent) {
  FEDPOOL_COVER("replication.block_lost");
  const Buffer marker = make_lost_block_marker(object_id_);
  const MergedExtents batch{extent};
  const store::BlockData data{{extent}, marker, compute_block_checksums(marker)};
  Status status = co_await member_.get_suspect_blocks().add_lost_block({object_id_.volume_id, extent.blocks.begin},
                                                                       store_batch(batch, data));
  member_.notify_change();
  co_return status;
}

Task<Status> ExtentCopier::copy_batch(const MergedExtents& batch) {
  if (batch.front().is_zero) co_return co_await store_batch(batch, {ExtentList(batch.begin(), batch.end())});
  co_await member_.get_context().sync_steps.admit_work(estimate_transfer_cpu_time(0));
  Status failure;
  for (const size_t index : rank_holders(get_common_holders(batch))) {
    ++pending_fetch_counts_[index];
    const Result<store::BlockData> data =
        co_await peers_.fetch_blocks(member_, index, object_id_.volume_id, get_batch_blocks(batch));
    --pending_fetch_counts_[index];
    if (data.ok()) co_return co_await store_batch(batch, *data);
    if (absl::IsDataLoss(data.status())) continue;
    ++failed_fetch_counts_[index];
    failure.Update(data.status());
  }
  FEDPOOL_CO_RETURN_IF_ERROR(failure);
  co_return absl::DataLossError("each holder has a corrupt block");
}

std::vector<size_t> ExtentCopier::rank_holders(MemberSet holders) const {
  std::vector<size_t> indices;
  for (const size_t index : MemberIndices(holders)) indices.push_back(index);
  std::ranges::shuffle(indices, member_.get_context().runtime.get_random());
  const bool has_weights =
      std::ranges::all_of(indices, [&](size_t index) { return sources_.fetch_weights[index] > 0; });
  std::ranges::sort(indices, {}, [&](size_t index) {
    const double weight = has_weights ? sources_.fetch_weights[index] : 1;
    return std::pair(failed_fetch_counts_[index], compute_fetch_cost(pending_fetch_counts_[index], weight));
  });
  return indices;
}

Task<Status> ExtentCopier::store_batch(const MergedExtents& batch, const store::BlockData& data) {
  co_await member_.get_context().sync_steps.admit_work(
      estimate_transfer_cpu_time(batch.size() + count_data_blocks(batch)));
  const uint64_t byte_count = count_data_blocks(batch) * kBlockBytes;
  Result<shaper::Permit> permit =
      co_await member_.get_shaped_store().acquire_permit(shaper::IoClass::kRepair, /*is_write=*/true, byte_count);
  if (!permit.ok()) co_return absl::UnavailableError(permit.status().message());
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_batch(batch, data, *std::move(permit)));
  if (first_skipped_ == kMaxVersion) member_.add_copied_bytes(byte_count);
  if (!sources_.quorum->get_replicas()[sources_.own_index]) check_stop_point("batch_copied");
  co_return absl::OkStatus();
}

Task<Status> ExtentCopier::write_batch(const MergedExtents& batch, const store::BlockData& data,
                                       shaper::Permit permit) {
  if (!member_.has_config(sources_.quorum->get_config().number()) || member_.is_deleted(object_id_.volume_id)) {
    co_return absl::AbortedError("the config or the volume changed");
  }
  const CommitState& commit_state = member_.get_volume_state(object_id_.volume_id)->commit_state;
  std::vector<store::BlockWrite> writes;
  for (const MergedExtent& expected : batch) {
    for (uint64_t block = expected.blocks.begin; block < expected.blocks.end; block = writes.back().blocks.end) {
      Extent fetched = find_extent(data.extents, block);
      fetched.blocks = fetched.blocks.intersect({block, expected.blocks.end});
      const bool is_void_expected = (expected.holders & expected.void_holders).any();
      const bool is_void = commit_state.is_void(fetched.version);
      if (fetched.version < expected.version || (is_void && !is_void_expected)) {
        co_return absl::AbortedError("a source's versions changed");
      }
      writes.push_back(make_extent_write(object_id_, data, get_batch_blocks(batch), fetched));
      // A snapshot may still need what a void version has replaced. An aborted one must stay visible.
      const bool is_final = is_void && (commit_state.aborts_any_block({fetched.version, fetched.blocks}) ||
                                        FEDPOOL_PLANTED_BUG("snapshot.copy_void_version_as_final"));
      writes.back().is_reversible =
          !is_final && fetched.version < first_skipped_ &&
          (fetched.version > expected.version || reversible_versions_.contains(fetched.version));
    }
  }
  // The permit ends once all data is written, so that several batches share a journal write.
  auto shared_permit = std::make_shared<shaper::Permit>(std::move(permit));
  for (store::BlockWrite& write : writes) {
    write.is_deferrable = !write.data.empty();
    write.handle_durable = [shared_permit]() mutable { shared_permit.reset(); };
  }
  shared_permit.reset();
  co_return co_await member_.write_detached(std::move(writes));
}

}  // namespace fedpool::replication
