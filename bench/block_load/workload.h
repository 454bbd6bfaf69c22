#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/random.h"
#include "base/units.h"

namespace fedpool::block_load {

// Of the requests that fill a volume and read it back.
inline constexpr uint64_t kScanRequestBytes = 64 * kKiB;

enum class Operation { kRead, kWrite, kTrim, kWriteZeroes };

struct WorkloadOptions {
  Operation operation = Operation::kRead;
  uint32_t request_bytes = 4096;
  uint32_t alignment_bytes = 0;  // Of random offsets. Zero means request_bytes.
  uint32_t queue_depth = 1;
  bool is_sequential = false;
  // Ends after one request for each part of the volume, so that a trim never finds its range already empty.
  bool is_single_pass = false;
  double request_rate = 0;  // Mean of Poisson arrivals per second. Zero is a closed loop.
  double duration_s = 2;
  // Fills the volume first, compares every read, and reads the whole volume at the end. Costs much more CPU time.
  bool is_verified = false;

  [[nodiscard]] uint64_t get_max_request_bytes() const {
    return std::max<uint64_t>(request_bytes, is_verified ? kScanRequestBytes : 0);
  }
};

struct Request {
  Operation operation = Operation::kRead;
  uint32_t slot_index = 0;  // Below queue_depth, and unique among the requests in flight.
  uint64_t offset = 0;
  uint32_t length = 0;
  ByteSpan data;  // Of a write. Valid until the request has finished.
};

struct WorkloadResult {
  std::vector<float> latencies_us;  // From the scheduled send time.
  double elapsed_s = 0;
  uint64_t verified_byte_count = 0;
};

// Chooses the requests for one volume and checks their results. Performs no I/O.
class Workload {
 public:
  Workload(const WorkloadOptions& options, uint64_t volume_bytes, uint64_t seed);

  // Returns the next request if one is due at `now_s` and the queue has room.
  std::optional<Request> start_request(double now_s);
  // `data` is the payload of a read. Aborts if a verified workload expects other data.
  void finish_request(uint32_t slot_index, ByteSpan data, double now_s);

  [[nodiscard]] const Request& get_request(uint32_t slot_index) const { return slots_.at(slot_index).request; }
  // Returns the time of the next arrival of an open loop whose queue has room.
  [[nodiscard]] std::optional<double> get_arrival_time() const;
  [[nodiscard]] bool has_ended() const { return phase_ == Phase::kEnded; }
  [[nodiscard]] const WorkloadResult& get_result() const { return result_; }

 private:
  enum class Phase { kFill, kMeasure, kReadBack, kEnded };
  struct Slot {
    Request request;
    double scheduled_time_s = 0;
    std::vector<uint8_t> data;
  };

  [[nodiscard]] bool is_phase_exhausted(double now_s) const;
  [[nodiscard]] uint64_t count_requests_per_pass() const { return volume_bytes_ / options_.request_bytes; }
  uint64_t draw_offset();
  [[nodiscard]] bool overlaps_running_request(const Request& request) const;
  void record_write(Slot& slot);
  void verify_read(const Request& request, ByteSpan data);

  WorkloadOptions options_;
  uint64_t volume_bytes_;
  Random random_;
  Phase phase_;
  uint64_t started_count_ = 0;  // In this phase.
  uint64_t pass_stride_ = 1;    // Coprime to count_requests_per_pass().
  double start_time_s_ = 0;
  double arrival_time_s_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indices_;
  // The seed of each sector's contents, or 0 for zeros. Empty unless is_verified.
  std::vector<uint64_t> sector_seeds_;
  WorkloadResult result_;
};

}  // namespace fedpool::block_load
