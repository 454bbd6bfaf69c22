#pragma once

#include "store/format/checkpoint_records.h"
#include "store/index/leaf_directory.h"

namespace fedpool::store {

// Owns the device blocks of its extents and leaves.
struct UndoEntry : UndoRecord {
  LeafDirectory::SlotList leaves;  // Those that a ClearRecord has replaced. They cover `blocks`.

  [[nodiscard]] uint64_t count_data_blocks() const;
};

// The versions below the reversible writes of one object; see BlockWrite::is_reversible. Performs no I/O. It holds
// about one entry per write in flight, and each query takes linear time.
class UndoLog {
 public:
  // Sorted by version.
  [[nodiscard]] std::span<const UndoEntry> get_entries(VersionRange versions = {}) const;
  UndoEntry& add_entry(UndoEntry entry);
  void remove_entries(VersionRange versions);

  // Call before the entries of a link with `version` are added. Until the entries so far are removed, several may
  // retain one device block.
  void expect_duplicates(Version version);
  [[nodiscard]] bool may_have_duplicates() const {
    return !entries_.empty() && entries_.front().version <= link_bound_;
  }
  // Returns how many blocks of `extent` the selected entries retain at the same index and address.
  [[nodiscard]] uint64_t count_duplicates(const StoredExtent& extent,
                                          absl::FunctionRef<bool(const UndoEntry&)> is_selected) const;

  // Whether a reversible write with `version` has replaced some of `blocks`.
  [[nodiscard]] bool has_replacement(Version version, BlockRange blocks) const;
  // See BlockStore::list_reversible_writes.
  [[nodiscard]] std::vector<VersionedRange> list_reversible_writes() const;
  // Adds the pages that skip_writes() needs.
  void pin_pages(BlockRange blocks, PinnedPages& pages) const;
  // Returns a nonempty prefix of `blocks` with equal versions in `leaf`, and equal retained ones. Needs only the pages
  // of the first block.
  [[nodiscard]] BlockRange find_uniform_prefix(BlockRange blocks, LeafView leaf) const;
  // Returns what `blocks`, which have `extents`, would have without the reversible writes that `filter` skips.
  // The checksums of the result are valid until the index changes.
  [[nodiscard]] StoredExtentList skip_writes(BlockRange blocks, const StoredExtentList& extents,
                                             const WriteFilter& filter) const;

 private:
  std::vector<UndoEntry> entries_;
  Version link_bound_;  // Of two entries with the same device block, one has at most this version.
};

}  // namespace fedpool::store
