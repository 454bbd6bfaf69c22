// Runs a scenario file on production servers and gateways with emulated devices, in simulated time. The data is not
// verified.

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <regex>

#include "base/quantity.h"
#include "replication/volume_layout.h"
#include "runtime/parallel.h"
#include "shaper/write_cost.h"
#include "simulation/cluster/simulated_cluster.h"
#include "slo/environment.h"
#include "slo/repair_timeline.h"
#include "slo/tenant.h"

namespace fedpool::simulation {
namespace {

using nlohmann::json;

constexpr Duration kEarlyFaultTime = 3s;

struct Options {
  std::string scenario_path;
  std::string fleet_state_path;
  uint64_t seed = 1;
  double iops_scale = 1;
  double prefill_scale = 1;
  double load_scale = 1;
  double snapshot_interval_s = 0;
  std::optional<uint32_t> aging_pass_count;
  std::string environment = "{}";
  bool uses_log_devices = false;
  bool is_prefill_serial = false;
  bool is_verbose = false;
  bool is_repair_only = false;
  bool checks_expectations = false;
};

struct PoolGroup {
  std::vector<PoolId> pool_ids;
  std::deque<TenantResults> results;  // By index in pool_ids.
  double promised_iops = 0;
  bool is_scored = true;
};

double get_quantile_ms(std::vector<Duration>& latencies, double quantile) {
  if (latencies.empty()) return 0;
  const auto position = latencies.begin() + std::lround(quantile * (latencies.size() - 1));
  std::ranges::nth_element(latencies, position);
  return to_seconds(*position) * 1000;
}

// Adds the repetitions and the undo actions, as tools/scenario/spec.py does.
json expand_events(const json& entries) {
  const std::map<std::string, std::string> undo_actions{
      {"kill", "restart"}, {"stop", "restart"}, {"pause", "resume"}, {"partition", "heal"}};
  json events = json::array();
  for (const json& entry : entries) {
    const json repeat = entry.value("repeat", json{{"count", 1}, {"period_s", 0}});
    for (int index = 0; index < repeat.at("count").get<int>(); ++index) {
      json event = entry;
      const double time_s = entry.at("at_s").get<double>() + index * repeat.at("period_s").get<double>();
      event["at_s"] = time_s;
      event.emplace("label", std::to_string(events.size()));
      events.push_back(event);
      const auto undo_action = undo_actions.find(entry.at("action"));
      if (!entry.contains("duration_s") || undo_action == undo_actions.end()) continue;
      events.push_back({{"at_s", time_s + entry.at("duration_s").get<double>()},
                        {"action", entry.value("undo", undo_action->second)},
                        {"select", {{"label", event.at("label")}}}});
    }
  }
  return events;
}

class ScenarioRun {
 public:
  explicit ScenarioRun(const Options& options)
      : options_(options),
        scenario_(json::parse(std::ifstream(options.scenario_path))),
        duration_(from_seconds(scenario_.at("duration_s"))),
        cluster_(make_cluster_options(options.seed)),
        environment_(cluster_, make_environment_options()) {
    if (options_.is_repair_only) scenario_.at("events").at(0).at("at_s") = kEarlyFaultTime / 1s;
    scenario_["events"] = expand_events(scenario_.at("events"));
    for (json pool : scenario_.at("pools")) {
      pool["iops"] = std::lround(pool.at("iops").get<double>() * options.iops_scale);
      pool["prefill_mib"] = std::lround(std::ceil(pool.at("prefill_mib").get<double>() * options.prefill_scale));
      if (options.aging_pass_count) pool["aging_passes"] = *options.aging_pass_count;
      pool["load"]["rate_fraction"] = pool.at("load").at("rate_fraction").get<double>() * options.load_scale;
      for (int index = 0; index < pool.at("count").get<int>(); ++index) create_pool(pool, index);
    }
  }

