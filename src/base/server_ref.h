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

}  // namespace fedpool
