#include "store/format/packed_block.h"

#include <lz4.h>

#include <cstring>

namespace fedpool::store {
namespace {

// The fragment, the data in the LZ4 block format, and zeros follow.
struct PackedHeader {
  uint32_t checksum = 0;  // With `key`, of the remaining fields, the fragment and the compressed data.
  uint16_t fragment_bytes = 0;
  uint16_t compressed_bytes = 0;
  JournalKey key{};
  uint64_t position = 0;

  [[nodiscard]] size_t get_data_offset() const { return sizeof(PackedHeader) + fragment_bytes; }
  [[nodiscard]] size_t get_end_offset() const { return get_data_offset() + compressed_bytes; }
};

// The last byte is reserved for changing the checksum of the block.
constexpr size_t kMaxEndOffset = kBlockBytes - 1;

PackedHeader read_header(ByteSpan block) {
  PackedHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  return header;
}

ByteSpan get_checksummed_bytes(ByteSpan block) {
  return block.first(read_header(block).get_end_offset()).subspan(sizeof(PackedHeader::checksum));
}

std::optional<PackedHeader> decode_header(ByteSpan block) {
  const PackedHeader header = read_header(block);
  if (header.get_end_offset() > kMaxEndOffset ||
      !KeyedChecksum(header.key).verify_checksum(get_checksummed_bytes(block), header.checksum)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace

std::optional<JournalFragment> decode_fragment(ByteSpan block) {
  const std::optional<PackedHeader> header = decode_header(block);
  if (!header) return std::nullopt;
  return JournalFragment{header->key, header->position, block.subspan(sizeof(PackedHeader), header->fragment_bytes)};
}

std::optional<uint32_t> verify_and_unpack_block(std::span<uint8_t> block, uint32_t data_checksum,
                                                const KeyedChecksum& keyed_checksum) {
  if (const std::optional<uint32_t> crc32c = keyed_checksum.verify_checksum(block, data_checksum)) return crc32c;
  const std::optional<PackedHeader> header = decode_header(block);
  if (!header) return std::nullopt;
  std::array<uint8_t, kBlockBytes> data;
  const int byte_count =
      LZ4_decompress_safe(to_text(block).data() + header->get_data_offset(), reinterpret_cast<char*>(data.data()),
                          header->compressed_bytes, kBlockBytes);
  if (byte_count != kBlockBytes) return std::nullopt;
  const std::optional<uint32_t> crc32c = keyed_checksum.verify_checksum(data, data_checksum);
  if (crc32c) std::ranges::copy(data, block.begin());
  return crc32c;
}

}  // namespace fedpool::store
