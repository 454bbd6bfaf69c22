#pragma once

#include <array>
#include <optional>

#include "base/buffer.h"

namespace fedpool::store {

// Random, and never leaves the device.
using SecretKey = std::array<uint8_t, 16>;

// A CRC-32C cannot prove that a write has reached the device: all blocks that contain their own CRC-32C have the same
// one, and a tenant can give its data any other. The store therefore keeps the XOR of the CRC-32C and a keyed hash.
class KeyedChecksum {
 public:
  explicit KeyedChecksum(const SecretKey& key);

  // `crc32c` is that of `bytes`.
  [[nodiscard]] uint32_t compute_checksum(ByteSpan bytes, uint32_t crc32c) const;
  [[nodiscard]] uint32_t compute_checksum(ByteSpan bytes) const;
  // Returns the CRC-32C of `bytes` if they match `checksum`, which is a plain CRC-32C if version 0.4.0 or an earlier
  // one has stored it.
  [[nodiscard]] std::optional<uint32_t> verify_checksum(ByteSpan bytes, uint32_t checksum) const;

 private:
  // XXH3 has collisions that hold for most seeds, so the key determines its whole secret.
  std::array<uint8_t, 192> secret_;
};

}  // namespace fedpool::store
