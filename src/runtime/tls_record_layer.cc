#include "runtime/tls_record_layer.h"

#if __has_include(<intel-ipsec-mb.h>)

#define LINUX                  // Aligns the keys of libipsec-mb.
#define NO_COMPAT_IMB_API_053  // Its deprecated macros conflict with OpenSSL.

#include <fmt/core.h>
#include <intel-ipsec-mb.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/units.h"

namespace fedpool {
namespace {

using Secret = std::array<uint8_t, SHA256_DIGEST_LENGTH>;
using Tag = std::array<uint8_t, EVP_GCM_TLS_TAG_LEN>;
using KeyUpdate = std::array<uint8_t, 5>;

struct RecordHeader {
  uint8_t type = SSL3_RT_APPLICATION_DATA;
  boost::endian::big_uint16_t version = TLS1_2_VERSION;
  boost::endian::big_uint16_t length;
};

constexpr size_t kMaxContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// The content is followed by one byte for its type.
constexpr size_t kRecordOverheadBytes = sizeof(RecordHeader) + 1 + sizeof(Tag);
constexpr size_t kMaxBatchBytes = 8 * kMaxContentBytes;
constexpr KeyUpdate kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr KeyUpdate kKeyUpdateRequest{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_REQUESTED};

// The best AES-128-GCM functions for this processor.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t start_message;
  aes_gcm_enc_dec_update_t encrypt_bytes;
  aes_gcm_enc_dec_update_t decrypt_bytes;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_finalize_t finish_decryption;
};

const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions functions = [] {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    FEDPOOL_CHECK(manager != nullptr, "cannot allocate the state of libipsec-mb");
    init_mb_mgr_auto(manager.get(), nullptr);
    if (imb_get_errno(manager.get()) != 0) return GcmFunctions{};
    return GcmFunctions{manager->gcm128_pre,        manager->gcm128_init,         manager->gcm128_enc_update,
                        manager->gcm128_dec_update, manager->gcm128_enc_finalize, manager->gcm128_dec_finalize};
  }();
  return functions;
}

// HKDF-Expand-Label with an empty context. The first `length` bytes of the result are its output.
Secret expand_label(ByteSpan secret, std::string_view label, uint8_t length) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input =
      std::string{0, static_cast<char>(length), static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  Secret output{};
  FEDPOOL_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), to_bytes(input).data(), input.size(),
                     output.data(), nullptr) != nullptr,
                "cannot derive a TLS key: label={}", label);
  return output;
}

// Protects the records of one direction, in order.
class RecordCipher {
 public:
  explicit RecordCipher(ByteSpan secret)
      : iv_(expand_label(secret, "iv", kIvBytes)), next_secret_(expand_label(secret, "traffic upd", sizeof(Secret))) {
    gcm_->expand_key(expand_label(secret, "key", IMB_KEY_128_BYTES).data(), &key_);
  }

  [[nodiscard]] uint64_t get_record_count() const { return record_count_; }
  void update_key() { *this = RecordCipher(next_secret_); }

  // Moves `content_bytes` of `content` into a record at `output`, and returns the end of that record.
  uint8_t* encrypt_record(uint8_t type, ByteQueue& content, size_t content_bytes, uint8_t* output) {
    const RecordHeader header{.length = static_cast<uint16_t>(content_bytes + 1 + sizeof(Tag))};
    start_record(header);
    output = std::ranges::copy(get_object_bytes(header), output).out;
    output = transform_bytes(gcm_->encrypt_bytes, content, content_bytes, output);
    gcm_->encrypt_bytes(&key_, &context_, output++, &type, 1);
    gcm_->finish_encryption(&key_, &context_, output, sizeof(Tag));
    return output + sizeof(Tag);
  }

  // Moves the record that followed `header` from `input` to `output`, without its tag. Returns whether it is authentic.
  bool decrypt_record(const RecordHeader& header, ByteQueue& input, uint8_t* output) {
    start_record(header);
    transform_bytes(gcm_->decrypt_bytes, input, header.length - sizeof(Tag), output);
    Tag expected_tag{};
    gcm_->finish_decryption(&key_, &context_, expected_tag.data(), sizeof(Tag));
    return CRYPTO_memcmp(input.take_value<Tag>().data(), expected_tag.data(), sizeof(Tag)) == 0;
  }

 private:
  static constexpr uint8_t kIvBytes = 12;

  void start_record(const RecordHeader& header) {
    Secret nonce = iv_;
    uint8_t* counter = nonce.data() + kIvBytes - sizeof(record_count_);
    boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ record_count_++);
    gcm_->start_message(&key_, &context_, nonce.data(), get_object_bytes(header).data(), sizeof(header));
  }

  uint8_t* transform_bytes(aes_gcm_enc_dec_update_t transform, ByteQueue& input, size_t byte_count, uint8_t* output) {
    const uint8_t* end = output + byte_count;
    for (auto buffer = input.get_buffers().begin(); output < end; ++buffer) {
      const size_t part_bytes = std::min<size_t>(buffer->size(), end - output);
      transform(&key_, &context_, output, buffer->data(), part_bytes);
      output += part_bytes;
    }
    input.drop_bytes(byte_count);
    return output;
  }

  gcm_key_data key_{};
  gcm_context_data context_{};
  const GcmFunctions* gcm_ = &get_gcm_functions();
  uint64_t record_count_ = 0;
  Secret iv_;
  Secret next_secret_;
};

