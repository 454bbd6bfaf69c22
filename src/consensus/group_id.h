#pragma once

#include <cstdint>

namespace fedpool::consensus {

// Never reused. A pool's group has the number of its PoolId.
enum class GroupId : uint64_t {};

// Selects the state machine of a group. Stored on disk.
enum class GroupKind : uint32_t { kDirectory = 1, kPool = 2 };

struct Bootstrap {
  // Makes the founder delete its replica if it restarts with a log in which it has always been the only voter: its disk
  // may be old, and resuming would then fork the group. Nothing may depend on the group until Group::is_replicated().
  bool is_provisional = false;
  // The term and index of the first snapshot. A group that replaces a lost one starts above all that its former voters
  // remember.
  uint64_t first_position = 1;
};

}  // namespace fedpool::consensus
