#pragma once

#include <string_view>

#include "base/status.h"

namespace fedpool {

inline constexpr size_t kMaxNameLength = 63;

// Checks the name of a pool, volume, credential, server or rack: ASCII letters, digits, '.', '_' and '-', starting with
// a letter or a digit. Names are case-sensitive. Fails with kInvalidArgument.
Status validate_name(std::string_view name);

// Returns a prefix of the untrusted `text` in single quotes, with control characters escaped, for use in a message.
std::string quote_text(std::string_view text);

}  // namespace fedpool
