#pragma once

#include <algorithm>
#include <map>

#include "membership/gossip.pb.h"

namespace fedpool::membership {

// The maintenance windows of servers and racks. Times are those of the gossip clock. Merging is commutative and
// idempotent.
class MaintenanceSchedule {
 public:
  // Beyond it, the window that started first is dropped.
  static constexpr size_t kMaxWindowCount = 1024;

  // Of two windows with one scope, the one with the later start wins. Returns whether the schedule changed.
  bool merge_window(const proto::MaintenanceWindow& window);
  // Follows the later of the server's own window and that of its rack. Returns 0 outside a window.
  [[nodiscard]] uint64_t get_remaining_ms(const proto::ServerRef& server, uint64_t now) const;
  [[nodiscard]] std::vector<proto::MaintenanceWindow> list_open_windows(uint64_t now) const;
  // A window with this start_time wins over all present ones.
  [[nodiscard]] uint64_t get_next_start_time(uint64_t now) const { return std::max(now, latest_start_time_ + 1); }
  [[nodiscard]] uint32_t get_checksum() const { return checksum_; }
  void write_windows(proto::GossipState& state) const;

 private:
  std::map<std::pair<std::string, uint64_t>, proto::MaintenanceWindow> windows_;  // By rack and server_id.
  uint64_t latest_start_time_ = 0;
  uint32_t checksum_ = 0;
};

}  // namespace fedpool::membership
