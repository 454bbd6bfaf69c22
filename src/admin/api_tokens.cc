#include "admin/api_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace fedpool::admin {
namespace {

// The token of a pool is "NAME~POOL_ID~MAC". The result is unverified.
std::optional<PoolScope> parse_pool_scope(const std::string& token) {
  const std::vector<std::string> parts = absl::StrSplit(token, '~');
  uint64_t pool_id = 0;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[1], &pool_id)) return std::nullopt;
  return PoolScope{parts[0], PoolId{pool_id}};
}

}  // namespace

std::string derive_token(const rpc::SecretKey& key, Role role, const std::optional<PoolScope>& pool) {
  const std::string prefix = pool ? fmt::format("{}~{:016x}~", pool->name, to_number(pool->pool_id)) : "";
  const rpc::ClusterSecret::Mac mac =
      key.compute_mac((role == Role::kAdministrator ? "http administrator token" : "http reader token") + prefix);
  return prefix + absl::BytesToHexString(std::string(to_text(mac)));
}

std::optional<Permission> authenticate_header(std::span<const rpc::SecretKey> keys, const std::string& authorization) {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase(authorization, kScheme)) return std::nullopt;
  const std::string token(absl::StripAsciiWhitespace(authorization.substr(kScheme.size())));
  const std::optional<PoolScope> pool = parse_pool_scope(token);
  for (const Role role : {Role::kReader, Role::kAdministrator}) {
    for (const rpc::SecretKey& key : keys) {
      if (rpc::is_same_mac(to_bytes(token), to_bytes(derive_token(key, role, pool)))) return Permission{role, pool};
    }
  }
  return std::nullopt;
}

}  // namespace fedpool::admin
