#include "base/checksum.h"

#include <isa-l/crc.h>

#include "base/units.h"

namespace fedpool {

uint32_t compute_crc32c(ByteSpan bytes) {
  // ISA-L does not modify the input, and omits the final inversion.
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
}

BlockChecksums compute_block_checksums(ByteSpan blocks) {
  BlockChecksums checksums(blocks.size() / kBlockBytes);
  for (size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] = compute_crc32c(blocks.subspan(index * kBlockBytes, kBlockBytes));
  }
  return checksums;
}

}  // namespace fedpool
