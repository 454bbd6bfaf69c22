#pragma once

#include "store/allocator/zeroed_array.h"
#include "store/format/geometry.h"

namespace fedpool::store {

// Estimates for each device block how long its contents go between overwrites. The estimate is the time since the last
// write plus a decaying share of the earlier intervals. Time is counted in written blocks, relative to the device size.
class WriteAges {
 public:
  static constexpr uint8_t kMaxAge = UINT8_MAX;

  // Every age starts at kMaxAge. Addresses that are equal modulo `address_count` share an age.
  explicit WriteAges(uint64_t address_count)
      : address_count_(address_count), complements_(make_zeroed_array<uint8_t>(address_count)) {}

  [[nodiscard]] uint8_t get_age(BlockAddress address) const { return kMaxAge - complements_[address % address_count_]; }
  void copy_age(BlockAddress source, BlockAddress destination) {
    complements_[destination % address_count_] = complements_[source % address_count_];
  }

  // Records that `address` receives the successor of a block with `previous_age`.
  void record_write(BlockAddress address, uint8_t previous_age) {
    complements_[address % address_count_] = kMaxAge - previous_age * 3 / 4;
    for (int count = 0; count < kIncrementsPerWrite; ++count) {
      if (++sweep_address_ == address_count_) sweep_address_ = 0;
      complements_[sweep_address_] = std::max(complements_[sweep_address_] - 1, 0);
    }
  }

 private:
  // Writing the whole device once adds this to every age.
  static constexpr int kIncrementsPerWrite = 8;

  uint64_t address_count_;
  // kMaxAge minus the age, so that the kernel initializes the pages of a large table on demand.
  ZeroedArray<uint8_t> complements_;
  uint64_t sweep_address_ = 0;
};

}  // namespace fedpool::store
