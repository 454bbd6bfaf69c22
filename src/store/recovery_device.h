#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "runtime/device.h"
#include "store/format/geometry.h"

namespace fedpool::store {

// Repeats a read that has failed with `error`. Returns nullopt if `run` has an unreadable block, and `error` if the
// device fails as a whole, because its data may then be intact. The caller keeps `failed_check_count`, from 0 on,
// between calls: it selects the blocks that show whether the device works.
Task<Result<std::optional<Buffer>>> retry_read(Device& device, BlockRun run, Status error,
                                               uint64_t& failed_check_count);

// Returns invalid contents for an unreadable block, so that recovery handles it as a corrupt one. A read still fails
// if the device fails as a whole or has many unreadable blocks, because its data may be intact.
class RecoveryDevice final : public Device {
 public:
  explicit RecoveryDevice(Device& device) : device_(device) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;

  [[nodiscard]] uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    return device_.write(offset, std::move(data), durability);
  }
  Task<Status> sync() override { return device_.sync(); }

 private:
  Task<Result<Buffer>> read_block(uint64_t offset);

  Device& device_;
  absl::btree_set<uint64_t> unreadable_offsets_;
  uint64_t failed_check_count_ = 0;
};

}  // namespace fedpool::store
