#pragma once

#include "replication/member.h"

namespace fedpool::replication {

// Frees the blocks of deleted volumes, and those that a standby has handed off. Never returns.
Task<> run_space_reclaim(Member& member);

// Decides when a standby asks for the synchronization that hands off its writes. Each one costs two config changes, so
// writes that were only hedged, and that the replicas have received too, wait until space is short or they are old.
class HandOffPolicy {
 public:
  // Call every few seconds.
  void check_standby(Member& member);

 private:
  uint64_t config_number_ = 0;
  TimePoint holding_since_;
};

}  // namespace fedpool::replication
