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
  const auto may_be_equal = [](uint32_t left_id, uint32_t right_id) {
    return left_id == right_id || left_id == 0 || right_id == 0;
  };
  return left.address() == right.address() && may_be_equal(left.host_id(), right.host_id()) &&
         may_be_equal(left.host_record_id(), right.host_record_id());
}

// Whether `successor` is the server `former` with another disk. A namesake on another host may be a new server, beside
// which the disk of `former` is intact. A renamed disk may have swapped names with that one.
inline bool has_replaced_disk(const proto::ServerRef& successor, const proto::ServerRef& former) {
  if (successor.is_renamed()) return false;
  if (successor.server_id() == former.server_id() || successor.name() != former.name()) return false;
  if (successor.host_id() != 0 && former.host_id() != 0) return successor.host_id() == former.host_id();
  return !former.address().empty() && successor.address() == former.address();
}

}  // namespace fedpool
