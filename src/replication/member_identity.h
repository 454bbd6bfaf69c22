#pragma once

// Which process a member of a config stands for.

#include "base/disk_evidence.h"
#include "replication/layout.pb.h"

namespace fedpool::replication {

// Whether no process may act as `member`. See suspend_server().
inline bool is_suspended(const proto::ShardMember& member) { return member.incarnation() == 0; }

// As continues_incarnation(), for the process that `member` names.
inline bool continues_member(const proto::DiskEvidence& evidence, const proto::ShardMember& member) {
  return !is_suspended(member) && continues_incarnation(evidence, Incarnation{member.incarnation()});
}

}  // namespace fedpool::replication
