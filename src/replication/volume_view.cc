#include "replication/volume_view.h"

#include "base/test_hooks.h"
#include "replication/sync_requests.h"
#include "replication/wire.h"

namespace fedpool::replication {
namespace {

constexpr size_t kLookupsPerStep = 32;

// Appends what the view has in place of `stored`, until `extents` has at least kMaxListedExtents.
Task<Status> append_prior_extents(const VolumeView& view, Extent stored, VersionRange versions, ExtentList& extents) {
  BlockRange rest = stored.blocks;
  for (size_t count = 1; !rest.empty() && extents.size() < kMaxListedExtents; ++count) {
    if (count % kLookupsPerStep == 0) co_await view.steps.admit_work(kListingCpuTime);
    const Result<Extent> prior = co_await view.store.read_first_prior_extent(
        view.object_id, view.commit_state->find_uniform_prefix(rest), view.make_filter());
    FEDPOOL_CO_RETURN_IF_ERROR(prior.status());
    // A seal may have arrived meanwhile.
    const BlockRange blocks = view.commit_state->find_uniform_prefix(prior->blocks);
    if (versions.contains(prior->version)) extents.push_back({blocks, prior->version, prior->is_zero});
    rest.begin = blocks.end;
  }
  co_return absl::OkStatus();
}

Task<Result<ExtentList>> read_visible_extents(VolumeView view, BlockRange blocks, VersionRange versions) {
  ExtentList extents;
  while (!blocks.empty() && extents.size() < kMaxListedExtents) {
    const Result<ExtentList> stored =
        co_await view.store.read_extents(view.object_id, blocks, {.after = versions.after}, kMaxListedExtents);
    if (!stored.ok()) co_return stored;
    for (const Extent& extent : *stored) {
      if (view.skips_any_block({extent.version, extent.blocks})) {
        FEDPOOL_CO_RETURN_IF_ERROR(co_await append_prior_extents(view, extent, versions, extents));
      } else if (versions.contains(extent.version)) {
        extents.push_back(extent);
      }
    }
    blocks.begin = stored->size() < kMaxListedExtents ? blocks.end : stored->back().blocks.end;
  }
  extents.resize(std::min(extents.size(), kMaxListedExtents));
  co_return extents;
}

// As read_visible_extents(), in one lookup. Each write to a volume with snapshots asks for this.
Task<Result<ExtentList>> read_short_range(VolumeView view, BlockRange blocks, VersionRange versions) {
  Result<ExtentList> extents = co_await view.store.read_prior_extents(view.object_id, blocks, view.make_filter());
  if (!extents.ok()) co_return extents;
  const auto is_excluded = [&](const Extent& extent) { return !versions.contains(extent.version); };
  extents->erase(std::remove_if(extents->begin(), extents->end(), is_excluded), extents->end());
  co_return extents;
}

Task<Result<uint64_t>> read_visible_digest(VolumeView view, BlockRange blocks) {
  Result<uint64_t> digest = co_await view.store.read_digest(view.object_id, blocks);
  if (digest.ok() && (view.first_skipped != kMaxVersion || view.has_skipped_write(blocks))) {
    *digest += to_number(view.object_id.grant_id);
  }
  co_return digest;
}

// A version that is valid in some blocks may be aborted in others, where a void one covers it. It must not be exposed.
store::WriteVisibility get_visibility(const VolumeView& view, VersionedRange write) {
  using enum store::WriteVisibility;
  if (view.commit_state->aborts_any_block(write) && !FEDPOOL_PLANTED_BUG("show_aborted_write")) return kAborted;
  return write.version >= view.first_skipped && !view.commit_state->is_committed(write.version) ? kSkipped : kVisible;
}

bool may_skip_writes(const VolumeView& view) {
  return view.first_skipped != kMaxVersion || view.commit_state->has_aborted_writes();
}

}  // namespace

std::vector<VersionedRange> VolumeView::list_uncommitted_writes(BlockRange blocks) const {
  std::vector<VersionedRange> writes = store.list_reversible_writes(object_id);
  std::erase_if(writes, [&](VersionedRange write) {
    return !write.blocks.overlaps(blocks) || commit_state->is_committed(write.version);
  });
  return writes;
}

bool VolumeView::has_skipped_write(BlockRange blocks) const {
  return may_skip_writes(*this) && std::ranges::any_of(list_uncommitted_writes(blocks),
                                                       [&](VersionedRange write) { return skips_any_block(write); });
}

bool VolumeView::skips_any_block(VersionedRange write) const {
  return get_visibility(*this, write) != store::WriteVisibility::kVisible;
}

store::WriteFilter VolumeView::make_filter() const {
  return
      [view = *this](Version version, uint64_t block) { return get_visibility(view, {version, {block, block + 1}}); };
}

Task<Result<ExtentList>> VolumeView::read_extents(BlockRange blocks, VersionRange versions) const {
  if (first_skipped != kMaxVersion && blocks.size() <= store::kMaxTransferBlocks)
    return read_short_range(*this, blocks, versions);
  return may_skip_writes(*this) ? read_visible_extents(*this, blocks, versions)
                                : store.read_extents(object_id, blocks, versions, kMaxListedExtents);
}

Task<Result<uint64_t>> VolumeView::read_digest(BlockRange blocks) const { return read_visible_digest(*this, blocks); }

}  // namespace fedpool::replication
