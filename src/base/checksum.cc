#include "base/checksum.h"

#include <isa-l/crc.h>

#include "base/units.h"

namespace fedpool {
namespace {

// ISA-L 2.30 returns with the upper halves of the vector registers in use, which slows later SSE code on Intel
// processors.
void clear_upper_vector_state() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

uint32_t compute_crc32c(ByteSpan bytes) {
  // ISA-L does not modify the input, and omits the final inversion.
  const uint32_t checksum = ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~0U);
  clear_upper_vector_state();
  return checksum;
}

BlockChecksums compute_block_checksums(ByteSpan blocks) {
  BlockChecksums checksums(blocks.size() / kBlockBytes);
  for (size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] = compute_crc32c(blocks.subspan(index * kBlockBytes, kBlockBytes));
  }
  return checksums;
}

}  // namespace fedpool
