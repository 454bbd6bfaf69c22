#pragma once

#include <cstdint>

namespace fedpool::consensus {

// Never reused. A pool's group has the number of its PoolId.
enum class GroupId : uint64_t {};

// Selects the state machine of a group. Stored on disk.
enum class GroupKind : uint32_t { kDirectory = 1, kPool = 2 };

// What the founder of a group does if it restarts with a log in which it has always been the only voter.
enum class Bootstrap {
  kDurable,      // It resumes. If its disk is old and the group has gained voters since, that forks the group.
  kProvisional,  // It deletes its replica, so nothing may depend on the group until Group::is_replicated().
};

}  // namespace fedpool::consensus
