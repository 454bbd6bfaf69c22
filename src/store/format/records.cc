#include "store/format/records.h"

namespace fedpool::store {
namespace {

enum RecordType : uint64_t { kWrite = 1, kDiscard = 2, kMetadata = 3, kExtents = 4 };

// Flags in the low bits of a block count.
constexpr uint64_t kHasData = 1;
constexpr uint64_t kIsRepair = 2;  // In a WriteRecord.
constexpr uint64_t kHasEpoch = 2;  // In an ExtentsRecord.
constexpr int kFlagBits = 2;

constexpr size_t kLengthPrefixBytes = sizeof(uint32_t);
constexpr uint64_t kMaxHeaderBytes = 80;
constexpr uint64_t kMaxRunBytes = 6;

// Writes the length prefix and the type; the destructor fills in the length.
class RecordFrame {
 public:
  RecordFrame(Encoder& encoder, RecordType type) : encoder_(encoder), offset_(encoder.size()) {
    encoder.put_fixed(uint32_t{0});
    encoder.put_varint(type);
  }
  ~RecordFrame() { encoder_.overwrite_fixed(offset_, encoder_.size() - offset_ - kLengthPrefixBytes); }

 private:
  Encoder& encoder_;
  size_t offset_;
};

void put_object_id(ObjectId object_id, Encoder& encoder) {
  encoder.put_fixed(object_id.grant_id);
  encoder.put_varint(to_number(object_id.volume_id));
  encoder.put_varint(0);  // Reserved for a snapshot number.
}

ObjectId read_object_id(Decoder& decoder) {
  const ObjectId object_id{GrantId{decoder.read_fixed<uint64_t>()},
                           static_cast<VolumeId>(decoder.read_varint(UINT32_MAX))};
  decoder.read_varint(0);
  return object_id;
}

void put_version(Version version, Encoder& encoder) {
  encoder.put_fixed(version.epoch);
  encoder.put_varint(version.sequence);
}

Version read_version(Decoder& decoder) { return {decoder.read_fixed<uint64_t>(), decoder.read_varint()}; }

struct FlaggedRange {
  BlockRange blocks;
  uint64_t flags = 0;
};

void put_range(FlaggedRange range, uint64_t origin, Encoder& encoder) {
  encoder.put_varint(range.blocks.begin - origin);
  encoder.put_varint(range.blocks.size() << kFlagBits | range.flags);
}

FlaggedRange read_range(uint64_t origin, Decoder& decoder) {
  const uint64_t begin = origin + decoder.read_varint(kAllBlocks.end);
  const uint64_t count_and_flags = decoder.read_varint();
  const FlaggedRange range{{begin, begin + (count_and_flags >> kFlagBits)}, count_and_flags % (1 << kFlagBits)};
  const bool is_valid = !range.blocks.empty() && range.blocks.end <= kAllBlocks.end &&
                        ((range.flags & kHasData) == 0 || range.blocks.size() <= kMaxTransferBlocks);
  return decoder.require(is_valid) ? range : FlaggedRange{};
}

void check_stored_version(Version version, Decoder& decoder) {
  decoder.require(version != Version{} && version.sequence <= kMaxStoredSequence);
}

WriteRecord read_write_record(BlockRun data_region, Decoder& decoder) {
  WriteRecord record{.object_id = read_object_id(decoder)};
  const auto [blocks, flags] = read_range(0, decoder);
  record.blocks = blocks;
  record.is_repair = (flags & kIsRepair) != 0;
  record.version = read_version(decoder);
  check_stored_version(record.version, decoder);
  record.watermark = {decoder.read_varint() ^ record.version.epoch, decoder.read_varint()};
  if ((flags & kHasData) == 0) return record;
  for (uint64_t remaining = blocks.size(); remaining > 0 && !decoder.has_failed();) {
    const BlockRun run{decoder.read_fixed<uint32_t>(), static_cast<uint32_t>(decoder.read_varint(remaining))};
    decoder.require(run.block_count > 0 && data_region.contains(run));
    record.runs.push_back(run);
    remaining -= run.block_count;
  }
  record.checksums.resize(blocks.size());
  for (uint32_t& checksum : record.checksums) checksum = decoder.read_fixed<uint32_t>();
  return record;
}

DiscardRecord read_discard_record(Decoder& decoder) {
  return {read_object_id(decoder), read_range(0, decoder).blocks, read_version(decoder)};
}

MetadataRecord read_metadata_record(Decoder& decoder) {
  MetadataRecord record;
  while (decoder.has_input()) {
    MetadataChange& change = record.changes.emplace_back(decoder.read_string());
    if (decoder.read_varint(1) == 1) change.value = decoder.read_string();
  }
  return record;
}

ExtentsRecord read_extents_record(BlockRun data_region, Decoder& decoder) {
  ExtentsRecord record{.object_id = read_object_id(decoder), .watermark = read_version(decoder)};
  StoredExtent extent;
  while (decoder.has_input()) {
    const auto [blocks, flags] = read_range(extent.blocks.end, decoder);
    extent.blocks = blocks;
    if ((flags & kHasEpoch) != 0) extent.version.epoch = decoder.read_fixed<uint64_t>();
    extent.version.sequence = decoder.read_varint();
    check_stored_version(extent.version, decoder);
    extent.address = kNoAddress;
    if ((flags & kHasData) != 0) {
      extent.address = decoder.read_fixed<uint32_t>();
      decoder.require(data_region.contains(extent.get_run()));
      for (uint64_t index = 0; index < blocks.size(); ++index) {
        record.checksums.push_back(decoder.read_fixed<uint32_t>());
      }
    }
    record.extents.push_back(extent);
  }
  return record;
}

template <typename Record>
std::optional<Record> finish_record(Record record, const Decoder& decoder) {
  if (decoder.has_failed() || decoder.has_input()) return std::nullopt;
  return record;
}

}  // namespace

void encode_record(const WriteRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, kWrite);
  put_object_id(record.object_id, encoder);
  put_range({record.blocks, (record.has_data() ? kHasData : 0) | (record.is_repair ? kIsRepair : 0)}, 0, encoder);
  put_version(record.version, encoder);
  encoder.put_varint(record.watermark.epoch ^ record.version.epoch);
  encoder.put_varint(record.watermark.sequence);
  for (const BlockRun run : record.runs) {
    encoder.put_fixed(run.address);
    encoder.put_varint(run.block_count);
  }
  for (const uint32_t checksum : record.checksums) encoder.put_fixed(checksum);
}

