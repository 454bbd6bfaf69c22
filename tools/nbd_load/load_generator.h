#pragma once

#include <libnbd.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "nbd_load/block_verifier.h"
#include "nbd_load/prefill_sequence.h"

namespace fedpool::nbd_load {

struct Workload {
  std::string uri;
  uint64_t seed = 0;
  uint64_t working_set_mib = 0;
  // See make_prefill_sequence().
  uint32_t aging_pass_count = 0;
  double duration_s = 0;
  // Mean of the Poisson arrivals, per second.
  double request_rate = 0;
  double read_percent = 0;
  double zipf_theta = 0;
  // All requests address this leading fraction of the working set.
  double hot_fraction = 1;
  int connection_count = 1;
  double p99_ms = 0;
  // The rate is request_rate during burst_duty of each period, and idle_fraction of it otherwise.
  double burst_period_s = 1;
  double burst_duty = 1;
  double idle_fraction = 1;
  // Pairs of request size in bytes and weight.
  std::vector<std::pair<uint64_t, double>> block_sizes;
  // Of reads and of writes separately, so that reads are still sent while writes are blocked.
  uint64_t max_in_flight_count = 0;
  // Spreads the working set's blocks evenly over the export, from first_sparse_block on. They must read as zeros and
  // are not prefilled. Requires requests of one block.
  bool is_sparse = false;
  uint64_t first_sparse_block = 0;
  // Divides the working set into chunks of 64 KiB, each at a pseudo-random offset in its own part of the export. No
  // request crosses a chunk. Requires aging_pass_count = 0.
  bool is_scattered = false;
  // How long the last phase retries while the export is unavailable.
  double read_back_timeout_s = 0;
};

// The requests that were scheduled in one 10 s interval.
struct Window {
  uint64_t request_count = 0;
  uint64_t on_time_count = 0;
  uint64_t success_count = 0;
};

struct OperationStatistics {
  uint64_t error_count = 0;
  uint64_t in_flight_count = 0;
  double max_latency_s = 0;
  std::vector<float> latencies_s;
};

struct LoadStatistics {
  OperationStatistics reads;
  OperationStatistics writes;
  std::vector<Window> windows;
  // For each window, the successful requests by floor(8 * log2(latency in microseconds)).
  std::vector<std::map<int, uint64_t>> latency_histograms;
  double completed_io_units = 0;
  double last_acknowledged_write_start_s = 0;
};

// Sends open-loop requests to one NBD export and verifies every block that it reads.
// Latency is measured from the scheduled send time.
class LoadGenerator {
 public:
  explicit LoadGenerator(Workload workload);

  // These return false on any error. open_connections() closes the previous connections.
  bool open_connections();
  bool write_working_set();
  bool read_working_set();
  // Reads one block at the start and one at the end of the working set. Its errors are not counted.
  bool probe_export();

  // Returns after duration_s, or once `is_stopped` is set.
  void run_workload(const std::atomic<bool>& is_stopped);

  [[nodiscard]] const LoadStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] uint64_t get_violation_count() const { return verifier_.get_violation_count(); }

 private:
  struct Request;

  bool run_unscored_requests(bool is_write, const std::vector<BlockSpan>& ranges);
  // `window` is null for a request that is not scored.
  void submit_request(bool is_write, uint64_t first_block, uint64_t block_count, Window* window, double scheduled_time);
  [[nodiscard]] uint64_t get_export_block(uint64_t block) const;
  void complete_request(const Request& request, int error);
  void poll_connections(double timeout_s);
  [[nodiscard]] uint64_t count_in_flight() const;
  bool wait_for_in_flight(uint64_t limit);

  Workload workload_;
  uint64_t block_count_;
  uint64_t block_stride_ = 1;
  BlockVerifier verifier_;
  LoadStatistics statistics_;
  double start_time_ = 0;
  uint64_t submit_count_ = 0;
  // Last, because closing a connection runs the callbacks of its requests.
  std::vector<std::unique_ptr<nbd_handle, decltype(&nbd_close)>> connections_;
};

}  // namespace fedpool::nbd_load
