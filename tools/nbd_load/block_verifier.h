#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace fedpool::nbd_load {

inline constexpr uint64_t kBlockBytes = 4096;
using Block = std::array<uint64_t, kBlockBytes / sizeof(uint64_t)>;

// Generates block contents from (seed, block index, write identifier), and detects corrupt and stale reads.
// Shares no code with the system under test. All times are in seconds on one monotonic clock.
class BlockVerifier {
 public:
  static constexpr uint64_t kPrefillWriteId = 0;

  // Without a prefill, each block initially holds zeros.
  BlockVerifier(uint64_t seed, uint64_t block_count, bool has_prefill)
      : seed_(seed), has_prefill_(has_prefill), floor_times_(block_count) {}

  [[nodiscard]] Block make_block(uint64_t block_index, uint64_t write_id) const;

  // Returns the identifier of the new write.
  uint64_t start_write(double now);
  // Also required for a failed write, which must not overwrite a later one.
  void finish_write(uint64_t write_id, double now) { writes_[write_id].end_time = now; }
  // Records that the write has taken effect on the block.
  void confirm_write(uint64_t block_index, uint64_t write_id);

  // Returns the latest start time of a write that is known to have taken effect on the block.
  [[nodiscard]] double get_floor_time(uint64_t block_index) const { return floor_times_[block_index]; }
  // `floor_time` is the result of get_floor_time() at the start of the read.
  void verify_read(uint64_t block_index, const Block& actual, double floor_time);
  [[nodiscard]] uint64_t get_violation_count() const { return violation_count_; }

 private:
  struct WriteInterval {
    double start_time = 0;
    double end_time = 0;
  };

  uint64_t seed_;
  bool has_prefill_;
  std::vector<WriteInterval> writes_{WriteInterval{0, 0}};
  std::vector<double> floor_times_;
  uint64_t violation_count_ = 0;
};

}  // namespace fedpool::nbd_load
