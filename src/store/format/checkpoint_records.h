#pragma once

#include "store/format/extent_buffer.h"
#include "store/format/records.h"

// A checkpoint is a sequence of these records and of MetadataRecords.

namespace fedpool::store {

// Its leaves follow.
struct ObjectRecord {
  ObjectId object_id;
  Version watermark;
  uint64_t end_block = 0;
  bool is_garbage = false;  // The leaves only wait to be freed.
};

struct LeafRecord {
  struct Page {
    PageLocation location;
    Version version_bound;
  };

  uint64_t begin = 0;
  ExtentSummary summary;
  std::optional<Page> page;
  ExtentBuffer recent;
};

// An entry in the undo log of the latest object. Its leaves follow.
struct UndoRecord {
  enum class Kind : uint8_t {
    kReplaced,  // A reversible write with `version` has replaced `extents` in `blocks`.
    // In both, `extents` arrived after that write, and have at most its version.
    kLateReversible,
    kLateIrreversible,
  };
  // Without the extents.
  static constexpr uint64_t kMaxEncodedBytes = 40;

  Version version;
  BlockRange blocks;
  Kind kind = Kind::kReplaced;
  ExtentBuffer extents;
};

// Which blocks are in use, from address chunk_index x kBlockCount on.
struct BitmapRecord {
  static constexpr size_t kWordCount = 64;
  static constexpr uint64_t kBlockCount = 64 * kWordCount;
  static constexpr uint64_t kMaxEncodedBytes = kWordCount * sizeof(uint64_t) + 16;

  uint64_t chunk_index = 0;
  std::array<uint64_t, kWordCount> words{};
};

// A device block with several references.
struct SharedBlockRecord {
  static constexpr uint64_t kMaxEncodedBytes = 16;

  BlockAddress address = kNoAddress;
  uint32_t link_count = 0;  // The references beyond the first.
};

// In format versions 1 to 3: the next extents of an object.
struct LegacyExtentsRecord {
  ObjectId object_id;
  Version watermark;
  ExtentBuffer extents;
};

using CheckpointRecord = std::variant<ObjectRecord, LeafRecord, UndoRecord, BitmapRecord, SharedBlockRecord,
                                      LegacyExtentsRecord, MetadataRecord>;

// Returns an upper bound of the size of a LeafRecord without its recent extents, wherever its page is. It is at most
// kEncodedLeafBytes.
uint64_t bound_leaf_record_bytes(uint64_t begin, std::optional<Version> page_version_bound);

// Each appends the record with its length prefix.
void encode_record(const ObjectRecord& record, Encoder& encoder);
void encode_record(const LeafRecord& record, Encoder& encoder);
void encode_record(const UndoRecord& record, Encoder& encoder);
void encode_record(const BitmapRecord& record, Encoder& encoder);
void encode_record(const SharedBlockRecord& record, Encoder& encoder);

// As decode_journal_record().
std::optional<CheckpointRecord> decode_checkpoint_record(ByteSpan bytes, const Geometry& geometry);

}  // namespace fedpool::store
