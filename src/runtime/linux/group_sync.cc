#include "runtime/linux/group_sync.h"

#include <absl/time/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <climits>
#include <thread>

namespace fedpool {
namespace {

// Indices in the HostMemory.
constexpr size_t kStartedNumberIndex = 0;    // Of the latest sync that has started.
constexpr size_t kCompletedNumberIndex = 1;  // The highest one that has succeeded. Its lower half is the futex.
constexpr size_t kPlannedTimeIndex = 2;      // When the latest sync that a process has claimed is due.

static_assert(std::endian::native == std::endian::little);

Duration read_monotonic_clock() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

GroupSync::GroupSync(HostMemoryPtr memory, std::function<Status()> sync_file)
    : memory_(std::move(memory)), sync_file_(std::move(sync_file)) {}

uint64_t GroupSync::get_next_sync_number() const {
  // A read-modify-write orders the caller's writes before the sync that increments the number.
  return std::atomic_ref((*memory_)[kStartedNumberIndex]).fetch_add(0) + 1;
}

Status GroupSync::wait_for_sync(uint64_t sync_number) {
  const std::atomic_ref shared_time((*memory_)[kPlannedTimeIndex]);
  // It doubles, so that the waiters for a stalled device rarely wake up.
  Duration takeover_delay = kSyncInterval;
  for (Duration deadline{}; !wait_for_completion(sync_number, deadline);) {
    uint64_t stored_time = shared_time.load();
    const Duration now = read_monotonic_clock();
    Duration planned_time(stored_time);
    // A process in another time namespace has stored it.
    if (planned_time > now + kSyncInterval) planned_time = now - kSyncInterval;
    if (planned_time > now) {
      deadline = planned_time + takeover_delay;
      takeover_delay *= 2;
      continue;
    }
    planned_time = std::max(planned_time + kSyncInterval, now - (kMaxBurstCount - 1) * kSyncInterval);
    if (!shared_time.compare_exchange_strong(stored_time, planned_time.count())) continue;
    std::this_thread::sleep_for(planned_time - now);
    return run_sync();
  }
  return absl::OkStatus();
}

bool GroupSync::wait_for_completion(uint64_t sync_number, Duration deadline) const {
  uint64_t& futex = (*memory_)[kCompletedNumberIndex];
  while (true) {
    const uint64_t completed_number = std::atomic_ref(futex).load();
    if (completed_number >= sync_number) return true;
    const Duration remaining_time = deadline - read_monotonic_clock();
    if (remaining_time <= Duration::zero()) return false;
    const timespec timeout = absl::ToTimespec(absl::FromChrono(remaining_time));
    syscall(SYS_futex, &futex, FUTEX_WAIT, static_cast<uint32_t>(completed_number), &timeout);
  }
}

Status GroupSync::run_sync() {
  const uint64_t sync_number = ++std::atomic_ref((*memory_)[kStartedNumberIndex]);
  FEDPOOL_RETURN_IF_ERROR(sync_file_());
  uint64_t& futex = (*memory_)[kCompletedNumberIndex];
  for (uint64_t completed_number = 0; completed_number < sync_number;) {
    if (std::atomic_ref(futex).compare_exchange_weak(completed_number, sync_number)) break;
  }
  syscall(SYS_futex, &futex, FUTEX_WAKE, INT_MAX);
  return absl::OkStatus();
}

}  // namespace fedpool
