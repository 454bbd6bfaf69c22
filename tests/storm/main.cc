// Fails one rack of a simulated cluster of production servers, so that the managers of hundreds of pools bid at once.
// Prints the figures of the repair. Exits 1 if the repair does not complete, data is wrong or a limit is exceeded.

#include <CLI/CLI.hpp>
#include <cmath>
#include <set>

#include "runtime/parallel.h"
#include "simulation/cluster/loaded_cluster.h"

namespace fedpool::simulation {
namespace {

struct StormOptions {
  uint64_t seed = 1;
  size_t rack_count = 12;
  size_t servers_per_rack = 45;
  double sold_fraction = 0.8;
  size_t arrival_count = 3;
  std::string fault = "pause";
};

struct Generation {
  uint64_t device_bytes;
  double iops;
};

constexpr std::array<Generation, 5> kGenerations = {
    {{200 * kMiB, 1000}, {300 * kMiB, 2000}, {450 * kMiB, 4000}, {650 * kMiB, 8000}, {900 * kMiB, 15000}}};
constexpr double kMeanPoolBytes = 36.0 * kMiB;
constexpr double kPoolSizeSigma = 0.6;
constexpr double kIopsDensitySigma = 0.5;
// The tenants write this fraction of their capacity, which reaches every shard.
constexpr uint64_t kDataDivisor = 64;
constexpr size_t kConcurrentCreationCount = 8;
// The limits on awards and moves hold up to this; above it, repairs make room by moving other replicas.
constexpr double kMaxLimitedSoldFraction = 0.8;

ClusterOptions make_cluster_options(const StormOptions& options) {
  return {.seed = options.seed,
          .rack_count = options.rack_count,
          .servers_per_rack = options.servers_per_rack,
          .configure_server = [=](size_t index, server::ServerOptions&, ServerHardware& hardware) {
            const size_t generation_index = index / options.rack_count + index % options.rack_count;
            const Generation& generation = kGenerations[generation_index % kGenerations.size()];
            hardware.device_bytes = generation.device_bytes;
            hardware.profile.iops = generation.iops;
          }};
}

class Storm {
 public:
  explicit Storm(StormOptions options) : options_(std::move(options)), cluster_(make_cluster_options(options_)) {}

  Status run_storm() {
    FEDPOOL_RETURN_IF_ERROR(create_pools());
    cluster_.advance_time(15s);
    FEDPOOL_RETURN_IF_ERROR(cluster_.wait_until_settled());
    std::map<PoolId, proto::PoolCounters> initial_counters;
    for (const PoolId pool_id : pool_ids_) {
      initial_counters[pool_id] = cluster_.get_counters(pool_id);
      cluster_.get_tenant(pool_id).start_traffic(1s);
    }
    monitor_ledgers();
    const TimePoint fault_time = cluster_.get_simulation().get_time();
    fail_rack();
    cluster_.advance_time(4s);
    for (size_t index = 0; index < options_.arrival_count; ++index) {
      cluster_.add_server(fmt::format("rack-{}", 2 + index % (options_.rack_count - 2)));
    }
    FEDPOOL_RETURN_IF_ERROR(cluster_.wait_until_settled());
    fmt::print("settled_after_s={:.1f} ", to_seconds(cluster_.get_simulation().get_time() - fault_time));
    FEDPOOL_RETURN_IF_ERROR(report_figures(initial_counters));
    return cluster_.verify_final_state();
  }

