// Sends arbitrary requests, in arbitrary segments, to the HTTP API of a gateway that reaches no server.

#include "admin/api_tokens.h"
#include "admin/http_api.h"
#include "fuzz/fuzz_input.h"
#include "rpc/endpoint_factory.h"
#include "simulation/runtime/simulation.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool::admin {
namespace {

std::string draw_text(fuzz::FuzzInput& input) {
  if (input.ConsumeBool()) return input.draw_bytes(24);
  return std::string(input.PickValueInArray<size_t>({1, 4000, 20'000, 32'760, 70'000}),
                     input.PickValueInArray({'a', '['}));
}

std::string draw_fields(fuzz::FuzzInput& input) {
  std::string fields;
  for (size_t field_count = input.draw_below(4); field_count > 0; --field_count) {
    fields += input.PickValueInArray({"X-Field: ", "Expect: 100-continue", "Connection: ", "Content-Length: ", " "});
    fields += draw_text(input) + "\r\n";
  }
  return fields;
}

std::string draw_request(fuzz::FuzzInput& input, const std::string& authorization_field) {
  std::string request = input.PickValueInArray({"GET ", "HEAD ", "PUT ", "PATCH ", "DELETE ", "OTHER "});
  request += input.PickValueInArray({"/", "/api/v1/pools?limit=", "/api/v1/pools/p", "/api/v1/pools/p/volumes/v"});
  request += (input.ConsumeBool() ? draw_text(input) : "") + " HTTP/1.1\r\n" + authorization_field;
  request += draw_fields(input);
  const std::string body = input.ConsumeBool() ? draw_text(input) : R"({"iops":)" + draw_text(input) + "}";
  if (input.ConsumeBool()) return request + fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body);
  return request + fmt::format("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\nAuthorization: trailer\r\n{}\r\n",
                               body.size(), body, draw_fields(input));
}

void run_input(fuzz::FuzzInput input) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  const rpc::ClusterSecret secret("the secret of the fuzzer");
  const auto endpoint = rpc::create_endpoint(process, {.secret = secret}).value();
  AdminClient admin(process, *endpoint, {});
  StatusCache cache(process, admin);
  HttpServer server(process, [&](HttpRequest request) {
    FEDPOOL_CHECK(request.authorization != "trailer", "a trailer has authenticated a request");
    FEDPOOL_CHECK(
        request.target.size() <= HttpServer::kMaxHeaderBytes && request.body.size() <= HttpServer::kMaxBodyBytes,
        "target_bytes={} body_bytes={}", request.target.size(), request.body.size());
    return handle_http_request(admin, cache, secret, std::move(request));
  });
  FEDPOOL_CHECK(server.listen("gateway:80").ok(), "cannot listen");
  const std::string authorization_field =
      "Authorization: Bearer " + derive_token(secret.get_primary_key(), Role::kAdministrator) + "\r\n";
  while (input.has_bytes()) {
    StreamRecorder client;
    client.attach_stream(simulation.run_task(process.get_network().connect("gateway:80", 1s)).value());
    const std::string request = draw_request(input, input.ConsumeBool() ? authorization_field : "");
    const auto segment_bytes = input.PickValueInArray<size_t>({5000, 30'000, kMiB});
    for (size_t offset = 0; offset < request.size() && !client.close_status; offset += segment_bytes) {
      client.stream->write_copy(to_bytes(request.substr(offset, segment_bytes)));
      simulation.advance_time(10ms);
    }
    simulation.advance_time(2 * HttpServer::kTransferTimeout + 1s);
    FEDPOOL_CHECK(client.close_status.has_value(), "the server keeps an idle connection");
  }
}

}  // namespace
}  // namespace fedpool::admin

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fedpool::admin::run_input({data, size});
  return 0;
}
