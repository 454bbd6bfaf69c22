// Disturbs a simulated fleet whose hosts can send and receive only a limited number of packets a second, and queue the
// others. Prints a timeline. Exits 1 if the fleet does not recover, a request fails or a healthy replica is moved.

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <map>

#include "simulation/cluster/large_fleet_mode.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/runtime/shared_resources.h"

namespace fedpool::simulation {
namespace {

struct CongestionOptions {
  uint64_t seed = 1;
  size_t host_count = 8;
  size_t servers_per_host = 5;
  double utilization = 0.6;
  std::string fault = "burst";
  double slowdown = 2;
  size_t slow_host_count = 1;
  double min_goodput = 0.85;
};

constexpr size_t kLightPoolsPerHost = 2;
constexpr double kLightRequestRate = 5;
constexpr double kHotRequestRate = 70;
constexpr uint64_t kWorkingSetBytes = 4 * kMiB;
constexpr Duration kTargetP99 = 100ms;
constexpr Duration kPeriod = 10s;
constexpr int kFaultPeriodCount = 4;
constexpr int kFinalPeriodCount = 2;
constexpr double kLinkBytesPerSecond = 1e9;

struct RequestCounts {
  uint64_t started = 0;
  uint64_t timely = 0;
  uint64_t finished = 0;
  uint64_t failed = 0;
};

struct Host {
  SharedLink link{kLinkBytesPerSecond};
  RequestCounts counts;
};

struct Tenant {
  size_t host_index;
  std::string pool_name;
  double request_rate;
  PoolId pool_id{};
};

class Congestion {
 public:
  explicit Congestion(CongestionOptions options)
      : options_(std::move(options)),
        hosts_(options_.host_count),
        cluster_({.seed = options_.seed,
                  .rack_count = options_.host_count,
                  .servers_per_rack = options_.servers_per_host,
                  .gateway_count = options_.host_count,
                  .hardware = {.device_bytes = 256 * kMiB,
                               .profile = {.iops = 2000, .bandwidth_bytes_per_second = 100 * kMiB, .latency = 1ms}},
                  .configure_server = [this](size_t index, server::ServerOptions& server, ServerHardware&) {
                    server.host_id = 1 + index % options_.host_count;
                  }}) {
    for (size_t index = 0; index < cluster_.get_servers().size(); ++index)
      cluster_.get_servers()[index].get_process().set_link(&hosts_[index % hosts_.size()].link);
    for (size_t index = 0; index < hosts_.size(); ++index)
      cluster_.get_gateways()[index].get_process().set_link(&hosts_[index].link);
  }

  Status run_scenario() {
    create_pools();
    start_load();
    cluster_.advance_time(kPeriod);
    limit_packet_rates();
    if (options_.fault == "burst") {
      for (SimulatedGateway& gateway : cluster_.get_gateways()) gateway.crash();
      cluster_.advance_time(10s);
      for (SimulatedGateway& gateway : cluster_.get_gateways()) gateway.start();
      start_load();
    }
    if (options_.fault == "slow_host") scale_slow_hosts(options_.slowdown);
    if (options_.fault == "slow_fleet") {
      for (Host& host : hosts_) scale_segment_times(host, options_.slowdown);
      run_period();
      for (Host& host : hosts_) scale_segment_times(host, 1 / options_.slowdown);
    }
    if (options_.fault == "rack") {
      for (SimulatedServer* server : cluster_.list_rack_servers("rack-0")) server->crash(CrashKind::kPowerLoss);
    }
    for (int index = 0; index < kFaultPeriodCount; ++index) run_period();
    if (options_.fault == "slow_host") scale_slow_hosts(1 / options_.slowdown);
    RequestCounts counts;
    for (int index = 0; index < kFinalPeriodCount; ++index) {
      const RequestCounts period = run_period();
      counts.started += period.started;
      counts.finished += period.finished;
    }
    const double goodput = static_cast<double>(counts.finished) / static_cast<double>(counts.started);
    const bool has_unexpected_moves = options_.fault != "rack" && count_moves() > 0;
    print_move_causes();
    if (goodput >= options_.min_goodput && failed_count_ == 0 && !has_unexpected_moves) return absl::OkStatus();
    return absl::InternalError(fmt::format("goodput={:.2f} min_goodput={} failed_count={} move_count={}", goodput,
                                           options_.min_goodput, failed_count_, count_moves()));
  }