  void run_load() {
    cluster_.run_task(run_in_parallel(cluster_.get_simulation(), tenants_.size(),
                                      options_.is_prefill_serial ? 1 : tenants_.size(),
                                      [&](size_t index) { return tenants_[index].prefill_volume(); }));
    // The first snapshots precede the load, and the later ones are spread over the interval.
    const Duration interval = from_seconds(options_.snapshot_interval_s);
    for (size_t index = 0; index < tenants_.size() && interval > 0s; ++index) {
      tenants_[index].start_snapshots(cluster_.get_admin(), interval * index / tenants_.size(), interval);
    }
    cluster_.advance_time(5s);
    for (Tenant& tenant : tenants_) tenant.start_load(duration_);
    describe_devices();
    previous_usage_ = environment_.get_usage();
    RepairTimeline timeline(cluster_, pool_ids_);
    TaskScope status_queries;
    if (options_.checks_expectations) status_queries.spawn(check_status_queries());
    const uint64_t initial_move_count = count_moves();
    for (Duration time = 0s; time < duration_ && !(options_.is_repair_only && timeline.is_complete()); time += 1s) {
      for (const json& event : scenario_.at("events")) {
        if (event.at("at_s").get<int>() * 1s == time) apply_event(event, timeline);
      }
      timeline.advance_time(1s);
      if (!has_converged()) {
        converged_time_ = time + 2s;
        healing_time_ = cluster_.get_simulation().get_time() + 1s - last_event_time_;
      }
      if ((time + 1s) % kWindowTime == 0s)
        window_descriptions_.push_back(describe_costs(time / kWindowTime) + describe_devices());
    }
    const uint64_t move_count = count_moves() - initial_move_count;
    repair_report_ = timeline.format_report();
    if (options_.is_verbose) fmt::print(stderr, "{}", timeline.format_servers());
    if (!options_.fleet_state_path.empty()) std::ofstream(options_.fleet_state_path) << timeline.get_fleet_state();
    for (Tenant& tenant : tenants_) tenant.stop_load();
    cluster_.advance_time(5s);
    if (options_.checks_expectations) check_expectations(move_count);
  }

  void print_report() {
    std::vector<size_t> missed_counts(groups_.begin()->second.results.front().windows.size());
    size_t window_count = 0;
    for (const auto& [prefix, group] : groups_) {
      print_group(prefix, group, missed_counts);
      if (group.is_scored) window_count += group.results.size() * missed_counts.size();
    }
    for (size_t index = 0; index < window_descriptions_.size(); ++index) {
      const TenantWindow total = sum_scored_windows(index);
      fmt::print("window={} missed={} late={:.3f}% {}\n", index, missed_counts[index],
                 100 - 100.0 * total.on_time_count / total.request_count, window_descriptions_[index]);
    }
    if (options_.snapshot_interval_s > 0) print_snapshot_counts();
    const size_t missed_count = std::reduce(missed_counts.begin(), missed_counts.end());
    fmt::print(
        "{}attainment={:.5f} missed={}/{} max_latency_ms={:.0f} converged_at_s={} sold={:.3f} nominal_sold={:.3f}\n",
        repair_report_, 1 - static_cast<double>(missed_count) / window_count, missed_count, window_count,
        to_seconds(get_max_scored_latency()) * 1000,
        converged_time_ > duration_ ? "never" : std::to_string(converged_time_ / 1s),
        get_sold_fraction(shaper::kStoreWriteSurcharge), get_sold_fraction(0));
  }

 private:
  void print_snapshot_counts() const {
    size_t created_count = 0;
    size_t failed_count = 0;
    for (const auto& [prefix, group] : groups_) {
      for (const TenantResults& results : group.results) {
        created_count += results.snapshot_count;
        failed_count += results.failed_snapshot_count;
      }
    }
    fmt::print("snapshots={} failed_snapshots={}\n", created_count, failed_count);
  }

  Task<> check_status_queries() {
    while (true) {
      co_await sleep_for(cluster_.get_admin_process(), 1s);
      Status status = (co_await cluster_.get_admin().list_pools()).status();
      if (status.ok()) status = (co_await cluster_.get_admin().list_servers()).status();
      FEDPOOL_CHECK(status.ok(), "a status query failed: {}", status.ToString());
    }
  }

