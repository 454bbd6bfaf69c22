#pragma once

#include <set>

#include "runtime/condition.h"
#include "runtime/device.h"
#include "store/format/geometry.h"

namespace fedpool::store {

// Adds faults of individual blocks to a device.
class FaultyDevice final : public Device {
 public:
  FaultyDevice(Scheduler& scheduler, Device& device)
      : scheduler_(scheduler), device_(device), never_notified_(scheduler) {}

  [[nodiscard]] uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Task<Status> sync() override { co_return ignores_syncs ? absl::OkStatus() : co_await device_.sync(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override {
    last_read_address = offset / kBlockBytes;
    const bool is_in_outage = failing_read_indices.contains(read_count++);
    if (is_in_outage || find_unreadable(offset) != find_unreadable(offset + length)) {
      if (error_delay > 0s) co_await sleep_for(scheduler_, error_delay);
      co_return absl::DataLossError("input/output error");
    }
    co_return co_await device_.read(offset, length);
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    if (stalled_writes.contains({static_cast<BlockAddress>(offset / kBlockBytes), 1})) co_await never_notified_.wait();
    unreadable_addresses.erase(find_unreadable(offset), find_unreadable(offset + data.size()));
    co_return co_await device_.write(offset, std::move(data), durability);
  }

  // A write makes a block readable again, as a drive does by remapping it.
  std::set<uint64_t> unreadable_addresses;
  // The values of read_count at which a read of any address fails.
  std::set<uint64_t> failing_read_indices;
  Duration error_delay{};
  uint64_t read_count = 0;
  uint64_t last_read_address = 0;
  // A write that starts here never reaches the device.
  BlockRun stalled_writes;
  // sync() succeeds without an effect, as on Linux once a failed write has been reported.
  bool ignores_syncs = false;

 private:
  std::set<uint64_t>::iterator find_unreadable(uint64_t offset) {
    return unreadable_addresses.lower_bound(offset / kBlockBytes);
  }

  Scheduler& scheduler_;
  Device& device_;
  Condition never_notified_;
};

}  // namespace fedpool::store
