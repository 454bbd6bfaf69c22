#include "admin/http_server.h"

#include <gmock/gmock.h>

#include "runtime/condition.h"
#include "simulation/runtime/simulation.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool::admin {
namespace {

using testing::EndsWith;
using testing::StartsWith;

constexpr const char* kChunkedHeader = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

// Returns the response of a server that answers with the request's authorization and the size of its body.
std::string send_segments(const std::vector<std::string>& segments) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  HttpServer server(process, [](HttpRequest request) -> Task<HttpResponse> {
    co_return HttpResponse{.body = fmt::format("[{}] {}", request.authorization, request.body.size())};
  });
  EXPECT_TRUE(server.listen("gateway:80").ok());
  StreamRecorder client;
  client.attach_stream(simulation.run_task(process.get_network().connect("gateway:80", 1s)).value());
  for (const std::string& segment : segments) {
    if (!client.close_status) client.stream->write_copy(to_bytes(segment));
    simulation.advance_time(100ms);
  }
  return client.input;
}

TEST(HttpServer, RefusesOversizedTrailer) {
  const std::string request = kChunkedHeader + ("0\r\nX: " + std::string(70'000, 'a')) + "\r\n\r\n";
  EXPECT_THAT(send_segments({request}), StartsWith("HTTP/1.1 431"));
}

TEST(HttpServer, IgnoresAuthorizationInTrailer) {
  EXPECT_THAT(send_segments({kChunkedHeader, "1\r\na\r\n0\r\nAuthorization: token\r\n\r\n"}), EndsWith("[] 1"));
}

TEST(HttpServer, LimitsTheSumOfAllHeaderSegments) {
  const std::string field = "-Field: " + std::string(10'000, 'a') + "\r\nX";
  EXPECT_THAT(send_segments({"GET / HTTP/1.1\r\nX", field, field, field, ": a\r\n\r\n"}), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_segments({"GET / HTTP/1.1\r\nX", field, field, field, field, ": a\r\n\r\n"}),
              StartsWith("HTTP/1.1 431"));
}

TEST(HttpServer, AcceptsTheLargestBody) {
  const std::string body(HttpServer::kMaxBodyBytes, 'a');
  EXPECT_THAT(send_segments({"PUT / HTTP/1.1\r\nAuthorization: token\r\nContent-Length: 65536\r\n\r\n" + body}),
              EndsWith("[token] 65536"));
  EXPECT_THAT(send_segments({kChunkedHeader + ("10000\r\n" + body) + "\r\n0\r\n\r\n"}), EndsWith("[] 65536"));
}

TEST(HttpServer, CancelsAChangeWhoseClientHasDisconnected) {
  simulation::Simulation simulation;
  simulation::SimulatedProcess& process = simulation.add_process("gateway");
  size_t change_count = 0;
  HttpServer server(process, [&](HttpRequest) -> Task<HttpResponse> {
    co_await sleep_for(process, 10s);
    ++change_count;
    co_return HttpResponse();
  });
  ASSERT_TRUE(server.listen("gateway:80").ok());
  std::array<StreamRecorder, 2> clients;
  for (StreamRecorder& client : clients) {
    client.attach_stream(simulation.run_task(process.get_network().connect("gateway:80", 1s)).value());
    client.stream->write_copy(to_bytes("DELETE / HTTP/1.1\r\n\r\n"));
  }
  simulation.advance_time(5s);
  clients[0].stream.reset();
  simulation.advance_time(10s);
  EXPECT_EQ(change_count, 1);
  EXPECT_THAT(clients[1].input, StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace fedpool::admin
