#pragma once

// The TLS identity of a pool's credential has the form POOL or POOL+LABEL. These functions do not validate the names.

#include <string>

namespace fedpool {

inline constexpr char kLabelSeparator = '+';

inline std::string make_identity(const std::string& pool_name, const std::string& label) {
  return pool_name + kLabelSeparator + label;
}

inline std::string get_identity_pool_name(const std::string& identity) {
  return identity.substr(0, identity.find(kLabelSeparator));
}

// Returns the whole `identity` if it has no label.
inline std::string get_identity_label(const std::string& identity) {
  const size_t separator_index = identity.find(kLabelSeparator);
  return separator_index == std::string::npos ? identity : identity.substr(separator_index + 1);
}

}  // namespace fedpool
