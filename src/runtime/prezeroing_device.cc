#include "runtime/prezeroing_device.h"

namespace fedpool {

PrezeroingDevice::PrezeroingDevice(Scheduler& scheduler, std::unique_ptr<Device> backing_device, uint64_t data_end)
    : backing_device_(std::move(backing_device)),
      is_written_(divide_rounding_up(data_end, kChunkBytes), true),
      zeroing_finished_(scheduler) {}

Task<Status> PrezeroingDevice::write(uint64_t offset, Buffer data, Durability durability) {
  const uint64_t end_index = divide_rounding_up(offset + data.size(), kChunkBytes);
  bool was_written = false;
  for (uint64_t index = offset / kChunkBytes; index < end_index; ++index) was_written = mark_written(index);
  // One write to a chunk does not predict writes to the next.
  if (was_written && data.size() <= kIoUnitBytes && !zeroing_offset_ &&
      (end_index + 1) * kChunkBytes <= get_size_bytes() && !mark_written(end_index)) {
    tasks_.spawn(zero_chunk(end_index));
  }
  if (overlaps_zeroing(offset, data.size())) return write_after_zeroing(offset, std::move(data), durability);
  return backing_device_->write(offset, std::move(data), durability);
}

bool PrezeroingDevice::mark_written(uint64_t chunk_index) {
  if (chunk_index >= is_written_.size()) is_written_.resize(chunk_index + 1);
  const bool was_written = is_written_[chunk_index];
  is_written_[chunk_index] = true;
  return was_written;
}

bool PrezeroingDevice::overlaps_zeroing(uint64_t offset, uint64_t length) const {
  return zeroing_offset_ && offset < *zeroing_offset_ + kChunkBytes && *zeroing_offset_ < offset + length;
}

Task<> PrezeroingDevice::zero_chunk(uint64_t chunk_index) {
  zeroing_offset_ = chunk_index * kChunkBytes;
  // No caller depends on this write. It requests no sync, which could consume the error report of another write.
  (co_await backing_device_->write(*zeroing_offset_, Buffer::allocate_zeroed(kChunkBytes), Durability::kAfterSync))
      .IgnoreError();
  zeroing_offset_.reset();
  zeroing_finished_.notify_all();
}

Task<Status> PrezeroingDevice::write_after_zeroing(uint64_t offset, Buffer data, Durability durability) {
  while (overlaps_zeroing(offset, data.size())) co_await zeroing_finished_.wait();
  co_return co_await backing_device_->write(offset, std::move(data), durability);
}

}  // namespace fedpool
