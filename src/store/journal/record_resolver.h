#pragma once

#include "store/index/block_index.h"
#include "store/journal/change.h"

namespace fedpool::store {

// Bounds the time for which applying a ClearRecord occupies the event loop.
inline constexpr size_t kMaxClearedLeaves = 256;

// Returns the blocks that `record` concerns; none for a ReclaimRecord or a MetadataRecord.
ObjectRange get_record_range(const JournalRecord& record);
// Returns null unless `record` is a write or a discard.
StoredExtentList* find_previous_extents(JournalRecord& record);

// Tells what the index will hold once the pending records, those of the commits in flight, are applied. A new record
// needs this, because it names what it replaces. Performs no I/O.
class RecordResolver {
 public:
  explicit RecordResolver(const BlockIndex& index) : index_(index) {}

  // Adds a record of the commit that is being assembled. Its addresses are not yet known.
  void add_pending(const JournalRecord& record);
  // Completes the latest pending records, which are those of `changes`. They must stay until remove_pending().
  void attach_changes(std::span<const Change> changes);
  // Removes the oldest records.
  void remove_pending(size_t record_count);

  [[nodiscard]] bool has_pending_extent_change(ObjectRange range) const;
  // Whether a pending record moves the leaf boundaries in `range`, other than by adding some.
  [[nodiscard]] bool has_pending_leaf_change(ObjectRange range) const;
  // Whether a pending record may free the device blocks of `source`, which the object has or retains.
  [[nodiscard]] bool may_free_source(ObjectId object_id, VersionedRange source) const;
  // Returns the extents of `range`, which must be loaded. Their checksums are valid until the index
  // changes. Returns nullopt if they depend on the commit that is being assembled.
  [[nodiscard]] std::optional<StoredExtentList> list_extents(ObjectRange range) const;
  // Returns the longest equivalent of a prefix of `record` that needs no page, if `record` has no data.
  [[nodiscard]] std::optional<ClearRecord> find_clear_prefix(const JournalRecord& record) const;

 private:
  struct PendingRecord {
    ObjectRange range;
    bool is_flush;               // It changes no extent.
    Version reversible_version;  // Zero unless the record retains what it replaces.
    VersionRange released_versions{{}, {}};
    const JournalRecord* record = nullptr;
  };

  // A counting Bloom filter of the blocks whose extents the pending records change. It spares most writes a scan.
  class RangeFilter {
   public:
    // `count` is 1 or -1.
    void add_range(ObjectRange range, int count);
    [[nodiscard]] bool may_overlap(ObjectRange range) const;

   private:
    static constexpr size_t kCounterCount = 2048;

    // Returns the indices of the counters, which wrap around, or nullopt if `range` is too long.
    static std::optional<BlockRange> find_counters(ObjectRange range);

    std::array<uint16_t, kCounterCount> counters_{};
    size_t long_range_count_ = 0;
  };

  template <typename Record>
  std::optional<ClearRecord> clear_leading_leaves(const Record& record, ClearRecord clear) const;

  const BlockIndex& index_;
  std::vector<PendingRecord> pending_;
  RangeFilter filter_;
};

}  // namespace fedpool::store
