#pragma once

#include <functional>

#include "base/status.h"
#include "base/units.h"
#include "runtime/host_memory.h"

namespace fedpool {

// Lets the processes that write one file share its syncs. It holds no lock, so any of them may be paused or killed at
// any time: another one then takes over its sync. Time only decides who syncs, never whether a write is durable.
class GroupSync {
 public:
  // The group starts one sync per interval on average, and up to kMaxBurstCount without a delay.
  static constexpr Duration kSyncInterval = 20ms;
  static constexpr int kMaxBurstCount = 4;

  // `memory` is initially zero, and is shared only by objects whose `sync_file` syncs the same file.
  GroupSync(HostMemoryPtr memory, std::function<Status()> sync_file);

  // Returns the number of the first sync that covers the writes which have completed before this call.
  [[nodiscard]] uint64_t get_next_sync_number() const;
  // Blocks until that sync or a later one has succeeded, or until a sync by this object has failed.
  Status wait_for_sync(uint64_t sync_number);

 private:
  [[nodiscard]] bool wait_for_completion(uint64_t sync_number, Duration deadline) const;
  Status run_sync();

  HostMemoryPtr memory_;
  std::function<Status()> sync_file_;
};

}  // namespace fedpool
