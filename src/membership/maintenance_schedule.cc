#include "membership/maintenance_schedule.h"

#include <algorithm>

#include "base/checksum.h"

namespace fedpool::membership {
namespace {

auto get_precedence(const proto::MaintenanceWindow& window) {
  return std::pair(window.start_time(), window.end_time());
}

uint32_t compute_checksum(const proto::MaintenanceWindow& window) {
  return compute_crc32c(to_bytes(window.SerializeAsString()));
}

}  // namespace

bool MaintenanceSchedule::merge_window(const proto::MaintenanceWindow& window) {
  if (window.start_time() == 0) return false;
  proto::MaintenanceWindow& stored = windows_[{window.rack(), window.server_id()}];
  if (get_precedence(window) <= get_precedence(stored)) return false;
  const uint32_t previous_checksum = checksum_;
  checksum_ += compute_checksum(window) - compute_checksum(stored);
  stored = window;
  latest_start_time_ = std::max(latest_start_time_, window.start_time());
  if (windows_.size() > kMaxWindowCount) {
    const auto oldest =
        std::ranges::min_element(windows_, {}, [](const auto& entry) { return get_precedence(entry.second); });
    checksum_ -= compute_checksum(oldest->second);
    windows_.erase(oldest);
  }
  return checksum_ != previous_checksum;
}

uint64_t MaintenanceSchedule::get_remaining_ms(const proto::ServerRef& server, uint64_t now) const {
  std::pair<uint64_t, uint64_t> latest;
  for (const auto entry : {windows_.find({server.rack(), 0}), windows_.find({"", server.server_id()})}) {
    if (entry != windows_.end()) latest = std::max(latest, get_precedence(entry->second));
  }
  return latest.second - std::min(latest.second, now);
}

std::vector<proto::MaintenanceWindow> MaintenanceSchedule::list_open_windows(uint64_t now) const {
  std::vector<proto::MaintenanceWindow> open_windows;
  for (const auto& [scope, window] : windows_) {
    if (window.end_time() > now) open_windows.push_back(window);
  }
  return open_windows;
}

void MaintenanceSchedule::write_windows(proto::GossipState& state) const {
  for (const auto& [scope, window] : windows_) *state.add_maintenance_windows() = window;
}

}  // namespace fedpool::membership
