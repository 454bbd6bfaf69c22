#include "store/index/page_compaction.h"

namespace fedpool::store {
namespace {

// Both bound the time of one plan.
constexpr int kMaxExaminedGroups = 256;
constexpr int kMaxPartlyMovedGroups = 8;

// Returns null if the leaf has become garbage.
std::shared_ptr<IndexPage> find_page(const BlockIndex& index, BlockAddress address, const PageGroups::Member& member) {
  const auto [blocks, leaf] = index.get_object(member.object_id).leaves.find_leaf(member.begin);
  const bool is_current =
      blocks.begin == member.begin && leaf->page && leaf->page->get_location().runs.front().address == address;
  return is_current ? leaf->page : nullptr;
}

}  // namespace

uint32_t get_compaction_reserve_blocks(const Geometry& geometry) {
  return std::clamp<uint64_t>(geometry.index_pages.block_count / 8, kMinPageBlocks, kMaxPageBlocks);
}

std::optional<PageMoveRecord> plan_compaction(const BlockIndex& index, const Geometry& geometry, uint32_t max_blocks,
                                              PinnedPages& pages) {
  PageMoveRecord record;
  uint64_t byte_count = 0;
  uint32_t freed_block_count = 0;
  int examined_count = 0;
  int partly_moved_count = 0;
  index.get_page_groups().visit_sparse_groups([&](BlockAddress address, const PageGroups::Group& group) {
    const auto is_movable = [&](const PageGroups::Member& member) {
      return find_page(index, address, member) != nullptr;
    };
    if (address < geometry.data.address && std::ranges::all_of(group.members, is_movable)) {
      const size_t first_index = record.pages.size();
      for (const PageGroups::Member& member : group.members) {
        const std::shared_ptr<IndexPage> page = find_page(index, address, member);
        const uint16_t page_bytes = page->get_location().get_page_bytes();
        if (byte_count + page_bytes > to_byte_count(max_blocks - 1)) continue;
        byte_count += page_bytes;
        record.pages.push_back({member.object_id, member.begin, page->get_location().checksum, page_bytes});
        pages.add_page(page);
      }
      if (record.pages.size() - first_index == group.members.size()) {
        freed_block_count += group.block_count;
      } else {
        ++partly_moved_count;
      }
    }
    return ++examined_count < kMaxExaminedGroups && partly_moved_count < kMaxPartlyMovedGroups;
  });
  const uint32_t block_count = count_shared_blocks(record);
  const uint32_t min_freed_blocks = block_count + (PageGroups::is_sparse(byte_count, block_count) ? 1 : 0);
  if (freed_block_count < min_freed_blocks) return std::nullopt;
  return record;
}

uint32_t count_shared_blocks(const PageMoveRecord& record) {
  PageLocation location;
  for (const PageMoveRecord::Page& page : record.pages) location.byte_count += page.byte_count;
  return location.get_block_count();
}

bool build_shared_pages(FreeSpaceMap& free_space, PageMoveRecord& record, std::vector<DeviceWrite>& writes) {
  if (count_shared_blocks(record) > free_space.get_free_block_count()) return false;
  Encoder encoder;
  for (const PageMoveRecord::Page& page : record.pages) encoder.put_bytes(page.contents.value().get_bytes());
  const Buffer blocks = encode_page_blocks(encoder.get_bytes(), record.location);
  free_space.take_fewest_runs(record.location.get_block_count(), record.location.runs);
  append_writes(record.location.runs, blocks, writes);
  return true;
}

}  // namespace fedpool::store
