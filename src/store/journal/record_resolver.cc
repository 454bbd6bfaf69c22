#include "store/journal/record_resolver.h"

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

StoredExtentList list_added_extents(const JournalRecord& record) {
  if (const auto* write = std::get_if<WriteRecord>(&record)) return compute_effect(*write).added;
  if (const auto* discard = std::get_if<DiscardRecord>(&record)) return compute_effect(*discard).added;
  if (const auto* clear = std::get_if<ClearRecord>(&record)) return {{clear->blocks, clear->version}};
  return {};
}

// Replaces whatever `extents` has in added.blocks.
void assign_extent(const StoredExtent& added, StoredExtentList& extents) {
  const auto [begin, end] = added.blocks;
  auto* const first =
      std::ranges::upper_bound(extents, begin, {}, [](const StoredExtent& extent) { return extent.blocks.end; });
  auto* const last =
      std::ranges::lower_bound(extents, end, {}, [](const StoredExtent& extent) { return extent.blocks.begin; });
  absl::InlinedVector<StoredExtent, 3> parts;
  if (first != last && first->blocks.begin < begin) parts.push_back(first->clip_to({0, begin}));
  if (!added.is_erasure()) parts.push_back(added);
  if (first != last && last[-1].blocks.end > end) parts.push_back(last[-1].clip_to({end, kAllBlocks.end}));
  extents.insert(extents.erase(first, last), parts.begin(), parts.end());
}

}  // namespace

ObjectRange get_record_range(const JournalRecord& record) {
  const auto get_range = [](const auto& alternative) -> ObjectRange {
    if constexpr (requires { alternative.blocks; }) return {alternative.object_id, alternative.blocks};
    return {};
  };
  return std::visit(get_range, record);
}

StoredExtentList* find_previous_extents(JournalRecord& record) {
  if (auto* write = std::get_if<WriteRecord>(&record)) return &write->previous;
  auto* discard = std::get_if<DiscardRecord>(&record);
  return discard != nullptr ? &discard->previous : nullptr;
}

std::optional<BlockRange> RecordResolver::RangeFilter::find_counters(ObjectRange range) {
  constexpr uint64_t kBlocksPerCounter = 8;
  constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
  if (range.blocks.empty()) return BlockRange();
  if (range.blocks.size() > kMaxTransferBlocks) return std::nullopt;
  const uint64_t offset =
      (to_number(range.object_id.grant_id) + to_number(range.object_id.volume_id)) * kHashMultiplier >> 32;
  return BlockRange{offset + range.blocks.begin / kBlocksPerCounter,
                    offset + divide_rounding_up(range.blocks.end, kBlocksPerCounter)};
}

void RecordResolver::RangeFilter::add_range(ObjectRange range, int count) {
  const std::optional<BlockRange> indices = find_counters(range);
  if (!indices) {
    long_range_count_ += count;
    return;
  }
  for (uint64_t index = indices->begin; index < indices->end; ++index) counters_[index % kCounterCount] += count;
}

bool RecordResolver::RangeFilter::may_overlap(ObjectRange range) const {
  const std::optional<BlockRange> indices = find_counters(range);
  if (!indices || long_range_count_ > 0) return true;
  for (uint64_t index = indices->begin; index < indices->end; ++index) {
    if (counters_[index % kCounterCount] != 0) return true;
  }
  return false;
}

void RecordResolver::add_pending(const JournalRecord& record) {
  PendingRecord& pending = pending_.emplace_back(get_record_range(record), std::holds_alternative<FlushRecord>(record));
  const auto add_versions = [&]<typename Record>(const Record& alternative) {
    if constexpr (std::is_same_v<Record, ReleaseRecord>) {
      pending.range.object_id = alternative.object_id;
      pending.released_versions = alternative.versions;
    } else if constexpr (requires { alternative.watermark; }) {
      if (alternative.is_reversible) pending.reversible_version = alternative.version;
      pending.released_versions = get_committed_versions(alternative.watermark);
    }
  };
  std::visit(add_versions, record);
  if (!pending.is_flush) filter_.add_range(pending.range, 1);
}