void encode_record(const DiscardRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, kDiscard);
  put_object_id(record.object_id, encoder);
  put_range({record.blocks}, 0, encoder);
  put_version(record.through, encoder);
}

void encode_record(const MetadataRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, kMetadata);
  for (const MetadataChange& change : record.changes) {
    encoder.put_string(change.key);
    encoder.put_varint(change.value ? 1 : 0);
    if (change.value) encoder.put_string(*change.value);
  }
}

void encode_record(const ExtentsRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, kExtents);
  put_object_id(record.object_id, encoder);
  put_version(record.watermark, encoder);
  StoredExtent previous;
  auto checksum = record.checksums.begin();
  for (const StoredExtent& extent : record.extents) {
    const bool has_epoch = extent.version.epoch != previous.version.epoch;
    put_range({extent.blocks, (extent.has_data() ? kHasData : 0) | (has_epoch ? kHasEpoch : 0)}, previous.blocks.end,
              encoder);
    if (has_epoch) encoder.put_fixed(extent.version.epoch);
    encoder.put_varint(extent.version.sequence);
    if (extent.has_data()) encoder.put_fixed(extent.address);
    for (uint32_t index = 0; index < extent.get_run().block_count; ++index) encoder.put_fixed(*checksum++);
    previous = extent;
  }
}

void encode_journal_record(const JournalRecord& record, Encoder& encoder) {
  std::visit([&](const auto& alternative) { encode_record(alternative, encoder); }, record);
}

uint64_t get_max_encoded_bytes(const JournalRecord& record) {
  uint64_t byte_count = kMaxHeaderBytes;
  if (const auto* write = std::get_if<WriteRecord>(&record)) {
    byte_count += write->checksums.size() * (kEncodedChecksumBytes + kMaxRunBytes);
  } else if (const auto* metadata = std::get_if<MetadataRecord>(&record)) {
    for (const auto& [key, value] : metadata->changes) {
      byte_count += get_metadata_entry_bytes(key, value ? std::string_view(*value) : "");
    }
  }
  return byte_count;
}

std::optional<JournalRecord> decode_journal_record(ByteSpan bytes, BlockRun data_region) {
  Decoder decoder(bytes);
  switch (decoder.read_varint()) {
    case kWrite:
      return finish_record<JournalRecord>(read_write_record(data_region, decoder), decoder);
    case kDiscard:
      return finish_record<JournalRecord>(read_discard_record(decoder), decoder);
    case kMetadata:
      return finish_record<JournalRecord>(read_metadata_record(decoder), decoder);
    default:
      return std::nullopt;
  }
}

std::optional<CheckpointRecord> decode_checkpoint_record(ByteSpan bytes, BlockRun data_region) {
  Decoder decoder(bytes);
  switch (decoder.read_varint()) {
    case kExtents:
      return finish_record<CheckpointRecord>(read_extents_record(data_region, decoder), decoder);
    case kMetadata:
      return finish_record<CheckpointRecord>(read_metadata_record(decoder), decoder);
    default:
      return std::nullopt;
  }
}

void RecordSplitter::append_bytes(ByteSpan bytes) {
  if (offset_ > 0) buffer_.remove_prefix(std::exchange(offset_, 0));
  buffer_.put_bytes(bytes);
}

std::optional<ByteSpan> RecordSplitter::take_record() {
  const ByteSpan bytes = buffer_.get_bytes().subspan(offset_);
  if (bytes.size() < kLengthPrefixBytes) return std::nullopt;
  uint32_t length = 0;
  std::memcpy(&length, bytes.data(), kLengthPrefixBytes);
  if (bytes.size() - kLengthPrefixBytes < length) return std::nullopt;
  offset_ += kLengthPrefixBytes + length;
  return bytes.subspan(kLengthPrefixBytes, length);
}

}  // namespace fedpool::store
