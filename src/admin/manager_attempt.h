#pragma once

// One attempt to send a change to a pool's manager. Attempts are repeated, and each may arrive late. So the first
// resolves the names in the request, and all act only on what it has found.

#include "admin/caller_guard.h"
#include "pool/pool.pb.h"
#include "rpc/endpoint.h"
#include "runtime/runtime.h"

namespace fedpool::admin {

template <typename Request>
bool needs_resolution(const Request& request) {
  if constexpr (requires { request.volume_id(); }) {
    return !request.has_volume_id();
  } else if constexpr (requires { request.key(); }) {
    return !request.has_key();
  } else if constexpr (requires { request.target_change_count(); }) {
    return request.request_id() != 0 && !request.has_target_change_count();
  } else {
    return false;
  }
}

template <typename Request>
Task<Status> resolve_names(rpc::Endpoint& endpoint, Address address, Request& request, Duration timeout) {
  proto::ResolveNamesRequest query;
  query.set_pool_id(request.pool_id());
  if constexpr (requires { request.volume_id(); }) query.set_volume_name(request.name());
  if constexpr (requires { request.key(); }) query.set_credential_identity(request.identity());
  const auto names = co_await endpoint.call(address, query, timeout);
  if (!names.ok()) co_return names.status();
  if constexpr (requires { request.volume_id(); }) request.set_volume_id(names->volume_id());
  if constexpr (requires { request.key(); }) request.set_key(names->credential_key());
  if constexpr (requires { request.target_change_count(); })
    request.set_target_change_count(names->target_change_count());
  co_return absl::OkStatus();
}

// Stores the resolved names in `request`, for the further attempts.
template <typename Request>
Task<Result<typename Request::Response>> attempt_manager_call(Runtime& runtime, rpc::Endpoint& endpoint,
                                                              Address address, Request& request, Duration timeout,
                                                              CallerGuard* guard = nullptr) {
  const TimePoint deadline = runtime.get_time() + timeout;
  // An earlier attempt may have taken effect if the names are resolved already.
  const bool is_unresolved = needs_resolution(request);
  while (true) {
    if (is_unresolved) {
      FEDPOOL_CO_RETURN_IF_ERROR(co_await resolve_names(endpoint, address, request, deadline - runtime.get_time()));
    }
    if (guard != nullptr) FEDPOOL_CO_RETURN_IF_ERROR(co_await guard->admit_request(request));
    auto response = co_await endpoint.call(address, request, deadline - runtime.get_time());
    // kAborted means that a concurrent change of the target came first.
    if (!is_unresolved || !absl::IsAborted(response.status()) || runtime.get_time() >= deadline) co_return response;
  }
}

}  // namespace fedpool::admin
