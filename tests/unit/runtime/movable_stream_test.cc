#include "runtime/linux/movable_stream.h"

#include <sys/socket.h>

#include "runtime/linux/io_thread.h"
#include "runtime/tls_stream.h"
#include "unit/runtime/linux_network_fixture.h"

namespace fedpool {
namespace {

// The client's stream is movable. The parameter is whether the connection is encrypted.
struct MovableStreamTest : LinuxNetworkTest, testing::WithParamInterface<bool> {
  void SetUp() override {
    ASSERT_OK(start_listening("unix:" + socket_path));
    ASSERT_OK(connect_client(get_listen_address()));
    if (GetParam()) encrypt_connection();
    auto stream = std::make_unique<MovableStream>(*runtime, std::move(client.stream));
    movable = stream.get();
    client.attach_stream(std::move(stream));
    move_to_thread();
  }

  void TearDown() override { client.stream.reset(); }

  void encrypt_connection() {
    TaskScope tasks;
    tasks.spawn([&]() -> Task<> {
      client.attach_stream((co_await connect_tls(*runtime, std::move(client.stream), {"identity", "key"})).value());
    });
    const auto find_key = [](std::string) -> Task<Result<std::string>> { co_return "key"; };
    server.attach_stream(runtime->run(accept_tls(*runtime, std::move(server.stream), {find_key})).value().stream);
    wait_until([&] { return tasks.is_empty(); });
  }

  void run_loop_for(Duration duration) {
    runtime->run([&]() -> Task<> { co_await sleep_for(*runtime, duration); }());
  }

  void move_to_thread() {
    wait_until([&] { return movable->get_pending_write_bytes() == 0; });
    movable->move_to_thread(thread->get_channel());
    ASSERT_NE(movable->get_channel(), nullptr);
  }

  std::unique_ptr<IoThread> thread = IoThread::start(dynamic_cast<EventLoop&>(*runtime));
  MovableStream* movable = nullptr;
  // More than the kernel and the relay buffer.
  Buffer data = make_random_buffer(16 * kMiB);
};

INSTANTIATE_TEST_SUITE_P(Encryption, MovableStreamTest, testing::Bool());

TEST_P(MovableStreamTest, KeepsTheOrderOfBytesAcrossMovesAndPauses) {
  Random random(1);
  for (size_t offset = 0; offset < data.size();) {
    const Buffer part = data.get_slice(offset, std::min<size_t>(1 + random() % (64 * kKiB), data.size() - offset));
    offset += part.size();
    if (random() % 4 == 0) {
      movable->get_channel() == nullptr ? movable->move_to_thread(thread->get_channel()) : movable->move_back();
    }
    movable->set_reading(random() % 3 != 0);
    random() % 2 == 0 ? movable->write(part) : movable->write_copy(part);
    server.stream->write(part);
    run_loop_for(static_cast<int>(random() % 500) * 1us);
  }
  movable->set_reading(true);
  wait_until([&] { return std::min(client.input.size(), server.input.size()) >= data.size() && !data.is_shared(); });
  EXPECT_TRUE(client.input == to_text(data));
  EXPECT_TRUE(server.input == to_text(data));
}

TEST_P(MovableStreamTest, MovesBackOnlyAfterThePeerHasReadTheOutput) {
  server.stream->set_reading(false);
  client.drain_count = 0;
  movable->write(data);
  EXPECT_EQ(movable->get_pending_write_bytes(), data.size());
  wait_until([&] { return movable->get_pending_write_bytes() < data.size(); });
  movable->move_back();
  run_loop_for(20ms);
  EXPECT_NE(movable->get_channel(), nullptr);
  EXPECT_EQ(client.drain_count, 0);

  server.stream->set_reading(true);
  wait_until([&] { return movable->get_channel() == nullptr && server.input.size() == data.size(); });
  EXPECT_EQ(client.drain_count, 1);
}

TEST_P(MovableStreamTest, PausedReaderCausesBackpressure) {
  movable->set_reading(false);
  server.stream->write(data);
  run_loop_for(100ms);
  EXPECT_GT(server.stream->get_pending_write_bytes(), data.size() / 4);
  EXPECT_EQ(client.input, "");
  movable->set_reading(true);
  wait_until([&] { return client.input == to_text(data); });
}

TEST_P(MovableStreamTest, SeesACloseAtOnceAndReportsItAfterTheInput) {
  movable->set_reading(false);
  server.stream->write_copy(to_bytes("request"));
  wait_until([&] { return server.stream->get_pending_write_bytes() == 0; });
  EXPECT_FALSE(movable->is_peer_closed());
  shutdown(server.stream->get_descriptor(), SHUT_WR);
  EXPECT_TRUE(movable->is_peer_closed());
  run_loop_for(20ms);
  EXPECT_FALSE(client.close_status);

  movable->set_reading(true);
  wait_until([&] { return client.close_status == absl::OkStatus(); });
  EXPECT_EQ(client.input, "request");
  movable->move_back();
  movable->write(data);
  wait_until([&] { return server.input == to_text(data) && movable->get_pending_write_bytes() == 0; });
}

TEST_P(MovableStreamTest, DestructionClosesTheConnectionAndReleasesTheOutput) {
  server.stream->set_reading(false);
  movable->write(data);
  wait_until([&] { return movable->get_pending_write_bytes() < data.size(); });
  client.stream.reset();
  thread.reset();
  EXPECT_TRUE(server.stream->is_peer_closed());
  EXPECT_FALSE(data.is_shared());
}

}  // namespace
}  // namespace fedpool
