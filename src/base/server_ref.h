#pragma once

#include <fmt/core.h>

#include "base/ids.h"
#include "base/types.pb.h"

namespace fedpool {

// Returns the identity of the server's disk, which is independent of its name and address.
inline ServerId get_server_id(const proto::ServerRef& server) { return ServerId{server.server_id()}; }

// Returns the form that users see and may give instead of a name.
inline std::string format_server_id(const proto::ServerRef& server) {
  return fmt::format("{:016x}", server.server_id());
}

inline bool has_name_or_id(const proto::ServerRef& server, std::string_view name_or_id) {
  return server.name() == name_or_id || format_server_id(server) == name_or_id;
}

inline bool is_same_ref(const proto::ServerRef& left, const proto::ServerRef& right) {
  return left.server_id() == right.server_id() && left.name() == right.name() && left.rack() == right.rack() &&
         left.address() == right.address();
}

// If false, the shared memory of the other host may still vouch for a copy of the disk.
inline bool has_same_address_and_host(const proto::ServerRef& left, const proto::ServerRef& right) {
  return left.address() == right.address() &&
         (left.host_id() == right.host_id() || left.host_id() == 0 || right.host_id() == 0);
}

}  // namespace fedpool