  uint64_t count_moves() {
    uint64_t move_count = 0;
    for (const PoolId pool_id : pool_ids_)
      move_count += cluster_.get_pool_status(pool_id).counters().completed_move_count();
    return move_count;
  }

  void check_expectations(uint64_t move_count) const {
    const json& expected = scenario_.at("expect");
    FEDPOOL_CHECK(
        converged_time_ <= duration_ && to_seconds(healing_time_) <= expected.value("healthy_within_s", HUGE_VAL),
        "not healthy for {} s after the last event: {}", to_seconds(healing_time_), last_reason_);
    FEDPOOL_CHECK(move_count >= expected.value("min_move_count", 0U) &&
                      move_count <= expected.value("max_move_count", UINT64_MAX),
                  "unexpected move_count={}", move_count);
    for (const auto& [prefix, group] : groups_) {
      for (const TenantResults& results : group.results) {
        for (const TenantWindow& window : results.windows) {
          FEDPOOL_CHECK(window.success_count == window.request_count, "success_count={} is below request_count={}",
                        window.success_count, window.request_count);
        }
      }
    }
  }

  [[nodiscard]] EnvironmentOptions make_environment_options() const {
    json environment = scenario_.value("environment", json::object());
    environment.update(json::parse(options_.environment));
    for (const auto& [key, value] : environment.items()) {
      FEDPOOL_CHECK(json(EnvironmentOptions()).contains(key), "the environment has no key {}", key);
    }
    return environment;
  }

  // A scenario without the key is nominal, and null selects the default of the product.
  [[nodiscard]] std::optional<market::WriteCostSetting> get_write_cost() const {
    const json write_cost = scenario_.value("write_cost", json(1));
    return write_cost.is_null() ? std::nullopt : std::optional(market::WriteCostSetting{write_cost.get<double>()});
  }

  // Of the targets, over the IOPS of the initial devices.
  [[nodiscard]] double get_sold_fraction(double write_surcharge) const {
    double sold_iops = 0;
    for (const proto::PoolTarget& target : targets_) sold_iops += shaper::compute_target_iops(target, write_surcharge);
    double device_iops = 0;
    for (const json& generation : scenario_.at("fleet").at("generations"))
      device_iops += generation.at("count").get<double>() * generation.at("iops").get<double>();
    return sold_iops / device_iops;
  }

  ClusterOptions make_cluster_options(uint64_t seed) {
    const json& fleet = scenario_.at("fleet");
    for (const json& generation : fleet.at("generations"))
      generations_.insert(generations_.end(), generation.at("count").get<size_t>(), generation);
    const size_t rack_count = fleet.at("racks");
    FEDPOOL_CHECK(generations_.size() % rack_count == 0, "server_count={} is no multiple of racks={}",
                  generations_.size(), rack_count);
    const EnvironmentOptions environment = make_environment_options();
    return {
        .seed = seed,
        .rack_count = rack_count,
        .servers_per_rack = generations_.size() / rack_count,
        .gateway_count = rack_count,
        .write_cost = get_write_cost(),
        .declared_link_bytes_per_second = environment.declares_link_rate ? environment.link_mbit_s * 1e6 / 8 : 0,
        .configure_server = [this](size_t server_index, server::ServerOptions& /*options*/, ServerHardware& hardware) {
          const json& generation = generations_.at(server_index);
          hardware = {.device_bytes = generation.at("capacity_mib").get<uint64_t>() * kMiB,
                      .profile = {generation.at("iops"), generation.at("bandwidth_mib_s").get<double>() * kMiB,
                                  generation.at("latency_us").get<int>() * 1us},
                      .emulates_device = true};
          if (options_.uses_log_devices || scenario_.value("log_devices", false)) {
            hardware.log_device_bytes =
                round_up(std::max(hardware.device_bytes / 100, store::kMinLogDeviceBytes), kBlockBytes);
          }
        }};
  }

