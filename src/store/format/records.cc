#include "store/format/records.h"

#include "store/format/record_fields.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kMaxHeaderBytes = 80;
constexpr uint64_t kMaxRunBytes = 10;
constexpr uint64_t kMaxPreviousExtentBytes = 29;
constexpr uint64_t kMaxReclaimedRunBytes = 8;
constexpr uint64_t kMaxMovedPageBytes = 29;

void put_previous_extents(const StoredExtentList& extents, ExtentCodec codec, Encoder& encoder) {
  for (const StoredExtent& extent : extents) codec.put_extent(extent, encoder);
}

StoredExtentList read_previous_extents(BlockRange blocks, uint64_t epoch, BlockRun data_region, Decoder& decoder) {
  StoredExtentList extents;
  for (ExtentCodec codec(blocks.begin, epoch); decoder.has_input();) {
    extents.push_back(codec.read_extent(data_region, decoder));
    decoder.require(extents.back().blocks.end <= blocks.end);
  }
  return extents;
}

RecordType get_record_type(const WriteRecord& record) {
  if (record.is_link) return record.is_reversible ? RecordType::kReversibleLink : RecordType::kLink;
  return record.is_reversible ? RecordType::kReversibleWrite : RecordType::kWrite;
}

void encode_record(const WriteRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, get_record_type(record));
  put_object_id(record.object_id, encoder);
  put_range({record.blocks, record.has_data(), record.is_repair}, 0, encoder);
  put_version(record.version, encoder);
  encoder.put_varint(record.watermark.epoch ^ record.version.epoch);
  encoder.put_varint(record.watermark.sequence);
  put_runs(record.runs, encoder);
  for (const uint32_t checksum : record.checksums) encoder.put_fixed(checksum);
  if (record.is_reversible) encoder.put_varint(record.previous_checksums.size());
  for (const uint32_t checksum : record.previous_checksums) encoder.put_fixed(checksum);
  put_previous_extents(record.previous, ExtentCodec(record.blocks.begin, record.version.epoch), encoder);
}

BlockChecksums read_checksums(uint64_t block_count, Decoder& decoder) {
  BlockChecksums checksums(block_count);
  for (uint32_t& checksum : checksums) checksum = decoder.read_fixed<uint32_t>();
  return checksums;
}

uint64_t count_data_blocks(const StoredExtentList& extents) {
  uint64_t block_count = 0;
  for (const StoredExtent& extent : extents) block_count += extent.get_run().block_count;
  return block_count;
}

WriteRecord read_write_record(RecordType type, BlockRun data_region, Decoder& decoder) {
  const bool is_reversible = type == RecordType::kReversibleWrite || type == RecordType::kReversibleLink;
  WriteRecord record{.object_id = read_object_id(decoder),
                     .is_link = type == RecordType::kLink || type == RecordType::kReversibleLink};
  const auto [blocks, has_data, is_repair] = read_range(0, decoder);
  record.blocks = blocks;
  record.is_repair = is_repair;
  record.version = read_version(decoder);
  decoder.require(record.version != Version{} && record.version.sequence <= kMaxStoredSequence);
  record.watermark = {decoder.read_varint() ^ record.version.epoch, decoder.read_varint()};
  if (has_data) {
    record.runs = read_runs(blocks.size(), data_region, decoder);
    record.checksums = read_checksums(blocks.size(), decoder);
  }
  record.is_reversible = is_reversible;
  if (is_reversible) {
    record.previous_checksums = read_checksums(decoder.read_varint(kMaxTransferBlocks * kMaxTransferBlocks), decoder);
  }
  record.previous = read_previous_extents(blocks, record.version.epoch, data_region, decoder);
  decoder.require(!is_reversible || record.previous_checksums.size() == count_data_blocks(record.previous));
  return record;
}

void encode_record(const DiscardRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kDiscard);
  put_object_id(record.object_id, encoder);
  put_range({record.blocks}, 0, encoder);
  put_version(record.through, encoder);
  put_previous_extents(record.previous, ExtentCodec(record.blocks.begin, record.through.epoch), encoder);
}

DiscardRecord read_discard_record(BlockRun data_region, Decoder& decoder) {
  DiscardRecord record{read_object_id(decoder), read_range(0, decoder).blocks, read_version(decoder)};
  record.previous = read_previous_extents(record.blocks, record.through.epoch, data_region, decoder);
  return record;
}

void encode_record(const ClearRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, record.is_reversible ? RecordType::kReversibleClear : RecordType::kClear);
  put_object_id(record.object_id, encoder);
  put_range({.blocks = record.blocks, .is_marked = record.deletes_object}, 0, encoder);
  put_version(record.version, encoder);
  put_version(record.watermark, encoder);
}

ClearRecord read_clear_record(bool is_reversible, Decoder& decoder) {
  const ObjectId object_id = read_object_id(decoder);
  const FlaggedRange range = read_range(0, decoder);
  const ClearRecord record{object_id,       range.blocks, read_version(decoder), read_version(decoder),
                           range.is_marked, is_reversible};
  decoder.require(record.version.sequence <= kMaxStoredSequence);
  return record;
}

void encode_record(const ReleaseRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kRelease);
  put_object_id(record.object_id, encoder);
  put_version(record.versions.after, encoder);
  put_version(record.versions.through, encoder);
}

ReleaseRecord read_release_record(Decoder& decoder) {
  return {read_object_id(decoder), {read_version(decoder), read_version(decoder)}};
}

void encode_record(const ReclaimRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kReclaim);
  for (BlockAddress address = 0; const BlockRun run : record.data_runs) {
    encoder.put_varint(run.address - std::exchange(address, run.address));
    encoder.put_varint(run.block_count);
  }
}

