#include "pool/manager/roster_publisher.h"

#include <utility>

namespace fedpool::pool {

bool RosterPublisher::maybe_publish(const proto::PoolRoster& roster, TimePoint now, Duration min_interval) {
  if (!has_change_ || now < publication_time_ + min_interval) return false;
  const proto::PoolRoster previous = std::exchange(published_, roster);
  published_.set_members_digest(compute_members_digest(roster));
  if (published_.members_digest() != previous.members_digest()) delta_ = compute_roster_delta(previous, published_);
  ++version_;
  publication_time_ = now;
  has_change_ = false;
  return true;
}

void RosterPublisher::add_roster(proto::UpdateMemberRequest& request, const proto::PoolRoster& roster,
                                 uint64_t stored_digest) const {
  proto::PoolRoster& changes = *request.mutable_changes()->mutable_roster();
  changes.set_term(roster.term());
  *changes.mutable_voters() = roster.voters();
  if (stored_digest == published_.members_digest()) {
    request.mutable_roster_base()->set_members_digest(stored_digest);
  } else if (stored_digest == delta_.base.members_digest()) {
    *request.mutable_roster_base() = delta_.base;
    *changes.mutable_members() = delta_.changed_members;
  } else {
    *changes.mutable_members() = published_.members();
  }
}

}  // namespace fedpool::pool
