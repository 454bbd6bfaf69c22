#include "slo/repair_timeline.h"

#include <fmt/format.h>

#include <cmath>

namespace fedpool::simulation {
namespace {

constexpr Duration kPollInterval = 50ms;

double get_device_iops(const SimulatedServer& server) {
  return server.get_instance()->get_ledger().get_totals().device_iops();
}

nlohmann::json describe_server(server::Server& server, double idle_iops) {
  const proto::Bid& bid = server.get_ledger().get_totals();
  nlohmann::json replicas = nlohmann::json::array();
  for (const proto::Grant& grant : server.get_ledger().list_movable_grants()) {
    replicas.push_back({{"shard", fmt::format("{:x}/{}", grant.pool_id(), grant.shard_index())},
                        {"capacity_bytes", grant.capacity_bytes()},
                        {"used_bytes", server.get_store().get_used_bytes(GrantId{grant.grant_id()})},
                        {"iops", grant.iops()},
                        {"write_iops", grant.write_iops()}});
  }
  return {{"rack", bid.server().rack()},
          {"is_failed", false},
          {"capacity_bytes", bid.sellable_bytes()},
          {"lendable_bytes", bid.lendable_bytes()},
          {"iops", market::get_iops_limit(bid)},
          {"idle_iops", idle_iops},
          {"replicas", replicas}};
}

}  // namespace

RepairTimeline::RepairTimeline(SimulatedCluster& cluster, const std::vector<PoolId>& pool_ids)
    : cluster_(cluster), pool_ids_(pool_ids) {
  for (const SimulatedServer& server : cluster.get_servers())
    survivors_[server.get_name()].at_start = get_counters(server);
}

void RepairTimeline::record_fault(const SimulatedServer& server) {
  const TimePoint now = cluster_.get_simulation().get_time();
  if (failed_servers_.empty()) {
    fault_time_ = now;
    for (auto& [name, progress] : survivors_) {
      const SimulatedServer& other = cluster_.get_server(name);
      progress.after_copy = progress.before_copy = get_counters(other);
      const double used_units = progress.before_copy.device_units - progress.at_start.device_units;
      progress.idle_iops = get_device_iops(other) - used_units / to_seconds(now - start_time_);
      if (const SharedLink* link = other.get_process().get_link()) {
        const auto used_bytes = static_cast<double>(progress.before_copy.link_bytes - progress.at_start.link_bytes);
        idle_link_rates_[link] = link->incoming.get_bytes_per_second() - used_bytes / to_seconds(now - start_time_);
      }
      fleet_state_[name] = describe_server(*other.get_instance(), progress.idle_iops);
    }
  }
  if (now != fault_time_) return;
  failed_servers_.insert(server.get_name());
  fleet_state_[server.get_name()]["is_failed"] = true;
  survivors_.erase(server.get_name());
  for (const proto::Grant& grant : server.get_instance()->get_ledger().list_movable_grants()) {
    lost_bytes_ += server.get_instance()->get_store().get_used_bytes(GrantId{grant.grant_id()});
  }
}

void RepairTimeline::advance_time(Duration duration) {
  for (; duration >= kPollInterval && !failed_servers_.empty() && !redundancy_delay_; duration -= kPollInterval) {
    cluster_.advance_time(kPollInterval);
    poll_pools();
    poll_servers();
  }
  cluster_.advance_time(duration);
}

std::string RepairTimeline::format_report() const {
  if (failed_servers_.empty()) return "";
  uint64_t moved_bytes = 0;
  for (const PoolId pool_id : pool_ids_) moved_bytes += cluster_.get_pool_status(pool_id).counters().moved_bytes();
  const auto get_seconds = [](std::optional<Duration> delay) { return delay ? to_seconds(*delay) : INFINITY; };
  const double bound_s = compute_bound_seconds();
  return fmt::format(
      "first_move_after_s={:.2f} redundant_after_s={:.2f} repair_bound_s={:.2f} repair_over_bound={:.2f} "
      "moved_per_lost_byte={:.2f} ",
      get_seconds(first_move_delay_), get_seconds(redundancy_delay_), bound_s,
      (get_seconds(redundancy_delay_) - get_seconds(first_move_delay_)) / bound_s,
      static_cast<double>(moved_bytes) / static_cast<double>(lost_bytes_));
}

double RepairTimeline::compute_bound_seconds() const {
  double idle_iops = 0;
  double idle_link_rate = 0;
  auto uncounted_rates = idle_link_rates_;
  for (const auto& [name, progress] : survivors_) {
    idle_iops += progress.idle_iops;
    idle_link_rate += std::exchange(uncounted_rates[cluster_.get_server(name).get_process().get_link()], 0);
  }
  const auto lost_bytes = static_cast<double>(lost_bytes_);
  return std::max(2 * lost_bytes / kIoUnitBytes / idle_iops, idle_link_rate > 0 ? lost_bytes / idle_link_rate : 0);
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

void RepairTimeline::poll_servers() {
  const Duration delay = cluster_.get_simulation().get_time() - fault_time_;
  for (auto& [name, progress] : survivors_) {
    const SimulatedServer& server = cluster_.get_server(name);
    if (server.get_instance() == nullptr) continue;
    const Counters counters = get_counters(server);
    if (!first_move_delay_ || counters.repair_units == progress.before_copy.repair_units) {
      progress.before_copy = progress.after_copy = counters;
      progress.copy_start = progress.copy_end = delay;
    } else if (counters.repair_units > progress.after_copy.repair_units) {
      progress.after_copy = counters;
      progress.copy_end = delay;
    }
  }
}

std::string RepairTimeline::format_servers() const {
  std::string text;
  if (failed_servers_.empty()) return text;
  for (const auto& [name, progress] : survivors_) {
    const SimulatedServer& server = cluster_.get_server(name);
    if (server.get_instance() == nullptr) continue;
    const market::Ledger& ledger = server.get_instance()->get_ledger();
    const proto::Bid& bid = ledger.get_totals();
    uint64_t copied_bytes = 0;
    for (const auto& [grant_id, grant] : ledger.get_grants()) {
      if (const auto status = server.get_instance()->get_replica_host().get_status(grant_id))
        copied_bytes += status->copied_bytes;
    }
    const double capacity_units =
        std::max(1.0, bid.device_iops() * to_seconds(progress.copy_end - progress.copy_start));
    const auto get_increase = [&](double Counters::* field) {
      return progress.after_copy.*field - progress.before_copy.*field;
    };
    text += fmt::format(
        "{} {} iops={} idle_iops={:.0f} granted_bytes={:.2f} granted_iops={:.2f} repair_units={:.0f} written_units={} "
        "copy_s={:.2f}-{:.2f} utilization={:.2f} (repair={:.2f} tenants={:.2f})\n",
        name, server.get_rack(), bid.device_iops(), progress.idle_iops,
        static_cast<double>(bid.granted_bytes()) / bid.sellable_bytes(), bid.granted_iops() / bid.device_iops(),
        get_increase(&Counters::repair_units), copied_bytes / kIoUnitBytes, to_seconds(progress.copy_start),
        to_seconds(progress.copy_end), get_increase(&Counters::device_units) / capacity_units,
        get_increase(&Counters::repair_units) / capacity_units, get_increase(&Counters::tenant_units) / capacity_units);
  }
  return text;
}

RepairTimeline::Counters RepairTimeline::get_counters(const SimulatedServer& server) const {
  const shaper::Shaper& shaper = server.get_instance()->get_shaper();
  Counters counters{.device_units = shaper.get_device_counters().io_units};
  for (const PoolId pool_id : pool_ids_) {
    const auto units = shaper.get_pool_counters(pool_id).delivered_units;
    counters.repair_units += units[static_cast<size_t>(shaper::IoClass::kRepair)];
    counters.tenant_units += units[static_cast<size_t>(shaper::IoClass::kWithinBudget)];
  }
  if (const SharedLink* link = server.get_process().get_link()) counters.link_bytes = link->incoming.get_byte_count();
  return counters;
}

}  // namespace fedpool::simulation
