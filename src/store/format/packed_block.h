#pragma once

#include <optional>

#include "store/format/superblock.h"

// A packed block holds one compressed data block and the journal records of its commit, which then has no tail. Only
// format versions 3 and 4 wrote them.

namespace fedpool::store {

// A part of the journal stream within one page.
struct JournalFragment {
  JournalKey key{};
  uint64_t position = 0;
  ByteSpan bytes;
};

// Returns nullopt unless `block` is an intact packed block. Tenant data can pass for one, but lacks the key. The result
// refers to `block`.
std::optional<JournalFragment> decode_fragment(ByteSpan block);
// If `block` holds data with `data_checksum`, returns its CRC-32C, and decompresses it in place if it is packed.
std::optional<uint32_t> verify_and_unpack_block(std::span<uint8_t> block, uint32_t data_checksum,
                                                const KeyedChecksum& keyed_checksum);

}  // namespace fedpool::store
