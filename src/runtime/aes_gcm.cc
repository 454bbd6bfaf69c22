#include "runtime/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/check.h"

#ifdef FEDPOOL_HAS_IPSEC_MB
#define LINUX                  // Aligns gcm_key_data.
#define NO_COMPAT_IMB_API_053  // Its deprecated macros conflict with OpenSSL.
#include <intel-ipsec-mb.h>
#endif

namespace fedpool {
namespace {

class OpenSslGcm final : public AesGcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    FEDPOOL_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1,
                  "OpenSSL cannot initialize AES-128-GCM");
  }

  void encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<uint8_t> message) override {
    uint8_t* tag = message.last(kTagBytes).data();
    int size = 0;
    FEDPOOL_CHECK(transform_message(true, nonce, associated_data, message, message.data()) &&
                      EVP_CipherFinal_ex(context_.get(), tag, &size) == 1 &&
                      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1,
                  "OpenSSL cannot encrypt: message_bytes={}", message.size());
  }

  bool decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan message, uint8_t* output) override {
    auto* tag = const_cast<uint8_t*>(message.last(kTagBytes).data());
    int size = 0;
    return transform_message(false, nonce, associated_data, message, output) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
           EVP_CipherFinal_ex(context_.get(), output, &size) == 1;
  }

 private:
  bool transform_message(bool encrypts, const Nonce& nonce, ByteSpan associated_data, ByteSpan message,
                         uint8_t* output) {
    int size = 0;
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypts ? 1 : 0) == 1 &&
           EVP_CipherUpdate(context_.get(), nullptr, &size, associated_data.data(),
                            static_cast<int>(associated_data.size())) == 1 &&
           EVP_CipherUpdate(context_.get(), output, &size, message.data(),
                            static_cast<int>(message.size() - kTagBytes)) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

#ifdef FEDPOOL_HAS_IPSEC_MB

// The fastest implementation for this processor. All null if there is none.
struct GcmFunctions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions functions = [] {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    if (manager) init_mb_mgr_auto(manager.get(), nullptr);
    if (!manager || imb_get_errno(manager.get()) != 0) return GcmFunctions{};
    return GcmFunctions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
  }();
  return functions;
}

class IpsecMbGcm final : public AesGcm {
 public:
  explicit IpsecMbGcm(const Key& key) { functions_.expand_key(key.data(), &key_); }
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt_message(const Nonce& nonce, ByteSpan associated_data, std::span<uint8_t> message) override {
    gcm_context_data context;
    const size_t size = message.size() - kTagBytes;
    functions_.encrypt(&key_, &context, message.data(), message.data(), size, nonce.data(), associated_data.data(),
                       associated_data.size(), &message[size], kTagBytes);
  }

  bool decrypt_message(const Nonce& nonce, ByteSpan associated_data, ByteSpan message, uint8_t* output) override {
    gcm_context_data context;
    std::array<uint8_t, kTagBytes> expected_tag{};
    const size_t size = message.size() - kTagBytes;
    functions_.decrypt(&key_, &context, output, message.data(), size, nonce.data(), associated_data.data(),
                       associated_data.size(), expected_tag.data(), kTagBytes);
    return CRYPTO_memcmp(expected_tag.data(), &message[size], kTagBytes) == 0;
  }

 private:
  const GcmFunctions& functions_ = get_gcm_functions();
  gcm_key_data key_{};
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const Key& key) {
#ifdef FEDPOOL_HAS_IPSEC_MB
  if (get_gcm_functions().expand_key != nullptr) return std::make_unique<IpsecMbGcm>(key);
#endif
  return create_with_openssl(key);
}

std::unique_ptr<AesGcm> AesGcm::create_with_openssl(const Key& key) { return std::make_unique<OpenSslGcm>(key); }

}  // namespace fedpool