  void create_pool(const json& pool, int index) {
    const std::string prefix = pool.at("prefix");
    const size_t volume_count = count_volumes(pool);
    FEDPOOL_CHECK(volume_count >= 1 && pool.value("gateway_count", 1U) <= cluster_.get_gateways().size(),
                  "gateway_count={} must be from 1 to racks={}", volume_count, cluster_.get_gateways().size());
    const uint64_t volume_bytes = pool.at("capacity_mib").get<uint64_t>() / volume_count * kMiB;
    const PoolOptions options{.name = fmt::format("{}-{}", prefix, index),
                              .capacity_bytes = pool.at("capacity_mib").get<uint64_t>() * kMiB,
                              .iops = pool.value("initial_iops", pool.at("iops")),
                              .p99 = pool.at("p99_ms").get<int>() * 1ms,
                              .copy_count = pool.at("copies"),
                              .write_percent = pool.at("write_percent"),
                              .volume_bytes = volume_bytes,
                              .request_bytes = pool.value("request_bytes", kIoUnitBytes)};
    targets_.push_back(options.to_target());
    targets_.back().set_iops(pool.at("iops"));
    PoolGroup& group = groups_[prefix];
    group.pool_ids.push_back(pool_ids_.emplace_back(cluster_.create_pool(options)));
    TenantResults& results = group.results.emplace_back();
    for (size_t volume_index = 0; volume_index < volume_count; ++volume_index) {
      if (volume_index > 0) {
        const Status status =
            cluster_
                .run_task(cluster_.get_admin().create_volume(options.name, get_volume_name(volume_index), volume_bytes))
                .status();
        FEDPOOL_CHECK(status.ok(), "volume creation in pool {} failed: {}", options.name, status.ToString());
      }
      SimulatedGateway& gateway = cluster_.get_gateways()[tenants_.size() % cluster_.get_gateways().size()];
      tenants_.emplace_back(gateway, options.name, volume_index, pool, results);
    }
    if (pool.contains("initial_iops")) set_target({{"pool", options.name}, {"iops", pool.at("iops")}});
    if (pool.contains("volume_count")) print_volume_widths(group.pool_ids.back());
    group.promised_iops += pool.at("iops").get<double>();
    group.is_scored = pool.at("load").at("rate_fraction").get<double>() <= 1 && pool.value("is_scored", true);
  }

  // A gateway has a session for each shard of a volume, and a link to each of its servers.
  void print_volume_widths(PoolId pool_id) {
    const proto::PoolLayout layout = cluster_.get_pool_layout(pool_id);
    std::vector<size_t> shard_counts;
    std::vector<size_t> server_counts;
    for (const proto::VolumeLayout& volume : layout.volumes()) {
      const std::vector<uint32_t> shard_indices = replication::list_volume_shards(volume);
      std::set<std::string> server_names;
      for (const uint32_t shard_index : shard_indices) {
        for (const proto::ShardMember& replica : layout.shards(static_cast<int>(shard_index)).replicas())
          server_names.insert(replica.server().name());
      }
      shard_counts.push_back(shard_indices.size());
      server_counts.push_back(server_names.size());
    }
    fmt::print("pool={} shard_count={} member_count={} shards_by_volume={} servers_by_volume={}\n", layout.name(),
               layout.shards_size(), cluster_.get_pool_status(pool_id).members_size(), fmt::join(shard_counts, ","),
               fmt::join(server_counts, ","));
  }

  proto::PoolStatus fetch_pool(const std::string& pool_name) {
    return cluster_.run_task(cluster_.get_admin().get_pool(pool_name)).value();
  }

