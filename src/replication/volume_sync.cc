#include "replication/volume_sync.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "replication/member_calls.h"
#include "replication/tail.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

// Any member can list all extents of a range of this size.
constexpr uint64_t kRegionBlocks = kMaxListedExtents;
constexpr uint64_t kDigestFanout = 16;
// One region is compared while another is copied.
constexpr size_t kMaxConcurrentRegions = 2;
constexpr size_t kMaxConcurrentPriorSyncs = 16;

}  // namespace

VersionReports VolumeSync::Comparison::make_reports() const {
  VersionReports reports;
  for (const size_t index : MemberIndices(listed)) reports.add_report(index, extents[index]);
  return reports;
}

VersionReports VolumeSync::Comparison::make_reports(size_t own_index, const ExtentList& local_extents) const {
  VersionReports reports = make_reports();
  for (const size_t index : MemberIndices(MemberSet(equal).set(own_index))) reports.add_report(index, local_extents);
  return reports;
}

VolumeSync::VolumeSync(Member& member, const SyncSources& sources, VolumeId volume_id, Version first_skipped)
    : member_(member),
      sources_(sources),
      volume_id_(volume_id),
      view_(member.get_view(volume_id, first_skipped)),
      commit_state_(*view_.commit_state),
      peers_(member.get_context().endpoint, sources.quorum, sources.unverified, first_skipped),
      copier_(member, sources, volume_id, first_skipped) {
  if (first_skipped != kMaxVersion || !commit_state_.has_aborted_writes()) return;
  // sync_range() looks below these.
  for (const VersionedRange write : view_.list_uncommitted_writes()) {
    if (commit_state_.aborts_all_blocks(write)) synced_writes_.insert(write);
  }
}

Task<Status> VolumeSync::sync_range(BlockRange blocks) {
  if (commit_state_.is_committed(view_.first_skipped)) co_return absl::OkStatus();
  if (blocks.size() <= kRegionBlocks) {
    Result<MergedExtents> missing = co_await resolve_missing_extents(blocks, sources_.members);
    if (!missing.ok()) co_return missing.status();
    co_return co_await copy_extents(*std::move(missing));
  }
  const Result<bool> is_synced = co_await try_sync_whole_range(blocks);
  if (!is_synced.ok() || *is_synced) co_return is_synced.status();
  uint64_t step = kRegionBlocks;
  while (step * kDigestFanout < blocks.size()) step *= kDigestFanout;
  const auto sync_part = [&](size_t index) {
    return sync_range(blocks.intersect({blocks.begin + index * step, blocks.begin + (index + 1) * step}));
  };
  co_return co_await run_until_failure(member_.get_context().runtime, divide_rounding_up(blocks.size(), step),
                                       step == kRegionBlocks ? kMaxConcurrentRegions : 1, sync_part);
}

Task<Status> VolumeSync::sync_prior_versions() {
  if (FEDPOOL_PLANTED_BUG("skip_prior_versions")) co_return absl::OkStatus();
  std::vector<VersionedRange> writes = view_.list_uncommitted_writes();
  std::erase_if(writes, [&](VersionedRange write) { return synced_writes_.contains(write); });
  // The copies may be reversible too. Each is lower than the write for which it was made.
  while (!writes.empty()) {
    FEDPOOL_CO_RETURN_IF_ERROR(
        co_await run_until_failure(member_.get_context().runtime, writes.size(), kMaxConcurrentPriorSyncs,
                                   [&](size_t index) { return sync_below_write(writes[index]); }));
    synced_writes_.insert(writes.begin(), writes.end());
    const Version highest_version = writes.back().version;
    writes = view_.list_uncommitted_writes();
    std::erase_if(writes, [&](VersionedRange write) {
      return write.version >= highest_version || synced_writes_.contains(write);
    });
  }
  co_return absl::OkStatus();
}

