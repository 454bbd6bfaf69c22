#pragma once

#include <optional>

#include "base/intrusive_list.h"
#include "replication/layout.pb.h"
#include "runtime/runtime.h"

namespace fedpool::client {

// The values are stored in the memory of a front end, which outlives a gateway.
enum class ClaimState : uint64_t {
  kNew = 0,
  kMigrated = 1,  // Was the holder before its migration or reset, so it may take the volume from a stopped device.
  kHolder = 2,    // Has written as the holder.
  kRefused = 3,   // Has outdated caches, and may not write an exclusive volume again.
};

// A client that can hold an exclusive volume: one guest, or all NBD connections of a gateway.
class Claimant : public ListHook {
 public:
  uint64_t id = 0;              // 0 until a guest has started its device on this connection.
  ClaimState* state = nullptr;  // Not null if `id` is set.
  proto::ExclusiveState::Activity activity = proto::ExclusiveState::STOPPED;
  std::optional<TimePoint> refusal_time;  // Since when it waits for another holder.
};

}  // namespace fedpool::client