  proto::PoolStatus wait_for_pool(const std::string& pool_name, Duration timeout,
                                  absl::FunctionRef<bool(const proto::PoolStatus&)> is_expected) {
    for (const TimePoint deadline = cluster_.get_simulation().get_time() + timeout;; cluster_.advance_time(10ms)) {
      proto::PoolStatus pool = fetch_pool(pool_name);
      FEDPOOL_CHECK(cluster_.get_simulation().get_time() <= deadline, "{} is not as expected after {} s: {}", pool_name,
                    to_seconds(timeout), fmt::join(pool.reasons(), "; "));
      if (is_expected(pool)) return pool;
    }
  }

  proto::MoveStatus wait_for_move(const std::string& pool_name) {
    return wait_for_pool(pool_name, duration_, [](const auto& pool) { return !pool.moves().empty(); }).moves(0);
  }

  std::vector<SimulatedServer*> select_servers(const json& selector) {
    if (selector.contains("during_move_of")) wait_for_move(selector.at("during_move_of"));
    if (selector.contains("label")) return servers_by_label_.at(selector.at("label"));
    if (selector.contains("manager_of")) return {&cluster_.get_server(fetch_pool(selector.at("manager_of")).manager())};
    if (selector.contains("move_destination_of")) {
      return {&cluster_.get_server(wait_for_move(selector.at("move_destination_of")).destinations(0))};
    }
    std::vector<SimulatedServer*> servers;
    for (SimulatedServer& server : cluster_.get_servers()) {
      const bool is_in_rack = !selector.contains("rack_index") ||
                              server.get_rack() == fmt::format("rack-{}", selector.value("rack_index", 0));
      if (is_in_rack && !impaired_servers_.contains(server.get_name())) servers.push_back(&server);
    }
    if (selector.contains("member_of")) {
      const proto::PoolStatus pool = fetch_pool(selector.at("member_of"));
      std::erase_if(servers, [&](const SimulatedServer* server) {
        return std::ranges::count(pool.members(), server->get_name()) == 0;
      });
    }
    std::ranges::shuffle(servers, cluster_.get_simulation().get_random());
    // Three restarts of one server would be a crash loop, which degrades its pools. An undo event has no label.
    std::erase_if(servers, [&](const SimulatedServer* server) {
      return std::ranges::count_if(servers_by_label_, [&](const auto& entry) {
               return !entry.first.empty() && std::ranges::count(entry.second, server) > 0;
             }) >= 2;
    });
    servers.resize(std::min(servers.size(), selector.value("random", selector.value("count", servers.size()))));
    return servers;
  }

  void expect_state(const json& event) {
    const std::regex reason(event.value("reason", ""));
    wait_for_pool(event.at("pool"), from_seconds(event.at("within_s")), [&](const proto::PoolStatus& pool) {
      return absl::EqualsIgnoreCase(proto::PoolState_Name(pool.state()), "pool_state_" + event.value("state", "")) &&
             std::regex_search(fmt::to_string(fmt::join(pool.reasons(), "\n")), reason);
    });
  }

  void set_target(const json& event) {
    admin::TargetChange change;
    if (event.contains("capacity_mib")) change.set_capacity_bytes(event.value("capacity_mib", 0) * kMiB);
    if (event.contains("iops")) change.set_iops(event.at("iops"));
    if (event.contains("p99_ms")) change.set_p99_us(event.value("p99_ms", 0) * 1ms / 1us);
    if (event.contains("copies")) change.set_copies(event.at("copies"));
    const Status status = cluster_.run_task(cluster_.get_admin().set_pool_target(event.at("pool"), change)).status();
    FEDPOOL_CHECK(status.ok(), "set_target failed: {}", status.ToString());
  }

  void resize_volume(const std::vector<std::string>& arguments) {
    const std::string command = fmt::to_string(fmt::join(arguments, " "));
    std::smatch match;
    FEDPOOL_CHECK(std::regex_match(command, match, std::regex("volume resize (.+)/(.+) --size=(.+)")),
                  "the command '{}' is not simulated", command);
    const Status status =
        cluster_.run_task(cluster_.get_admin().resize_volume(match[1], match[2], parse_size(match.str(3)).value()));
    FEDPOOL_CHECK(status.ok(), "'{}' failed: {}", command, status.ToString());
  }

