#include "admin/api_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

namespace fedpool::admin {

std::string derive_token(const rpc::ClusterSecret& secret, Role role) {
  const rpc::ClusterSecret::Mac mac =
      secret.compute_mac(role == Role::kAdministrator ? "http administrator token" : "http reader token");
  return absl::BytesToHexString(std::string(to_text(mac)));
}

std::optional<Role> authenticate_header(const rpc::ClusterSecret& secret, const std::string& authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase(authorization, kScheme)) return std::nullopt;
  const std::string token(absl::StripAsciiWhitespace(authorization.substr(kScheme.size())));
  for (const Role role : {Role::kReader, Role::kAdministrator}) {
    if (rpc::is_same_mac(to_bytes(token), to_bytes(derive_token(secret, role)))) return role;
  }
  return std::nullopt;
}

}  // namespace fedpool::admin