class GcmRecordLayer final : public TlsRecordLayer {
 public:
  GcmRecordLayer(ByteSpan send_secret, ByteSpan receive_secret, uint64_t records_per_key)
      : sender_(send_secret), receiver_(receive_secret), records_per_key_(records_per_key) {}

  Buffer encrypt_records(ByteQueue& plaintext) override {
    size_t remaining_bytes = std::min(plaintext.size(), kMaxBatchBytes);
    const bool updates_key =
        std::exchange(is_update_requested_, false) || sender_.get_record_count() >= records_per_key_;
    Buffer records = Buffer::allocate(remaining_bytes +
                                      divide_rounding_up(remaining_bytes, kMaxContentBytes) * kRecordOverheadBytes +
                                      (updates_key ? sizeof(KeyUpdate) + kRecordOverheadBytes : 0));
    uint8_t* output = updates_key ? update_send_key(records.data()) : records.data();
    while (remaining_bytes > 0) {
      const size_t content_bytes = std::min(remaining_bytes, kMaxContentBytes);
      output = sender_.encrypt_record(SSL3_RT_APPLICATION_DATA, plaintext, content_bytes, output);
      remaining_bytes -= content_bytes;
    }
    return records;
  }

  Buffer decrypt_records(ByteQueue& ciphertext) override {
    Buffer plaintext = Buffer::allocate(ciphertext.size());
    size_t plaintext_bytes = 0;
    while (input_status_.ok() && ciphertext.size() >= sizeof(RecordHeader)) {
      const auto header = ciphertext.peek_value<RecordHeader>();
      input_status_ = validate_header(header);
      if (!input_status_.ok() || ciphertext.size() < sizeof(header) + header.length) break;
      ciphertext.drop_bytes(sizeof(header));
      const Result<size_t> data_bytes = process_record(header, ciphertext, plaintext.data() + plaintext_bytes);
      input_status_ = data_bytes.status();
      plaintext_bytes += data_bytes.value_or(0);
    }
    if (!input_status_.ok()) ciphertext.clear();
    // Each piece of a record that arrives slowly could keep a large allocation alive.
    if (ciphertext.get_buffers().size() > 2) ciphertext.push(ciphertext.take_bytes(ciphertext.size()));
    return plaintext.get_slice(0, plaintext_bytes);
  }

  [[nodiscard]] const Status& get_input_status() const override { return input_status_; }

 private:
  static Status validate_header(const RecordHeader& header) {
    if (header.type == SSL3_RT_APPLICATION_DATA && header.length > sizeof(Tag) &&
        sizeof(header) + header.length <= kMaxContentBytes + kRecordOverheadBytes) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        fmt::format("invalid header: type={} length={}", header.type, header.length.value()));
  }

  uint8_t* update_send_key(uint8_t* output) {
    ByteQueue message;
    message.push_copy(kKeyUpdate);
    output = sender_.encrypt_record(SSL3_RT_HANDSHAKE, message, message.size(), output);
    sender_.update_key();
    return output;
  }

  // Returns how many bytes of application data it has written to `output`.
  Result<size_t> process_record(const RecordHeader& header, ByteQueue& ciphertext, uint8_t* output) {
    if (!receiver_.decrypt_record(header, ciphertext, output)) return absl::DataLossError("wrong authentication tag");
    size_t content_bytes = header.length - sizeof(Tag) - 1;
    while (content_bytes > 0 && output[content_bytes] == 0) --content_bytes;  // Padding follows the type.
    const uint8_t type = output[content_bytes];
    if (type == SSL3_RT_APPLICATION_DATA) return content_bytes;
    const ByteSpan content(output, content_bytes);
    const bool is_update_request = std::ranges::equal(content, kKeyUpdateRequest);
    if (type != SSL3_RT_HANDSHAKE || !(is_update_request || std::ranges::equal(content, kKeyUpdate))) {
      return absl::InvalidArgumentError(fmt::format("unexpected content: type={} length={}", type, content_bytes));
    }
    is_update_requested_ |= is_update_request;
    receiver_.update_key();
    return 0;
  }

  RecordCipher sender_;
  RecordCipher receiver_;
  uint64_t records_per_key_;
  bool is_update_requested_ = false;
  Status input_status_;
};

}  // namespace

std::unique_ptr<TlsRecordLayer> TlsRecordLayer::create(ByteSpan send_secret, ByteSpan receive_secret,
                                                       uint64_t records_per_key) {
  if (get_gcm_functions().expand_key == nullptr) return nullptr;
  return std::make_unique<GcmRecordLayer>(send_secret, receive_secret, records_per_key);
}

}  // namespace fedpool

#else

std::unique_ptr<fedpool::TlsRecordLayer> fedpool::TlsRecordLayer::create(ByteSpan, ByteSpan, uint64_t) {
  return nullptr;
}

#endif