  void apply_event(const json& event, RepairTimeline& timeline) {
    const std::string action = event.at("action");
    if (action == "expect_state") return expect_state(event);
    last_event_time_ = cluster_.get_simulation().get_time();
    healing_time_ = 0s;
    if (action == "set_target") return set_target(event);
    if (action == "run_command") return resize_volume(event.at("arguments"));
    if (action == "add") {
      const json generation = *std::ranges::find_if(
          generations_, [&](const json& other) { return other.at("name") == event.at("generation"); });
      for (int index = 0; index < event.at("count").get<int>(); ++index) {
        generations_.push_back(generation);
        const SimulatedServer& server = cluster_.add_server(fmt::format("rack-{}", event.value("rack_index", 0)));
        environment_.attach_process(server.get_process(), server.get_rack());
      }
      return;
    }
    const auto& servers = servers_by_label_[event.value("label", "")] = select_servers(event.at("select"));
    for (SimulatedServer* server : servers) {
      if (action == "restart" || action == "resume" || action == "heal") {
        if (action == "restart") server->start();
        if (action == "resume") server->resume();
        if (action == "heal") cluster_.get_network().heal(partitions_.at(server));
        impaired_servers_.erase(server->get_name());
        continue;
      }
      timeline.record_fault(*server);
      impaired_servers_.insert(server->get_name());
      if (action == "kill") {
        server->crash();
      } else if (action == "stop") {
        cluster_.run_task(server->get_instance()->prepare_shutdown());
        server->crash();
      } else if (action == "partition") {
        const std::map<std::string, Direction> directions{
            {"both", Direction::kBoth}, {"outbound", Direction::kOutgoing}, {"inbound", Direction::kIncoming}};
        partitions_[server] =
            cluster_.get_network().isolate({&server->get_process()}, directions.at(event.value("direction", "both")));
      } else if (action == "pause") {
        server->pause();
      } else if (action == "stall") {
        server->get_process().set_stalls(event.at("fraction"), event.at("stall_ms").get<int>() * 1ms);
      } else if (action == "slow_disk") {
        const DeviceProfile& declared = server->get_options().profile;
        const int factor = event.at("factor");
        server->get_emulated_device().set_profile(
            {declared.iops / factor, declared.bandwidth_bytes_per_second / factor, declared.latency * factor});
      } else {
        FEDPOOL_CHECK(action == "drain", "action={} is not simulated", action);
        cluster_.run_task(cluster_.get_admin().set_drain(server->get_name(), true)).IgnoreError();
      }
    }
  }

  bool has_converged() {
    for (const auto& [prefix, group] : groups_) {
      for (const PoolId pool_id : group.pool_ids) {
        const proto::PoolStatus status = cluster_.get_pool_status(pool_id);
        const auto is_impaired = [&](const std::string& name) { return impaired_servers_.contains(name); };
        if (status.state() == proto::POOL_STATE_HEALTHY &&
            std::none_of(status.members().begin(), status.members().end(), is_impaired))
          continue;
        last_reason_ = fmt::format("{}: {}", status.name(),
                                   fmt::join(status.reasons().empty() ? status.warnings() : status.reasons(), "; "));
        return false;
      }
    }
    last_reason_.clear();
    return true;
  }

  // Prints the cumulative device units by class, in seconds of the device's IOPS.
  void print_server(const SimulatedServer& server) {
    const shaper::Shaper& shaper = server.get_instance()->get_shaper();
    const proto::Bid bid = server.get_instance()->get_ledger().get_bid();
    std::array<double, shaper::kIoClassCount> class_seconds{};
    for (const auto& [prefix, group] : groups_) {
      for (const PoolId pool_id : group.pool_ids) {
        std::ranges::transform(class_seconds, shaper.get_pool_counters(pool_id).delivered_units, class_seconds.begin(),
                               [&](double sum, double units) { return sum + units / bid.device_iops(); });
      }
    }
    fmt::print(stderr, "{} iops={} granted_bytes={:.2f} granted_iops={:.2f} class_s={:.1f} device_s={:.1f}\n",
               server.get_name(), bid.device_iops(), static_cast<double>(bid.granted_bytes()) / bid.sellable_bytes(),
               bid.granted_iops() / bid.device_iops(), fmt::join(class_seconds, ","),
               shaper.get_device_counters().io_units / bid.device_iops());
  }

