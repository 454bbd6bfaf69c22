#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Frees a standby's space. Most of its writes are hedges that the replicas have received too, and are discarded once
// these confirm that. The others need a synchronization, which costs two config changes.
class StandbyHandOff {
 public:
  // Call every few seconds, always with the same member, which must outlive this object.
  void check_standby(Member& member);

 private:
  [[nodiscard]] bool is_attempt_due(const Member& member) const;
  Task<> hand_off_writes(Member& member);

  // Since when the standby has held writes that it could not discard.
  TimePoint holding_since_ = TimePoint::max();
  TimePoint retry_time_ = TimePoint::min();
  TaskScope task_;
};

}  // namespace fedpool::replication
