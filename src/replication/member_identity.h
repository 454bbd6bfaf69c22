#pragma once

// Which process a member of a config stands for.

#include "base/disk_evidence.h"
#include "base/server_ref.h"
#include "replication/layout.pb.h"

namespace fedpool::replication {

// Whether no process may act as `member`. See suspend_server().
inline bool is_suspended(const proto::ShardMember& member) { return member.incarnation() == 0; }

// As continues_incarnation(), for the process that `member` names.
inline bool continues_member(const proto::DiskEvidence& evidence, const proto::ShardMember& member) {
  return !is_suspended(member) && continues_incarnation(evidence, Incarnation{member.incarnation()});
}

// As continues_member(), but a match with the host record suffices.
inline bool matches_member(const proto::DiskEvidence& evidence, const proto::ShardMember& member) {
  return continues_member(evidence, member) ||
         (!is_suspended(member) && std::ranges::count(evidence.matched_incarnations(), member.incarnation()) > 0);
}

// Whether the process of `server` may run on a copy of the disk, while the original runs on the host of `member`.
inline bool may_be_clone(const proto::ServerRef& server, const proto::DiskEvidence& evidence,
                         const proto::ShardMember& member) {
  return !has_same_address_and_host(server, member.server()) && !matches_member(evidence, member);
}

// Whether `evidence` has become sufficient since `member` rejoined as unverified, by `server confirm` or by trust in
// the host record. The member then has every write that it has acknowledged.
inline bool verifies_member(const proto::DiskEvidence& evidence, const proto::ShardMember& member) {
  const uint64_t confirmation_id = get_confirmation_id(evidence);
  return continues_member(evidence, member) &&
         ((confirmation_id != 0 && confirmation_id != member.outdated_confirmation_id()) ||
          (evidence.is_host_record_trusted() && member.matches_host_record()));
}

}  // namespace fedpool::replication
