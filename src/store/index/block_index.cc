#include "store/index/block_index.h"

namespace fedpool::store {
namespace {

void add_freed_run(const StoredExtent& extent, std::vector<BlockRun>& freed_runs) {
  if (extent.has_data()) freed_runs.push_back(extent.get_run());
}

}  // namespace

const BlockIndex::Object& BlockIndex::get_object(ObjectId object_id) const {
  const auto position = objects_.find(object_id);
  return position == objects_.end() ? empty_object_ : *position->second;
}

BlockIndex::Object& BlockIndex::get_or_create_object(ObjectId object_id) {
  std::unique_ptr<Object>& object = objects_[object_id];
  if (!object) object = std::make_unique<Object>();
  return *object;
}

void BlockIndex::add_data_blocks(Object& object, int64_t block_count) {
  object.data_block_count += block_count;
  data_block_count_ += block_count;
}

void BlockIndex::set_checksums(BlockRun run, const uint32_t* checksums) {
  for (uint64_t address = run.address; address < run.get_end(); ++address) {
    const size_t page_index = address / kChecksumsPerPage;
    if (page_index >= checksum_pages_.size()) checksum_pages_.resize(page_index + 1);
    auto& page = checksum_pages_[page_index];
    if (!page) page = std::make_unique_for_overwrite<std::array<uint32_t, kChecksumsPerPage>>();
    (*page)[address % kChecksumsPerPage] = *checksums++;
  }
}

void BlockIndex::apply_write(const WriteRecord& record, std::vector<BlockRun>& freed_runs) {
  Object& object = get_or_create_object(record.object_id);
  extent_count_ -= object.extents.get_extent_count();
  bool has_changed = !record.has_data() && merge_extent(object, record, {record.blocks, record.version}, freed_runs);
  uint64_t begin = record.blocks.begin;
  for (const BlockRun run : record.runs) {
    set_checksums(run, &record.checksums[begin - record.blocks.begin]);
    has_changed |=
        merge_extent(object, record, {{begin, begin + run.block_count}, record.version, run.address}, freed_runs);
    begin += run.block_count;
  }
  extent_count_ += object.extents.get_extent_count();
  if (has_changed) object.watermark = std::max(object.watermark, record.watermark);
}

bool BlockIndex::merge_extent(Object& object, const WriteRecord& record, const StoredExtent& extent,
                              std::vector<BlockRun>& freed_runs) {
  absl::InlinedVector<BlockRange, 2> changed_ranges;
  BlockRange remainder = extent.blocks;
  object.extents.visit_extents(extent.blocks, Version{}, [&](const StoredExtent& present) {
    if (record.replaces(present.version)) {
      add_freed_run(present, freed_runs);
      add_data_blocks(object, -int64_t{present.get_run().block_count});
    } else {
      add_freed_run(extent.clip_to(present.blocks), freed_runs);
      if (remainder.begin < present.blocks.begin) changed_ranges.push_back({remainder.begin, present.blocks.begin});
      remainder.begin = present.blocks.end;
    }
    return true;
  });
  if (!remainder.empty()) changed_ranges.push_back(remainder);
  for (const BlockRange range : changed_ranges) {
    const StoredExtent part = extent.clip_to(range);
    object.extents.assign_extent(part);
    add_data_blocks(object, part.get_run().block_count);
  }
  return !changed_ranges.empty();
}

void BlockIndex::apply_discard(const DiscardRecord& record, std::vector<BlockRun>& freed_runs) {
  const auto position = objects_.find(record.object_id);
  if (position == objects_.end()) return;
  Object& object = *position->second;

  std::vector<BlockRange> erased_ranges;
  bool is_previous_erased = false;
  object.extents.visit_extents(record.blocks, Version{}, [&](const StoredExtent& extent) {
    const bool is_erased = extent.version <= record.through;
    if (is_erased) {
      add_freed_run(extent, freed_runs);
      add_data_blocks(object, -int64_t{extent.get_run().block_count});
      if (!is_previous_erased) erased_ranges.push_back(extent.blocks);
      erased_ranges.back().end = extent.blocks.end;
    }
    is_previous_erased = is_erased;
    return true;
  });
  extent_count_ -= object.extents.get_extent_count();
  for (const BlockRange range : erased_ranges) object.extents.erase_range(range);
  extent_count_ += object.extents.get_extent_count();
  if (record.through == kMaxVersion && object.extents.get_extent_count() == 0) objects_.erase(position);
}

bool BlockIndex::load_extents(const ExtentsRecord& record) {
  Object& object = get_or_create_object(record.object_id);
  object.watermark = std::max(object.watermark, record.watermark);
  for (const StoredExtent& extent : record.extents) {
    if (!object.extents.append_extent(extent)) return false;
    prefetch_checksum(extent.address);
  }
  const uint32_t* checksums = record.checksums.data();
  for (const StoredExtent& extent : record.extents) {
    const BlockRun run = extent.get_run();
    set_checksums(run, checksums);
    checksums += run.block_count;
    add_data_blocks(object, run.block_count);
    ++extent_count_;
  }
  return true;
}

void BlockIndex::prefetch_extents(std::span<const WriteRecord* const> records) const {
  if (records.size() < 2) return;
  absl::InlinedVector<const ExtentLeaf*, kMaxTransferBlocks> leaves;
  for (const WriteRecord* record : records) {
    leaves.push_back(&get_object(record->object_id).extents.get_leaf(record->blocks.begin));
    leaves.back()->prefetch_header();
  }
  for (size_t index = 0; index < records.size(); ++index) leaves[index]->prefetch_entry(records[index]->blocks.begin);
}

uint64_t BlockIndex::count_new_blocks(const WriteRecord& record) const {
  uint64_t block_count = record.blocks.size();
  get_object(record.object_id).extents.visit_extents(record.blocks, Version{}, [&](const StoredExtent& present) {
    if (present.has_data() || !record.replaces(present.version)) block_count -= present.blocks.size();
    return true;
  });
  return block_count;
}

}  // namespace fedpool::store
