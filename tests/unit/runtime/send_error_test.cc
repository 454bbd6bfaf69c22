#include <sys/socket.h>

#include "runtime/linux/socket_stream.h"
#include "unit/runtime/linux_network_fixture.h"

namespace fedpool {
namespace {

using SendError = LinuxNetworkTest;

// A packet above the size of the send buffer fails with EMSGSIZE, and leaves the connection open.
TEST_F(SendError, ClosesTheConnectionAtBothEnds) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const FileDescriptor peer(sockets[1]);
  client.attach_stream(std::make_unique<SocketStream>(dynamic_cast<EventLoop&>(*runtime), FileDescriptor(sockets[0]),
                                                      SocketAddress::get_local_address(sockets[1])));
  client.stream->write(Buffer::allocate_zeroed(64 * kMiB));
  wait_until([&] { return client.close_status.has_value(); });
  EXPECT_FALSE(client.close_status.value_or(absl::OkStatus()).ok());
  EXPECT_TRUE(is_socket_peer_closed(peer.get()));
  client.stream.reset();
}

}  // namespace
}  // namespace fedpool
