#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/buffer.h"

namespace fedpool {

// One CRC-32C per kBlockBytes of data.
using BlockChecksums = absl::InlinedVector<uint32_t, 4>;

uint32_t compute_crc32c(ByteSpan bytes);

// The size of `blocks` must be a multiple of kBlockBytes.
BlockChecksums compute_block_checksums(ByteSpan blocks);

}  // namespace fedpool
