#pragma once

#include <optional>

#include "store/format/geometry.h"
#include "store/format/superblock.h"

namespace fedpool::store {

// Versions 1 to 4 announced up to kAreaEntryCount areas.
inline constexpr size_t kAreaEntryCount = 64;
inline constexpr size_t kMaxTailAreas = 51;

// The journal is a byte stream of records, cut into pages of one block. A full page goes to the journal region. Each
// commit also writes the incomplete last page, the tail: to a tail slot, or inline behind its data in a tail area.
//
// The header lies within the first sector, so a torn write damages only the payload.
struct PageHeader {
  uint32_t header_checksum = 0;   // Of the remaining fields.
  uint32_t payload_checksum = 0;  // With `key`, because a torn tail ends with the former data of a tenant.
  JournalKey key{};
  uint64_t page_number = 0;
  // The commit that wrote the page, from 1 in each run.
  uint64_t commit_number = 0;
  // When the page was written, the commits up to this number were durable, with their data, and ended at this position.
  uint64_t durable_commit_number = 0;
  uint64_t durable_position = 0;
  uint32_t payload_bytes = 0;
  // In a tail slot: where the following commits may write their tails, until another commit writes a slot.
  uint32_t area_count = 0;
  // The low 32 bits. With at most kMaxTailAreas, the entries after these hold one byte of high bits for each.
  std::array<uint32_t, kAreaEntryCount> area_addresses{};
  std::array<uint8_t, kAreaEntryCount> area_block_counts{};

  void add_area(BlockRun area);
  [[nodiscard]] BlockRun get_area(size_t index) const;
};
static_assert(sizeof(PageHeader) <= 512);

// The position of a journal byte is page_number x kPagePayloadBytes + its offset in the payload.
inline constexpr uint64_t kPagePayloadBytes = kBlockBytes - sizeof(PageHeader);

struct JournalPage {
  PageHeader header;
  std::optional<Buffer> payload;  // nullopt if it is torn or corrupt.
};

// Fills one block at `output`. Sets the checksums and payload_bytes in `header`.
void encode_page(PageHeader& header, ByteSpan payload, uint8_t* output);
// Returns nullopt if `block` has no intact header.
std::optional<JournalPage> decode_page(const Buffer& block);

}  // namespace fedpool::store
