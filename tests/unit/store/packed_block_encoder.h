#pragma once

#include <lz4.h>

#include "store/format/codec.h"
#include "store/format/packed_block.h"

namespace fedpool::store {

// Encodes a block as format versions 3 and 4 did. `data` must compress enough to leave room for `fragment`.
inline Buffer encode_packed_block(ByteSpan data, const JournalFragment& fragment) {
  std::string compressed(kBlockBytes, 0);
  compressed.resize(
      LZ4_compress_default(reinterpret_cast<const char*>(data.data()), compressed.data(), kBlockBytes, kBlockBytes));
  Encoder encoder;
  encoder.put_fixed(static_cast<uint16_t>(fragment.bytes.size()));
  encoder.put_fixed(static_cast<uint16_t>(compressed.size()));
  encoder.put_fixed(fragment.key);
  encoder.put_fixed(fragment.position);
  encoder.put_bytes(fragment.bytes);
  encoder.put_bytes(to_bytes(compressed));
  const uint32_t checksum = KeyedChecksum(fragment.key).compute_checksum(encoder.get_bytes());
  Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  std::ranges::copy(encoder.get_bytes(), std::ranges::copy(get_object_bytes(checksum), block.data()).out);
  return block;
}

}  // namespace fedpool::store
