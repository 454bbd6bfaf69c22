#include "store/migration.h"

#include "base/test_hooks.h"
#include "store/format/checkpoint.h"
#include "store/format/journal_page.h"
#include "store/format/parity_group.h"
#include "store/index/checkpoint_writer.h"
#include "store/index/flush_builder.h"
#include "store/journal/record_resolver.h"

namespace fedpool::store {
namespace {

// Many pages per step, so that nearly all of them are full.
constexpr size_t kExtentsPerStep = 32 * ExtentPage::kMaxExtents;

Status make_no_space_error() {
  return absl::ResourceExhaustedError(
      "the block index does not fit in the new disk format, so the device keeps its format; drain this server with the "
      "previous version of fedpool");
}

// Returns where the old checkpoint and its parity are, or would be, in the region with `region_index`.
std::array<BlockRun, 2> locate_old_checkpoint(const Superblock& old, size_t region_index) {
  BlockRun region = compute_geometry(old.device_bytes, old.format_version).checkpoints[region_index];
  const BlockRun records = region.remove_prefix(divide_rounding_up(old.checkpoint.byte_count, kBlockBytes));
  const uint32_t parity_blocks =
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
    page_space.take_prefix({static_cast<BlockAddress>(used.begin), static_cast<uint32_t>(used.size())}, UINT32_MAX);
  }
  return page_space;
}

Task<Status> flush_leaves(Device& device, ObjectRange range, FreeSpaceMap& page_space, BlockIndex& index) {
  FlushRecord record{range.object_id, range.blocks};
  std::vector<DeviceWrite> writes;
  if (!build_pages(index.list_extents(range), page_space, record, writes)) co_return make_no_space_error();
  coalesce_writes(writes);
  for (DeviceWrite& write : writes) {
    FEDPOOL_CO_RETURN_IF_ERROR(co_await write_durably(device, write.address, std::move(write.data)));
  }
  std::vector<BlockRun> freed_runs;
  if (!index.apply_record(record, freed_runs)) co_return absl::DataLossError("the block index is corrupt");
  for (const BlockRun run : freed_runs) page_space.mark_free(run);
  co_return absl::OkStatus();
}

Task<Status> flush_object(Device& device, ObjectId object_id, FreeSpaceMap& page_space, BlockIndex& index) {
  for (BlockRange blocks; blocks.end < kAllBlocks.end; blocks.begin = blocks.end) {
    size_t extent_count = 0;
    index.get_object(object_id).leaves.visit_leaves({blocks.begin, kAllBlocks.end}, [&](LeafView view) {
      blocks.end = view.blocks.end;
      extent_count += view.leaf->recent.get_extent_count();
      return extent_count < kExtentsPerStep;
    });
    FEDPOOL_CO_RETURN_IF_ERROR(co_await flush_leaves(device, {object_id, blocks}, page_space, index));
  }
  co_return absl::OkStatus();
}

// Returns the objects with the sizes of their extents, the largest first.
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

bool apply_legacy_record(JournalRecord& record, StoreState& state) {
  const ObjectRange range = get_record_range(record);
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
  FreeSpaceMap page_space = find_unused_page_blocks(geometry.index_pages, superblock);
  for (const auto& [byte_count, object_id] : list_object_sizes(index)) {
    if (byte_count < 2 * kBlockBytes && index.get_encoded_bytes() <= geometry.index_capacity_bytes) break;
    const Status status = co_await flush_object(device, object_id, page_space, index);
    if (absl::IsResourceExhausted(status)) break;
    FEDPOOL_CO_RETURN_IF_ERROR(status);
  }
  if (index.get_encoded_bytes() > geometry.index_capacity_bytes) co_return make_no_space_error();
  superblock.format_version = kFormatVersion;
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
