#include "client/ownership/settlement.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/quorum/quorum_write.h"
#include "replication/epoch.h"
#include "replication/shaped_store.h"
#include "runtime/parallel.h"

namespace fedpool::client {
namespace {

constexpr size_t kMaxConcurrentRanges = 64;
constexpr Duration kStepTimeout = 10s;

// Returns the contents of a prefix of `blocks`. A long prefix of zeros is returned whole.
Task<Result<BlockContents>> read_prefix(Ownership& ownership, BlockRange blocks, RequestOptions options) {
  if (blocks.size() > store::kMaxTransferBlocks) {
    Result<BlockContents> contents =
        co_await QuorumRead(ownership, blocks, QuorumRead::Mode::kVersionsOnly, options).read_contents();
    if (!contents.ok()) co_return contents;
    ExtentList& extents = contents->extents;
    extents.erase(std::ranges::find_if_not(extents, &Extent::is_zero), extents.end());
    if (!extents.empty()) co_return contents;
    blocks.end = blocks.begin + store::kMaxTransferBlocks;
  }
  co_return co_await QuorumRead(ownership, blocks, QuorumRead::Mode::kData, options).read_contents();
}

bool has_same_bytes(const SentWrite& write, const BlockContents& contents, BlockRange blocks) {
  const auto slice = [&](const Buffer& data, uint64_t first_block) {
    return data.empty() ? data : replication::slice_blocks(data, first_block, blocks);
  };
  const auto is_zero = [](const Buffer& data) { return std::ranges::count(data, 0) == std::ssize(data); };
  const Buffer sent = slice(write.data, write.blocks.begin);
  const Buffer stored = slice(contents.data, contents.get_blocks().begin);
  return std::ranges::equal(sent, stored) || (is_zero(sent) && is_zero(stored));
}

std::vector<BlockRange> merge_overlapping_ranges(std::vector<BlockRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<BlockRange> merged;
  for (const BlockRange range : ranges) {
    if (merged.empty() || merged.back().end <= range.begin) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

struct UnsettledRanges {
  std::vector<BlockRange> tail;
  std::vector<BlockRange> void_ranges;
};

UnsettledRanges list_unsettled_ranges(const Ownership& ownership, const FenceResult& fence,
                                      std::vector<BlockRange> void_ranges) {
  const ShardRoute& route = ownership.get_route();
  const replication::CommitState& commit_state = ownership.get_state().commit_state;
  const bool is_fence_complete = fence.granted == route.get_all();
  replication::VersionReports tails;
  for (const size_t index : MemberIndices(fence.granted)) tails.add_report(index, fence.tails[index]);
  std::vector<BlockRange> tail;
  for (const replication::MergedExtent& extent : merge_highest_versions(kAllBlocks, tails)) {
    // Without a new seal, a version that a write quorum holds stays valid.
    const bool is_committed = is_fence_complete && route.is_write_quorum(extent.holders);
    if (commit_state.is_void(extent.version)) {
      // It is overwritten only so that its seal can be dropped.
      if (is_fence_complete) void_ranges.push_back(extent.blocks);
    } else if (!is_committed && !commit_state.is_settled(extent.version)) {
      tail.push_back(extent.blocks);
    }
  }
  return {merge_overlapping_ranges(std::move(tail)), merge_overlapping_ranges(std::move(void_ranges))};
}

// Returns versions of earlier epochs among which every settled one has a write quorum.
VersionRange find_complete_versions(const Ownership& ownership) {
  const replication::CommitState& commit_state = ownership.get_state().commit_state;
  const Version converged_through =
      replication::get_config_start(ownership.get_route().get_config().converged_number());
  VersionRange versions{Version{}, replication::get_epoch_start(ownership.get_epoch())};
  if (commit_state.may_have_incomplete(converged_through, versions))
    versions.after = commit_state.get_incomplete_through();
  return versions;
}

Task<Status> update_seals(Ownership& ownership, const FenceResult& fence, VersionRange complete_versions,
                          bool are_void_versions_replaced) {
  replication::CommitState& commit_state = ownership.get_state().commit_state;
  replication::CommitState sealed = commit_state;
  const Version epoch_start = replication::get_epoch_start(ownership.get_epoch());
  const bool is_clean_handover = sealed.get_watermark() == replication::get_epoch_end(ownership.get_epoch() - 1);
  if (fence.granted == ownership.get_route().get_all()) {
    if (are_void_versions_replaced && fence.has_all_void_versions && !sealed.get_seals().empty()) {
      FEDPOOL_COVER("client.seals_dropped");
      sealed.drop_seals(epoch_start);
    }
  } else if (!is_clean_handover && !FEDPOOL_PLANTED_BUG("no_seal")) {
    FEDPOOL_COVER("client.seal_added");
    sealed.add_seal({sealed.get_watermark(), epoch_start});
    sealed.mark_complete(complete_versions);
  }
  // A rewrite without a write quorum must be on record before the watermark passes it.
  if (sealed.get_seals() == commit_state.get_seals() && sealed.get_incomplete_through() <= sealed.get_watermark()) {
    co_return absl::OkStatus();
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await seal_members(ownership, sealed));
  commit_state = std::move(sealed);
  co_return absl::OkStatus();
}

}  // namespace

Task<Status> Settlement::settle_epochs(OwnershipPtr ownership, const FenceResult& fence) {
  if (sent_writes_.empty()) own_epochs_.clear();
  own_epochs_.insert(ownership->get_epoch());
  const VersionRange complete_versions = find_complete_versions(*ownership);
  auto [ranges, void_ranges] = list_unsettled_ranges(*ownership, fence, std::exchange(void_ranges_, {}));
  const size_t rewrite_count = FEDPOOL_PLANTED_BUG("no_restamp_on_read") ? 0 : ranges.size();
  for (const SentWrite& write : sent_writes_) {
    if (std::ranges::find(ranges, write.blocks) == ranges.end()) ranges.push_back(write.blocks);
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await settle_ranges(ownership, std::move(ranges), rewrite_count));
  // A void version may stay under its seal, so an unreadable one does not stop the shard.
  const Status cleanup = co_await settle_ranges(ownership, void_ranges, void_ranges.size());
  if (!absl::IsUnavailable(cleanup) && !absl::IsDataLoss(cleanup)) FEDPOOL_CO_RETURN_IF_ERROR(cleanup);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await update_seals(*ownership, fence, complete_versions, cleanup.ok()));
  ownership->mark_settled();
  co_return absl::OkStatus();
}

Task<Status> Settlement::settle_ranges(const OwnershipPtr& ownership, std::vector<BlockRange> ranges,
                                       size_t rewrite_count) {
  co_return co_await run_until_failure(
      ownership->get_runtime(), ranges.size(), kMaxConcurrentRanges,
      [&](size_t index) { return settle_range(ownership, ranges[index], index < rewrite_count); });
}

Task<Status> Settlement::settle_range(const OwnershipPtr& ownership, BlockRange blocks, bool should_rewrite) {
  while (!blocks.empty()) {
    const RequestOptions options{.deadline = ownership->get_runtime().get_time() + kStepTimeout};
    if (!should_rewrite) {
      // Usually the versions alone show that there is no conflict.
      const Result<BlockContents> versions =
          co_await QuorumRead(*ownership, blocks, QuorumRead::Mode::kAnyVersions, options).read_contents();
      if (!versions.ok()) co_return versions.status();
      if (std::ranges::none_of(versions->extents, [this](const Extent& extent) { return may_conflict(extent); })) {
        blocks.begin = versions->get_blocks().end;
        continue;
      }
    }
    const Result<BlockContents> contents = co_await read_prefix(*ownership, blocks, options);
    if (absl::IsUnavailable(contents.status()) && !should_rewrite) {
      // One unreadable block must not stop the shard.
      for (SentWrite& write : sent_writes_) write.has_conflict |= write.blocks.overlaps(blocks);
      break;
    }
    if (!contents.ok()) co_return contents.status();
    mark_conflicts(*contents);
    if (should_rewrite) {
      FEDPOOL_COVER("client.tail_rewritten");
      QuorumWrite write(ownership, contents->get_blocks(), contents->data, options);
      FEDPOOL_CO_RETURN_IF_ERROR(co_await write.replicate(QuorumWrite::Goal::kReadable));
    }
    blocks.begin = contents->get_blocks().end;
  }
  co_return absl::OkStatus();
}

bool Settlement::is_overwritten_by_other_owner(const SentWrite& write, const Extent& extent) const {
  return extent.blocks.overlaps(write.blocks) && extent.version > write.version &&
         !own_epochs_.contains(extent.version.epoch);
}

bool Settlement::may_conflict(const Extent& extent) const {
  return std::ranges::any_of(sent_writes_,
                             [&](const SentWrite& write) { return is_overwritten_by_other_owner(write, extent); });
}

void Settlement::mark_conflicts(const BlockContents& contents) {
  for (const Extent& extent : contents.extents) {
    for (SentWrite& write : sent_writes_) {
      write.has_conflict |= is_overwritten_by_other_owner(write, extent) &&
                            !has_same_bytes(write, contents, extent.blocks.intersect(write.blocks));
    }
  }
}

}  // namespace fedpool::client
