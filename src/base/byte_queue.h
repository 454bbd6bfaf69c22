#pragma once

#include <deque>
#include <span>
#include <type_traits>

#include "base/buffer.h"

namespace fedpool {

// A first-in-first-out sequence of bytes that shares the buffers pushed into it.
// Every method that takes a byte count requires that size() is at least that count.
class ByteQueue {
 public:
  void push(Buffer data);
  void push_copy(ByteSpan data);
  void clear();

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] const std::deque<Buffer>& get_buffers() const { return buffers_; }

  // Copies the first output.size() bytes, and leaves them in the queue.
  void peek_bytes(std::span<uint8_t> output) const;
  void drop_bytes(size_t byte_count);
  // Removes the first `byte_count` bytes. Copies them only if they span several buffers, so the result has no
  // particular alignment and may keep a larger allocation alive.
  Buffer take_bytes(size_t byte_count);
  // Removes the first buffer. The queue must not be empty.
  Buffer take_buffer() { return take_bytes(buffers_.front().size()); }

  template <typename Value>
    requires std::is_trivially_copyable_v<Value>
  [[nodiscard]] Value peek_value() const {
    Value value;
    peek_bytes({reinterpret_cast<uint8_t*>(&value), sizeof(value)});
    return value;
  }

  template <typename Value>
  Value take_value() {
    const auto value = peek_value<Value>();
    drop_bytes(sizeof(value));
    return value;
  }

 private:
  std::deque<Buffer> buffers_;  // None is empty.
  Buffer copy_space_;           // Unused rest of the allocation that push_copy() fills.
  size_t size_ = 0;
};

}  // namespace fedpool
