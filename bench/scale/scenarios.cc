#include "scenarios.h"

#include <fmt/format.h>
#include <malloc.h>

#include "admin/removal_policy.h"
#include "base/check.h"
#include "base/server_ref.h"
#include "runtime/condition.h"

namespace fedpool::scale {
namespace {

constexpr Duration kSettleTimeout = 48h;
constexpr uint32_t kCopySpeedup = 25;
// The bound has no grace period, and lets every server supply any shard.
constexpr double kMaxRepairTimePerBound = 3;
constexpr Duration kProgressInterval = 30min;
// Covers the longest period of any routine message.
constexpr Duration kIdleDuration = 30s;
constexpr Duration kEarlyIdleDelay = 10s;
constexpr Duration kDetectionDuration = 10s;

constexpr Duration kEventInterval = 2min;
constexpr Duration kRemovalDelay = 2h;
constexpr Duration kGrowthInterval = 2h;
constexpr Duration kStartupSpread = 3s;
constexpr Duration kColdStartTimeout = 1min;

double divide_counts(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(std::max<uint64_t>(1, divisor));
}

double get_seconds_since(Fleet& fleet, TimePoint start_time) {
  return to_seconds(fleet.get_modelled_time() - start_time);
}

void print_progress(Fleet& fleet, const PoolViews& pools) {
  uint64_t move_count = 0;
  std::vector<std::string> problems;
  for (const auto& [name, pool] : pools) {
    move_count += pool.status.move_count();
    if (!pool.status.reasons().empty())
      problems.push_back(fmt::format("{}: {}", name, fmt::join(pool.status.reasons(), "; ")));
  }
  fmt::print(stderr, "time={:.0f}s managers={} moves={} degraded={} {:.300}\n", get_seconds_since(fleet, {}),
             pools.size(), move_count, problems.size(), problems.empty() ? "" : problems.front());
}

// Calls `observe_pools` at each poll, and stops only once it returns true.
PoolViews wait_until_settled(
    Fleet& fleet, Report& report,
    absl::FunctionRef<bool(const PoolViews&)> observe_pools = [](const PoolViews&) { return true; }) {
  PoolViews pools;
  TimePoint progress_time = fleet.get_modelled_time();
  const auto is_settled = [&] {
    pools = fleet.inspect_pools();
    check_ledgers(fleet, report);
    if (fleet.get_modelled_time() >= progress_time) {
      print_progress(fleet, pools);
      progress_time += kProgressInterval;
    }
    return observe_pools(pools) && fleet.are_pools_settled(pools);
  };
  fleet.set_copy_speedup(kCopySpeedup);
  FEDPOOL_CHECK(fleet.wait_until(is_settled, kSettleTimeout / kCopySpeedup), "the pools have not settled");
  fleet.set_copy_speedup(1);
  return pools;
}

struct Holdings {
  uint64_t replica_count = 0;
  uint64_t byte_count = 0;
};

// A zero `pool_id` selects every pool.
Holdings sum_holdings(Fleet& fleet, const ServerSet& servers, uint64_t pool_id = 0) {
  Holdings sum;
  for (const size_t index : servers) {
    for (const auto& [grant_id, grant] : fleet.get_servers()[index].instance->get_ledger().get_grants()) {
      if (grant.is_standby() || (pool_id != 0 && grant.pool_id() != pool_id)) continue;
      sum = {sum.replica_count + 1, sum.byte_count + grant.capacity_bytes()};
    }
  }
  return sum;
}

double sum_written_bytes(Fleet& fleet, const ServerSet& servers) {
  double byte_count = 0;
  for (const size_t index : servers) {
    const ModelServer& server = fleet.get_servers()[index];
    byte_count += to_seconds(server.repair_write_time) * server.generation.get_repair_bandwidth();
  }
  return byte_count;
}

bool uses_any_server(const PoolView& pool, const ServerSet& servers) {
  return std::ranges::any_of(list_pool_servers(pool.status), [&](size_t index) { return servers.contains(index); });
}

void report_bystanders(const PoolViews& before, const PoolViews& after, const ServerSet& failed_servers,
                       Report& report) {
  double touched_count = 0;
  double election_count = 0;
  double move_count = 0;
  for (const auto& [name, pool] : before) {
    if (uses_any_server(pool, failed_servers)) {
      ++touched_count;
      continue;
    }
    election_count += static_cast<double>(after.at(name).term - pool.term);
    move_count += static_cast<double>(after.at(name).status.counters().started_move_count() -
                                      pool.status.counters().started_move_count());
  }
  report.add_figure("rack_pools_touched", touched_count);
  report.add_target("rack_bystander_elections", election_count, 0);
  report.add_target("rack_bystander_moves", move_count, 0);
}

// Returns the time in which the servers and uplinks could copy `byte_count` bytes if all took equal part.
double compute_repair_bound_seconds(Fleet& fleet, uint64_t byte_count) {
  double bandwidth = 0;
  for (const ModelServer& server : fleet.get_servers())
    bandwidth += server.is_serving() ? server.generation.get_repair_bandwidth() : 0;
  const RackUplinks* uplinks = fleet.get_servers().front().uplinks;
  const double uplink_bandwidth =
      uplinks == nullptr ? INFINITY : uplinks->get_bytes_per_second() * static_cast<double>(fleet.get_rack_count() - 1);
  return static_cast<double>(byte_count) / std::min(bandwidth / 2, uplink_bandwidth);
}

void report_copy_times(Fleet& fleet, Report& report) {
  std::vector<double> read_seconds;
  std::vector<double> write_seconds;
  for (const ModelServer& server : fleet.get_servers()) {
    read_seconds.push_back(to_seconds(server.repair_read_time));
    write_seconds.push_back(to_seconds(server.repair_write_time));
  }
  report.add_distribution("rack_source_busy_s", read_seconds);
  report.add_distribution("rack_destination_busy_s", write_seconds);
}

ModelServer& draw_active_server(Fleet& fleet) {
  while (true) {
    auto& servers = fleet.get_servers();
    ModelServer& server = servers[1 + fleet.get_simulation().get_random().draw_below(servers.size() - 1)];
    if (server.is_serving() && !server.instance->get_ledger().is_draining()) return server;
  }
}

void stop_drained_servers(Fleet& fleet) {
  for (ModelServer& server : fleet.get_servers()) {
    if (!server.is_serving() || !server.instance->get_ledger().is_draining()) continue;
    const auto record = server.instance->get_membership().find_server(get_server_id(server.instance->get_ref()));
    if (!record || record->offer().state() != proto::ServerOffer::DRAINED) continue;
    server.cut_power();
    server.disk = {};
  }
}

// Prints the means over the running servers, and the metadata by the first part of its key.
void print_growth(Fleet& fleet, Duration elapsed_time) {
  uint64_t server_count = 0;
  uint64_t known_count = 0;
  std::map<std::string, uint64_t> bytes_by_prefix;
  for (const ModelServer& server : fleet.get_servers()) {
    if (!server.is_serving()) continue;
    ++server_count;
    known_count += server.instance->get_membership().list_known_servers().size();
    for (const auto& [key, value] : server.disk.metadata)
      bytes_by_prefix[key.substr(0, key.find('/'))] += key.size() + value->size();
  }
  uint64_t membership_count = 0;
  for (const auto& [name, pool] : fleet.inspect_pools()) membership_count += list_pool_servers(pool.status).size();
  const struct mallinfo2 heap = mallinfo2();
  fmt::print(stderr, "churn_hours={} servers={} known_servers={} servers_per_pool={} heap_kib={} metadata_bytes:",
             elapsed_time / 1h, server_count, known_count / server_count, membership_count / fleet.get_pool_count(),
             (heap.uordblks + heap.hblkhd) / server_count / kKiB);
  for (const auto& [prefix, bytes] : bytes_by_prefix) fmt::print(stderr, " {}={}", prefix, bytes / server_count);
  fmt::print(stderr, "\n");
}

void measure_idle_costs(Fleet& fleet, const std::string& prefix, Duration duration, Report& report) {
  const CostMeter meter(fleet);
  fleet.get_simulation().advance_time(duration);
  meter.report_costs(prefix, report);
}

void measure_cluster_status(Fleet& fleet, const std::string& prefix, Report& report) {
  fleet.run_as_operator([&](Runtime& runtime, admin::AdminClient& client) -> Task<> {
    const TimePoint start_time = runtime.get_time();
    const uint64_t& byte_count = fleet.get_servers().front().get_counters().byte_count;
    const uint64_t start_byte_count = byte_count;
    const Status status = (co_await client.get_cluster_status(admin::PoolDetail::kSummary)).status();
    if (!status.ok()) report.add_violation("cluster status failed: " + status.ToString());
    report.add_figure(prefix + "_cluster_status_s", to_seconds(runtime.get_time() - start_time));
    report.add_figure(prefix + "_cluster_status_kib", divide_counts(byte_count - start_byte_count, kKiB));
  });
}

Task<> attach_pool(ModelServer& host, std::vector<Address> join_addresses, std::string pool_name,
                   std::atomic<size_t>& attached_count) {
  while (!host.is_serving()) co_await sleep_for(host, 10ms);
  directory::DirectoryClient directory(host, host.instance->get_endpoint(), std::move(join_addresses));
  while (!(co_await directory.fetch_layout(pool_name)).ok()) co_await sleep_for(host, 1s);
  ++attached_count;
}

}  // namespace

void run_setup(Fleet& fleet, Duration idle_delay, Report& report) {
  report.add_figure("servers", static_cast<double>(fleet.get_servers().size()));
  fleet.start_servers();
  report.add_figure("fleet_ready_s", get_seconds_since(fleet, {}));

  const TimePoint start_time = fleet.get_modelled_time();
  const std::vector<std::string> errors = fleet.create_pools();
  report.add_target(
      "creation_s_per_4000_pools",
      get_seconds_since(fleet, start_time) * divide_counts(4000, std::max<size_t>(4000, fleet.get_pool_count())), 60);
  report.add_target("refused_pools", static_cast<double>(errors.size()), 0);
  for (const std::string& error : errors) fmt::print(stderr, "refused {}\n", error);

  report_placement(fleet, wait_until_settled(fleet, report), report);
  fleet.get_simulation().advance_time(kEarlyIdleDelay);
  measure_idle_costs(fleet, "early_idle", kIdleDuration, report);
  if (idle_delay > kEarlyIdleDelay + kIdleDuration) {
    measure_idle_costs(fleet, "settling", idle_delay - kEarlyIdleDelay - kIdleDuration, report);
    measure_idle_costs(fleet, "idle", kIdleDuration, report);
  }
  measure_cluster_status(fleet, "idle", report);
}

void run_rack_failure(Fleet& fleet, Report& report) {
  const PoolViews before = wait_until_settled(fleet, report);
  ServerSet rack;
  for (const ModelServer& server : fleet.get_servers()) {
    if (server.rack_index == fleet.get_rack_count() - 1 && server.is_serving()) rack.insert(server.get_index());
  }
  const Holdings lost = sum_holdings(fleet, rack);
  const TimePoint start_time = fleet.get_modelled_time();
  for (const size_t index : rack) fleet.get_servers()[index].cut_power();
  const CostMeter detection_meter(fleet);
  fleet.get_simulation().advance_time(kDetectionDuration);
  detection_meter.report_costs("rack_first_10s", report);

  measure_cluster_status(fleet, "rack", report);

  const CostMeter repair_meter(fleet);
  const auto is_granted = [&] {
    check_ledgers(fleet, report);
    return subtract_counters(fleet.inspect_pools(), before).started_move_count() >= lost.replica_count;
  };
  if (!fleet.wait_until(is_granted, 15min, 5s)) report.add_violation("some lost replicas have no replacement");
  const double last_grant_seconds = get_seconds_since(fleet, start_time);
  report.add_figure("rack_fault_to_last_grant_s", last_grant_seconds);
  repair_meter.report_costs("rack_repair", report);
  std::optional<double> median_seconds;
  std::optional<double> p99_seconds;
  const PoolViews after = wait_until_settled(fleet, report, [&](const PoolViews& pools) {
    const double fraction = divide_counts(subtract_counters(pools, before).completed_move_count(), lost.replica_count);
    if (!median_seconds && fraction >= 0.5) median_seconds = get_seconds_since(fleet, start_time);
    if (!p99_seconds && fraction >= 0.99) p99_seconds = get_seconds_since(fleet, start_time);
    return true;
  });
  const proto::PoolCounters counters = subtract_counters(after, before);
  report_bystanders(before, after, rack, report);
  report.add_figure("rack_lost_replicas", static_cast<double>(lost.replica_count));
  report.add_figure("rack_lost_tb", divide_counts(lost.byte_count, kTB));
  report.add_target("rack_decision_to_grant_s", divide_counts(counters.max_repair_grant_ms(), 1000), 5);
  report.add_target("rack_rejected_awards_per_replica",
                    divide_counts(counters.rejected_award_count(), lost.replica_count), 0.2);
  report.add_target("rack_unused_grant_fraction", divide_counts(counters.unused_grant_count(), lost.replica_count),
                    0.01);
  report.add_target("rack_moves_per_lost_replica", divide_counts(counters.completed_move_count(), lost.replica_count),
                    1);
  report.add_target("rack_moved_per_lost_byte", divide_counts(counters.moved_bytes(), lost.byte_count), 1.1);
  report.add_figure("rack_fault_to_half_repaired_s", median_seconds.value_or(NAN));
  report.add_figure("rack_fault_to_99_percent_repaired_s", p99_seconds.value_or(NAN));
  report_copy_times(fleet, report);
  const double bound_seconds = compute_repair_bound_seconds(fleet, lost.byte_count);
  report.add_figure("rack_fleet_bound_s", bound_seconds);
  report.add_figure("rack_copy_time_per_bound",
                    (get_seconds_since(fleet, start_time) - last_grant_seconds) / bound_seconds);
  report.add_target("rack_fault_to_redundancy_s", get_seconds_since(fleet, start_time),
                    kMaxRepairTimePerBound * bound_seconds);
}

void run_manager_pause(Fleet& fleet, Report& report) {
  const PoolViews before = wait_until_settled(fleet, report);
  const auto& [name, largest] = *std::ranges::max_element(
      before, {}, [](const auto& entry) { return entry.second.status.target().capacity_bytes(); });
  const uint64_t pool_id = largest.status.pool_id();
  ServerSet drained;
  for (const std::string& member : largest.status.members()) {
    const size_t index = Node::parse_index(member);
    if (index != largest.manager->get_index() && sum_holdings(fleet, drained, pool_id).byte_count < 2 * kTB)
      drained.insert(index);
  }
  const uint64_t move_bytes = sum_holdings(fleet, drained, pool_id).byte_count;
  const double earlier_written_bytes = sum_written_bytes(fleet, drained);
  const TimePoint start_time = fleet.get_modelled_time();
  for (const size_t index : drained) fleet.drain_server(fleet.get_servers()[index]);
  const auto is_half_moved = [&] { return 2 * sum_holdings(fleet, drained, pool_id).byte_count <= move_bytes; };
  fleet.set_copy_speedup(kCopySpeedup);
  FEDPOOL_CHECK(fleet.wait_until(is_half_moved, kSettleTimeout / kCopySpeedup), "the drain makes no progress");
  fleet.set_copy_speedup(1);

  ModelServer& manager = *fleet.inspect_pools().at(name).manager;
  const uint64_t paused_replica_count = sum_holdings(fleet, {manager.get_index()}, pool_id).replica_count;
  const TimePoint pause_time = fleet.get_modelled_time();
  manager.set_state(Node::State::kPaused);
  FEDPOOL_CHECK(fleet.wait_until([&] { return fleet.inspect_pools().contains(name); }, 1min, 100ms),
                "no manager was elected");
  report.add_target("pause_failover_s", get_seconds_since(fleet, pause_time), 2);
  fleet.get_simulation().advance_time(1min);
  manager.set_state(Node::State::kRunning);

  const PoolViews after = wait_until_settled(
      fleet, report, [&](const PoolViews&) { return sum_holdings(fleet, drained).replica_count == 0; });
  const proto::PoolCounters counters = subtract_counters({*after.find(name)}, before);
  report.add_figure("pause_move_tb", divide_counts(move_bytes, kTB));
  report.add_target("pause_moved_per_drained_byte", divide_counts(counters.moved_bytes(), move_bytes), 1);
  // The pause may outlast the grace period of these replicas. Their repair then counts as moved bytes too.
  report.add_figure("pause_replicas_on_manager", static_cast<double>(paused_replica_count));
  report.add_figure("pause_cancelled_moves",
                    static_cast<double>(counters.started_move_count() - counters.completed_move_count()));
  // Of all pools. A move may choose one of these servers before its drain starts.
  report.add_figure("pause_copied_to_drained_servers_gb",
                    (sum_written_bytes(fleet, drained) - earlier_written_bytes) / 1e9);
  report.add_figure("pause_drain_s", get_seconds_since(fleet, start_time));
}

void run_cold_start(Fleet& fleet, Report& report) {
  const PoolViews before = wait_until_settled(fleet, report);
  std::vector<ModelServer*> servers;
  for (ModelServer& server : fleet.get_servers()) {
    if (server.is_serving()) servers.push_back(&server);
    server.cut_power();
  }
  ParallelSimulation& simulation = fleet.get_simulation();
  const TimePoint start_time = simulation.get_time();
  const CostMeter meter(fleet);
  for (size_t index = 0; index < servers.size(); ++index) {
    simulation.advance_time(start_time + kStartupSpread * static_cast<int64_t>(index) / std::ssize(servers) -
                            simulation.get_time());
    fleet.start_server(*servers[index]);
  }
  std::atomic<size_t> attached_count = 0;
  auto next_host = servers.rbegin();
  for (const auto& [name, pool] : before) {
    ModelServer& host = **next_host++;
    host.tasks.spawn(attach_pool(host, fleet.get_join_addresses(), name, attached_count));
  }
  PoolViews after;
  const auto is_serving = [&] {
    after = fleet.inspect_pools();
    print_progress(fleet, after);
    return attached_count == before.size() && fleet.are_pools_settled(after);
  };
  const bool has_recovered = fleet.wait_until(is_serving, kColdStartTimeout - kStartupSpread, 3s);
  report.add_target("cold_start_s", has_recovered ? to_seconds(simulation.get_time() - start_time) : INFINITY,
                    to_seconds(kColdStartTimeout));
  if (!has_recovered) report.add_violation("the pools have not recovered from the cold start");
  report.add_figure("cold_start_attached_pools", static_cast<double>(attached_count));
  report.add_target("cold_start_moves", static_cast<double>(subtract_counters(after, before).started_move_count()), 0);
  meter.report_costs("cold_start", report);
  for (ModelServer* server : servers) server->tasks.cancel_all();
}

void run_churn(Fleet& fleet, Duration duration, uint32_t speedup, Report& report) {
  enum class Event { kRestart, kPause, kFailure, kDrain, kArrival };
  using enum Event;
  constexpr std::array kEvents = {kFailure, kRestart, kPause,   kDrain,   kRestart,
                                  kPause,   kArrival, kRestart, kArrival, kRestart};
  ParallelSimulation& simulation = fleet.get_simulation();
  const PoolViews before = wait_until_settled(fleet, report);
  uint64_t lost_bytes = 0;
  std::map<size_t, TimePoint> failure_times;
  std::vector<double> repair_seconds;
  const auto observe_repairs = [&](const PoolViews& pools) {
    std::erase_if(failure_times, [&](const auto& failure) {
      if (std::ranges::any_of(pools, [&](const auto& entry) { return uses_any_server(entry.second, {failure.first}); }))
        return false;
      repair_seconds.push_back(get_seconds_since(fleet, failure.second));
      return true;
    });
    return failure_times.empty();
  };
  ModelServer& operator_host = fleet.get_servers().front();
  admin::AdminClient client(operator_host, operator_host.instance->get_endpoint(), fleet.get_join_addresses());
  admin::RemovalPolicy policy(operator_host, client, kRemovalDelay / speedup);
  TaskScope policy_checks;
  policy_checks.spawn(policy.run_checks());
  std::deque<const ModelServer*> departed_servers;
  int64_t skipped_failure_count = 0;
  fleet.set_copy_speedup(speedup);
  for (int64_t event_index = 0; event_index * kEventInterval < duration; ++event_index) {
    if (event_index % (kGrowthInterval / kEventInterval) == 0) print_growth(fleet, event_index * kEventInterval);
    const TimePoint next_event_time = simulation.get_time() + kEventInterval / speedup;
    Event event = kEvents[event_index % kEvents.size()];
    // Two failures may take a majority, which needs an operator. report_placement() gives the rate of that.
    if (event == kFailure && !failure_times.empty()) {
      event = kDrain;
      ++skipped_failure_count;
    }
    ModelServer& server = draw_active_server(fleet);
    if (event == kFailure || event == kDrain) {
      lost_bytes += sum_holdings(fleet, {server.get_index()}).byte_count;
      departed_servers.push_back(&server);
    }
    if (event == kFailure) failure_times[server.get_index()] = fleet.get_modelled_time();
    if (event == kFailure || event == kRestart) server.cut_power();
    if (event == kFailure) server.disk = {};
    if (event == kPause) server.set_state(Node::State::kPaused);
    if (event == kDrain) fleet.drain_server(server);
    if (event == kArrival) {
      fleet.start_server(fleet.add_replacement(*departed_servers.front()));
      departed_servers.pop_front();
    }
    simulation.advance_time(simulation.get_random().add_jitter(event == kRestart ? 40s : 10s));
    if (event == kRestart) fleet.start_server(server);
    if (event == kPause) server.set_state(Node::State::kRunning);
    do {
      if (!failure_times.empty()) observe_repairs(fleet.inspect_pools());
      check_ledgers(fleet, report);
      simulation.advance_time(std::clamp<Duration>(next_event_time - simulation.get_time(), 0s, 10s));
    } while (simulation.get_time() < next_event_time);
    stop_drained_servers(fleet);
  }
  const PoolViews after = wait_until_settled(fleet, report, observe_repairs);
  print_growth(fleet, duration);
  uint64_t election_count = 0;
  for (const auto& [name, pool] : after) election_count += pool.term - before.at(name).term;
  report.add_figure("churn_elections", static_cast<double>(election_count));
  report.add_figure("churn_failures_replaced_by_drains", static_cast<double>(skipped_failure_count));
  report.add_figure("churn_failed_or_drained_tb", divide_counts(lost_bytes, kTB));
  report.add_figure("churn_moved_tb", divide_counts(subtract_counters(after, before).moved_bytes(), kTB));
  report.add_distribution("churn_server_repair_s", repair_seconds);
}

}  // namespace fedpool::scale
