#include "encryption/block_cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>
#include <cstring>
#include <string>

#include "base/check.h"
#include "base/units.h"

namespace fedpool::encryption {
namespace {

using Digest = std::array<uint8_t, 64>;

constexpr std::array<uint8_t, kBlockBytes> kZeroBlock{};

Digest derive_bytes(std::string_view secret, std::string purpose, std::string_view key_id) {
  purpose += key_id;
  Digest digest{};
  const bool is_computed = HMAC(EVP_sha512(), secret.data(), static_cast<int>(secret.size()), to_bytes(purpose).data(),
                                purpose.size(), digest.data(), nullptr) != nullptr;
  FEDPOOL_CHECK(is_computed, "OpenSSL lacks HMAC-SHA-512");
  return digest;
}

Buffer transform_blocks(EVP_CIPHER_CTX& context, uint32_t shard_index, uint64_t first_block, const Buffer& input,
                        bool keeps_zero_blocks) {
  FEDPOOL_CHECK(input.size() % kBlockBytes == 0, "size={} is no multiple of a block", input.size());
  if (input.empty()) return {};
  Buffer output = Buffer::allocate(input.size());
  for (size_t offset = 0; offset < input.size(); offset += kBlockBytes) {
    if (keeps_zero_blocks && std::memcmp(input.data() + offset, kZeroBlock.data(), kBlockBytes) == 0) {
      std::memset(output.data() + offset, 0, kBlockBytes);
      continue;
    }
    const std::array<uint64_t, 2> tweak{first_block + offset / kBlockBytes, shard_index};
    int length = 0;
    const bool is_transformed =
        EVP_CipherInit_ex2(&context, nullptr, nullptr, get_object_bytes(tweak).data(), -1, nullptr) == 1 &&
        EVP_CipherUpdate(&context, output.data() + offset, &length, input.data() + offset, kBlockBytes) == 1;
    FEDPOOL_CHECK(is_transformed && length == kBlockBytes, "AES-256-XTS has failed with length={}", length);
  }
  return output;
}

}  // namespace

BlockCipher::BlockCipher(std::string_view key_id, std::string_view secret)
    : encryption_(create_context(key_id, secret, /*encrypts=*/true)),
      decryption_(create_context(key_id, secret, /*encrypts=*/false)) {
  std::memcpy(&key_check_, derive_bytes(secret, "fedpool key check ", key_id).data(), sizeof(key_check_));
  key_check_ |= 1;
}

BlockCipher::Context BlockCipher::create_context(std::string_view key_id, std::string_view secret, bool encrypts) {
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  Digest key = derive_bytes(secret, "fedpool xts key ", key_id);
  const bool is_initialized = context && EVP_CipherInit_ex2(context.get(), EVP_aes_256_xts(), key.data(), nullptr,
                                                            encrypts ? 1 : 0, nullptr) == 1;
  OPENSSL_cleanse(key.data(), key.size());
  FEDPOOL_CHECK(is_initialized, "OpenSSL lacks AES-256-XTS");
  return context;
}

Buffer BlockCipher::encrypt_blocks(uint32_t shard_index, uint64_t first_block, const Buffer& plaintext) const {
  return transform_blocks(*encryption_, shard_index, first_block, plaintext, /*keeps_zero_blocks=*/false);
}

Buffer BlockCipher::decrypt_blocks(uint32_t shard_index, uint64_t first_block, const Buffer& ciphertext) const {
  return transform_blocks(*decryption_, shard_index, first_block, ciphertext, /*keeps_zero_blocks=*/true);
}

}  // namespace fedpool::encryption