 private:
  std::vector<PoolOptions> draw_pools() {
    double sold_bytes = 0;
    double sold_iops = 0;
    for (SimulatedServer& server : cluster_.get_servers()) {
      sold_bytes += options_.sold_fraction * static_cast<double>(server.get_device().get_size_bytes());
      sold_iops += options_.sold_fraction * server.get_options().profile.iops;
    }
    const PoolOptions defaults;
    const double total_bytes = sold_bytes / defaults.copy_count;
    const double total_iops = sold_iops * 100 / (100 + (defaults.copy_count - 1) * defaults.write_percent);
    Random& random = cluster_.get_simulation().get_random();
    std::vector<double> sizes;
    std::vector<double> rates;
    while (static_cast<double>(sizes.size()) < total_bytes / kMeanPoolBytes) {
      sizes.push_back(std::lognormal_distribution(0.0, kPoolSizeSigma)(random));
      rates.push_back(sizes.back() * std::lognormal_distribution(0.0, kIopsDensitySigma)(random));
    }
    const double size_scale = total_bytes / std::reduce(sizes.begin(), sizes.end());
    const double rate_scale = total_iops / std::reduce(rates.begin(), rates.end());
    std::vector<PoolOptions> pools(sizes.size());
    for (size_t index = 0; index < pools.size(); ++index) {
      pools[index] = {.name = fmt::format("pool-{}", index),
                      .capacity_bytes = round_up(static_cast<uint64_t>(sizes[index] * size_scale), kBlockBytes),
                      .iops = static_cast<uint64_t>(std::ceil(rates[index] * rate_scale)),
                      .p99 = 100ms};
    }
    return pools;
  }

  Task<Status> create_pool(PoolOptions pool) {
    admin::AdminClient& admin = cluster_.get_admin();
    FEDPOOL_CO_RETURN_IF_ERROR((co_await admin.create_pool(pool.name, pool.to_target())).status());
    FEDPOOL_CO_RETURN_IF_ERROR(
        (co_await admin.create_volume(pool.name, kDefaultVolumeName, pool.capacity_bytes)).status());
    const Result<proto::PoolStatus> status = co_await admin.get_pool(pool.name);
    FEDPOOL_CO_RETURN_IF_ERROR(status.status());
    const PoolId pool_id = pool_ids_.emplace_back(PoolId{status->pool_id()});
    co_return co_await cluster_.add_tenant(pool_id, pool.name, pool.capacity_bytes / kDataDivisor).write_all_blocks();
  }

  Status create_pools() {
    cluster_.advance_time(15s);  // The servers no longer count as new.
    const std::vector<PoolOptions> pools = draw_pools();
    Status status;
    cluster_.run_task(
        run_in_parallel(cluster_.get_simulation(), pools.size(), kConcurrentCreationCount,
                        [&](size_t index) -> Task<> { status.Update(co_await create_pool(pools[index])); }));
    fmt::print("servers={} pools={} refused_pools={} ", cluster_.get_servers().size(), pool_ids_.size(),
               pools.size() - pool_ids_.size());
    return status;
  }

  // Sums the grants of a server after each of its steps that changed their number.
  void monitor_ledgers() {
    cluster_.get_simulation().set_step_observer([this](SimulatedProcess& process) {
      if (!process.get_name().starts_with("server-")) return;
      const server::Server* server = cluster_.get_server(process.get_name()).get_instance();
      if (server == nullptr) return;
      const market::Ledger& ledger = server->get_ledger();
      if (std::exchange(grant_counts_[server], ledger.get_grants().size()) == ledger.get_grants().size()) return;
      uint64_t granted_bytes = 0;
      double granted_iops = 0;
      bool may_lend = false;
      for (const proto::Grant& grant : ledger.list_movable_grants()) {
        granted_bytes += grant.capacity_bytes();
        granted_iops += grant.iops();
        may_lend |= grant.may_borrow_capacity() && options_.sold_fraction > kMaxLimitedSoldFraction;
      }
      const proto::Bid bid = ledger.get_bid();
      FEDPOOL_CHECK(
          granted_bytes <= market::get_capacity_limit(bid, may_lend) && granted_iops <= market::get_iops_limit(bid),
          "{} is overcommitted: granted_bytes={} granted_iops={}", process.get_name(), granted_bytes, granted_iops);
    });
  }