  [[nodiscard]] TenantWindow sum_scored_windows(size_t window_index) const {
    TenantWindow total;
    for (const auto& [prefix, group] : groups_) {
      if (!group.is_scored) continue;
      for (const TenantResults& results : group.results) {
        total.request_count += results.windows[window_index].request_count;
        total.on_time_count += results.windows[window_index].on_time_count;
      }
    }
    return total;
  }

  [[nodiscard]] Duration get_max_scored_latency() const {
    Duration longest{};
    for (const auto& [prefix, group] : groups_) {
      if (!group.is_scored) continue;
      for (const TenantResults& results : group.results) {
        for (const auto* latencies : {&results.read_latencies, &results.write_latencies}) {
          if (!latencies->empty()) longest = std::max(longest, std::ranges::max(*latencies));
        }
      }
    }
    return longest;
  }

  // Returns what the fleet has used since the previous call, per scored request of the window.
  std::string describe_costs(size_t window_index) {
    const ResourceUsage previous = std::exchange(previous_usage_, environment_.get_usage());
    const auto get_cost = [&](double ResourceUsage::* field) {
      return (previous_usage_.*field - previous.*field) /
             static_cast<double>(sum_scored_windows(window_index).request_count);
    };
    return fmt::format("device_units={:.3f} bytes={:.0f} segments={:.2f} processor_us={:.0f} ",
                       get_cost(&ResourceUsage::device_units), get_cost(&ResourceUsage::byte_count),
                       get_cost(&ResourceUsage::segment_count), get_cost(&ResourceUsage::processor_us));
  }

  // Returns the mean device utilization of each generation since the previous call, and why a pool is degraded.
  std::string describe_devices() {
    std::map<std::string, std::vector<double>> utilizations;
    for (size_t index = 0; index < generations_.size(); ++index) {
      const SimulatedServer& server = cluster_.get_servers()[index];
      if (!server.is_serving()) continue;
      if (options_.is_verbose) print_server(server);
      const Duration busy_time = server.get_instance()->get_shaper().get_device_counters().busy_time;
      utilizations[generations_[index].at("name")].push_back(
          to_seconds(busy_time - std::exchange(busy_times_[index], busy_time)) / to_seconds(kWindowTime));
    }
    std::string description;
    for (const auto& [name, values] : utilizations)
      description += fmt::format("{}={:.2f} ", name, std::reduce(values.begin(), values.end()) / values.size());
    return description + environment_.describe_links() + last_reason_;
  }

  Duration predict_p99(const PoolGroup& group) {
    Duration highest{};
    for (const SimulatedServer& server : cluster_.get_servers()) {
      if (!server.is_serving()) continue;
      const market::Ledger& ledger = server.get_instance()->get_ledger();
      for (const proto::Grant& grant : ledger.list_movable_grants()) {
        if (std::ranges::count(group.pool_ids, PoolId{grant.pool_id()}) == 0) continue;
        highest = std::max(highest, market::predict_p99(ledger.get_bid(), {}, grant.p99_us()));
      }
    }
    return highest;
  }

