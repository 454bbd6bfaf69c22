// Lookups in a fleet of the largest supported size, whose directory is down. The servers are stubs.

#include <fmt/format.h>

#include <deque>

#include "directory/directory_client.h"
#include "rpc/endpoint_factory.h"
#include "rpc/method_set.h"
#include "runtime/parallel.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"

namespace fedpool::directory {
namespace {

constexpr size_t kRackCount = 45;
constexpr size_t kRackSize = 400;

std::string make_server_name(size_t index) { return fmt::format("server-{}", index); }

proto::ServerRef make_server_ref(size_t index) {
  proto::ServerRef server;
  server.set_server_id(index + 1);
  server.set_name(make_server_name(index));
  server.set_rack(std::to_string(index / kRackSize));
  server.set_address(server.name() + ":1");
  return server;
}

proto::ClusterRecord make_cluster_record() {
  proto::ClusterRecord cluster;
  cluster.set_cluster_id(1);
  *cluster.add_directory_voters() = make_server_ref(1);
  return cluster;
}

// The only server that knows the pool of its own name.
struct StubServer {
  StubServer(simulation::Simulation& simulation, size_t index, size_t& query_count)
      : index(index), query_count(query_count), process(simulation.add_process(make_server_name(index))) {}

  rpc::ResponseTask<proto::GetClusterRecordRequest> handle_request(proto::GetClusterRecordRequest /*request*/) const {
    proto::GetClusterRecordRequest::Response response;
    *response.mutable_cluster() = make_cluster_record();
    *response.mutable_server() = make_server_ref(index);
    co_return response;
  }

  static rpc::ResponseTask<proto::GetRacksRequest> handle_request(proto::GetRacksRequest /*request*/) {
    proto::GetRacksRequest::Response response;
    *response.mutable_cluster() = make_cluster_record();
    for (size_t rack_index = 0; rack_index < kRackCount; ++rack_index) {
      const proto::ServerRef contact = make_server_ref(rack_index * kRackSize);
      proto::GetRacksRequest::Rack& rack = *response.add_racks();
      rack.mutable_summary()->set_rack(contact.rack());
      rack.mutable_summary()->set_up_count(kRackSize);
      rack.add_addresses(contact.address());
    }
    co_return response;
  }

  rpc::ResponseTask<proto::ListRackRequest> handle_request(proto::ListRackRequest /*request*/) const {
    proto::ListRackRequest::Response response;
    for (size_t offset = 0; offset < kRackSize; ++offset)
      *response.add_records()->mutable_server() = make_server_ref(index + offset);
    co_return response;
  }

  rpc::ResponseTask<proto::GetDrainStatusRequest> handle_request(proto::GetDrainStatusRequest /*request*/) const {
    ++query_count;
    proto::GetDrainStatusRequest::Response response;
    response.add_pools()->set_pool_name(make_server_name(index));
    co_return response;
  }

  rpc::ResponseTask<proto::GetPoolLayoutRequest> handle_request(proto::GetPoolLayoutRequest request) const {
    ++query_count;
    if (request.name() != make_server_name(index)) co_return absl::NotFoundError("this server does not know the pool");
    proto::GetPoolLayoutRequest::Response response;
    response.mutable_layout()->set_pool_id(index + 1);
    co_return response;
  }

  size_t index;
  size_t& query_count;
  simulation::SimulatedProcess& process;
  std::unique_ptr<rpc::Endpoint> endpoint =
      rpc::create_endpoint(process,
                           {.secret = rpc::ClusterSecret("secret"), .listen_address = make_server_ref(index).address()})
          .value();
  std::vector<rpc::Registration> registrations =
      rpc::serve_methods<proto::GetClusterRecordRequest, proto::GetRacksRequest, proto::ListRackRequest,
                         proto::GetDrainStatusRequest, proto::GetPoolLayoutRequest>(
          *endpoint, [this](auto request) { return this->handle_request(std::move(request)); });
};

struct FleetSearch : testing::Test {
  FleetSearch() {
    for (size_t index = 0; index < kRackCount * kRackSize; ++index)
      servers.emplace_back(simulation, index, query_count);
    servers[1].process.pause();
  }

  // Starts one lookup per `interval`, and requires each to end well before a request's timeout of 25 s.
  void find_pools(size_t pool_count, Duration interval) {
    simulation.run_task(
        run_in_parallel(gateway, pool_count, pool_count,
                        [&](size_t index) -> Task<> {
                          co_await sleep_for(gateway, static_cast<int>(index) * interval);
                          const TimePoint start_time = gateway.get_time();
                          const size_t server_index = servers.size() - 3 - index * (servers.size() / pool_count);
                          EXPECT_OK(co_await client.fetch_layout(make_server_name(server_index)));
                          EXPECT_LT((gateway.get_time() - start_time) / 1ms, 12'000) << "server_index=" << server_index;
                        }),
        2min);
  }

  simulation::Simulation simulation;
  size_t query_count = 0;
  std::deque<StubServer> servers;
  simulation::SimulatedProcess& gateway = simulation.add_process("gateway");
  std::unique_ptr<rpc::Endpoint> endpoint =
      rpc::create_endpoint(gateway, {.secret = rpc::ClusterSecret("secret")}).value();
  DirectoryClient client{gateway, *endpoint, {make_server_ref(0).address()}};
};

TEST_F(FleetSearch, FindsManyPoolsInSharedScans) {
  find_pools(200, 10ms);
  EXPECT_LT(query_count, 3 * servers.size());
}

TEST_F(FleetSearch, IsNotDelayedBySilentServers) {
  for (size_t index = 1; index < servers.size(); index += 3) {
    if (index % kRackSize != 0) servers[index].process.pause();
  }
  find_pools(10, 0s);
}

}  // namespace
}  // namespace fedpool::directory
