#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/buffer.h"
#include "base/random.h"
#include "simulation/history/linearizability.h"

namespace fedpool::simulation {

// Converts between the values of a history and volume contents. Each block is cut into kSectorsPerBlock sectors, in
// some runs of unequal lengths, so that requests have any alignment. A sector ends with its own CRC-32C, so
// that most blocks, and their torn mixes, have the same one.
class SectorCodec {
 public:
  explicit SectorCodec(Random& random, bool must_align = false);

  [[nodiscard]] uint64_t get_offset(uint64_t sector) const {
    return sector / kSectorsPerBlock * kBlockBytes + offsets_in_block_[sector % kSectorsPerBlock];
  }

  [[nodiscard]] bool has_aligned_sectors() const {
    return std::ranges::all_of(offsets_in_block_,
                               [](uint64_t offset) { return offset % (kBlockBytes / kSectorsPerBlock) == 0; });
  }

  [[nodiscard]] Buffer encode_sectors(uint64_t first_sector, std::span<const uint64_t> values) const;
  // Returns false if a sector of `data` is not the encoding of any value for its position.
  [[nodiscard]] bool decode_sectors(uint64_t first_sector, ByteSpan data, std::span<uint64_t> values) const;
  // Returns the value of the sector that starts at `bytes`, without verifying the rest of it.
  static uint32_t peek_value(const uint8_t* bytes);
  // Returns the index of the block that starts with `bytes`, if that is a block of a volume with a nonzero first
  // sector.
  static std::optional<uint64_t> find_block_index(std::span<const uint8_t, 8> bytes);

 private:
  std::array<uint64_t, kSectorsPerBlock> offsets_in_block_{};
};

}  // namespace fedpool::simulation
