#pragma once

#include "base/units.h"
#include "pool/roster.h"

namespace fedpool::pool {

// The members of a pool as its manager has last published them. The servers therefore store few distinct lists, and
// most need only the difference from the previous one.
class RosterPublisher {
 public:
  // Publishes `roster` if it has changed since the last publication, and that is at least `min_interval` old. Returns
  // whether it did.
  bool maybe_publish(const proto::PoolRoster& roster, TimePoint now, Duration min_interval);
  void record_change() { has_change_ = true; }

  // 0 before the first publication.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] uint64_t get_members_digest() const { return published_.members_digest(); }
  // Adds the term and voters of `roster`, and those published members that a server with `stored_digest` lacks.
  void add_roster(proto::UpdateMemberRequest& request, const proto::PoolRoster& roster, uint64_t stored_digest) const;

 private:
  proto::PoolRoster published_;
  RosterDelta delta_;  // From the previous publication with other members.
  uint64_t version_ = 0;
  TimePoint publication_time_ = TimePoint::min();
  bool has_change_ = false;
};

}  // namespace fedpool::pool