// A source on which `write` is irreversible still reports it. Its copy then makes it irreversible on the replica.
Task<Status> VolumeSync::sync_below_write(VersionedRange write) {
  VolumeSync prior(member_, sources_, volume_id_, write.version);
  FEDPOOL_CO_RETURN_IF_ERROR(co_await prior.sync_range(write.blocks));
  postponed_status_.Update(prior.postponed_status_);
  co_return absl::OkStatus();
}

// Equal digests then do not suffice, because the equal versions may be void.
bool VolumeSync::may_release_previous_contents() const {
  return sources_.is_replica_leaving() && !commit_state_.get_seals().empty() && view_.first_skipped == kMaxVersion;
}

// Returns false if the range must be divided. A standby lists just the writes that a replica missed, and once these
// are copied, the second comparison finds the other replicas equal.
Task<Result<bool>> VolumeSync::try_sync_whole_range(BlockRange blocks) {
  if (may_release_previous_contents()) {
    const Result<ExtentList> tail = co_await read_tail(member_, volume_id_, blocks.begin);
    if (!tail.ok()) co_return tail.status();
    if (tail->size() == kMaxListedExtents && tail->back().blocks.end < blocks.end) co_return false;
    const auto is_void = [&](const Extent& extent) { return commit_state_.is_void(extent.version); };
    for (const Extent& stored : *tail) {
      if (!stored.blocks.overlaps(blocks) || !is_void(stored)) continue;
      const Result<ExtentList> visible = co_await member_.read_extents(volume_id_, stored.blocks.intersect(blocks));
      if (!visible.ok()) co_return visible.status();
      if (visible->size() == kMaxListedExtents) co_return false;
      if (std::ranges::any_of(*visible, is_void)) co_return co_await try_resolve_whole_range(blocks);
    }
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<Comparison> comparison = co_await compare_range(blocks, sources_.members);
    if (!comparison.ok()) co_return comparison.status();
    const Result<MergedExtents> newer = co_await select_newer_extents(blocks, *comparison);
    if (!newer.ok()) co_return newer.status();
    // Only the extents of every source show whether a void version is needed.
    if (std::ranges::any_of(*newer, [&](const Extent& extent) { return commit_state_.is_void(extent.version); })) {
      co_return co_await try_resolve_whole_range(blocks);
    }
    FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_extents(*newer));
    // A source that is not needed may be a replica that differs only because it is catching up itself.
    const MemberSet merged = comparison->equal | comparison->listed;
    if (merged == sources_.members || sources_.select_members(merged).can_sync()) co_return true;
    if (newer->empty()) break;
  }
  co_return false;
}

// A long void extent would otherwise take a request and an index row for each region.
Task<Result<bool>> VolumeSync::try_resolve_whole_range(BlockRange blocks) {
  if (FEDPOOL_PLANTED_BUG("divide_long_void_extent")) co_return false;
  Result<MergedExtents> missing = co_await resolve_missing_extents(blocks, sources_.members);
  if (absl::IsOutOfRange(missing.status())) co_return false;
  if (!missing.ok()) co_return missing.status();
  FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_extents(*std::move(missing)));
  co_return true;
}

Task<Result<VolumeSync::Comparison>> VolumeSync::compare_range(BlockRange blocks, MemberSet members) {
  const MemberContext& context = member_.get_context();
  const Result<uint64_t> digest = co_await view_.read_digest(blocks);
  Status status = digest.status();
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  Comparison comparison{.extents = std::vector<ExtentList>(sources_.quorum->get_members().size())};
  MemberSet failed;
  MemberCalls calls(context.runtime, members, [&](size_t index) -> Task<> {
    Result<ExtentListing> listing = co_await peers_.list_extents(index, volume_id_, blocks, *digest, commit_state_);
    // A source that cannot read its index counts as unreachable, except where copy_single_block() relies on its answer.
    const bool is_omitted = absl::IsInternal(listing.status()) && blocks.size() > 1 &&
                            sources_.select_members(~failed.set(index)).can_sync();
    if (!is_omitted) status.Update(listing.status());
    if (!listing.ok() || listing->has_too_many_extents) co_return;
    (listing->is_equal ? comparison.equal : comparison.listed).set(index);
    comparison.extents[index] = std::move(listing->extents);
    copier_.add_reversible_versions(listing->reversible_versions);
  });
  co_await calls.wait_until([&] { return !status.ok(); });
  FEDPOOL_CO_RETURN_IF_ERROR(status);
  co_return comparison;
}

