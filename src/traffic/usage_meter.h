#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <optional>

#include "base/ids.h"
#include "pool/usage.pb.h"
#include "traffic/latency_histogram.h"

namespace fedpool::traffic {

// Counts the requests of each volume in one gateway session, and divides the counts into the batches of
// pool/usage.proto. Performs no I/O.
class UsageMeter {
 public:
  explicit UsageMeter(uint64_t session_id) : session_id_(session_id) {}

  void record_request(VolumeId volume_id, bool is_write, uint64_t byte_count, Duration latency);
  // Keeps the bytes of the latest request, but counts it as a part of an earlier one.
  void join_request_part(VolumeId volume_id, bool is_write);
  // Whether the pool's state has every request.
  [[nodiscard]] bool is_recorded() const { return !batch_ && changed_ids_.empty(); }
  // Makes the requests so far due, and is_flushed() false until the pool's state has them.
  void start_flush() { due_count_ = changed_ids_.size(); }
  [[nodiscard]] bool is_flushed() const { return !batch_ && due_count_ == 0; }
  // Returns the unconfirmed batch, or a new one if that is due, or null.
  const proto::UsageBatch* get_batch(TimePoint now);
  // Returns whether that ends the unconfirmed batch.
  bool confirm_batch(uint64_t recorded_sequence);

 private:
  struct Volume {
    proto::VolumeUsage usage;  // Since the volume's last batch. Its volume_id is 0 while it is empty.
    LatencyHistogram latencies;
    std::optional<TimePoint> batch_time;
  };

  uint64_t session_id_;
  uint64_t sequence_ = 0;
  absl::node_hash_map<VolumeId, Volume> volumes_;
  std::deque<VolumeId> changed_ids_;  // Oldest first.
  std::optional<proto::UsageBatch> batch_;
  std::optional<TimePoint> due_time_;
  size_t due_count_ = 0;  // Of the first of changed_ids_.
};

}  // namespace fedpool::traffic
