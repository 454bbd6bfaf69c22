#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"

namespace fedpool {

// AES-128-GCM with one key. Not thread-safe, but it may change threads.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagBytes = 16;

  // Uses libipsec-mb where it supports the processor: OpenSSL 3.0 lacks vector AES, and takes five times as long.
  static std::unique_ptr<AesGcm> create(const Key& key);
  static std::unique_ptr<AesGcm> create_with_openssl(const Key& key);

  virtual ~AesGcm() = default;

  // Encrypts `message` in place, except for its last kTagBytes, which receive the tag.
  virtual void encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<uint8_t> message) = 0;
  // Writes the plaintext of `message`, which ends with its tag, to `output`. Returns whether it is authentic.
  [[nodiscard]] virtual bool decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan message,
                                             uint8_t* output) = 0;
};

}  // namespace fedpool