ReclaimRecord read_reclaim_record(BlockRun data_region, Decoder& decoder) {
  ReclaimRecord record;
  for (BlockAddress address = 0; decoder.has_input();) {
    address += decoder.read_varint(data_region.get_end());
    record.data_runs.push_back({address, decoder.read_varint(kMaxTransferBlocks)});
    decoder.require(data_region.contains(record.data_runs.back()));
  }
  return record;
}

void encode_record(const FlushRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kFlush);
  put_object_id(record.object_id, encoder);
  put_range({record.blocks}, 0, encoder);
  for (const FlushRecord::Page& page : record.pages) {
    encoder.put_varint(page.begin);
    put_summary(page.summary, encoder);
    put_page_location(page.location, encoder);
  }
}

FlushRecord read_flush_record(const Geometry& geometry, Decoder& decoder) {
  FlushRecord record{read_object_id(decoder), read_range(0, decoder).blocks};
  while (decoder.has_input()) {
    const uint64_t begin = decoder.read_varint(record.blocks.end - 1);
    decoder.require(record.pages.empty() ? begin == record.blocks.begin : begin > record.pages.back().begin);
    record.pages.push_back({begin, read_summary(decoder), read_page_location(geometry, decoder)});
  }
  return record;
}

void encode_record(const PageMoveRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kPageMove);
  put_page_location(record.location, encoder);
  for (const PageMoveRecord::Page& page : record.pages) {
    put_object_id(page.object_id, encoder);
    encoder.put_varint(page.begin);
    encoder.put_fixed(page.old_checksum);
    encoder.put_varint(page.byte_count);
  }
}

PageMoveRecord read_page_move_record(const Geometry& geometry, Decoder& decoder) {
  PageMoveRecord record{read_page_location(geometry, decoder)};
  for (uint32_t remaining_bytes = record.location.byte_count; decoder.has_input();
       remaining_bytes -= record.pages.back().byte_count) {
    record.pages.push_back({read_object_id(decoder), decoder.read_varint(kAllBlocks.end - 1),
                            decoder.read_fixed<uint64_t>(),
                            static_cast<uint16_t>(decoder.read_varint(remaining_bytes))});
    decoder.require(record.pages.back().byte_count > 0);
  }
  return record;
}

uint64_t get_max_body_bytes(const WriteRecord& record) {
  return record.checksums.size() * (kEncodedChecksumBytes + kMaxRunBytes) +
         record.previous.size() * kMaxPreviousExtentBytes +
         (record.is_reversible ? record.previous_checksums.size() + 1 : 0) * kEncodedChecksumBytes;
}

uint64_t get_max_body_bytes(const DiscardRecord& record) { return record.previous.size() * kMaxPreviousExtentBytes; }
uint64_t get_max_body_bytes(const ClearRecord& /*record*/) { return 0; }
uint64_t get_max_body_bytes(const ReleaseRecord& /*record*/) { return 0; }
uint64_t get_max_body_bytes(const ReclaimRecord& record) { return record.data_runs.size() * kMaxReclaimedRunBytes; }
uint64_t get_max_body_bytes(const FlushRecord& record) { return record.pages.size() * kEncodedLeafBytes; }
uint64_t get_max_body_bytes(const PageMoveRecord& record) { return record.pages.size() * kMaxMovedPageBytes; }

uint64_t get_max_body_bytes(const MetadataRecord& record) {
  uint64_t byte_count = 0;
  for (const auto& [key, value] : record.changes) {
    byte_count += get_metadata_entry_bytes(key, value ? std::string_view(*value) : "");
  }
  return byte_count;
}

}  // namespace

void encode_record(const MetadataRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kMetadata);
  for (const MetadataChange& change : record.changes) {
    encoder.put_string(change.key);
    encoder.put_varint(change.value ? 1 : 0);
    if (change.value) encoder.put_string(*change.value);
  }
}

void encode_journal_record(const JournalRecord& record, Encoder& encoder) {
  std::visit([&](const auto& alternative) { encode_record(alternative, encoder); }, record);
}

uint64_t get_max_encoded_bytes(const JournalRecord& record) {
  return kMaxHeaderBytes + std::visit([](const auto& alternative) { return get_max_body_bytes(alternative); }, record);
}

std::optional<JournalRecord> decode_journal_record(ByteSpan bytes, const Geometry& geometry) {
  Decoder decoder(bytes);
  switch (const RecordType type = read_record_type(decoder)) {
    case RecordType::kWrite:
    case RecordType::kReversibleWrite:
    case RecordType::kLink:
    case RecordType::kReversibleLink:
      return finish_record<JournalRecord>(read_write_record(type, geometry.get_block_region(), decoder), decoder);
    case RecordType::kDiscard:
      return finish_record<JournalRecord>(read_discard_record(geometry.get_block_region(), decoder), decoder);
    case RecordType::kClear:
    case RecordType::kReversibleClear:
      return finish_record<JournalRecord>(read_clear_record(type == RecordType::kReversibleClear, decoder), decoder);
    case RecordType::kRelease:
      return finish_record<JournalRecord>(read_release_record(decoder), decoder);
    case RecordType::kReclaim:
      return finish_record<JournalRecord>(read_reclaim_record(geometry.get_block_region(), decoder), decoder);
    case RecordType::kFlush:
      return finish_record<JournalRecord>(read_flush_record(geometry, decoder), decoder);
    case RecordType::kPageMove:
      return finish_record<JournalRecord>(read_page_move_record(geometry, decoder), decoder);
    case RecordType::kMetadata:
      return finish_record<JournalRecord>(read_metadata_record(decoder), decoder);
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
