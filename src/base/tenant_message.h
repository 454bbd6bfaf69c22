#pragma once

#include "base/status.h"

namespace fedpool {

inline constexpr absl::string_view kTenantMessageUrl = "fedpool/tenant-message";

// For an error whose message names another pool, or the operator's programs. `message` replaces it for a caller that
// may know only its own pool. Peer links carry it.
inline Status add_tenant_message(Status status, const std::string& message) {
  status.SetPayload(kTenantMessageUrl, absl::Cord(message));
  return status;
}

// Returns `status` as a tenant may see it.
inline Status redact_for_tenant(const Status& status) {
  const auto message = status.GetPayload(kTenantMessageUrl);
  return message ? Status(status.code(), std::string(*message)) : status;
}

}  // namespace fedpool
