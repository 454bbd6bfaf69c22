#include "store/index/record_effect.h"

namespace fedpool::store {
namespace {

// Adds the parts of `extent` that are not in `kept`, and removes from `kept` what ends within `extent`.
void add_extent(const StoredExtent& extent, std::span<const BlockRange>& kept, RecordEffect& effect) {
  BlockRange remainder = extent.blocks;
  while (!kept.empty() && kept.front().overlaps(remainder)) {
    const BlockRange range = kept.front();
    if (remainder.begin < range.begin) effect.added.push_back(extent.clip_to({remainder.begin, range.begin}));
    effect.superseded.push_back(extent.clip_to(range));
    remainder.begin = range.end;
    if (range.end <= extent.blocks.end) kept = kept.subspan(1);
  }
  if (!remainder.empty()) effect.added.push_back(extent.clip_to(remainder));
}

}  // namespace

RecordEffect compute_effect(const WriteRecord& record) {
  RecordEffect effect;
  std::vector<BlockRange> kept_ranges;
  for (const StoredExtent& extent : record.previous) {
    record.replaces(extent.version) ? effect.removed.push_back(extent) : kept_ranges.push_back(extent.blocks);
  }
  std::span<const BlockRange> kept = kept_ranges;
  if (!record.has_data()) add_extent({record.blocks, record.version}, kept, effect);
  for (uint64_t begin = record.blocks.begin; const BlockRun run : record.runs) {
    const uint8_t* checksum_bytes = get_object_bytes(record.checksums[begin - record.blocks.begin]).data();
    add_extent({{begin, begin + run.block_count}, record.version, run.address, checksum_bytes}, kept, effect);
    begin += run.block_count;
  }
  return effect;
}

RecordEffect compute_effect(const DiscardRecord& record) {
  RecordEffect effect;
  bool is_previous_erased = false;
  for (const StoredExtent& extent : record.previous) {
    const bool is_erased = record.replaces(extent.version);
    if (is_erased) {
      effect.removed.push_back(extent);
      if (!is_previous_erased) effect.added.push_back({extent.blocks});
      effect.added.back().blocks.end = extent.blocks.end;
    }
    is_previous_erased = is_erased;
  }
  return effect;
}

absl::InlinedVector<UndoRecord, 1> make_undo_records(const WriteRecord& record) {
  absl::InlinedVector<UndoRecord, 1> records;
  StoredExtentList replaced;
  uint64_t begin = record.blocks.begin;
  const auto finish_record = [&](uint64_t end) {
    if (begin == end) return;
    records.push_back({record.version, {begin, end}, UndoRecord::Kind::kReplaced, ExtentBuffer(replaced)});
    replaced.clear();
  };
  size_t checksum_index = 0;
  for (StoredExtent extent : record.previous) {
    if (extent.has_data()) extent.checksum_bytes = get_object_bytes(record.previous_checksums[checksum_index]).data();
    checksum_index += extent.get_run().block_count;
    if (record.replaces(extent.version)) {
      replaced.push_back(extent);
    } else {
      finish_record(extent.blocks.begin);
      begin = extent.blocks.end;
    }
  }
  finish_record(record.blocks.end);
  return records;
}

uint64_t count_new_blocks(const WriteRecord& record) {
  uint64_t block_count = record.blocks.size();
  for (const StoredExtent& extent : record.previous) {
    if (extent.has_data() || !record.replaces(extent.version)) block_count -= extent.blocks.size();
  }
  return block_count;
}

}  // namespace fedpool::store
