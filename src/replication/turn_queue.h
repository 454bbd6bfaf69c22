#pragma once

#include <vector>

#include "base/units.h"

namespace fedpool::replication {

// The gateways that compete for one volume within one shard, in order of arrival. The first has the turn to fence.
// Only fairness depends on it: a fence needs no turn.
class TurnQueue {
 public:
  // Appends the owner, or keeps its position. Its entry expires at `expiry_time` unless it is renewed.
  // With `extends_turn`, a turn that it has does not end before then.
  void renew_entry(uint64_t owner_id, TimePoint expiry_time, bool extends_turn);
  void remove_entry(uint64_t owner_id);
  // Removes the expired entries, and the first one if its turn has lasted too long. An owner without an entry has the
  // turn only if the queue is empty.
  [[nodiscard]] bool has_turn(uint64_t owner_id, TimePoint now);

 private:
  struct Entry {
    uint64_t owner_id = 0;
    TimePoint expiry_time;
    TimePoint turn_end_time = TimePoint::max();
  };

  std::vector<Entry> entries_;
};

}  // namespace fedpool::replication
