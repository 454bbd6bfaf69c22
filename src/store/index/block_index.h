#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "store/index/block_references.h"
#include "store/index/leaf_directory.h"
#include "store/index/page_groups.h"
#include "store/index/record_effect.h"
#include "store/index/undo_log.h"

namespace fedpool::store {

// Consecutive blocks of one object.
struct ObjectRange {
  ObjectId object_id;
  BlockRange blocks;

  [[nodiscard]] bool overlaps(const ObjectRange& other) const {
    return blocks.overlaps(other.blocks) && object_id == other.object_id;
  }
  bool operator==(const ObjectRange&) const = default;
};

class ObjectSnapshot;

// A position in a scan of all objects.
struct IndexCursor {
  ObjectId object_id;
  uint64_t block_index = 0;
};

// The version, address and checksum of every stored block. Performs no I/O.
//
// Most extents are in pages, which are read on demand. All else is resident: it is always in memory, and a checkpoint
// stores it. The resident part, leaf boundaries included, is a function of the applied records, and applying a record
// needs no page.
class BlockIndex {
 public:
  struct Object {
    LeafDirectory leaves;
    Version watermark;
    uint64_t end_block = 0;  // No extent has ever reached beyond this.
    UndoLog undo_log;
  };
  using ObjectMap = absl::btree_map<ObjectId, std::shared_ptr<Object>>;

  // Pages use the part of `memory_limit_bytes` that the resident part leaves.
  BlockIndex(uint64_t address_count, uint64_t memory_limit_bytes);
  BlockIndex(const BlockIndex&) = delete;

  // Each appends to `freed_runs` the blocks that the index no longer refers to, unused blocks of the record included.
  // Returns false if the record does not fit the leaves.
  [[nodiscard]] bool apply_record(const WriteRecord& record, std::vector<BlockRun>& freed_runs);
  [[nodiscard]] bool apply_record(const DiscardRecord& record, std::vector<BlockRun>& freed_runs);
  [[nodiscard]] bool apply_record(const ClearRecord& record, std::vector<BlockRun>& freed_runs);
  [[nodiscard]] bool apply_record(const ReleaseRecord& record, std::vector<BlockRun>& freed_runs);
  [[nodiscard]] bool apply_record(const ReclaimRecord& record, std::vector<BlockRun>& freed_runs);
  // Both move the contents out of the pages.
  [[nodiscard]] bool apply_record(PageMoveRecord& record, std::vector<BlockRun>& freed_runs);
  [[nodiscard]] bool apply_record(FlushRecord& record, std::vector<BlockRun>& freed_runs);

  // Starts loading what resolving and applying `records` needs into the CPU cache, with overlapping misses. Returns the
  // leaf of the first block of each.
  using LeafViewList = absl::InlinedVector<LeafView, 64>;
  LeafViewList prefetch_leaves(std::span<const WriteRecord* const> records) const;

  // Each adds the next record of a checkpoint, and returns false if it is out of order.
  [[nodiscard]] bool load_record(const ObjectRecord& record);
  [[nodiscard]] bool load_record(LeafRecord& record);
  [[nodiscard]] bool load_record(UndoRecord& record);
  [[nodiscard]] bool load_record(const BitmapRecord& record);
  [[nodiscard]] bool load_record(const SharedBlockRecord& record);
  [[nodiscard]] bool load_record(const LegacyExtentsRecord& record);
  // Derives the used blocks from the extents. Returns false if two overlap. There must be no page and no garbage.
  [[nodiscard]] bool rebuild_used_blocks();

  // Returns an empty object if there is none.
  [[nodiscard]] const Object& get_object(ObjectId object_id) const;
  // Holding a pointer from either of these preserves the present state of that object.
  [[nodiscard]] const ObjectMap& get_objects() const { return objects_; }
  // Removed leaves whose blocks are not yet free. A ReclaimRecord frees the last leaf of the first element.
  [[nodiscard]] const std::deque<std::shared_ptr<Object>>& get_garbage() const { return garbage_; }

  [[nodiscard]] bool is_loaded(ObjectRange range) const;
  // Returns all pages of `range`.
  [[nodiscard]] PinnedPages pin_pages(ObjectRange range) const;
  // Adds the pages that list_prior_extents() needs for `range` to `pages`.
  void pin_prior_pages(ObjectRange range, PinnedPages& pages) const;
  // Visits the extents in order, clipped to `range`, which must be loaded.
  void visit_extents(ObjectRange range, ExtentVisitor visitor) const;
  // As visit_extents(), but returns false at the first leaf whose page is not loaded.
  [[nodiscard]] bool try_visit_extents(ObjectRange range, ExtentVisitor visitor) const;
  // As visit_extents(), but as a list. Its checksums are valid until the index changes.
  [[nodiscard]] StoredExtentList list_extents(ObjectRange range) const;
  // The same without some reversible writes. Requires PageLoader::load_prior_range().
  [[nodiscard]] StoredExtentList list_prior_extents(ObjectRange range, const WriteFilter& filter) const;
  // Returns the remainder of the leaf at or after `cursor`, or nullopt at the end of the index.
  [[nodiscard]] std::optional<ObjectRange> find_next_leaf(IndexCursor cursor) const;
  // Returns a leaf with about the most recent bytes, and at least `min_recent_bytes`, for which `is_eligible` is true.
  [[nodiscard]] std::optional<ObjectRange> find_flush_candidate(uint64_t min_recent_bytes,
                                                                absl::FunctionRef<bool(ObjectRange)> is_eligible) const;