  void print_group(const std::string& prefix, const PoolGroup& group, std::vector<size_t>& missed_counts) {
    TenantResults total;
    size_t missed_count = 0;
    std::set<size_t> missed_windows;
    double worst_late_fraction = 0;
    for (const TenantResults& results : group.results) {
      std::ranges::copy(results.read_latencies, std::back_inserter(total.read_latencies));
      std::ranges::copy(results.write_latencies, std::back_inserter(total.write_latencies));
      total.completed_units += results.completed_units;
      for (size_t index = 0; group.is_scored && index < results.windows.size(); ++index) {
        const TenantWindow& window = results.windows[index];
        worst_late_fraction =
            std::max(worst_late_fraction, 1 - static_cast<double>(window.on_time_count) / window.request_count);
        if (window.is_met()) continue;
        ++missed_count;
        ++missed_counts[index];
        missed_windows.insert(index);
      }
    }
    fmt::print(
        "pools={} missed={} worst_window_late={:.2f}% read_p99_ms={:.1f} write_p99_ms={:.1f} predicted_ms={:.1f} "
        "max_ms={:.0f} delivered={:.2f} missed_windows={}\n",
        prefix, missed_count, 100 * worst_late_fraction, get_quantile_ms(total.read_latencies, 0.99),
        get_quantile_ms(total.write_latencies, 0.99), to_seconds(predict_p99(group)) * 1000,
        std::max(get_quantile_ms(total.read_latencies, 1), get_quantile_ms(total.write_latencies, 1)),
        total.completed_units / to_seconds(duration_) / group.promised_iops, fmt::join(missed_windows, ","));
  }

  Options options_;
  json scenario_;
  Duration duration_;
  std::vector<json> generations_;  // By server index.
  SimulatedCluster cluster_;
  Environment environment_;
  ResourceUsage previous_usage_;
  std::map<std::string, PoolGroup> groups_;
  std::deque<Tenant> tenants_;
  std::vector<PoolId> pool_ids_;
  std::vector<proto::PoolTarget> targets_;
  std::string repair_report_;
  std::set<std::string> impaired_servers_;
  std::map<size_t, Duration> busy_times_;
  std::vector<std::string> window_descriptions_;
  std::string last_reason_;
  Duration converged_time_{};
  TimePoint last_event_time_;
  Duration healing_time_{};  // From last_event_time_.
  std::map<std::string, std::vector<SimulatedServer*>> servers_by_label_;
  std::map<const SimulatedServer*, PartitionId> partitions_;
};

}  // namespace
}  // namespace fedpool::simulation

int main(int argc, char** argv) {
  fedpool::simulation::Options options;
  CLI::App app("Measures the SLO attainment of a scenario in simulated time.");
  app.add_option("scenario", options.scenario_path)->required()->check(CLI::ExistingFile);
  app.add_option("--seed", options.seed);
  app.add_option("--iops-scale", options.iops_scale, "Multiplies every pool's IOPS target")->check(CLI::PositiveNumber);
  app.add_option("--prefill-scale", options.prefill_scale, "Multiplies every pool's working set")
      ->check(CLI::Range(0.001, 1.0));
  app.add_flag("--serial-prefill", options.is_prefill_serial, "Fills one volume at a time, which saturates no disk");
  app.add_option("--load-scale", options.load_scale, "Multiplies every tenant's request rate")
      ->check(CLI::PositiveNumber);
  app.add_option("--snapshot-interval-s", options.snapshot_interval_s, "Takes a snapshot of every volume this often")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--aging-passes", options.aging_pass_count, "Replaces every pool's aging_passes");
  app.add_option("--environment", options.environment,
                 "A JSON object that overrides keys of the scenario's environment");
  app.add_flag("--verbose", options.is_verbose, "Prints each server's load after each window");
  app.add_flag("--check", options.checks_expectations,
               "Aborts if a request or status query fails, or the healing time or move count is not as expected");
  app.add_flag("--repair-only", options.is_repair_only,
               "Applies the first event after 3 s, and stops at full redundancy");
  app.add_option("--fleet-state", options.fleet_state_path, "Writes the input of bench/repair_optimum.py to this file");
  app.add_flag("--log-devices", options.uses_log_devices, "Give each server one, of 1% of its size and the same speed");
  CLI11_PARSE(app, argc, argv);
  fedpool::simulation::ScenarioRun run(options);
  run.run_load();
  run.print_report();
}
