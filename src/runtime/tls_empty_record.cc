#include "runtime/tls_empty_record.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <memory>
#include <vector>

namespace fedpool {
namespace {

constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;
constexpr size_t kSequenceBytes = 8;
constexpr size_t kLengthOffset = 3;  // In a record's header, after the type and the version.

// Fills `key_block` with the client's key, the server's key, the client's IV and the server's IV (RFC 5246,
// section 6.3).
bool derive_key_block(const SSL& session, std::span<uint8_t> key_block) {
  std::array<uint8_t, SSL3_RANDOM_SIZE> server_random{};
  std::array<uint8_t, SSL3_RANDOM_SIZE> client_random{};
  SSL_get_server_random(&session, server_random.data(), server_random.size());
  SSL_get_client_random(&session, client_random.data(), client_random.size());
  std::array<uint8_t, SSL3_MASTER_SECRET_SIZE> secret{};
  const absl::Cleanup erase_secret = [&] { OPENSSL_cleanse(secret.data(), secret.size()); };
  SSL_SESSION_get_master_key(SSL_get_session(&session), secret.data(), secret.size());
  const std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr), EVP_PKEY_CTX_free);
  const auto add_seed = [&](ByteSpan seed) {
    return EVP_PKEY_CTX_add1_tls1_prf_seed(context.get(), seed.data(), static_cast<int>(seed.size())) == 1;
  };
  size_t size = key_block.size();
  return context && EVP_PKEY_derive_init(context.get()) == 1 &&
         EVP_PKEY_CTX_set_tls1_prf_md(context.get(), EVP_sha256()) == 1 &&
         EVP_PKEY_CTX_set1_tls1_prf_secret(context.get(), secret.data(), secret.size()) == 1 &&
         add_seed(to_bytes(std::string_view("key expansion"))) && add_seed(server_random) && add_seed(client_random) &&
         EVP_PKEY_derive(context.get(), key_block.data(), &size) == 1;
}

// Encrypts `plaintext` with the type, the version and the explicit nonce of `model_record`.
std::optional<std::string> encrypt_record(const SSL& session, uint64_t sequence_number, ByteSpan plaintext,
                                          std::string_view model_record) {
  const EVP_CIPHER* cipher = EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(&session)));
  if (cipher == nullptr) return std::nullopt;
  const bool is_gcm = EVP_CIPHER_get_mode(cipher) == EVP_CIPH_GCM_MODE;
  const size_t explicit_nonce_bytes = is_gcm ? kSequenceBytes : 0;
  const size_t prefix_bytes = SSL3_RT_HEADER_LENGTH + explicit_nonce_bytes;
  const size_t key_bytes = EVP_CIPHER_get_key_length(cipher);
  const size_t iv_bytes = kNonceBytes - explicit_nonce_bytes;
  std::vector<uint8_t> key_block(2 * (key_bytes + iv_bytes));
  const absl::Cleanup erase_keys = [&] { OPENSSL_cleanse(key_block.data(), key_block.size()); };
  if (model_record.size() < prefix_bytes || !derive_key_block(session, key_block)) return std::nullopt;

  std::vector<uint8_t> record(prefix_bytes + plaintext.size() + kTagBytes);
  std::copy_n(model_record.begin(), prefix_bytes, record.begin());
  boost::endian::store_big_u16(&record[kLengthOffset], record.size() - SSL3_RT_HEADER_LENGTH);
  std::array<uint8_t, kSequenceBytes + SSL3_RT_HEADER_LENGTH> additional_data{};
  boost::endian::store_big_u64(additional_data.data(), sequence_number);
  std::copy_n(record.begin(), kLengthOffset, &additional_data[kSequenceBytes]);
  boost::endian::store_big_u16(&additional_data[kSequenceBytes + kLengthOffset], plaintext.size());

  // GCM appends the explicit nonce to the IV (RFC 5288). ChaCha20 XORs the sequence number into it (RFC 7905).
  std::array<uint8_t, kNonceBytes> nonce{};
  std::ranges::copy(std::span(key_block).last(iv_bytes), nonce.begin());
  const std::span<uint8_t> counter = std::span(nonce).last(kSequenceBytes);
  std::transform(counter.begin(), counter.end(), is_gcm ? &record[SSL3_RT_HEADER_LENGTH] : additional_data.data(),
                 counter.begin(), std::bit_xor<>());

  const std::shared_ptr<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  uint8_t* tag = &record[record.size() - kTagBytes];
  int size = 0;
  const bool is_encrypted =
      context && EVP_EncryptInit_ex(context.get(), cipher, nullptr, &key_block[key_bytes], nonce.data()) == 1 &&
      EVP_EncryptUpdate(context.get(), nullptr, &size, additional_data.data(), additional_data.size()) == 1 &&
      (plaintext.empty() || EVP_EncryptUpdate(context.get(), &record[prefix_bytes], &size, plaintext.data(),
                                              static_cast<int>(plaintext.size())) == 1) &&
      EVP_EncryptFinal_ex(context.get(), tag, &size) == 1 &&
      EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
  if (!is_encrypted) return std::nullopt;
  return std::string(to_text(record));
}

}  // namespace

std::optional<std::string> make_empty_record(const SSL& session, uint64_t sequence_number, ByteSpan plaintext,
                                             std::string_view record) {
  if (encrypt_record(session, sequence_number, plaintext, record) != record) return std::nullopt;
  return encrypt_record(session, sequence_number, {}, record);
}

}  // namespace fedpool