  void fail_rack() {
    for (SimulatedServer* server : cluster_.list_rack_servers("rack-1")) {
      for (const proto::Grant& grant : server->get_instance()->get_ledger().list_movable_grants()) {
        ++lost_replica_count_;
        lost_bytes_ += server->get_instance()->get_store().get_used_bytes(GrantId{grant.grant_id()});
        affected_pool_ids_.insert(PoolId{grant.pool_id()});
      }
      options_.fault == "kill" ? server->crash() : server->pause();
    }
  }

  Status report_figures(const std::map<PoolId, proto::PoolCounters>& initial_counters) {
    const auto sum_increase = [&](auto get_counter) {
      uint64_t sum = 0;
      for (const auto& [pool_id, initial] : initial_counters) {
        sum += std::invoke(get_counter, cluster_.get_counters(pool_id)) - std::invoke(get_counter, initial);
      }
      return static_cast<double>(sum);
    };
    uint64_t max_grant_ms = 0;
    for (const PoolId pool_id : pool_ids_)
      max_grant_ms = std::max(max_grant_ms, cluster_.get_counters(pool_id).max_repair_grant_ms());
    const auto replica_count = static_cast<double>(lost_replica_count_);
    const std::vector<std::tuple<std::string_view, double, double>> figures_and_limits = {
        {"max_grant_delay_s", static_cast<double>(max_grant_ms) / 1000, 2},
        {"rejected_awards_per_replica", sum_increase(&proto::PoolCounters::rejected_award_count) / replica_count, 0.2},
        {"unused_grants_per_replica", sum_increase(&proto::PoolCounters::unused_grant_count) / replica_count, 0.01},
        {"moves_per_replica", sum_increase(&proto::PoolCounters::started_move_count) / replica_count, 1},
        {"moved_per_lost_byte", sum_increase(&proto::PoolCounters::moved_bytes) / static_cast<double>(lost_bytes_),
         1.1}};
    const auto is_degraded = [&](PoolId pool_id) {
      return cluster_.get_pool_status(pool_id).state() != proto::POOL_STATE_HEALTHY;
    };
    fmt::print("degraded_pools={} bidding_managers={} lost_replicas={}", std::ranges::count_if(pool_ids_, is_degraded),
               affected_pool_ids_.size(), lost_replica_count_);
    fmt::print(" lending_servers={}", std::ranges::count_if(cluster_.get_servers(), [](const SimulatedServer& server) {
                 if (!server.is_serving()) return false;
                 const proto::Bid bid = server.get_instance()->get_ledger().get_bid();
                 return bid.granted_bytes() > bid.sellable_bytes();
               }));
    Status status;
    for (const auto& [name, value, limit] : figures_and_limits) {
      fmt::print(" {}={:.3f}", name, value);
      if (value > limit && options_.sold_fraction <= kMaxLimitedSoldFraction) {
        status.Update(absl::OutOfRangeError(fmt::format("{}={} exceeds limit={}", name, value, limit)));
      }
    }
    return status;
  }

  StormOptions options_;
  LoadedCluster cluster_;
  std::vector<PoolId> pool_ids_;
  std::map<const server::Server*, size_t> grant_counts_;
  std::set<PoolId> affected_pool_ids_;
  uint64_t lost_replica_count_ = 0;
  uint64_t lost_bytes_ = 0;
};

}  // namespace
}  // namespace fedpool::simulation

int main(int argc, char** argv) {
  fedpool::simulation::StormOptions options;
  CLI::App app("Simulates the bidding storm after a rack failure");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed);
  app.add_option("--racks", options.rack_count)->check(CLI::Range(4, 1000));
  app.add_option("--servers-per-rack", options.servers_per_rack)->check(CLI::PositiveNumber);
  app.add_option("--sold", options.sold_fraction, "fraction of the capacity and of the IOPS")
      ->check(CLI::Range(0.1, 1.0));
  app.add_option("--arrivals", options.arrival_count, "empty servers that arrive during the grace period");
  app.add_option("--fault", options.fault)->check(CLI::IsMember({"kill", "pause"}));
  CLI11_PARSE(app, argc, argv);
  const fedpool::Status status = fedpool::simulation::Storm(options).run_storm();
  fmt::print("\n{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
