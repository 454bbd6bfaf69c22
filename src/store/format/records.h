#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "store/block_store.h"
#include "store/format/codec.h"
#include "store/index/extent_leaf.h"
#include "store/metadata_store.h"

// The journal and the checkpoints are sequences of these records.

namespace fedpool::store {

// See BlockWrite.
struct WriteRecord {
  ObjectId object_id;
  BlockRange blocks;
  Version version;
  Version watermark;
  bool is_repair = false;
  RunList runs;              // The location of the data, in block order. Empty for zeros.
  BlockChecksums checksums;  // Empty for zeros.

  [[nodiscard]] bool has_data() const { return !checksums.empty(); }
  [[nodiscard]] bool replaces(Version other) const { return is_repair ? other <= version : other < version; }
};

// See BlockStore::discard_blocks. Deletes the object if `through` is kMaxVersion and no extent remains.
struct DiscardRecord {
  ObjectId object_id;
  BlockRange blocks;
  Version through;
};

struct MetadataRecord {
  std::vector<MetadataChange> changes;
};

// In checkpoints only: the next extents of an object.
struct ExtentsRecord {
  ObjectId object_id;
  Version watermark;
  std::vector<StoredExtent> extents;
  std::vector<uint32_t> checksums;  // Of the data blocks of `extents`, in order.
};

using JournalRecord = std::variant<WriteRecord, DiscardRecord, MetadataRecord>;
using CheckpointRecord = std::variant<ExtentsRecord, MetadataRecord>;

// Each appends the record with its length prefix.
void encode_record(const WriteRecord& record, Encoder& encoder);
void encode_record(const DiscardRecord& record, Encoder& encoder);
void encode_record(const MetadataRecord& record, Encoder& encoder);
void encode_record(const ExtentsRecord& record, Encoder& encoder);
void encode_journal_record(const JournalRecord& record, Encoder& encoder);

// Returns an upper bound of the encoded size, whatever the runs of a write will be.
uint64_t get_max_encoded_bytes(const JournalRecord& record);
// Returns an upper bound of the encoded size of a MetadataRecord with only this pair.
constexpr uint64_t get_metadata_entry_bytes(std::string_view key, std::string_view value) {
  return key.size() + value.size() + 16;
}

// Both take a record without its length prefix, and return nullopt if it is malformed or refers to blocks outside
// `data_region`.
std::optional<JournalRecord> decode_journal_record(ByteSpan bytes, BlockRun data_region);
std::optional<CheckpointRecord> decode_checkpoint_record(ByteSpan bytes, BlockRun data_region);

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
