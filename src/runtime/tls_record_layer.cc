#include "runtime/tls_record_layer.h"

#include <fmt/core.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/units.h"

namespace fedpool {
namespace {

struct RecordHeader {
  uint8_t type;
  boost::endian::big_uint16_t legacy_version;
  boost::endian::big_uint16_t length;
};

using KeyUpdate = std::array<uint8_t, 5>;

// The content is followed by one byte for its type.
constexpr size_t kOverheadBytes = sizeof(RecordHeader) + 1 + AesGcm::kTagBytes;
constexpr size_t kMaxRecordBytes = TlsRecordLayer::kMaxContentBytes + kOverheadBytes;
constexpr size_t kMaxBatchBytes = 8 * TlsRecordLayer::kMaxContentBytes;
// Each takes 27 bytes and about 5 us, so a peer could otherwise stall the event loop.
constexpr size_t kMaxKeyUpdatesPerCall = 32;
constexpr KeyUpdate kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr KeyUpdate kKeyUpdateRequest{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_REQUESTED};

// HKDF-Expand-Label with an empty context. No output exceeds one hash, so that is a single HMAC (RFC 5869).
template <typename Output>
Output expand_label(const TlsSecret& secret, std::string_view label) {
  static_assert(sizeof(Output) <= sizeof(TlsSecret));
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input =
      std::string{0, sizeof(Output), static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  TlsSecret hash{};
  FEDPOOL_CHECK(HMAC(EVP_sha256(), secret.data(), sizeof(secret), to_bytes(input).data(), input.size(), hash.data(),
                     nullptr) != nullptr,
                "cannot derive a TLS key: label={}", label);
  Output output{};
  std::copy_n(hash.begin(), output.size(), output.begin());
  return output;
}

std::span<uint8_t> get_tail(Buffer& buffer, size_t size) { return std::span(buffer.data(), buffer.size()).last(size); }

}  // namespace

TlsRecordLayer::TrafficKey::TrafficKey(const TlsSecret& secret)
    : cipher(AesGcm::create(expand_label<AesGcm::Key>(secret, "key"))),
      initialization_vector(expand_label<AesGcm::Nonce>(secret, "iv")),
      next_secret(expand_label<TlsSecret>(secret, "traffic upd")) {}

AesGcm::Nonce TlsRecordLayer::TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector;
  uint8_t* counter = &nonce[nonce.size() - sizeof(record_count)];
  boost::endian::store_big_u64(counter, boost::endian::load_big_u64(counter) ^ record_count++);
  return nonce;
}

Buffer TlsRecordLayer::encrypt_records(ByteQueue& plaintext) {
  const size_t content_bytes = std::min(plaintext.size(), kMaxBatchBytes);
  const size_t record_bytes = content_bytes + divide_rounding_up(content_bytes, kMaxContentBytes) * kOverheadBytes;
  Buffer records = allocate_records(record_bytes);
  for (std::span<uint8_t> rest = get_tail(records, record_bytes); !rest.empty();) {
    const std::span<uint8_t> record = rest.first(std::min(rest.size(), kMaxRecordBytes));
    const std::span<uint8_t> content = record.subspan(sizeof(RecordHeader), record.size() - kOverheadBytes);
    plaintext.peek_bytes(content);
    plaintext.drop_bytes(content.size());
    seal_record(record, SSL3_RT_APPLICATION_DATA);
    rest = rest.subspan(record.size());
  }
  return records;
}

Buffer TlsRecordLayer::encrypt_byte(uint8_t byte, size_t padding_bytes) {
  Buffer records = allocate_records(1 + padding_bytes + kOverheadBytes);
  const std::span<uint8_t> record = get_tail(records, 1 + padding_bytes + kOverheadBytes);
  record[sizeof(RecordHeader)] = byte;
  seal_record(record, SSL3_RT_APPLICATION_DATA, padding_bytes);
  return records;
}

Buffer TlsRecordLayer::encrypt_alert() {
  Buffer record = Buffer::allocate(2 + kOverheadBytes);
  record.data()[sizeof(RecordHeader)] = has_invalid_input() ? SSL3_AL_FATAL : SSL3_AL_WARNING;
  record.data()[sizeof(RecordHeader) + 1] = alert_description_;
  seal_record(get_tail(record, record.size()), SSL3_RT_ALERT);
  return record;
}

Buffer TlsRecordLayer::allocate_records(size_t record_bytes) {
  if (!std::exchange(is_update_requested_, false) && sender_.record_count < records_per_key_)
    return Buffer::allocate(record_bytes);
  constexpr size_t kUpdateBytes = sizeof(KeyUpdate) + kOverheadBytes;
  Buffer records = Buffer::allocate(kUpdateBytes + record_bytes);
  std::ranges::copy(kKeyUpdate, records.data() + sizeof(RecordHeader));
  seal_record({records.data(), kUpdateBytes}, SSL3_RT_HANDSHAKE);
  sender_ = TrafficKey(sender_.next_secret);
  return records;
}

void TlsRecordLayer::seal_record(std::span<uint8_t> record, uint8_t content_type, size_t padding_bytes) {
  const std::span<uint8_t> message = record.subspan(sizeof(RecordHeader));
  const RecordHeader header{SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION, static_cast<uint16_t>(message.size())};
  std::ranges::copy(get_object_bytes(header), record.begin());
  const std::span<uint8_t> trailer = message.last(1 + padding_bytes + AesGcm::kTagBytes);
  trailer[0] = content_type;
  std::fill_n(&trailer[1], padding_bytes, 0);
  sender_.cipher->encrypt_message(sender_.take_nonce(), get_object_bytes(header), message);
}

Buffer TlsRecordLayer::decrypt_records(ByteQueue& ciphertext) {
  Buffer plaintext;
  size_t plaintext_bytes = 0;
  key_update_count_ = 0;
  while (!end_status_ && ciphertext.size() >= sizeof(RecordHeader)) {
    const auto header = ciphertext.peek_value<RecordHeader>();
    const size_t record_bytes = sizeof(header) + header.length;
    if (header.type != SSL3_RT_APPLICATION_DATA) {
      reject_input(SSL_AD_UNEXPECTED_MESSAGE, fmt::format("record_type={}", header.type));
    } else if (record_bytes < kOverheadBytes || header.length > SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH) {
      reject_input(record_bytes < kOverheadBytes ? SSL_AD_BAD_RECORD_MAC : SSL_AD_RECORD_OVERFLOW,
                   fmt::format("record_bytes={}", record_bytes));
    } else if (ciphertext.size() >= record_bytes) {
      if (plaintext.empty()) plaintext = Buffer::allocate(ciphertext.size());
      plaintext_bytes += open_record(ciphertext.take_bytes(record_bytes), plaintext.data() + plaintext_bytes);
    } else {
      // Each piece of a record that arrives slowly could keep a large allocation alive.
      if (ciphertext.get_buffers().size() > 2) ciphertext.push(ciphertext.take_bytes(ciphertext.size()));
      break;
    }
  }
  if (end_status_) ciphertext.clear();
  return plaintext.get_slice(0, plaintext_bytes);
}

size_t TlsRecordLayer::open_record(ByteSpan record, uint8_t* output) {
  if (!receiver_.cipher->decrypt_message(receiver_.take_nonce(), record.first(sizeof(RecordHeader)),
                                         record.subspan(sizeof(RecordHeader)), output)) {
    reject_input(SSL_AD_BAD_RECORD_MAC, "wrong authentication tag");
    return 0;
  }
  size_t content_bytes = record.size() - kOverheadBytes;
  while (content_bytes > 0 && output[content_bytes] == 0) --content_bytes;  // Padding follows the type.
  const uint8_t type = output[content_bytes];
  if (content_bytes > kMaxContentBytes) {
    reject_input(SSL_AD_RECORD_OVERFLOW, fmt::format("content_bytes={}", content_bytes));
  } else if (type == SSL3_RT_APPLICATION_DATA && handshake_bytes_.empty()) {
    return content_bytes;
  } else if (type == SSL3_RT_HANDSHAKE && content_bytes > 0) {
    receive_handshake_bytes({output, content_bytes});
  } else if (type == SSL3_RT_ALERT && content_bytes == 2 && handshake_bytes_.empty()) {
    receive_alert({output, content_bytes});
  } else {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, fmt::format("content_type={} content_bytes={}", type, content_bytes));
  }
  return 0;
}

