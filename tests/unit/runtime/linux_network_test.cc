#include <netinet/in.h>
#include <netinet/tcp.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/file_descriptor.h"
#include "base/task_scope.h"
#include "runtime/batching_stream.h"
#include "runtime/condition.h"
#include "runtime/linux/socket_address.h"
#include "runtime/thread_mailbox.h"
#include "runtime/tls_stream.h"
#include "unit/runtime/linux_network_fixture.h"

namespace fedpool {
namespace {

using absl::StatusCode;
using simulation::has_error;

TEST_F(LinuxNetworkTest, PausedReaderCausesBackpressureWithoutLoss) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  ASSERT_OK(connect_client(get_listen_address()));
  server.stream->set_reading(false);
  const Buffer data = make_random_buffer(32 * kMiB);
  client.stream->write(data);
  wait_until([&] { return client.stream->get_pending_write_bytes() < data.size(); });
  const Buffer small_buffer = Buffer::copy_from(to_bytes("end"));
  client.stream->write(small_buffer);
  EXPECT_FALSE(small_buffer.is_shared());
  EXPECT_EQ(client.drain_count, 0);
  EXPECT_EQ(server.input, "");

  server.stream->set_reading(true);
  wait_until([&] { return client.drain_count == 1; });
  client.stream.reset();
  wait_until([&] { return server.close_status.has_value(); });
  EXPECT_OK(*server.close_status);
  EXPECT_TRUE(server.input == std::string(to_text(data)) + "end");
}

TEST_F(LinuxNetworkTest, ProducesOutputJustBeforeASendUnlessBlocked) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  ASSERT_OK(connect_client(get_listen_address()));
  auto& stream = dynamic_cast<BatchingStream&>(*client.stream);
  std::string text = "first";
  ASSERT_TRUE(stream.try_call_before_send([&] { stream.write_copy(to_bytes(text)); }));
  text += " second";
  wait_until([&] { return server.input == "first second"; });
  EXPECT_EQ(client.drain_count, 1);

  server.stream->set_reading(false);
  stream.write(Buffer::allocate_zeroed(32 * kMiB));
  wait_until([&] { return stream.get_pending_write_bytes() < 32 * kMiB; });
  EXPECT_FALSE(stream.try_call_before_send([] {}));
}

TEST_F(LinuxNetworkTest, DetectsAClosedPeerBehindUnreadData) {
  ASSERT_OK(start_listening("unix:" + socket_path));
  ASSERT_OK(connect_client(get_listen_address()));
  server.stream->set_reading(false);
  client.stream->write_copy(to_bytes("unread"));
  wait_until([&] { return client.drain_count == 1; });
  EXPECT_FALSE(server.stream->is_peer_closed());
  client.stream.reset();
  EXPECT_TRUE(server.stream->is_peer_closed());
  server.stream->write_copy(to_bytes("reply"));
  wait_until([&] { return server.drain_count == 1; });
  server.stream->set_reading(true);
  wait_until([&] { return server.close_status.has_value(); });
  EXPECT_EQ(server.input, "unread");
  EXPECT_THAT(*server.close_status, has_error(StatusCode::kUnavailable));
}

TEST_F(LinuxNetworkTest, ConnectsByHostName) {
  ASSERT_OK(start_listening("localhost:0"));
  ASSERT_OK(connect_client(get_named_address()));
  EXPECT_TRUE(client.stream->is_local());
  EXPECT_EQ(client.stream->get_peer_address(), get_listen_address());
  EXPECT_EQ(client.stream->get_channel_binding(), server.stream->get_channel_binding());
}

TEST_F(LinuxNetworkTest, ReportsARefusedConnection) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  const Address address = get_listen_address();
  listener->reset();
  EXPECT_THAT(connect_client(address), has_error(StatusCode::kUnavailable, "refused"));
}

// The kernel records the user of a Unix socket when it listens or connects.
struct AbstractSocketTest : LinuxNetworkTest {
  static bool try_run_as_other_user(const std::function<void()>& function) {
    constexpr uid_t kOtherUserId = 65534;
    if (geteuid() != 0 || seteuid(kOtherUserId) != 0) {
      EXPECT_EQ(std::getenv("CI"), nullptr) << "no test may be skipped while CI is set";
      return false;
    }
    function();
    EXPECT_EQ(seteuid(0), 0);
    return true;
  }

  Address address = "abstract:" + socket_path;
};

TEST_F(AbstractSocketTest, ClientRefusesAListenerOfAnotherUser) {
  if (!try_run_as_other_user([&] { EXPECT_OK(start_listening(address)); })) GTEST_SKIP() << "requires root";
  EXPECT_THAT(connect_client(address), has_error(StatusCode::kUnavailable, "Permission denied"));
}

TEST_F(AbstractSocketTest, ListenerAcceptsOnlyItsOwnUser) {
  ASSERT_OK(start_listening(address));
  const SocketAddress destination = parse_numeric_address(address)->front();
  const FileDescriptor other_socket(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
  const auto connect_socket = [&] {
    EXPECT_EQ(connect(other_socket.get(), destination.get_pointer(), destination.length), 0);
  };
  if (!try_run_as_other_user(connect_socket)) GTEST_SKIP() << "requires root";
  char byte = 0;
  wait_until([&] { return server.stream != nullptr || recv(other_socket.get(), &byte, 1, 0) == 0; });
  EXPECT_EQ(server.stream, nullptr);
  EXPECT_OK(connect_client(address));
}

TEST_F(LinuxNetworkTest, RefusesMalformedAddresses) {
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:65536", "127.0.0.1:http", ":1", "unix:"}) {
    EXPECT_THAT(start_listening(address), has_error(StatusCode::kInvalidArgument)) << address;
  }
}

