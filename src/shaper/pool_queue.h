#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"

namespace fedpool::shaper {

// What one pool has queued in one tier of a shaper. Gives the start tags for start-time fair queueing among the pools,
// and among the volumes of each.
class PoolQueue {
 public:
  struct Entry {
    VolumeId volume_id{};
    uint64_t byte_count = 0;
    Duration service_time{};
  };

  // Returns the request's start tag. `weighted_time` is its service time divided by its weight.
  Duration add_request(const Entry& entry, Duration weighted_time, Duration virtual_time) {
    const bool was_empty = request_count_++ == 0;
    if (was_empty) flows_.erase(flows_.begin(), flows_.end());
    byte_count_ += entry.byte_count;
    service_time_ += entry.service_time;
    Flow& flow = flows_[entry.volume_id];
    queued_flow_count_ += flow.request_count++ == 0;
    const Duration tag = std::max(was_empty ? finish_tag_ : flow.finish_tag, virtual_time);
    // The volumes divide the weight of their pool.
    finish_tag_ = flow.finish_tag = tag + weighted_time * queued_flow_count_;
    return tag;
  }

  void remove_request(const Entry& entry) {
    --request_count_;
    byte_count_ -= entry.byte_count;
    service_time_ -= entry.service_time;
    queued_flow_count_ -= --flows_.at(entry.volume_id).request_count == 0;
  }

  [[nodiscard]] size_t get_request_count() const { return request_count_; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] Duration get_service_time() const { return service_time_; }

 private:
  struct Flow {
    size_t request_count = 0;
    Duration finish_tag{};
  };

  size_t request_count_ = 0;
  uint64_t byte_count_ = 0;
  Duration service_time_{};
  Duration finish_tag_{};
  absl::flat_hash_map<VolumeId, Flow> flows_;  // Since the queue was last empty.
  int queued_flow_count_ = 0;
};

}  // namespace fedpool::shaper
