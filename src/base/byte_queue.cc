#include "base/byte_queue.h"

#include <algorithm>

#include "base/check.h"

namespace fedpool {

void ByteQueue::push(Buffer data) {
  if (data.empty()) return;
  size_ += data.size();
  if (buffers_.empty() || !buffers_.back().try_append(data)) buffers_.push_back(std::move(data));
}

void ByteQueue::push_copy(ByteSpan data) {
  constexpr size_t kMinAllocationBytes = 2000;
  if (copy_space_.size() < data.size()) copy_space_ = Buffer::allocate(std::max(data.size(), kMinAllocationBytes));
  std::copy_n(data.data(), data.size(), copy_space_.data());
  push(copy_space_.get_slice(0, data.size()));
  copy_space_.remove_prefix(data.size());
}

void ByteQueue::clear() {
  copy_space_ = {};
  buffers_.clear();
  size_ = 0;
}

void ByteQueue::peek_bytes(std::span<uint8_t> output) const {
  FEDPOOL_CHECK(output.size() <= size_, "byte_count={} queue_size={}", output.size(), size_);
  for (auto buffer = buffers_.begin(); !output.empty(); ++buffer) {
    const size_t byte_count = std::min(output.size(), buffer->size());
    std::copy_n(buffer->data(), byte_count, output.data());
    output = output.subspan(byte_count);
  }
}

void ByteQueue::drop_bytes(size_t byte_count) {
  FEDPOOL_CHECK(byte_count <= size_, "byte_count={} queue_size={}", byte_count, size_);
  size_ -= byte_count;
  while (byte_count > 0 && byte_count >= buffers_.front().size()) {
    byte_count -= buffers_.front().size();
    buffers_.pop_front();
  }
  if (byte_count > 0) buffers_.front().remove_prefix(byte_count);
  if (size_ == 0) copy_space_ = {};
}

Buffer ByteQueue::take_bytes(size_t byte_count) {
  if (byte_count == 0) return {};
  Buffer result;
  if (!buffers_.empty() && byte_count <= buffers_.front().size()) {
    result = buffers_.front().get_slice(0, byte_count);
  } else {
    result = Buffer::allocate(byte_count);
    peek_bytes({result.data(), byte_count});
  }
  drop_bytes(byte_count);
  return result;
}

}  // namespace fedpool
