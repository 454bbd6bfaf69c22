#pragma once

#include "base/task_scope.h"
#include "runtime/condition.h"
#include "runtime/linux_runtime.h"
#include "simulation/runtime/status_matchers.h"
#include "unit/runtime/stream_recorder.h"
#include "unit/runtime/temporary_directory.h"

namespace fedpool {

// Both ends of one real connection, on one event loop.
struct LinuxNetworkTest : testing::Test {
  Status start_listening(const Address& address) {
    listener = network.listen(address, [this](auto stream) { server.attach_stream(std::move(stream)); });
    return listener.status();
  }

  Status connect_client(const Address& address) {
    auto stream = runtime->run(network.connect(address, 30s));
    if (!stream.ok()) return stream.status();
    client.attach_stream(*std::move(stream));
    wait_until([&] { return server.stream != nullptr; });
    return absl::OkStatus();
  }

  [[nodiscard]] Address get_listen_address() const { return (*listener)->get_address(); }
  [[nodiscard]] Address get_named_address() const {
    return "localhost" + get_listen_address().substr(get_listen_address().rfind(':'));
  }

  void wait_until(const std::function<bool()>& predicate) {
    const TimePoint deadline = runtime->get_time() + 30s;
    const auto poll = [&]() -> Task<> {
      while (!predicate() && runtime->get_time() < deadline) co_await sleep_for(*runtime, 1ms);
    };
    runtime->run(poll());
    ASSERT_TRUE(predicate());
  }

  TemporaryDirectory directory;
  std::string socket_path = directory.get_path("test.sock");
  std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
  Network& network = runtime->get_network();
  Result<std::unique_ptr<Listener>> listener;
  StreamRecorder client, server;
};

}  // namespace fedpool
