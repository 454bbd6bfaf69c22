#include "store/format/record_fields.h"

namespace fedpool::store {
namespace {

// Flags in the low bits of a block count.
constexpr uint64_t kHasData = 1;
constexpr uint64_t kIsMarked = 2;
constexpr int kFlagBits = 2;
// In the byte count of a page location.
constexpr uint64_t kIsShared = 1 << 14;
static_assert(ExtentPage::kMaxBytes < kIsShared);

// A wide address is kFirstWideAddress plus its high bits, and then its low bits.
void put_address(BlockAddress address, Encoder& encoder) {
  if (address >= kFirstWideAddress) encoder.put_fixed(static_cast<uint32_t>(kFirstWideAddress + (address >> 32)));
  encoder.put_fixed(static_cast<uint32_t>(address));
}

BlockAddress read_address(Decoder& decoder) {
  const uint64_t first = decoder.read_fixed<uint32_t>();
  return first < kFirstWideAddress ? first : (first - kFirstWideAddress) << 32 | decoder.read_fixed<uint32_t>();
}

}  // namespace

void put_range(FlaggedRange range, uint64_t origin, Encoder& encoder) {
  encoder.put_varint(range.blocks.begin - origin);
  encoder.put_varint(range.blocks.size() << kFlagBits | (range.has_data ? kHasData : 0) |
                     (range.is_marked ? kIsMarked : 0));
}

FlaggedRange read_range(uint64_t origin, Decoder& decoder) {
  const uint64_t begin = origin + decoder.read_varint(kAllBlocks.end);
  const uint64_t count_and_flags = decoder.read_varint();
  const FlaggedRange range{{begin, begin + (count_and_flags >> kFlagBits)},
                           (count_and_flags & kHasData) != 0,
                           (count_and_flags & kIsMarked) != 0};
  const bool is_valid = !range.blocks.empty() && range.blocks.end <= kAllBlocks.end &&
                        (!range.has_data || range.blocks.size() <= kMaxTransferBlocks);
  return decoder.require(is_valid) ? range : FlaggedRange{};
}

void put_object_id(ObjectId object_id, Encoder& encoder) {
  encoder.put_fixed(object_id.grant_id);
  encoder.put_varint(to_number(object_id.volume_id));
  encoder.put_varint(0);  // Reserved.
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

void put_runs(const RunList& runs, Encoder& encoder) {
  for (const BlockRun run : runs) {
    put_address(run.address, encoder);
    encoder.put_varint(run.block_count);
  }
}

RunList read_runs(uint64_t block_count, BlockRun region, Decoder& decoder) {
  RunList runs;
  for (; block_count > 0 && !decoder.has_failed(); block_count -= runs.back().block_count) {
    runs.push_back({read_address(decoder), decoder.read_varint(block_count)});
    decoder.require(runs.back().block_count > 0 && region.contains(runs.back()));
  }
  return runs;
}

void put_summary(const ExtentSummary& summary, Encoder& encoder) {
  encoder.put_fixed(summary.digest);
  encoder.put_varint(summary.data_block_count);
  put_version(summary.version_bound, encoder);
}

ExtentSummary read_summary(Decoder& decoder) {
  return {decoder.read_fixed<uint64_t>(), decoder.read_varint(), read_version(decoder)};
}

void put_page_location(const PageLocation& location, Encoder& encoder) {
  encoder.put_fixed(location.checksum);
  encoder.put_varint(location.byte_count | (location.is_shared() ? kIsShared : 0));
  if (location.is_shared()) {
    encoder.put_varint(location.shared_offset);
    encoder.put_varint(location.shared_byte_count);
  }
  put_runs(location.runs, encoder);
}

PageLocation read_page_location(const Geometry& geometry, Decoder& decoder) {
  PageLocation location{.checksum = decoder.read_fixed<uint64_t>()};
  const uint64_t count_and_flag = decoder.read_varint();
  if (decoder.require((count_and_flag & ~kIsShared) <= ExtentPage::kMaxBytes))
    location.byte_count = count_and_flag & ~kIsShared;
  if ((count_and_flag & kIsShared) != 0) {
    location.shared_offset = decoder.read_varint(location.byte_count);
    location.shared_byte_count = decoder.read_varint(location.byte_count - location.shared_offset);
  }
  location.runs = read_runs(location.get_block_count(), {0, geometry.data.get_end()}, decoder);
  for (const BlockRun run : location.runs)
    decoder.require(geometry.index_pages.contains(run) || geometry.data.contains(run));
  return location;
}

MetadataRecord read_metadata_record(Decoder& decoder) {
  MetadataRecord record;
  while (decoder.has_input()) {
    MetadataChange& change = record.changes.emplace_back(decoder.read_string());
    if (decoder.read_varint(1) == 1) change.value = decoder.read_string();
  }
  return record;
}

void ExtentCodec::put_extent(const StoredExtent& extent, Encoder& encoder) {
  const bool has_epoch = extent.version.epoch != std::exchange(epoch_, extent.version.epoch);
  put_range({extent.blocks, extent.has_data(), has_epoch}, std::exchange(end_, extent.blocks.end), encoder);
  if (has_epoch) encoder.put_fixed(epoch_);
  encoder.put_varint(extent.version.sequence);
  if (extent.has_data()) put_address(extent.address, encoder);
}

StoredExtent ExtentCodec::read_extent(BlockRun data_region, Decoder& decoder) {
  const auto [blocks, has_data, has_epoch] = read_range(end_, decoder);
  end_ = blocks.end;
  if (has_epoch) epoch_ = decoder.read_fixed<uint64_t>();
  StoredExtent extent{blocks, {epoch_, decoder.read_varint(kMaxStoredSequence)}};
  if (has_data) {
    extent.address = read_address(decoder);
    decoder.require(!extent.is_erasure() && data_region.contains(extent.get_run()));
  }
  return extent;
}

}  // namespace fedpool::store
