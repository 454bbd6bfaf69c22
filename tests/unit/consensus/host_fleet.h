#pragma once

#include <fmt/core.h>

#include <deque>

#include "consensus/group_host.h"
#include "rpc/endpoint_factory.h"
#include "simulation/runtime/memory_metadata_store.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::consensus {

inline rpc::ClusterSecret make_test_secret() { return rpc::ClusterSecret(std::string(64, 'a')); }

// A simulated server with the layers up to GroupHost.
struct TestServer {
  TestServer(simulation::SimulatedProcess& simulated_process, size_t rack_index)
      : process(simulated_process), metadata(simulated_process) {
    reference.set_server_id(process.get_random().draw_id<uint64_t>());
    reference.set_name(process.get_name());
    reference.set_rack(fmt::format("rack-{}", rack_index));
    reference.set_address(process.get_name() + ":1");
  }

  void crash_process(simulation::CrashKind kind = simulation::CrashKind::kPowerLoss) {
    process.crash(kind);
    service.reset();
    host.reset();
    monitor.reset();
    membership.reset();
    endpoint.reset();
  }

  simulation::SimulatedProcess& process;
  simulation::MemoryMetadataStore metadata;
  proto::ServerRef reference;
  bool is_disk_stalled = false;
  proto::DiskEvidence disk_evidence;
  std::unique_ptr<rpc::Endpoint> endpoint;
  std::unique_ptr<membership::Membership> membership;
  std::unique_ptr<health::PeerMonitor> monitor;
  std::unique_ptr<GroupHost> host;
  std::shared_ptr<void> service;
};

class HostFleetTest : public testing::Test {
 protected:
  // Returns the owner of what the test runs on top of server.host.
  virtual std::shared_ptr<void> start_service(TestServer& server) = 0;

  void add_servers(size_t server_count, size_t rack_count) {
    for (size_t count = 0; count < server_count; ++count) {
      const size_t index = servers.size();
      start_server(servers.emplace_back(simulation.add_process(fmt::format("server-{}", index)), index % rack_count));
    }
    simulation.advance_time(5s);
  }

  void start_server(TestServer& server) {
    if (server.process.is_crashed()) server.process.restart();
    const auto incarnation = server.process.get_random().draw_id<Incarnation>();
    const Address& address = server.reference.address();
    server.endpoint = *rpc::create_endpoint(server.process, {make_test_secret(), address});
    proto::ServerOffer offer;
    offer.set_max_protocol_version(max_protocol_version);
    server.membership =
        *membership::start_membership(server.process, *server.endpoint, server.metadata, make_test_secret(),
                                      {server.reference, incarnation, offer, address, join_addresses});
    server.monitor =
        health::start_peer_monitor(server.process, *server.endpoint, *server.membership,
                                   {server.reference, incarnation, [&server] { return server.is_disk_stalled; }});
    server.disk_evidence.Clear();
    server.disk_evidence.add_continued_incarnations(to_number(incarnation));
    server.host = start_group_host(server.process, *server.endpoint, server.metadata, *server.membership,
                                   *server.monitor, server.disk_evidence);
    server.service = start_service(server);
  }

  TestServer& get_server(const proto::ServerRef& reference) {
    return *std::ranges::find(servers, reference.name(),
                              [](const TestServer& server) { return server.reference.name(); });
  }

  simulation::Simulation simulation{GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1U};
  std::vector<Address> join_addresses = {"server-0:1", "server-1:1", "server-2:1"};
  // Of the servers that start from now on. The default keeps the version gate closed.
  uint16_t max_protocol_version = rpc::kGatedProtocolVersion - 1;
  std::deque<TestServer> servers;
  simulation::SimulatedProcess& client_process = simulation.add_process("client");
  std::unique_ptr<rpc::Endpoint> client_endpoint = *rpc::create_endpoint(client_process, {make_test_secret()});
};

}  // namespace fedpool::consensus
