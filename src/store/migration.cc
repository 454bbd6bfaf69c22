#include "store/migration.h"

#include "base/test_hooks.h"
#include "store/format/checkpoint.h"
#include "store/format/journal_page.h"
#include "store/format/parity_group.h"
#include "store/index/checkpoint_writer.h"
#include "store/index/flush_builder.h"
#include "store/index/page_compaction.h"
#include "store/journal/record_resolver.h"

namespace fedpool::store {
namespace {

// Many pages per step, so that nearly all of them are full.
constexpr uint64_t kFlushStepBytes = 32 * ExtentPage::kMaxBytes;
constexpr uint64_t kLoadStepBytes = 4 * ExtentPage::kMaxBytes;
// The extents of further blocks go to no page while they load, so that they can stay in the checkpoint if the blocks
// for the pages run out.
constexpr double kMaxPagedFillFraction = 0.7;

Status make_no_space_error() {
  return absl::ResourceExhaustedError(
      "the block index does not fit in the new disk format, so the device keeps its format; start the previous version "
      "of fedpool, and move or delete volumes");
}

// Returns where the old checkpoint and its parity are, or would be, in the region with `region_index`.
std::array<BlockRun, 2> locate_old_checkpoint(const Superblock& old, size_t region_index) {
  BlockRun region = compute_geometry(old.device_bytes, old.format_version).checkpoints[region_index];
  const BlockRun records = region.remove_prefix(divide_rounding_up(old.checkpoint.byte_count, kBlockBytes));
  const uint64_t parity_blocks =
      ParityGroup::kParityBlocks * divide_rounding_up(records.block_count, ParityGroup::kMaxDataBlocks);
  region.remove_prefix(region.block_count - std::min(region.block_count, parity_blocks));
  return {records, region};
}

// A checkpoint in the second region would occupy up to half of the blocks for the pages; in the first, up to a third.
Task<Status> move_old_checkpoint(Device& device, Superblock& old) {
  for (const size_t part_index : {0, 1}) {
    BlockRun source = locate_old_checkpoint(old, 1)[part_index];
    BlockRun destination = locate_old_checkpoint(old, 0)[part_index];
    while (source.block_count > 0) {
      const Result<Buffer> blocks = co_await read_run(device, source.remove_prefix(kMaxTransferBlocks));
      FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
      const BlockAddress address = destination.remove_prefix(kMaxTransferBlocks).address;
      FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device, address, *blocks));
    }
  }
  old.checkpoint.region_index = 0;
  co_return absl::OkStatus();
}

// Returns the blocks of `page_region` that hold neither the old checkpoint nor its parity.
FreeSpaceMap find_unused_page_blocks(BlockRun page_region, const Superblock& old) {
  FreeSpaceMap page_space(page_region);
  for (const BlockRun run : locate_old_checkpoint(old, old.checkpoint.region_index)) {
    const BlockRange used =
        BlockRange{run.address, run.get_end()}.intersect({page_region.address, page_region.get_end()});
    if (used.empty() || FEDPOOL_PLANTED_BUG("migration.overwrite_checkpoint")) continue;
    page_space.take_prefix({used.begin, used.size()}, used.size());
  }
  return page_space;
}

// Writes the pages of an index, the small ones into shared blocks.
class PageWriter {
 public:
  PageWriter(Device& device, FreeSpaceMap page_space, BlockIndex& index)
      : device_(device), page_space_(std::move(page_space)), index_(index) {}

  // Flushes either the leaves that have pages or the others. Small ones may wait for flush_small_leaves().
  Task<Status> flush_object(ObjectId object_id, bool selects_pages) {
    for (BlockRange blocks; blocks.end < kAllBlocks.end; blocks.begin = blocks.end) {
      const LeafDirectory& leaves = index_.get_object(object_id).leaves;
      const bool has_pages = leaves.find_leaf(blocks.begin).leaf->page != nullptr;
      uint64_t byte_count = 0;
      leaves.visit_leaves({blocks.begin, kAllBlocks.end}, [&](LeafView view) {
        if ((view.leaf->page != nullptr) != has_pages) return false;
        blocks.end = view.blocks.end;
        byte_count += estimate_page_bytes(*view.leaf);
        return byte_count < kFlushStepBytes;
      });
      if (has_pages == selects_pages) FEDPOOL_CO_RETURN_IF_ERROR(co_await flush_leaves({object_id, blocks}));
    }
    co_return absl::OkStatus();
  }

