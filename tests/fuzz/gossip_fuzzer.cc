// Sends arbitrary datagrams and membership calls to one server, mostly with the correct secret.

#include "fuzz/fuzz_input.h"
#include "membership/gossip_sender.h"
#include "rpc/datagram_authentication.h"
#include "unit/membership/gossip_fleet.h"

namespace fedpool::membership {
namespace {

constexpr const char* kPeerAddress = "client:7000";

proto::ServerRecord draw_record(fuzz::FuzzInput& input) {
  proto::ServerRecord record;
  record.mutable_server()->set_server_id(1 + input.draw_below(8));
  record.mutable_server()->set_name(fmt::format("server-{}", input.draw_below(8)));
  record.mutable_server()->set_rack(fmt::format("rack-{}", input.draw_below(4)));
  record.mutable_server()->set_address(kPeerAddress);
  record.set_version(input.draw_number());
  record.set_liveness(static_cast<proto::ServerRecord::Liveness>(input.draw_below(3)));
  return input.mutate_message(record);
}

proto::GossipState draw_state(fuzz::FuzzInput& input) {
  proto::GossipState state;
  *state.mutable_sender() = draw_record(input);
  for (size_t count = input.draw_below(4); count > 0; --count) *state.add_records() = draw_record(input);
  *state.add_summaries() = input.mutate_message(summarize_rack(state.sender().server().rack(), {&state.sender()}));
  return input.mutate_message(state);
}

std::string draw_datagram(fuzz::FuzzInput& input) {
  proto::GossipDatagram datagram;
  datagram.set_kind(static_cast<proto::GossipDatagram::Kind>(input.draw_below(3)));
  *datagram.mutable_state() = draw_state(input);
  if (input.ConsumeBool()) *datagram.mutable_target() = draw_record(input).server();
  if (input.ConsumeBool()) *datagram.mutable_requester() = draw_record(input).server();
  return rpc::sign_datagram(rpc::ClusterSecret(kTestSecret),
                            to_bytes(input.mutate_message(datagram).SerializeAsString()));
}

void run_input(fuzz::FuzzInput input) {
  GossipFleet fleet;
  GossipServer& server = fleet.add_server(0);
  server.options.server.set_server_id(1);
  server.options.join_addresses.clear();
  server.start_process();
  const Address address = server.options.server.address();
  const auto check_size = [](const Address& /*source*/, ByteSpan bytes) {
    FEDPOOL_CHECK(bytes.size() <= kMaxDatagramBytes, "datagram_bytes={}", bytes.size());
  };
  const auto socket = fleet.client_process.get_network().bind_datagram_socket(kPeerAddress, check_size).value();
  const auto call_server = [&](const auto& request) {
    fleet.simulation.run_task(fleet.client_endpoint->call(address, input.mutate_message(request), 2s)).IgnoreError();
  };
  while (input.has_bytes()) {
    const size_t action = input.draw_below(10);
    if (action == 0) {
      socket->send_to(address, to_bytes(input.draw_bytes(64)));
    } else if (action == 1) {
      proto::SyncMembershipRequest request;
      *request.mutable_state() = draw_state(input);
      call_server(request);
    } else if (action == 2) {
      proto::ForgetServersRequest request;
      request.add_server_ids(input.draw_number());
      call_server(request);
    } else if (action == 3) {
      FEDPOOL_CHECK(fleet.simulation.run_task(fleet.client.list_servers()).ok(), "the server does not answer");
      server.membership->sample_candidates({.count = 3, .weighting = CandidateQuery::Weighting::kSpareResources});
    } else if (action == 4) {
      server.power_off();
      server.start_process();
      fleet.simulation.advance_time(5s);
    } else {
      socket->send_to(address, to_bytes(draw_datagram(input)));
    }
    fleet.simulation.advance_time(input.PickValueInArray<Duration>({1ms, 250ms, 4s}));
  }
}

}  // namespace
}  // namespace fedpool::membership

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::membership::run_input({data, size});
  return 0;
}
