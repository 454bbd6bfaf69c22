#pragma once

#include <string>

#include "replication/config_transitions.h"

namespace fedpool::replication {

// Member i has the grant i + 1 and a rack of its own.
inline MemberList make_members(size_t first, size_t count) {
  MemberList members(count);
  for (size_t index = 0; index < count; ++index) {
    members[index].set_grant_id(first + index + 1);
    members[index].set_incarnation(1);
    members[index].mutable_server()->set_server_id(first + index + 1);
    members[index].mutable_server()->set_rack(std::to_string(first + index));
  }
  return members;
}

inline proto::ShardConfig make_config(size_t copies, size_t standby_count) {
  return make_initial_config(PoolId{1}, 0, make_members(0, copies), make_members(copies, standby_count));
}

}  // namespace fedpool::replication
