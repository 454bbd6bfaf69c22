#pragma once

#include "runtime/device.h"
#include "store/format/geometry.h"

namespace fedpool::store {

// The address space of a store: its data device up to Geometry::data's end, and then its log device, if it has one.
// No write spans both.
class JoinedDevice final : public Device {
 public:
  struct Location {
    Device& device;
    uint64_t offset;
  };

  JoinedDevice(Device& data_device, Device* log_device, const Geometry& geometry)
      : data_device_(data_device),
        log_device_(log_device),
        log_offset_(to_byte_count(geometry.data.get_end())),
        size_bytes_(to_byte_count(geometry.get_block_region().get_end())) {}

  [[nodiscard]] Device& get_data_device() const { return data_device_; }
  [[nodiscard]] Location locate_offset(uint64_t offset) const {
    return offset < log_offset_ ? Location{data_device_, offset} : Location{*log_device_, offset - log_offset_};
  }

  [[nodiscard]] uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Result<Buffer>> read(uint64_t offset, size_t length) override;
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override;
  Task<Status> sync() override;

 private:
  Task<Result<Buffer>> read_both_devices(uint64_t offset, size_t length);

  Device& data_device_;
  Device* const log_device_;
  const uint64_t log_offset_;
  const uint64_t size_bytes_;
};

}  // namespace fedpool::store