 private:
  void create_pools() {
    for (size_t index = 0; index < hosts_.size() * (1 + kLightPoolsPerHost); ++index) {
      Tenant& tenant = tenants_.emplace_back(index % hosts_.size(), fmt::format("pool-{}", index),
                                             index < hosts_.size() ? kHotRequestRate : kLightRequestRate);
      tenant.pool_id =
          cluster_.create_pool({.name = tenant.pool_name, .capacity_bytes = 96 * kMiB, .iops = 800, .p99 = kTargetP99});
    }
    cluster_.advance_time(30s);
  }

  void start_load() {
    for (const Tenant& tenant : tenants_) get_gateway(tenant).get_tasks().spawn(run_load(tenant));
  }

  SimulatedGateway& get_gateway(const Tenant& tenant) { return cluster_.get_gateways()[tenant.host_index]; }

  // Open loop. Requests beyond the queue depth of a guest's driver are dropped, and never finish.
  Task<> run_load(const Tenant& tenant) {
    constexpr size_t kMaxQueueDepth = 128;
    SimulatedGateway& gateway = get_gateway(tenant);
    Runtime& runtime = gateway.get_process();
    while (!(co_await gateway.get_open_volume(tenant.pool_name, kDefaultVolumeName)).ok())
      co_await sleep_for(runtime, 1s);
    size_t pending_count = 0;
    TaskScope requests;
    while (true) {
      co_await sleep_for(runtime,
                         from_seconds(-std::log(1 - runtime.get_random().draw_fraction()) / tenant.request_rate));
      ++hosts_[tenant.host_index].counts.started;
      if (pending_count < kMaxQueueDepth) requests.spawn(run_request(tenant, pending_count));
    }
  }

  Task<> run_request(const Tenant& tenant, size_t& pending_count) {
    SimulatedGateway& gateway = get_gateway(tenant);
    Runtime& runtime = gateway.get_process();
    const uint64_t offset = runtime.get_random().draw_below(kWorkingSetBytes / kBlockBytes) * kBlockBytes;
    const TimePoint start_time = runtime.get_time();
    ++pending_count;
    Status status;
    if (runtime.get_random().draw_bool(0.5)) {
      status = co_await gateway.write(tenant.pool_name, kDefaultVolumeName, offset, Buffer::copy_from(make_block(1)));
    } else {
      status = (co_await gateway.read(tenant.pool_name, kDefaultVolumeName, offset, kBlockBytes)).status();
    }
    --pending_count;
    RequestCounts& counts = hosts_[tenant.host_index].counts;
    ++(status.ok() ? counts.finished : counts.failed);
    if (status.ok() && runtime.get_time() - start_time <= kTargetP99) ++counts.timely;
  }

  static void scale_segment_times(Host& host, double factor) {
    for (LinkQueue* queue : {&host.link.outgoing, &host.link.incoming})
      queue->set_segment_time(from_seconds(factor * to_seconds(queue->get_segment_time())));
  }

  void scale_slow_hosts(double factor) {
    for (size_t index = 0; index < options_.slow_host_count; ++index) scale_segment_times(hosts_[index], factor);
  }

  static uint64_t count_segments(const Host& host) { return host.link.outgoing.get_segment_count(); }

  // Sets the limit of each host by its steady load.
  void limit_packet_rates() {
    const std::deque<Host> initial_hosts = hosts_;
    run_period();
    for (size_t index = 0; index < hosts_.size(); ++index) {
      uint64_t segment_count = 0;
      for (const auto queue : {&SharedLink::outgoing, &SharedLink::incoming}) {
        segment_count = std::max(segment_count, (hosts_[index].link.*queue).get_segment_count() -
                                                    (initial_hosts[index].link.*queue).get_segment_count());
      }
      for (LinkQueue* queue : {&hosts_[index].link.outgoing, &hosts_[index].link.incoming})
        queue->set_segment_time(
            from_seconds(options_.utilization * to_seconds(kPeriod) / static_cast<double>(segment_count)));
    }
  }

