#include "slo_model/repair_timeline.h"

#include <fmt/format.h>

#include <cmath>

namespace fedpool::simulation {
namespace {

constexpr Duration kPollInterval = 50ms;

double get_device_iops(const SimulatedServer& server) {
  return server.get_instance()->get_ledger().get_totals().device_iops();
}

}  // namespace

RepairTimeline::RepairTimeline(SimulatedCluster& cluster, const std::vector<PoolId>& pool_ids)
    : cluster_(cluster), pool_ids_(pool_ids) {}

void RepairTimeline::record_fault(const SimulatedServer& server) {
  const TimePoint now = cluster_.get_simulation().get_time();
  if (failed_servers_.empty()) {
    fault_time_ = now;
    idle_iops_ = (start_units_ - count_device_units()) / to_seconds(now - start_time_);
    for (const SimulatedServer& other : cluster_.get_servers()) idle_iops_ += get_device_iops(other);
  }
  if (now != fault_time_) return;
  failed_servers_.insert(server.get_name());
  idle_iops_ -= get_device_iops(server);
  for (const proto::Grant& grant : server.get_instance()->get_ledger().list_movable_grants()) {
    lost_bytes_ += server.get_instance()->get_store().get_used_bytes(GrantId{grant.grant_id()});
  }
}

void RepairTimeline::advance_time(Duration duration) {
  for (; duration >= kPollInterval && !failed_servers_.empty() && !redundancy_delay_; duration -= kPollInterval) {
    cluster_.advance_time(kPollInterval);
    poll_pools();
  }
  cluster_.advance_time(duration);
}

std::string RepairTimeline::format_report() const {
  if (failed_servers_.empty()) return "";
  uint64_t moved_bytes = 0;
  for (const PoolId pool_id : pool_ids_) moved_bytes += cluster_.get_pool_status(pool_id).counters().moved_bytes();
  const auto get_seconds = [](std::optional<Duration> delay) { return delay ? to_seconds(*delay) : INFINITY; };
  const double bound_s = 2 * static_cast<double>(lost_bytes_) / kIoUnitBytes / idle_iops_;
  return fmt::format(
      "first_move_after_s={:.2f} redundant_after_s={:.2f} repair_bound_s={:.2f} repair_over_bound={:.2f} "
      "moved_per_lost_byte={:.2f} ",
      get_seconds(first_move_delay_), get_seconds(redundancy_delay_), bound_s,
      (get_seconds(redundancy_delay_) - get_seconds(first_move_delay_)) / bound_s,
      static_cast<double>(moved_bytes) / static_cast<double>(lost_bytes_));
}

void RepairTimeline::poll_pools() {
  const Duration delay = cluster_.get_simulation().get_time() - fault_time_;
  bool is_redundant = true;
  for (const PoolId pool_id : pool_ids_) {
    const proto::PoolStatus status = cluster_.get_pool_status(pool_id);
    if (status.move_count() > 0 && !first_move_delay_) first_move_delay_ = delay;
    is_redundant &=
        !status.name().empty() && status.min_copy_count() >= status.target().copies() &&
        std::ranges::none_of(status.members(), [&](const auto& name) { return failed_servers_.contains(name); });
  }
  if (is_redundant) redundancy_delay_ = delay;
}

double RepairTimeline::count_device_units() const {
  double units = 0;
  for (const SimulatedServer& server : cluster_.get_servers()) {
    units += server.get_instance()->get_shaper().get_device_counters().io_units;
  }
  return units;
}

}  // namespace fedpool::simulation
