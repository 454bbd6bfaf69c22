#include "nbd_load/block_verifier.h"

#include <algorithm>
#include <cmath>
#include <iostream>

namespace fedpool::nbd_load {

constexpr uint64_t kMaxPrintedViolations = 3;

// scenario/disk_faults.py recognizes tenant blocks by this generator.
Block BlockVerifier::make_block(uint64_t block_index, uint64_t write_id) const {
  Block block{write_id};
  if (write_id == kPrefillWriteId && !has_prefill_) return block;
  uint64_t state = (seed_ * 0x9E3779B97F4A7C15 + block_index) * 0xD1342543DE82EF95 + write_id;
  for (size_t index = 1; index < block.size(); ++index) {
    state = state * 6364136223846793005 + 1442695040888963407;
    block[index] = state ^ (state >> 29);
  }
  return block;
}

uint64_t BlockVerifier::start_write(double now) {
  writes_.push_back({now, INFINITY});
  return writes_.size() - 1;
}

void BlockVerifier::confirm_write(uint64_t block_index, uint64_t write_id) {
  floor_times_[block_index] = std::max(floor_times_[block_index], writes_[write_id].start_time);
}

void BlockVerifier::verify_read(uint64_t block_index, const Block& actual, double floor_time) {
  const uint64_t write_id = actual[0];
  const bool is_corrupt = write_id >= writes_.size() || actual != make_block(block_index, write_id);
  if (!is_corrupt && writes_[write_id].end_time >= floor_time) {
    confirm_write(block_index, write_id);
  } else if (++violation_count_ <= kMaxPrintedViolations) {
    std::cerr << (is_corrupt ? "corrupt" : "stale") << " read: seed=" << seed_ << " block_index=" << block_index
              << " write_id=" << write_id << '\n';
  }
}

}  // namespace fedpool::nbd_load