  uint64_t count_moves() {
    uint64_t move_count = 0;
    for (const Tenant& tenant : tenants_)
      move_count += cluster_.get_pool_status(tenant.pool_id).counters().started_move_count();
    return move_count;
  }

  void print_move_causes() {
    std::map<std::string, size_t> counts;
    for (const Tenant& tenant : tenants_) {
      const auto events = cluster_.run_task(cluster_.get_admin().list_pool_events(tenant.pool_name));
      for (const proto::PoolEvent& event : events.value_or(std::vector<proto::PoolEvent>())) {
        const size_t offset = event.message().find("because");
        if (offset != std::string::npos) ++counts[event.kind() + " " + event.message().substr(offset)];
      }
    }
    for (const auto& [cause, count] : counts) fmt::print("{} {}\n", count, cause);
  }

  // Prints the figures of the period, and returns the counts of all hosts but the first.
  RequestCounts run_period() {
    uint64_t segment_count = 0;
    for (Host& host : hosts_) {
      host.counts = {};
      segment_count -= count_segments(host);
    }
    cluster_.advance_time(kPeriod);
    RequestCounts sum;
    std::vector<Duration> backlogs;
    const TimePoint now = cluster_.get_simulation().get_time();
    for (const Host& host : hosts_) {
      segment_count += count_segments(host);
      backlogs.push_back(host.link.outgoing.get_backlog(now) + host.link.incoming.get_backlog(now));
      failed_count_ += host.counts.failed;
      if (&host == &hosts_.front()) continue;
      sum.started += host.counts.started;
      sum.finished += host.counts.finished;
      sum.timely += host.counts.timely;
    }
    const Duration first_backlog = backlogs.front();
    std::ranges::sort(backlogs);
    fmt::print(
        "segments_per_s={} backlog_ms: first={} median={} max={} started={} finished={} timely={} first_finished={} "
        "failed={} moves={}\n",
        segment_count / hosts_.size() / (kPeriod / 1s), first_backlog / 1ms, backlogs[backlogs.size() / 2] / 1ms,
        backlogs.back() / 1ms, sum.started, sum.finished, sum.timely, hosts_.front().counts.finished, failed_count_,
        count_moves());
    return sum;
  }

  CongestionOptions options_;
  std::deque<Host> hosts_;
  std::deque<Tenant> tenants_;
  uint64_t failed_count_ = 0;
  LargeFleetMode large_fleet_mode_;
  SimulatedCluster cluster_;
};

}  // namespace
}  // namespace fedpool::simulation

int main(int argc, char** argv) {
  fedpool::simulation::CongestionOptions options;
  CLI::App app("Overloads the packet queues of the hosts of a simulated fleet");
  app.add_option("--seed", options.seed);
  app.add_option("--utilization", options.utilization, "The steady load as a fraction of each host's packet rate")
      ->check(CLI::Range(0.01, 2.0));
  app.add_option("--fault", options.fault)->check(CLI::IsMember({"none", "burst", "slow_host", "slow_fleet", "rack"}));
  app.add_option("--slowdown", options.slowdown, "Of the slow hosts")->check(CLI::Range(1, 100));
  app.add_option("--slow-hosts", options.slow_host_count)->check(CLI::Range(1, 4));
  app.add_option("--hosts", options.host_count)->check(CLI::Range(5, 64));
  app.add_option("--servers-per-host", options.servers_per_host)->check(CLI::Range(1, 64));
  app.add_option("--min-goodput", options.min_goodput, "The fraction of the offered requests that finish in the end")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  const fedpool::Status status = fedpool::simulation::Congestion(options).run_scenario();
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
