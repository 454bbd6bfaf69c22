#pragma once

#include <cstdint>

namespace fedpool::consensus {

// Never reused. A pool's group has the number of its PoolId.
enum class GroupId : uint64_t {};

// Selects the state machine of a group. Stored on disk.
enum class GroupKind : uint32_t { kDirectory = 1, kPool = 2 };

}  // namespace fedpool::consensus
