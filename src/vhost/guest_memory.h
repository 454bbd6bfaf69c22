#pragma once

#include <atomic>
#include <vector>

#include "base/buffer.h"

namespace fedpool::vhost {

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t front_end_address = 0;
  std::span<uint8_t> bytes;
};

// Bounds-checked access to a guest's memory, which the guest may change at any time. Performs no system calls.
class GuestMemory {
 public:
  void set_regions(std::vector<MemoryRegion> regions) { regions_ = std::move(regions); }
  // `log` has one bit per page of kLogPageBytes.
  void set_dirty_log(std::span<uint8_t> log) { dirty_log_ = log; }
  void set_logging(bool is_enabled) { is_logging_ = is_enabled; }
  [[nodiscard]] bool is_logging() const { return is_logging_; }
  [[nodiscard]] bool lacks_dirty_log() const { return is_logging_ && dirty_log_.empty(); }

  // Both return false if a byte is outside the regions, or if is_damaged(). A prefix may be copied even then.
  [[nodiscard]] bool read_bytes(uint64_t guest_address, std::span<uint8_t> output) const;
  [[nodiscard]] bool write_bytes(uint64_t guest_address, ByteSpan input);
  // Call it after the write. Does nothing unless logging is enabled.
  void mark_dirty(uint64_t guest_address, uint64_t length);
  void mark_all_dirty();
  // Returns null unless the range is within one region, and aligned. The result is valid until set_regions().
  [[nodiscard]] uint8_t* find_ring(uint64_t front_end_address, uint64_t length, size_t alignment) const;

  // Records that an access has not reached the guest's memory or the dirty log. May be called by a signal handler.
  void mark_damaged() { is_damaged_ = true; }
  [[nodiscard]] bool is_damaged() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return is_damaged_;
  }

 private:
  // Returns the longest prefix of the range that is within one region.
  [[nodiscard]] std::span<uint8_t> find_prefix(uint64_t guest_address, uint64_t length) const;

  std::vector<MemoryRegion> regions_;
  std::span<uint8_t> dirty_log_;
  bool is_logging_ = false;
  std::atomic<bool> is_damaged_ = false;
};

// For a structure in guest memory, which needs one private copy that is then validated.
template <typename Value>
std::span<uint8_t> get_writable_bytes(Value& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof(value)};
}

}  // namespace fedpool::vhost
