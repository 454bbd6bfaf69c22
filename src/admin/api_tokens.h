#pragma once

#include <optional>

#include "rpc/cluster_secret.h"

namespace fedpool::admin {

enum class Role { kReader, kAdministrator };

// Returns the HTTP bearer token of `role`. It is the same on every gateway, and does not reveal `secret`.
std::string derive_token(const rpc::SecretKey& key, Role role);

// Returns the role that the value of an Authorization header proves, if any.
std::optional<Role> authenticate_header(std::span<const rpc::SecretKey> keys, const std::string& authorization);

}  // namespace fedpool::admin
