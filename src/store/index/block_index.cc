#include "store/index/block_index.h"

#include "base/test_hooks.h"
#include "store/index/object_snapshot.h"
#include "store/prefetch.h"

namespace fedpool::store {
namespace {

// Bounds the cost of a change in a leaf without a page.
constexpr uint64_t kMaxPagelessLeafBytes = 2 * kMinSplitLeafBytes;
// A leaf, its slot and its IndexPage, with the overhead of their allocations.
constexpr uint64_t kLeafMemoryBytes = 400;
// Bounds the time of one search for a flush candidate.
constexpr int kMaxExaminedCandidates = 256;

bool should_split(const Leaf& leaf) { return !leaf.page && leaf.recent.get_size_bytes() > kMaxPagelessLeafBytes; }

uint64_t bound_record_bytes(const Leaf& leaf) {
  return bound_leaf_record_bytes(leaf.candidate.begin,
                                 leaf.page ? std::optional(leaf.page->get_version_bound()) : std::nullopt);
}

// The leaves of a released entry become a garbage object.
uint64_t bound_record_bytes(const UndoRecord& record) {
  return std::max(UndoRecord::kMaxEncodedBytes, kEncodedObjectBytes) + record.extents.get_size_bytes();
}

// See GrantUsage::uncommitted_bytes.
int64_t count_uncommitted_blocks(const UndoRecord& record) {
  const bool is_short_write = record.kind == UndoRecord::Kind::kReplaced && record.blocks.size() <= kMaxTransferBlocks;
  return is_short_write ? static_cast<int64_t>(record.blocks.size()) : 0;
}

struct UndoCounts {
  int64_t retained = 0;
  int64_t uncommitted = 0;
};

// Returns the blocks that `entry` adds to the selected entries of `log`. Each rewrite of a block by a link retains the
// same device block again, which counts only once.
UndoCounts count_added_blocks(const UndoEntry& entry, const UndoLog& log,
                              absl::FunctionRef<bool(const UndoEntry&)> is_selected) {
  UndoCounts counts{static_cast<int64_t>(entry.count_data_blocks()), count_uncommitted_blocks(entry)};
  if (!log.may_have_duplicates()) return counts;
  const auto is_uncommitted = [&](const UndoEntry& other) {
    return count_uncommitted_blocks(other) > 0 && is_selected(other);
  };
  entry.extents.visit_extents(kAllBlocks, [&](const StoredExtent& extent) {
    const auto duplicate_count = static_cast<int64_t>(log.count_duplicates(extent, is_selected));
    counts.retained -= duplicate_count;
    if (duplicate_count > 0 && count_uncommitted_blocks(entry) > 0)
      counts.uncommitted -= static_cast<int64_t>(log.count_duplicates(extent, is_uncommitted));
    return true;
  });
  return counts;
}

// Whether a flush shrinks the resident index, however few recent bytes the leaf has: it must not split the page.
bool is_small_flush_useful(const Leaf& leaf) {
  if (leaf.page) return leaf.recent.get_size_bytes() > 0 && leaf.page->get_location().get_page_bytes() < kBlockBytes;
  return leaf.recent.get_size_bytes() + bound_record_bytes(leaf) >
         bound_leaf_record_bytes(leaf.candidate.begin, leaf.summary.version_bound);
}

// Returns a leaf without a page.
Leaf make_leaf(std::span<const StoredExtent> extents) {
  Leaf leaf{.recent = ExtentBuffer(extents)};
  for (const StoredExtent& extent : extents) leaf.summary += ExtentSummary::from_extent(extent);
  return leaf;
}

void append_leaf(LeafDirectory& leaves, LeafDirectory::Slot slot) {
  const uint32_t begin = slot.begin;
  FEDPOOL_CHECK(leaves.append_leaf(std::move(slot)), "the leaf with begin={} is out of order", begin);
}

}  // namespace

BlockIndex::BlockIndex(uint64_t address_count, uint64_t memory_limit_bytes)
    : address_count_(address_count), memory_limit_bytes_(memory_limit_bytes), references_(address_count) {
  append_leaf(empty_object_.leaves, {0, std::make_shared<Leaf>()});
}

const BlockIndex::Object& BlockIndex::get_object(ObjectId object_id) const {
  const auto position = objects_by_id_.find(object_id);
  return position == objects_by_id_.end() ? empty_object_ : *position->second;
}

BlockIndex::Object& BlockIndex::edit_object(ObjectId object_id) {
  if (snapshot_ != nullptr) snapshot_->preserve_object(object_id);
  std::shared_ptr<Object>& object = objects_by_id_[object_id];
  if (object.use_count() == 2) return *object;  // The other reference is in objects_.
  if (object) {
    object = std::make_shared<Object>(*object);
  } else {
    object = std::make_shared<Object>();
    append_leaf(object->leaves, add_leaf(object_id, 0, {}));
  }
  return *(objects_[object_id] = object);
}

size_t BlockIndex::get_rank(const Leaf& leaf) {
  return std::min(leaf.recent.get_size_bytes() / kRecentBytesPerRank, kRankCount - 1);
}

void BlockIndex::list_candidate(const Leaf& leaf) {
  leaf.candidate.unlink();
  if (const size_t rank = get_rank(leaf); rank > 0 || is_small_flush_useful(leaf)) {
    candidates_by_rank_[rank].push_front(leaf.candidate);
    end_rank_ = std::max(end_rank_, rank + 1);
  }
}

LeafDirectory::Slot BlockIndex::add_leaf(ObjectId object_id, uint64_t begin, Leaf leaf) {
  ++leaf_count_;
  recent_bytes_ += leaf.recent.get_size_bytes();
  update_cache_capacity();
  leaf.update_index_charge();
  leaf.candidate.object_id = object_id;
  leaf.candidate.begin = begin;
  leaf_record_bytes_ += bound_record_bytes(leaf);
  if (leaf.page) page_groups_.add_page(leaf.page->get_location(), object_id, begin);
  LeafDirectory::Slot slot{static_cast<uint32_t>(begin), std::make_shared<Leaf>(std::move(leaf))};
  list_candidate(*slot.leaf);
  return slot;
}

void BlockIndex::release_leaf(const Leaf& leaf, std::vector<BlockRun>& freed_runs) {
  --leaf_count_;
  leaf_record_bytes_ -= bound_record_bytes(leaf);
  recent_bytes_ -= leaf.recent.get_size_bytes();
  leaf.candidate.unlink();
  if (!leaf.page || !page_groups_.remove_page(leaf.page->get_location())) return;
  for (const BlockRun run : leaf.page->get_location().runs) references_.free_run(run, freed_runs);
}

void BlockIndex::update_cache_capacity() {
  // Buffers have spare capacity, and a checkpoint in progress holds the former state of the leaves that change.
  const uint64_t resident_bytes = (leaf_count_ + objects_.size()) * kLeafMemoryBytes + 2 * recent_bytes_;
  page_cache_.set_capacity_bytes(memory_limit_bytes_ - std::min(memory_limit_bytes_, resident_bytes));
}

void BlockIndex::assign_extent(Leaf& leaf, const StoredExtent& extent) {
  const size_t old_rank = get_rank(leaf);
  recent_bytes_ -= leaf.recent.get_size_bytes();
  const bool hides_page = leaf.page && !FEDPOOL_PLANTED_BUG("store.paged_discard_keeps_page");
  extent.is_erasure() && !hides_page ? leaf.recent.remove_range(extent.blocks) : leaf.recent.assign_extent(extent);
  recent_bytes_ += leaf.recent.get_size_bytes();
  leaf.summary += ExtentSummary::from_extent(extent);
  leaf.update_index_charge();
  if (get_rank(leaf) != old_rank || !leaf.candidate.is_linked()) list_candidate(leaf);
}

void BlockIndex::apply_effect(ObjectId object_id, Object& object, const RecordEffect& effect, Version watermark) {
  const ExtentSummary old_summary = object.leaves.get_summary();
  std::span<const StoredExtent> removed = effect.removed;
  // A split recomputes the summaries, so it must wait until they match the extents again.
  std::vector<uint64_t> large_leaf_begins;
  for (const StoredExtent& extent : effect.added) {
    object.end_block = std::max(object.end_block, extent.blocks.end);
    object.leaves.update_leaves(extent.blocks, [&](Leaf& leaf, BlockRange leaf_blocks) {
      const StoredExtent part = extent.clip_to(leaf_blocks);
      while (!removed.empty() && removed.front().blocks.overlaps(part.blocks)) {
        leaf.summary -= ExtentSummary::from_extent(removed.front().clip_to(part.blocks));
        if (removed.front().blocks.end > part.blocks.end) break;
        removed = removed.subspan(1);
      }
      const bool was_large = should_split(leaf);
      assign_extent(leaf, part);
      if (!was_large && should_split(leaf)) large_leaf_begins.push_back(leaf_blocks.begin);
    });
  }
  for (const uint64_t begin : large_leaf_begins) maybe_split_leaf(object_id, object, begin);
  replace_summary(object_id, old_summary, object.leaves.get_summary());
  object.watermark = std::max(object.watermark, watermark);
  update_cache_capacity();
}

void BlockIndex::maybe_split_leaf(ObjectId object_id, Object& object, uint64_t block_index) {
  const auto [blocks, leaf] = object.leaves.find_leaf(block_index);
  if (!should_split(*leaf)) return;
  LeafDirectory::SlotList slots;
  std::vector<StoredExtent> extents;
  uint64_t byte_count = 0;
  const auto finish_leaf = [&] {
    const uint64_t begin = slots.empty() ? blocks.begin : extents.front().blocks.begin;
    slots.push_back(add_leaf(object_id, begin, make_leaf(extents)));
    extents.clear();
    byte_count = 0;
  };
  leaf->recent.visit_extents(blocks, [&](const StoredExtent& extent) {
    if (byte_count >= kMinSplitLeafBytes + kEncodedLeafBytes) finish_leaf();
    extents.push_back(extent);
    byte_count += kEncodedExtentBytes + extent.get_checksum_bytes().size();
    return true;
  });
  finish_leaf();
  std::vector<BlockRun> no_runs;
  release_leaf(*leaf, no_runs);
  object.leaves.replace_leaves(blocks, slots);
}

bool BlockIndex::apply_record(const WriteRecord& record, std::vector<BlockRun>& freed_runs) {
  const RecordEffect effect = compute_effect(record);
  Object& object = edit_object(record.object_id);
  for (const BlockRun run : record.runs) record.is_link ? references_.share_run(run) : references_.use_run(run);
  if (record.is_link) object.undo_log.expect_duplicates(record.version);
  if (record.is_reversible) {
    for (UndoRecord& undo_record : make_undo_records(record))
      add_undo_entry(record.object_id, object, {std::move(undo_record)});
  } else {
    for (const StoredExtent& extent : effect.removed) references_.free_run(extent.get_run(), freed_runs);
  }
  if (!effect.added.empty()) apply_effect(record.object_id, object, effect, record.watermark);
  for (const StoredExtent& extent : effect.superseded) {
    if (!retain_late_extent(object, record, extent)) references_.free_run(extent.get_run(), freed_runs);
  }
  release_versions(record.object_id, object, get_committed_versions(record.watermark), freed_runs);
  return true;
}

UndoEntry& BlockIndex::add_undo_entry(ObjectId object_id, Object& object, UndoEntry entry) {
  const UndoCounts counts = count_added_blocks(entry, object.undo_log, [](const UndoEntry&) { return true; });
  add_blocks(object_id, 0, counts.retained, counts.uncommitted);
  undo_bytes_ += bound_record_bytes(entry);
  return object.undo_log.add_entry(std::move(entry));
}

bool BlockIndex::retain_late_extent(Object& object, const WriteRecord& record, const StoredExtent& extent) {
  const auto get_end = [](const StoredExtent& previous) { return previous.blocks.end; };
  const Version version = std::ranges::upper_bound(record.previous, extent.blocks.begin, {}, get_end)->version;
  // A repair leaves the reversibility of its version unchanged.
  const bool is_irreversible = !record.is_reversible && !record.is_repair;
  if ((version == extent.version && !is_irreversible) || !object.undo_log.has_replacement(version, extent.blocks)) {
    return false;
  }
  const auto kind = is_irreversible ? UndoRecord::Kind::kLateIrreversible : UndoRecord::Kind::kLateReversible;
  add_undo_entry(record.object_id, object, {{version, extent.blocks, kind, ExtentBuffer({&extent, 1})}});
  return true;
}

void BlockIndex::release_versions(ObjectId object_id, Object& object, VersionRange versions,
                                  std::vector<BlockRun>& freed_runs) {
  const std::span<const UndoEntry> entries = object.undo_log.get_entries(versions);
  if (entries.empty()) return;
  for (const UndoEntry& entry : entries) {
    const auto is_remaining = [&](const UndoEntry& other) { return &other < entries.data() || &other > &entry; };
    const UndoCounts counts = count_added_blocks(entry, object.undo_log, is_remaining);
    add_blocks(object_id, 0, -counts.retained, -counts.uncommitted);
    undo_bytes_ -= bound_record_bytes(entry);
    entry.extents.visit_extents(kAllBlocks, [&](const StoredExtent& extent) {
      references_.free_run(extent.get_run(), freed_runs);
      return true;
    });
    if (!entry.leaves.empty()) discard_leaves(entry.leaves, freed_runs);
  }
  object.undo_log.remove_entries(versions);
}

bool BlockIndex::apply_record(const ReleaseRecord& record, std::vector<BlockRun>& freed_runs) {
  if (objects_by_id_.contains(record.object_id)) {
    release_versions(record.object_id, edit_object(record.object_id), record.versions, freed_runs);
  }
  return true;
}

bool BlockIndex::apply_record(const DiscardRecord& record, std::vector<BlockRun>& freed_runs) {
  const RecordEffect effect = compute_effect(record);
  for (const StoredExtent& extent : effect.removed) references_.free_run(extent.get_run(), freed_runs);
  if (!effect.added.empty()) apply_effect(record.object_id, edit_object(record.object_id), effect, Version{});
  return true;
}

GrantUsage BlockIndex::get_usage(GrantId grant_id) const {
  const auto position = usage_by_grant_.find(grant_id);
  return position == usage_by_grant_.end() ? GrantUsage{} : position->second;
}

void BlockIndex::add_blocks(ObjectId object_id, int64_t data_count, int64_t retained_count, int64_t uncommitted_count) {
  if (data_count == 0 && retained_count == 0 && uncommitted_count == 0) return;
  data_block_count_ += data_count;
  retained_block_count_ += retained_count;
  uncommitted_block_count_ += uncommitted_count;
  GrantUsage& usage = usage_by_grant_[object_id.grant_id];
  usage.data_bytes += to_byte_count(data_count);
  usage.retained_bytes += to_byte_count(retained_count);
  usage.uncommitted_bytes += to_byte_count(uncommitted_count);
  if (usage == GrantUsage{}) usage_by_grant_.erase(object_id.grant_id);
}

uint64_t BlockIndex::get_charge(GrantId grant_id) const {
  const auto position = charges_by_grant_.find(grant_id);
  return position == charges_by_grant_.end() ? 0 : position->second;
}

void BlockIndex::replace_summary(ObjectId object_id, const ExtentSummary& old_summary,
                                 const ExtentSummary& new_summary) {
  add_blocks(object_id, static_cast<int64_t>(new_summary.data_block_count - old_summary.data_block_count));
  if (new_summary.index_charge == old_summary.index_charge) return;
  uint64_t& charge = charges_by_grant_[object_id.grant_id];
  charge += new_summary.index_charge - old_summary.index_charge;
  if (charge == 0) charges_by_grant_.erase(object_id.grant_id);
}

void BlockIndex::add_garbage(std::shared_ptr<Object> garbage) {
  garbage_block_count_ += garbage->leaves.get_summary().data_block_count;
  if (!garbage->leaves.empty()) garbage_.push_back(std::move(garbage));
}

void BlockIndex::discard_leaves(const LeafDirectory::SlotList& slots, std::vector<BlockRun>& freed_runs) {
  auto garbage = std::make_shared<Object>();
  for (const LeafDirectory::Slot& slot : slots) {
    const bool uses_blocks = slot.leaf->page || slot.leaf->summary.data_block_count > 0;
    uses_blocks ? append_leaf(garbage->leaves, slot) : release_leaf(*slot.leaf, freed_runs);
  }
  add_garbage(std::move(garbage));
}

bool BlockIndex::apply_record(const ClearRecord& record, std::vector<BlockRun>& freed_runs) {
  const StoredExtent extent{record.blocks, record.version};
  if (!objects_.contains(record.object_id) && (extent.is_erasure() || record.deletes_object)) return true;
  Object& object = edit_object(record.object_id);
  const ExtentSummary old_summary = object.leaves.get_summary();
  if (record.deletes_object) {
    release_versions(record.object_id, object, {}, freed_runs);
    replace_summary(record.object_id, old_summary, {});
    objects_by_id_.erase(record.object_id);
    add_garbage(std::move(objects_.extract(record.object_id).mapped()));
    return true;
  }
  if (!object.leaves.is_aligned(record.blocks)) return false;
  const LeafDirectory::SlotList slots{
      add_leaf(record.object_id, record.blocks.begin, extent.is_erasure() ? Leaf() : make_leaf({&extent, 1}))};
  LeafDirectory::SlotList replaced = object.leaves.replace_leaves(record.blocks, slots);
  replace_summary(record.object_id, old_summary, object.leaves.get_summary());
  if (record.is_reversible) {
    add_undo_entry(record.object_id, object, {{record.version, record.blocks}, std::move(replaced)});
  } else {
    discard_leaves(replaced, freed_runs);
  }
  release_versions(record.object_id, object, get_committed_versions(record.watermark), freed_runs);
  if (!extent.is_erasure()) object.end_block = std::max(object.end_block, record.blocks.end);
  object.watermark = std::max(object.watermark, record.watermark);
  return true;
}

bool BlockIndex::apply_record(const ReclaimRecord& record, std::vector<BlockRun>& freed_runs) {
  if (garbage_.empty()) return false;
  LeafDirectory& leaves = copy_if_shared(garbage_.front()).leaves;
  const Leaf& leaf = *leaves.get_last_leaf().leaf;
  garbage_block_count_ -= leaf.summary.data_block_count;
  for (const BlockRun run : record.data_runs) references_.free_run(run, freed_runs);
  release_leaf(leaf, freed_runs);
  leaves.remove_last_leaf();
  if (leaves.empty()) garbage_.pop_front();
  return true;
}

bool BlockIndex::apply_record(FlushRecord& record, std::vector<BlockRun>& freed_runs) {
  if (!objects_.contains(record.object_id)) return false;
  LeafDirectory& leaves = edit_object(record.object_id).leaves;
  if (!leaves.is_aligned(record.blocks)) return false;
  LeafDirectory::SlotList slots;
  for (const FlushRecord::Page& page : record.pages) {
    for (const BlockRun run : page.location.runs) references_.use_run(run);
    auto index_page = std::make_shared<IndexPage>(page_cache_, page.location, page.summary.version_bound);
    slots.push_back(add_leaf(record.object_id, page.begin, {page.summary, std::move(index_page)}));
  }
  if (slots.empty()) slots.push_back(add_leaf(record.object_id, record.blocks.begin, {}));

  const ExtentSummary old_summary = leaves.get_summary();
  for (const LeafDirectory::Slot& slot : leaves.replace_leaves(record.blocks, slots)) {
    release_leaf(*slot.leaf, freed_runs);
  }
  for (size_t index = 0; index < record.pages.size(); ++index) {
    if (auto& contents = record.pages[index].contents) slots[index].leaf->page->set_contents(*std::move(contents));
  }
  replace_summary(record.object_id, old_summary, leaves.get_summary());
  return leaves.get_summary().digest == old_summary.digest &&
         leaves.get_summary().data_block_count == old_summary.data_block_count;
}

bool BlockIndex::apply_record(PageMoveRecord& record, std::vector<BlockRun>& freed_runs) {
  for (const BlockRun run : record.location.runs) references_.use_run(run);
  bool is_used = false;
  PageLocation location = record.location;
  for (PageMoveRecord::Page& page : record.pages) {
    location.shared_offset += std::exchange(location.shared_byte_count, page.byte_count);
    const auto [blocks, leaf] = get_object(page.object_id).leaves.find_leaf(page.begin);
    if (blocks.begin != page.begin || !leaf->page || leaf->page->get_location().checksum != page.old_checksum) continue;
    const auto index_page = std::make_shared<IndexPage>(page_cache_, location, leaf->page->get_version_bound());
    if (page.contents) index_page->set_contents(*std::move(page.contents));
    const LeafDirectory::SlotList slots{
        add_leaf(page.object_id, page.begin, {leaf->summary, index_page, leaf->recent})};
    replace_summary(page.object_id, leaf->summary, slots.front().leaf->summary);
    release_leaf(*edit_object(page.object_id).leaves.replace_leaves(blocks, slots).front().leaf, freed_runs);
    is_used = true;
  }
  if (is_used) return true;
  for (const BlockRun run : record.location.runs) references_.free_run(run, freed_runs);
  return true;
}

BlockIndex::LeafViewList BlockIndex::prefetch_leaves(std::span<const WriteRecord* const> records) const {
  absl::InlinedVector<const LeafDirectory*, kMaxTransferBlocks> directories;
  for (const WriteRecord* record : records) {
    directories.push_back(&get_object(record->object_id).leaves);
    for (const BlockRun run : record->runs) get_used_blocks().prefetch_word(run.address);
    for (const StoredExtent& extent : record->previous) get_used_blocks().prefetch_word(extent.address);
  }
  for (int depth = 0; depth < LeafDirectory::kPrefetchDepth; ++depth) {
    for (size_t index = 0; index < records.size(); ++index) {
      directories[index]->prefetch_slots(records[index]->blocks.begin, depth);
    }
  }
  LeafViewList views;
  for (size_t index = 0; index < records.size(); ++index) {
    prefetch_values(std::span(views.emplace_back(directories[index]->find_leaf(records[index]->blocks.begin)).leaf, 1));
  }
  for (int depth = 0; depth < Leaf::kPrefetchDepth; ++depth) {
    for (size_t index = 0; index < records.size(); ++index) {
      views[index].leaf->prefetch_extent(records[index]->blocks.begin, depth);
    }
  }
  return views;
}

bool BlockIndex::load_record(const ObjectRecord& record) {
  loading_record_ = record;
  loading_object_ = nullptr;
  loading_entry_ = nullptr;
  return true;
}

bool BlockIndex::load_record(LeafRecord& record) {
  if (!loading_record_) return false;
  const auto [object_id, watermark, end_block, is_garbage] = *loading_record_;
  if (loading_object_ == nullptr) {
    if (!is_garbage && (record.begin != 0 || objects_.contains(object_id))) return false;
    std::shared_ptr<Object>& object = is_garbage ? garbage_.emplace_back() : objects_[object_id];
    object = std::make_shared<Object>(Object{.watermark = watermark, .end_block = end_block});
    loading_object_ = object.get();
    if (!is_garbage) objects_by_id_[object_id] = object;
  }
  Leaf leaf{.summary = record.summary, .recent = std::move(record.recent)};
  if (record.page) {
    leaf.page = std::make_shared<IndexPage>(page_cache_, record.page->location, record.page->version_bound);
  }
  if (loading_entry_ != nullptr) {
    LeafDirectory::SlotList& slots = loading_entry_->leaves;
    if (!slots.empty() && slots.back().begin >= record.begin) return false;
    slots.push_back(add_leaf(object_id, record.begin, std::move(leaf)));
    add_blocks(object_id, 0, static_cast<int64_t>(record.summary.data_block_count));
    return true;
  }
  LeafDirectory::Slot slot = add_leaf(object_id, record.begin, std::move(leaf));
  if (is_garbage) {
    garbage_block_count_ += record.summary.data_block_count;
  } else {
    replace_summary(object_id, {}, slot.leaf->summary);
  }
  return loading_object_->leaves.append_leaf(std::move(slot));
}

bool BlockIndex::load_record(UndoRecord& record) {
  if (loading_object_ == nullptr) return false;
  loading_object_->undo_log.expect_duplicates(record.version);
  loading_entry_ = &add_undo_entry(loading_record_->object_id, *loading_object_, {std::move(record)});
  return true;
}

bool BlockIndex::load_record(const BitmapRecord& record) {
  references_.load_record(record);
  return true;
}

bool BlockIndex::load_record(const SharedBlockRecord& record) {
  references_.load_record(record);
  return true;
}

bool BlockIndex::load_record(const LegacyExtentsRecord& record) {
  RecordEffect effect;
  record.extents.visit_extents(kAllBlocks, [&](const StoredExtent& extent) {
    effect.added.push_back(extent);
    return true;
  });
  if (!effect.added.empty() && effect.added.front().blocks.begin < get_object(record.object_id).end_block) return false;
  apply_effect(record.object_id, edit_object(record.object_id), effect, record.watermark);
  return true;
}

bool BlockIndex::rebuild_used_blocks() {
  references_ = BlockReferences(address_count_);
  IndexCursor cursor;
  while (const std::optional<ObjectRange> range = find_next_leaf(cursor)) {
    const StoredExtentList extents = list_extents(*range);
    for (const StoredExtent& extent : extents) get_used_blocks().prefetch_word(extent.address);
    for (const StoredExtent& extent : extents) references_.use_run(extent.get_run());
    cursor = {range->object_id, range->blocks.end};
  }
  return !take_block_conflict();
}

bool BlockIndex::is_loaded(ObjectRange range) const {
  return get_object(range.object_id).leaves.visit_leaves(range.blocks, [](LeafView view) {
    return !view.leaf->lacks_page();
  });
}

PinnedPages BlockIndex::pin_pages(ObjectRange range) const {
  PinnedPages pages;
  get_object(range.object_id).leaves.visit_leaves(range.blocks, [&](LeafView view) {
    pages.add_page(view.leaf->page);
    return true;
  });
  return pages;
}

void BlockIndex::pin_prior_pages(ObjectRange range, PinnedPages& pages) const {
  for (const std::shared_ptr<IndexPage>& page : pin_pages(range)) pages.add_page(page);
  get_object(range.object_id).undo_log.pin_pages(range.blocks, pages);
}

void BlockIndex::visit_extents(ObjectRange range, ExtentVisitor visitor) const {
  FEDPOOL_CHECK(try_visit_extents(range, visitor), "an index page of begin={} end={} is not loaded", range.blocks.begin,
                range.blocks.end);
}

bool BlockIndex::try_visit_extents(ObjectRange range, ExtentVisitor visitor) const {
  bool is_loaded = true;
  get_object(range.object_id).leaves.visit_leaves(range.blocks, [&](LeafView view) {
    is_loaded = !view.leaf->lacks_page();
    return is_loaded && view.leaf->visit_extents(view.blocks.intersect(range.blocks), Version{}, visitor);
  });
  return is_loaded;
}

StoredExtentList BlockIndex::list_extents(ObjectRange range) const {
  StoredExtentList extents;
  visit_extents(range, [&](const StoredExtent& extent) {
    extents.push_back(extent);
    return true;
  });
  return extents;
}

StoredExtentList BlockIndex::list_prior_extents(ObjectRange range, const WriteFilter& filter) const {
  return get_object(range.object_id).undo_log.skip_writes(range.blocks, list_extents(range), filter);
}

std::optional<ObjectRange> BlockIndex::find_next_leaf(IndexCursor cursor) const {
  const auto position = cursor.block_index == kAllBlocks.end ? objects_.upper_bound(cursor.object_id)
                                                             : objects_.lower_bound(cursor.object_id);
  if (position == objects_.end()) return std::nullopt;
  const uint64_t begin = position->first == cursor.object_id ? cursor.block_index : 0;
  return ObjectRange{position->first, {begin, position->second->leaves.find_leaf(begin).blocks.end}};
}

std::optional<ObjectRange> BlockIndex::find_flush_candidate(uint64_t min_recent_bytes,
                                                            absl::FunctionRef<bool(ObjectRange)> is_eligible) const {
  int examined_count = 0;
  for (size_t rank = end_rank_; rank-- > min_recent_bytes / kRecentBytesPerRank;) {
    IntrusiveList<FlushCandidate>& candidates = candidates_by_rank_[rank];
    if (candidates.empty() && rank + 1 == end_rank_) --end_rank_;
    for (auto position = candidates.begin(); position != candidates.end();) {
      if (++examined_count > kMaxExaminedCandidates) return std::nullopt;
      FlushCandidate& candidate = *position++;
      const LeafView view = get_object(candidate.object_id).leaves.find_leaf(candidate.begin);
      const ObjectRange range{candidate.object_id, view.blocks};
      if (&view.leaf->candidate != &candidate) {
        candidate.unlink();
      } else if (is_eligible(range)) {
        return range;
      }
    }
  }
  return std::nullopt;
}

}  // namespace fedpool::store
