#include "admin/pool_scope.h"

#include <fmt/core.h>

#include <set>

namespace fedpool::admin {

Status check_pool_scope(const PoolScope& pool, const ApiRoute& route, const std::vector<std::string>& names) {
  static const std::set<std::string> kPermittedRoutes{
      "GET /api/v1/pools/{pool}/usage",
      "GET /api/v1/pools/{pool}/volumes",
      "GET /api/v1/pools/{pool}/volumes/{volume}",
      "PUT /api/v1/pools/{pool}/volumes/{volume}",
      "PATCH /api/v1/pools/{pool}/volumes/{volume}",
      "DELETE /api/v1/pools/{pool}/volumes/{volume}",
      "POST /api/v1/pools/{pool}/volumes/{volume}/restore",
      "PUT /api/v1/pools/{pool}/volumes/{volume}/releases/{gateway}",
      "DELETE /api/v1/pools/{pool}/volumes/{volume}/releases/{gateway}",
      "PUT /api/v1/pools/{pool}/volumes/{volume}/flatten",
      "POST /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/rollback",
      "DELETE /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/rollback",
      "PUT /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/clones/{clone}",
      "GET /api/v1/pools/{pool}/snapshots",
      "PUT /api/v1/pools/{pool}/snapshots/{snapshot}",
      "GET /api/v1/pools/{pool}/volumes/{volume}/snapshots",
      "GET /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}",
      "PUT /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}",
      "DELETE /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}",
      "PUT /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/hold",
      "DELETE /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/hold"};
  if (kPermittedRoutes.contains(route.method + " " + route.path) && names.front() == pool.name) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("the token permits only the volumes and snapshots of pool '{}'", pool.name));
}

}  // namespace fedpool::admin
