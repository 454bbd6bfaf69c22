#pragma once

#include <map>
#include <utility>

#include "base/ids.h"

namespace fedpool::replication {

// A member's token changes when a rebooted peer asks it for its epoch. That peer may have forgotten an answer to a
// round of calls that is still running, so the caller repeats each round in which it learns a new token.
class ResumptionTokens {
 public:
  // Returns whether `token` is new.
  [[nodiscard]] bool update_token(GrantId grant_id, uint64_t token) {
    return token != 0 && std::exchange(tokens_[grant_id], token) != token;
  }

 private:
  std::map<GrantId, uint64_t> tokens_;
};

}  // namespace fedpool::replication
