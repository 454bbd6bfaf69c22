#include "store/journal/tail_scan.h"

#include <fmt/core.h>

#include "base/test_hooks.h"
#include "store/format/journal_page.h"
#include "store/format/packed_block.h"

namespace fedpool::store {
namespace {

constexpr uint64_t kLogScanBlocks = 256;

// A torn write leaves each header either intact or never written.
bool is_slot_destroyed(const Buffer& slot) {
  for (uint32_t copy = 0; copy < kTailSlotBlocks; ++copy) {
    const Buffer block = slice_blocks(slot, copy, 1);
    if (is_all_zeros(ByteSpan(block).first(sizeof(PageHeader))) || decode_page(block)) return false;
  }
  return true;
}

void add_tails(const Buffer& blocks, JournalKey key, JournalTails& tails, std::vector<PageHeader>* headers) {
  for (size_t index = 0; index < blocks.size() / kBlockBytes; ++index) {
    const std::optional<JournalPage> page = decode_page(slice_blocks(blocks, index, 1));
    if (!page || page->header.key != key) continue;
    if (headers != nullptr) headers->push_back(page->header);
    tails.durable_position = std::max(tails.durable_position, page->header.durable_position);
    if (!page->payload) continue;
    Buffer& longest = tails.payload_by_page_number[page->header.page_number];
    if (page->payload->size() > longest.size()) longest = Buffer::copy_from(*page->payload);
  }
}

// Extends each tail by the fragments that follow it without a gap.
void add_fragments(std::span<const Buffer> areas, JournalKey key, JournalTails& tails) {
  std::map<uint64_t, ByteSpan> bytes_by_position;
  for (const ByteSpan area : areas) {
    for (size_t offset = 0; offset < area.size(); offset += kBlockBytes) {
      const std::optional<JournalFragment> fragment = decode_fragment(area.subspan(offset, kBlockBytes));
      if (fragment && fragment->key == key) bytes_by_position[fragment->position] = fragment->bytes;
    }
  }
  for (const auto& [position, bytes] : bytes_by_position) {
    const auto tail = tails.payload_by_page_number.find(position / kPagePayloadBytes);
    if (tail == tails.payload_by_page_number.end()) continue;
    Buffer& payload = tail->second;
    if (payload.size() != position % kPagePayloadBytes || payload.size() + bytes.size() >= kPagePayloadBytes) continue;
    FEDPOOL_COVER("store.fragment_recovered");
    Buffer extended = Buffer::allocate(payload.size() + bytes.size());
    std::ranges::copy(bytes, std::ranges::copy(payload, extended.data()).out);
    payload = std::move(extended);
  }
}

// The last completed commit used the areas of the last completed slot write. That is the latest one which another
// slot proves durable, or any later one.
std::vector<BlockRun> list_announced_areas(std::vector<PageHeader> headers, BlockRun data_region) {
  std::ranges::sort(headers, std::greater(), &PageHeader::commit_number);
  std::vector<BlockRun> areas;
  for (const PageHeader& header : headers) {
    for (size_t index = 0; index < header.area_count; ++index) {
      const BlockRun area = header.get_area(index);
      if (area.block_count > 0 && data_region.contains(area)) areas.push_back(area);
    }
    if (header.commit_number <= headers.front().durable_commit_number) break;
  }
  return areas;
}

}  // namespace

Task<Result<JournalTails>> scan_tails(Scheduler& scheduler, Device& device, const Geometry& geometry, JournalKey key) {
  const Result<Buffer> slots = co_await read_run(device, kTailSlots);
  FEDPOOL_CO_RETURN_IF_ERROR(slots.status());
  JournalTails tails;
  std::vector<PageHeader> headers;
  for (uint32_t index = 0; index < kTailSlotCount; ++index) {
    const Buffer slot = slice_blocks(*slots, index * kTailSlotBlocks, kTailSlotBlocks);
    if (is_slot_destroyed(slot)) {
      co_return absl::DataLossError(fmt::format("both copies in journal tail slot_index={} are corrupt", index));
    }
    add_tails(slot, key, tails, &headers);
  }
  const std::vector<BlockRun> areas = list_announced_areas(std::move(headers), geometry.data);
  const Result<std::vector<Buffer>> contents = co_await read_runs(scheduler, device, areas);
  FEDPOOL_CO_RETURN_IF_ERROR(contents.status());
  for (const Buffer& area : *contents) add_tails(area, key, tails, nullptr);
  add_fragments(*contents, key, tails);

  for (BlockRun remainder = geometry.log; remainder.block_count > 0;) {
    const Result<Buffer> blocks = co_await read_run(device, remainder.remove_prefix(kLogScanBlocks));
    FEDPOOL_CO_RETURN_IF_ERROR(blocks.status());
    if (!FEDPOOL_PLANTED_BUG("store.logged_skip_scan")) add_tails(*blocks, key, tails, nullptr);
  }
  co_return tails;
}

}  // namespace fedpool::store
