#include "store/format/checkpoint.h"

#include <xxhash.h>

#include "store/format/parity_group.h"

namespace fedpool::store {

uint64_t bound_checkpoint_bytes(const StoreState& state) {
  return state.index.get_encoded_bytes() + state.metadata.get_encoded_bytes() +
         state.index.get_used_blocks().get_chunk_count() * BitmapRecord::kMaxEncodedBytes;
}

uint64_t extend_checkpoint_checksum(uint64_t checksum, ByteSpan blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    checksum = XXH3_64bits_withSeed(&blocks[offset], kBlockBytes, checksum);
  }
  return checksum;
}

CheckpointEncoder::CheckpointEncoder(const StoreState& state)
    : state_(state),
      objects_(state.index),
      garbage_(state.index.get_garbage()),
      shared_blocks_(state.index.get_shared_blocks()),
      chunk_count_(state.index.get_used_blocks().get_chunk_count()) {}

Buffer CheckpointEncoder::encode_piece(size_t max_bytes) {
  while (pending_.size() < max_bytes && !is_finished_) {
    is_finished_ =
        !encode_next_leaves() && !encode_next_shared_block() && !encode_next_bitmap_chunk() && !encode_next_metadata();
  }
  const size_t byte_count = std::min(max_bytes, pending_.size());
  if (byte_count == 0) return {};
  Buffer piece = Buffer::allocate_zeroed(round_up(byte_count, kBlockBytes));
  std::ranges::copy(pending_.get_bytes().first(byte_count), piece.data());
  pending_.remove_prefix(byte_count);
  byte_count_ += byte_count;
  checksum_ = extend_checkpoint_checksum(checksum_, piece);
  return piece;
}

bool CheckpointEncoder::encode_next_object() {
  std::optional<ObjectSnapshot::Entry> entry = objects_.take_next_object();
  const bool is_garbage = !entry;
  if (is_garbage) {
    if (garbage_.empty()) return false;
    entry.emplace(ObjectId{}, std::move(garbage_.front()));
    garbage_.pop_front();
  }
  const auto& [object_id, object] = *entry;
  encode_record(ObjectRecord{object_id, object->watermark, object->end_block, is_garbage}, pending_);
  branches_ = object->leaves.list_branches();
  std::ranges::reverse(branches_);
  undo_log_ = object->undo_log;
  return true;
}

bool CheckpointEncoder::encode_next_leaves() {
  if (branches_.empty() && !encode_next_object()) return false;
  encode_leaves(*branches_.back());
  branches_.pop_back();
  if (!branches_.empty()) return true;
  for (const UndoEntry& entry : undo_log_.get_entries()) {
    encode_record(entry, pending_);
    encode_leaves(entry.leaves);
  }
  return true;
}

void CheckpointEncoder::encode_leaves(std::span<const LeafDirectory::Slot> slots) {
  for (const auto& [begin, leaf] : slots) {
    LeafRecord record{.begin = begin, .summary = leaf->summary, .recent = leaf->recent};
    if (leaf->page) record.page = {leaf->page->get_location(), leaf->page->get_version_bound()};
    encode_record(record, pending_);
  }
}

bool CheckpointEncoder::encode_next_shared_block() {
  if (shared_blocks_.empty()) return false;
  const auto block = shared_blocks_.extract(shared_blocks_.begin());
  encode_record(SharedBlockRecord{block.key(), block.mapped()}, pending_);
  return true;
}

bool CheckpointEncoder::encode_next_bitmap_chunk() {
  if (next_chunk_index_ == chunk_count_) return false;
  // Chunks without a used block may be omitted. Keeping a few bounds the time for one piece.
  constexpr uint64_t kEmptyChunkInterval = 64;
  const BitmapRecord chunk = state_.index.get_used_blocks().get_chunk(next_chunk_index_++);
  if (chunk.chunk_index % kEmptyChunkInterval == 0 || chunk.words != BitmapRecord{}.words)
    encode_record(chunk, pending_);
  return true;
}

bool CheckpointEncoder::encode_next_metadata() {
  const MetadataMap::EntryMap& entries = state_.metadata.get_entries();
  const auto entry = last_key_ ? entries.upper_bound(*last_key_) : entries.begin();
  if (entry == entries.end()) return false;
  MetadataRecord record;
  record.changes.emplace_back(entry->first, entry->second);
  encode_record(record, pending_);
  last_key_ = entry->first;
  return true;
}

BlockRun get_parity_run(BlockRun region, uint32_t group_index) {
  return {region.address + region.block_count - (group_index + 1) * ParityGroup::kParityBlocks,
          ParityGroup::kParityBlocks};
}

}  // namespace fedpool::store