TEST_F(LinuxNetworkTest, ReplacesAStaleUnixSocketButNotALiveOne) {
  EXPECT_EXIT(_exit((*LinuxRuntime::create())->get_network().listen("unix:" + socket_path, {}).ok() ? 0 : 1),
              testing::ExitedWithCode(0), "");
  ASSERT_TRUE(std::filesystem::is_socket(socket_path));
  ASSERT_OK(start_listening("unix:" + socket_path));
  EXPECT_EQ(std::filesystem::status(socket_path).permissions(), std::filesystem::perms{0600});
  EXPECT_THAT(network.listen("unix:" + socket_path, {}), has_error(StatusCode::kFailedPrecondition, "in use"));
}

TEST_F(LinuxNetworkTest, UnixSocketAcceptsConnectionsOnceItsFileExists) {
  const SocketAddress address = parse_numeric_address("unix:" + socket_path)->front();
  for (int round_index = 0; round_index < 100; ++round_index) {
    std::atomic<bool> has_started = false;
    auto first_error = std::async(std::launch::async, [&] {
      const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
      while (true) {
        const int error = connect(client.get(), address.get_pointer(), address.length) == 0 ? 0 : errno;
        has_started = true;
        has_started.notify_one();
        if (error != ENOENT) return error;
      }
    });
    has_started.wait(false);
    const auto unix_listener = network.listen("unix:" + socket_path, {}).value();
    ASSERT_EQ(first_error.get(), 0);
  }
}

TEST_F(LinuxNetworkTest, KeepsARegularFileAtTheSocketPath) {
  std::ofstream(socket_path) << "data";
  EXPECT_FALSE(start_listening("unix:" + socket_path).ok());
  EXPECT_EQ(std::filesystem::file_size(socket_path), 4);
}

TEST_F(LinuxNetworkTest, DeliversDatagramsByHostName) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  std::string received;
  const auto socket = network.bind_datagram_socket(get_listen_address(), [&](const Address& source, ByteSpan datagram) {
    received = source + " " + std::string(to_text(datagram));
  });
  ASSERT_OK(socket);
  (*socket)->send_to(get_named_address(), to_bytes("ping"));
  wait_until([&] { return received == get_listen_address() + " ping"; });
}

TEST_F(LinuxNetworkTest, EncryptedConnectionContinuesOnAnotherThread) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  ASSERT_OK(connect_client(get_listen_address()));
  const Buffer data = make_random_buffer(kMiB);
  ThreadMailbox<DetachedStream> mailbox;
  std::future<std::string> received = std::async(std::launch::async, [&mailbox] {
    const std::unique_ptr<LinuxRuntime> own_runtime = *LinuxRuntime::create();
    StreamRecorder recorder;
    recorder.attach_stream(own_runtime->run(mailbox.receive_messages(*own_runtime)).at(0)(*own_runtime));
    const auto wait_for_close = [&]() -> Task<> {
      while (!recorder.close_status) co_await sleep_for(*own_runtime, 1ms);
    };
    own_runtime->run(wait_for_close());
    return recorder.input;
  });

  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    const auto find_key = [](std::string) -> Task<Result<std::string>> { co_return "key"; };
    const auto accepted = co_await accept_tls(*runtime, std::move(server.stream), {find_key});
    co_await sleep_for(*runtime, 20ms);  // Lets some input arrive on this thread.
    mailbox.send_message(accepted.value().stream->detach_connection());
  });
  client.attach_stream(runtime->run(connect_tls(*runtime, std::move(client.stream), {"identity", "key"})).value());
  client.stream->write(data);
  wait_until([&] { return tasks.is_empty() && client.stream->get_pending_write_bytes() == 0; });
  client.stream.reset();
  EXPECT_TRUE(received.get() == to_text(data));
}

TEST_F(LinuxNetworkTest, EncryptedConnectionEndsWithCloseNotify) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  ASSERT_OK(connect_client(get_listen_address()));
  // Keeps the connection open, so that only the alert can end the server's stream.
  const FileDescriptor client_socket(dup(client.stream->get_descriptor()));
  TaskScope tasks;
  tasks.spawn([&]() -> Task<> {
    const auto find_key = [](std::string) -> Task<Result<std::string>> { co_return "key"; };
    server.attach_stream((co_await accept_tls(*runtime, std::move(server.stream), {find_key})).value().stream);
  });
  client.attach_stream(runtime->run(connect_tls(*runtime, std::move(client.stream), {"identity", "key"})).value());
  wait_until([&] { return tasks.is_empty(); });
  client.stream.reset();
  wait_until([&] { return server.close_status == absl::OkStatus(); });
}

TEST_F(LinuxNetworkTest, SmallSegmentSizeAppliesToThePeer) {
  ASSERT_OK(start_listening("127.0.0.1:0"));
  client.attach_stream(runtime->run(network.connect(get_listen_address(), 30s, SegmentSize::kSmall)).value());
  wait_until([&] { return server.stream != nullptr; });
  int segment_bytes = 0;
  socklen_t length = sizeof(segment_bytes);
  ASSERT_EQ(getsockopt(server.stream->get_descriptor(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &length), 0);
  EXPECT_LE(segment_bytes, kSmallSegmentBytes);
}

TEST(LinuxRuntime, ReportsASignalThatPrecedesTheEventLoop) {
  const auto run_process = [] {
    const std::unique_ptr<LinuxRuntime> runtime = *LinuxRuntime::create();
    Task<> termination = runtime->wait_for_termination_signal();
    raise(SIGTERM);
    runtime->run(std::move(termination));
    _exit(0);
  };
  EXPECT_EXIT(run_process(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace fedpool
