#pragma once

#include "client/ownership/ownership.h"

namespace fedpool::client {

// An owner's entry in the replication::TurnQueue of the shard's first responsive member.
class FenceTurn {
 public:
  explicit FenceTurn(OwnerState& state) : state_(state) {}

  // Enters the queue or renews the entry, and waits briefly. Returns whether the owner may fence now, which it also may
  // if the member does not answer.
  Task<bool> try_acquire(bool extends_turn = false);
  // Renews the turn while `is_needed()`, so that no other gateway fences meanwhile, and then leaves the queue.
  Task<> hold_while(std::function<bool()> is_needed);
  // Leaves the queue in the background. Does nothing without an entry.
  void release();

 private:
  OwnerState& state_;
  Address member_address_;  // Empty without an entry.
  proto::TurnRequest request_;
  TaskScope releases_;
};

}  // namespace fedpool::client
