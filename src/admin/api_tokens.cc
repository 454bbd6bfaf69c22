#include "admin/api_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

namespace fedpool::admin {

std::string derive_token(const rpc::SecretKey& key, Role role) {
  const rpc::ClusterSecret::Mac mac =
      key.compute_mac(role == Role::kAdministrator ? "http administrator token" : "http reader token");
  return absl::BytesToHexString(std::string(to_text(mac)));
}

std::optional<Role> authenticate_header(std::span<const rpc::SecretKey> keys, const std::string& authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase(authorization, kScheme)) return std::nullopt;
  const std::string token(absl::StripAsciiWhitespace(authorization.substr(kScheme.size())));
  for (const Role role : {Role::kReader, Role::kAdministrator}) {
    for (const rpc::SecretKey& key : keys) {
      if (rpc::is_same_mac(to_bytes(token), to_bytes(derive_token(key, role)))) return role;
    }
  }
  return std::nullopt;
}

}  // namespace fedpool::admin
