#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace fedpool::simulation {

// Returns 4 KiB of random bytes. A DiskImage stores them only once, so a benchmark can fill large disks with data that
// no store can compress.
ByteSpan get_incompressible_block();

// The sparse contents of a disk, initially zeros. Copies share their blocks until these are overwritten.
class DiskImage {
 public:
  // Both accept any alignment.
  void read_bytes(uint64_t offset, std::span<uint8_t> output) const;
  void write_bytes(uint64_t offset, ByteSpan data);

  // Returns the sorted indices of the blocks that are not all zeros.
  [[nodiscard]] std::vector<uint64_t> list_nonzero_blocks() const;

 private:
  using Block = std::array<uint8_t, kBlockBytes>;

  absl::btree_map<uint64_t, std::shared_ptr<Block>> blocks_;
};

}  // namespace fedpool::simulation
