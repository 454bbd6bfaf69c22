#include "store/format/packed_block.h"

#include <lz4.h>

#include <cstring>

#include "base/check.h"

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

std::optional<Buffer> start_packed_block(ByteSpan data, uint32_t data_checksum, size_t fragment_bytes) {
  if (sizeof(PackedHeader) + fragment_bytes >= kMaxEndOffset) return std::nullopt;
  // Until the block is finished, its checksum field holds that of the data.
  PackedHeader header{.checksum = data_checksum, .fragment_bytes = static_cast<uint16_t>(fragment_bytes)};
  Buffer block = Buffer::allocate(kBlockBytes);
  header.compressed_bytes = LZ4_compress_default(
      reinterpret_cast<const char*>(data.data()), reinterpret_cast<char*>(block.data() + header.get_data_offset()),
      kBlockBytes, static_cast<int>(kMaxEndOffset - header.get_data_offset()));
  if (header.compressed_bytes == 0) return std::nullopt;
  std::ranges::copy(get_object_bytes(header), block.data());
  std::fill(block.begin() + header.get_end_offset(), block.end(), 0);
  return block;
}

void finish_packed_block(const JournalFragment& fragment, const KeyedChecksum& keyed_checksum, Buffer& block) {
  PackedHeader header = read_header(block);
  const uint32_t data_checksum = header.checksum;
  FEDPOOL_CHECK(fragment.bytes.size() == header.fragment_bytes, "fragment_bytes={} differs from reserved_bytes={}",
                fragment.bytes.size(), header.fragment_bytes);
  header.key = fragment.key;
  header.position = fragment.position;
  std::ranges::copy(fragment.bytes, std::ranges::copy(get_object_bytes(header), block.data()).out);
  const uint32_t checksum = KeyedChecksum(header.key).compute_checksum(get_checksummed_bytes(block));
  std::ranges::copy(get_object_bytes(checksum), block.data());
  while (keyed_checksum.verify_checksum(block, data_checksum)) ++block.data()[kMaxEndOffset];
}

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