// Returns the highest listed versions where the replica lacks them. It may include parts of a long zero extent that the
// replica has overwritten, for which the store ignores them.
Task<Result<MergedExtents>> VolumeSync::select_newer_extents(BlockRange blocks, const Comparison& comparison) {
  VersionReports reports = comparison.make_reports();
  MergedExtents newer;
  for (const MergedExtent& listed : merge_highest_versions(blocks, reports)) {
    if (listed.version == Version{}) continue;
    co_await member_.get_context().sync_steps.admit_work(kLookupCpuTime);
    const Result<ExtentList> local_extents =
        co_await member_.read_extents(volume_id_, listed.blocks, {}, view_.first_skipped);
    if (!local_extents.ok()) co_return local_extents.status();
    reports.add_report(sources_.own_index, *local_extents);
    std::ranges::copy_if(merge_highest_versions(listed.blocks, reports), std::back_inserter(newer),
                         [&](const MergedExtent& extent) { return !extent.holders[sources_.own_index]; });
  }
  co_return newer;
}

// Fails with kOutOfRange if the range exceeds kRegionBlocks, and a member has not listed all its extents.
Task<Result<MergedExtents>> VolumeSync::resolve_missing_extents(BlockRange blocks, MemberSet members) {
  const std::vector<VersionRange> sent_seals = commit_state_.get_seals();
  const Result<Comparison> comparison = co_await compare_range(blocks, members);
  if (!comparison.ok()) co_return comparison.status();
  const bool is_long = blocks.size() > kRegionBlocks;
  if (is_long && (comparison->equal | comparison->listed) != members) co_return absl::OutOfRangeError("");
  MergedExtents missing;
  if (std::ranges::all_of(comparison->extents, &ExtentList::empty) && !may_release_previous_contents())
    co_return missing;
  co_await member_.get_context().sync_steps.admit_work(2 * kListingCpuTime);
  // Read last, so that it includes the tenant writes that the sources had already stored.
  const Result<ExtentList> local_extents = co_await member_.read_extents(volume_id_, blocks, {}, view_.first_skipped);
  if (!local_extents.ok()) co_return local_extents.status();
  if (is_long && local_extents->size() == kMaxListedExtents) co_return absl::OutOfRangeError("");
  const VersionReports reports = comparison->make_reports(sources_.own_index, *local_extents);
  // A restarted replica must not wait, because its other blocks would be unreadable too.
  const bool can_wait =
      (sources_.current[sources_.own_index] || !sources_.quorum->get_replicas()[sources_.own_index]) &&
      view_.first_skipped == kMaxVersion;
  // Two remaining replicas that cannot reach each other may both have a void version.
  MemberSet remaining = sources_.quorum->get_next_replicas();
  if (sources_.is_replica_leaving()) remaining &= reports.get_members();
  for (const MergedExtent& extent : resolve_versions(blocks, reports, commit_state_, *sources_.quorum, sources_.current,
                                                     sources_.members & ~members)) {
    // The convergence would release the last copies. The next gateway replaces the void version.
    const bool is_only_on_leaving_members = remaining.any() && (remaining & ~extent.void_holders).none() &&
                                            (extent.is_undecided || !commit_state_.is_void(extent.version));
    const bool is_missing = find_extent(*local_extents, extent.blocks.begin).version < extent.version;
    if (((is_missing && extent.is_undecided) || is_only_on_leaving_members) && can_wait &&
        !FEDPOOL_PLANTED_BUG("copy_undecided_version")) {
      member_.report_hidden_blocks(volume_id_, extent.blocks);
      postponed_status_ = absl::UnavailableError(
          fmt::format("a failed write hides block {} of volume_id={}", extent.blocks.begin, to_number(volume_id_)));
    } else if (is_missing) {
      if (commit_state_.is_void(extent.version) && commit_state_.get_seals() != sent_seals) {
        co_return absl::AbortedError("the sources have not received a new seal");
      }
      missing.push_back(extent);
    }
  }
  co_return missing;
}

