// Measures membership alone in simulated time: convergence, idle cost, and the reaction to failures.

#include <absl/strings/numbers.h>
#include <malloc.h>

#include <numeric>

#include "unit/membership/gossip_fleet.h"

namespace fedpool::membership {
namespace {

constexpr uint64_t kPacketHeaderBytes = 28;  // IPv4 and UDP.
constexpr Duration kIdleDuration = 20s;
constexpr Duration kTimeout = 5min;

void measure_step(GossipFleet& fleet, std::string_view name, absl::FunctionRef<bool()> step) {
  const TimePoint start = fleet.simulation.get_time();
  FEDPOOL_CHECK(step(), "step={} failed", name);
  fmt::print("{}_s={:.2f}\n", name, to_seconds(fleet.simulation.get_time() - start));
  std::fflush(stdout);
}

size_t count_listed_servers(GossipFleet& fleet) {
  return fleet.simulation.run_task(fleet.client.list_servers()).value().size();
}

void measure_idle_cost(GossipFleet& fleet) {
  simulation::SimulatedNetwork& network = fleet.simulation.get_network();
  for (const GossipServer& server : fleet.servers) network.get_sent_traffic(server.process) = {};
  uint64_t wakeup_count = 0;
  fleet.simulation.set_step_observer([&](const auto& /*process*/) { ++wakeup_count; });
  fleet.simulation.advance_time(kIdleDuration);
  fleet.simulation.set_step_observer({});
  std::vector<uint64_t> rates;
  for (const GossipServer& server : fleet.servers) {
    const simulation::TrafficCounters& traffic = network.get_sent_traffic(server.process);
    rates.push_back((traffic.byte_count + traffic.datagram_count * kPacketHeaderBytes) / (kIdleDuration / 1s));
  }
  fmt::print("idle: mean_sent_bytes_per_s={} max_sent_bytes_per_s={} wakeups_per_s={:.1f} heap_kib_per_server={}\n",
             std::reduce(rates.begin(), rates.end()) / rates.size(), std::ranges::max(rates),
             static_cast<double>(wakeup_count) / to_seconds(kIdleDuration * rates.size()),
             mallinfo2().uordblks / rates.size() / kKiB);
}

void measure_fleet(size_t server_count, size_t rack_count) {
  GossipFleet fleet;
  fleet.start_servers(server_count, rack_count);
  measure_step(fleet, "start_until_all_listed", [&] {
    const TimePoint deadline = fleet.simulation.get_time() + kTimeout;
    while (count_listed_servers(fleet) < server_count && fleet.simulation.get_time() < deadline)
      fleet.simulation.advance_time(500ms);
    return fleet.simulation.get_time() < deadline;
  });
  measure_step(fleet, "then_until_all_count_all", [&] { return fleet.wait_for_server_count(server_count, kTimeout); });
  measure_step(fleet, "cluster_record_known_to_all", [&] {
    return fleet.servers[0].membership->publish_cluster_record(make_cluster_record(1, 1)).ok() &&
           fleet.wait_for_all(
               [](const auto& server) { return server.membership->get_cluster_record().version() == 1; });
  });
  fleet.simulation.advance_time(60s);
  measure_idle_cost(fleet);

  GossipServer& victim = fleet.servers.back();
  victim.power_off();
  measure_step(fleet, "server_down_in_its_rack", [&] {
    return fleet.wait_for_all([&](const auto& server) {
      return server.options.server.rack() != victim.options.server.rack() ||
             is_down(*server.membership->find_server(victim.get_id()));
    });
  });
  for (GossipServer* server : fleet.list_rack(0)) server->process.pause();
  measure_step(fleet, "list_with_silent_rack", [&] { return count_listed_servers(fleet) == server_count; });
  measure_step(fleet, "then_until_rack_silent_to_all", [&] {
    return fleet.wait_for_all(
        [](const auto& server) { return count_live_servers(server.membership->get_rack_summaries()[0]) == 0; });
  });
}

}  // namespace
}  // namespace fedpool::membership

int main(int argc, char** argv) {
  size_t server_count = 0;
  size_t rack_count = 0;
  if (argc != 3 || !absl::SimpleAtoi(argv[1], &server_count) || !absl::SimpleAtoi(argv[2], &rack_count) ||
      rack_count < 2 || server_count < 2 * rack_count) {
    fmt::print(stderr, "usage: {} SERVER_COUNT RACK_COUNT (at least 2 racks of 2 servers)\n", argv[0]);
    return 2;
  }
  fedpool::membership::measure_fleet(server_count, rack_count);
}
