#pragma once

#include <optional>

#include "base/ids.h"
#include "rpc/cluster_secret.h"

namespace fedpool::admin {

enum class Role { kReader, kAdministrator };

// One pool. A later pool of the same name has another ID.
struct PoolScope {
  std::string name;
  PoolId pool_id{};
};

// What a token permits.
struct Permission {
  Role role{};
  std::optional<PoolScope> pool;  // Absent for the whole cluster.
};

// Returns the HTTP bearer token of `role`, limited to `pool` if that is present. It is the same on every gateway, and
// does not reveal `key`.
std::string derive_token(const rpc::SecretKey& key, Role role, const std::optional<PoolScope>& pool = std::nullopt);

// Returns the permission that the value of an Authorization header proves, if any.
std::optional<Permission> authenticate_header(std::span<const rpc::SecretKey> keys, const std::string& authorization);

}  // namespace fedpool::admin
