#include "store/journal/change_queue.h"

#include <fmt/core.h>

#include "base/test_hooks.h"

namespace fedpool::store {
namespace {

// A change that has replaced this many extents moves to the end of the queue after each further part.
constexpr uint64_t kMaxUninterruptedExtents = 4096;
constexpr size_t kPrefetchedChangeCount = 64;

BlockChecksums list_checksums(const StoredExtentList& extents) {
  BlockChecksums checksums;
  for (const StoredExtent& extent : extents) {
    for (uint32_t offset = 0; offset < extent.get_run().block_count; ++offset) {
      checksums.push_back(extent.get_checksum(extent.blocks.begin + offset));
    }
  }
  return checksums;
}

}  // namespace

void ChangeQueue::push_change(Change&& change) {
  changes_.push_back(std::move(change));
  ++unprepared_count_;
}

void ChangeQueue::prepare_changes() {
  while (unprepared_count_ > 0) {
    absl::InlinedVector<Change*, kPrefetchedChangeCount> changes;
    absl::InlinedVector<const WriteRecord*, kPrefetchedChangeCount> writes;
    for (; unprepared_count_ > 0 && writes.size() < kPrefetchedChangeCount; --unprepared_count_) {
      Change& change = changes_[changes_.size() - unprepared_count_];
      if (const auto* write = std::get_if<WriteRecord>(&change.record)) {
        changes.push_back(&change);
        writes.push_back(write);
      }
    }
    for (size_t index = 0; const LeafView first : index_.prefetch_leaves(writes)) {
      const WriteRecord& write = *writes[index];
      PinnedPages& pages = changes[index++]->pages;
      if (first.leaf->lacks_page()) pages.add_page(first.leaf->page);
      // Only a long write of zeros has leaves between these two, and it rarely needs their pages.
      if (write.blocks.end > first.blocks.end) {
        const Leaf& last = *index_.get_object(write.object_id).leaves.find_leaf(write.blocks.end - 1).leaf;
        if (last.lacks_page()) pages.add_page(last.page);
      }
      loader_.start_loads(pages);
    }
  }
}

const JournalRecord* ChangeQueue::resolve_first() {
  prepare_changes();
  while (!changes_.empty()) {
    const Resolution resolution = try_resolve_first();
    if (resolution == Resolution::kMustWait) break;
    if (resolution == Resolution::kResolved) return clear_record_ ? &*clear_record_ : &changes_.front().record;
  }
  return nullptr;
}

ChangeQueue::Resolution ChangeQueue::try_resolve_first() {
  Change& change = changes_.front();
  const ObjectRange range = get_record_range(change.record);
  const auto split_at = [&](uint64_t end) {
    split_first(end);
    return Resolution::kQueueChanged;
  };
  clear_record_ = resolver_.find_clear_prefix(change.record);
  if (clear_record_) {
    const uint64_t end = get_record_range(*clear_record_).blocks.end;
    return end < range.blocks.end ? split_at(end) : Resolution::kResolved;
  }
  StoredExtentList* previous = find_previous_extents(change.record);
  if (previous == nullptr) return Resolution::kResolved;

  if (range.blocks.size() > kMaxTransferBlocks) {
    const uint64_t leaf_end = index_.get_object(range.object_id).leaves.find_leaf(range.blocks.begin).blocks.end;
    if (leaf_end < range.blocks.end) return split_at(leaf_end);
  }
  if (!index_.is_loaded(range)) return load_pages(change, index_.pin_pages(range));
  if (!change.link_sources.empty()) {
    if (const Resolution resolution = resolve_sources(change); resolution != Resolution::kResolved) return resolution;
  }
  std::optional<StoredExtentList> extents = resolver_.list_extents(range);
  if (!extents) return Resolution::kMustWait;
  if (extents->size() > kMaxTransferBlocks) return split_at((*extents)[kMaxTransferBlocks].blocks.begin);
  if (auto* write = std::get_if<WriteRecord>(&change.record); write != nullptr && write->is_reversible) {
    write->previous_checksums = list_checksums(*extents);
  }
  *previous = remove_checksums(*std::move(extents));
  return Resolution::kResolved;
}

ChangeQueue::Resolution ChangeQueue::resolve_sources(Change& change) {
  auto& link = std::get<WriteRecord>(change.record);
  PinnedPages pages = index_.pin_pages({link.object_id, link.blocks});
  for (const VersionedRange& source : change.link_sources) {
    if (resolver_.may_free_source(link.object_id, source)) {
      FEDPOOL_COVER("store.link_delayed");
      return Resolution::kMustWait;
    }
    index_.pin_prior_pages({link.object_id, source.blocks}, pages);
  }
  if (!std::ranges::all_of(pages, &IndexPage::is_loaded)) return load_pages(change, std::move(pages));

  link.runs.clear();
  link.checksums.clear();
  for (const VersionedRange& source : change.link_sources) {
    const auto skip_later_writes = [&](Version version, uint64_t /*block_index*/) {
      return version > source.version ? WriteVisibility::kSkipped : WriteVisibility::kVisible;
    };
    for (const StoredExtent& block : index_.list_prior_extents({link.object_id, source.blocks}, skip_later_writes)) {
      if (block.version != source.version || !block.has_data()) break;
      append_run(block.get_run(), link.runs);
      link.checksums.push_back(block.get_checksum(block.blocks.begin));
    }
  }
  if (link.checksums.size() == link.blocks.size()) return Resolution::kResolved;
  reject_first(absl::NotFoundError(fmt::format("the link to block_index={} lacks some of its block_count={} sources",
                                               link.blocks.begin, link.blocks.size())));
  return Resolution::kQueueChanged;
}

ChangeQueue::Resolution ChangeQueue::load_pages(Change& change, PinnedPages pages) {
  const std::optional<Status> status = PageLoader::get_load_status(change.pages);
  if (!status) return Resolution::kMustWait;
  if (status->ok()) {
    change.pages = std::move(pages);
    loader_.start_loads(change.pages);
  } else {
    reject_first(*status);
  }
  return Resolution::kQueueChanged;
}

void ChangeQueue::move_first(ChangeList& destination) {
  Change& change = destination.emplace_back(std::move(changes_.front()));
  changes_.pop_front();
  change.pages = {};
  if (clear_record_) change.record = *std::exchange(clear_record_, std::nullopt);
  if (change.completion) return;

  const StoredExtentList* previous = find_previous_extents(change.record);
  Change& last_part = *std::ranges::find_if(changes_, [](const Change& part) { return part.completion != nullptr; });
  last_part.replaced_extent_count += 1 + (previous != nullptr ? previous->size() : 0);
  if (last_part.replaced_extent_count > kMaxUninterruptedExtents && &last_part == &changes_.front()) {
    FEDPOOL_COVER("store.long_change_interrupted");
    changes_.push_back(std::move(last_part));
    changes_.pop_front();
  }
}

void ChangeQueue::split_first(uint64_t end) {
  FEDPOOL_COVER("store.change_split");
  changes_.push_front(changes_.front().split_prefix(end));
}

void ChangeQueue::reject_first(const Status& status) {
  prepare_changes();
  while (!changes_.front().completion) changes_.pop_front();
  const Change& change = changes_.front();
  // kResourceExhausted promises that nothing has changed.
  const bool is_misleading = absl::IsResourceExhausted(status) && change.replaced_extent_count > 0;
  change.finish(is_misleading ? absl::AbortedError(status.message()) : status);
  changes_.pop_front();
}

}  // namespace fedpool::store