  [[nodiscard]] const BlockBitmap& get_used_blocks() const { return references_.get_used_blocks(); }
  [[nodiscard]] const BlockReferences::SharedBlockMap& get_shared_blocks() const {
    return references_.get_shared_blocks();
  }
  // See BlockReferences::take_conflict.
  bool take_block_conflict() { return references_.take_conflict(); }
  [[nodiscard]] uint64_t get_data_block_count() const { return data_block_count_; }
  [[nodiscard]] GrantUsage get_usage(GrantId grant_id) const;
  // See BlockStore::get_index_charge.
  [[nodiscard]] uint64_t get_charge(GrantId grant_id) const;
  [[nodiscard]] uint64_t get_uncommitted_block_count() const { return uncommitted_block_count_; }
  // These are not part of get_data_block_count().
  [[nodiscard]] uint64_t get_retained_block_count() const { return retained_block_count_; }
  [[nodiscard]] uint64_t get_garbage_block_count() const { return garbage_block_count_; }
  // Returns the total size of Leaf::recent.
  [[nodiscard]] uint64_t get_recent_bytes() const { return recent_bytes_; }
  [[nodiscard]] uint64_t get_undo_bytes() const { return undo_bytes_; }
  // Returns an upper bound of the size of the objects, leaves and shared blocks in a checkpoint.
  [[nodiscard]] uint64_t get_encoded_bytes() const {
    return (objects_.size() + garbage_.size()) * kEncodedObjectBytes + leaf_record_bytes_ + recent_bytes_ +
           undo_bytes_ + get_shared_blocks().size() * SharedBlockRecord::kMaxEncodedBytes;
  }
  [[nodiscard]] const PageGroups& get_page_groups() const { return page_groups_; }
  [[nodiscard]] const PageCache& get_page_cache() const { return page_cache_; }

 private:
  friend ObjectSnapshot;

  // Leaves are ranked for a flush in steps of this size.
  static constexpr uint64_t kRecentBytesPerRank = 256;
  static constexpr size_t kRankCount = 65;

  static size_t get_rank(const Leaf& leaf);
  Object& edit_object(ObjectId object_id);
  // Both update the totals. The first also lists the leaf as a flush candidate.
  LeafDirectory::Slot add_leaf(ObjectId object_id, uint64_t begin, Leaf leaf);
  void release_leaf(const Leaf& leaf, std::vector<BlockRun>& freed_runs);
  void list_candidate(const Leaf& leaf);
  void update_cache_capacity();

  void apply_effect(ObjectId object_id, Object& object, const RecordEffect& effect, Version watermark);
  void assign_extent(Leaf& leaf, const StoredExtent& extent);
  // Divides the leaf at `block_index` if it has no page and many extents.
  void maybe_split_leaf(ObjectId object_id, Object& object, uint64_t block_index);
  // The counts may be negative.
  void add_blocks(ObjectId object_id, int64_t data_count, int64_t retained_count = 0, int64_t uncommitted_count = 0);
  // Accounts for a change of the summary of an object's leaves.
  void replace_summary(ObjectId object_id, const ExtentSummary& old_summary, const ExtentSummary& new_summary);
  void add_garbage(std::shared_ptr<Object> garbage);
  void discard_leaves(const LeafDirectory::SlotList& slots, std::vector<BlockRun>& freed_runs);

  UndoEntry& add_undo_entry(ObjectId object_id, Object& object, UndoEntry entry);
  // Retains `extent`, a superseded part of `record`, if its blocks have a reversible write. Returns whether it has.
  bool retain_late_extent(Object& object, const WriteRecord& record, const StoredExtent& extent);
  void release_versions(ObjectId object_id, Object& object, VersionRange versions, std::vector<BlockRun>& freed_runs);

  const uint64_t address_count_;
  const uint64_t memory_limit_bytes_;
  PageCache page_cache_;
  PageGroups page_groups_;
  // Entries of removed leaves stay until a search meets them.
  mutable std::array<IntrusiveList<FlushCandidate>, kRankCount> candidates_by_rank_;
  mutable size_t end_rank_ = 0;  // The lists from here on are empty.
  ObjectMap objects_;
  // The same objects, for faster lookups. Like usage_by_grant_, it is never iterated: its order differs between runs.
  absl::flat_hash_map<ObjectId, std::shared_ptr<Object>> objects_by_id_;
  std::deque<std::shared_ptr<Object>> garbage_;
  Object empty_object_;
  mutable ObjectSnapshot* snapshot_ = nullptr;
  // The latest ObjectRecord of the checkpoint, and its object once it has a leaf.
  std::optional<ObjectRecord> loading_record_;
  Object* loading_object_ = nullptr;
  UndoEntry* loading_entry_ = nullptr;  // The latest of that object.
  BlockReferences references_;
  uint64_t leaf_count_ = 0;
  uint64_t leaf_record_bytes_ = 0;  // Without the recent extents.
  uint64_t recent_bytes_ = 0;
  uint64_t undo_bytes_ = 0;
  uint64_t data_block_count_ = 0;
  uint64_t retained_block_count_ = 0;
  uint64_t uncommitted_block_count_ = 0;
  absl::flat_hash_map<GrantId, GrantUsage> usage_by_grant_;  // Without zeros.
  absl::flat_hash_map<GrantId, uint64_t> charges_by_grant_;  // The same.
  uint64_t garbage_block_count_ = 0;
};

}  // namespace fedpool::store
