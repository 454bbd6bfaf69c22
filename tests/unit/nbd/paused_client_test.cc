#include <netinet/in.h>
#include <netinet/tcp.h>

#include "nbd/server.h"
#include "simulation/cluster/nbd_messages.h"
#include "unit/nbd/memory_catalog.h"
#include "unit/runtime/linux_network_fixture.h"

namespace fedpool::nbd {
namespace {

using PausedClientTest = LinuxNetworkTest;

TEST_F(PausedClientTest, ZeroWindowOutlastsTheSendTimeout) {
  constexpr uint32_t kReadBytes = 32 * kMiB;
  ASSERT_OK(start_listening("127.0.0.1:0"));
  ASSERT_OK(connect_client(get_listen_address()));
  const auto attach_stream = [detached = server.stream->detach_connection()](Runtime& target) {
    std::unique_ptr<Stream> stream = detached(target);
    const int timeout_ms = 100;  // Instead of one minute.
    EXPECT_EQ(setsockopt(stream->get_descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(int)), 0);
    return stream;
  };
  MemoryCatalog catalog(*runtime, kReadBytes);
  const std::unique_ptr<Server> nbd_server = create_server(*runtime, catalog);
  nbd_server->adopt_connection(
      {.stream = attach_stream, .attachment = {.name = *ExportName::parse("a/disk"), .size_bytes = kReadBytes}});

  client.stream->set_reading(false);
  client.stream->write_copy(to_bytes(encode_value(Request{.command = kCommandRead, .length = kReadBytes})));
  const TimePoint resume_time = runtime->get_time() + 2s;
  wait_until([&] { return runtime->get_time() > resume_time; });
  client.stream->set_reading(true);
  wait_until([&] { return client.close_status || client.input.size() == sizeof(SimpleReply) + kReadBytes; });
  EXPECT_FALSE(client.close_status);
}

}  // namespace
}  // namespace fedpool::nbd
