#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "store/block_store.h"
#include "store/format/codec.h"
#include "store/format/page_blocks.h"
#include "store/metadata_store.h"

// The journal is a sequence of these records. Each names all that it takes out of the index, so that replaying it needs
// no index page.

namespace fedpool::store {

// See BlockWrite.
struct WriteRecord {
  ObjectId object_id;
  BlockRange blocks;
  Version version;
  Version watermark;
  bool is_repair = false;
  RunList runs;               // The location of the data, in block order. Empty for zeros.
  BlockChecksums checksums;   // See KeyedChecksum. Empty for zeros.
  StoredExtentList previous;  // What `blocks` held before, without checksums.
  bool is_reversible = false;
  BlockChecksums previous_checksums;                  // Of the data blocks in `previous`, if the write is reversible.
  WritePriority priority = WritePriority::kRecovery;  // Not part of the encoding.
  bool is_link = false;                               // The index already refers to `runs`.

  [[nodiscard]] bool has_data() const { return !checksums.empty(); }
  [[nodiscard]] bool replaces(Version other) const { return is_repair ? other <= version : other < version; }
};

// See BlockStore::discard_blocks.
struct DiscardRecord {
  ObjectId object_id;
  BlockRange blocks;
  Version through;
  StoredExtentList previous;  // As in a WriteRecord.

  [[nodiscard]] bool replaces(Version other) const { return other <= through; }
};

// A write of zeros, or a discard if `version` is zero, that replaces whole leaves of the index. They become garbage.
struct ClearRecord {
  ObjectId object_id;
  BlockRange blocks;
  Version version;
  Version watermark;
  bool deletes_object = false;
  bool is_reversible = false;
};

// See BlockStore::release_versions.
struct ReleaseRecord {
  ObjectId object_id;
  VersionRange versions;
};

// Frees the next leaf of the garbage.
struct ReclaimRecord {
  std::vector<BlockRun> data_runs;  // Sorted.
};

// Replaces whole leaves with new ones that have the same extents, all in pages.
struct FlushRecord {
  struct Page {
    uint64_t begin = 0;  // Of its leaf.
    ExtentSummary summary;
    PageLocation location;
    std::optional<ExtentPage> contents;  // Not part of the encoding.
  };

  ObjectId object_id;
  BlockRange blocks;
  std::vector<Page> pages;  // Empty if there is no extent.
};

// Moves pages, unchanged, into blocks that they share. It skips a page that its leaf no longer has.
struct PageMoveRecord {
  struct Page {
    ObjectId object_id;
    uint64_t begin = 0;         // Of its leaf.
    uint64_t old_checksum = 0;  // Of its location.
    uint16_t byte_count = 0;
    std::optional<ExtentPage> contents;  // Not part of the encoding.
  };

  PageLocation location;  // Of all pages together.
  std::vector<Page> pages;
};

struct MetadataRecord {
  std::vector<MetadataChange> changes;
  MetadataUse use = MetadataUse::kEssential;  // Not part of the encoding.
};

using JournalRecord = std::variant<WriteRecord, DiscardRecord, ClearRecord, ReleaseRecord, ReclaimRecord, FlushRecord,
                                   PageMoveRecord, MetadataRecord>;

// Both append the record with its length prefix.
void encode_journal_record(const JournalRecord& record, Encoder& encoder);
void encode_record(const MetadataRecord& record, Encoder& encoder);

// Returns an upper bound of the encoded size, whatever the runs of a write or of a page will be.
uint64_t get_max_encoded_bytes(const JournalRecord& record);

// Takes a record without its length prefix. Returns nullopt if it is malformed or refers to blocks outside their
// region.
std::optional<JournalRecord> decode_journal_record(ByteSpan bytes, const Geometry& geometry);

// Splits a byte stream into records.
class RecordSplitter {
 public:
  void append_bytes(ByteSpan bytes);
  // Returns the next record if it is complete. The result is valid until the next append_bytes().
  std::optional<ByteSpan> take_record();
  [[nodiscard]] size_t get_buffered_bytes() const { return buffer_.size() - offset_; }

 private:
  Encoder buffer_;
  size_t offset_ = 0;
};

}  // namespace fedpool::store
