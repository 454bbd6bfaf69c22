#include "store/joined_device.h"

namespace fedpool::store {

Task<Result<Buffer>> JoinedDevice::read(uint64_t offset, size_t length) {
  if (offset < log_offset_ && offset + length > log_offset_) return read_both_devices(offset, length);
  const Location location = locate_offset(offset);
  return location.device.read(location.offset, length);
}

Task<Result<Buffer>> JoinedDevice::read_both_devices(uint64_t offset, size_t length) {
  const Result<Buffer> first = co_await data_device_.read(offset, log_offset_ - offset);
  FEDPOOL_CO_RETURN_IF_ERROR(first.status());
  const Result<Buffer> second = co_await log_device_->read(0, length - first->size());
  FEDPOOL_CO_RETURN_IF_ERROR(second.status());
  Buffer joined = Buffer::allocate(length);
  std::ranges::copy(*second, std::ranges::copy(*first, joined.data()).out);
  co_return joined;
}

Task<Status> JoinedDevice::write(uint64_t offset, Buffer data, Durability durability) {
  const Location location = locate_offset(offset);
  return location.device.write(location.offset, std::move(data), durability);
}

Task<Status> JoinedDevice::sync() {
  if (log_device_ != nullptr) FEDPOOL_CO_RETURN_IF_ERROR(co_await log_device_->sync());
  co_return co_await data_device_.sync();
}

}  // namespace fedpool::store
