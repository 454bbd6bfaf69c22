#pragma once

#include <vector>

#include "rpc/endpoint.h"

namespace fedpool::rpc {

template <typename Request>
using ResponseTask = Task<Result<typename Request::Response>>;

// Serves each of `Requests` with a copy of the generic `handler`.
template <typename... Requests, typename Handler>
[[nodiscard]] std::vector<Registration> serve_methods(Endpoint& endpoint, const Handler& handler) {
  std::vector<Registration> registrations;
  (registrations.push_back(endpoint.serve<Requests>(handler)), ...);
  return registrations;
}

}  // namespace fedpool::rpc