// A key update must end its record.
void TlsRecordLayer::receive_handshake_bytes(ByteSpan content) {
  handshake_bytes_ += to_text(content);
  if (!to_text(kKeyUpdate).starts_with(handshake_bytes_) && handshake_bytes_ != to_text(kKeyUpdateRequest))
    return reject_input(SSL_AD_UNEXPECTED_MESSAGE, "a handshake message is no key update");
  if (handshake_bytes_.size() < sizeof(KeyUpdate)) return;
  if (++key_update_count_ > kMaxKeyUpdatesPerCall)
    return reject_input(SSL_AD_UNEXPECTED_MESSAGE, "too many key updates");
  is_update_requested_ |= std::exchange(handshake_bytes_, {}) == to_text(kKeyUpdateRequest);
  receiver_ = TrafficKey(receiver_.next_secret);
}

void TlsRecordLayer::receive_alert(ByteSpan content) {
  const uint8_t description = content[1];
  if (description == SSL_AD_USER_CANCELLED) return;  // A close_notify follows.
  end_status_ = description == SSL_AD_CLOSE_NOTIFY
                    ? absl::OkStatus()
                    : absl::UnavailableError(
                          fmt::format("the peer sent the TLS alert '{}'", SSL_alert_desc_string_long(description)));
}

void TlsRecordLayer::reject_input(uint8_t alert_description, std::string_view reason) {
  alert_description_ = alert_description;
  end_status_ = absl::UnavailableError(fmt::format("cannot decrypt a TLS record: {}", reason));
}

}  // namespace fedpool
