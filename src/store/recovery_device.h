#pragma once

#include <absl/container/btree_set.h>

#include "runtime/device.h"

namespace fedpool::store {

// Tells an unreadable block from a device that fails as a whole.
Task<bool> is_superblock_readable(Device& device);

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
};

}  // namespace fedpool::store
