#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>

#include "base/buffer.h"

namespace fedpool {

// TLS 1.2 has no padding for AEAD ciphers. It allows empty records (RFC 5246, section 6.2.1), but OpenSSL sends none.
//
// Returns an empty record to send instead of `record`, which the TLS 1.2 server `session` has encrypted from
// `plaintext` with `sequence_number`. Both have the same nonce, so `record` must not be sent too. Returns nullopt if
// `record` is not the result of these arguments.
std::optional<std::string> make_empty_record(const SSL& session, uint64_t sequence_number, ByteSpan plaintext,
                                             std::string_view record);

}  // namespace fedpool
