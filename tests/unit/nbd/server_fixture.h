#pragma once

#include <cstring>

#include "nbd/server.h"
#include "runtime/tls_stream.h"
#include "simulation/cluster/nbd_messages.h"
#include "simulation/runtime/simulation.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/nbd/memory_catalog.h"
#include "unit/runtime/stream_recorder.h"

namespace fedpool::nbd {

struct OptionResult {
  uint32_t type = 0;                  // Of the final reply.
  std::vector<std::string> payloads;  // Of all replies.
};

// A client whose methods run the simulation until they have a result.
struct TestClient : StreamRecorder {
  explicit TestClient(simulation::SimulatedProcess& process) : process(process) {}

  void send_bytes(const std::string& bytes) { stream->write_copy(to_bytes(bytes)); }

  void send_request(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    send_bytes(encode_value(
        Request{.flags = flags, .command = command, .cookie = ++last_cookie, .offset = offset, .length = length}));
    if (command == kCommandWrite) send_bytes(std::string(length, 'x'));
  }

  std::string receive_bytes(size_t byte_count) {
    FEDPOOL_CHECK(simulation.wait_until([&] { return input.size() >= byte_count; }, 60s), "byte_count={}", byte_count);
    return std::exchange(input, input.substr(byte_count)).substr(0, byte_count);
  }

  template <typename Value>
  Value receive_value() {
    Value value;
    std::memcpy(&value, receive_bytes(sizeof(value)).data(), sizeof(value));
    return value;
  }

  OptionResult run_option(const std::string& encoded_option) {
    send_bytes(encoded_option);
    OptionResult result;
    while (result.type != kReplyAck && result.type < kReplyUnsupported) {
      const auto header = receive_value<OptionReplyHeader>();
      result.type = header.type;
      result.payloads.push_back(receive_bytes(header.length));
    }
    return result;
  }

  // Returns the error code of the simple reply.
  uint32_t run_request(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    send_request(command, offset, length, flags);
    const auto reply = receive_value<SimpleReply>();
    EXPECT_EQ(reply.magic, kSimpleReplyMagic);
    EXPECT_EQ(reply.cookie, last_cookie);
    return reply.error;
  }

  Status start_tls(const std::string& identity, const std::string& key, const std::string& trailing_plaintext = "") {
    EXPECT_EQ(run_option(encode_option(kOptionStartTls) + trailing_plaintext).type, kReplyAck);
    auto encrypted = simulation.run_task(connect_tls(process, std::move(stream), {identity, key}));
    if (encrypted.ok()) attach_stream(std::move(*encrypted));
    return encrypted.status();
  }

  [[nodiscard]] bool wait_for_close(Duration timeout = 1s) {
    return simulation.wait_until([&] { return close_status.has_value(); }, timeout);
  }

  simulation::SimulatedProcess& process;
  simulation::Simulation& simulation = process.get_simulation();
  uint64_t last_cookie = 0;
};

struct ServerFixture : testing::Test {
  static constexpr const char* kUnixAddress = "unix:nbd.sock";
  static constexpr const char* kTcpAddress = "gateway:10809";
  static constexpr size_t kVolumeBytes = 40 * kMiB;

  // The first call starts the server with `options`.
  TestClient& connect_client(const Address& address = kUnixAddress, const std::string& flags = encode_client_flags(),
                             simulation::SimulatedProcess* host = nullptr) {
    if (!server) {
      server = create_server(gateway, catalog, options);
      EXPECT_OK(server->listen(kUnixAddress));
      EXPECT_OK(server->listen(kTcpAddress));
    }
    TestClient& client = clients.emplace_back(host != nullptr ? *host : tenant);
    client.attach_stream(simulation.run_task(client.process.get_network().connect(address, 1s)).value());
    EXPECT_EQ(client.receive_bytes(sizeof(Greeting)), std::string("NBDMAGICIHAVEOPT\0\3", sizeof(Greeting)));
    client.send_bytes(flags);
    return client;
  }

  TestClient& attach_client(const std::string& export_name = "a/disk") {
    TestClient& client = connect_client();
    EXPECT_EQ(client.run_option(encode_go(export_name)).type, kReplyAck);
    return client;
  }

  simulation::Simulation simulation;
  simulation::SimulatedProcess& gateway = simulation.add_process("gateway");
  simulation::SimulatedProcess& tenant = simulation.add_process("tenant");
  MemoryCatalog catalog{gateway, kVolumeBytes};
  MemoryVolume& volume = *catalog.volume_by_pool["a"];
  ServerOptions options;
  std::unique_ptr<Server> server;
  std::deque<TestClient> clients;
};

}  // namespace fedpool::nbd
