#pragma once

#include <openssl/types.h>

#include <memory>
#include <string_view>

#include "base/buffer.h"

namespace fedpool::encryption {

// AES-256-XTS for the blocks of one volume. The data unit is a block, and its tweak is its index within the live range
// of its shard (8 bytes), followed by the shard index (8 bytes), both little-endian. A block of a snapshot keeps the
// tweak of its live block, so copies, links and repairs need no key. Not thread-safe.
class BlockCipher {
 public:
  // `secret` is from the KeyService. The key is HMAC-SHA-512(secret, "fedpool xts key " + key_id).
  BlockCipher(std::string_view key_id, std::string_view secret);

  // Nonzero. Identifies the key without revealing it: the first 8 bytes, with the lowest bit set, of
  // HMAC-SHA-512(secret, "fedpool key check " + key_id).
  [[nodiscard]] uint64_t get_key_check() const { return key_check_; }

  // Both take whole blocks, or an empty buffer, and leave their input unchanged.
  [[nodiscard]] Buffer encrypt_blocks(uint32_t shard_index, uint64_t first_block, const Buffer& plaintext) const;
  // A block of zeros is unwritten or trimmed, and stays zero.
  [[nodiscard]] Buffer decrypt_blocks(uint32_t shard_index, uint64_t first_block, const Buffer& ciphertext) const;

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

  static Context create_context(std::string_view key_id, std::string_view secret, bool encrypts);

  Context encryption_;
  Context decryption_;
  uint64_t key_check_ = 0;
};

}  // namespace fedpool::encryption
