#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "runtime/device.h"

namespace fedpool {

// Fills the unwritten part of a file with zeros, one chunk ahead of small writes. The first write to a block changes
// file system metadata, which doubles the cost of a small durable write; this pays that cost once per chunk.
class PrezeroingDevice final : public Device {
 public:
  static constexpr uint64_t kChunkBytes = 512 * kKiB;

  // `backing_device` must read as zeros from offset `data_end` on.
  PrezeroingDevice(Scheduler& scheduler, std::unique_ptr<Device> backing_device, uint64_t data_end);

  [[nodiscard]] uint64_t get_size_bytes() const override { return backing_device_->get_size_bytes(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override { return backing_device_->read(offset, length); }
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override { return backing_device_->sync(); }

 private:
  // Returns whether the chunk was already marked.
  bool mark_written(uint64_t chunk_index);
  Task<> zero_chunk(uint64_t chunk_index);
  Task<Status> write_after_zeroing(uint64_t offset, Buffer data, Durability durability);
  [[nodiscard]] bool overlaps_zeroing(uint64_t offset, uint64_t length) const;

  std::unique_ptr<Device> backing_device_;
  // Whether a write to any part of each chunk has been requested. Absent elements are false.
  std::vector<bool> is_written_;
  std::optional<uint64_t> zeroing_offset_;
  Condition zeroing_finished_;
  TaskScope tasks_;
};

}  // namespace fedpool
