#pragma once

// The addresses of snapshots within an object, and the block that lists them. See docs/internals/snapshots.md.

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"
#include "store/extent.h"

namespace fedpool::replication {

// The addresses below the control block are divided into ranges of slot_blocks. Range 0 has the live blocks, and each
// further whole range is a slot.
inline constexpr uint64_t kControlBlockIndex = kAllBlocks.end - 1024;
inline constexpr BlockRange kControlBlock{kControlBlockIndex, kControlBlockIndex + 1};
inline constexpr uint64_t kMinSlotBlocks = 56 * kGiB / kBlockBytes;

// `part_blocks` is the most that the volume has in one shard.
constexpr uint64_t choose_slot_blocks(uint64_t part_blocks) {
  return part_blocks <= kMinSlotBlocks ? kMinSlotBlocks : 2 * part_blocks;
}

// The slots are numbered from 1 to this count, which may be 0.
constexpr uint32_t count_slots(uint64_t slot_blocks) {
  return slot_blocks < kMinSlotBlocks || slot_blocks > kControlBlockIndex ? 0 : kControlBlockIndex / slot_blocks - 1;
}

// Returns where `slot` keeps the former contents of `live_blocks`, which must be within range 0.
BlockRange get_slot_blocks(uint64_t slot_blocks, uint32_t slot, BlockRange live_blocks);

struct SlotAddress {
  uint32_t slot = 0;  // 0 for a live block.
  uint64_t live_index = 0;

  bool operator==(const SlotAddress&) const = default;
};

// Returns nullopt if `block_index` is in no range, as the control block is.
std::optional<SlotAddress> find_slot_address(uint64_t slot_blocks, uint64_t block_index);

// What a slot has for one block. Without data, the value is the sequence of its version modulo kZeroKindCount.
enum class EntryKind : uint8_t {
  kHole,  // No entry. A block that was never written is a hole too.
  kZeros,
  kUnreadable,  // The former contents were lost.
  kInherited,   // The live block was a hole: that of a clone's source, or zeros without one.
  kData,
};

inline constexpr uint64_t kZeroKindCount = 4;

inline EntryKind get_entry_kind(const Extent& extent) {
  return extent.is_zero ? static_cast<EntryKind>(extent.version.sequence % kZeroKindCount) : EntryKind::kData;
}

enum class CutState : uint8_t {
  kVisible,
  kHidden,  // The snapshot is deleted, but earlier ones read its slot until that is merged into its predecessor.
  kDead,    // No snapshot reads the slot, which is yet to be cleared.
};

struct Cut {
  uint64_t snapshot_id = 0;
  Version version;  // The snapshot has the writes below this.
  uint32_t slot = 0;
  CutState state = CutState::kVisible;

  bool operator==(const Cut&) const = default;
};

// The snapshots of one volume in one shard. A value, which performs no I/O; a failed operation changes nothing.
// Invariant: the revision never decreases, and is at least every snapshot_id.
// Invariant: the cuts have increasing identifiers, nondecreasing versions and distinct slots.
// Invariant: exactly the cuts before the first visible one are dead.
// Invariant: the encoding fits one block. Only add_cut() can lengthen it.
// The caller must keep every unlisted slot empty: it commits the block before it clears any entry of a slot, and
// commits the clearing before it calls remove_cut().
class ControlBlock {
 public:
  using SnapshotIds = std::set<uint64_t>;

  // A block of zeros is the initial value. Fails with kDataLoss if `block` is no encoding.
  static Result<ControlBlock> decode(ByteSpan block);
  // Returns kBlockBytes.
  [[nodiscard]] std::vector<uint8_t> encode() const;

  // Hides each cut that is not among `snapshot_ids`, the PENDING and READY snapshots at `revision`. Returns false, and
  // changes nothing, unless the revision is new.
  bool apply_catalog(uint64_t revision, const SnapshotIds& snapshot_ids);
  // As apply_catalog() for the revision `snapshot_id`, and appends a cut in the lowest unlisted slot. Fails with
  // kAborted if the revision is not new or `version` is below the last cut, with kFailedPrecondition if a cut has other
  // `slot_blocks`, and with kResourceExhausted if no slot is free or the cut does not fit.
  Status add_cut(uint64_t snapshot_id, Version version, uint64_t slot_blocks, const SnapshotIds& snapshot_ids);
  // Hides one cut without a new revision, for an expiry. Returns false unless it was visible.
  bool hide_cut(uint64_t snapshot_id);
  // Frees the slot, which must be empty. Returns false unless the cut is hidden or dead.
  bool remove_cut(uint64_t snapshot_id);

  [[nodiscard]] uint64_t get_revision() const { return revision_; }
  // Of the listed cuts. A task must use this value, because that of its catalog may be outdated.
  [[nodiscard]] uint64_t get_slot_blocks() const { return slot_blocks_; }
  // Oldest first.
  [[nodiscard]] std::span<const Cut> get_cuts() const { return cuts_; }
  // Returns the snapshot's cut and the later ones, whose slots a read searches in this order. Empty unless the cut is
  // visible.
  [[nodiscard]] std::span<const Cut> list_read_cuts(uint64_t snapshot_id) const;
  // Returns list_read_cuts() of the newest visible cut. A block is preserved if one of these slots has its entry, and
  // otherwise goes to the first.
  [[nodiscard]] std::span<const Cut> list_write_cuts() const;

  bool operator==(const ControlBlock&) const = default;

 private:
  [[nodiscard]] std::string encode_fields() const;
  [[nodiscard]] bool is_valid() const;
  void mark_dead_cuts();

  uint64_t revision_ = 0;
  uint64_t slot_blocks_ = 0;
  std::vector<Cut> cuts_;
};

}  // namespace fedpool::replication
