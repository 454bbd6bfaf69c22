#include "store/format/checkpoint_records.h"

#include "store/format/record_fields.h"

namespace fedpool::store {
namespace {

void put_extents(const ExtentBuffer& extents, uint64_t origin, Encoder& encoder) {
  ExtentCodec codec(origin);
  extents.visit_extents(kAllBlocks, [&](const StoredExtent& extent) {
    codec.put_extent(extent, encoder);
    encoder.put_bytes(extent.get_checksum_bytes());
    return true;
  });
}

ExtentBuffer read_extents(uint64_t origin, BlockRun data_region, Decoder& decoder) {
  constexpr size_t kTypicalExtentCount = 160;
  absl::InlinedVector<StoredExtent, kTypicalExtentCount> extents;
  for (ExtentCodec codec(origin); decoder.has_input();) {
    StoredExtent& extent = extents.emplace_back(codec.read_extent(data_region, decoder));
    if (extent.has_data()) extent.checksum_bytes = decoder.skip_bytes(extent.blocks.size() * kEncodedChecksumBytes);
  }
  return decoder.has_failed() ? ExtentBuffer() : ExtentBuffer(extents);
}

ObjectRecord read_object_record(Decoder& decoder) {
  return {read_object_id(decoder), read_version(decoder), decoder.read_varint(kAllBlocks.end),
          decoder.read_varint(1) == 1};
}

LeafRecord read_leaf_record(const Geometry& geometry, Decoder& decoder) {
  LeafRecord record{decoder.read_varint(kAllBlocks.end - 1), read_summary(decoder)};
  if (decoder.read_varint(1) == 1) {
    record.page = {read_page_location(geometry, decoder), read_version(decoder)};
  }
  record.recent = read_extents(record.begin, geometry.get_block_region(), decoder);
  return record;
}

UndoRecord read_undo_record(BlockRun data_region, Decoder& decoder) {
  UndoRecord record{read_version(decoder), read_range(0, decoder).blocks};
  record.kind =
      static_cast<UndoRecord::Kind>(decoder.read_varint(static_cast<uint64_t>(UndoRecord::Kind::kLateIrreversible)));
  record.extents = read_extents(record.blocks.begin, data_region, decoder);
  return record;
}

BitmapRecord read_bitmap_record(const Geometry& geometry, Decoder& decoder) {
  decoder.read_varint(0);
  BitmapRecord record{decoder.read_varint((geometry.get_block_region().get_end() - 1) / BitmapRecord::kBlockCount)};
  for (uint64_t& word : record.words) word = decoder.read_fixed<uint64_t>();
  return record;
}

SharedBlockRecord read_shared_block_record(BlockRun data_region, Decoder& decoder) {
  const SharedBlockRecord record{decoder.read_varint(data_region.get_end()),
                                 static_cast<uint32_t>(decoder.read_varint(INT32_MAX))};
  decoder.require(record.link_count > 0 && data_region.contains({record.address, 1}));
  return record;
}

LegacyExtentsRecord read_legacy_extents_record(BlockRun data_region, Decoder& decoder) {
  return {read_object_id(decoder), read_version(decoder), read_extents(0, data_region, decoder)};
}

}  // namespace

uint64_t bound_leaf_record_bytes(uint64_t begin, std::optional<Version> page_version_bound) {
  using google::protobuf::io::CodedOutputStream;
  // The frame, the summary and the flag of the page; the location with four runs, and an epoch.
  constexpr uint64_t kMaxCommonBytes = 5 + 27 + 1;
  constexpr uint64_t kMaxPageBytes = 35 + 8;
  return kMaxCommonBytes + CodedOutputStream::VarintSize64(begin) +
         (page_version_bound ? kMaxPageBytes + CodedOutputStream::VarintSize64(page_version_bound->sequence) : 0);
}

void encode_record(const ObjectRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kObject);
  put_object_id(record.object_id, encoder);
  put_version(record.watermark, encoder);
  encoder.put_varint(record.end_block);
  encoder.put_varint(record.is_garbage ? 1 : 0);
}

void encode_record(const LeafRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kLeaf);
  encoder.put_varint(record.begin);
  put_summary(record.summary, encoder);
  encoder.put_varint(record.page ? 1 : 0);
  if (record.page) {
    put_page_location(record.page->location, encoder);
    put_version(record.page->version_bound, encoder);
  }
  put_extents(record.recent, record.begin, encoder);
}

void encode_record(const UndoRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kUndo);
  put_version(record.version, encoder);
  put_range({record.blocks}, 0, encoder);
  encoder.put_varint(static_cast<uint64_t>(record.kind));
  put_extents(record.extents, record.blocks.begin, encoder);
}

void encode_record(const BitmapRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kBitmap);
  encoder.put_varint(0);  // Reserved.
  encoder.put_varint(record.chunk_index);
  encoder.put_fixed(record.words);
}

void encode_record(const SharedBlockRecord& record, Encoder& encoder) {
  const RecordFrame frame(encoder, RecordType::kSharedBlock);
  encoder.put_varint(record.address);
  encoder.put_varint(record.link_count);
}

std::optional<CheckpointRecord> decode_checkpoint_record(ByteSpan bytes, const Geometry& geometry) {
  Decoder decoder(bytes);
  switch (read_record_type(decoder)) {
    case RecordType::kObject:
      return finish_record<CheckpointRecord>(read_object_record(decoder), decoder);
    case RecordType::kLeaf:
      return finish_record<CheckpointRecord>(read_leaf_record(geometry, decoder), decoder);
    case RecordType::kUndo:
      return finish_record<CheckpointRecord>(read_undo_record(geometry.get_block_region(), decoder), decoder);
    case RecordType::kBitmap:
      return finish_record<CheckpointRecord>(read_bitmap_record(geometry, decoder), decoder);
    case RecordType::kSharedBlock:
      return finish_record<CheckpointRecord>(read_shared_block_record(geometry.get_block_region(), decoder), decoder);
    case RecordType::kLegacyExtents:
      return finish_record<CheckpointRecord>(read_legacy_extents_record(geometry.get_block_region(), decoder), decoder);
    case RecordType::kMetadata:
      return finish_record<CheckpointRecord>(read_metadata_record(decoder), decoder);
    default:
      return std::nullopt;
  }
}

}  // namespace fedpool::store
