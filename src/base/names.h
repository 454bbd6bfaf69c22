#pragma once

#include <string_view>

#include "base/status.h"

namespace fedpool {

inline constexpr size_t kMaxNameLength = 63;

// Checks the name of a pool, volume, credential, server or rack: ASCII letters, digits, '.', '_' and '-', starting with
// a letter or a digit. Names are case-sensitive. Fails with kInvalidArgument.
Status validate_name(std::string_view name);

// Whether `text` is UTF-8 without control characters, which include U+0080 to U+009F, U+2028 and U+2029.
bool is_printable_text(std::string_view text);

// Replaces control characters and invalid UTF-8 by C escape sequences, so that the result is one printable line.
std::string escape_control_characters(std::string_view text);

// Returns a prefix of the untrusted `text` in single quotes, with control characters escaped, for use in a message.
std::string quote_text(std::string_view text);

}  // namespace fedpool
