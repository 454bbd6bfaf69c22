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

// Returns the process's incarnation plus its number of confirmations. A suspension records that value as outdated.
inline uint64_t get_confirmation_counter(const proto::DiskEvidence& evidence) {
  if (evidence.is_confirmed() || evidence.continued_incarnations().empty()) return get_confirmation_id(evidence);
  return evidence.continued_incarnations(0);
}

// Whether `member` was suspended for the process of `evidence`, and the operator has confirmed that process since.
inline bool is_confirmed_since_suspension(const proto::DiskEvidence& evidence, const proto::ShardMember& member) {
  if (!is_suspended(member) || !evidence.is_confirmed()) return false;
  const uint64_t incarnation = evidence.continued_incarnations(0);
  return member.outdated_confirmation_id() - incarnation < get_confirmation_id(evidence) - incarnation;
}

// Whether the process of `server` may run on a copy of the disk, while the original runs on the host of `member`.
inline bool may_be_clone(const proto::ServerRef& server, const proto::DiskEvidence& evidence,
                         const proto::ShardMember& member) {
  return !has_same_address_and_host(server, member.server()) && !matches_member(evidence, member) &&
         !is_confirmed_since_suspension(evidence, member);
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
