#include "store/format/checkpoint.h"

#include <xxhash.h>

#include "store/format/parity_group.h"

namespace fedpool::store {
namespace {

// By the upper bounds in geometry.h. Large enough that the record headers fit in their share of the region.
constexpr uint64_t kExtentsRecordBytes = 8 * kKiB;

}  // namespace

uint64_t extend_checkpoint_checksum(uint64_t checksum, ByteSpan blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    checksum = XXH3_64bits_withSeed(&blocks[offset], kBlockBytes, checksum);
  }
  return checksum;
}

Buffer CheckpointEncoder::encode_piece(size_t max_bytes) {
  while (pending_.size() < max_bytes && phase_ == Phase::kExtents) encode_next_extents();
  while (pending_.size() < max_bytes && phase_ == Phase::kMetadata) encode_next_metadata();
  const size_t byte_count = std::min(max_bytes, pending_.size());
  if (byte_count == 0) return {};
  Buffer piece = Buffer::allocate_zeroed(round_up(byte_count, kBlockBytes));
  std::ranges::copy(pending_.get_bytes().first(byte_count), piece.data());
  pending_.remove_prefix(byte_count);
  byte_count_ += byte_count;
  checksum_ = extend_checkpoint_checksum(checksum_, piece);
  return piece;
}

void CheckpointEncoder::encode_next_extents() {
  const BlockIndex::ObjectMap& objects = state_.index.get_objects();
  const auto position =
      next_block_index_ == kAllBlocks.end ? objects.upper_bound(object_id_) : objects.lower_bound(object_id_);
  if (position == objects.end()) {
    phase_ = Phase::kMetadata;
    return;
  }
  const auto& [object_id, object] = *position;
  const BlockRange remainder{object_id == object_id_ ? next_block_index_ : 0, kAllBlocks.end};

  ExtentsRecord record{.object_id = object_id, .watermark = object->watermark};
  record.extents.reserve(kExtentsRecordBytes / kEncodedExtentBytes + 1);
  std::vector<BlockAddress> addresses;
  const auto has_capacity = [&] {
    return record.extents.size() * kEncodedExtentBytes + addresses.size() * kEncodedChecksumBytes < kExtentsRecordBytes;
  };
  object->extents.visit_extents(remainder, Version{}, [&](const StoredExtent& extent) {
    record.extents.push_back(extent);
    state_.index.prefetch_checksum(extent.address);
    for (uint64_t address = extent.address; address < extent.get_run().get_end(); ++address) {
      addresses.push_back(address);
    }
    return has_capacity();
  });
  // In a loop of its own, so that the prefetches have finished.
  record.checksums.resize(addresses.size());
  std::ranges::transform(addresses, record.checksums.begin(),
                         [&](BlockAddress address) { return state_.index.get_checksum(address); });
  encode_record(record, pending_);
  object_id_ = object_id;
  next_block_index_ = has_capacity() ? kAllBlocks.end : record.extents.back().blocks.end;
}

void CheckpointEncoder::encode_next_metadata() {
  const MetadataMap::EntryMap& entries = state_.metadata.get_entries();
  const auto entry = last_key_ ? entries.upper_bound(*last_key_) : entries.begin();
  if (entry == entries.end()) {
    phase_ = Phase::kFinished;
    return;
  }
  MetadataRecord record;
  record.changes.emplace_back(entry->first, entry->second);
  encode_record(record, pending_);
  last_key_ = entry->first;
}

BlockRun get_parity_run(BlockRun region, uint32_t group_index) {
  return {region.address + region.block_count - (group_index + 1) * ParityGroup::kParityBlocks,
          ParityGroup::kParityBlocks};
}

}  // namespace fedpool::store
