#include "fleet.h"

#include <numeric>

#include "base/check.h"
#include "runtime/parallel.h"

namespace fedpool::scale {
namespace {

// The mean capacity is 1.875 TB, so 18,000 servers hold three copies of 9 PB when 80% sold.
const std::array<Generation, 5> kGenerations = {{
    {kTB * 3 / 2, {.iops = 12'000, .bandwidth_bytes_per_second = 200e6, .latency = 2ms}},
    {kTB, {.iops = 20'000, .bandwidth_bytes_per_second = 330e6, .latency = 700us}},
    {kTB * 3 / 2, {.iops = 30'000, .bandwidth_bytes_per_second = 500e6, .latency = 300us}},
    {kTB * 9 / 4, {.iops = 44'000, .bandwidth_bytes_per_second = 720e6, .latency = 150us}},
    {kTB * 25 / 8, {.iops = 64'000, .bandwidth_bytes_per_second = 1050e6, .latency = 80us}},
}};
constexpr double kMaxPoolBytes = 40 * kTB;
constexpr size_t kJoinAddressCount = 4;
constexpr Duration kStartupDuration = 10s;
constexpr size_t kMinCreationConcurrency = 16;
constexpr size_t kServersPerConcurrentCreation = 50;
constexpr Duration kSetupTimeout = 10min;

// Scales `weights` to add up to `total`, with none above `limit`.
std::vector<double> distribute_total(std::vector<double> weights, double total, double limit) {
  for (int iteration = 0; iteration < 20; ++iteration) {
    const double factor = total / std::reduce(weights.begin(), weights.end());
    for (double& weight : weights) weight = std::min(limit, weight * factor);
  }
  return weights;
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      simulation_(options.seed, options.thread_count, divide_rounding_up(options.server_count, kServersPerHost),
                  options.host_core_count) {
  for (size_t index = 0; index < options.server_count; ++index) {
    const size_t rack_index = index % get_rack_count();
    const size_t number = options_.has_uniform_racks ? rack_index : index / get_rack_count();
    add_server(rack_index, kGenerations[number % kGenerations.size()]);
  }
  for (size_t index = 0; index < kJoinAddressCount; ++index) join_addresses_.push_back(servers_[index].get_address());
}

ModelServer& Fleet::add_server(size_t rack_index, Generation generation) {
  ModelServer& server = servers_.emplace_back(simulation_, rack_index, generation);
  if (options_.uplink_gbit_s > 0) server.uplinks = &uplinks_;
  return server;
}

void Fleet::start_servers() {
  for (ModelServer& server : servers_) {
    simulation_.advance_time(TimePoint(kStartupDuration * server.get_index() / servers_.size()) -
                             simulation_.get_time());
    start_server(server);
  }
  run_as_operator([](Runtime& /*runtime*/, admin::AdminClient& client) -> Task<> {
    const Status status = (co_await client.initialize_cluster()).status();
    FEDPOOL_CHECK(status.ok(), "cluster initialization failed: {}", status.ToString());
  });
  const auto is_ready = [&](const ModelServer& server) {
    const membership::Membership& membership = server.instance->get_membership();
    size_t up_count = 0;
    for (const proto::RackSummary& rack : membership.get_rack_summaries()) up_count += rack.up_count();
    // The summaries of other racks lag by up to a minute.
    return up_count >= servers_.size() * 3 / 4 && membership.get_cluster_record().cluster_id() != 0;
  };
  FEDPOOL_CHECK(wait_until([&] { return std::ranges::all_of(servers_, is_ready); }, kSetupTimeout),
                "gossip has not converged");
  simulation_.advance_time(kStartupDuration);
}

// Sizes are log-normal. So is the ratio of IOPS to size, except that no pool exceeds the IOPS of the largest size.
std::vector<proto::PoolTarget> Fleet::draw_targets() {
  constexpr uint32_t kCopies = 3;
  Random& random = simulation_.get_random();
  double sold_bytes = 0;
  double sold_iops = 0;
  for (const ModelServer& server : servers_) {
    sold_bytes += options_.sold_fraction * static_cast<double>(server.generation.capacity_bytes) / kCopies;
    sold_iops += options_.sold_fraction * server.generation.profile.iops;
  }
  std::vector<double> weights(servers_.size() * 2 / 9);
  for (double& weight : weights) weight = std::lognormal_distribution(0.0, 1.5)(random);
  const std::vector<double> sizes = weights = distribute_total(weights, sold_bytes, kMaxPoolBytes);
  for (double& weight : weights) weight *= std::lognormal_distribution(0.0, 0.6)(random);
  const std::vector<double> costs = distribute_total(weights, sold_iops, sold_iops * kMaxPoolBytes / sold_bytes);

  std::vector<proto::PoolTarget> targets(sizes.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    proto::PoolTarget& target = targets[index];
    target.set_capacity_bytes(round_up(static_cast<uint64_t>(sizes[index]), kMiB));
    target.set_copies(kCopies);
    target.set_write_percent(random.draw_bool(0.5) ? 30 : 70);
    target.set_iops(1 + static_cast<uint64_t>(costs[index] / (1 + (kCopies - 1) * target.write_percent() / 100.0)));
    target.set_p99_us(random.draw_bool(0.3) ? 10'000 : 25'000);
  }
  return targets;
}

std::vector<std::string> Fleet::create_pools() {
  const std::vector<proto::PoolTarget> targets = draw_targets();
  std::vector<std::string> errors;
  const size_t concurrency = std::max(kMinCreationConcurrency, servers_.size() / kServersPerConcurrentCreation);
  run_as_operator([&](Runtime& runtime, admin::AdminClient& client) {
    return run_in_parallel(runtime, targets.size(), concurrency, [&](size_t index) -> Task<> {
      const std::string name = fmt::format("pool-{}", index);
      Status status = (co_await client.create_pool(name, targets[index])).status();
      pool_count_ += status.ok() ? 1 : 0;
      if (status.ok()) status = (co_await client.create_volume(name, "disk", targets[index].capacity_bytes())).status();
      if (!status.ok()) errors.push_back(fmt::format("{}: {}", name, status.ToString()));
    });
  });
  return errors;
}

void Fleet::drain_server(const ModelServer& server) {
  run_as_operator([&](Runtime& /*runtime*/, admin::AdminClient& client) -> Task<> {
    const Status status = co_await client.set_drain(server.get_name(), true);
    FEDPOOL_CHECK(status.ok(), "cannot drain {}: {}", server.get_name(), status.ToString());
  });
}

void Fleet::set_copy_speedup(uint32_t factor) {
  modelled_speedup_start_time_ = get_modelled_time();
  speedup_start_time_ = simulation_.get_time();
  for (ModelServer& server : servers_) server.copy_speedup = factor;
}

TimePoint Fleet::get_modelled_time() const {
  return modelled_speedup_start_time_ + servers_.front().copy_speedup * (simulation_.get_time() - speedup_start_time_);
}

bool Fleet::wait_until(absl::FunctionRef<bool()> predicate, Duration timeout, Duration poll_interval) {
  for (const TimePoint deadline = simulation_.get_time() + timeout; !predicate();
       simulation_.advance_time(poll_interval)) {
    if (simulation_.get_time() >= deadline) return false;
  }
  return true;
}

PoolViews Fleet::inspect_pools() {
  PoolViews pools;
  std::mutex mutex;
  simulation_.run_on_threads(servers_.size(), [&](size_t index) {
    ModelServer& server = servers_[index];
    if (!server.is_serving()) return;
    for (const PoolId pool_id : server.instance->list_managed_pools()) {
      const uint64_t term =
          server.instance->get_group_host().find_group(consensus::GroupId{to_number(pool_id)})->get_term();
      PoolView view{&server, term, *server.instance->get_pool_status(pool_id)};
      const std::scoped_lock lock(mutex);
      if (PoolView& newest = pools[view.status.name()]; term > newest.term) newest = std::move(view);
    }
  });
  return pools;
}

bool Fleet::are_pools_settled(const PoolViews& pools) const {
  return pools.size() == pool_count_ && std::ranges::all_of(pools, [&](const auto& entry) {
           const proto::PoolStatus& status = entry.second.status;
           return status.state() == proto::POOL_STATE_HEALTHY && status.move_count() == 0 &&
                  std::ranges::all_of(list_pool_servers(status),
                                      [&](size_t index) { return servers_[index].is_serving(); });
         });
}

void Fleet::run_as_operator(const std::function<Task<>(Runtime&, admin::AdminClient&)>& function) {
  ModelServer& server = servers_.front();
  admin::AdminClient client(server, server.instance->get_endpoint(), join_addresses_);
  TaskScope scope;
  scope.spawn(function(server, client));
  FEDPOOL_CHECK(wait_until([&] { return scope.is_empty(); }, kSetupTimeout, 100ms), "an operator's command is stuck");
}

ServerSet list_pool_servers(const proto::PoolStatus& status) {
  ServerSet indices;
  for (const std::string& name : status.members()) indices.insert(Node::parse_index(name));
  for (const std::string& name : status.standbys()) indices.insert(Node::parse_index(name));
  for (const proto::ServerRef& voter : status.voters()) indices.insert(Node::parse_index(voter.name()));
  return indices;
}

}  // namespace fedpool::scale