Task<Status> VolumeSync::copy_extents(MergedExtents extents) {
  const Result<MergedExtents> unreadable = co_await copier_.copy_extents(std::move(extents));
  if (!unreadable.ok()) co_return unreadable.status();
  for (const MergedExtent& extent : *unreadable) {
    FEDPOOL_COVER("replication.sync_source_corrupt");
    for (uint64_t block = extent.blocks.begin; block < extent.blocks.end; ++block) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await copy_single_block(block));
    }
  }
  co_return absl::OkStatus();
}

// Leaves out the holders of a version that has no intact copy. If the other sources suffice, that version never reached
// a majority.
Task<Status> VolumeSync::copy_single_block(uint64_t block) {
  for (SyncSources others = sources_;;) {
    Result<MergedExtents> missing = co_await resolve_missing_extents({block, block + 1}, others.members);
    if (missing.ok()) missing = co_await copier_.copy_extents(*missing);
    if (!missing.ok() || missing->empty()) co_return missing.status();
    others.members &= ~missing->front().holders;
    if (others.may_omit_majority() && (!others.can_recover() || others.can_sync() != sources_.can_sync())) {
      co_return co_await handle_lost_block(missing->front());
    }
  }
}

// An unreachable member may have the block. One that leaves with the convergence becomes a salvage source for as long
// as the block is suspect. But a marker would make an unsettled version final, which that member may show to be void,
// unless it is REMOVED and so cannot return.
bool VolumeSync::can_mark_lost(const Extent& extent) const {
  const ShardQuorum& quorum = *sources_.quorum;
  const MemberSet omitted = sources_.get_omitted_members();
  const MemberSet leaving = (quorum.get_replicas() & ~quorum.get_next_replicas()) | quorum.get_former_members();
  const bool is_final = commit_state_.is_settled(extent.version) ||
                        (omitted & ~quorum.select_by_disk_state(proto::ShardMember::REMOVED)).none();
  return omitted.none() || ((omitted & ~leaving).none() && is_final);
}

// Whether the write that the view skips, or the latest one, has replaced `block` and can no longer be aborted.
Task<bool> VolumeSync::is_overwritten_on_majority(BlockRange block) {
  if (view_.first_skipped == kMaxVersion) co_return false;
  for (const Version first_skipped : {get_next_version(view_.first_skipped), kMaxVersion}) {
    VolumeSync later(member_, sources_, volume_id_, first_skipped);
    const Result<Comparison> comparison = co_await later.compare_range(block, sources_.members);
    const Result<ExtentList> local_extents = co_await member_.read_extents(volume_id_, block, {}, first_skipped);
    if (!comparison.ok() || !local_extents.ok()) break;
    const MergedExtent extent =
        merge_highest_versions(block, comparison->make_reports(sources_.own_index, *local_extents)).front();
    if (extent.version >= view_.first_skipped && !commit_state_.is_void(extent.version) &&
        sources_.quorum->is_majority(extent.holders)) {
      co_return true;
    }
  }
  co_return commit_state_.is_committed(view_.first_skipped);
}

Task<Status> VolumeSync::handle_lost_block(MergedExtent extent) {
  if (FEDPOOL_PLANTED_BUG("skip_lost_block")) co_return absl::OkStatus();
  const bool is_overwritten = co_await is_overwritten_on_majority(extent.blocks);
  if (is_overwritten || can_mark_lost(extent)) co_return co_await copier_.store_lost_block(extent);
  postponed_status_ = absl::DataLossError(
      fmt::format("block {} of volume_id={} has no reachable intact copy", extent.blocks.begin, to_number(volume_id_)));
  co_return absl::OkStatus();
}

}  // namespace fedpool::replication