  Task<Status> flush_small_leaves() {
    if (small_flushes_.empty()) co_return absl::OkStatus();
    PageMoveRecord move;
    for (const FlushRecord& flush : small_flushes_) {
      const FlushRecord::Page& page = flush.pages.front();
      move.pages.push_back({flush.object_id, page.begin, page.location.checksum,
                            static_cast<uint16_t>(page.location.byte_count), page.contents});
    }
    std::vector<DeviceWrite> writes;
    if (!build_shared_pages(page_space_, move, writes)) co_return make_no_space_error();
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_in_order(device_, writes));
    small_page_bytes_ = 0;
    for (FlushRecord& flush : std::exchange(small_flushes_, {})) FEDPOOL_CO_RETURN_IF_ERROR(apply_record(flush));
    co_return apply_record(move);
  }

 private:
  Task<Status> flush_leaves(ObjectRange range) {
    const StoredExtentList extents = index_.list_extents(range);
    FlushRecord record{range.object_id, range.blocks};
    if (!extents.empty() && ExtentPage::count_fitting_extents(extents, ExtentPage::kMaxBytes / 2) == extents.size()) {
      encode_pages(extents, record);
      const uint32_t page_bytes = record.pages.front().location.byte_count;
      if (small_page_bytes_ + page_bytes > ExtentPage::kMaxBytes)
        FEDPOOL_CO_RETURN_IF_ERROR(co_await flush_small_leaves());
      small_page_bytes_ += page_bytes;
      small_flushes_.push_back(std::move(record));
      co_return absl::OkStatus();
    }
    std::vector<DeviceWrite> writes;
    if (!build_pages(extents, page_space_, record, writes)) co_return make_no_space_error();
    coalesce_writes(writes);
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_in_order(device_, writes));
    co_return apply_record(record);
  }

  template <typename Record>
  Status apply_record(Record& record) {
    std::vector<BlockRun> freed_runs;
    if (!index_.apply_record(record, freed_runs)) return absl::DataLossError("the block index is corrupt");
    for (const BlockRun run : freed_runs) page_space_.mark_free(run);
    return absl::OkStatus();
  }

  Device& device_;
  FreeSpaceMap page_space_;
  BlockIndex& index_;
  // Each has one page, without blocks.
  std::vector<FlushRecord> small_flushes_;
  uint64_t small_page_bytes_ = 0;
};

// Returns the objects with the sizes of their extents outside pages, the largest first.
std::vector<std::pair<uint64_t, ObjectId>> list_object_sizes(const BlockIndex& index) {
  std::vector<std::pair<uint64_t, ObjectId>> sizes;
  for (const auto& [object_id, object] : index.get_objects()) {
    sizes.emplace_back(0, object_id);
    object->leaves.visit_leaves(kAllBlocks, [&](LeafView view) {
      sizes.back().first += view.leaf->recent.get_size_bytes();
      return true;
    });
  }
  std::ranges::sort(sizes, std::greater());
  return sizes;
}

}  // namespace

bool load_legacy_extents(const LegacyExtentsRecord& record, const Geometry& geometry, BlockIndex& index) {
  if (!index.load_record(record)) return false;
  if (index.get_data_block_count() > kMaxPagedFillFraction * geometry.data.block_count) return true;
  const LeafDirectory& leaves = index.get_object(record.object_id).leaves;
  FlushRecord flush{record.object_id, {kAllBlocks.end, kAllBlocks.end}};
  for (uint64_t byte_count = 0; byte_count < kLoadStepBytes;) {
    if (flush.blocks.begin == 0) return true;
    const LeafView view = leaves.find_leaf(flush.blocks.begin - 1);
    if (view.leaf->page) return true;
    byte_count += estimate_page_bytes(*view.leaf);
    flush.blocks.begin = view.blocks.begin;
  }
  // The last leaf takes the next extents.
  flush.blocks.end = leaves.get_last_leaf().blocks.begin;
  encode_pages(index.list_extents({flush.object_id, flush.blocks}), flush);
  std::vector<BlockRun> freed_runs;
  return index.apply_record(flush, freed_runs);
}