void RecordResolver::remove_pending(size_t record_count) {
  for (const PendingRecord& pending : std::span(pending_).first(record_count)) {
    if (!pending.is_flush) filter_.add_range(pending.range, -1);
  }
  pending_.erase(pending_.begin(), pending_.begin() + record_count);
}

void RecordResolver::attach_changes(std::span<const Change> changes) {
  for (auto pending = pending_.end() - changes.size(); const Change& change : changes) {
    pending++->record = &change.record;
  }
}

bool RecordResolver::has_pending_extent_change(ObjectRange range) const {
  return filter_.may_overlap(range) && std::ranges::any_of(pending_, [&](const PendingRecord& pending) {
           return pending.range.overlaps(range) && !pending.is_flush;
         });
}

bool RecordResolver::has_pending_leaf_change(ObjectRange range) const {
  return std::ranges::any_of(pending_, [&](const PendingRecord& pending) {
    return pending.range.overlaps(range) &&
           (pending.record == nullptr || std::holds_alternative<ClearRecord>(*pending.record) || pending.is_flush);
  });
}

bool RecordResolver::may_free_source(ObjectId object_id, VersionedRange source) const {
  // The reversible writes that retain the source, or will.
  absl::InlinedVector<Version, 4> versions;
  for (const UndoEntry& entry : index_.get_object(object_id).undo_log.get_entries()) {
    if (entry.version >= source.version && entry.blocks.overlaps(source.blocks)) versions.push_back(entry.version);
  }
  return std::ranges::any_of(pending_, [&](const PendingRecord& pending) {
    if (pending.range.object_id != object_id || pending.is_flush) return false;
    if (pending.range.blocks.overlaps(source.blocks)) {
      if (pending.reversible_version == Version{}) return true;
      versions.push_back(pending.reversible_version);
    }
    return std::ranges::any_of(versions, [&](Version version) { return pending.released_versions.contains(version); });
  });
}

std::optional<StoredExtentList> RecordResolver::list_extents(ObjectRange range) const {
  StoredExtentList extents = index_.list_extents(range);
  if (!filter_.may_overlap(range)) return extents;
  for (const PendingRecord& pending : pending_) {
    if (!pending.range.overlaps(range) || pending.is_flush) continue;
    if (pending.record == nullptr) return std::nullopt;
    for (const StoredExtent& added : list_added_extents(*pending.record)) {
      if (added.blocks.overlaps(range.blocks)) assign_extent(added.clip_to(range.blocks), extents);
    }
  }
  return extents;
}

template <typename Record>
std::optional<ClearRecord> RecordResolver::clear_leading_leaves(const Record& record, ClearRecord clear) const {
  // A pending record may raise a version in its leaves, or move their boundaries.
  BlockRange allowed = record.blocks;
  for (const PendingRecord& pending : pending_) {
    if (pending.range.overlaps({record.object_id, allowed}) &&
        !FEDPOOL_PLANTED_BUG("store.paged_clear_ignores_pending"))
      allowed.end = pending.range.blocks.begin;
  }
  clear.blocks = {allowed.begin, allowed.begin};
  size_t leaf_count = 0;
  index_.get_object(record.object_id).leaves.visit_leaves(allowed, [&](LeafView view) {
    if (view.blocks.intersect(allowed) != view.blocks || !record.replaces(view.leaf->summary.version_bound)) {
      return false;
    }
    clear.blocks.end = view.blocks.end;
    return ++leaf_count < kMaxClearedLeaves;
  });
  return leaf_count > 0 ? std::optional(clear) : std::nullopt;
}

std::optional<ClearRecord> RecordResolver::find_clear_prefix(const JournalRecord& record) const {
  if (const auto* discard = std::get_if<DiscardRecord>(&record)) {
    const ClearRecord clear{discard->object_id, kAllBlocks, {}, {}, discard->through == kMaxVersion};
    return clear.deletes_object ? clear : clear_leading_leaves(*discard, clear);
  }
  const auto* write = std::get_if<WriteRecord>(&record);
  if (write == nullptr || write->has_data() || write->is_link) return std::nullopt;
  return clear_leading_leaves(
      *write, {write->object_id, {}, write->version, write->watermark, /*deletes_object=*/false, write->is_reversible});
}

}  // namespace fedpool::store
