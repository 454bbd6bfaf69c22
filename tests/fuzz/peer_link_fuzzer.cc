// Sends arbitrary bytes to an RPC endpoint, before or after authentication. It must then still serve another peer.

#include "fuzz/fuzz_input.h"
#include "membership/membership.pb.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "runtime/tls_handshake.h"
#include "simulation/runtime/simulation.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool::rpc {
namespace {

using Request = proto::ListRackRequest;

constexpr const char* kAddress = "server:7000";

void write_frame(Stream& stream, fuzz::FuzzInput& input) {
  const std::string payload = input.draw_bytes(200);
  if (input.ConsumeBool()) {
    const CallHeader header{input.draw_number(),
                            compute_crc32c(to_bytes(Request().GetTypeName())) + input.ConsumeBool(),
                            static_cast<uint32_t>(input.draw_number())};
    stream.write_copy(get_object_bytes(FramePrefix{FrameType{static_cast<uint32_t>(input.draw_number())},
                                                   sizeof(header), static_cast<uint32_t>(payload.size())}));
    stream.write_copy(get_object_bytes(header));
  }
  stream.write_copy(to_bytes(payload));
}

void run_input(fuzz::FuzzInput input) {
  const google::protobuf::LogSilencer silencer;
  simulation::Simulation simulation;
  simulation.get_network().get_conditions().fragmentation_probability = 0.5;
  simulation::SimulatedProcess& client_process = simulation.add_process("client");
  const EndpointOptions options{ClusterSecret("secret of the test cluster")};
  const auto server = create_endpoint(simulation.add_process("server"), {options.secret, kAddress}).value();
  size_t call_count = 0;
  const Registration registration = server->serve<Request>([&](Request /*request*/) -> Task<Result<Request::Response>> {
    ++call_count;
    co_return Request::Response();
  });

  auto stream = simulation.run_task(client_process.get_network().connect(kAddress, 1s)).value();
  StreamRecorder client;
  const bool is_authenticated = input.ConsumeBool();
  simulation.run_task([&]() -> Task<> {
    if (is_authenticated) {
      stream = (co_await authenticate_stream(client_process, options, HandshakeRole::kClient, std::move(stream)))
                   .value()
                   .stream;
    }
    client.attach_stream(std::move(stream));
  });
  while (input.has_bytes()) write_frame(*client.stream, input);
  simulation.advance_time(2 * kHandshakeTimeout);
  FEDPOOL_CHECK(is_authenticated || (call_count == 0 && client.close_status), "a peer without the secret was accepted");

  const auto other_client = create_endpoint(client_process, options).value();
  FEDPOOL_CHECK(simulation.run_task(other_client->call(kAddress, Request(), 1s)).ok(), "the endpoint does not answer");
}

}  // namespace
}  // namespace fedpool::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::parse_psk_identity({data, size});
  fedpool::rpc::run_input({data, size});
  return 0;
}
