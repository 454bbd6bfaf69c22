#include "store/checkpoint.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/log.h"
#include "store/parity_group.h"

namespace fedpool::store {
namespace {

// By the upper bounds in geometry.h. Large enough that the record headers fit in their share of the region.
constexpr uint64_t kExtentsRecordBytes = 8 * kKiB;
constexpr uint64_t kGroupBytes = to_byte_count(ParityGroup::kMaxDataBlocks);

bool load_record(ByteSpan bytes, BlockRun data_region, StoreState& state) {
  std::optional<CheckpointRecord> record = decode_checkpoint_record(bytes, data_region);
  if (!record) return false;
  if (const auto* extents = std::get_if<ExtentsRecord>(&*record)) return state.index.load_extents(*extents);
  state.metadata.apply_changes(std::get<MetadataRecord>(*std::move(record)));
  return true;
}

// Returns whether the checkpoint is intact. Uses the parity only if `repairs` is not null.
Task<Result<bool>> load_groups(Device& device, const Geometry& geometry, CheckpointLocation location, StoreState& state,
                               std::vector<DeviceWrite>* repairs) {
  if (location.region_index >= std::size(geometry.checkpoints)) co_return false;
  const BlockRun region = geometry.checkpoints[location.region_index];
  if (location.byte_count > to_byte_count(region.block_count)) co_return false;

  RecordSplitter splitter;
  uint64_t checksum = 0;
  BlockRun remainder = region;
  for (uint64_t offset = 0; offset < location.byte_count; offset += kGroupBytes) {
    const uint64_t byte_count = std::min(kGroupBytes, location.byte_count - offset);
    const BlockRun run = remainder.remove_prefix(divide_rounding_up(byte_count, kBlockBytes));
    Result<Buffer> blocks = co_await read_run(device, run);
    FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
    if (repairs != nullptr) {
      const Result<Buffer> parity = co_await read_run(device, get_parity_run(region, offset / kGroupBytes));
      FEDPOOL_CO_RETURN_IF_ERROR(parity.status());
      if (const std::optional<uint32_t> index = repair_block(*blocks, *parity)) {
        repairs->push_back({run.address + *index, Buffer::copy_from(slice_blocks(*blocks, *index, 1))});
      }
    }
    checksum = extend_checkpoint_checksum(checksum, *blocks);
    splitter.append_bytes(ByteSpan(*blocks).first(byte_count));
    while (const std::optional<ByteSpan> record = splitter.take_record()) {
      if (!load_record(*record, geometry.data, state)) co_return false;
    }
  }
  const bool is_intact = checksum == location.checksum && splitter.get_buffered_bytes() == 0;
  co_return is_intact;
}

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

Task<Result<std::vector<DeviceWrite>>> load_checkpoint(Device& device, const Geometry& geometry,
                                                       CheckpointLocation location, StoreState& state) {
  std::vector<DeviceWrite> repairs;
  for (const bool uses_parity : {false, true}) {
    const Result<bool> is_intact =
        co_await load_groups(device, geometry, location, state, uses_parity ? &repairs : nullptr);
    FEDPOOL_CO_RETURN_IF_ERROR(is_intact.status());
    if (*is_intact) {
      if (uses_parity) log_warning("restored block_count={} of the checkpoint from parity", repairs.size());
      co_return repairs;
    }
    state = {};
  }
  co_return absl::DataLossError(fmt::format("the checkpoint with region_index={} byte_count={} is corrupt",
                                            location.region_index, location.byte_count));
}

}  // namespace fedpool::store
