#pragma once

#include "store/format/records.h"

// The encodings that the records of the journal and of checkpoints share.

namespace fedpool::store {

enum class RecordType : uint8_t {
  kWrite = 1,
  kDiscard,
  kMetadata,
  kLegacyExtents,
  kClear,
  kReclaim,
  kFlush,
  kObject,
  kLeaf,
  kBitmap,
  kPageMove,
  kReversibleWrite,
  kReversibleClear,
  kRelease,
  kUndo,
  kLink,
  kReversibleLink,
  kSharedBlock
};

inline constexpr size_t kLengthPrefixBytes = sizeof(uint32_t);

// Writes the length prefix and the type; the destructor fills in the length.
class RecordFrame {
 public:
  RecordFrame(Encoder& encoder, RecordType type) : encoder_(encoder), offset_(encoder.size()) {
    encoder.put_fixed(uint32_t{0});
    encoder.put_varint(static_cast<uint64_t>(type));
  }
  ~RecordFrame() { encoder_.overwrite_fixed(offset_, encoder_.size() - offset_ - kLengthPrefixBytes); }

 private:
  Encoder& encoder_;
  size_t offset_;
};

inline RecordType read_record_type(Decoder& decoder) { return static_cast<RecordType>(decoder.read_varint(UINT8_MAX)); }

// Returns nullopt unless `decoder` has read exactly its input.
template <typename Variant, typename Record>
std::optional<Variant> finish_record(Record record, const Decoder& decoder) {
  if (decoder.has_failed() || decoder.has_input()) return std::nullopt;
  return std::optional<Variant>(std::in_place, std::move(record));
}

struct FlaggedRange {
  BlockRange blocks;
  bool has_data = false;
  bool is_marked = false;  // The meaning depends on the record.
};

// The first block is relative to `origin`.
void put_range(FlaggedRange range, uint64_t origin, Encoder& encoder);
FlaggedRange read_range(uint64_t origin, Decoder& decoder);
void put_object_id(ObjectId object_id, Encoder& encoder);
ObjectId read_object_id(Decoder& decoder);
void put_version(Version version, Encoder& encoder);
Version read_version(Decoder& decoder);
void put_runs(const RunList& runs, Encoder& encoder);
RunList read_runs(uint64_t block_count, BlockRun region, Decoder& decoder);
void put_summary(const ExtentSummary& summary, Encoder& encoder);
ExtentSummary read_summary(Decoder& decoder);
void put_page_location(const PageLocation& location, Encoder& encoder);
PageLocation read_page_location(const Geometry& geometry, Decoder& decoder);
MetadataRecord read_metadata_record(Decoder& decoder);

// Encodes or decodes sorted extents without their checksums, each relative to the one before.
class ExtentCodec {
 public:
  explicit ExtentCodec(uint64_t origin, uint64_t epoch = 0) : end_(origin), epoch_(epoch) {}

  void put_extent(const StoredExtent& extent, Encoder& encoder);
  StoredExtent read_extent(BlockRun data_region, Decoder& decoder);

 private:
  uint64_t end_;
  uint64_t epoch_;
};

}  // namespace fedpool::store
