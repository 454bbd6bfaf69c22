#include "simulation/seeded/sector_codec.h"

#include <cstring>

#include "base/checksum.h"

namespace fedpool::simulation {

SectorCodec::SectorCodec(Random& random, bool must_align) {
  constexpr uint64_t kMeanSectorBytes = kBlockBytes / kSectorsPerBlock;
  const uint64_t shift_limit = random.draw_bool(0.5) || must_align ? 1 : kMeanSectorBytes - sizeof(uint64_t);
  for (size_t sector = 1; sector < kSectorsPerBlock; ++sector) {
    offsets_in_block_[sector] = sector * kMeanSectorBytes + random.draw_below(shift_limit);
  }
}

Buffer SectorCodec::encode_sectors(uint64_t first_sector, std::span<const uint64_t> values) const {
  Buffer data = Buffer::allocate(get_offset(first_sector + values.size()) - get_offset(first_sector));
  uint8_t* output = data.data();
  for (uint64_t sector = first_sector; const uint64_t value : values) {
    const uint64_t word = value == 0 ? 0 : value | (~sector << 32);
    const uint8_t* const begin = output;
    uint8_t* const end = data.data() + (get_offset(++sector) - get_offset(first_sector));
    for (; end - output >= 8; output += sizeof(word)) std::memcpy(output, &word, sizeof(word));
    output = std::copy_n(get_object_bytes(word).data(), end - output, output);
    uint8_t* const checksum = end - sizeof(uint32_t);
    if (value != 0 && checksum >= begin + sizeof(word)) {
      std::ranges::copy(get_object_bytes(compute_crc32c({begin, checksum})), checksum);
    }
  }
  return data;
}

bool SectorCodec::decode_sectors(uint64_t first_sector, ByteSpan data, std::span<uint64_t> values) const {
  const uint64_t offset = get_offset(first_sector);
  if (data.size() != get_offset(first_sector + values.size()) - offset) return false;
  for (uint64_t sector = first_sector; uint64_t& value : values)
    value = peek_value(&data[get_offset(sector++) - offset]);
  return std::memcmp(encode_sectors(first_sector, values).data(), data.data(), data.size()) == 0;
}

std::optional<uint64_t> SectorCodec::find_block_index(std::span<const uint8_t, 8> bytes) {
  constexpr uint32_t kMaxSector = 1 << 20;
  const uint32_t sector = ~peek_value(bytes.data() + sizeof(uint32_t));
  const uint32_t value = peek_value(bytes.data());
  if (sector > kMaxSector || sector % kSectorsPerBlock != 0 || value == 0 || value == UINT32_MAX) return std::nullopt;
  return sector / kSectorsPerBlock;
}

uint32_t SectorCodec::peek_value(const uint8_t* bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

}  // namespace fedpool::simulation
