#include "measurements.h"

#include <fmt/core.h>

#include <numeric>

#include "pool/reconciler/repair_deadline.h"

namespace fedpool::scale {
namespace {

using CopysetBytes = std::map<ServerSet, double>;

constexpr Duration kYear = 8766h;
// Of one server: a typical disk, and three permanent failures an hour among 18,000 servers.
constexpr std::array kAnnualFailureRates = {std::pair("", 0.02), std::pair("_in_churn", 3.0 * 8766 / 18'000)};

struct GrantedAmounts {
  double bytes = 0;
  double iops = 0;
};

GrantedAmounts sum_replica_grants(const ModelServer& server) {
  GrantedAmounts sum;
  for (const auto& [grant_id, grant] : server.instance->get_ledger().get_grants()) {
    if (grant.is_standby()) continue;
    sum.bytes += static_cast<double>(grant.capacity_bytes());
    sum.iops += grant.iops();
  }
  return sum;
}

void report_sold_fractions(Fleet& fleet, Report& report) {
  GrantedAmounts granted;
  GrantedAmounts installed;
  for (const ModelServer& server : fleet.get_servers()) {
    const GrantedAmounts sum = sum_replica_grants(server);
    granted = {granted.bytes + sum.bytes, granted.iops + sum.iops};
    installed.bytes += static_cast<double>(server.generation.capacity_bytes);
    installed.iops += server.generation.profile.iops;
  }
  report.add_figure("sold_capacity_fraction", granted.bytes / installed.bytes);
  report.add_figure("sold_iops_fraction", granted.iops / installed.iops);
}

// The repair of a server takes the grace period, plus the time that its busiest peer needs to read its part.
std::vector<double> estimate_repair_seconds(Fleet& fleet, const CopysetBytes& copysets) {
  const auto get_bandwidth = [&](size_t index) { return fleet.get_servers()[index].generation.get_repair_bandwidth(); };
  std::map<std::pair<size_t, size_t>, double> seconds_by_pair;
  std::vector<double> repair_seconds(fleet.get_servers().size());
  for (const auto& [copyset, bytes] : copysets) {
    const double bandwidth = std::transform_reduce(copyset.begin(), copyset.end(), 0.0, std::plus(), get_bandwidth);
    for (const size_t failed : copyset) {
      const Duration grace_period =
          pool::compute_repair_deadline({.stored_bytes = fleet.get_servers()[failed].generation.capacity_bytes}, {})
              .time_since_epoch();
      for (const size_t source : copyset) {
        if (source == failed) continue;
        const double seconds = seconds_by_pair[{failed, source}] += bytes / (bandwidth - get_bandwidth(failed));
        repair_seconds[failed] = std::max(repair_seconds[failed], to_seconds(grace_period) + seconds);
      }
    }
  }
  return repair_seconds;
}

// A copyset is lost if one of its servers fails while all its others are under repair, and loses its majority if one of
// the two others is. Failures are independent.
void report_durability(Fleet& fleet, const CopysetBytes& copysets, Report& report) {
  const std::vector<double> repair_seconds = estimate_repair_seconds(fleet, copysets);
  report.add_distribution("estimated_server_repair_s", repair_seconds);
  for (const auto& [suffix, failure_rate] : kAnnualFailureRates) {
    double loss_rate = 0;
    double majority_loss_rate = 0;
    std::set<std::pair<size_t, size_t>> counted_pairs;
    for (const auto& [copyset, bytes] : copysets) {
      for (const size_t last : copyset) {
        double rate = failure_rate;
        for (const size_t other : copyset) {
          if (other == last) continue;
          const double repair_probability = failure_rate * repair_seconds[other] / to_seconds(kYear);
          rate *= repair_probability;
          if (counted_pairs.emplace(last, other).second) majority_loss_rate += failure_rate * repair_probability;
        }
        loss_rate += rate;
      }
    }
    report.add_figure(fmt::format("annual_loss_probability{}", suffix), loss_rate);
    report.add_figure(fmt::format("annual_majority_losses{}", suffix), majority_loss_rate);
  }
}

}  // namespace

void Report::add_figure(const std::string& name, double value) {
  figures_.push_back(fmt::format("{}={:.6g}", name, value));
  fmt::print(stderr, "measured {}\n", figures_.back());
}

void Report::add_target(const std::string& name, double value, double limit) {
  add_figure(name, value);
  if (value > limit) misses_.push_back(fmt::format("{} exceeds {}", figures_.back(), limit));
}

void Report::add_violation(const std::string& description) { violations_.push_back(description); }

void Report::add_distribution(const std::string& name, const std::vector<double>& values) {
  add_figure(name + "_mean", std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()));
  add_figure(name + "_max", std::ranges::max(values));
}

bool Report::print_summary(bool ignores_targets) const {
  for (const std::string& figure : figures_) fmt::print("{}\n", figure);
  for (const std::string& miss : misses_) fmt::print("MISSED {}\n", miss);
  for (const std::string& violation : violations_) fmt::print("VIOLATION {}\n", violation);
  fmt::print("{} missed targets, {} violations\n", misses_.size(), violations_.size());
  return violations_.empty() && (ignores_targets || misses_.empty());
}

CostMeter::CostMeter(Fleet& fleet) : fleet_(fleet), start_time_(fleet.get_simulation().get_time()) {
  for (const ModelServer& server : fleet.get_servers()) start_counters_.push_back(server.get_counters());
}

void CostMeter::report_costs(const std::string& prefix, Report& report) const {
  const double seconds = to_seconds(fleet_.get_simulation().get_time() - start_time_);
  std::map<std::string, std::vector<double>> values_by_name;
  for (size_t index = 0; index < start_counters_.size(); ++index) {
    const ModelServer& server = fleet_.get_servers()[index];
    if (!server.is_serving()) continue;
    const NodeCounters& end = server.get_counters();
    const NodeCounters& start = start_counters_[index];
    for (const auto& [name, counter] : {std::pair("messages_per_s", &NodeCounters::message_count),
                                        {"datagrams_per_s", &NodeCounters::datagram_count},
                                        {"handshakes_per_s", &NodeCounters::handshake_count},
                                        {"bytes_per_s", &NodeCounters::byte_count}}) {
      values_by_name[name].push_back(static_cast<double>(end.*counter - start.*counter) / seconds);
    }
    values_by_name["core_percent"].push_back(100 * to_seconds(end.host_time - start.host_time) / seconds);
    values_by_name["peers"].push_back(static_cast<double>(server.count_links_used_since(start_time_)));
    values_by_name["metadata_kib"].push_back(static_cast<double>(server.disk.metadata_bytes) / kKiB);
  }
  for (const auto& [name, values] : values_by_name) report.add_distribution(fmt::format("{}_{}", prefix, name), values);
}

void report_placement(Fleet& fleet, const PoolViews& pools, Report& report) {
  CopysetBytes copysets;
  std::map<std::string, std::vector<double>> values_by_name;
  for (const auto& [name, pool] : pools) {
    const proto::PoolLayout layout = *pool.manager->instance->get_pool_layout(PoolId{pool.status.pool_id()});
    for (const proto::ShardConfig& shard : layout.shards()) {
      ServerSet copyset;
      for (const proto::ShardMember& replica : shard.replicas())
        copyset.insert(Node::parse_index(replica.server().name()));
      copysets[copyset] += static_cast<double>(layout.target().capacity_bytes()) / layout.shards_size();
    }
    const ServerSet servers = list_pool_servers(pool.status);
    std::set<size_t> racks;
    for (const size_t index : servers) racks.insert(fleet.get_servers()[index].rack_index);
    values_by_name["pool_tb"].push_back(static_cast<double>(pool.status.target().capacity_bytes()) / kTB);
    values_by_name["pool_shards"].push_back(layout.shards_size());
    values_by_name["pool_servers"].push_back(static_cast<double>(servers.size()));
    values_by_name["pool_racks"].push_back(static_cast<double>(racks.size()));
  }
  report.add_figure("pools", static_cast<double>(pools.size()));
  report_sold_fractions(fleet, report);
  for (const auto& [name, values] : values_by_name) report.add_distribution(name, values);
  report.add_figure("copysets", static_cast<double>(copysets.size()));
  report_durability(fleet, copysets, report);
}

void check_ledgers(Fleet& fleet, Report& report) {
  std::mutex mutex;
  fleet.get_simulation().run_on_threads(fleet.get_servers().size(), [&](size_t index) {
    const ModelServer& server = fleet.get_servers()[index];
    if (!server.instance) return;
    const GrantedAmounts sum = sum_replica_grants(server);
    if (sum.bytes <= static_cast<double>(server.generation.capacity_bytes) &&
        sum.iops <= server.generation.profile.iops)
      return;
    const std::scoped_lock lock(mutex);
    report.add_violation(server.get_name() + " is overcommitted");
  });
}

proto::PoolCounters subtract_counters(const PoolViews& after, const PoolViews& before) {
  proto::PoolCounters sum;
  for (const auto& [name, pool] : after) {
    const proto::PoolCounters& end = pool.status.counters();
    const auto add_increase = [&, &start = before.at(name).status.counters()](auto field) {
      return (sum.*field)() + (end.*field)() - (start.*field)();
    };
    sum.set_started_move_count(add_increase(&proto::PoolCounters::started_move_count));
    sum.set_completed_move_count(add_increase(&proto::PoolCounters::completed_move_count));
    sum.set_moved_bytes(add_increase(&proto::PoolCounters::moved_bytes));
    sum.set_rejected_award_count(add_increase(&proto::PoolCounters::rejected_award_count));
    sum.set_unused_grant_count(add_increase(&proto::PoolCounters::unused_grant_count));
    sum.set_max_repair_grant_ms(std::max(sum.max_repair_grant_ms(), end.max_repair_grant_ms()));
  }
  return sum;
}

}  // namespace fedpool::scale