bool apply_legacy_record(JournalRecord& record, StoreState& state) {
  const ObjectRange range = get_record_range(record);
  if (const auto* write = std::get_if<WriteRecord>(&record); write != nullptr && write->is_link) return false;
  if (StoredExtentList* previous = find_previous_extents(record)) {
    *previous = remove_checksums(state.index.list_extents(range));
  } else if (!std::holds_alternative<MetadataRecord>(record)) {
    return false;
  }
  std::vector<BlockRun> freed_runs;
  bool is_applied = state.apply_record(record, freed_runs);
  const auto* discard = std::get_if<DiscardRecord>(&record);
  if (discard != nullptr && discard->through == kMaxVersion &&
      state.index.get_object(range.object_id).leaves.get_summary().empty()) {
    is_applied &=
        state.index.apply_record(ClearRecord{.object_id = range.object_id, .deletes_object = true}, freed_runs);
    while (!state.index.get_garbage().empty()) is_applied &= state.index.apply_record(ReclaimRecord{}, freed_runs);
  }
  return is_applied;
}

Task<Status> migrate_state(Device& device, Superblock& superblock, StoreState& state, uint64_t next_page_number) {
  BlockIndex& index = state.index;
  if (!index.rebuild_used_blocks()) co_return absl::DataLossError("the block index is corrupt: two extents overlap");
  // Each write of the superblock ensures that neither copy refers to the region that is overwritten next.
  FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(device, superblock));
  if (superblock.checkpoint.region_index == 1) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await move_old_checkpoint(device, superblock));
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_superblock(device, superblock));
  }
  const Geometry geometry = compute_geometry(superblock.device_bytes);
  PageWriter writer(device, find_unused_page_blocks(geometry.index_pages, superblock), index);
  const auto sizes = list_object_sizes(index);
  for (const auto& [byte_count, object_id] : sizes) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await writer.flush_object(object_id, /*selects_pages=*/true));
  }
  FEDPOOL_CO_RETURN_IF_ERROR(co_await writer.flush_small_leaves());
  Status status;
  for (const auto& [byte_count, object_id] : sizes) {
    if (byte_count < 2 * kBlockBytes && index.get_encoded_bytes() <= geometry.index_capacity_bytes) break;
    status = co_await writer.flush_object(object_id, /*selects_pages=*/false);
    if (!status.ok()) break;
  }
  if (status.ok()) status = co_await writer.flush_small_leaves();
  if (!absl::IsResourceExhausted(status)) FEDPOOL_CO_RETURN_IF_ERROR(status);
  if (index.get_encoded_bytes() > geometry.index_capacity_bytes) co_return make_no_space_error();
  superblock.format_version = kFormatVersion;
  superblock.required_features |= kSharedPageBlocksFeature;
  superblock.first_page_number = next_page_number;
  co_return co_await write_initial_checkpoint(device, state, superblock);
}

Task<Status> write_initial_checkpoint(Device& device, const StoreState& state, Superblock& superblock) {
  CheckpointLocation location{.region_index = 1 - superblock.checkpoint.region_index,
                              .start_position = superblock.first_page_number * kPagePayloadBytes,
                              .end_position = state.recovered_position};
  CheckpointOutput output{[] { return kMiB; }, std::bind_front(write_durably, std::ref(device))};
  const Geometry geometry = compute_geometry(superblock.device_bytes);
  const Result<bool> is_complete = co_await write_checkpoint(state, geometry, std::move(output), location);
  FEDPOOL_CO_RETURN_IF_ERROR(is_complete.status());
  if (!*is_complete) co_return make_no_space_error();
  superblock.checkpoint = location;
  co_return absl::OkStatus();
}

}  // namespace fedpool::store
