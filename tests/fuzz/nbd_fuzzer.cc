// Sends arbitrary handshakes and requests to the NBD server. MemoryVolume checks every request that gets through.

#include "fuzz/fuzz_input.h"
#include "nbd/server.h"
#include "simulation/cluster/nbd_messages.h"
#include "simulation/runtime/simulation.h"
#include "unit/nbd/memory_catalog.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool::nbd {
namespace {

constexpr size_t kVolumeBytes = 8 * kKiB;

std::string draw_request(fuzz::FuzzInput& input) {
  const Request request{.flags = static_cast<uint16_t>(input.draw_number()),
                        .command = static_cast<uint16_t>(input.draw_number()),
                        .offset = input.draw_number(),
                        .length = static_cast<uint32_t>(input.draw_number())};
  const size_t payload_bytes =
      request.command == kCommandWrite ? std::min<size_t>(request.length, 2 * kVolumeBytes) : 0;
  return encode_value(request) + std::string(payload_bytes, 'x');
}

std::string draw_message(fuzz::FuzzInput& input) {
  switch (input.draw_below(8)) {
    case 0:
      return input.draw_bytes(600);
    case 1:
      return encode_client_flags();
    case 2: {
      const std::string payload = input.draw_bytes(64);
      return encode_option(input.draw_below(12), payload);
    }
    case 3:
      return encode_option(kOptionStructuredReply) + encode_set_meta_context("a/disk");
    case 4:
      return encode_go("a/disk");
    default:
      return draw_request(input);
  }
}

void run_input(fuzz::FuzzInput input) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  MemoryCatalog catalog(process, kVolumeBytes);
  const auto server = create_server(
      process, catalog, {.memory_limit_bytes = input.ConsumeBool() ? kVolumeBytes : kMiB, .max_in_flight_requests = 3});
  const bool is_tcp = input.ConsumeBool();
  const Address address = server->listen(is_tcp ? "gateway:10809" : "unix:nbd.sock").value();
  StreamRecorder client;
  client.attach_stream(simulation.run_task(process.get_network().connect(address, 1s)).value());
  while (input.has_bytes()) {
    client.stream->write_copy(to_bytes(draw_message(input)));
    simulation.advance_time(input.PickValueInArray<Duration>({0us, 100us, 2ms, 3s}));
  }
  client.stream.reset();
  simulation.advance_time(30s);
  FEDPOOL_CHECK(server->get_connection_count() == 0, "the server keeps a closed connection");
  FEDPOOL_CHECK(!is_tcp || client.input.find("/disk") == std::string::npos, "a client without a key saw an export");
  FEDPOOL_CHECK(!is_tcp || catalog.volume_by_pool["a"]->request_count == 0, "a client without a key reached a volume");
}

}  // namespace
}  // namespace fedpool::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::nbd::run_input({data, size});
  return 0;
}
