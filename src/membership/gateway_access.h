#pragma once

#include <algorithm>
#include <cstdint>

#include "base/status.h"
#include "runtime/runtime.h"

// Each gateway name has a generation, which starts at 0 and only grows. A revocation makes it odd, and the next
// credential makes it even again. A credential names the generation in which it was issued.

namespace fedpool::membership {

inline bool is_revoked_generation(uint32_t generation) { return generation % 2 == 1; }

// Returns an odd generation above the credential that silent servers may have admitted after `known_generation`. The
// wall time also places it above any longer series of earlier changes that only they know.
inline uint32_t get_revocation_generation(uint32_t known_generation, WallTime now) {
  constexpr int64_t kMaxTimeGeneration = 0xF000'0000;  // A wrong clock must leave room for later generations.
  const auto time_generation = std::clamp<int64_t>(now.time_since_epoch() / 1s, 0, kMaxTimeGeneration);
  return std::max(known_generation + 1, static_cast<uint32_t>(time_generation)) | 1;
}

inline constexpr const char* kRevokedGatewayPayload = "fedpool/revoked_gateway";

inline Status make_revocation_error(const std::string& gateway_name) {
  Status error = absl::PermissionDeniedError("the gateway '" + gateway_name + "' is revoked");
  error.SetPayload(kRevokedGatewayPayload, absl::Cord(gateway_name));
  return error;
}

inline bool is_revocation_error(const Status& status, const std::string& gateway_name) {
  return status.GetPayload(kRevokedGatewayPayload) == absl::Cord(gateway_name);
}

}  // namespace fedpool::membership
