#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "vhost/guest_memory.h"

namespace fedpool::vhost {

// A sequence of bytes that is scattered over guest memory, and consumed from the front. It holds guest addresses, so it
// stays valid when the memory table changes.
class SegmentList {
 public:
  void add_segment(uint64_t guest_address, uint32_t length) {
    if (length > 0) segments_.push_back({guest_address, length});
    size_bytes_ += length;
  }

  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

  // Returns its guest address. Requires get_size_bytes() > 0.
  uint64_t take_last_byte() {
    --size_bytes_;
    const uint64_t address = segments_.back().guest_address + --segments_.back().length;
    if (segments_.back().length == 0) segments_.pop_back();
    return address;
  }

  // Both return false if too few bytes remain, or if `memory` refuses the access.
  [[nodiscard]] bool read_bytes(const GuestMemory& memory, std::span<uint8_t> output) {
    return consume_bytes(output, [&](uint64_t address, auto part) { return memory.read_bytes(address, part); });
  }
  [[nodiscard]] bool write_bytes(GuestMemory& memory, ByteSpan input) {
    return consume_bytes(input, [&](uint64_t address, auto part) { return memory.write_bytes(address, part); });
  }

 private:
  struct Segment {
    uint64_t guest_address;
    uint64_t length;
  };

  bool consume_bytes(auto bytes, auto copy_part) {
    if (bytes.size() > size_bytes_) return false;
    while (!bytes.empty()) {
      Segment& segment = segments_[next_index_];
      const uint64_t length = std::min(segment.length, bytes.size());
      if (!copy_part(segment.guest_address, bytes.first(length))) return false;
      bytes = bytes.subspan(length);
      size_bytes_ -= length;
      segment = {segment.guest_address + length, segment.length - length};
      next_index_ += segment.length == 0;
    }
    return true;
  }

  absl::InlinedVector<Segment, 2> segments_;
  size_t next_index_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace fedpool::vhost
