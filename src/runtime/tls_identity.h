#pragma once

#include <optional>
#include <string>

#include "base/buffer.h"

// OpenSSL's key callback cannot be suspended, so the server finds the client's identity ahead of it.

namespace fedpool {

// Returns the first identity in the body of a TLS 1.3 pre_shared_key extension (RFC 8446, section 4.2.11).
std::optional<std::string> parse_psk_extension_identity(ByteSpan extension);

// Returns the identity if `record` starts with a TLS 1.2 ClientKeyExchange message (RFC 4279, section 2).
std::optional<std::string> parse_key_exchange_identity(ByteSpan record);

}  // namespace fedpool
