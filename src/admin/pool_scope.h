#pragma once

#include "admin/api_routes.h"

namespace fedpool::admin {

// Fails with kPermissionDenied unless the token of `pool` may call `route` with the path segments `names`. Only listed
// routes are permitted. Their handlers may use ApiCall::admin, which then finds no other pool, but not ApiCall::cache.
Status check_pool_scope(const PoolScope& pool, const ApiRoute& route, const std::vector<std::string>& names);

}  // namespace fedpool::admin
