#include "runtime/tls_identity.h"

#include <openssl/ssl.h>

#include <boost/endian/conversion.hpp>

namespace fedpool {
namespace {

constexpr size_t kLengthBytes = 2;

std::optional<std::string> parse_length_prefixed_text(ByteSpan bytes, size_t offset) {
  if (bytes.size() < offset + kLengthBytes) return std::nullopt;
  const size_t length = boost::endian::load_big_u16(&bytes[offset]);
  const ByteSpan rest = bytes.subspan(offset + kLengthBytes);
  if (length > rest.size() || length > PSK_MAX_IDENTITY_LEN) return std::nullopt;
  return std::string(to_text(rest.first(length)));
}

}  // namespace

std::optional<std::string> parse_psk_extension_identity(ByteSpan extension) {
  return parse_length_prefixed_text(extension, kLengthBytes);
}

std::optional<std::string> parse_key_exchange_identity(ByteSpan record) {
  if (record.size() <= SSL3_RT_HEADER_LENGTH || record[0] != SSL3_RT_HANDSHAKE ||
      record[SSL3_RT_HEADER_LENGTH] != SSL3_MT_CLIENT_KEY_EXCHANGE) {
    return std::nullopt;
  }
  return parse_length_prefixed_text(record, SSL3_RT_HEADER_LENGTH + SSL3_HM_HEADER_LENGTH);
}

}  // namespace fedpool
