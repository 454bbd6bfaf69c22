#pragma once

#include <deque>

#include "membership/fleet_client.h"
#include "membership/membership.h"
#include "membership/server_record.h"
#include "rpc/endpoint_factory.h"
#include "simulation/runtime/memory_metadata_store.h"

namespace fedpool::membership {

inline constexpr std::string_view kTestSecret = "secret of the test cluster";

// A simulated server that runs membership alone. `options` and `secret` apply from the next start.
struct GossipServer {
  explicit GossipServer(simulation::SimulatedProcess& process) : process(process), metadata(process) {}

  void start_process() {
    if (process.is_crashed()) process.restart();
    options.incarnation = process.get_random().draw_id<Incarnation>();
    options.listen_address = options.server.address();
    const rpc::ClusterSecret cluster_secret(secret);
    endpoint = rpc::create_endpoint(process, {cluster_secret, options.listen_address}).value();
    membership = start_membership(process, *endpoint, metadata, cluster_secret, options).value();
  }

  void power_off() {
    process.crash(simulation::CrashKind::kPowerLoss);
    membership.reset();
    endpoint.reset();
  }

  void format_disk() {
    metadata.restore_entries({});
    options.server.set_server_id(to_number(process.get_random().draw_id<ServerId>()));
  }

  [[nodiscard]] ServerId get_id() const { return ServerId{options.server.server_id()}; }

  [[nodiscard]] uint64_t count_visible_servers() const {
    uint64_t server_count = 0;
    for (const auto& summary : membership->get_rack_summaries()) server_count += count_live_servers(summary);
    return server_count;
  }

  simulation::SimulatedProcess& process;
  simulation::MemoryMetadataStore metadata;
  MembershipOptions options;
  std::string secret{kTestSecret};
  std::unique_ptr<rpc::Endpoint> endpoint;
  std::unique_ptr<Membership> membership;
};

// Server i is named "server-i". The first four are the join addresses.
struct GossipFleet {
  explicit GossipFleet(uint64_t seed = 1) : simulation(seed) {}

  GossipServer& add_server(size_t rack_index) {
    const std::string name = fmt::format("server-{}", servers.size());
    GossipServer& server = servers.emplace_back(simulation.add_process(name));
    server.format_disk();
    server.options.server.set_name(name);
    server.options.server.set_rack(fmt::format("rack-{}", rack_index));
    server.options.server.set_address(name + ":7000");
    server.options.offer.set_advertised_capacity_bytes(2 * kTiB);
    server.options.offer.set_advertised_iops(50'000);
    server.options.offer.set_granted_capacity_bytes(kTiB);
    server.options.offer.set_granted_iops(25'000);
    server.options.offer.set_used_bytes(kTiB);
    server.options.offer.set_latency_us(200);
    server.options.join_addresses = join_addresses;
    return server;
  }

  // Assigns the racks round-robin.
  void start_servers(size_t server_count, size_t rack_count) {
    for (size_t index = 0; index < server_count; ++index) add_server(index % rack_count).start_process();
  }

  // Waits until every running server counts `expected_count` live servers.
  [[nodiscard]] bool wait_for_server_count(size_t expected_count, Duration timeout = 60s) {
    return wait_for_all([&](const GossipServer& server) { return server.count_visible_servers() == expected_count; },
                        timeout);
  }

  [[nodiscard]] bool wait_for_all(absl::FunctionRef<bool(const GossipServer&)> predicate, Duration timeout = 60s) {
    const auto is_satisfied = [&](const GossipServer& server) {
      return !server.process.is_running() || predicate(server);
    };
    return simulation.wait_until([&] { return std::ranges::all_of(servers, is_satisfied); }, timeout, 100ms);
  }

  std::vector<GossipServer*> list_rack(size_t rack_index) {
    std::vector<GossipServer*> members;
    for (GossipServer& server : servers) {
      if (server.options.server.rack() == fmt::format("rack-{}", rack_index)) members.push_back(&server);
    }
    return members;
  }

  simulation::Simulation simulation;
  std::vector<Address> join_addresses = {"server-0:7000", "server-1:7000", "server-2:7000", "server-3:7000"};
  std::deque<GossipServer> servers;
  simulation::SimulatedProcess& client_process = simulation.add_process("client");
  std::unique_ptr<rpc::Endpoint> client_endpoint =
      rpc::create_endpoint(client_process, {rpc::ClusterSecret(kTestSecret)}).value();
  FleetClient client{client_process, *client_endpoint, join_addresses};
};

inline proto::ClusterRecord make_cluster_record(uint64_t cluster_id, uint64_t version) {
  proto::ClusterRecord record;
  record.set_cluster_id(cluster_id);
  record.set_version(version);
  return record;
}

}  // namespace fedpool::membership
