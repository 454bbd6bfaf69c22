#include "store/format/journal_page.h"

#include <cstring>

#include "base/check.h"
#include "base/checksum.h"

namespace fedpool::store {
namespace {

uint32_t compute_header_checksum(const PageHeader& header) {
  return compute_crc32c(get_object_bytes(header).subspan(sizeof(header.header_checksum)));
}

}  // namespace

void PageHeader::add_area(BlockRun area) {
  FEDPOOL_CHECK(area_count < kMaxTailAreas, "area_count={} is at its limit", area_count);
  area_addresses[area_count] = area.address;
  area_addresses[kMaxTailAreas + area_count / 4] |= area.address >> 32 << area_count % 4 * 8;
  area_block_counts[area_count++] = area.block_count;
}

BlockRun PageHeader::get_area(size_t index) const {
  const uint8_t high_bits = area_count > kMaxTailAreas ? 0 : area_addresses[kMaxTailAreas + index / 4] >> index % 4 * 8;
  return {uint64_t{high_bits} << 32 | area_addresses[index], area_block_counts[index]};
}

void encode_page(PageHeader& header, ByteSpan payload, uint8_t* output) {
  header.payload_bytes = payload.size();
  header.payload_checksum = KeyedChecksum(header.key).compute_checksum(payload);
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(output, &header, sizeof(header));
  std::fill(std::copy(payload.begin(), payload.end(), output + sizeof(header)), output + kBlockBytes, 0);
}

std::optional<JournalPage> decode_page(const Buffer& block) {
  JournalPage page;
  std::memcpy(&page.header, block.data(), sizeof(page.header));
  if (page.header.header_checksum != compute_header_checksum(page.header) ||
      page.header.payload_bytes > kPagePayloadBytes || page.header.area_count > kAreaEntryCount) {
    return std::nullopt;
  }
  Buffer payload = block.get_slice(sizeof(page.header), page.header.payload_bytes);
  if (KeyedChecksum(page.header.key).verify_checksum(payload, page.header.payload_checksum)) {
    page.payload = std::move(payload);
  }
  return page;
}

}  // namespace fedpool::store
