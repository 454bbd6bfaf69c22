#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/units.h"

namespace fedpool::shaper {

// The I/O units that each volume of one pool has recently queued on a device.
class VolumeLoads {
 public:
  void add_request(VolumeId volume_id, double io_units, TimePoint now) {
    if (now >= next_decay_time_) {
      if (now >= next_decay_time_ + kHalfLife) io_units_by_volume_.clear();
      absl::erase_if(io_units_by_volume_, [](auto& entry) { return (entry.second /= 2) < 1; });
      next_decay_time_ = now + kHalfLife;
    }
    io_units_by_volume_[volume_id] += io_units;
  }

  [[nodiscard]] double get_io_units(VolumeId volume_id) const {
    const auto position = io_units_by_volume_.find(volume_id);
    return position == io_units_by_volume_.end() ? 0 : position->second;
  }
  [[nodiscard]] size_t get_volume_count() const { return io_units_by_volume_.size(); }

 private:
  static constexpr Duration kHalfLife = 1s;

  absl::flat_hash_map<VolumeId, double> io_units_by_volume_;
  TimePoint next_decay_time_ = TimePoint::min();
};

}  // namespace fedpool::shaper
