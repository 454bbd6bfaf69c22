#include "runtime/linux/io_thread.h"
#include "runtime/linux/movable_stream.h"
#include "runtime/tls_stream.h"
#include "unit/runtime/linux_network_fixture.h"

namespace fedpool {
namespace {

// TLS over TCP. The server's stream is movable.
struct ProbeTest : LinuxNetworkTest {
  void SetUp() override {
    ASSERT_OK(start_listening("127.0.0.1:0"));
    ASSERT_OK(connect_client(get_listen_address()));
    TaskScope tasks;
    tasks.spawn([&]() -> Task<> {
      client.attach_stream((co_await connect_tls(*runtime, std::move(client.stream), {"identity", "key"})).value());
    });
    const auto find_key = [](std::string) -> Task<Result<std::string>> { co_return "key"; };
    auto stream = std::make_unique<MovableStream>(
        *runtime, runtime->run(accept_tls(*runtime, std::move(server.stream), {find_key})).value().stream);
    movable = stream.get();
    server.attach_stream(std::move(stream));
    wait_until([&] { return tasks.is_empty(); });
  }

  void TearDown() override { server.stream.reset(); }

  [[nodiscard]] DeliveryProgress get_progress() const {
    return movable->get_delivery_progress().value_or(DeliveryProgress());
  }

  // Returns whether the probe was acknowledged.
  bool run_probe() {
    const uint64_t sent_bytes = get_progress().sent_bytes;
    while (!movable->send_probe(to_bytes(std::string_view("hello")))) {
      wait_until([&] { return movable->get_channel() == nullptr; });
    }
    wait_until([&] { return get_progress().acknowledged_bytes > sent_bytes || get_progress().is_reset; });
    wait_until([&] { return movable->get_pending_write_bytes() == 0; });
    return get_progress().acknowledged_bytes > sent_bytes;
  }

  std::unique_ptr<IoThread> thread = IoThread::start(dynamic_cast<EventLoop&>(*runtime));
  MovableStream* movable = nullptr;
};

TEST_F(ProbeTest, ProbesOnAnyThreadLeaveTheDataUnchanged) {
  for (const int probe_count : {1, 2, 30}) {
    for (int index = 0; index < probe_count; ++index) {
      ASSERT_TRUE(run_probe());
      movable->get_channel() == nullptr ? movable->move_to_thread(thread->get_channel()) : movable->move_back();
    }
    server.stream->write_copy(to_bytes(std::string_view("hello world")));
    wait_until([&] { return client.input.size() >= 11 && movable->get_pending_write_bytes() == 0; });
    EXPECT_EQ(std::exchange(client.input, ""), "hello world");
  }
}

TEST_F(ProbeTest, DetectsCloseBehindUnsentData) {
  server.stream->set_reading(false);
  client.stream->write(make_random_buffer(32 * kMiB));
  wait_until([&] { return client.stream->get_pending_write_bytes() < 32 * kMiB; });
  client.stream.reset();
  EXPECT_FALSE(run_probe());
  EXPECT_TRUE(server.stream->is_peer_closed());
}

}  // namespace
}  // namespace fedpool
